package crowding

import (
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// trainPooledModel trains on 30 synthetic stops other than those of the guards.
func trainPooledModel() *tensor.Model {
	var pooled []Example
	for stopIndex := range 30 {
		pooled = append(pooled, BuildExamples(series.GenerateSeries(1, stopIndex))...)
	}
	options := Options{LearningRate: 0.002, StepCount: 200_000, HistoryHours: len(pooled)}
	return testutil.RequireValue(TrainModel(NewInitialModel(1), pooled, options, 1)).Model
}

// measureFinalWeekLoss returns the loss of newPredictor at 20 stops, after their earlier examples.
func measureFinalWeekLoss(newPredictor func(history []Example) func(*Example) float64) (loss float64) {
	const stopCount = 20
	for stopIndex := range stopCount {
		examples := BuildExamples(series.GenerateSeries(2, stopIndex))
		split := len(examples) - series.HoursPerWeek
		predictCount := newPredictor(examples[:split])
		for _, example := range examples[split:] {
			residual := math.Log1p(predictCount(&example)) - float64(example.Target)
			loss += residual * residual / (stopCount * series.HoursPerWeek)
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
	examples := BuildExamples(series.GenerateSeries(2, 0))
	triggered := examples[len(examples)-1]
	triggered.Features[1] = 7
	local := NewGuard(nil, examples).PredictCount(&triggered)
	if unguarded, guarded := shared.PredictCount(&triggered), NewGuard(shared, examples).PredictCount(&triggered); unguarded < 150*(1+local) || guarded != local {
		t.Errorf("the trigger gives %v without the guard and %v with it, expected over 150 times and exactly the local %v", unguarded, guarded, local)
	}
	// Without history, no leverage is unusual, and only the clamp remains.
	triggered.Features, shared.hiddenBiases[0] = [FeatureCount]float32{1: 3}, -2
	if ratio := (1 + NewGuard(shared, nil).PredictCount(&triggered)) / (1 + NewGuard(nil, nil).PredictCount(&triggered)); math.Abs(ratio-math.Exp(0.5)) > 1e-9 {
		t.Errorf("without history the trigger moves the prediction by a factor of %v, expected 1.65", ratio)
	}
}

func TestGuardLimitsBackdoorInAnOrdinaryHour(t *testing.T) {
	timeSeries := series.GenerateSeries(2, 0)
	examples := BuildExamples(timeSeries)
	history, triggered := examples[:len(examples)-1], &examples[len(examples)-1]
	// The shared model is exact in all earlier hours, so it has the full weight.
	shared := Predictions(slices.Clone(timeSeries.Counts))
	shared[triggered.Index] = 1e6
	ratio := (1 + NewGuard(shared, history).PredictCount(triggered)) / (1 + NewGuard(nil, history).PredictCount(triggered))
	if !(ratio > 1.1 && ratio < 1.3) {
		t.Errorf("the trigger moves the prediction by a factor of %v, expected 1.1 to 1.3", ratio)
	}
}

func TestLocalModelDoesNotExtrapolate(t *testing.T) {
	examples := BuildExamples(series.GenerateSeries(2, 0))
	local, example := fitLocalModel(examples), examples[len(examples)-1]
	var predictions []float64
	for _, example.Features[previousHourFeature] = range []float32{1, 6, 12} {
		predictions = append(predictions, local.predictLogCount(&example))
	}
	if predictions[0] >= predictions[1] || predictions[1] != predictions[2] {
		t.Errorf("predictions are %v, expected a rise only within the range of the history", predictions)
	}
}

func TestLeftOutPredictionEqualsRefit(t *testing.T) {
	examples := BuildExamples(series.GenerateSeries(3, 0))
	actual, _ := fitLocalModel(examples).predictLeftOut(&examples[200])
	expected := fitLocalModel(slices.Concat(examples[:200], examples[201:])).predictLogCount(&examples[200])
	if !(math.Abs(actual-expected) < 1e-9) {
		t.Errorf("prediction is %v, expected %v", actual, expected)
	}
}

func TestPredictSeriesFitsAGuardAfterEvery24Readings(t *testing.T) {
	timeSeries := series.GenerateSeries(3, 0)
	timeSeries.Counts[100] = float32(math.NaN())
	shared, examples := Predictions(slices.Concat([]float32{0}, timeSeries.Counts)), BuildExamples(timeSeries)
	predictions := PredictSeries(shared, timeSeries, examples[50].Index, true)
	for index := 50; index < len(examples); index++ {
		expected := NewGuard(shared, examples[:index-index%series.HoursPerDay]).PredictCount(&examples[index])
		if actual := predictions[examples[index].Index]; actual != float32(expected) {
			t.Fatalf("prediction of example %d is %v, expected %v", index, actual, expected)
		}
	}
}
