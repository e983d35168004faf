package aggregate

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSlicedConfig returns two sliced groups with an int8 group between them.
func newSlicedConfig(first, last protocol.Encoding) *protocol.Config {
	config := newEncodingsConfig()
	config.Schema.Groups[0].Encoding, config.Schema.Groups[2].Encoding = first, last
	config.Parameters.CoordinateLimit = 0
	return config
}

func TestSlicedSumMatchesElementwiseSum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, last := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingSliced2, protocol.EncodingSliced4} {
		schema := &newSlicedConfig(protocol.EncodingSliced8, last).Schema
		layout := update.ComputeLayout(schema)
		for _, multiplier := range []uint16{0, 1, 63, 2047, math.MaxUint16} {
			sum, expected := NewSum(schema), make([]int32, layout.GetLength())
			for callIndex := range 200 {
				sliceIndex, blobs := int(random.Uint64()%8), make([][]byte, 1+callIndex%6)
				for blobIndex := range blobs {
					// The largest codes fill the lanes.
					blobs[blobIndex] = bytes.Repeat([]byte{0xff}, schema.GetBlobSize())
					if callIndex >= 100 {
						_, _ = random.Read(blobs[blobIndex])
					}
					for elementIndex, chunk := range layout.SplitBlob(blobs[blobIndex]) {
						chunk.SetMultiplier(chunk.GetMultiplier() & multiplier)
						if codeCount := 8 * len(chunk.GetCodes()); chunk.IsRotated() {
							elementIndex += sliceIndex * codeCount % protocol.RotatedChunkLength
						}
						chunk.AddSteps(expected[elementIndex:], 1)
					}
				}
				testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: sliceIndex, Weight: 1}, blobs...))
			}
			if !bytes.Equal(encodeSum(sum), encodeReferenceSum(expected)) {
				t.Errorf("sum with %s and multipliers up to %d differs from the reference", last, multiplier)
			}
		}
	}
}

// If every slice has one unit, and all have the same delta, the sum is that of as many whole blobs.
func TestOneUnitPerSliceGivesTheUnslicedModel(t *testing.T) {
	const unitCount = 8
	computeModel := func(encoding protocol.Encoding) protocol.ModelHashes {
		config, round := newSlicedConfig(encoding, protocol.EncodingRotated1Bit), &protocol.Round{Number: 3}
		layout := update.ComputeLayout(&config.Schema)
		// Each chunk has the norm 32 * 512 steps exactly, so that no multiplier is rounded at random.
		delta, random := make([]float32, layout.GetLength()), rand.New(rand.NewPCG(1, 1))
		config.Parameters.L2Bounds[0] = protocol.NewFloat32(1)
		for index := range layout.GroupOffsets[1] {
			delta[index] = float32(2*random.IntN(2)-1) * 512 / protocol.StepsPerBound
		}
		sum, sliceCounts := NewSum(&config.Schema), map[int]int{}
		for unitIndex, addedCount := 0, 0; addedCount < unitCount; unitIndex++ {
			unit := protocol.PublicKey{byte(unitIndex)}
			sliceIndex := config.Schema.SelectSlice(round.Number, round.BaseModel.Model, unit)
			if sliceCounts[sliceIndex]++; sliceCounts[sliceIndex] <= unitCount/encoding.GetSliceCount() {
				testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: sliceIndex, Weight: 1}, testutil.RequireValue(update.EncodeDelta(config, delta, round, unit))))
				addedCount++
			}
		}
		base := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
		hashes := testutil.RequireValue(ComputeNextModel(config, round.Number, base, sum, []protocol.CommittedUpdate{{SquaredNorms: make([]uint64, 3)}})).Hashes
		if hashes.Model == base.Hashes.Model {
			t.Fatalf("%s: the model is unchanged", encoding)
		}
		return hashes
	}
	expected := computeModel(protocol.EncodingRotated1Bit)
	for _, encoding := range []protocol.Encoding{protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8} {
		testutil.RequireEqual(t, "model files of "+encoding.String(), computeModel(encoding), expected)
	}
}

// The Python auditor's test_encodings.py pins the same hash.
func TestSlicedRoundsMatchPinnedHash(t *testing.T) {
	config := newSlicedConfig(protocol.EncodingSliced8, protocol.EncodingSliced2)
	files := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	for round := range 20 {
		sum, updates := NewSum(&config.Schema), make([]protocol.CommittedUpdate, 1+round%5)
		for unit := range updates {
			blob := make([]byte, config.Schema.GetBlobSize())
			for index := range blob {
				blob[index] = byte(index * (index + 2*round + 29*unit) / 7)
			}
			updates[unit].SquaredNorms = testutil.RequireValue(update.ComputeSquaredNorms(&config.Schema, blob))
			testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{SliceIndex: config.Schema.SelectSlice(uint64(round)<<30, files.Hashes.Model, protocol.PublicKey{byte(unit)}), Weight: 1}, blob))
		}
		files = testutil.RequireValue(ComputeNextModel(config, uint64(round)<<30, files, sum, updates))
	}
	testutil.RequireEqual(t, "model", files.Hashes.Model.String(), "87da759216fb971bc67e2286344eeba8451b4baab3f91347f9f27615e0fd8f6e")
}
