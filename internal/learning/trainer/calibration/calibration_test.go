package calibration

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/update"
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
	return &trainer.Result{Model: model, Loss: request.Model.FindTensor("weight").Floats[0]}, s.err
}

func newConfig(trainers ...stepTrainer) Config {
	schema := &protocol.Schema{
		Tensors: []protocol.TensorSpec{
			{Name: "counter", DataType: protocol.DataTypeI64, Group: 1},
			{Name: "unchanged", DataType: protocol.DataTypeF32, Group: 2},
			{Name: "weight", DataType: protocol.DataTypeF32, Group: 0},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "counters"}, {Name: "statistics"}},
	}
	config := Config{Schema: schema, Model: tensor.NewModel(schema), RoundCount: 2, OnRound: func(int, int, float32) {}}
	for _, sampleTrainer := range trainers {
		config.Samples = append(config.Samples, Sample{Name: "stop.csv", Trainer: sampleTrainer})
	}
	return config
}

func TestRecommendationsComeFromLaterRounds(t *testing.T) {
	config := newConfig(stepTrainer{step: 8}, stepTrainer{step: 1}, stepTrainer{err: trainer.ErrNoData}, stepTrainer{step: 2})
	var baseWeights []float32
	config.OnRound = func(_, _ int, loss float32) { baseWeights = append(baseWeights, loss) }
	recommendations, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	var actual []protocol.Float32
	for _, recommendation := range recommendations {
		actual = append(actual, recommendation.L2Bound)
	}
	expected := []protocol.Float32{protocol.NewFloat32(1), protocol.NewFloat32(12), update.GetDefaultBounds(config.Schema)[2]}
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
		"no training data in any of the 1 samples": {err: trainer.ErrNoData},
		"train on stop.csv in round 1: crash":      {err: errors.New("crash")},
		"did not change the model":                 {},
		"invalid bound":                            {step: 1 << 50},
	} {
		if _, err := Run(t.Context(), newConfig(sampleTrainer)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
