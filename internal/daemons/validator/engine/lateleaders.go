package engine

import "github.com/ciderlane/fedledger/protocol"

// A leader is late from a turn that it has missed until its next block. The headers show that, so
// all validators agree. Skipping late leaders lets one delay a round once, instead of in every turn.

// recordProposer updates the late leaders with the proposer of the next block.
func (e *Engine) recordProposer(proposer uint8) {
	for missed := (e.snapshot.Header.Proposer + 1) % protocol.DepotCount; missed != proposer; missed = (missed + 1) % protocol.DepotCount {
		e.lateLeaders = e.lateLeaders.Add(int(missed))
	}
	e.lateLeaders = e.lateLeaders.Remove(int(proposer))
}

// listSkippedLeaders returns the leaders whose views end at once. Late ones get another turn in the
// third quarter of each round, and whenever there are so many that an honest one is among them.
func (e *Engine) listSkippedLeaders() protocol.DepotSet {
	stale := e.listStaleLeaders()
	if e.isThirdQuarter() || (stale|e.lateLeaders).Len() > protocol.MaxFaultyDepots || e.instance.GetView() > protocol.MaxFaultyDepots {
		return stale
	}
	return stale | e.lateLeaders
}

// isThirdQuarter reports whether the open round is past its burst, and not yet near its deadline.
func (e *Engine) isThirdQuarter() bool {
	round := &e.snapshot.State.Round
	quarter := (round.Deadline - round.OpenTime) / 4
	return round.Phase == protocol.PhaseOpen && e.now.Wall >= round.Deadline-2*quarter && e.now.Wall < round.Deadline-quarter
}
