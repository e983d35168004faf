package update

import (
	"encoding/binary"
	"errors"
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
// trained. The same arguments give the same blob. Either model may be lazy, and is read at least twice.
func EncodeModel(config *protocol.Config, base, trained *tensor.Model, round *protocol.Round, unit protocol.PublicKey) ([]byte, error) {
	delta, err := newModelDelta(&config.Schema, base, trained)
	if err != nil {
		return nil, err
	}
	return encodeVector(config, delta.readRange, round, unit)
}

// ComputeNorm returns the L2 norm of values.
func ComputeNorm(values []float32) float64 { return math.Sqrt(addSquares(0, values)) }

func addSquares(total float64, values []float32) float64 {
	for _, value := range values {
		total += float64(value) * float64(value)
	}
	return total
}

// EncodeDelta clips each group of delta and rounds it stochastically, with a seed of
// round and unit. Every group of the result is within its bound in round, and no
// other round gives the same blob.
func EncodeDelta(config *protocol.Config, delta []float32, round *protocol.Round, unit protocol.PublicKey) ([]byte, error) {
	if expected := ComputeLayout(&config.Schema).GetLength(); len(delta) != expected {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "delta has %d elements, expected %d", len(delta),
			expected)
	}
	return encodeVector(config, func(start, end int) ([]float32, error) { return delta[start:end], nil }, round, unit)
}

func encodeVector(config *protocol.Config, delta vectorReader, round *protocol.Round, unit protocol.PublicKey) (
	[]byte, error,
) {
	layout := ComputeLayout(&config.Schema)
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
func quantizeDelta(
	config *protocol.Config, delta vectorReader, round *protocol.Round, sliceIndex, ditheredOffset int, random *rand.PCG,
) (blob []byte, entropy int, err error) {
	layout := ComputeLayout(&config.Schema)
	blob = make([]byte, config.Schema.GetBlobSize())
	bounds, isZero, remaining := config.ListBounds(&round.BaseModel), true, blob
	for groupIndex, group := range config.Schema.Groups {
		start, end := layout.GroupOffsets[groupIndex], layout.GroupOffsets[groupIndex+1]
		var squaredNorm float64
		if err := delta.visitRanges(start, end, func(_ int, values []float32) {
			squaredNorm = addSquares(squaredNorm, values)
		}); err != nil {
			return nil, 0, err
		}
		norm := math.Sqrt(squaredNorm)
		if math.IsNaN(norm) || math.IsInf(norm, 0) {
			return nil, 0, protocol.Errorf(protocol.CodeInvalidValue, "delta of group %q has norm %v, expected a finite value", group.Name, norm)
		}
		bound := float64(bounds[groupIndex].ToFloat())
		scale := protocol.StepsPerBound / max(bound, norm/ClipFraction)
		quantizer := groupQuantizer{
			encoding: group.Encoding, roundNumber: round.Number, sliceIndex: sliceIndex, groupOffset: start, ditheredOffset: ditheredOffset, random: random,
		}
		quantizedNorm, err := quantizer.quantizeGroup(remaining, delta, end, scale)
		if err != nil {
			return nil, 0, err
		}
		isZero = isZero && quantizedNorm == 0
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

// quantizeGroup writes the elements of delta up to groupEnd, times scale, to chunks and returns the squared
// norm. If rounding exceeds the bound, it repeats with a smaller scale.
func (q *groupQuantizer) quantizeGroup(chunks []byte, delta vectorReader, groupEnd int, scale float64) (uint64, error) {
	chunkLength, chunkSize := q.encoding.GetChunkLength(), q.encoding.GetChunkSize()
	for ; ; scale *= ClipFraction {
		var squaredNorm uint64
		q.entropy = 0
		err := delta.visitRanges(q.groupOffset, groupEnd, func(start int, values []float32) {
			for ; len(values) > 0; start, values = start+chunkLength, values[chunkLength:] {
				chunk := NewChunk(q.encoding, chunks[(start-q.groupOffset)/chunkLength*chunkSize:])
				q.quantizeChunk(chunk, values[:chunkLength], start, scale)
				squaredNorm += chunk.computeSquaredNorm()
			}
		})
		if err != nil || squaredNorm <= protocol.MaxSquaredNorm {
			return squaredNorm, err
		}
	}
}

// quantizeChunk stores values, the elements of the vector from start on, times scale.
func (q *groupQuantizer) quantizeChunk(chunk Chunk, values []float32, start int, scale float64) {
	if chunk.IsRotated() {
		chunk.quantizeRotated(values, scale, deriveRotation(q.roundNumber, start),
			q.encoding.GetSliceOffset(q.sliceIndex), q.random)
		q.entropy += minBlobEntropy * min(1, int(chunk.GetMultiplier())) // Each round has its own rotation.
	} else {
		q.entropy += chunk.quantizeInt8((*[protocol.ChunkLength]float32)(values), scale, start == q.ditheredOffset,
			q.random)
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
