package chain

import (
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// configSelector returns the config in force of a task, or the next one.
type configSelector func(*governance.Task) *protocol.Config

func getCurrentConfig(task *governance.Task) *protocol.Config { return task.Config }

// countResetOpenings returns State.WindowResets for keys that may have been chosen now. It covers the seeds that are
// public and those that f faulty depots can compute, so each of them counts for one round, as without a tenure.
func (s *Snapshot) countResetOpenings() uint8 {
	// During an opening, only Roster is already that of the new round.
	return uint8(1 + s.Roster.GetCommittee().GetSwapWaitingRounds())
}

// planWindows returns the windows, without lengths, of the round that opens next with seed and of the one after it with
// nextSeed, and State.WindowResets between them.
func (s *Snapshot) planWindows(seed, nextSeed protocol.Hash, getConfig configSelector,
) (current, announced protocol.SeedWindow, resetCount uint8) {
	tenure := 0
	for index, spec := range s.governed.Next.Tasks.Tasks {
		if spec.Status == protocol.TaskActive {
			tenure = max(tenure, int(getConfig(s.governed.GetTask(index)).Parameters.Tenure))
		}
	}
	if tenure <= 1 {
		return current, announced, 0
	}
	current.Seeds, resetCount = s.State.NextWindow.Seeds, s.State.WindowResets
	if len(current.Seeds) == 0 {
		current = current.Advance(seed, 1)
		if s.tasks[0].state.Round.Phase != protocol.PhaseGenesis { // The keys of the genesis precede every seed.
			resetCount = s.countResetOpenings()
		}
	}
	if resetCount > 0 {
		return current, current.Advance(nextSeed, 1), resetCount - 1
	}
	return current, current.Advance(nextSeed, tenure), 0
}

// assignSeeds sets the seeds of the draws of tasks with a tenure, and the lengths of window.
func (s *Snapshot) assignSeeds(draws []round.Draw, window *protocol.SeedWindow, getConfig configSelector) {
	for position := 0; position < len(draws) && len(window.Seeds) > 0; position++ {
		draw := &draws[position]
		if tenure := int(getConfig(s.governed.GetTask(int(draw.TaskIndex))).Parameters.Tenure); tenure > 1 {
			draw.Seeds = window.Seeds[:min(tenure, len(window.Seeds))]
		}
		window.Lengths = append(window.Lengths, uint16(len(draw.Seeds)))
	}
}
