package unit

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// trainerSettings holds the parameters that a forecast needs. The state file keeps them for a
// start without a link.
type trainerSettings struct {
	TimeZone string `json:"time_zone"`
	Config   string `json:"config"`
}

// buildForecastRequest returns the time and the parameters of a forecast. Any goroutine may call it.
func (t *task) buildForecastRequest() *trainer.Request {
	settings, bounds := t.forecastSettings.Load(), t.ledgerTime.getBounds()
	now := t.ledgerTime.getCurrentTime()
	// The unit's own clock proves no end of an hour, however little it is ahead of the verified time.
	isUnverified := !now.Truncate(zoneOffsetStep).Equal(bounds.earliest.Truncate(zoneOffsetStep))
	return &trainer.Request{Config: settings.Config, Clock: trainer.Clock{Now: now, TimeZone: settings.TimeZone, IsUnverified: isUnverified}}
}

// checkOwnClock looks for a new block if the unit's clock is far ahead of the first head, because only
// that tells a wrong clock from a stalled ledger before the next round.
func (d *Daemon) checkOwnClock(ctx context.Context) {
	for syncCount := 0; d.config.Source != nil && syncCount < maxClockCheckCount && notify.WaitForDuration(ctx, clockCheckInterval) == nil; {
		bounds := d.ledgerTime.getBounds()
		if bounds.earliest.IsZero() {
			continue
		} else if !bounds.latest.IsZero() || time.Since(bounds.earliest) < maxUncheckedClockLead {
			return
		}
		if syncCount++; d.quota.hasCapacityFor(0) {
			_, _ = d.client.Sync(ctx) // The observer records the head.
			d.requestForecasts()
		}
	}
}

// updateTrainerSettings passes the settings for the installed model to the forecast. A failure leaves
// the earlier ones in force until the next round.
func (t *task) updateTrainerSettings(ctx context.Context, view *client.View) {
	if t.config.Source == nil {
		return
	}
	if current, trainerConfig, err := t.loadTrainerConfig(ctx, view, t.state.Model.Config); err == nil {
		t.state.Trainer = trainerSettings{TimeZone: current.Parameters.TimeZone, Config: trainerConfig}
		t.forecastSettings.Store(new(t.state.Trainer))
	}
}

// loadTrainerConfig returns the configuration of view, and the trainer_config for a model whose
// configuration has modelConfigHash. Zero stands for that of view.
func (t *task) loadTrainerConfig(ctx context.Context, view *client.View, modelConfigHash protocol.Hash) (*protocol.Config, string, error) {
	isCurrent := modelConfigHash == view.GetState().Config || modelConfigHash == protocol.Hash{}
	if !isCurrent && (t.modelConfig == nil || protocol.HashValue(t.modelConfig) != modelConfigHash) {
		modelConfig, err := t.client.GetConfig(ctx, modelConfigHash)
		if err != nil {
			return nil, "", err
		}
		t.modelConfig = modelConfig
	}
	current, err := t.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return nil, "", err
	} else if isCurrent {
		return current, current.Parameters.TrainerConfig, nil
	}
	return current, training.SelectTrainerConfig(t.modelConfig, current), nil
}
