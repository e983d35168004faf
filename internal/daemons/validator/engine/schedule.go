package engine

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// forwarding remembers the last time that entries were forwarded to a leader.
type forwarding struct {
	height, view uint64
	retryTime    time.Duration
}

func (e *Engine) getNextBlockTime() protocol.Timestamp {
	return max(e.snapshot.Header.Time+1, e.now.Wall)
}

// computeSchedule returns the monotonic times from which the leader proposes a new
// block, and from which the view timer runs.
func (e *Engine) computeSchedule() (proposeTime, dueTime time.Duration) {
	round := &e.snapshot.State.Round
	dueTime = e.heightStart + IdleBlockInterval
	batchInterval := e.snapshot.Config.Parameters.MinBlockInterval.ToDuration()
	latestBatchEnd := consensus.Never
	switch {
	case round.Phase == protocol.PhaseGenesis, round.Phase == protocol.PhaseOpen && e.getNextBlockTime() >= round.Deadline:
		dueTime = e.heightStart
	case round.Phase == protocol.PhaseOpen:
		deadline := e.now.ToMonotonic(round.Deadline)
		dueTime = min(dueTime, deadline)
		// The closing block holds no updates, so batching must not delay one past the deadline.
		latestBatchEnd = deadline - batchInterval
	default:
		if timeout, hasTimeout := e.snapshot.GetAggregationDeadline(); hasTimeout {
			dueTime = min(dueTime, max(e.heightStart, e.now.ToMonotonic(timeout)))
		}
	}
	proposeTime = dueTime
	if len(e.pool.urgent) > 0 || len(e.pool.overdueKeys) > 0 {
		proposeTime = e.heightStart
	} else if len(e.pool.updates) > 0 {
		proposeTime = min(proposeTime, latestBatchEnd, e.computeBatchEnd())
	}
	return proposeTime, min(dueTime, max(proposeTime, e.computeForwardTime()))
}

// computeForwardTime returns the time at which the oldest pending entry is overdue.
// Stores submit to all validators, so the leader normally has an entry already, and
// only overdue entries are forwarded.
func (e *Engine) computeForwardTime() time.Duration {
	forwardTime := consensus.Never
	if len(e.pool.updates) > 0 {
		forwardTime = e.computeBatchEnd() + e.getForwardDelay()
	}
	if len(e.pool.urgent) > 0 {
		forwardTime = min(forwardTime, e.pool.urgent[0].arrivalTime+e.getForwardDelay())
	}
	return forwardTime
}

// forwardEntries sends the oldest overdue entries to each new leader, so that an entry
// known to one honest validator reaches the next honest leader. If the leader does not
// react, the other validators get the oldest entry, which starts their view timers.
func (e *Engine) forwardEntries() {
	leader := e.instance.GetLeader()
	if e.depotIndex < 0 || leader == e.depotIndex || !e.hasElapsed(e.computeForwardTime()) {
		return
	}
	isRetry := e.forwarding.height == e.getHeight() && e.forwarding.view == e.instance.GetView()
	if isRetry && !e.hasElapsed(e.forwarding.retryTime) {
		return
	}
	entries := e.listOverdueEntries()
	// A retry sends the oldest entry to all peers, which must not displace the leader's block from their links.
	retryDelay := e.getRetryInterval() + ComputeTransferTime(len(protocol.Encode(&entries[0])))
	e.forwarding = forwarding{height: e.getHeight(), view: e.instance.GetView(), retryTime: e.now.Monotonic + retryDelay}
	e.scheduleWakeup(e.forwarding.retryTime)
	if !isRetry && e.instance.HasPendingBlock() {
		return // The leader can add no entry at this height.
	}
	leaderKey := e.snapshot.Validators.Keys[leader]
	e.sendMessage(leaderKey, &Message{Entries: entries})
	if isRetry {
		others := slices.DeleteFunc(slices.Clone(e.peers.keys), func(key protocol.PublicKey) bool { return key == leaderKey })
		e.ready.Sends = append(e.ready.Sends, Send{To: others, Message: &Message{Entries: entries[:1]}})
	}
}

// listOverdueEntries requires that computeForwardTime has elapsed, and returns at least one entry.
func (e *Engine) listOverdueEntries() []protocol.Entry {
	urgentLimit := e.now.Monotonic - e.getForwardDelay()
	updateLimit := urgentLimit - e.snapshot.Config.Parameters.MinBlockInterval.ToDuration()
	if batchEnd := e.computeBatchEnd(); batchEnd <= urgentLimit {
		// A batch may end before its oldest update is min_block_interval old.
		updateLimit = max(updateLimit, e.pool.updates[0].arrivalTime)
	}
	entries, size := e.pool.listEntries(maxForwardedEntries, urgentLimit, updateLimit), 0
	for index := range entries {
		if size += len(protocol.Encode(&entries[index])); size > protocol.MaxBlockEntriesSize && index > 0 {
			return entries[:index]
		}
	}
	return entries
}
