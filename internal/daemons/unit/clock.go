package unit

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// trainerSettings holds the parameters that a forecast needs. The state file keeps them for a
// start without a link.
type trainerSettings struct {
	TimeZone string `json:"time_zone"`
	Config   string `json:"config"`
}

// ledgerClock is what the goroutine of the forecast knows about the network. It is immutable.
type ledgerClock struct {
	settings trainerSettings
	// blockTime is that of the head that arrived at arrivalTime. Until the first one, both are
	// zero, and the unit's own clock applies.
	blockTime, arrivalTime time.Time
}

func (c *ledgerClock) buildRequest() *trainer.Request {
	now := time.Now()
	if !c.arrivalTime.IsZero() {
		now = c.blockTime.Add(now.Sub(c.arrivalTime))
	}
	return &trainer.Request{Config: c.settings.Config, Clock: trainer.Clock{Now: now, TimeZone: c.settings.TimeZone}}
}

// updateLedgerClock passes the time and the parameters of view to the forecast.
func (d *Daemon) updateLedgerClock(ctx context.Context, view *client.View) {
	if d.config.Source == nil {
		return
	}
	d.updateTrainerSettings(ctx, view)
	d.ledgerClock.Store(&ledgerClock{settings: d.state.Trainer, blockTime: view.GetWallTime().ToTime(), arrivalTime: time.Now()})
}

// updateTrainerSettings selects the settings for the installed model. A failure leaves the earlier
// ones in force until the next round.
func (d *Daemon) updateTrainerSettings(ctx context.Context, view *client.View) {
	if current, trainerConfig, err := d.loadTrainerConfig(ctx, view, d.state.Model.Config); err == nil {
		d.state.Trainer = trainerSettings{TimeZone: current.Parameters.TimeZone, Config: trainerConfig}
	}
}

// announceModel passes the settings of a newly installed model to the forecast.
func (d *Daemon) announceModel(ctx context.Context, view *client.View) {
	if d.config.Source == nil {
		return
	}
	d.updateTrainerSettings(ctx, view)
	clock := *d.ledgerClock.Load()
	clock.settings = d.state.Trainer
	d.ledgerClock.Store(&clock)
}

// loadTrainerConfig returns the configuration of view, and the trainer_config for a model whose
// configuration has modelConfigHash. Zero stands for that of view.
func (d *Daemon) loadTrainerConfig(ctx context.Context, view *client.View, modelConfigHash protocol.Hash) (*protocol.Config, string, error) {
	isCurrent := modelConfigHash == view.GetState().Config || modelConfigHash == protocol.Hash{}
	if !isCurrent && (d.modelConfig == nil || protocol.HashValue(d.modelConfig) != modelConfigHash) {
		modelConfig, err := d.client.GetConfig(ctx, modelConfigHash)
		if err != nil {
			return nil, "", err
		}
		d.modelConfig = modelConfig
	}
	current, err := d.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return nil, "", err
	} else if isCurrent {
		return current, current.Parameters.TrainerConfig, nil
	}
	return current, training.SelectTrainerConfig(d.modelConfig, current), nil
}
