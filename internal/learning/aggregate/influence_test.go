package aggregate_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The ratios are those of docs/guarantees.md, in units of l2_bound / min_updates.
func TestUpdateAtTheBoundHasThePublishedInfluence(t *testing.T) {
	for encoding, testCase := range map[protocol.Encoding]struct {
		// codeByte holds only the levels -1 and 1.
		codeByte byte
		ratio    float64
	}{
		protocol.EncodingInt8: {1, 1}, protocol.EncodingRotated1Bit: {0x66, 1.25}, protocol.EncodingRotated2Bit: {0x66, 1.0625},
		protocol.EncodingSliced2: {0x66, 1.25 * math.Sqrt2}, protocol.EncodingSliced4: {0x66, 2.5}, protocol.EncodingSliced8: {0x66, 2.5 * math.Sqrt2},
	} {
		const minUpdates = 500
		config := testchain.NewConfig(2000)
		schema := &config.Schema
		config.Parameters.MinUpdates, schema.Tensors[0].Shape, schema.Groups[0].Encoding = minUpdates, []uint32{4096}, encoding
		blob := make([]byte, schema.GetBlobSize())
		for _, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
			copy(chunk.GetCodes(), bytes.Repeat([]byte{testCase.codeByte}, len(chunk.GetCodes())))
			chunk.SetMultiplier(1024)
		}
		norms, sum := testutil.RequireValue(update.ComputeSquaredNorms(schema, blob)), aggregate.NewSum(schema)
		testutil.RequireEqual(t, "squared norm", norms[0], protocol.MaxSquaredNorm)
		testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, blob))
		base := testutil.RequireValue(aggregate.NewInitialFiles(schema, tensor.NewModel(schema).Encode()))
		files := testutil.RequireValue(aggregate.ComputeNextModel(config, 7, base, sum, []protocol.CommittedUpdate{{SquaredNorms: norms}}))
		var squaredDistance float64
		for _, weight := range testutil.RequireValue(tensor.Parse(files.Model)).Tensors[0].Floats {
			squaredDistance += float64(weight) * float64(weight)
		}
		if ratio := math.Sqrt(squaredDistance) * minUpdates; math.Abs(ratio-testCase.ratio) > 0.001 {
			t.Errorf("%s: one update moved the model by %.4f times l2_bound / min_updates, expected %v", encoding, ratio, testCase.ratio)
		}
	}
}
