package crowding_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

func newNetwork(t *testing.T, model *tensor.Model) *crowding.Network {
	t.Helper()
	network, err := crowding.NewNetwork(model)
	testutil.RequireNoError(t, err)
	return network
}

func TestInferredSchemaIsTheBuiltInSchema(t *testing.T) {
	actual, err := tensor.InferSchema(crowding.NewInitialModel(1), tensor.SchemaOptions{})
	if err != nil || !reflect.DeepEqual(actual, crowding.NewSchema()) {
		t.Errorf("inferred schema is %+v with error %v", actual, err)
	}
}

func TestStepFollowsNumericalGradient(t *testing.T) {
	const epsilon = 1e-3
	examples := crowding.BuildExamples(sensor.GenerateSeries(1, 1))[200:201]
	examples[0].Target = examples[0].Baseline + 1
	base := crowding.NewInitialModel(1)
	trained, network := base.Clone(), newNetwork(t, base)
	newNetwork(t, trained).TrainExample(&examples[0], 1)
	baseLoss := network.ComputeLoss(examples)
	for tensorIndex, current := range base.Tensors {
		for index, value := range current.Floats {
			// A step descends half of the squared error. The ReLU may switch on one side of value,
			// so the slope on either side is accepted as well as their mean.
			computeSlope := func(offset float32) float64 {
				current.Floats[index] = value + offset
				defer func() { current.Floats[index] = value }()
				return (baseLoss - network.ComputeLoss(examples)) / float64(2*offset)
			}
			actual := float64(trained.Tensors[tensorIndex].Floats[index] - value)
			if above, below := computeSlope(epsilon), computeSlope(-epsilon); min(math.Abs(actual-above), math.Abs(actual-below), math.Abs(actual-(above+below)/2)) > 2e-3 {
				t.Fatalf("element %d of %s changes by %v, expected %v or %v", index, current.Name, actual, above, below)
			}
		}
	}
}

func TestFeaturesDoNotDependOnLaterReadings(t *testing.T) {
	series := sensor.GenerateSeries(1, 2)
	for _, expected := range crowding.BuildInputs(series) {
		inputs := crowding.BuildInputs(&sensor.Series{StartHour: series.StartHour, Counts: series.Counts[:expected.Index]})
		if actual := inputs[len(inputs)-1]; actual.Features != expected.Features || actual.Baseline != expected.Baseline {
			t.Fatalf("example is %+v without later readings, expected %+v", actual, expected)
		}
	}
}

func TestEvaluateComputesMetrics(t *testing.T) {
	// The zero model predicts the geometric mean of 1 + count, minus 1: first 0, then 1.
	series := &sensor.Series{Counts: []float32{0, 3, float32(math.NaN()), 7}}
	evaluation, err := newNetwork(t, tensor.NewModel(crowding.NewSchema())).Evaluate(series)
	testutil.RequireNoError(t, err)
	metrics := evaluation.Metrics[0]
	actual := []float64{float64(evaluation.HourCount), metrics.Loss, metrics.MeanAbsoluteError, metrics.RootMeanSquaredError}
	expected := []float64{2, math.Log(4) * math.Log(4), 4.5, math.Sqrt(22.5)}
	if !slices.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-5 }) {
		t.Errorf("metrics are %v, expected %v", actual, expected)
	}
}

func TestFileTrainerReadsTheFileInEachRound(t *testing.T) {
	path, series := filepath.Join(t.TempDir(), "stop.csv"), sensor.GenerateSeries(1, 3)
	fileTrainer, request := crowding.NewFileTrainer(path), &trainer.Request{Model: crowding.NewInitialModel(1), Round: 1}
	for _, nextHourCount := range []int{0, 24, len(series.Counts)} {
		if _, err := fileTrainer.Train(t.Context(), request); !errors.Is(err, trainer.ErrNoData) {
			t.Errorf("error is %v, expected ErrNoData", err)
		}
		prefix := sensor.Series{StartHour: series.StartHour, Counts: series.Counts[:nextHourCount]}
		testutil.RequireNoError(t, os.WriteFile(path, prefix.FormatCSV(), 0o600))
	}
	actual, err := fileTrainer.Train(t.Context(), request)
	testutil.RequireNoError(t, err)
	expected, err := crowding.NewSyntheticTrainer(1, 3).Train(t.Context(), request)
	testutil.RequireNoError(t, err)
	if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(request.Model, crowding.NewInitialModel(1)) {
		t.Error("the file trains differently from its series, or training modified the base model")
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	model, hugeModel := crowding.NewInitialModel(1), crowding.NewInitialModel(1)
	hugeModel.FindTensor("output.bias").Floats[0] = math.MaxFloat32
	for expected, request := range map[string]trainer.Request{
		`unknown field "steps"`: {Model: model, Config: `{"steps": 1}`},
		"text follows":          {Model: model, Config: `{} {}`},
		"learning_rate is 0":    {Model: model, Config: `{"learning_rate": 0}`},
		"step_count is 2000000": {Model: model, Config: `{"step_count": 2000000}`},
		"history_hours is 1":    {Model: model, Config: `{"history_hours": 1}`},
		"not the built-in":      {Model: &tensor.Model{}},
		"diverged":              {Model: hugeModel},
	} {
		if _, err := crowding.NewSyntheticTrainer(1, 1).Train(t.Context(), &request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
