package client

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// AdvanceClock has the effect that duration passes without a new head.
func (c *Client) AdvanceClock(duration time.Duration) {
	c.clock.mutex.Lock()
	defer c.clock.mutex.Unlock()
	c.clock.arrivalTime = c.clock.arrivalTime.Add(-duration)
}

// SetRoundPeriod changes the period from which the client derives its timeouts.
func (c *Client) SetRoundPeriod(period time.Duration) {
	cached := *c.config.Load()
	cached.config = new(*cached.config)
	cached.config.Parameters.RoundPeriod = protocol.NewMilliseconds(period)
	c.config.Store(&cached)
}

// SetOutdatedConfig caches a config with period whose hash no view has.
func (c *Client) SetOutdatedConfig(period time.Duration) {
	c.SetRoundPeriod(period)
	c.config.Store(&cachedConfig{hash: protocol.Hash{1}, config: c.config.Load().config})
}
