package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// WaitForCheckIn is WaitForRound for the unit of Options.UnitKey. If the view announces a next sample
// without that unit, it holds no connection, and returns after one datagram each way, at a random time in the
// second half of the next round. Otherwise, and until it has seen a round open or has caught up after a
// restart, it returns when that round opens. After a restart it checks in at least twice in each period, until a
// comparison of depots shows a new block. A unit that will probably prefetch in the next round checks in earlier.
//
// If the unit has missed rounds and the open one samples it, it returns before it has verified their summaries.
// RunUntilSampled or the next sync does that, also after a restart.
func (c *Client) WaitForCheckIn(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	ctx = context.WithValue(ctx, checkInKey{}, true)
	view := c.GetView()
	if view != nil {
		_, _, _ = c.FindNextSampledTask(ctx, view) // After a failure, the unit waits as if it were sampled.
	}
	_, isClockSet := c.checkInClock.estimateTime(time.Now())
	if !isClockSet || c.unitKey == nil || view.GetRound().Number != afterRound || !view.GetState().HasNextSample() || c.isSampledNext() {
		return c.WaitForRound(ctx, afterRound)
	}
	var checkInTime protocol.Timestamp
	var isInOutage bool
	comparisons := postponement{spreadCount: 1, timeout: c.getFailoverTimeout()}
	expectsPrefetch := c.isLikelySampledAfterNext(view.GetState())
	return c.syncUntilRound(ctx, afterRound, func(ctx context.Context, afterRound uint64) (*SyncResult, error) {
		config, err := c.GetConfig(ctx, view.GetState().Config)
		if err != nil {
			return nil, err
		}
		period := config.Parameters.RoundPeriod
		if checkInTime == 0 {
			checkInTime = view.GetRound().Deadline.Add(drawCheckInOffset(period))
		}
		// A clock that started from the head of a stalled ledger is behind by the duration of the stall.
		delay, earlyDelay := c.checkInClock.getTimeUntil(checkInTime), (period - drawCheckInOffset(period)).ToDuration()
		isEarly := c.isCheckInClockProvisional.Load() && earlyDelay < delay
		if isEarly {
			delay = earlyDelay
		} else if expectsPrefetch { // If the round opens late, the check-in at checkInTime follows.
			prefetchDelay := c.checkInClock.getTimeUntil(view.GetRound().Deadline) + drawPrefetchOffset(period.ToDuration())
			isEarly, delay, expectsPrefetch = prefetchDelay < delay, min(prefetchDelay, delay), false
		}
		if delay > 0 {
			c.CloseIdleConnections()
			if err := notify.WaitForDuration(ctx, min(delay, maxCheckInInterval)); err != nil {
				return nil, err
			}
		}
		if !isInOutage {
			c.routes.presumeDatagrams()
		}
		startTime, isAfterOutage := time.Now(), isInOutage
		head, err := c.fetchCheckInHead(ctx, isInOutage)
		if isInOutage = err != nil; isInOutage {
			return nil, err
		}
		nextTime := c.findNextCheckInTime(checkInTime, period, period/10)
		result, err := comparisons.adoptUnlessPostponed(ctx, c, head, afterRound, nextTime, isAfterOutage,
			time.Since(startTime))
		if err != nil {
			return nil, err
		} else if result == nil {
			checkInTime = nextTime
			return &SyncResult{}, nil
		}
		last := &result.View.Head.Last
		c.checkInClock.observeBlock(last.Header.Time, time.Now(), last.State.TimeOffset != view.GetState().TimeOffset)
		if result.ComparedCount >= c.GetCommittee().GetWeakQuorum() && result.View.GetHeight() > result.Previous.GetHeight() {
			c.isCheckInClockProvisional.Store(false)
		}
		if !isEarly {
			checkInTime = c.findNextCheckInTime(checkInTime, period, period/2)
		}
		return result, nil
	})
}

// findNextCheckInTime adds periods to checkInTime until it is more than minDelay ahead. Deadlines stay on
// their grid while rounds stall, so the same offset suits any later round.
func (c *Client) findNextCheckInTime(checkInTime protocol.Timestamp, period, minDelay protocol.Milliseconds,
) protocol.Timestamp {
	if lateness := protocol.NewMilliseconds(-c.checkInClock.getTimeUntil(checkInTime)) + minDelay; lateness >= 0 {
		return checkInTime.Add((lateness/period + 1) * period)
	}
	return checkInTime
}

// drawCheckInOffset returns the time from a deadline to the check-in of an unsampled unit.
func drawCheckInOffset(period protocol.Milliseconds) protocol.Milliseconds {
	return protocol.Milliseconds(float64(period) * (firstCheckInFraction + (lastCheckInFraction-firstCheckInFraction)*rand.Float64()))
}

// startCheckInClock spares a restarted unit the long poll that would set its checkInClock. The head of a running
// network is at most maxCurrentHeadAge old, so that needs a period in which such a delay misses no check-in.
func (c *Client) startCheckInClock(head *signedHead) {
	_, isSet := c.checkInClock.estimateTime(time.Now())
	if !isSet && (1-lastCheckInFraction)*c.getRoundPeriod().Seconds() >= maxCurrentHeadAge.Seconds() {
		c.isCheckInClockProvisional.Store(true)
		c.checkInClock.observeBlock(head.head.Last.Header.Time, head.arrivalTime, true)
	}
}

// listCheckInSources asks three depots, of which one is honest, on each route before the next. Stores of release 0.4.0
// and some firewalls require TLS. The other sources follow for the case that those three have moved.
func (c *Client) listCheckInSources(isInOutage bool) []routedSource {
	sources := c.sources.listForRead()
	firstCount := min(len(sources), c.GetCommittee().GetWeakQuorum())
	routed := c.listRoutes(sources[:firstCount], routeDatagram, routePlain)
	for _, asked := range sources {
		routed = append(routed, routedSource{asked, routeTLS})
	}
	if isInOutage {
		return routed
	}
	// One handshake shows whether only TLS works, and further ones wait until no other store answers without.
	index := slices.IndexFunc(routed, func(asked routedSource) bool { return asked.route == routeTLS })
	return slices.Insert(routed, index+1, c.listRoutes(sources[firstCount:], routeDatagram, routePlain)...)
}

// fetchCheckInHead returns the first head of any source. It fails if the stores are down, silent or overloaded, and
// returns nil after other failures, which Sync classifies or overcomes.
func (c *Client) fetchCheckInHead(ctx context.Context, isInOutage bool) (*signedHead, error) {
	m := &comparison{client: c, limits: &timeouts{stall: idleConnectionTimeout}, base: c.GetView()}
	fetch := func(ctx context.Context, asked routedSource) (*signedHead, error) {
		// A unit may retry for days, and pays for each padded request. The small one shows whether anyone answers.
		if asked.route == routeDatagram && isInOutage {
			if _, err := c.fetchAttestation(ctx, asked); err != nil {
				return nil, err
			}
		}
		if asked.route != routeTLS {
			return c.fetchNotice(ctx, asked, m.base)
		}
		request := m.newHeadRequest(asked.source, 1)
		return c.fetchHead(httpclient.WithDeferrableHandshakes(ctx), asked.source, m.limits, request)
	}
	sources := c.listCheckInSources(isInOutage)
	result, needsSync := askOverRoutes(ctx, c, sources, 1, fetch), false
	for _, failure := range result.Failures {
		if failure.Source.route == routeTLS {
			m.recordFailure(ctx, failure.Source.source, failure.Err)
			needsSync = needsSync || !isUnreachable(failure.Err)
		}
	}
	if len(result.Answers) > 0 {
		return result.Answers[0].Value, nil
	}
	if c.routes.endPauses(); needsSync {
		return nil, nil
	} else if ctx.Err() == nil {
		c.switchSources(sources[0].source)
	}
	return nil, c.summarizeFailures("check-in", m.failures)
}

// adoptCheckInHead advances the view. Only a comparison of depots shows that no round after afterRound has opened.
// head may be nil.
func (c *Client) adoptCheckInHead(ctx context.Context, head *signedHead, afterRound uint64) (*SyncResult, error) {
	if head == nil {
		return c.Sync(ctx)
	}
	if c.isSampledBy(&head.head.Last.State) {
		ctx = context.WithValue(ctx, sampledKey{}, true)
	}
	if head.getRound() > afterRound {
		return c.adoptNewRound(ctx, head)
	}
	if c.bypassMirrors(head.source) { // A cache keeps serving the last head of a store that has stopped.
		return c.Sync(ctx)
	}
	result, err := c.synchronize(ctx, head, c.GetCommittee().GetWeakQuorum())
	if err == nil && result.View.GetRound().Number > head.getRound() {
		_ = c.recordFailure(head.source, errRoundWithheld)
	}
	return result, err
}
