package crowding

import (
	"math"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/series"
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
func PredictSeries(shared Predictor, timeSeries *series.Series, firstIndex int, isGuarded bool) []float32 {
	predictions := slices.Repeat([]float32{float32(math.NaN())}, len(timeSeries.Counts)+1)
	inputs := BuildInputs(timeSeries)
	start := sort.Search(len(inputs), func(index int) bool { return inputs[index].Index >= firstIndex })
	history := slices.DeleteFunc(slices.Clone(inputs[:start]), func(example Example) bool { return series.IsGap(example.Target) })
	history, inputs = history[max(0, len(history)/series.HoursPerDay*series.HoursPerDay-guardHistoryHours):], inputs[start:]
	cached := make(cachedPredictor, len(predictions))
	for _, examples := range [][]Example{history, inputs} {
		for index := range examples {
			cached[examples[index].Index] = shared.PredictCount(&examples[index])
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	predictHours := func(hours, fitted []Example) {
		group.Go(func() error {
			var predictor Predictor = cached
			if isGuarded {
				predictor = NewGuard(cached, fitted)
			}
			for index := range hours {
				predictions[hours[index].Index] = float32(predictor.PredictCount(&hours[index]))
			}
			return nil
		})
	}
	// A guard that is fitted once a day is close to a stop's, which is fitted for each forecast.
	dayStart, fitted := 0, history[:len(history)-len(history)%series.HoursPerDay]
	for index, example := range inputs {
		if example.Index == len(timeSeries.Counts) {
			predictHours(inputs[index:], history)
			inputs = inputs[:index]
		} else if !series.IsGap(example.Target) {
			if history = append(history, example); len(history)%series.HoursPerDay == 0 {
				predictHours(inputs[dayStart:index+1], fitted)
				dayStart, fitted = index+1, history
			}
		}
	}
	predictHours(inputs[dayStart:], fitted)
	_ = group.Wait() // No function returns an error.
	return predictions
}

// cachedPredictor holds the unrounded results of a Predictor, each of which many guards need.
type cachedPredictor []float64

func (p cachedPredictor) PredictCount(example *Example) float64 { return p[example.Index] }

// ForecastSeries returns the guarded counts of the hourCount hours after series, whose last hour
// has a reading. Each prediction is an input of the later ones. shared may be nil, as for NewGuard.
func ForecastSeries(shared Predictor, timeSeries *series.Series, hourCount int) []float32 {
	guard := NewGuard(shared, BuildExamples(timeSeries))
	guarded, local := timeSeries.Slice(0, len(timeSeries.Counts)), timeSeries.Slice(0, len(timeSeries.Counts))
	predictNextHour := func(guard *Guard, timeSeries *series.Series) float64 {
		inputs := BuildInputs(timeSeries)
		return guard.PredictCount(&inputs[len(inputs)-1])
	}
	for range hourCount {
		// The limit applies against a forecast without the shared model, so that it does not compound.
		localCount := predictNextHour(&Guard{local: guard.local}, local)
		count := min(max(predictNextHour(guard, guarded), (1+localCount)*math.Exp(-guard.maxDifference)-1), (1+localCount)*math.Exp(guard.maxDifference)-1)
		guarded.Counts, local.Counts = append(guarded.Counts, float32(max(0, count))), append(local.Counts, float32(localCount))
	}
	return guarded.Counts[len(timeSeries.Counts):]
}
