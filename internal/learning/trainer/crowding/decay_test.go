package crowding

import (
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestDecayShrinksNeuronThatNoExampleActivates(t *testing.T) {
	base, examples := NewInitialModel(1), BuildExamples(series.GenerateSeries(1, 0))
	base.Tensors[hiddenBiasIndex].Floats[0], base.Tensors[outputWeightIndex].Floats[0] = -100, 1
	plain := testutil.RequireValue(TrainModel(base, examples, testutil.RequireValue(ParseOptions(`{"weight_decay": 0}`)), 1)).Model
	testutil.RequireEqual(t, "weight without decay", plain.Tensors[outputWeightIndex].Floats[0], 1)
	expected := 1 - 0.008*update.ComputeNorm(testutil.RequireValue(update.ComputeDelta(NewSchema(), base, plain)))
	decayed := testutil.RequireValue(TrainModel(base, examples, testutil.RequireValue(ParseOptions("")), 1)).Model
	if actual := float64(decayed.Tensors[outputWeightIndex].Floats[0]); math.Abs(actual-expected) > 1e-5 {
		t.Errorf("weight is %v, expected %v", actual, expected)
	}
}
