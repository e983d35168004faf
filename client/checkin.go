package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// WaitForCheckIn is WaitForRound for the unit of Options.UnitKey. If the view announces a next sample
// without that unit, it holds no connection, and returns after one request at a random time in the second
// half of the next round. Otherwise, and the first time after Open, it returns when that round opens.
func (c *Client) WaitForCheckIn(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	view := c.GetView()
	_, isClockSet := c.checkInClock.estimateTime(time.Now())
	if !isClockSet || c.unitKey == nil || view.GetRound().Number != afterRound || !view.GetState().HasNextSample() || c.isSampledNext() {
		return c.WaitForRound(ctx, afterRound)
	}
	var checkInTime protocol.Timestamp
	return c.syncUntilRound(ctx, afterRound, func(ctx context.Context, afterRound uint64) (*SyncResult, error) {
		config, err := c.GetConfig(ctx, view.GetState().Config)
		if err != nil {
			return nil, err
		}
		period := config.Parameters.RoundPeriod
		if checkInTime == 0 {
			checkInTime = view.GetRound().Deadline.Add(drawCheckInOffset(period))
		}
		if delay := c.checkInClock.getTimeUntil(checkInTime); delay > 0 {
			c.CloseIdleConnections()
			if err := notify.WaitForDuration(ctx, min(delay, maxCheckInInterval)); err != nil {
				return nil, err
			}
		}
		result, err := c.checkIn(ctx, afterRound)
		if err != nil {
			return nil, err
		}
		last := &result.View.Head.Last
		c.checkInClock.observeBlock(last.Header.Time, time.Now(), last.State.TimeOffset != view.GetState().TimeOffset)
		// Deadlines stay on their grid while rounds stall, so the same offset suits any later round.
		if lateness := protocol.NewMilliseconds(-c.checkInClock.getTimeUntil(checkInTime)) + period/2; lateness > 0 {
			checkInTime = checkInTime.Add((lateness/period + 1) * period)
		}
		return result, nil
	})
}

func (c *Client) isSampledNext() bool {
	return c.unitKey != nil && c.GetView().GetState().IsSampledNext(c.unitKey.GetPublicKey())
}

// drawCheckInOffset returns the time from a deadline to the check-in of an unsampled unit.
func drawCheckInOffset(period protocol.Milliseconds) protocol.Milliseconds {
	return protocol.Milliseconds(float64(period) * (firstCheckInFraction + (lastCheckInFraction-firstCheckInFraction)*rand.Float64()))
}

// checkIn advances the view with one request. Only a comparison of depots shows that no round after
// afterRound has opened.
func (c *Client) checkIn(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	m := &comparison{client: c, limits: c.newTimeouts(), base: c.GetView()}
	if _, err := m.fetchHeads(ctx, c.sources.listForRead(), 1); err != nil {
		return nil, err
	} else if len(m.heads) == 0 {
		return c.Sync(ctx)
	}
	head := m.heads[0]
	if head.head.Last.State.Round.Number > afterRound {
		return c.adoptNewRound(ctx, head)
	}
	result, err := c.Sync(ctx)
	if err == nil && result.View.GetRound().Number > afterRound {
		_ = c.recordFailure(head.source, errRoundWithheld)
	}
	return result, err
}
