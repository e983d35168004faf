package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// longPoll is one running request for the next round.
type longPoll struct {
	source    source
	startTime time.Time
	// isFailover is set if the poll started because one or two earlier ones were overdue.
	isFailover bool
	// isPrimary is set for the one poll of a sampled unit that offers its store a connection before the opening.
	isPrimary bool
	cancel    context.CancelFunc
	// ended is closed once head and err are final. Both are nil after an invitation that follows the first head.
	ended chan struct{}
	head  *signedHead
	err   error
	// hasRoom is unset if the store has not queued the unit, which has fetched head as a notice.
	hasRoom bool
}

// pollSet holds the long polls of one wait for a round.
type pollSet struct {
	client     *Client
	afterRound uint64
	requests   sync.WaitGroup
	stop       context.CancelFunc
	// results has a receiver until decided is closed.
	results chan *longPoll
	decided chan struct{}
	// polls holds at most one poll of each depot, oldest first.
	polls []*longPoll
	// failedSources join idleSources at the next hedge.
	idleSources, failedSources []source
	// hedgeInterval separates two further polls while the round is overdue.
	hedgeInterval time.Duration
	// isFailover is that of the next poll.
	isFailover bool
	// seed is that of the next sample, or nil if that lacks the unit.
	seed atomic.Pointer[announcedSeed]
}

// pollSources returns a head with a round number above afterRound, or nil if the roster is outdated,
// every source has failed, the mirrors of a unit are behind, or ctx has ended.
// While that round is overdue, it adds a long poll after each failover
// timeout and keeps the latest three, of which at least one goes to an honest depot. A unit of the
// next sample, and a client that is no unit, starts those three before the round is due.
func (c *Client) pollSources(ctx context.Context, afterRound uint64) *signedHead {
	set := &pollSet{
		client: c, afterRound: afterRound, results: make(chan *longPoll), decided: make(chan struct{}),
		idleSources: c.listSourcesForRound(afterRound + 1), hedgeInterval: c.getFailoverTimeout(),
	}
	c.replaceOpeningPolls(nil)
	// The polls of a sampled unit outlast the wait.
	pollContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	set.stop = stop
	// The view of a unit that was away does not show whether the round samples it.
	isSampledNext := c.isSampledNext() || c.unitKey != nil && c.GetView().GetRound().Number < afterRound
	if isSampledNext {
		state := c.GetView().GetState()
		set.seed.Store(&announcedSeed{state.NextSeed, state.Round.Number})
	}
	keepPolls := context.AfterFunc(ctx, stop)
	head := set.waitForHead(pollContext, isSampledNext)
	close(set.decided)
	if keepPolls() && head != nil && isSampledNext {
		c.replaceOpeningPolls(set)
	} else {
		set.stopPolls()
	}
	return head
}

func (s *pollSet) stopPolls() {
	s.stop()
	s.requests.Wait()
}

func (s *pollSet) waitForHead(ctx context.Context, isSampledNext bool) *signedHead {
	c, failures, sources := s.client, map[source]error{}, slices.Clone(s.idleSources)
	roundDelay, timeout := c.estimateTimeUntilRound(s.afterRound), c.getFailoverTimeout()
	hedgeDelay := roundDelay + timeout
	if isSampledNext { // Busy stores delay a large sample, whose further handshakes must not coincide.
		hedgeDelay += rand.N(max(1, c.getRoundPeriod()/2-2*timeout))
	}
	var earlyPollTimer <-chan time.Time
	if c.unitKey == nil || isSampledNext {
		delay := roundDelay - timeout/2 - rand.N(timeout/2+1)
		if isSampledNext && roundDelay == 0 { // All units that found no room start at the deadline.
			delay = rand.N(timeout/2 + 1)
		}
		earlyPollTimer = time.After(delay)
	}
	if isSampledNext {
		s.requests.Go(func() { s.checkIn(ctx, sources, roundDelay) })
	}
	dueTime, overdueTimer := time.Now().Add(roundDelay), time.After(roundDelay+2*timeout)
	// A further poll would cost the busy stores datagrams, and take the position of the oldest from the unit.
	isQueued := func() bool { return max(0, time.Since(dueTime)) < s.estimateQueueDelay() }
	for minPollCount, hedgeTimer := 1, time.After(hedgeDelay); len(s.polls) > 0 || len(s.idleSources) > 0; {
		if !isQueued() {
			s.startPolls(ctx, max(minPollCount, len(s.polls)+1))
		}
		select {
		case poll := <-s.results:
			if poll.err == nil {
				c.penalizeOvertakenPolls(s.polls, poll)
				return poll.head
			}
			failures[poll.source], s.failedSources = c.recordFailure(poll.source, poll.err), append(s.failedSources, poll.source)
			// A depot that has missed an upgrade or the rotation of keys holds its poll forever.
			if len(failures) == len(sources) || c.isRosterOutdated(sources, failures) ||
				checkVersionClaims(slices.Collect(maps.Values(failures)), s.client.GetCommittee().GetWeakQuorum()) != nil {
				return nil
			}
			s.polls = slices.DeleteFunc(s.polls, func(other *longPoll) bool { return other == poll })
		case <-earlyPollTimer:
			minPollCount, s.isFailover = s.client.GetCommittee().GetWeakQuorum(), false
		case <-overdueTimer:
			if c.bypassMirrors(sources[0]) {
				return nil
			}
		case <-hedgeTimer:
			if !isQueued() {
				s.reportOutage(sources, failures)
				s.prepareHedge()
			}
			hedgeTimer = time.After(s.hedgeInterval)
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// reportOutage emits EventOutage if the round is overdue and too few depots or mirrors are left for a
// comparison. Those few may hold their polls forever.
func (s *pollSet) reportOutage(sources []source, failures map[source]error) {
	remaining := slices.DeleteFunc(slices.Clone(sources), func(other source) bool {
		return failures[other] != nil && !slices.ContainsFunc(s.polls, func(poll *longPoll) bool { return poll.source == other })
	})
	if count, quorum := countGroups(remaining), min(s.client.GetCommittee().GetWeakQuorum(), countGroups(sources)); count < quorum {
		description := fmt.Sprintf("wait for a round after %d at %d of %d required sources", s.afterRound, count, quorum)
		s.client.emitEvent(source{depotIndex: -1}, Event{Kind: EventOutage, Err: s.client.summarizeFailures(description, slices.Collect(maps.Values(failures)))})
	}
}

// prepareHedge lets the failed sources be asked again, and ends the oldest of three polls. The open
// polls may be hostile, or silent since a power loss.
func (s *pollSet) prepareHedge() {
	s.isFailover = len(s.polls) < s.client.GetCommittee().GetWeakQuorum()
	if s.isFailover && s.findNextSource() < 0 {
		s.hedgeInterval = min(2*s.hedgeInterval, s.client.getMaxOutageBackoff())
	}
	s.idleSources, s.failedSources = append(s.idleSources, s.failedSources...), nil
	if !s.isFailover && len(s.idleSources) > 0 {
		s.polls[0].cancel()
		s.polls, s.idleSources = s.polls[1:], append(s.idleSources, s.polls[0].source)
		s.hedgeInterval = min(2*s.hedgeInterval, maxWaitBackoff, max(s.client.getRoundPeriod(), s.client.getFailoverTimeout()))
	}
}

// findNextSource returns the index of the first idle source whose depot has no poll, or -1.
func (s *pollSet) findNextSource() int {
	return slices.IndexFunc(s.idleSources, func(idle source) bool {
		return !slices.ContainsFunc(s.polls, func(poll *longPoll) bool { return idle.hasGroupOf(poll.source) })
	})
}

// startPolls starts polls until there are pollCount, or no source is left.
func (s *pollSet) startPolls(ctx context.Context, pollCount int) {
	for index := s.findNextSource(); index >= 0 && len(s.polls) < pollCount; index = s.findNextSource() {
		ctx, cancel := context.WithCancel(ctx)
		poll := &longPoll{source: s.idleSources[index], startTime: time.Now(), isFailover: s.isFailover, cancel: cancel, ended: make(chan struct{})}
		poll.isPrimary = !slices.ContainsFunc(s.polls, func(other *longPoll) bool { return other.isPrimary })
		s.polls, s.idleSources = append(s.polls, poll), slices.Delete(s.idleSources, index, index+1)
		s.requests.Go(func() {
			defer cancel()
			poll.head, poll.err = s.runPoll(ctx, poll)
			close(poll.ended)
			s.reportResult(ctx, poll)
		})
	}
}

func (s *pollSet) reportResult(ctx context.Context, poll *longPoll) {
	if ctx.Err() == nil && !s.isDecided() {
		select {
		case s.results <- poll:
		case <-s.decided:
		case <-ctx.Done():
		}
	}
}

// listSourcesForRound returns the sources for reading. A unit gets the entry stores of its update in
// round, so that its poll, download and upload share one connection.
func (c *Client) listSourcesForRound(round uint64) []source {
	if c.unitKey == nil {
		return c.sources.listForRead()
	}
	return c.sources.listForUnit(round, c.unitKey.GetPublicKey())
}

// estimateTimeUntilRound returns the time until the deadline of round number afterRound.
func (c *Client) estimateTimeUntilRound(afterRound uint64) time.Duration {
	round := c.GetView().GetRound()
	periodCount := min(max(afterRound, round.Number)-round.Number, 1024)
	return max(0, c.clock.getTimeUntil(round.Deadline)) + time.Duration(periodCount)*c.getRoundPeriod()
}

// pollSource repeats a long poll for as long as source holds it open for a plausible time.
//
// A carrier may drop an idle connection without notice. So a long wait gets a new connection shortly
// before the round is due, and the loss of the old one is no failure of source.
func (c *Client) pollSource(ctx context.Context, source source, afterRound uint64) (*signedHead, error) {
	limits, header := c.newTimeouts(), http.Header{}
	// A busy store queues the handshake. After a timeout, every unit would wait in the queues of all depots.
	var handshakeTimeout time.Duration
	if c.unitKey != nil {
		handshakeTimeout = flow.MaxAdmissionDelay
	}
	if (c.isSampledNext() || ctx.Value(sampledKey{}) != nil) && source.depotIndex >= 0 {
		c.signAsSampledUnit(header, afterRound+1, source)
	}
	for {
		renewalDelay := c.computeRenewalDelay(afterRound)
		startTime := time.Now()
		pollContext, cancel := context.WithTimeout(c.deferHandshakes(ctx, nil), renewalDelay)
		head, err := c.fetchHead(pollContext, source, limits, httpclient.Request{
			Path: fmt.Sprintf("%s?%s=%d&%s=%d", httpapi.PathHead, httpapi.QueryAfterRound, afterRound,
				httpapi.QueryKnownSize, c.GetView().Checkpoint.Checkpoint.Size),
			HandshakeTimeout: handshakeTimeout,
			Header:           header, ResponseTimeout: httpapi.MaxLongPollDuration + limits.stall,
		})
		cancel()
		if err == nil && head.head.Last.State.Round.Number > afterRound {
			return head, nil
		}
		if err == nil {
			err = fmt.Errorf("%w: long poll ended before a round after %d", ErrStale, afterRound)
		}
		// The response may be what was lost, after an abandoned round, so the next poll starts at once.
		isEarly := time.Since(startTime) < min(renewalDelay, idleTimeoutFactor*limits.stall, httpapi.MaxLongPollDuration/2)
		if isEarly || ctx.Err() != nil || errors.Is(err, ErrVerification) || protocol.GetNewerVersion(err) > 0 {
			return nil, err
		}
	}
}

// computeRenewalDelay returns the time after which a long poll is replaced. It is unlimited if the round
// is due before a carrier would drop it. The random part spreads the handshakes of a fleet.
func (c *Client) computeRenewalDelay(afterRound uint64) time.Duration {
	duration, timeout := c.estimateTimeUntilRound(afterRound), c.getFailoverTimeout()
	if duration <= idleTimeoutFactor*timeout {
		return math.MaxInt64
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
