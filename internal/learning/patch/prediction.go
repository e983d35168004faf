package patch

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxScaleRatio is the ratio of the base's scale to the new one above which the base predicts nothing.
	maxScaleRatio = 128
	// roundingOffset, when added, leaves the nearest integer in the low bits of a small float32.
	roundingOffset float32 = 0x1.8p23
	// signBits separates the eight bytes of a word, so that no carry crosses them.
	signBits = 0x8080808080808080
)

// predictor predicts the spans of a segment in order.
type predictor struct {
	base *window
	// scaleRatio converts the base's values of the current block to its new scale.
	scaleRatio float32
	rescaled   [protocol.ChunkLength]byte
}

// predictSpan returns bytes that are valid until the next call.
func (p *predictor) predictSpan(current span) []byte {
	baseBytes := p.base.getBytes(current)
	if current.streamIndex != valueStream || p.scaleRatio == 1 {
		return baseBytes
	}
	rescaled, scaleRatio := p.rescaled[:len(baseBytes)], p.scaleRatio
	for index, value := range baseBytes {
		// The conversion forbids a fused multiply-add, which would round differently.
		rescaled[index] = byte(math.Float32bits(float32(float32(int8(value))*scaleRatio) + roundingOffset))
	}
	return rescaled
}

func (p *predictor) recordSpan(current span, actual []byte) {
	if current.streamIndex != scaleStream {
		return
	}
	p.scaleRatio = 0
	if ratio := tensor.LoadFloat(p.base.getBytes(current)) / tensor.LoadFloat(actual); ratio > 0 &&
		ratio <= maxScaleRatio {
		p.scaleRatio = ratio
	}
}

func subtractBytes(differences, actual, predicted []byte) {
	actual, predicted = actual[:len(differences)], predicted[:len(differences)]
	offset := 0
	for ; offset <= len(differences)-8; offset += 8 {
		left, right := binary.LittleEndian.Uint64(actual[offset:offset+8]), binary.LittleEndian.Uint64(predicted[offset:offset+8])
		binary.LittleEndian.PutUint64(differences[offset:offset+8], ((left|signBits)-(right&^signBits))^(^(left^right)&signBits))
	}
	for ; offset < len(differences); offset++ {
		differences[offset] = actual[offset] - predicted[offset]
	}
}

func addBytes(sums, predicted []byte) {
	for len(sums) >= 8 && len(predicted) >= 8 {
		left, right := binary.LittleEndian.Uint64(sums), binary.LittleEndian.Uint64(predicted)
		binary.LittleEndian.PutUint64(sums, ((left&^signBits)+(right&^signBits))^((left^right)&signBits))
		sums, predicted = sums[8:], predicted[8:]
	}
	for index := range sums {
		sums[index] += predicted[index]
	}
}
