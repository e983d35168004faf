package testhistory

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// DrawEvaluatorEntry returns a verdict, or a proposal that changes evaluators or their depots. It may be invalid.
func (h *History) DrawEvaluatorEntry(random *rand.Rand) protocol.Entry {
	names := h.Chain.GetSnapshot().ListTaskNames()
	task := h.SelectTask(names[random.IntN(len(names))])
	roster := task.GetView().Roster
	depotIndex := task.GetView().GetCommittee().GetSuccessor(0, random.Uint64())
	switch random.IntN(24) {
	case 0, 1:
		var evaluators []protocol.Evaluator
		keyOffset := random.IntN(4) / 3 // It gives each key to another depot.
		for index, depot := range roster.All() {
			if key := testchain.DeriveEvaluatorKey(index + keyOffset); random.IntN(8) > 0 {
				evaluators = append(evaluators,
					protocol.Evaluator{Depot: depot.Name, OperatorKey: depot.OperatorKey, Key: key.GetPublicKey()})
			}
		}
		return task.SignEvaluators(slices.Repeat(evaluators, min(1, random.IntN(8))))
	case 2:
		depot := h.DeriveDepot(fmt.Sprint("depot-at-", task.GetView().Header.Height))
		if depot.Name = roster[depotIndex].Name; random.IntN(2) == 0 {
			depot.OperatorKey = roster[depotIndex].OperatorKey
		}
		replacement := &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}
		return h.SignProposal(protocol.Action{ReplaceDepot: replacement})
	default:
		return task.SignEvaluations(random.IntN(4) > 0, depotIndex)[0]
	}
}

// NewRandomEvaluatorHistory returns roundCount rounds of several tasks, in which verdicts mix with changes of
// evaluators, depots and models, and with void, idle and overdue rounds.
func NewRandomEvaluatorHistory(seed uint64, roundCount int) *History {
	random, config := rand.New(rand.NewPCG(seed, 2)), testchain.NewConfig(9)
	config.Parameters.ReleaseInterval = 2
	h := New(testchain.Options{UnitCount: 18, Config: config})
	h.AppendRounds(1)
	h.AddTask("second", 9, 500, 0)
	appendIfValid := func(entry protocol.Entry, appendEntry func(protocol.Entry)) {
		if h.Chain.CheckEntry(&entry, h.Chain.GetSnapshot().Header.Time+1) == nil {
			appendEntry(entry)
		}
	}
	appendEntry := func(entry protocol.Entry) { h.AppendNext(entry) }
	for roundIndex := range roundCount {
		for range 12 {
			appendIfValid(h.DrawEvaluatorEntry(random), appendEntry)
		}
		round := Round{IsEmpty: random.IntN(10) == 0, UpdatesPerBlock: 10}
		switch random.IntN(10) {
		case 0, 1, 2:
			newModel := func(config *protocol.Config) protocol.ModelHashes { return h.AddZeroModel(&config.Schema) }
			// A smaller sample would score a candidate for the rest of the history.
			if entry := h.DrawTaskProposal(random, newModel); entry.Proposal.Proposal.Action.ChangeParameters == nil {
				appendIfValid(entry, appendEntry)
			}
		case 3:
			appendIfValid(h.SignDepotAddition(fmt.Sprint("added-", roundIndex)), h.AppendDepotChange)
		case 4:
			appendIfValid(h.SignDepotRemoval(fmt.Sprint("depot-", random.IntN(7))), h.AppendDepotChange)
		case 5:
			round.DelayedTasks = []protocol.TaskName{"second"}
		}
		h.AppendRound(round)
	}
	return h
}
