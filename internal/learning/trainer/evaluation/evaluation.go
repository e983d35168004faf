// Package evaluation compares the predictions of models with those of two naive predictors. All
// predictors are scored on the same hours, and no missing prediction is replaced.
package evaluation

import (
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

// naivePredictors repeat the reading of lag hours earlier.
var naivePredictors = []struct {
	name string
	lag  int
}{{"previous_hour", 1}, {"previous_week", sensor.HoursPerWeek}}

// Metrics describes the predictions of one predictor.
type Metrics struct {
	Predictor string `json:"predictor"`
	// Loss is the mean squared error of log(1 + count), as in training.
	Loss float64 `json:"loss"`
	// MeanAbsoluteError and RootMeanSquaredError are in passengers.
	MeanAbsoluteError    float64 `json:"mean_absolute_error"`
	RootMeanSquaredError float64 `json:"root_mean_squared_error"`
}

// Result holds the metrics of the models, and then of the naive predictors.
type Result struct {
	HourCount int       `json:"hour_count"`
	Metrics   []Metrics `json:"metrics"`
	// UnscoredHourCount counts the readings for which some predictor has no prediction.
	UnscoredHourCount int `json:"unscored_hour_count"`
	// OmittedPredictors names the naive predictors that would leave no hour to score.
	OmittedPredictors []string `json:"omitted_predictors,omitempty"`
}

type scoredHour struct {
	count float32
	// predictions holds those of the models and of naivePredictors. A missing one is NaN.
	predictions []float32
}

// Comparison pools the hours of any number of stops.
type Comparison struct {
	ModelNames []string
	hours      []scoredHour
}

// AddHour adds the hour at index of series, unless it is a gap. modelCounts holds the prediction of
// each model, or NaN.
func (c *Comparison) AddHour(series *sensor.Series, index int, modelCounts ...float32) {
	hour := scoredHour{count: series.Counts[index], predictions: slices.Clone(modelCounts)}
	for _, predictor := range naivePredictors {
		prediction := float32(math.NaN())
		if lagIndex := series.GetLagIndex(index, predictor.lag); lagIndex >= 0 {
			prediction = series.Counts[lagIndex]
		}
		hour.predictions = append(hour.predictions, prediction)
	}
	if !sensor.IsGap(hour.count) {
		c.hours = append(c.hours, hour)
	}
}

// ComputeResult scores the hours for which every predictor has a prediction.
func (c *Comparison) ComputeResult() (*Result, error) {
	names, hours, result := slices.Clone(c.ModelNames), c.hours, &Result{}
	for _, predictor := range naivePredictors {
		names = append(names, predictor.name)
	}
	var scoredIndexes []int
	for index, name := range names {
		remaining := slices.DeleteFunc(slices.Clone(hours), func(hour scoredHour) bool { return sensor.IsGap(hour.predictions[index]) })
		switch {
		case len(remaining) > 0:
			hours, scoredIndexes = remaining, append(scoredIndexes, index)
		case index < len(c.ModelNames):
			return nil, fmt.Errorf("no hour can be scored: %d selected hours have a reading, and %s predicts none of them", len(c.hours), name)
		default:
			result.OmittedPredictors = append(result.OmittedPredictors, name)
		}
	}
	for _, index := range scoredIndexes {
		result.Metrics = append(result.Metrics, computeMetrics(names[index], index, hours))
	}
	result.HourCount, result.UnscoredHourCount = len(hours), len(c.hours)-len(hours)
	return result, nil
}

func computeMetrics(name string, predictorIndex int, hours []scoredHour) Metrics {
	var squaredLogErrors, absoluteErrors, squaredErrors float64
	for _, hour := range hours {
		predicted, count := float64(hour.predictions[predictorIndex]), float64(hour.count)
		logError := math.Log1p(predicted) - math.Log1p(count)
		squaredLogErrors += logError * logError
		absoluteErrors += math.Abs(predicted - count)
		squaredErrors += (predicted - count) * (predicted - count)
	}
	hourCount := float64(len(hours))
	return Metrics{
		Predictor:            name,
		Loss:                 squaredLogErrors / hourCount,
		MeanAbsoluteError:    absoluteErrors / hourCount,
		RootMeanSquaredError: math.Sqrt(squaredErrors / hourCount),
	}
}
