package repair

import "github.com/ciderlane/fedledger/protocol"

// countUncheckedRounds counts the rounds whose comparison the readiness awaits.
func (q *queue) countUncheckedRounds() (count uint64) {
	awaitsSiblings, first := q.isStarting && len(q.layout.siblings) > 0, q.trustedBelow
	if awaitsSiblings {
		first = min(first, q.siblingsIntactBelow)
	}
	for _, rounds := range q.unchecked {
		count += max(rounds.end, first) - max(rounds.start, first)
	}
	for _, state := range q.states {
		// Inherited blobs may have no attester left. A running store stays ready while it copies them.
		hasAbsentBlobs := awaitsSiblings && state.absentBlobs > 0 || q.isStarting && state.absentInheritedBlobs > 0
		if state.isUnknown || state.isUnchecked && state.round >= first || hasAbsentBlobs {
			count++
		}
	}
	return count
}

// coversOutages reports whether the store fetches the blobs of a sibling that is down. A restart then depends on no
// sibling. A rebuilt store waits instead, or two that are rebuilt together would each download the whole depot.
func (q *queue) coversOutages() bool { return q.isStarting && q.resumedBelow > 0 }

// updateStart ends the start once nothing is awaited.
func (q *queue) updateStart() {
	q.isStarting = q.isStarting && (!q.layout.isListed || q.awaitsOpenRound || q.countUncheckedRounds() > 0)
}

// isCompleteThrough is the verdict on a handover. Since the change, the store has read each of its files, and this
// process has compared each closed round. It has all model files, and the depot has all blobs up to lastRound, each at
// its owner unless that is full. Lost content counts only once formerStores, a result of hashFormerStores, have denied
// having it. hasShortfall is false if only checks or denials are outstanding.
func (q *queue) isCompleteThrough(lastRound uint64, formerStores protocol.Hash) (isComplete, hasShortfall bool) {
	isComplete = q.layout.isListed && q.end > lastRound && q.findOldestUnchecked(q.recheckBelow) >= q.end &&
		q.verified == q.layout.handover && len(q.deferredFiles) == 0
	for _, state := range q.states {
		isComplete = isComplete && state.staleCount == 0 && state.modelFiles == 0 && !state.isUnknown
		hasShortfall = hasShortfall || state.round <= lastRound && (state.unplacedFiles > 0 || state.isUnknown)
		for id, denyingStores := range state.losses {
			isComplete = isComplete && (denyingStores == formerStores || id.isBlob() && state.round > lastRound)
		}
	}
	return isComplete && !hasShortfall, hasShortfall
}

// listReplacedDepots returns the lost depots, once all rounds have been compared since the last change of them.
func (q *queue) listReplacedDepots() protocol.DepotSet {
	if q.needsRecheck || q.findOldestUnchecked(0) < q.recheckBelow {
		return 0
	}
	return q.layout.listLostDepots()
}

// getIntactBelow returns a round below which this store lacks nothing that it owns, or zero if it has not been complete
// since the last change.
func (q *queue) getIntactBelow() uint64 {
	if q.layout == nil || !q.layout.isListed || q.layout.handover != q.completed || q.isStarting && q.resumedBelow == 0 {
		return 0
	}
	end := q.findOldestUnchecked(max(q.trustedBelow, q.resumedBelow))
	for _, state := range q.states {
		isIncomplete := state.lacksOwnFiles() || len(state.losses) > 0 || state.isUnknown
		if state.round != keptModelsRound && isIncomplete {
			return min(end, state.round)
		}
	}
	return end
}

// getIntactBelowFor answers a sibling whose layout has key. A full store may rely on it for any round.
func (q *queue) getIntactBelowFor(key protocol.Hash) uint64 {
	if q.layout == nil || q.layout.key != key || !q.layout.hasSpace {
		return 0
	}
	return q.getIntactBelow()
}
