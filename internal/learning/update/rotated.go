package update

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/protocol"
)

// deviationShift is the base-2 logarithm of the root mean square of a chunk before its rotation.
const deviationShift = 20

// quantizeRotated stores the levels that are nearest to the rotated values, with the multiplier at
// which the chunk has the norm of values*scale. The attested norm is thereby that of the delta.
// The codes are those of the rotated elements from sliceOffset.
func (c Chunk) quantizeRotated(values []float32, scale float64, signs rotation, sliceOffset int, random *rand.PCG) {
	norm := ComputeNorm(values)
	if norm == 0 {
		return
	}
	var vector chunkVector
	fixedPointScale := (1 << deviationShift) * math.Sqrt(protocol.RotatedChunkLength) / norm
	for index, value := range (*[protocol.RotatedChunkLength]float32)(values) {
		vector[index] = int64(int32(float64(value) * fixedPointScale))
	}
	signs.rotateVector(&vector)
	// For normal values, the best uniform quantizer of 2 bits has a step of 0.996 deviations.
	codes, codeWidth := c.GetCodes(), c.GetCodeWidth()
	maxCode, remaining := int64(1)<<codeWidth-1, vector[sliceOffset:]
	for ; len(codes) > 0; codes, remaining = codes[8:], remaining[64/codeWidth:] {
		var word uint64
		for index, value := range remaining[:64/codeWidth] {
			code := min(max(value>>(deviationShift+rotationShift)+(maxCode+1)/2, 0), maxCode)
			word |= uint64(code) << (index * codeWidth & 63)
		}
		binary.LittleEndian.PutUint64(codes, word)
	}
	multiplier := norm * scale / math.Sqrt(float64(c.sumSquaredLevels()))
	c.SetMultiplier(uint16(multiplier + float64(random.Uint64()>>32)/(1<<32)))
}

// countOuterLevels returns the number of 2-bit codes with the level -3 or 3, whose bits are equal.
func countOuterLevels(codes *[protocol.RotatedChunkLength / 4]byte) uint64 {
	const lowBits = 0x5555555555555555
	innerCount := 0
	for offset := 0; offset <= len(codes)-16; offset += 16 {
		first, second := binary.LittleEndian.Uint64(codes[offset:offset+8]), binary.LittleEndian.Uint64(codes[offset+8:offset+16])
		innerCount += bits.OnesCount64((first^first>>1)&lowBits | (second^second<<1)&^lowBits)
	}
	return uint64(protocol.RotatedChunkLength - innerCount)
}
