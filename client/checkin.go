package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// plainCheckInPausePeriods is the number of round periods for which check-ins use TLS after only that worked.
	plainCheckInPausePeriods = 12
	// The request with TLS follows three plain ones after three times maxCheckInHedgeDelay, which is within 10 s.
	maxCheckInHedgeDelay = idleConnectionTimeout / 8
	// After an outage or a slow check-in, one in comparisonSpreadCount idle units compares depots in each period.
	comparisonSpreadCount = 4
	// After a failed comparison, one in retrySpreadCount does. Stores that cannot serve a quarter of the fleet
	// would otherwise stay overloaded by comparisons that time out.
	retrySpreadCount = 16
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
	var hasFailed bool
	spreadCount, comparisonTimeout := 1, c.getFailoverTimeout()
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
		startTime := time.Now()
		head, err := c.fetchCheckInHead(ctx)
		// Stores that answer this late are overloaded, and have made many other units miss a round too. Only the
		// first such answer counts, because the link of the unit may always be that slow.
		isAfterOutage := hasFailed || spreadCount == 1 && time.Since(startTime) > c.getFailoverTimeout()
		if hasFailed = err != nil; hasFailed {
			return nil, err
		}
		// A comparison costs the stores ten check-ins, and after a fault the whole fleet needs one. An idle
		// unit can leave it to a later period, so that the handshakes of the sampled units go first.
		nextTime := c.findNextCheckInTime(checkInTime, period, period/10)
		isIdle := head != nil && nextTime != checkInTime && !c.isAdoptable(head, afterRound) && c.isIdleUntil(&head.head.Last, &config.Parameters, nextTime)
		if isIdle && (isAfterOutage || head.getRound() == afterRound || rand.N(spreadCount) > 0) {
			if checkInTime = nextTime; isAfterOutage {
				spreadCount = max(spreadCount, comparisonSpreadCount)
			}
			return &SyncResult{}, nil
		} else if isIdle {
			var cancel context.CancelFunc
			ctx, cancel = notify.WithActiveTimeout(ctx, comparisonTimeout)
			defer cancel()
		}
		result, err := c.adoptCheckInHead(ctx, head, afterRound)
		if isIdle && isOutage(err) {
			checkInTime, spreadCount, comparisonTimeout = nextTime, retrySpreadCount, min(2*comparisonTimeout, maxCheckInInterval)
			return &SyncResult{}, nil
		} else if hasFailed = err != nil; hasFailed {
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

// checkInSource is a source, or with isPlain a store without TLS, which halves its CPU time. Anyone on
// the path can answer for that, as a hostile depot could.
type checkInSource struct {
	source
	isPlain bool
}

type checkInHead struct {
	*candidate
	isPlain bool
}

func (h *checkInHead) getRound() uint64 { return h.head.Last.State.Round.Number }

// listCheckInSources puts a request with TLS after three without. Stores of release 0.2.0 and some
// firewalls require it, but an overloaded store answers it last.
func (c *Client) listCheckInSources() []checkInSource {
	var plain, secure []checkInSource
	pauseEnd := c.plainCheckInPauseEnd.Load()
	for _, store := range c.sources.listForRead() {
		secure = append(secure, checkInSource{store, false})
		if store.depotIndex >= 0 && !isProxied(store.target) && (pauseEnd == nil || !time.Now().Before(*pauseEnd)) {
			plain = append(plain, checkInSource{store, true})
		}
	}
	return append(slices.Insert(plain, min(len(plain), protocol.WeakQuorum), secure[0]), secure[1:]...)
}

// fetchCheckInHead returns the first head of any source. It fails if the stores are down, silent or overloaded, and
// returns nil after other failures, which Sync classifies or overcomes.
func (c *Client) fetchCheckInHead(ctx context.Context) (result *checkInHead, _ error) {
	raceContext, stop := context.WithCancel(ctx)
	defer stop()
	m := &comparison{client: c, limits: &timeouts{stall: idleConnectionTimeout}, base: c.GetView()}
	sources := c.listCheckInSources()
	// Nine in ten units check in, and none is in a hurry. If they asked further stores as early as other
	// reads do, a briefly busy store would get several times their load, and stay overloaded.
	race := flow.NewRace(flow.RaceConfig{
		HedgeDelay: min(c.getFailoverTimeout(), maxCheckInHedgeDelay), TargetDuration: c.getFailoverTimeout(), ExtraAskCount: 1,
	})
	var dialErrors sync.Map
	var plainFailures []source
	var needsSync bool
	_ = hedge.Run(raceContext, hedge.Plan[checkInSource]{ // result and m.failures hold the outcome.
		Race: race, Sources: sources,
		GetGroup: func(asked checkInSource) int {
			return slices.IndexFunc(sources, func(other checkInSource) bool {
				return other.isPlain == asked.isPlain && other.hasGroupOf(asked.source)
			})
		},
		Try: func(ctx context.Context, asked checkInSource, attempt *hedge.Attempt) error {
			defer c.demoteIfOvertaken(ctx, asked.source)
			if err, isDown := dialErrors.Load(asked.source); isDown { // TLS uses the same port.
				return err.(error)
			}
			head, err := m.fetchSingleHead(ctx, asked)
			return hedge.StoreResult(attempt, &result, &checkInHead{head, asked.isPlain}, err)
		},
		OnFailure: func(failed checkInSource, _ int, err error) (time.Duration, bool) {
			switch networkErr, _ := errors.AsType[*net.OpError](err); {
			case isTimeout(err):
				stop()
				m.recordFailure(ctx, failed.source, err)
			case networkErr != nil && networkErr.Op == "dial":
				if _, isKnown := dialErrors.LoadOrStore(failed.source, err); !isKnown {
					m.recordFailure(ctx, failed.source, err)
				}
			case getResponseCode(err) == protocol.CodeOverloaded && !failed.isPlain: // A comparison would add to that load.
				m.recordFailure(ctx, failed.source, err)
			case failed.isPlain:
				plainFailures = append(plainFailures, failed.source)
			default:
				needsSync = true
				m.recordFailure(ctx, failed.source, err)
			}
			return hedge.NoRetry, false
		},
	})
	switch {
	case result == nil && !needsSync:
		return nil, summarizeFailures("check-in", m.failures)
	case result != nil && result.isPlain: // The path carries plain requests, so the others failed at their stores.
		for _, store := range plainFailures {
			c.sources.penalizeSource(store, false, c.getRoundPeriod())
		}
	case result != nil && sources[0].isPlain:
		c.plainCheckInPauseEnd.Store(new(time.Now().Add(plainCheckInPausePeriods * c.getRoundPeriod())))
	}
	return result, nil
}

func (m *comparison) fetchSingleHead(ctx context.Context, asked checkInSource) (*candidate, error) {
	store, request := asked.source, m.newHeadRequest(asked.source, 1)
	if asked.isPlain {
		store.target = transport.Target{URL: strings.Replace(store.target.URL, "https:", "http:", 1)}
		request.Header = http.Header{"Connection": {"close"}}
	}
	head, err := m.client.fetchHead(transport.WithDeferrableHandshakes(ctx), store, m.limits, request)
	if err == nil {
		head.source = asked.source
	}
	return head, err
}

// isAdoptable reports whether head has a round after afterRound, and needs no comparison.
func (c *Client) isAdoptable(head *checkInHead, afterRound uint64) bool {
	base := c.GetView()
	return head.getRound() > afterRound && head.getSize() >= base.Checkpoint.Checkpoint.Size && !c.mayBeStale(head.candidate) && !c.needsComparison(base, head.head)
}

// adoptCheckInHead advances the view. Only a comparison of depots shows that no round after afterRound
// has opened, and a plain head does not count in it. head may be nil.
func (c *Client) adoptCheckInHead(ctx context.Context, head *checkInHead, afterRound uint64) (*SyncResult, error) {
	if head != nil && (c.isAdoptable(head, afterRound) || !head.isPlain && head.getRound() > afterRound) {
		return c.adoptNewRound(ctx, head.candidate)
	}
	if head != nil && c.isSampledBy(&head.head.Last.State) {
		ctx = context.WithValue(ctx, sampledKey{}, true)
	}
	result, err := c.Sync(ctx)
	if err == nil && head != nil && result.View.GetRound().Number > head.getRound() {
		_ = c.recordFailure(head.source, errRoundWithheld)
	}
	return result, err
}

// isIdleUntil reports whether last, however old, shows that no round samples the unit before endTime. It is
// false for a unit that is far behind, whose cancelled sync would waste many bytes.
func (c *Client) isIdleUntil(last *protocol.HeaderProof, parameters *protocol.Parameters, endTime protocol.Timestamp) bool {
	unit, known, state := c.unitKey.GetPublicKey(), c.GetView().GetState(), &last.State
	idleEndTime := state.Round.Deadline
	if !state.HasNextSample() || state.Config != known.Config || state.TimeOffset != known.TimeOffset ||
		state.SummaryCount > known.SummaryCount+maxRepeatedSummaries ||
		state.Round.IsSampled(unit) && c.checkInClock.getTimeUntil(idleEndTime) > 0 {
		return false
	} else if !state.IsSampledNext(unit) {
		_, idleEndTime = round.ScheduleRound(state.Round.Number, idleEndTime, last.Header.Time, parameters)
	}
	return endTime < idleEndTime
}
