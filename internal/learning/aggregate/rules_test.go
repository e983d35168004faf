package aggregate

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newRulesConfig returns the default rules for a bias, a matrix and a statistic.
func newRulesConfig() *protocol.Config {
	parameters := protocol.NewParameters(time.Minute, []protocol.Float32{protocol.NewFloat32(0.3), protocol.NewFloat32(70)})
	parameters.MinUpdates = 2
	return &protocol.Config{Parameters: parameters, Schema: protocol.Schema{
		Tensors: []protocol.TensorSpec{
			{Name: "bias", DataType: protocol.DataTypeF32, Shape: []uint32{7}},
			{Name: "mean", DataType: protocol.DataTypeF32, Shape: []uint32{9}, Group: 1},
			{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{50, 90}},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "statistics"}},
	}}
}

// runHonestRound lets each unit add its element of changes to the first element of a tensor.
func runHonestRound(t *testing.T, config *protocol.Config, base *Files, tensorIndex int, changes ...float32) *Files {
	t.Helper()
	layout := update.ComputeLayout(&config.Schema)
	var blobs [][]byte
	for _, change := range changes {
		delta := make([]float32, layout.GetLength())
		delta[layout.TensorOffsets[tensorIndex]] = change
		blobs = append(blobs, testutil.RequireValue(update.EncodeDelta(config, delta, &protocol.Round{BaseModel: base.Hashes}, protocol.PublicKey{})))
	}
	return runRound(t, config, base, blobs...)
}

func requireClose(t *testing.T, name string, actual, expected float32) {
	t.Helper()
	if math.Abs(float64(actual/expected-1)) > 0.01 {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestBoundFollowsNormsInsideItsRange(t *testing.T) {
	config := newRulesConfig()
	files := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	for _, stage := range []struct {
		norms         []float32
		roundCount    int
		expectedBound float32
	}{
		{[]float32{0.01, 0.01}, 1, 0.3 * 0.84},
		{nil, 1, 0.3 * 0.84},
		{[]float32{0.01, 9, 9, 9, 9}, 5, 0.3 * 0.84},
		{[]float32{0.01, 0.01, 9, 9, 9}, 40, 0.075},
		{[]float32{9, 9}, 1, 0.075 * 1.04},
		{[]float32{9, 9}, 40, 0.3},
	} {
		for range stage.roundCount {
			files = runHonestRound(t, config, files, 2, stage.norms...)
		}
		bounds := config.ListBounds(&files.Hashes)
		requireClose(t, "bound of the weights", bounds[0].ToFloat(), stage.expectedBound)
		testutil.RequireEqual(t, "bound of the statistics", bounds[1].ToFloat(), 70)
	}
}

func TestCoordinateLimitDependsOnTensorSizeAndCurrentBound(t *testing.T) {
	config := newRulesConfig()
	base := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	base.Hashes.BoundReduction = protocol.FullBoundScale / 2
	for _, testCase := range []struct {
		tensorIndex      int
		change, expected float32
	}{{0, 1, 0.075 / 32}, {0, 0.002, 0.002}, {2, -0.002, float32(-0.075 / math.Sqrt(4500))}, {1, 60, 60}} {
		files := runHonestRound(t, config, base, testCase.tensorIndex, testCase.change, testCase.change, testCase.change)
		changed := testutil.RequireValue(tensor.Parse(files.Model)).Tensors[testCase.tensorIndex]
		requireClose(t, changed.Name, changed.Floats[0], testCase.expected)
	}
}

// The Python auditor's test_aggregation_rules.py pins the same values.
func TestRoundsMatchReferenceAndPinnedHashesUnderRules(t *testing.T) {
	config := newRulesConfig()
	files := newFiles(t, &config.Schema, tensor.NewModel(&config.Schema))
	for round := range 60 {
		blobs := make([][]byte, 1+round%5)
		for unit := range blobs {
			blobs[unit] = make([]byte, config.Schema.GetBlobSize())
			for index := range blobs[unit] {
				blobs[unit][index] = byte(index*(2*round+1) + 29*unit)
			}
			for chunk := range slices.Chunk(blobs[unit], protocol.ChunkSize) {
				chunk[0], chunk[1] = byte(min(13, 4+3*((round+unit)%12))), 0
			}
		}
		files = runRound(t, config, files, blobs...)
	}
	testutil.RequireEqual(t, "model and bound_reduction", []any{files.Hashes.Model.String(), int(files.Hashes.BoundReduction)},
		[]any{"faf82ad42cb5aa849c2fbf36a9363d8129ce26ae4a298441c2b0fcfd5809083a", 34780})
}

func TestCoordinateLimitOfALookupTableStopsShrinking(t *testing.T) {
	for rowCount, expectedSpread := range map[uint32]float64{100: 1024, 200: 1600, 256: 2048, 30000: 2048} {
		config := newRulesConfig()
		config.Schema.Tensors[0].Shape = []uint32{1024}
		config.Schema.Tensors[2].Shape, config.Schema.Tensors[2].IsLookupTable = []uint32{rowCount, 8}, true
		files := runHonestRound(t, config, newFiles(t, &config.Schema, tensor.NewModel(&config.Schema)), 2, 1, 1)
		change := testutil.RequireValue(tensor.Parse(files.Model)).Tensors[2].Floats[0]
		requireClose(t, fmt.Sprint("change in a table of ", rowCount, " rows"), change, float32(0.15/math.Sqrt(expectedSpread)))
	}
}

func TestTensorThatNoUnitChangesStaysUnchangedOnlyInAnAlignedGroup(t *testing.T) {
	for _, isAligned := range []bool{false, true} {
		for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingSliced8} {
			config := newRulesConfig()
			config.Schema.Groups[0].Encoding, config.Schema.Groups[0].IsAligned = encoding, isAligned
			base := tensor.NewModel(&config.Schema)
			files := runHonestRound(t, config, newFiles(t, &config.Schema, base), 2, 0.1, 0.2)
			tensors := testutil.RequireValue(tensor.Parse(files.Model)).Tensors
			testutil.RequireEqual(t, "the trained tensor changed", slices.Max(tensors[2].Floats) > 0, true)
			isUnchanged := slices.Equal(tensors[0].Floats, base.Tensors[0].Floats)
			testutil.RequireEqual(t, fmt.Sprint("the bias is unchanged with ", encoding), isUnchanged, isAligned)
		}
	}
}
