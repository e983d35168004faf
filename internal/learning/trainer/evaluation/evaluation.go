// Package evaluation compares the predictions of models with those of two naive predictors. All
// predictors are scored on the same hours, and no missing prediction is replaced.
package evaluation

import (
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// naivePredictors repeat the reading of lag hours earlier.
var naivePredictors = []struct {
	name string
	lag  int
}{{"previous_hour", 1}, {"previous_week", series.HoursPerWeek}}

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

type errorSums struct{ squaredLog, absolute, squared float64 }

// hourGroup sums the hours for which the same predictors have a prediction.
type hourGroup struct {
	hourCount int
	// sums holds those of the models and of naivePredictors.
	sums []errorSums
}

// Comparison pools the hours of any number of stops, in constant memory.
type Comparison struct {
	ModelNames []string
	// groups is indexed by the bit mask of the predictors that have a prediction.
	groups []hourGroup
}

// AddHour adds the hour at index of series, unless it is a gap. modelCounts holds the prediction of
// each model, or NaN.
func (c *Comparison) AddHour(timeSeries *series.Series, index int, modelCounts ...float32) {
	if series.IsGap(timeSeries.Counts[index]) {
		return
	}
	count, predictions, mask := float64(timeSeries.Counts[index]), slices.Clone(modelCounts), 0
	for _, predictor := range naivePredictors {
		prediction := float32(math.NaN())
		if lagIndex := timeSeries.GetLagIndex(index, predictor.lag); lagIndex >= 0 {
			prediction = timeSeries.Counts[lagIndex]
		}
		predictions = append(predictions, prediction)
	}
	for predictorIndex, prediction := range predictions {
		if !series.IsGap(prediction) {
			mask |= 1 << predictorIndex
		}
	}
	if c.groups == nil {
		for range 1 << len(predictions) {
			c.groups = append(c.groups, hourGroup{sums: make([]errorSums, len(predictions))})
		}
	}
	c.groups[mask].hourCount++
	for predictorIndex, prediction := range predictions {
		sums, predicted := &c.groups[mask].sums[predictorIndex], float64(prediction)
		logError := math.Log1p(predicted) - math.Log1p(count)
		sums.addSums(errorSums{logError * logError, math.Abs(predicted - count), (predicted - count) * (predicted - count)})
	}
}

func (s *errorSums) addSums(other errorSums) {
	s.squaredLog, s.absolute, s.squared = s.squaredLog+other.squaredLog, s.absolute+other.absolute, s.squared+other.squared
}

// sumErrors returns the errors of one predictor on the hours for which all predictors of
// requiredMask have a prediction.
func (c *Comparison) sumErrors(predictorIndex, requiredMask int) (sums errorSums, hourCount int) {
	for mask, group := range c.groups {
		if mask&requiredMask == requiredMask {
			sums.addSums(group.sums[predictorIndex])
			hourCount += group.hourCount
		}
	}
	return sums, hourCount
}

// ComputeResult scores the hours for which every predictor has a prediction.
func (c *Comparison) ComputeResult() (*Result, error) {
	names, result, scoredMask := slices.Clone(c.ModelNames), &Result{}, 0
	for _, predictor := range naivePredictors {
		names = append(names, predictor.name)
	}
	_, readingCount := c.sumErrors(0, 0)
	for index, name := range names {
		switch _, hourCount := c.sumErrors(index, scoredMask|1<<index); {
		case hourCount > 0:
			scoredMask |= 1 << index
			result.HourCount, result.UnscoredHourCount = hourCount, readingCount-hourCount
		case index < len(c.ModelNames):
			return nil, fmt.Errorf("no hour can be scored: %d selected hours have a reading, and %s predicts none of them", readingCount, name)
		default:
			result.OmittedPredictors = append(result.OmittedPredictors, name)
		}
	}
	for index, name := range names {
		if scoredMask&(1<<index) != 0 {
			sums, hourCount := c.sumErrors(index, scoredMask)
			result.Metrics = append(result.Metrics, Metrics{
				Predictor:            name,
				Loss:                 sums.squaredLog / float64(hourCount),
				MeanAbsoluteError:    sums.absolute / float64(hourCount),
				RootMeanSquaredError: math.Sqrt(sums.squared / float64(hourCount)),
			})
		}
	}
	return result, nil
}
