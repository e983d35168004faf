package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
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
	var hasFailed bool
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
		var deferredTime protocol.Timestamp
		if hasFailed {
			deferredTime = c.findNextCheckInTime(checkInTime, period, 0)
		}
		result, err := c.checkIn(ctx, afterRound, deferredTime)
		if hasFailed = isOutage(err); errors.Is(err, errCheckInDeferred) {
			checkInTime = deferredTime
			return &SyncResult{}, nil
		} else if err != nil {
			return nil, err
		}
		last := &result.View.Head.Last
		c.checkInClock.observeBlock(last.Header.Time, time.Now(), last.State.TimeOffset != view.GetState().TimeOffset)
		checkInTime = c.findNextCheckInTime(checkInTime, period, period/2)
		return result, nil
	})
}

// findNextCheckInTime adds periods to checkInTime until it is more than minDelay ahead. Deadlines stay on
// their grid while rounds stall, so the same offset suits any later round.
func (c *Client) findNextCheckInTime(checkInTime protocol.Timestamp, period, minDelay protocol.Milliseconds) protocol.Timestamp {
	if lateness := protocol.NewMilliseconds(-c.checkInClock.getTimeUntil(checkInTime)) + minDelay; lateness >= 0 {
		return checkInTime.Add((lateness/period + 1) * period)
	}
	return checkInTime
}

func (c *Client) isSampledNext() bool {
	return c.unitKey != nil && c.GetView().GetState().IsSampledNext(c.unitKey.GetPublicKey())
}

// drawCheckInOffset returns the time from a deadline to the check-in of an unsampled unit.
func drawCheckInOffset(period protocol.Milliseconds) protocol.Milliseconds {
	return protocol.Milliseconds(float64(period) * (firstCheckInFraction + (lastCheckInFraction-firstCheckInFraction)*rand.Float64()))
}

var errCheckInDeferred = errors.New("check-in is deferred")

// checkIn advances the view with one request. Only a comparison of depots shows that no round after
// afterRound has opened. Unless deferredTime is zero, it may leave a comparison until then.
func (c *Client) checkIn(ctx context.Context, afterRound uint64, deferredTime protocol.Timestamp) (*SyncResult, error) {
	m := &comparison{client: c, limits: c.newTimeouts(), base: c.GetView()}
	stores := c.sources.listForRead()
	var plainErr error
	for ; len(stores) > 0 && c.allowsPlainCheckIn(stores[0]); stores = stores[1:] {
		var head *candidate
		if head, plainErr = c.fetchPlainHead(ctx, m, stores[0]); plainErr == nil {
			return c.adoptPlainHead(ctx, head, afterRound, deferredTime)
		} else if failure, isFound := errors.AsType[*net.OpError](plainErr); !isFound || failure.Op != "dial" {
			break
		}
		m.recordFailure(ctx, stores[0], plainErr) // TLS uses the same port.
	}
	if len(stores) == 0 {
		return nil, summarizeSyncFailures(c.network, m.failures)
	} else if _, err := m.fetchHeads(ctx, slices.Clone(stores), 1); err != nil {
		return nil, err
	} else if len(m.heads) == 0 {
		return c.Sync(ctx)
	}
	head := m.heads[0]
	if plainErr != nil && head.source != stores[0] { // The store is down, and the next one may need no TLS.
		c.sources.penalizeSource(stores[0], false, c.getRoundPeriod())
	} else if plainErr != nil { // Stores of release 0.2.0, and some firewalls, require TLS.
		c.pausePlainCheckIns()
	}
	if head.head.Last.State.Round.Number > afterRound {
		return c.adoptNewRound(ctx, head)
	}
	result, err := c.Sync(ctx)
	if err == nil && result.View.GetRound().Number > afterRound {
		_ = c.recordFailure(head.source, errRoundWithheld)
	}
	return result, err
}

func (c *Client) allowsPlainCheckIn(store source) bool {
	pauseEnd := c.plainCheckInPauseEnd.Load()
	return store.depotIndex >= 0 && !isProxied(store.target) && (pauseEnd == nil || !time.Now().Before(*pauseEnd))
}

// fetchPlainHead asks store for its head without TLS, which halves the store's CPU time. Anyone on the
// path can answer, as a hostile depot could, so no response is held against the store.
func (c *Client) fetchPlainHead(ctx context.Context, m *comparison, store source) (*candidate, error) {
	ctx, cancel := notify.WithActiveTimeout(ctx, m.limits.stall/2)
	defer cancel()
	plainStore, request := store, m.newHeadRequest(store, 1)
	plainStore.target = transport.Target{URL: strings.Replace(store.target.URL, "https:", "http:", 1)}
	request.Header = http.Header{"Connection": {"close"}}
	head, err := c.fetchHead(ctx, plainStore, m.limits, request)
	if err == nil {
		head.source = store
	}
	return head, err
}

// adoptPlainHead advances the view to head only if that needs no comparison, in which head would count as
// that of a depot.
func (c *Client) adoptPlainHead(ctx context.Context, head *candidate, afterRound uint64, deferredTime protocol.Timestamp) (*SyncResult, error) {
	base, headRound := c.GetView(), head.head.Last.State.Round.Number
	if headRound > afterRound && c.checkFreshness(head, base) == nil && !c.mayBeStale(head) && !c.needsComparison(base, head.head) {
		return c.synchronize(ctx, head, 1)
	} else if deferredTime != 0 && c.isIdleUntil(&head.head.Last.State, deferredTime) {
		return nil, errCheckInDeferred
	}
	result, err := c.Sync(ctx)
	if err == nil && result.View.GetRound().Number > headRound {
		c.pausePlainCheckIns() // With TLS, the next check-in shows whether the store withholds rounds.
	}
	return result, err
}

// isIdleUntil reports whether state, however old, gives the unit no work before endTime. After an outage
// the whole fleet needs a comparison at once, and the handshakes of the sampled units must go first.
func (c *Client) isIdleUntil(state *protocol.State, endTime protocol.Timestamp) bool {
	unit, known, idleEndTime := c.unitKey.GetPublicKey(), c.GetView().GetState(), state.Round.Deadline
	if !state.HasNextSample() || state.Config != known.Config || state.TimeOffset != known.TimeOffset ||
		state.Round.IsSampled(unit) && c.checkInClock.getTimeUntil(state.Round.Deadline) > 0 {
		return false
	} else if !state.IsSampledNext(unit) {
		idleEndTime = idleEndTime.Add(protocol.NewMilliseconds(c.getRoundPeriod()))
	}
	return endTime < idleEndTime
}

func (c *Client) pausePlainCheckIns() {
	c.plainCheckInPauseEnd.Store(new(time.Now().Add(plainCheckInPausePeriods * c.getRoundPeriod())))
}
