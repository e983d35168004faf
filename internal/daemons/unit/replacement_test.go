package unit

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// configuredTrainer takes its architecture from the trainer_config, and forecasts its number of weights.
type configuredTrainer struct{ countingTrainer }

func (*configuredTrainer) CanEvaluate() bool { return true }
func (*configuredTrainer) CanPredict() bool  { return true }

func (*configuredTrainer) Evaluate(_ context.Context, request *trainer.Request) (float64, error) {
	if expected := map[string]int{"": 300, "wide": 400}[request.Config]; request.Model == nil || len(request.Model.Tensors[0].Floats) != expected {
		return 0, fmt.Errorf("model does not have %d weights", expected)
	}
	return 1, nil
}

func (c *configuredTrainer) Forecast(ctx context.Context, request *trainer.Request, _ *series.Series, hourCount int) ([]float32, error) {
	if _, err := c.Evaluate(ctx, request); err != nil {
		return nil, err
	}
	return slices.Repeat([]float32{float32(len(request.Model.Tensors[0].Floats))}, hourCount), nil
}

func TestReplacedArchitectureKeepsItsTrainerConfigUntilTheNextRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Source, u.config.Trainer = &laggingSource{}, &configuredTrainer{}
		waitForCount := func(expected float64) {
			u.waitUntil(fmt.Sprint("a forecast of ", expected), func() bool {
				return slices.ContainsFunc(u.waitForForecast("ok").Hours, func(hour forecastHour) bool { return hour.Count != nil && *hour.Count == expected })
			})
		}
		u.startDaemon()
		u.runUntil(0)
		u.network.ReplaceModel(mockstore.NewModel(400), "wide")
		u.runUntil(1)
		u.cutPower()
		testutil.RequireNoError(t, u.fs.RemoveAll("/unit/"+ForecastFileName))
		u.startDaemon()
		waitForCount(300)

		testutil.RequireEqual(t, "released round", u.runUntil(7).Released.Round, 5)
		testutil.RequireEqual(t, "loss ratio of the local comparison", u.readStatus().Model.LossRatio, 1)
		waitForCount(400)
	})
}
