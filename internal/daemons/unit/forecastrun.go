package unit

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// predictor is a trainer.Forecaster that also returns the shared model's counts without the guard.
type predictor interface {
	Predict(ctx context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) (crowding.Predictions, error)
}

// forecastRun is one call of the forecaster. A trainer command runs one task at a time, so the call may
// last as long as a training.
type forecastRun struct {
	inputs forecastInputs
	series *series.Series
	// ended is closed once the other fields are set. predictions is nil unless a predictor succeeded.
	ended       chan struct{}
	forecast    *forecastFile
	predictions crowding.Predictions
}

func (w *forecastWriter) startRun(ctx context.Context, request *trainer.Request, timeSeries *series.Series, inputs forecastInputs) *forecastRun {
	run := &forecastRun{inputs: inputs, series: timeSeries, ended: make(chan struct{})}
	go func() {
		defer close(run.ended)
		if w.task.forecastMutex.Acquire(ctx, 1) == nil { // Otherwise ctx has ended, and no program starts.
			defer w.task.forecastMutex.Release(1)
		}
		request.Model, _ = w.task.openModelFile(w.task.config.ModelPath) // The next round replaces a damaged file.
		defer request.Model.Close()
		request.TimeLeft = forecastTimeout
		hourCount := inputs.endIndex - len(timeSeries.Counts)
		counts, err := []float32(nil), errors.New("trainer command has not declared the task predict")
		if program, isPredictor := w.forecaster.(predictor); inputs.canPredict && isPredictor && request.Model != nil {
			var predictions crowding.Predictions
			if predictions, err = program.Predict(ctx, request, timeSeries, hourCount); err == nil {
				counts, run.predictions = crowding.ForecastSeries(predictions, timeSeries, hourCount), predictions
			}
		} else if inputs.canPredict {
			counts, err = w.forecaster.Forecast(ctx, request, timeSeries, hourCount)
		}
		run.forecast = newForecast(timeSeries, &inputs, counts, err)
	}()
	return run
}

// adaptForecast returns the forecast for newer readings or hours from the predictions of r, which may be
// nil. The guard's local model predicts the hours that they lack.
func (r *forecastRun) adaptForecast(timeSeries *series.Series, inputs *forecastInputs) *forecastFile {
	if r == nil || r.series.StartHour+int64(len(r.predictions)) <= timeSeries.StartHour+int64(inputs.firstIndex) || r.predictions == nil {
		return newForecast(timeSeries, inputs, nil, errors.New("the trainer has not finished its prediction yet"))
	}
	predictions := slices.Repeat(crowding.Predictions{float32(math.NaN())}, inputs.endIndex)
	for index := range predictions {
		if earlierIndex := index + int(timeSeries.StartHour-r.series.StartHour); earlierIndex >= 0 && earlierIndex < len(r.predictions) {
			predictions[index] = r.predictions[earlierIndex]
		}
	}
	return newForecast(timeSeries, inputs, crowding.ForecastSeries(predictions, timeSeries, inputs.endIndex-len(timeSeries.Counts)), nil)
}
