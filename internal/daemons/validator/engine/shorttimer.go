package engine

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// The view timeout must cover the worst network, so a hostile leader could hold each of its blocks
// for that long. While clients wait for a block, a leader gets only what recent blocks needed.

// latencyWindow holds the times from proposal to commit of the latest blocks, oldest first.
type latencyWindow struct {
	samples []time.Duration
	// initialTimeout is consensus.Config.InitialTimeout of the next height.
	initialTimeout time.Duration
}

// recordLatency runs when the instance has committed. The next height keeps a timeout that has doubled,
// or takes the short timeout if that is longer, for as long as blocks are that slow. Otherwise saturated validators
// would repeat the failed views at every height. Two hostile leaders can neither double it nor raise the median
// of seven blocks, and one fast block resets it.
func (e *Engine) recordLatency() {
	e.latency.initialTimeout = e.instance.GetTimeout()
	if proposalTime, isKnown := e.instance.GetProposalTime(); isKnown {
		latency := e.now.Monotonic - proposalTime
		e.latency.addSample(e.getCommittee(), latency)
		e.latency.initialTimeout = min(max(e.latency.initialTimeout, e.getBaseTimeout()), 2*latencyFactor*latency)
	}
}

func (w *latencyWindow) addSample(committee protocol.Committee, latency time.Duration) {
	w.samples = appendBounded(w.samples, latency, committee.Len())
}

// getMedian returns a latency within the range of honest leaders, who propose most of any n
// blocks. isKnown is false, and latency the largest sample, while half of the window is empty.
func (w *latencyWindow) getMedian(committee protocol.Committee) (latency time.Duration, isKnown bool) {
	if len(w.samples) == 0 {
		return 0, false
	}
	var buffer [protocol.MaxDepotCount]time.Duration
	sorted := append(buffer[:0], w.samples...)
	slices.Sort(sorted)
	return sorted[min(committee.Len()/2, len(sorted)-1)], len(sorted) > committee.Len()/2
}

// backlog is the number of entries for which the leader of view gets more time: those of the
// previous block, which it may still be storing, or those pending when the short timer started.
type backlog struct {
	view       uint64
	entryCount int
}

// getBaseTimeout returns the short timeout of an empty block.
func (e *Engine) getBaseTimeout() time.Duration {
	if latency, isKnown := e.latency.getMedian(e.getCommittee()); isKnown {
		return max(latencyFactor*latency, e.heartbeatInterval)
	}
	return e.snapshot.Config.Parameters.ViewTimeout.ToDuration()
}

// getForwardDelay returns the time after which an entry that was due counts as overdue. Its minimum is lower than
// half of the short timeout's, because an entry that only one validator knows waits for it twice.
func (e *Engine) getForwardDelay() time.Duration {
	if latency, isKnown := e.latency.getMedian(e.getCommittee()); isKnown {
		return min(e.heartbeatInterval, max(latencyFactor*latency/2, e.heartbeatInterval/4))
	}
	return e.heartbeatInterval
}

// computeShortTimer returns a timer that runs from the deadline of the open round, or from the
// time at which the leader has been sent an overdue entry. Idle blocks have none.
func (e *Engine) computeShortTimer() (timer consensus.ShortTimer) {
	timer.StartTime = e.computeForwardTime()
	if round := &e.snapshot.State.Round; round.Phase == protocol.PhaseOpen {
		timer.StartTime = min(timer.StartTime, e.now.ToMonotonic(round.Deadline))
		// A distant validator must be able to reveal its seed, even if entries are always pending.
		if e.getQuarterIndex() == seedQuarterIndex {
			timer.ExemptLeaders = e.snapshot.ListDueSeedProposers()
		}
	}
	if !e.hasElapsed(timer.StartTime) {
		return consensus.ShortTimer{}
	}
	if view := e.instance.GetView(); view != e.backlog.view {
		e.backlog = backlog{view: view, entryCount: max(e.backlog.entryCount, e.pool.getEntryCount())}
	}
	viewTimeout := e.snapshot.Config.Parameters.ViewTimeout.ToDuration()
	timer.Timeout = min(viewTimeout, e.getBaseTimeout()+viewTimeout*time.Duration(e.backlog.entryCount)/entriesPerViewTimeout)
	timer.SilenceTimeout = max(timer.Timeout/2, e.heartbeatInterval)
	return timer
}
