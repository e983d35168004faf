package testhistory

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// selectHolders returns 2f + 1 consecutive members, which start at one of the first f + 1.
func selectHolders(committee protocol.Committee, position int) (holders protocol.DepotSet) {
	members := slices.Collect(committee.All())
	for _, depotIndex := range members[position%committee.GetWeakQuorum():][:committee.GetWriteQuorum()] {
		holders = holders.Add(depotIndex)
	}
	return holders
}

// DrawDepotProposal returns a random addition, removal, cancellation or replacement of a depot, or the support of a
// validator for a pending change. It may be invalid.
func (h *History) DrawDepotProposal(random *rand.Rand) protocol.Entry {
	snapshot := h.Chain.GetSnapshot()
	roster, name := snapshot.GetPeerRoster(), fmt.Sprint("depot-at-", snapshot.Header.Height)
	depotIndex := roster.GetCommittee().GetSuccessor(0, random.Uint64N(uint64(roster.GetCommittee().Len())))
	if change := snapshot.Governance.DepotChange; change != nil && random.IntN(8) > 0 {
		if missing := protocol.Committee(roster.GetCommittee().GetMembers() &^ change.Supporters); missing != 0 {
			return h.SignDepotChangeSupport(missing.GetSuccessor(depotIndex, 1))
		}
	}
	switch random.IntN(9) {
	case 0, 1, 2:
		return h.SignDepotAddition(name)
	case 3, 4, 5, 6:
		removal := &protocol.RemoveDepot{Name: roster[depotIndex].Name, MayLowerFaultTolerance: random.IntN(4) > 0}
		return h.SignProposal(protocol.Action{RemoveDepot: removal})
	case 7:
		return h.SignProposal(protocol.Action{AddDepot: new(roster[depotIndex])})
	default:
		return h.SignDepotReplacement(depotIndex, name)
	}
}

// NewRandomDepotHistory returns a history whose depots change, beside a second task that is sometimes overdue.
func NewRandomDepotHistory(seed uint64, roundCount int) *History {
	random := rand.New(rand.NewPCG(seed, 2))
	h := New(testchain.Options{DepotCount: 4 + 3*int(seed%4), UnitCount: 16, Config: testchain.NewConfig(4)})
	h.AppendRounds(1)
	h.AddTask("second", 3, 500, 0)
	for range roundCount {
		for range 3 + h.Chain.GetSnapshot().GetCommittee().Len() {
			entry := h.DrawDepotProposal(random)
			if h.Chain.CheckEntry(&entry, h.Chain.GetSnapshot().Header.Time+1) == nil {
				h.AppendNext(entry)
			}
		}
		h.AppendRound(Round{DelayedTasks: []protocol.TaskName{"second"}[:random.IntN(5)/4]})
	}
	return h
}
