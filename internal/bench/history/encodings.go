package history

import (
	"crypto/sha256"
	"crypto/sha3"
	"math"
	"slices"
)

const (
	encodingKey        = 1 // In the extension of a group.
	actionSetEncoding  = 17
	rotatedChunkLength = 1024
)

// groupEncoding is a row of the table of encodings in docs/model-formats.md.
type groupEncoding struct {
	codeWidth, chunkLength, chunkSize int
	gain                              int64   // In sixteenths, or zero without a rotation.
	maxCopyValue                      float64 // Zero without stable scales.
}

var groupEncodings = map[string]groupEncoding{
	"":     {codeWidth: 8, chunkLength: chunkLength, chunkSize: chunkSize},
	"1bit": {codeWidth: 1, chunkLength: rotatedChunkLength, chunkSize: 130, gain: 20, maxCopyValue: 31},
	"2bit": {codeWidth: 2, chunkLength: rotatedChunkLength, chunkSize: 258, gain: 17, maxCopyValue: 127},

	"1bit/2": {codeWidth: 1, chunkLength: rotatedChunkLength, chunkSize: 66, gain: 40, maxCopyValue: 31},
	"1bit/4": {codeWidth: 1, chunkLength: rotatedChunkLength, chunkSize: 34, gain: 80, maxCopyValue: 31},
	"1bit/8": {codeWidth: 1, chunkLength: rotatedChunkLength, chunkSize: 18, gain: 160, maxCopyValue: 31},
}

func (e groupEncoding) countSlices() int { return e.chunkLength * e.codeWidth / 8 / (e.chunkSize - 2) }

// computeSliceByte returns the number that selects the slice of unit in each group.
func computeSliceByte(baseModel digest, roundNumber uint64, unit []byte) byte {
	return sha256.Sum256(slices.Concat(baseModel[:], littleEndian.AppendUint64(nil, roundNumber), unit))[0]
}

// decodeBlob returns the update vector in steps.
func (l schemaLayout) decodeBlob(blob []byte, sliceByte byte) []int64 {
	vector := make([]int64, 0, l.vectorLength)
	for group, encoding := range l.encodings {
		for maxCode := int64(1)<<encoding.codeWidth - 1; len(vector) < l.groupEnds[group]; blob = blob[encoding.chunkSize:] {
			multiplier, chunkEnd := int64(littleEndian.Uint16(blob)), len(vector)+encoding.chunkLength
			vector = vector[:len(vector)+int(sliceByte)%encoding.countSlices()*encoding.chunkLength/encoding.countSlices()]
			for _, codes := range blob[2:encoding.chunkSize] {
				if encoding.gain == 0 {
					vector = append(vector, multiplier*int64(int8(codes)))
					continue
				}
				for shift := 0; shift < 8; shift += encoding.codeWidth {
					vector = append(vector, multiplier*(2*(int64(codes>>shift)&maxCode)-maxCode))
				}
			}
			vector = vector[:chunkEnd] // The elements of the other slices stay zero.
		}
	}
	return vector
}

// invertRotation brings the rotated groups of sum to the coordinates of the model.
func (l schemaLayout) invertRotation(sum []int64, roundNumber uint64) {
	groupStarts := slices.Concat([]int{0}, l.groupEnds)
	for group, encoding := range l.encodings {
		for start := groupStarts[group]; encoding.gain != 0 && start < l.groupEnds[group]; start += rotatedChunkLength {
			seed := littleEndian.AppendUint32(littleEndian.AppendUint64([]byte("fedledger rotation"), roundNumber), uint32(start))
			chunk, signs := sum[start:][:rotatedChunkLength], sha3.SumSHAKE128(seed, 256)
			invertPass(chunk, signs[128:])
			invertPass(chunk, signs[:128])
			for index, element := range chunk {
				chunk[index] = min(max((encoding.gain*element+8192)>>14, -math.MaxInt32), math.MaxInt32)
			}
		}
	}
}

// invertPass applies the Walsh-Hadamard transform, and negates the elements whose sign bit is set.
func invertPass(chunk []int64, signs []byte) {
	for distance := 1; distance < len(chunk); distance *= 2 {
		for index := range chunk {
			if other := index | distance; other != index {
				chunk[index], chunk[other] = chunk[index]+chunk[other], chunk[index]-chunk[other]
			}
		}
	}
	for index := range chunk {
		chunk[index] *= 1 - 2*int64(signs[index/8]>>(index%8)&1)
	}
}
