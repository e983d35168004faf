package update

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// ClipFraction is the fraction of the bound to which a delta is clipped. The margin
// absorbs the norm that stochastic rounding adds.
const ClipFraction = 0.99

// ErrZeroUpdate reports a delta that quantizes to zero. Such a blob would be equal to
// other units' blobs and be excluded as replayed content, so the unit skips the round.
var ErrZeroUpdate = errors.New("update is zero after quantization: the trainer did not change the model, or l2_bound is far too large")

// EncodeModel returns the in-bound blob for the change from base, the decoded 8-bit copy, to
// trained. The same arguments give the same blob.
func EncodeModel(config *protocol.Config, base, trained *tensor.Model, round *protocol.Round, unit protocol.PublicKey) ([]byte, error) {
	delta, err := ComputeDelta(&config.Schema, base, trained)
	if err != nil {
		return nil, err
	}
	return EncodeDelta(config, delta, round, unit)
}

// ComputeDelta returns the vector trained - base, without the frozen tensors.
func ComputeDelta(schema *protocol.Schema, base, trained *tensor.Model) ([]float32, error) {
	if err := base.CheckSchema(schema); err != nil {
		return nil, fmt.Errorf("base model: %w", err)
	}
	if err := trained.CheckSchema(schema); err != nil {
		return nil, fmt.Errorf("trained model: %w", err)
	}
	layout := ComputeLayout(schema)
	delta := make([]float32, layout.GetLength())
	for index := range schema.Tensors {
		if schema.Tensors[index].Group == protocol.FrozenGroup {
			continue
		}
		differences, baseTensor := delta[layout.TensorOffsets[index]:], &base.Tensors[index]
		for elementIndex, value := range trained.Tensors[index].Floats {
			differences[elementIndex] = value - baseTensor.Floats[elementIndex]
		}
		for elementIndex, value := range trained.Tensors[index].Integers {
			differences[elementIndex] = float32(value - baseTensor.Integers[elementIndex])
		}
	}
	return delta, nil
}

// ComputeNorm returns the L2 norm of values.
func ComputeNorm(values []float32) float64 {
	var total float64
	for _, value := range values {
		total += float64(value) * float64(value)
	}
	return math.Sqrt(total)
}

// EncodeDelta clips each group of delta and rounds it stochastically, with a seed of
// round and unit. Every group of the result is within its bound in round, and no
// other round gives the same blob.
func EncodeDelta(config *protocol.Config, delta []float32, round *protocol.Round, unit protocol.PublicKey) ([]byte, error) {
	layout := ComputeLayout(&config.Schema)
	if len(delta) != layout.GetLength() {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "delta has %d elements, expected %d", len(delta), layout.GetLength())
	}
	seed := protocol.HashValue([]any{round.Number, unit})
	random := rand.NewPCG(binary.LittleEndian.Uint64(seed[:]), binary.LittleEndian.Uint64(seed[8:]))
	sliceIndex := config.Schema.SelectSlice(round.Number, round.BaseModel.Model, unit)
	blob, entropy, err := quantizeDelta(config, delta, round, sliceIndex, noDither, random)
	if err == nil && entropy < minBlobEntropy && !storeNonce(layout, blob, seed) {
		blob, _, err = quantizeDelta(config, delta, round, sliceIndex, findFinestChunk(layout, blob), random)
	}
	return blob, err
}

// quantizeDelta also returns a lower bound on the entropy of the blob, in bits.
func quantizeDelta(config *protocol.Config, delta []float32, round *protocol.Round, sliceIndex, ditheredOffset int, random *rand.PCG) (blob []byte, entropy int, err error) {
	layout := ComputeLayout(&config.Schema)
	blob = make([]byte, config.Schema.GetBlobSize())
	bounds, isZero, remaining := config.ListBounds(&round.BaseModel), true, blob
	for groupIndex, group := range config.Schema.Groups {
		start, end := layout.GroupOffsets[groupIndex], layout.GroupOffsets[groupIndex+1]
		norm := ComputeNorm(delta[start:end])
		if math.IsNaN(norm) || math.IsInf(norm, 0) {
			return nil, 0, protocol.Errorf(protocol.CodeInvalidValue, "delta of group %q has norm %v, expected a finite value", group.Name, norm)
		}
		bound := float64(bounds[groupIndex].ToFloat())
		scale := protocol.StepsPerBound / max(bound, norm/ClipFraction)
		quantizer := groupQuantizer{
			encoding: group.Encoding, roundNumber: round.Number, sliceIndex: sliceIndex, groupOffset: start, ditheredOffset: ditheredOffset, random: random,
		}
		if quantizer.quantizeGroup(remaining, delta[start:end], scale) != 0 {
			isZero = false
		}
		entropy += quantizer.entropy
		remaining = remaining[(end-start)/group.Encoding.GetChunkLength()*group.Encoding.GetChunkSize():]
	}
	if isZero {
		return nil, 0, ErrZeroUpdate
	}
	return blob, entropy, nil
}

type groupQuantizer struct {
	encoding    protocol.Encoding
	roundNumber uint64
	sliceIndex  int
	// groupOffset is the index of the group's first element in the vector.
	groupOffset int
	// ditheredOffset is that of an int8 chunk whose rounding gets extra noise, or noDither.
	ditheredOffset int
	random         *rand.PCG
	// entropy is a lower bound, in bits, for the result of quantizeGroup.
	entropy int
}

// quantizeGroup writes values*scale to chunks and returns the squared norm. If
// rounding exceeds the bound, it repeats with a smaller scale.
func (q *groupQuantizer) quantizeGroup(chunks []byte, values []float32, scale float64) uint64 {
	chunkLength := q.encoding.GetChunkLength()
	for ; ; scale *= ClipFraction {
		var squaredNorm uint64
		q.entropy = 0
		for chunkIndex := range len(values) / chunkLength {
			chunk, start := NewChunk(q.encoding, chunks[chunkIndex*q.encoding.GetChunkSize():]), chunkIndex*chunkLength
			if chunk.IsRotated() {
				chunk.quantizeRotated(values[start:start+chunkLength], scale, deriveRotation(q.roundNumber, q.groupOffset+start), q.encoding.GetSliceOffset(q.sliceIndex), q.random)
				q.entropy += minBlobEntropy * min(1, int(chunk.GetMultiplier())) // Each round has its own rotation.
			} else {
				q.entropy += chunk.quantizeInt8((*[protocol.ChunkLength]float32)(values[start:]), scale, q.groupOffset+start == q.ditheredOffset, q.random)
			}
			squaredNorm += chunk.computeSquaredNorm()
		}
		if squaredNorm <= protocol.MaxSquaredNorm {
			return squaredNorm
		}
	}
}

// quantizeInt8 stores values*scale, whose magnitudes are at most StepsPerBound. It returns a lower
// bound on the entropy of the rounding, in bits.
func (c Chunk) quantizeInt8(values *[protocol.ChunkLength]float32, scale float64, isDithered bool, random *rand.PCG) int {
	var maxMagnitudeBits uint32
	for _, value := range values {
		maxMagnitudeBits = max(maxMagnitudeBits, math.Float32bits(value)&math.MaxInt32)
	}
	maxLevel, ditheredCount := float64(math.MaxInt8), 0
	if isDithered {
		maxLevel, ditheredCount = maxLevel-1, minBlobEntropy
	}
	multiplier := max(1, math.Ceil(float64(math.Float32frombits(maxMagnitudeBits))*scale/maxLevel))
	c.SetMultiplier(uint16(multiplier))
	// Values become fixed-point numbers with 16 fraction bits. Adding 16 random bits before
	// the shift rounds up with a probability equal to the fraction.
	fixedPointScale := scale / multiplier * (1 << 16)
	quantized := (*[protocol.ChunkLength]byte)(c.GetCodes())
	var randomBits uint64
	var roundingDistances int32
	for index, value := range values {
		if index%4 == 0 {
			randomBits = random.Uint64()
		}
		fixedPoint := int32(float64(value) * fixedPointScale)
		quantized[index] = byte((fixedPoint + int32(uint16(randomBits))) >> 16)
		randomBits >>= 16
		roundingDistances += int32(min(uint16(fixedPoint), -uint16(fixedPoint)))
	}
	// In a small model, the last elements are padding.
	for index := len(quantized) - ditheredCount; index < len(quantized); index++ {
		quantized[index] += byte(random.Uint64()&2) - 1
	}
	// The less likely result of a rounding has the distance d as its probability, and -log2(1 - d) >= d.
	return int(roundingDistances >> 16)
}
