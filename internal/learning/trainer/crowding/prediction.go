package crowding

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

// Predictor is a shared model at one stop: a Network, or the Predictions of any other model.
type Predictor interface {
	// PredictCount returns a count of at least zero for the hour of example, or NaN.
	PredictCount(example *Example) float64
}

// Predictions holds a count, or NaN, for each index of a series.
type Predictions []float32

// PredictCount implements Predictor.
func (p Predictions) PredictCount(example *Example) float64 { return float64(p[example.Index]) }

// PredictSeries returns a count for each hour of series and for the hour after it. Each one
// depends only on earlier readings. It is NaN before firstIndex, and where the previous 24 hours
// have no reading.
func PredictSeries(shared Predictor, series *sensor.Series, firstIndex int, isGuarded bool) []float32 {
	predictions := slices.Repeat([]float32{float32(math.NaN())}, len(series.Counts)+1)
	predictCount, fittedCount := shared.PredictCount, -1
	var history []Example
	for _, example := range BuildInputs(series) {
		if example.Index >= firstIndex {
			// A guard that is fitted once a day is close to a stop's, which is fitted for each forecast.
			exampleCount := len(history) - len(history)%sensor.HoursPerDay
			if example.Index == len(series.Counts) {
				exampleCount = len(history)
			}
			if isGuarded && exampleCount != fittedCount {
				predictCount, fittedCount = NewGuard(shared, history[:exampleCount]).PredictCount, exampleCount
			}
			predictions[example.Index] = float32(predictCount(&example))
		}
		if !sensor.IsGap(example.Target) {
			history = append(history, example)
		}
	}
	return predictions
}

// ForecastSeries returns the guarded counts of the hourCount hours after series, whose last hour
// has a reading. Each prediction is an input of the later ones. shared may be nil, as for NewGuard.
func ForecastSeries(shared Predictor, series *sensor.Series, hourCount int) []float32 {
	guard, extended := NewGuard(shared, BuildExamples(series)), series.Slice(0, len(series.Counts))
	for range hourCount {
		inputs := BuildInputs(extended)
		extended.Counts = append(extended.Counts, float32(guard.PredictCount(&inputs[len(inputs)-1])))
	}
	return extended.Counts[len(series.Counts):]
}
