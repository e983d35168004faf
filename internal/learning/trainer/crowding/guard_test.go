package crowding

import (
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// trainPooledModel trains on 30 synthetic stops other than those of the guards.
func trainPooledModel() *tensor.Model {
	var pooled []Example
	for stopIndex := range 30 {
		pooled = append(pooled, BuildExamples(sensor.GenerateSeries(1, stopIndex))...)
	}
	options := Options{LearningRate: 0.002, StepCount: 200_000, HistoryHours: len(pooled)}
	return testutil.RequireValue(TrainModel(NewInitialModel(1), pooled, options, 1)).Model
}

// measureFinalWeekLoss returns the loss of newPredictor at 20 stops, after their earlier examples.
func measureFinalWeekLoss(newPredictor func(history []Example) func(*Example) float64) (loss float64) {
	const stopCount = 20
	for stopIndex := range stopCount {
		examples := BuildExamples(sensor.GenerateSeries(2, stopIndex))
		split := len(examples) - sensor.HoursPerWeek
		predictCount := newPredictor(examples[:split])
		for _, example := range examples[split:] {
			residual := math.Log1p(predictCount(&example)) - float64(example.Target)
			loss += residual * residual / (stopCount * sensor.HoursPerWeek)
		}
	}
	return loss
}

func TestGuardKeepsGoodModelAndIgnoresWrongOnes(t *testing.T) {
	t.Parallel()
	model := trainPooledModel()
	shared := testutil.RequireValue(NewNetwork(model))
	sharedLoss := measureFinalWeekLoss(func([]Example) func(*Example) float64 { return shared.PredictCount })
	biased, overflowing := testutil.RequireValue(NewNetwork(model.Clone())), testutil.RequireValue(NewNetwork(model.Clone()))
	*biased.outputBias += 3
	for index := range hiddenCount {
		overflowing.hiddenBiases[index], overflowing.outputWeights[index] = math.MaxFloat32, float32(4*(index%2)-2)
	}
	for name, testCase := range map[string]struct {
		network  Predictor
		maxRatio float64
	}{
		"trained": {shared, 1.005}, "missing": {nil, 1.12}, "biased": {biased, 1.12}, "overflowing": {overflowing, 1.12},
		"untrained": {testutil.RequireValue(NewNetwork(NewInitialModel(1))), 1.12},
	} {
		loss := measureFinalWeekLoss(func(history []Example) func(*Example) float64 {
			return NewGuard(testCase.network, history).PredictCount
		})
		if ratio := loss / sharedLoss; math.IsNaN(ratio) || ratio > testCase.maxRatio {
			t.Errorf("guard of the %s model has %.3f times the trained model's loss, expected at most %v", name, ratio, testCase.maxRatio)
		}
	}
}

func TestGuardLimitsBackdoorThatHistoryDoesNotShow(t *testing.T) {
	t.Parallel()
	shared := testutil.RequireValue(NewNetwork(trainPooledModel()))
	*shared.getHiddenWeights(0), shared.hiddenBiases[0], shared.outputWeights[0] = [FeatureCount]float32{1: 1}, -6, 10
	examples := BuildExamples(sensor.GenerateSeries(2, 0))
	triggered := examples[len(examples)-1]
	triggered.Features[1] = 7
	for maxShift, history := range map[float64][]Example{0.5001: nil, 0.01: examples} {
		guard, local := NewGuard(shared, history), math.Log1p(NewGuard(nil, history).PredictCount(&triggered))
		unguardedShift, shift := math.Log1p(shared.PredictCount(&triggered))-local, math.Log1p(guard.PredictCount(&triggered))-local
		if unguardedShift < 5 || shift <= 0 || shift > maxShift {
			t.Errorf("with %d examples the trigger shifts the shared prediction by %v and the guarded one by %v, expected over 5 and 0 to %v",
				len(history), unguardedShift, shift, maxShift)
		}
	}
}

func TestLeftOutPredictionEqualsRefit(t *testing.T) {
	examples := BuildExamples(sensor.GenerateSeries(3, 0))
	actual := fitLocalModel(examples).predictLeftOut(&examples[200])
	expected := fitLocalModel(slices.Concat(examples[:200], examples[201:])).predictLogCount(&examples[200])
	if !(math.Abs(actual-expected) < 1e-9) {
		t.Errorf("prediction is %v, expected %v", actual, expected)
	}
}
