package engine

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// A block costs the depots as much as about 20 updates. A batch of few updates therefore continues
// beyond min_block_interval while more are likely to arrive, and a full one ends at once.
// journal/block-batching.md and journal/receipt-stages.md have the figures.

// arrivalStatistics describes the updates of one round that have entered the pool.
type arrivalStatistics struct {
	round               uint64
	count               int
	firstTime, lastTime time.Duration
}

func (a *arrivalStatistics) recordArrival(round uint64, now time.Duration) {
	if a.round != round {
		*a = arrivalStatistics{round: round, firstTime: now}
	}
	a.count, a.lastTime = a.count+1, now
}

// computePauseEnd returns the time from which the absence of updates is not explained by chance.
func (a *arrivalStatistics) computePauseEnd() time.Duration {
	return a.lastTime + pauseGapCount*(a.lastTime-a.firstTime)/time.Duration(a.count)
}

// ComputeMaxBatchDuration returns the longest time for which a leader holds an update. By default,
// a receipt still arrives before its unit asks another depot.
func ComputeMaxBatchDuration(parameters *protocol.Parameters) time.Duration {
	interval := parameters.MinBlockInterval
	return max(interval, min(maxBatchIntervalCount*interval, parameters.RoundPeriod/batchesPerPeriod)).ToDuration()
}

// computeBatchEnd returns the time at which the pending updates are due, or consensus.Never without any.
func (e *Engine) computeBatchEnd() time.Duration {
	updates, parameters := e.pool.updates, &e.snapshot.Config.Parameters
	if len(updates) == 0 {
		return consensus.Never
	}
	// Counting from the last commit would need twice the interval for the same number of blocks.
	startTime, deadline := updates[0].arrivalTime, e.now.ToMonotonic(e.snapshot.State.Round.Deadline)
	extendedEnd := min(startTime+ComputeMaxBatchDuration(parameters), e.pool.arrivals.computePauseEnd(), deadline-deadlineMargin)
	interval := parameters.MinBlockInterval.ToDuration()
	batchEnd := max(startTime+interval, extendedEnd)
	if e.pool.arrivals.count >= minFullBatchLength { // The last updates of a burst wait for no others.
		batchEnd = min(batchEnd, max(e.heightStart+interval, e.pool.arrivals.computePauseEnd()))
	}
	if missingCount := max(1, e.getFullBatchLength()-e.surplusCount); len(updates) >= missingCount {
		batchEnd = min(batchEnd, updates[missingCount-1].arrivalTime)
	}
	// An update that misses a slow block waits for a whole further one, so its batch continues while updates arrive.
	latency, _ := e.latency.getMedian(e.getCommittee())
	slowEnd := min(startTime+(latency-interval)/2, e.pool.arrivals.lastTime+interval, deadline-deadlineMargin)
	// No leader can propose before its height starts, so no update is overdue before that.
	return max(batchEnd, slowEnd, e.heightStart)
}

// getFullBatchLength returns the number of updates that justify a block before min_block_interval has passed.
func (e *Engine) getFullBatchLength() int {
	return max(minFullBatchLength, int(e.snapshot.Config.Parameters.MinBlockInterval/intervalPerBatchedUpdate))
}

// recordSurplus counts the updates of result beyond a full batch toward the later batches of its round. The last
// updates of a burst then wait for no batch, and a round still has at most one early block per full batch.
func (e *Engine) recordSurplus(result *chain.Result) {
	if result.HasOpenedRound {
		e.surplusCount = 0
	} else if len(result.Updates) > 0 {
		e.surplusCount = max(0, e.surplusCount+len(result.Updates)-e.getFullBatchLength())
	}
}
