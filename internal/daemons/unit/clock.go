package unit

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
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
	// A failure leaves the earlier settings in force until the next round.
	if config, err := d.client.GetConfig(ctx, view.GetState().Config); err == nil {
		d.state.Trainer = trainerSettings{TimeZone: config.Parameters.TimeZone, Config: config.Parameters.TrainerConfig}
	}
	d.ledgerClock.Store(&ledgerClock{settings: d.state.Trainer, blockTime: view.GetWallTime().ToTime(), arrivalTime: time.Now()})
}
