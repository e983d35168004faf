package crowding

import (
	"fmt"
	"math"

	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

// Metrics describes the predictions of one predictor.
type Metrics struct {
	Predictor string `json:"predictor"`
	// Loss is the mean squared error of log(1 + count), as in training.
	Loss float64 `json:"loss"`
	// MeanAbsoluteError and RootMeanSquaredError are in passengers.
	MeanAbsoluteError    float64 `json:"mean_absolute_error"`
	RootMeanSquaredError float64 `json:"root_mean_squared_error"`
}

// Evaluation compares the network with two naive predictors on the same hours.
type Evaluation struct {
	HourCount int       `json:"hour_count"`
	Metrics   []Metrics `json:"metrics"`
}

// Evaluate predicts each reading of series that has another in the 24 hours before it. A naive
// predictor whose reading is missing falls back to the example's baseline.
func (n *Network) Evaluate(series *sensor.Series) (*Evaluation, error) {
	return n.EvaluateExamples(series, BuildExamples(series))
}

// EvaluateExamples is Evaluate for some of the examples of series, such as a held-out week.
func (n *Network) EvaluateExamples(series *sensor.Series, examples []Example) (*Evaluation, error) {
	if len(examples) == 0 {
		return nil, fmt.Errorf("%w: no two readings are within 24 hours", trainer.ErrNoData)
	}
	newLagPredictor := func(lag int) func(*Example) float64 {
		return func(example *Example) float64 {
			if example.Index < lag || sensor.IsGap(series.Counts[example.Index-lag]) {
				return math.Expm1(float64(example.Baseline))
			}
			return float64(series.Counts[example.Index-lag])
		}
	}
	return &Evaluation{HourCount: len(examples), Metrics: []Metrics{
		computeMetrics("model", n.PredictCount, series, examples),
		computeMetrics("previous_hour", newLagPredictor(1), series, examples),
		computeMetrics("previous_week", newLagPredictor(sensor.HoursPerWeek), series, examples),
	}}, nil
}

func computeMetrics(predictor string, predictCount func(*Example) float64, series *sensor.Series, examples []Example) Metrics {
	var squaredLogErrors, absoluteErrors, squaredErrors float64
	for index := range examples {
		predicted, count := predictCount(&examples[index]), float64(series.Counts[examples[index].Index])
		logError := math.Log1p(predicted) - math.Log1p(count)
		squaredLogErrors += logError * logError
		absoluteErrors += math.Abs(predicted - count)
		squaredErrors += (predicted - count) * (predicted - count)
	}
	exampleCount := float64(len(examples))
	return Metrics{
		Predictor:            predictor,
		Loss:                 squaredLogErrors / exampleCount,
		MeanAbsoluteError:    absoluteErrors / exampleCount,
		RootMeanSquaredError: math.Sqrt(squaredErrors / exampleCount),
	}
}
