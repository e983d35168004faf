package client

import (
	"cmp"
	"errors"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// timeouts holds the limits of the requests of one operation.
type timeouts struct {
	// stall is the longest time without progress.
	stall time.Duration
	// expiryCount is the number of requests that timed out.
	expiryCount int
}

func (c *Client) getRoundPeriod() time.Duration {
	return c.config.Load().config.Parameters.RoundPeriod.ToDuration()
}

func (c *Client) getFailoverTimeout() time.Duration {
	return cmp.Or(c.failoverTimeout, min(maxFailoverTimeout, max(minFailoverTimeout, c.getRoundPeriod()/failoverTimeoutsPerPeriod)))
}

// getRedialBackoff separates the dials of a unit to a store that accepts no connection.
func (c *Client) getRedialBackoff() flow.Backoff {
	return flow.Backoff{Min: c.getDelayedRaceConfig().HedgeDelay, Max: c.getFailoverTimeout()}
}

func (c *Client) newTimeouts() *timeouts {
	if c.hasSingleSource() { // A short round period is no reason to give up the only source early.
		return &timeouts{stall: cmp.Or(c.failoverTimeout, maxFailoverTimeout)}
	}
	return &timeouts{stall: c.getFailoverTimeout()}
}

// recordFailure doubles the stall timeout from timeout number f + 1, because the client's own link, or
// the whole network, is then the cause.
func (t *timeouts) recordFailure(committee protocol.Committee, err error) {
	if !isTimeout(err) {
		return
	}
	if t.expiryCount++; t.expiryCount > committee.GetMaxFaultyCount() {
		t.stall = max(t.stall, min(2*t.stall, 4*maxFailoverTimeout))
	}
}

func isTimeout(err error) bool { return errors.Is(err, transport.ErrStalled) }

// getRaceConfig returns the timing of a transfer for which a change of the source costs few bytes. It has the
// first known rate of measuredRates, each of which may be nil.
func (c *Client) getRaceConfig(measuredRates ...*flow.LinkRates) flow.RaceConfig {
	config := flow.NewRaceConfig(c.getRoundPeriod())
	if timeout := c.failoverTimeout; timeout > 0 {
		config = flow.RaceConfig{HedgeDelay: timeout / hedgesPerFailoverTimeout, ResultDelay: timeout, TargetDuration: timeout}
	}
	for _, rates := range measuredRates {
		if rates != nil && config.KnownRate == 0 {
			config.LinkRates = *rates
		}
	}
	config.MinRate = cmp.Or(c.downlinkRates.Load(), &flow.LinkRates{}).MinRate
	return config
}

// getDelayedRaceConfig is getRaceConfig for a transfer that starts again at each source, or that
// honest stores slow down during a round.
func (c *Client) getDelayedRaceConfig() flow.RaceConfig {
	timeout := c.getFailoverTimeout()
	return flow.RaceConfig{HedgeDelay: timeout / 4, TargetDuration: timeout}
}
