package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// plainCheckInPausePeriods is the number of round periods for which check-ins use TLS after one failed without.
const plainCheckInPausePeriods = 12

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
	if head := c.fetchPlainHead(ctx, m); head != nil {
		return c.adoptPlainHead(ctx, head, afterRound)
	}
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

// fetchPlainHead asks the first store for its head without TLS, which halves the store's CPU time, or returns
// nil. Anyone on the path can answer, as a hostile depot could, so no failure is held against the store.
func (c *Client) fetchPlainHead(ctx context.Context, m *comparison) *candidate {
	store, pauseEnd := c.sources.listForRead()[0], c.plainCheckInPauseEnd.Load()
	if store.depotIndex < 0 || isProxied(store.target) || pauseEnd != nil && time.Now().Before(*pauseEnd) {
		return nil
	}
	ctx, cancel := notify.WithActiveTimeout(ctx, m.limits.stall/2)
	defer cancel()
	plainStore, request := store, m.newHeadRequest(store, 1)
	plainStore.target = transport.Target{URL: strings.Replace(store.target.URL, "https:", "http:", 1)}
	request.Header = http.Header{"Connection": {"close"}}
	head, err := c.fetchHead(ctx, plainStore, m.limits, request)
	if err != nil { // Stores of release 0.2.0, and some firewalls, require TLS.
		c.pausePlainCheckIns()
		return nil
	}
	head.source = store
	return head
}

// adoptPlainHead advances the view to head only if that needs no comparison, in which head would count as
// that of a depot.
func (c *Client) adoptPlainHead(ctx context.Context, head *candidate, afterRound uint64) (*SyncResult, error) {
	base, headRound := c.GetView(), head.head.Last.State.Round.Number
	if headRound > afterRound && c.checkFreshness(head, base) == nil && !c.mayBeStale(head) && !c.needsComparison(base, head.head) {
		return c.synchronize(ctx, head, 1)
	}
	result, err := c.Sync(ctx)
	if err == nil && result.View.GetRound().Number > headRound {
		c.pausePlainCheckIns() // With TLS, the next check-in shows whether the store withholds rounds.
	}
	return result, err
}

func (c *Client) pausePlainCheckIns() {
	c.plainCheckInPauseEnd.Store(new(time.Now().Add(plainCheckInPausePeriods * c.getRoundPeriod())))
}
