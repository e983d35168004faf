package update

import (
	"crypto/sha3"
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	rotationLabel = "fedledger rotation"
	// rotationShift is the base-2 logarithm of the factor by which two transforms scale a norm.
	rotationShift = 10
	// gainShift is the number of fraction bits of GetGain.
	gainShift = 4
	signsSize = protocol.RotatedChunkLength / 8
)

type chunkVector = [protocol.RotatedChunkLength]int64

// rotation holds the signs of two passes, each a negation of some elements followed by a
// Walsh-Hadamard transform. After one pass, a unit could put its whole bound on one element.
type rotation [2][signsSize]byte

// deriveRotation returns the rotation of the chunk that starts at elementIndex of the vector.
func deriveRotation(roundNumber uint64, elementIndex int) rotation {
	seed := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 64), rotationLabel...), roundNumber)
	signs := sha3.SumSHAKE128(binary.LittleEndian.AppendUint32(seed, uint32(elementIndex)), 2*signsSize)
	return rotation{[signsSize]byte(signs), [signsSize]byte(signs[signsSize:])}
}

// rotateVector also multiplies the norm of vector by 1<<rotationShift.
func (r *rotation) rotateVector(vector *chunkVector) {
	var intermediate chunkVector
	negateElements(vector, &r[0])
	transformVector(&intermediate, vector)
	negateElements(&intermediate, &r[1])
	transformVector(vector, &intermediate)
}

// InvertRotation turns steps, the sum of the rotated chunks that start at elementIndex of the
// vector, into the sum of the updates in steps of l2_bound / StepsPerBound. An element has the
// codes of one in GetSliceCount updates on average, so it is multiplied by that fixed number.
func InvertRotation(steps *[protocol.RotatedChunkLength]int32, encoding protocol.Encoding, roundNumber uint64, elementIndex int) {
	var vector, intermediate chunkVector
	for index, step := range steps {
		vector[index] = int64(step)
	}
	signs, gain := deriveRotation(roundNumber, elementIndex), int64(GetGain(encoding)*(1<<gainShift))*int64(encoding.GetSliceCount())
	transformVector(&intermediate, &vector)
	negateElements(&intermediate, &signs[1])
	transformVector(&vector, &intermediate)
	negateElements(&vector, &signs[0])
	const shift = rotationShift + gainShift
	for index := range steps {
		steps[index] = int32(min(max((gain*vector[index]+1<<(shift-1))>>shift, -math.MaxInt32), math.MaxInt32))
	}
}

// GetGain returns the factor by which decoding lengthens an update. The levels of a normal vector have
// a cosine of 1/1.2533 or 1/1.0653 with it, so an update keeps its length in its own direction, and no more.
// A slice is longer by another factor of the square root of the slice count, but not in that direction.
func GetGain(encoding protocol.Encoding) float64 {
	switch encoding.GetCodeWidth() {
	case 1:
		return 1.25
	case 2:
		return 1.0625
	default:
		return 1
	}
}

// negateElements is unrolled by hand, because the compiler does not unroll loops.
func negateElements(vector *chunkVector, signs *[signsSize]byte) {
	for index, signByte := range signs {
		values, bits := (*[8]int64)(vector[8*index:8*index+8]), int64(signByte)
		values[0] *= bits<<63>>63 | 1
		values[1] *= bits<<62>>63 | 1
		values[2] *= bits<<61>>63 | 1
		values[3] *= bits<<60>>63 | 1
		values[4] *= bits<<59>>63 | 1
		values[5] *= bits<<58>>63 | 1
		values[6] *= bits<<57>>63 | 1
		values[7] *= bits<<56>>63 | 1
	}
}

// transformVector writes the Walsh-Hadamard transform of input to output, and overwrites input.
func transformVector(output, input *chunkVector) {
	applyButterflies(output, input)
	applyButterflies(input, output)
	applyButterflies(output, input)
	applyButterflies(input, output)
	applyButterflies(output, input)
}

// applyButterflies transforms the two highest bits of the index and makes them its lowest, so
// every stage has the same constant offsets, and five stages restore the order.
func applyButterflies(output, input *chunkVector) {
	const quarter = len(input) / 4
	for index := range quarter {
		a, b, c, d := input[index], input[index+quarter], input[index+2*quarter], input[index+3*quarter]
		a, b, c, d = a+b, a-b, c+d, c-d
		results := (*[4]int64)(output[4*index : 4*index+4])
		results[0], results[1], results[2], results[3] = a+c, b+d, a-c, b-d
	}
}
