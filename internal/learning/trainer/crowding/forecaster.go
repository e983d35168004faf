package crowding

import (
	"context"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

// CanPredict implements sensor.Forecaster.
func (seriesTrainer) CanPredict() bool { return true }

// Forecast implements sensor.Forecaster. Without a built-in model, the guard's local model predicts alone.
func (seriesTrainer) Forecast(_ context.Context, request *trainer.Request, series *sensor.Series, hourCount int) ([]float32, error) {
	if request.Model != nil {
		if network, err := NewNetwork(request.Model); err == nil {
			return ForecastSeries(network, series, hourCount), nil
		}
	}
	return ForecastSeries(nil, series, hourCount), nil
}
