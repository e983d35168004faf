package trainer

import (
	"context"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// Forecaster is a trainer that can predict the hours after a series. Its methods may run
// concurrently with training.
type Forecaster interface {
	// CanPredict reports whether Forecast is known to work.
	CanPredict() bool
	// Forecast returns a guarded count for each of the hourCount hours after the exact series, whose last
	// hour has a reading. request.Model is nil if the unit has no model yet.
	Forecast(ctx context.Context, request *Request, exact *series.Series, hourCount int) ([]float32, error)
}
