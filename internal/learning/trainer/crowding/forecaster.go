package crowding

import (
	"context"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// CanPredict implements trainer.Forecaster.
func (seriesTrainer) CanPredict() bool { return true }

// ListArchitectures implements trainer.ArchitectureLister.
func (seriesTrainer) ListArchitectures() []protocol.Architecture {
	return []protocol.Architecture{NewSchema().GetArchitecture()}
}

// Forecast implements trainer.Forecaster. Without a model, the guard's local model predicts alone.
func (seriesTrainer) Forecast(_ context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) ([]float32, error) {
	if request.Model == nil {
		return ForecastSeries(nil, timeSeries, hourCount), nil
	}
	network, err := NewNetwork(request.Model)
	if err != nil {
		return nil, err
	}
	return ForecastSeries(network, timeSeries, hourCount), nil
}
