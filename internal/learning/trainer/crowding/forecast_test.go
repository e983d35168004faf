package crowding

import (
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

func TestSharedModelMovesNoHourOfAForecastBeyondTheGuardsFactor(t *testing.T) {
	for _, readingCount := range []int{1, 3, 6, 12, 48, 500} {
		timeSeries := series.GenerateSeries(1, 3).Slice(0, readingCount)
		for index := range timeSeries.Counts {
			timeSeries.Counts[index] += 15
		}
		local := ForecastSeries(nil, timeSeries, series.HoursPerDay)
		for _, sharedCount := range []float32{0, 1e5} {
			shared := Predictions(slices.Repeat([]float32{sharedCount}, readingCount+series.HoursPerDay))
			for index, count := range ForecastSeries(shared, timeSeries, series.HoursPerDay) {
				if factor := math.Exp(math.Abs(math.Log1p(float64(count)) - math.Log1p(float64(local[index])))); !(factor <= 1.65) {
					t.Errorf("%d readings, shared count %v: hour %d is %v, and %v without the shared model", readingCount, sharedCount, index, count, local[index])
					break
				}
			}
		}
	}
}
