package engine

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// A leader is late from one of its views that failed until its next block with entries. The headers show
// both, so validators mostly agree. Late leaders are skipped, so each delays a round once instead of in all its views.

// recordProposer adds a missed view for each leader between the previous proposer and proposer. It omits
// late leaders, which were probably skipped, so the count of another failing leader soon exceeds theirs.
// A block without entries does not reset a late leader's count, because it may have had no short timer.
func (e *Engine) recordProposer(proposer uint8, hasEntries bool) {
	late := e.listLateLeaders()
	e.previousLateLeaders = late
	committee := e.getCommittee()
	for distance := range uint64(committee.Len()) {
		missed := committee.GetSuccessor(int(e.snapshot.Header.Proposer), 1+distance)
		if missed == int(proposer) {
			break
		} else if !late.Contains(missed) {
			e.missedViewCounts[missed] = min(e.missedViewCounts[missed]+1, committee.GetWeakQuorum())
		}
	}
	if hasEntries || !late.Contains(int(proposer)) {
		e.missedViewCounts[proposer] = 0
	}
}

// listLateLeaders returns at most f leaders: the stale ones, and then those that have missed the most views.
func (e *Engine) listLateLeaders() (late protocol.DepotSet) {
	committee := e.getCommittee()
	var ranks [protocol.MaxDepotCount]int
	for leader, count := range e.missedViewCounts {
		// A late leader wins a tie, or one missed view of an honest leader would end the skipping of f hostile ones.
		// It does not at the highest count, which no other leader can exceed.
		if ranks[leader] = 2 * count; e.previousLateLeaders.Contains(leader) && count > 0 && count < committee.GetWeakQuorum() {
			ranks[leader]++
		}
	}
	for stale := range e.listStaleLeaders().All() {
		ranks[stale] = math.MaxInt
	}
	honestRank := protocol.SelectGreatest(committee, ranks, committee.GetWeakQuorum())
	for leader := range committee.All() {
		if ranks[leader] > honestRank {
			late = late.Add(leader)
		}
	}
	return late
}

// listSkippedLeaders returns the leaders whose views end at once. A late leader that is not stale keeps
// its view while no client waits, in the third quarter of a round, and from the second for a seed proof.
func (e *Engine) listSkippedLeaders() protocol.DepotSet {
	switch quarterIndex := e.getQuarterIndex(); {
	case e.instance.GetView() > uint64(e.getCommittee().Len()):
		// Restarts make the counts of validators differ, so progress must not depend on them.
		return e.listStaleLeaders()
	case quarterIndex == deadlineQuarterIndex:
		return e.listLateLeaders()
	case quarterIndex == seedQuarterIndex || e.pool.getEntryCount() == 0:
		return e.listStaleLeaders()
	case quarterIndex == 0:
		return e.listLateLeaders()
	default:
		return e.listStaleLeaders() | e.listLateLeaders()&^e.snapshot.ListDueSeedProposers()
	}
}

// Results of getQuarterIndex. The third quarter is after the burst of a short round.
const (
	seedQuarterIndex     = 2
	deadlineQuarterIndex = 4
)

// getQuarterIndex returns the number of quarters of the open round that have passed, or 0 if none is open.
func (e *Engine) getQuarterIndex() int {
	round := &e.snapshot.State.Round
	if round.Phase != protocol.PhaseOpen || e.now.Wall <= round.OpenTime {
		return 0
	} else if e.now.Wall >= round.Deadline {
		return deadlineQuarterIndex
	}
	return int(deadlineQuarterIndex * (e.now.Wall - round.OpenTime) / (round.Deadline - round.OpenTime))
}
