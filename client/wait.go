package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// maxPolledHeadAge is several times the interval of the blocks of an idle network.
const maxPolledHeadAge protocol.Milliseconds = 30_000

var errRoundWithheld = errors.New("depot withheld a round that another depot served")

// WaitForRound returns once the view has a round number above afterRound, and verifies like
// Sync. It keeps one long poll open, and asks further depots when the next round is due.
// It waits through outages, so it fails with ErrUnavailable only when ctx ends.
func (c *Client) WaitForRound(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	return c.syncUntilRound(ctx, afterRound, c.syncNextRound)
}

// syncUntilRound repeats advanceView until the view has a round number above afterRound.
func (c *Client) syncUntilRound(ctx context.Context, afterRound uint64, advanceView func(context.Context, uint64) (*SyncResult, error)) (*SyncResult, error) {
	total := &SyncResult{View: c.GetView(), Previous: c.GetView()}
	for failureCount := 0; ; {
		_, isClockSet := c.clock.estimateTime(time.Now())
		if total.View = c.GetView(); isClockSet && total.View.GetRound().Number > afterRound {
			return total, nil
		}
		result, err := advanceView(ctx, afterRound)
		switch {
		case err == nil:
			total.addResult(result)
		case ctx.Err() != nil:
			return nil, newCancellationError(ctx, fmt.Sprintf("wait for a round after %d", afterRound))
		case !isOutage(err):
			return nil, err
		default:
			failureCount++
			_ = notify.WaitForDuration(ctx, computeBackoff(failureCount, c.getMaxOutageBackoff()))
		}
	}
}

func (c *Client) getMaxOutageBackoff() time.Duration {
	return min(maxWaitBackoff, max(maxBackoff, c.getRoundPeriod()/10))
}

func (r *SyncResult) addResult(later *SyncResult) {
	r.SummaryCount, r.ComparedCount, r.Failures = r.SummaryCount+later.SummaryCount, later.ComparedCount, later.Failures
	r.Summaries = append(r.Summaries, later.Summaries...)
	r.Summaries = r.Summaries[max(0, len(r.Summaries)-maxResultSummaries):]
}

// syncNextRound advances the view once. A client that cannot tell a stale head from a fresh one,
// because its clock is unset or no long poll works, compares depots instead.
func (c *Client) syncNextRound(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	if _, isClockSet := c.clock.estimateTime(time.Now()); !isClockSet {
		return c.Sync(ctx)
	}
	head := c.pollSources(ctx, afterRound)
	if head == nil {
		result, err := c.Sync(ctx)
		if err == nil && result.View.GetRound().Number <= afterRound {
			_ = notify.WaitForDuration(ctx, computeBackoff(16, c.getFailoverTimeout()))
		}
		return result, err
	}
	result, err := c.adoptNewRound(ctx, head)
	if err == nil {
		c.checkInClock.copyEstimate(&c.clock)
	}
	return result, err
}

// adoptNewRound advances the view to head, or further if head may be stale.
func (c *Client) adoptNewRound(ctx context.Context, head *candidate) (*SyncResult, error) {
	// A round that opened much earlier than it arrived may not be the latest one. If it is, the
	// ledger time has stood still, as before a new time offset, and the comparison corrects the clock.
	if last := &head.head.Last; c.clock.getTimeUntil(min(last.State.Round.Deadline, last.Header.Time.Add(maxPolledHeadAge))) < 0 ||
		last.State.TimeOffset != c.GetView().GetState().TimeOffset {
		return c.synchronize(ctx, head, protocol.WeakQuorum)
	}
	return c.synchronize(ctx, head, 1)
}

// longPoll is one running request for the next round.
type longPoll struct {
	source    source
	startTime time.Time
	// isFailover is set if the poll started because one or two earlier ones were overdue.
	isFailover bool
	cancel     context.CancelFunc
	head       *candidate
	err        error
}

// pollSources returns a head with a round number above afterRound, or nil if every source has
// failed or ctx has ended. While that round is overdue, it adds a long poll after each failover
// timeout and keeps the latest three, of which at least one goes to an honest depot. A unit of the
// next sample, and a client that is no unit, opens those three before the round is due.
func (c *Client) pollSources(ctx context.Context, afterRound uint64) (head *candidate) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	stopPolls, isSampledNext := func() { cancel(); group.Wait() }, c.isSampledNext()
	defer func() {
		if head == nil || !isSampledNext {
			stopPolls()
			return
		}
		// Cancelling a poll closes its connection, which the transfers need if they leave their depot.
		time.AfterFunc(c.getDelayedRaceConfig().HedgeDelay, cancel)
		c.replaceSparePolls(&stopPolls)
	}()
	idleSources := c.listSourcesForRound(afterRound + 1)
	results := make(chan *longPoll)
	var polls []*longPoll
	var failedSources []source
	failures := map[source]error{}
	interval := c.getFailoverTimeout()
	hedgeDelay := c.estimateTimeUntilRound(afterRound) + interval
	if isSampledNext { // Busy stores delay a large sample, whose further handshakes must not coincide.
		hedgeDelay += rand.N(max(1, c.getRoundPeriod()/2-2*interval))
	}
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var earlyPollTimer <-chan time.Time
	if c.unitKey == nil || isSampledNext {
		earlyPollTimer = time.After(c.estimateTimeUntilRound(afterRound) - interval/2 - rand.N(interval/2+1))
	}
	for minPollCount, isFailover := 1, false; len(polls) > 0 || len(idleSources) > 0; {
		for pollCount := max(minPollCount, len(polls)+1); len(polls) < pollCount && len(idleSources) > 0; idleSources = idleSources[1:] {
			poll := c.startLongPoll(ctx, &group, idleSources[0], afterRound, results)
			poll.isFailover, polls = isFailover, append(polls, poll)
		}
		select {
		case poll := <-results:
			if poll.err == nil {
				c.penalizeOvertakenPolls(polls, poll)
				return poll.head
			}
			failures[poll.source], failedSources = c.recordFailure(poll.source, poll.err), append(failedSources, poll.source)
			// A depot that has missed an upgrade holds its poll forever.
			if checkVersionClaims(slices.Collect(maps.Values(failures)), protocol.WeakQuorum) != nil {
				return nil
			}
			polls = slices.DeleteFunc(polls, func(other *longPoll) bool { return other == poll })
		case <-earlyPollTimer:
			minPollCount, isFailover = protocol.WeakQuorum, false
		case <-hedgeTimer.C:
			// The open polls may be hostile, or silent since a power loss, so the failed sources get another turn.
			if isFailover = len(polls) < protocol.WeakQuorum; isFailover && len(idleSources) == 0 {
				interval = min(2*interval, c.getMaxOutageBackoff())
			}
			idleSources, failedSources = append(idleSources, failedSources...), nil
			if len(polls) >= protocol.WeakQuorum && len(idleSources) > 0 {
				polls[0].cancel()
				polls, idleSources = polls[1:], append(idleSources, polls[0].source)
				interval = min(2*interval, maxWaitBackoff)
			}
			hedgeTimer.Reset(interval)
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// listSourcesForRound returns the sources for reading. A unit gets the entry stores of its update in
// round, so that its poll, download and upload share one connection.
func (c *Client) listSourcesForRound(round uint64) []source {
	if c.unitKey == nil {
		return c.sources.listForRead()
	}
	return c.sources.listForBlob(round, c.unitKey.GetPublicKey(), protocol.AllDepots)
}

// replaceSparePolls stops the polls that outlive the last pollSources. stopPolls may be nil.
func (c *Client) replaceSparePolls(stopPolls *func()) {
	if stopPrevious := c.stopSparePolls.Swap(stopPolls); stopPrevious != nil {
		(*stopPrevious)()
	}
}

// estimateTimeUntilRound returns the time until the deadline of round number afterRound.
func (c *Client) estimateTimeUntilRound(afterRound uint64) time.Duration {
	round := c.GetView().GetRound()
	periodCount := min(max(afterRound, round.Number)-round.Number, 1024)
	return max(0, c.clock.getTimeUntil(round.Deadline)) + time.Duration(periodCount)*c.getRoundPeriod()
}

func (c *Client) startLongPoll(ctx context.Context, group *sync.WaitGroup, source source, afterRound uint64, results chan<- *longPoll) *longPoll {
	ctx, cancel := context.WithCancel(ctx)
	poll := &longPoll{source: source, startTime: time.Now(), cancel: cancel}
	group.Go(func() {
		defer cancel()
		if poll.head, poll.err = c.pollSource(ctx, source, afterRound); ctx.Err() != nil {
			return
		}
		select {
		case results <- poll:
		case <-ctx.Done():
		}
	})
	return poll
}

// pollSource repeats a long poll for as long as source holds it open for a plausible time.
//
// A carrier may drop an idle connection without notice. So a long wait gets a new connection shortly
// before the round is due, and the loss of the old one is no failure of source.
func (c *Client) pollSource(ctx context.Context, source source, afterRound uint64) (*candidate, error) {
	limits, header := c.newTimeouts(), http.Header{}
	if c.isSampledNext() && source.depotIndex >= 0 {
		c.signAsSampledUnit(header, afterRound+1, source)
	}
	for {
		renewalDelay := c.computeRenewalDelay(afterRound)
		startTime := time.Now()
		pollContext, cancel := context.WithTimeout(ctx, cmp.Or(renewalDelay, math.MaxInt64))
		head, err := c.fetchHead(pollContext, source, limits, transport.Request{
			Path: fmt.Sprintf("%s?%s=%d&%s=%d", httpapi.PathHead, httpapi.QueryAfterRound, afterRound,
				httpapi.QueryKnownSize, c.GetView().Checkpoint.Checkpoint.Size),
			Header: header, ResponseTimeout: httpapi.MaxLongPollDuration + limits.stall,
		})
		cancel()
		if err == nil && head.head.Last.State.Round.Number > afterRound {
			return head, nil
		}
		if err == nil {
			err = fmt.Errorf("%w: long poll ended before a round after %d", ErrStale, afterRound)
		}
		switch duration := time.Since(startTime); {
		case ctx.Err() != nil || errors.Is(err, ErrVerification) || protocol.GetNewerVersion(err) > 0:
			return nil, err
		case renewalDelay > 0 && duration >= min(renewalDelay, idleTimeoutFactor*limits.stall):
			// The response may be what was lost, after an abandoned round, so the next poll starts at once.
		case !isRetryable(err) || duration < httpapi.MaxLongPollDuration/2:
			return nil, err
		}
	}
}

// computeRenewalDelay returns the time after which a long poll is replaced, or zero if the round is
// due before a carrier would drop it. The random part spreads the handshakes of a fleet.
func (c *Client) computeRenewalDelay(afterRound uint64) time.Duration {
	duration, timeout := c.estimateTimeUntilRound(afterRound), c.getFailoverTimeout()
	if duration <= idleTimeoutFactor*timeout {
		return 0
	}
	return duration - timeout - rand.N(2*timeout)
}

// penalizeOvertakenPolls penalizes the sources that were asked before winner, if winner answered
// at once. After a longer wait, the round was late at all depots. If it was very late, a carrier
// may have dropped the other polls, and three overtaken ones include an honest depot.
func (c *Client) penalizeOvertakenPolls(polls []*longPoll, winner *longPoll) {
	if time.Since(winner.startTime) > c.getFailoverTimeout()/4 || !winner.isFailover {
		return
	}
	for _, poll := range polls[:max(0, slices.Index(polls, winner))] {
		_ = c.recordFailure(poll.source, errRoundWithheld)
	}
}
