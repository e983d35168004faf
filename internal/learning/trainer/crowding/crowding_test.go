package crowding_test

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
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
	examples := crowding.BuildExamples(series.GenerateSeries(1, 1))[200:201]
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
	timeSeries := series.GenerateSeries(1, 2)
	for _, expected := range crowding.BuildInputs(timeSeries) {
		inputs := crowding.BuildInputs(&series.Series{StartHour: timeSeries.StartHour, Counts: timeSeries.Counts[:expected.Index]})
		if actual := inputs[len(inputs)-1]; actual.Features != expected.Features || actual.Baseline != expected.Baseline {
			t.Fatalf("example is %+v without later readings, expected %+v", actual, expected)
		}
	}
}

func TestGuardedPredictionsDoNotDependOnLaterReadings(t *testing.T) {
	const hourCount = 300
	network, timeSeries := newNetwork(t, crowding.NewInitialModel(1)), series.GenerateSeries(1, 2)
	expected := crowding.PredictSeries(network, timeSeries, 0, true)[100:hourCount]
	if actual := crowding.PredictSeries(network, timeSeries.Slice(0, hourCount), 100, true)[100:hourCount]; !slices.Equal(actual, expected) {
		t.Errorf("predictions are %v without later readings, expected %v", actual, expected)
	}
}

func TestForecastFollowsTheDailyPatternUnderAPoisonedModel(t *testing.T) {
	getCount := func(index int) float32 { return float32(60 - 4*math.Abs(float64(index%series.HoursPerDay-12))) }
	timeSeries, model := &series.Series{}, crowding.NewInitialModel(1)
	for index := range 3 * series.HoursPerWeek {
		timeSeries.Counts = append(timeSeries.Counts, getCount(index))
	}
	model.FindTensor("output.bias").Floats[0] = 5
	network := newNetwork(t, model)
	forecast := crowding.ForecastSeries(network, timeSeries, series.HoursPerDay)
	testutil.RequireEqual(t, "first hour", forecast[0], crowding.PredictSeries(network, timeSeries, 0, true)[len(timeSeries.Counts)])
	for index := range series.HoursPerDay {
		if ratio := forecast[index] / getCount(index); !(ratio > 0.8 && ratio < 1.25) {
			t.Errorf("forecast of hour %d is %v, expected about %v", index, forecast[index], getCount(index))
		}
	}
}

func TestTrainerUsesNoisyCountsOfAtLeastAWeek(t *testing.T) {
	timeSeries, request := series.GenerateSeries(1, 3), &trainer.Request{Model: crowding.NewInitialModel(1), Round: 1}
	trainOn := func(timeSeries *series.Series, key privacy.NoiseKey) (*trainer.Result, error) {
		return crowding.NewTrainer(privacy.NewStaticSource(timeSeries, key)).Train(t.Context(), request)
	}
	if _, err := trainOn(timeSeries.Slice(0, series.HoursPerWeek-1), privacy.NoiseKey{}); !errors.Is(err, trainer.ErrNoData) {
		t.Errorf("error is %v, expected ErrNoData", err)
	}
	first, firstErr := trainOn(timeSeries, privacy.NoiseKey{1})
	second, secondErr := trainOn(timeSeries, privacy.NoiseKey{2})
	testutil.RequireNoError(t, errors.Join(firstErr, secondErr))
	if reflect.DeepEqual(first, second) || !reflect.DeepEqual(request.Model, crowding.NewInitialModel(1)) {
		t.Error("the result does not depend on the noise key, or training modified the base model")
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	model, hugeModel := crowding.NewInitialModel(1), crowding.NewInitialModel(1)
	hugeModel.FindTensor("output.bias").Floats[0] = math.MaxFloat32
	for expected, request := range map[string]trainer.Request{
		`unknown field "steps"`:  {Model: model, Config: `{"steps": 1}`},
		"text follows":           {Model: model, Config: `{} {}`},
		"learning_rate is 1e-20": {Model: model, Config: `{"learning_rate": 1e-20}`},
		"learning_rate is 0":     {Model: model, Config: `{"learning_rate": 0}`},
		"step_count is 2000000":  {Model: model, Config: `{"step_count": 2000000}`},
		"history_hours is 1":     {Model: model, Config: `{"history_hours": 1}`},
		"not the built-in":       {Model: &tensor.Model{}},
		"diverged":               {Model: hugeModel},
	} {
		if _, err := crowding.NewSyntheticTrainer(1, 1).Train(t.Context(), &request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
