package update

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var slicedEncodings = []protocol.Encoding{protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8}

func TestSlicedBlobIsAPartOfTheUnslicedBlob(t *testing.T) {
	wholeConfig, round := newEncodedConfig(protocol.EncodingRotated1Bit, 3*chunkLength), &protocol.Round{Number: 9}
	delta, random := make([]float32, 3*chunkLength), rand.New(rand.NewPCG(1, 1))
	for index := range delta {
		delta[index] = float32(random.NormFloat64())
	}
	for _, encoding := range slicedEncodings {
		config, codesSize := newEncodedConfig(encoding, len(delta)), chunkLength/8/encoding.GetSliceCount()
		for unitIndex := range byte(30) {
			unit := protocol.PublicKey{unitIndex}
			whole, sliced := testutil.RequireValue(EncodeDelta(wholeConfig, delta, round, unit)), testutil.RequireValue(EncodeDelta(config, delta, round, unit))
			var expected []byte
			for _, chunk := range splitChunks(protocol.EncodingRotated1Bit, whole, 3) {
				codes := chunk.GetCodes()[config.Schema.SelectSlice(round.Number, round.BaseModel.Model, unit)*codesSize:]
				expected = append(append(expected, chunk.data[:2]...), codes[:codesSize]...)
			}
			if !bytes.Equal(sliced, expected) {
				t.Fatalf("%s: blob of unit %d is %x, expected %x", encoding, unitIndex, sliced, expected)
			}
			testutil.RequireEqual(t, "squared norms",
				testutil.RequireValue(ComputeSquaredNorms(&config.Schema, sliced)), testutil.RequireValue(ComputeSquaredNorms(&wholeConfig.Schema, whole)))
		}
	}
}

// The signs of the rotated direction maximize the projection of a slice on it. The limits are those of
// docs/guarantees.md for a direction that is chosen before the round; one chunk has the largest variance.
func TestCraftedSliceGainsNoInfluenceOnAFixedDirection(t *testing.T) {
	const roundCount = 200
	for _, encoding := range slicedEncodings {
		config := newEncodedConfig(encoding, chunkLength)
		for directionIndex, direction := range listDirections(rand.New(rand.NewPCG(4, 4)), config) {
			var meanLength, maxLength float64
			for round := range uint64(roundCount) {
				var steps [chunkLength]int32
				offset, whole := encoding.GetSliceOffset(int(round)), craftChunk(protocol.EncodingRotated1Bit, direction, round)
				NewChunk(encoding, append(whole[:2:2], whole[2+offset/8:]...)).AddSteps(steps[offset:], 1)
				InvertRotation(&steps, encoding, round, 0)
				var length float64
				for index, step := range steps {
					length += float64(step) / protocol.StepsPerBound * float64(direction[index]) / ComputeNorm(direction)
				}
				meanLength, maxLength = meanLength+length/roundCount, max(maxLength, length)
			}
			if math.Abs(meanLength-1) > 0.02 || maxLength > 1.25 {
				t.Errorf("%s, direction %d: crafted updates move the model by %v bounds on average and %v at most, expected 0.98 to 1.02 and at most 1.25",
					encoding, directionIndex, meanLength, maxLength)
			}
		}
	}
}

// splitChunks returns the first chunkCount chunks of data.
func splitChunks(encoding protocol.Encoding, data []byte, chunkCount int) (chunks []Chunk) {
	for index := range chunkCount {
		chunks = append(chunks, NewChunk(encoding, data[index*encoding.GetChunkSize():]))
	}
	return chunks
}
