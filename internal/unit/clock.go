package unit

import (
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// NewClock returns the time of view in the time zone of config.
func NewClock(view *client.View, config *protocol.Config) trainer.Clock {
	return trainer.Clock{Now: view.GetWallTime().ToTime(), TimeZone: config.Parameters.TimeZone}
}
