package repair

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// roundRange holds the round numbers start to end-1.
type roundRange struct{ start, end uint64 }

// roundState exists for a round while it has a job, a shortfall or a loss.
type roundState struct {
	round uint64
	shortfall
	losses lossMap
	// isUnchecked is true while shortfall is not a result under the current layout.
	isUnchecked bool
	// staleCount counts the calls of invalidateRound that precede the start of no finished job.
	staleCount int
	isRunning  bool
	// hasFailed is true if an action of the last job has failed.
	hasFailed bool
	// attemptCount counts the jobs since the last one that made progress.
	attemptCount       int
	endTime, retryTime time.Time
}

func (s *roundState) isDue(now time.Time) bool { return !s.isRunning && !now.Before(s.retryTime) }

// class is the first part of the priority of a job. Within a class, the newer round comes first.
type class int

const (
	classHistory class = iota
	classReported
	classOpen
)

// job is one attempt at all actions of a round.
type job struct {
	state *roundState
	class class
	// isRetry is true for a job of classHistory that is not the first check of its round.
	isRetry bool
	// staleCount is that of state at the start.
	staleCount int
	// A job plans, then waits for the admission of each action, and then for their ends.
	isAdmitting, isDraining bool
	// actionCount and byteCount describe the running actions.
	actionCount, byteCount int
	failureCount           int
	hasProgress            bool
}

func (j *job) precedes(other *job) bool {
	return cmp.Or(cmp.Compare(j.class, other.class), cmp.Compare(j.state.round, other.state.round)) > 0
}

// queue orders the repairs of a store and remembers their results. It is a state machine without I/O or a clock.
//
// Each retained round below end is in unchecked, in states, or was complete under the key of layout.
type queue struct {
	layout    *layout
	retention localledger.Retention
	// end is the open round.
	end uint64
	// unchecked and states are in ascending order.
	unchecked []roundRange
	states    []*roundState
	// reported holds the states of classReported, and blocked those that await older blocks.
	reported, blocked map[*roundState]bool
	lossCount         int
	// deferredFiles holds the newest round of each missing element of a roundContent.deferredFiles.
	deferredFiles map[protocol.Hash]uint64

	// Readiness awaits no unchecked round below trustedBelow, because it was complete under an earlier key.
	trustedBelow uint64
	// resumedBelow is progress.IntactBelow of the previous process, or zero once there is evidence against it.
	resumedBelow uint64
	// verified is the last handover after which the store has read all its files, and completed the last whose verdict
	// was positive.
	verified, completed handoverID
	// A change of the lost stores sets needsRecheck. Once unchecked is empty, it receives the rounds below recheckBelow
	// again, which no verdict awaits. Frequent changes thus starve neither the old rounds nor a handover.
	needsRecheck bool
	recheckBelow uint64
	// isStarting is true until all blobs of the depot have been found. A store takes the uploads of a sibling that is
	// full or down, so the ledger does not tell which blobs it has lost. A later gap is the loss of the sibling.
	isStarting, awaitsOpenRound bool
	// siblingsIntactBelow is the least getIntactBelow of the siblings. None relies on this store for an earlier round.
	siblingsIntactBelow uint64

	jobs []*job
	// windowSize limits the running actions.
	windowSize int
	// Retries visit the states below retryBelow in descending order, from retryTime.
	retryBelow uint64
	retryTime  time.Time
}

func newQueue(saved *progress) queue {
	return queue{
		end: 1, reported: map[*roundState]bool{}, blocked: map[*roundState]bool{}, windowSize: minWindowSize,
		trustedBelow: saved.IntactBelow - min(saved.IntactBelow, startupRoundCount), resumedBelow: saved.IntactBelow,
		verified: saved.Handover, completed: saved.Handover, isStarting: true, awaitsOpenRound: true,
		deferredFiles: map[protocol.Hash]uint64{},
	}
}

// followLedger queues the rounds from first to end-1 that have not been compared under l.
func (q *queue) followLedger(l *layout, retention localledger.Retention, first, end uint64) {
	previous := cmp.Or(q.layout, l)
	if q.isStarting && l.handover != q.completed { // The disk may be a snapshot from before the end of that handover.
		q.trustedBelow, q.resumedBelow = 0, 0
	}
	q.needsRecheck = q.needsRecheck || !maps.Equal(l.lostStores, previous.lostStores)
	if l.key != previous.key {
		if l.ownsFurtherBlobs(previous) || q.isStarting && !slices.Equal(l.storeNames, previous.storeNames) {
			q.trustedBelow = 0
		} else if !q.isStarting && q.countUncheckedRounds() == 0 {
			q.trustedBelow = q.end
		}
		if !q.isStarting {
			q.resumedBelow = 0
		}
		q.unchecked, q.recheckBelow, q.needsRecheck = []roundRange{{1, q.end}}, 0, false
	} else if q.needsRecheck && q.findOldestUnchecked(0) >= q.end && !q.isStarting {
		q.unchecked, q.needsRecheck = []roundRange{{1, q.end}}, false
		q.recheckBelow, q.trustedBelow, q.resumedBelow = q.end, q.end, 0
	}
	if last := len(q.unchecked) - 1; last >= 0 && q.unchecked[last].end == q.end {
		q.unchecked[last].end = end
	} else {
		q.unchecked = append(q.unchecked, roundRange{q.end, end})
	}
	q.removeUnchecked(0, first)
	if l.key != previous.key || l.mayEnableRepairs(previous) || !maps.Equal(retention, q.retention) {
		q.retryBelow = math.MaxUint64
		for _, state := range slices.Backward(slices.Clone(q.states)) {
			if state.retryTime = (time.Time{}); state.round < min(first, end) && state.round != keptModelsRound {
				q.recordPlan(state.round, &plan{}, state.losses)
			}
		}
	}
	q.layout, q.retention, q.end = l, retention, end
}

// findOldestUnchecked returns the oldest round from first that awaits a comparison, or else max(first, end).
func (q *queue) findOldestUnchecked(first uint64) uint64 {
	oldest := max(q.end, first)
	for _, rounds := range q.unchecked {
		if rounds.end > first {
			oldest = min(oldest, max(rounds.start, first))
		}
	}
	for _, state := range q.states {
		if state.round >= first && state.isUnchecked {
			return min(oldest, state.round)
		}
	}
	return oldest
}

// removeUnchecked removes the rounds start to end-1 from unchecked, and the empty ranges.
func (q *queue) removeUnchecked(start, end uint64) {
	var remaining []roundRange
	for _, rounds := range q.unchecked {
		remaining = append(remaining,
			roundRange{rounds.start, min(rounds.end, start)}, roundRange{max(rounds.start, end), rounds.end})
	}
	q.unchecked = slices.DeleteFunc(remaining, func(rounds roundRange) bool { return rounds.start >= rounds.end })
}

// getNewestUnchecked returns zero if unchecked is empty.
func (q *queue) getNewestUnchecked() uint64 {
	if len(q.unchecked) == 0 {
		return 0
	}
	return q.unchecked[len(q.unchecked)-1].end - 1
}

func (q *queue) findState(round uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.states, round, func(state *roundState, round uint64) int {
		return cmp.Compare(state.round, round)
	})
}

// getState adds a due state if round has none.
func (q *queue) getState(round uint64) *roundState {
	index, isFound := q.findState(round)
	if !isFound {
		q.states = slices.Insert(q.states, index, &roundState{round: round, losses: lossMap{}})
	}
	return q.states[index]
}

func (q *queue) removeIfComplete(state *roundState) {
	if state.isRunning || state.isUnchecked || state.staleCount > 0 || state.shortfall != (shortfall{}) ||
		len(state.losses) > 0 {
		return
	}
	index, _ := q.findState(state.round)
	q.states = slices.Delete(q.states, index, index+1)
	delete(q.reported, state)
}

// reportDamage advances the next job of round. After a failed action it does not, because each request for a missing
// blob is a report at the other holders, which would otherwise ask each other forever.
func (q *queue) reportDamage(round uint64) {
	state := q.getState(round)
	if retryTime := state.endTime.Add(minReportInterval); !state.hasFailed && retryTime.Before(state.retryTime) {
		state.retryTime = retryTime
	}
	q.reported[state] = true
}

// invalidateRound withholds the verdict on a handover until a job that starts later has compared round. A running
// comparison may have listed the disk earlier.
func (q *queue) invalidateRound(round uint64) {
	state := q.getState(round)
	state.staleCount, state.retryTime, q.reported[state] = state.staleCount+1, time.Time{}, true
}

// recordComparison takes the result of planRound for l, which may be older than the layout of the queue.
func (q *queue) recordComparison(l *layout, content *roundContent, found *inventory, result *plan) {
	if l.key != q.layout.key { // The round has been queued again.
		return
	}
	q.needsRecheck = q.needsRecheck || !maps.Equal(l.lostStores, q.layout.lostStores)
	for _, hash := range content.deferredFiles {
		q.deferredFiles[hash] = max(q.deferredFiles[hash], content.round)
	}
	q.removeUnchecked(content.first, content.round+1)
	q.recordPlan(content.round, result, found.losses)
}

// recordPlan takes the result of a comparison of round, which has seen knownLosses.
func (q *queue) recordPlan(round uint64, result *plan, knownLosses lossMap) {
	state := q.getState(round)
	if round < q.resumedBelow && state.isUnchecked && result.lacksOwnFiles() {
		// Files were deleted while the store was stopped.
		q.trustedBelow, q.resumedBelow, q.isStarting = 0, 0, true
	}
	obsoleteLosses := maps.Clone(knownLosses)
	for _, missing := range result.missingItems {
		delete(obsoleteLosses, missing.contentID)
	}
	q.lossCount -= len(state.losses)
	for id := range obsoleteLosses {
		delete(state.losses, id)
	}
	q.lossCount += len(state.losses)
	state.shortfall, state.isUnchecked = result.shortfall, false
	delete(q.blocked, state)
	q.removeIfComplete(state)
}

// selectJob starts the most urgent job that is due and has room, or returns nil.
func (q *queue) selectJob(now time.Time) *job {
	for _, round := range []uint64{q.end, keptModelsRound} {
		if index, isFound := q.findState(round); isFound && q.states[index].isDue(now) {
			return q.startJob(&job{state: q.states[index], class: classOpen})
		}
	}
	var newest *roundState
	for state := range q.reported {
		if state.isDue(now) && (newest == nil || state.round > newest.round) {
			newest = state
		}
	}
	if newest != nil && q.hasRoom(classReported, newest.round) {
		return q.startJob(&job{state: newest, class: classReported})
	}
	if state := q.findRetry(now); state != nil && q.hasRoom(classHistory, state.round) {
		q.retryBelow = state.round
		return q.startJob(&job{state: state, isRetry: true})
	}
	for round := q.getNewestUnchecked(); round > 0 && q.hasRoom(classHistory, round); round = q.getNewestUnchecked() {
		for state := range q.blocked {
			if state.round > round {
				return nil
			}
		}
		q.removeUnchecked(round, round+1)
		state := q.getState(round)
		if state.isUnchecked, state.retryTime = true, (time.Time{}); !state.isRunning {
			return q.startJob(&job{state: state})
		}
	}
	return nil
}

// findRetry returns the next due state in a cycle over all states, so that none starves.
func (q *queue) findRetry(now time.Time) *roundState {
	if now.Before(q.retryTime) {
		return nil
	}
	end, _ := q.findState(q.retryBelow)
	for _, state := range slices.Backward(q.states[:end]) {
		if state.isDue(now) {
			return state
		}
	}
	q.retryBelow, q.retryTime = math.MaxUint64, now.Add(minRetryInterval/2)
	return nil
}

// hasRoom limits the jobs of a class that have actions left. A newer round does not wait for older ones.
func (q *queue) hasRoom(jobClass class, round uint64) bool {
	var weight int
	for _, other := range q.jobs {
		if other.class == jobClass && !other.isDraining {
			if weight++; other.state.round > round {
				weight++
			}
		}
	}
	return weight < 2*maxPlannedRounds
}

func (q *queue) startJob(started *job) *job {
	// The retry time stays in the future unless an event during the job makes the round due again.
	started.state.isRunning, started.state.retryTime = true, time.Unix(math.MaxInt32<<8, 0)
	started.staleCount = started.state.staleCount
	delete(q.reported, started.state)
	q.jobs = append(q.jobs, started)
	return started
}

// admitAction reports whether j may start an action of size bytes. Lower classes, which may hang, do not count.
func (q *queue) admitAction(j *job, size int) bool {
	actionCount, byteCount := 0, size
	for _, other := range q.jobs {
		if other.isAdmitting && other.precedes(j) {
			return false
		} else if other.class >= j.class {
			actionCount, byteCount = actionCount+other.actionCount, byteCount+other.byteCount
		}
	}
	maxBytes := min(q.windowSize*bytesPerWindowSlot, maxWindowBytes)
	if actionCount >= q.windowSize || actionCount >= minActionCount && byteCount > maxBytes {
		return false
	}
	j.actionCount, j.byteCount = j.actionCount+1, j.byteCount+size
	return true
}

// adjustWindow takes the duration of a successful fetch. The window settles at targetFetchDuration times the rate.
func (q *queue) adjustWindow(duration time.Duration) {
	q.windowSize = min(max(q.windowSize+cmp.Compare(targetFetchDuration, duration), minWindowSize), maxWindowSize)
}

// finishJob schedules the next job of the round. Retries without progress share one budget, so their cost does not
// grow with the number of incomplete rounds.
func (q *queue) finishJob(j *job, now time.Time) {
	state := j.state
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == j })
	state.isRunning, state.hasFailed, state.endTime = false, j.failureCount > 0, now
	state.staleCount -= j.staleCount
	if j.hasProgress || q.blocked[state] {
		state.attemptCount = 0
	} else if j.isRetry && (state.shortfall != shortfall{} || len(state.losses) > 0) {
		if earliest := now.Add(-minRetryInterval); q.retryTime.Before(earliest) {
			q.retryTime = earliest
		}
		q.retryTime = q.retryTime.Add(retryCost + time.Duration(j.failureCount)*failureCost)
	}
	if !state.retryTime.IsZero() {
		state.retryTime = now.Add(flow.Backoff{Min: minRetryInterval, Max: maxRetryInterval}.GetDelay(state.attemptCount))
		if q.reported[state] {
			q.reportDamage(state.round)
		}
	}
	if state.attemptCount++; !q.reported[state] {
		q.removeIfComplete(state)
	}
}
