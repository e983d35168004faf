package aggregate

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newEncodingsConfig returns a group of each encoding. The last starts between two multiples of 1,024.
func newEncodingsConfig() *protocol.Config {
	config := newRulesConfig()
	config.Schema.Groups = append(config.Schema.Groups, protocol.GroupSpec{Name: "output", HasMomentum: true})
	config.Schema.Groups[0].Encoding, config.Schema.Groups[2].Encoding = protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit
	config.Schema.Tensors = append(config.Schema.Tensors, protocol.TensorSpec{Name: "weight2", DataType: protocol.DataTypeF32, Shape: []uint32{1100}, Group: 2})
	config.Parameters.L2Bounds = append(config.Parameters.L2Bounds, config.Parameters.L2Bounds[0])
	return config
}

func TestRotatedSumMatchesElementwiseSum(t *testing.T) {
	schema, random := &newEncodingsConfig().Schema, rand.NewChaCha8([32]byte{})
	layout := update.ComputeLayout(schema)
	for _, multiplier := range []uint16{0, 1, 63, 64, 127, 255, 511, 700, math.MaxUint16 / 3, math.MaxUint16/3 + 1, math.MaxUint16} {
		sums, expected := []*Sum{NewSum(schema), NewSum(schema), NewSum(schema)}, make([]int32, layout.GetLength())
		var batches [2][][]byte
		for blobIndex := range 900 {
			// The first sum gets only the largest codes, which fill its lanes.
			blob := bytes.Repeat([]byte{0xff}, schema.GetBlobSize())
			if blobIndex%3 != 0 {
				_, _ = random.Read(blob)
			}
			for elementIndex, chunk := range layout.SplitBlob(blob) {
				chunk.SetMultiplier(chunk.GetMultiplier() & multiplier)
				chunk.AddSteps(expected[elementIndex:], 1)
			}
			testutil.RequireNoError(t, sums[blobIndex%3].AddBlobs(protocol.Summand{Weight: 1}, blob))
			batches[min(blobIndex%3, 1)] = append(batches[min(blobIndex%3, 1)], blob)
		}
		batched := NewSum(schema)
		testutil.RequireNoError(t, batched.AddBlobs(protocol.Summand{Weight: 1}, slices.Repeat(batches[0], 3)...))
		testutil.RequireNoError(t, batched.Negate())
		testutil.RequireNoError(t, batched.AddBlobs(protocol.Summand{Weight: 1}, slices.Concat(batches[0], batches[1], batches[0], batches[0], batches[0])...))
		testutil.RequireNoError(t, sums[0].MergeEncoded(encodeSum(sums[1])))
		testutil.RequireNoError(t, sums[0].MergeEncoded(encodeSum(sums[2])))
		if !bytes.Equal(encodeSum(sums[0]), encodeReferenceSum(expected)) || !bytes.Equal(encodeSum(batched), encodeSum(sums[0])) {
			t.Errorf("sum with multipliers up to %d differs from the reference", multiplier)
		}
	}
}

func TestCoordinateLimitAppliesAfterInverseRotation(t *testing.T) {
	config := newEncodingsConfig()
	base := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	for tensorIndex, elementCount := range map[int]float64{2: 4500, 3: 1100} {
		delta := make([]float32, update.ComputeLayout(&config.Schema).GetLength())
		delta[update.ComputeLayout(&config.Schema).TensorOffsets[tensorIndex]] = -0.02
		blob := testutil.RequireValue(update.EncodeDelta(config, delta, &protocol.Round{Number: 1}, protocol.PublicKey{}))
		weights := testutil.RequireValue(tensor.Parse(runRound(t, config, base, blob, blob).Model)).Tensors[tensorIndex].Floats
		requireClose(t, "changed weight", weights[0], float32(-0.15/math.Sqrt(elementCount)))
		if other := slices.Min(weights[1:]); other <= weights[0] {
			t.Errorf("tensor %d has another weight of %v, expected more than %v", tensorIndex, other, weights[0])
		}
	}
}

// The Python auditor's test_encodings.py pins the same hash.
func TestRoundsMatchReferenceAndPinnedHashesInEveryEncoding(t *testing.T) {
	config := newEncodingsConfig()
	config.Parameters.CoordinateLimit = 0
	files := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	for round := range 20 {
		sum, updates := NewSum(&config.Schema), make([]protocol.CommittedUpdate, 1+round%5)
		for unit := range updates {
			blob := make([]byte, config.Schema.GetBlobSize())
			for index := range blob {
				blob[index] = byte(index * (index + 2*round + 29*unit) / 7)
			}
			updates[unit].SquaredNorms = testutil.RequireValue(update.ComputeSquaredNorms(&config.Schema, blob))
			testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, blob))
		}
		files = testutil.RequireValue(ComputeNextModel(config, uint64(round)<<30, files, sum, updates))
	}
	testutil.RequireEqual(t, "model", files.Hashes.Model.String(), "c48050d5befca15fde441dd11465ef7c9afaf4773f0dc37d84cd59661b6480d7")
}
