package update

import (
	"bytes"
	"crypto/sha3"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const chunkLength = protocol.RotatedChunkLength

var rotatedEncodings = []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit}

func newEncodedConfig(encoding protocol.Encoding, length int) *protocol.Config {
	config := newConfig(length)
	config.Schema.Groups[0].Encoding = encoding
	return config
}

func newMixedSchema() *protocol.Schema {
	schema := &newConfig(300, 1025, 1, 1500).Schema
	schema.Groups[1].Encoding, schema.Groups[3].Encoding = protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit
	return schema
}

func listReferenceLevels(encoding protocol.Encoding, codes []byte) (levels []int64) {
	for _, code := range codes {
		switch encoding {
		case protocol.EncodingRotated1Bit:
			for shift := range 8 {
				levels = append(levels, []int64{-1, 1}[code>>shift&1])
			}
		case protocol.EncodingRotated2Bit:
			for index := range 4 {
				levels = append(levels, []int64{-3, -1, 1, 3}[code>>(2*index)&3])
			}
		default:
			levels = append(levels, int64(int8(code)))
		}
	}
	return levels
}

// decodeVector returns the change that blob makes to a model of one group, in bounds.
func decodeVector(schema *protocol.Schema, blob []byte, roundNumber uint64) []float32 {
	steps := testutil.RequireValue(decodeSteps(schema, blob))
	for start := 0; start < len(steps); start += chunkLength {
		InvertRotation((*[chunkLength]int32)(steps[start:]), schema.Groups[0].Encoding, roundNumber, start)
	}
	vector := make([]float32, len(steps))
	for index, step := range steps {
		vector[index] = float32(step) / protocol.StepsPerBound
	}
	return vector
}

func projectVector(vector, direction []float32) (length float64) {
	for index, value := range direction {
		length += float64(value) * float64(vector[index])
	}
	return length / ComputeNorm(direction)
}

func TestNormsOfMixedEncodingsMatchReference(t *testing.T) {
	schema := newMixedSchema()
	blob := make([]byte, 2*258+2*130+258+2*258)
	for _, writeSize := range []int{1, 129, 130, 131, 259, 700, len(blob)} {
		_, _ = rand.NewChaCha8([32]byte{byte(writeSize)}).Read(blob)
		checkNorms(t, schema, blob, writeSize)
	}
	checkNorms(t, schema, bytes.Repeat([]byte{0xff}, len(blob)), len(blob))
}

// The reference follows "Inverse rotation" in docs/model-formats.md.
func TestInverseRotationMatchesMatrixProducts(t *testing.T) {
	random, signs := rand.New(rand.NewPCG(1, 1)), sha3.SumSHAKE128([]byte("fedledger rotation\x07\x00\x00\x00\x01\x00\x00\x00\x00\x05\x00\x00"), 256)
	for encoding, gain := range map[protocol.Encoding]float64{protocol.EncodingRotated1Bit: 1.25, protocol.EncodingRotated2Bit: 1.0625} {
		for _, shift := range []int{0, 29} { // The first saturates, and the second has ties.
			var steps [chunkLength]int32
			var vector [chunkLength]float64
			for index := range steps {
				steps[index] = int32(random.Uint32()) >> shift
				vector[index] = float64(steps[index])
			}
			for _, passSigns := range [][]byte{signs[128:], signs[:128]} {
				var product [chunkLength]float64
				for row := range product {
					for column, value := range vector {
						product[row] += value / 32 * float64(1-2*((bits.OnesCount(uint(row&column))+int(passSigns[row/8]>>(row%8)))%2))
					}
				}
				vector = product
			}
			InvertRotation(&steps, encoding, 1<<32+7, 1280)
			for index, value := range vector {
				if expected := min(max(math.Floor(gain*value+0.5), -math.MaxInt32), math.MaxInt32); float64(steps[index]) != expected {
					t.Fatalf("%s: element %d is %d, expected %v", encoding, index, steps[index], expected)
				}
			}
		}
	}
}

// listDirections returns unit vectors that are dense, heavy-tailed, constant, alternating and one-hot.
func listDirections(random *rand.Rand, config *protocol.Config) [][]float32 {
	length := ComputeLayout(&config.Schema).GetLength()
	oneHot, value := make([]float32, length), float32(1/math.Sqrt(float64(length)))
	oneHot[random.IntN(length)] = 1
	return [][]float32{newDelta(random, config, 1, 0), newDelta(random, config, 1, 3),
		slices.Repeat([]float32{value}, length), slices.Repeat([]float32{value, -value}, length/2), oneHot}
}

func scaleVector(vector []float32, factor float64) []float32 {
	scaled := make([]float32, len(vector))
	for index, value := range vector {
		scaled[index] = float32(factor * float64(value))
	}
	return scaled
}

// The adaptive bound and the exclusion read the attested norm, so it must be that of the clipped delta.
func TestRotatedUpdateKeepsNormAndDirection(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for round := range uint64(100) {
		encoding := rotatedEncodings[round%2]
		config, norm := newEncodedConfig(encoding, 1+random.IntN(9000)), []float64{0.05, 0.9, 1, 1e30, 3}[round%5]
		for _, direction := range listDirections(random, config) {
			blob, _ := encodeDelta(t, config, scaleVector(direction, norm), round)
			squaredNorm, expected := testutil.RequireValue(ComputeSquaredNorms(&config.Schema, blob))[0], min(norm, ClipFraction)
			if squaredNorm > protocol.MaxSquaredNorm || (squaredNorm >= protocol.ClippedSquaredNorm) != (norm >= 1) ||
				math.Abs(math.Sqrt(float64(squaredNorm))/protocol.StepsPerBound-expected) > 0.003 {
				t.Fatalf("round %d, %s: squared norm is %d, expected %v of the bound", round, encoding, squaredNorm, expected)
			}
			if actual := projectVector(decodeVector(&config.Schema, blob, round), direction); math.Abs(actual/expected-1) > 0.05 {
				t.Fatalf("round %d, %s: length in the direction of the delta is %v, expected %v", round, encoding, actual, expected)
			}
		}
	}
}

func TestRotatedErrorsCancelOverRounds(t *testing.T) {
	const roundCount = 400
	for _, encoding := range rotatedEncodings {
		config := newEncodedConfig(encoding, 2*chunkLength)
		for _, direction := range listDirections(rand.New(rand.NewPCG(3, 3)), config) {
			// The multipliers are about 3, so their rounding must be unbiased too.
			delta, blobs := scaleVector(direction, 0.002), map[string]bool{}
			residual := slices.Clone(delta)
			for round := range uint64(roundCount) {
				blob, _ := encodeDelta(t, config, delta, round)
				for index, value := range decodeVector(&config.Schema, blob, round) {
					residual[index] -= value / roundCount
				}
				blobs[string(blob)] = true
			}
			if relativeError := ComputeNorm(residual) / 0.002; relativeError > 1/math.Sqrt(roundCount) || len(blobs) != roundCount {
				t.Errorf("%s: the mean of %d distinct blobs has a relative error of %v, expected %d and at most 0.05", encoding, len(blobs), relativeError, roundCount)
			}
		}
	}
}

// craftChunk returns the in-bound chunk with the longest projection on direction: it has the signs of
// the rotated direction, outer levels for the best number of its largest elements, and the largest multiplier.
func craftChunk(encoding protocol.Encoding, direction []float32, roundNumber uint64) []byte {
	var vector chunkVector
	for index, value := range direction {
		vector[index] = int64(value * (1 << 24))
	}
	signs := deriveRotation(roundNumber, 0)
	signs.rotateVector(&vector)
	magnitudes, product := make([]float64, chunkLength), 0.0
	for index, value := range vector {
		magnitudes[index] = math.Abs(float64(value)) + float64(index)/chunkLength
		product += magnitudes[index]
	}
	threshold, bestLength := math.Inf(1), product/math.Sqrt(chunkLength)
	for index, magnitude := range slices.Backward(slices.Sorted(slices.Values(magnitudes))) {
		product += 2 * magnitude
		if length := product / math.Sqrt(float64(9*chunkLength-8*index)); length > bestLength {
			threshold, bestLength = magnitude, length
		}
	}
	blob, codeWidth := make([]byte, encoding.GetChunkSize()), encoding.GetCodeWidth()
	for index, value := range vector {
		code := 1 << (codeWidth - 1)
		if magnitudes[index] >= threshold {
			code |= 1
		}
		if value < 0 {
			code ^= 1<<codeWidth - 1
		}
		blob[2+index*codeWidth/8] |= byte(code << (index * codeWidth % 8))
	}
	chunk := NewChunk(encoding, blob)
	chunk.SetMultiplier(uint16(protocol.StepsPerBound / math.Sqrt(float64(chunk.sumSquaredLevels()))))
	return blob
}

// An int8 update moves the model by exactly one bound in any direction that its author chooses.
func TestCraftedUpdateGainsNoInfluence(t *testing.T) {
	const roundCount = 200
	for _, encoding := range rotatedEncodings {
		config := newEncodedConfig(encoding, chunkLength)
		for directionIndex, direction := range listDirections(rand.New(rand.NewPCG(4, 4)), config) {
			var meanLength, maxLength float64
			for round := range uint64(roundCount) {
				length := projectVector(decodeVector(&config.Schema, craftChunk(encoding, direction, round), round), direction)
				meanLength, maxLength = meanLength+length/roundCount, max(maxLength, length)
			}
			if meanLength < 0.99 || meanLength > 1 || maxLength > 1.04 {
				t.Errorf("%s, direction %d: crafted updates move the model by %v bounds on average and %v at most, expected 0.99 to 1 and at most 1.04",
					encoding, directionIndex, meanLength, maxLength)
			}
		}
	}
}

func TestUnchangedRotatedChunksStayZero(t *testing.T) {
	config := newEncodedConfig(protocol.EncodingRotated1Bit, 2*chunkLength)
	delta := make([]float32, 2*chunkLength)
	if _, err := EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{}); !errors.Is(err, ErrZeroUpdate) {
		t.Errorf("error is %v, expected ErrZeroUpdate", err)
	}
	delta[0], delta[chunkLength] = math.SmallestNonzeroFloat32, 1
	_, steps := encodeDelta(t, config, delta, 1)
	testutil.RequireEqual(t, "first chunk", steps[:chunkLength], make([]int32, chunkLength))
}
