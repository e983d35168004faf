package simulator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// stepTrainer adds step to the weight and to the counter, and 100 times that in round 1.
type stepTrainer struct {
	step int64
	err  error
}

func (s stepTrainer) Train(_ context.Context, request *trainer.Request) (*trainer.Result, error) {
	model, step := request.Model.Clone(), s.step
	if request.Round == 1 {
		step *= 100
	}
	model.FindTensor("counter").Integers[0] += step
	model.FindTensor("weight").Floats[0] += float32(step)
	if s.err != nil {
		return nil, s.err
	}
	return &trainer.Result{Model: model, Loss: request.Model.FindTensor("weight").Floats[0]}, nil
}

func newStepSettings(trainers ...stepTrainer) Settings {
	schema := &protocol.Schema{
		Tensors: []protocol.TensorSpec{
			{Name: "counter", DataType: protocol.DataTypeI64, Group: 1},
			{Name: "unchanged", DataType: protocol.DataTypeF32, Group: 2},
			{Name: "weight", DataType: protocol.DataTypeF32, Group: 0},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "counters"}, {Name: "statistics"}},
	}
	settings := Settings{
		Config:       protocol.Config{Schema: *schema, Parameters: protocol.NewParameters(time.Minute, nil)},
		InitialModel: tensor.NewModel(schema), Pool: NewPool(PoolConfig{JobCount: 2}),
	}
	for _, stopTrainer := range trainers {
		settings.Stops = append(settings.Stops, &Stop{Name: "stop.csv", Trainer: stopTrainer})
	}
	return settings
}

func TestBusyStopsDecideTheBoundButNoSingleOne(t *testing.T) {
	quiet, busy := slices.Repeat([]stepTrainer{{step: 1}}, 36), slices.Repeat([]stepTrainer{{step: 10}}, 4)
	settings := newStepSettings(slices.Concat(quiet, busy, []stepTrainer{{step: 1000}})...)
	recommendations := testutil.RequireValue(Calibrate(t.Context(), settings, 2, func(uint64, int, float32) {}))
	testutil.RequireEqual(t, "bound", recommendations[0].L2Bound, protocol.NewFloat32(5))
}

func TestRecommendationsComeFromLaterRounds(t *testing.T) {
	settings := newStepSettings(stepTrainer{step: 8}, stepTrainer{step: 1}, stepTrainer{err: trainer.ErrNoData}, stepTrainer{step: 2})
	var baseWeights []float32
	recommendations, err := Calibrate(t.Context(), settings, 2, func(_ uint64, _ int, loss float32) { baseWeights = append(baseWeights, loss) })
	if err != nil {
		t.Fatal(err)
	}
	var actual []protocol.Float32
	for _, recommendation := range recommendations {
		actual = append(actual, recommendation.L2Bound)
	}
	expected := []protocol.Float32{protocol.NewFloat32(1), protocol.NewFloat32(12), update.GetDefaultBounds(&settings.Config.Schema)[2]}
	if !slices.Equal(actual, expected) {
		t.Errorf("bounds are %v, expected %v", actual, expected)
	}
	// Round 1 has the bound 100, so all of its updates are clipped to 99.
	if len(baseWeights) != 2 || baseWeights[1] < 98 || baseWeights[1] > 100 {
		t.Errorf("base weights are %v, expected 0 and about 99", baseWeights)
	}
}

func TestUnusableSamplesAreReported(t *testing.T) {
	for expected, sampleTrainer := range map[string]stepTrainer{
		"no training data at the sampled stops": {err: trainer.ErrNoData},
		"train on stop.csv in round 1: crash":   {err: errors.New("crash")},
		"did not change the model":              {},
		"invalid bound":                         {step: 1 << 50},
	} {
		if _, err := Calibrate(t.Context(), newStepSettings(sampleTrainer), 2, func(uint64, int, float32) {}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
