package simulation

import (
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// scheduleSplitFaults divides the network into two sides until endTime. All Byzantine depots run
// on each side, and honest nodes change sides with or without their disks. Unlike a short
// partition, this lets one side fall many blocks and validator changes behind.
func (w *world) scheduleSplitFaults(depotOrder []int, endTime time.Duration) {
	for _, depotIndex := range depotOrder[:w.fixture.GetMaxFaultyCount()] {
		w.nodes[depotIndex].role = roleTwin
		w.addTwin(w.nodes[depotIndex])
	}
	honestCount := w.fixture.CountDepots() - w.fixture.GetMaxFaultyCount()
	for _, depotIndex := range depotOrder[w.fixture.GetMaxFaultyCount():][:honestCount/2-drawElement(w, 1, 0, 0)] {
		w.nodes[depotIndex].isSeparated = true
	}
	w.conditions.isBlocked = func(sender, recipient *node, _ *engine.Message) bool {
		return sender.isSeparated != recipient.isSeparated
	}
	w.startWorkload(viewTimeout, 1)
	w.observeSend = w.newVoterSeparator()
	w.scheduleEvent(drawElement(w, 0, endTime/2, endTime*2/3, endTime*2/3), func() { w.startMigrations(endTime) })
}

// startMigrations moves honest nodes to the other side until endTime, most with a damaged disk.
// Meanwhile, the hostile nodes choose how much of the chain the separated side sees.
func (w *world) startMigrations(endTime time.Duration) {
	migrateNode := func() {
		n := drawElement(w, w.listNodes(roleHonest)...)
		for attempt := 0; attempt < 2 && n.isSeparated; attempt++ {
			n = drawElement(w, w.listNodes(roleHonest)...)
		}
		if n.isSeparated = !n.isSeparated; w.drawChance(0.9) {
			w.damageDisk(n)
		}
	}
	migrateNode()
	w.repeatEventUntil(endTime, drawElement(w, 4*viewTimeout, 30*viewTimeout), migrateNode)
	w.repeatEventUntil(endTime, 3*viewTimeout, func() {
		height := w.getHeight() - min(w.getHeight(), w.random.Uint64N(drawElement(w, 4, w.getHeight()+1)))
		for _, n := range w.nodes {
			if n.isSeparated && n.role.isByzantine() {
				w.rewindNode(n, height)
			}
		}
	})
}

// newVoterSeparator returns an observer that separates honest nodes as they send a commit vote, so
// that they sign a block and miss its commit. It leaves the other side a quorum for the next block.
func (w *world) newVoterSeparator() func(*node, *engine.Message) {
	epochs := map[protocol.Hash]uint64{}
	return func(sender *node, message *engine.Message) {
		if getVoteType(message) == protocol.VoteProposal {
			proposal := message.Consensus.Proposal
			epochs[proposal.Signed.Vote.Block] = proposal.Block.Header.Epoch
		}
		if getVoteType(message) != protocol.VoteCommit || message.Consensus.Vote == nil || sender.role != roleHonest || sender.isSeparated {
			return
		}
		snapshot := w.checker.getSnapshot()
		keys := &snapshot.Validators.Keys
		if epochs[message.Consensus.Vote.Vote.Block] > snapshot.Header.Epoch {
			keys = snapshot.Governance.DepotChange.ApplyToRoster(snapshot.GetNextSettings().Roster).GetValidatorKeys()
		}
		var remaining protocol.DepotSet
		for _, n := range w.nodes {
			if n != sender && !n.isSeparated && keys[n.depotIndex] == n.key.GetPublicKey() {
				remaining = remaining.Add(n.depotIndex)
			}
		}
		sender.isSeparated = remaining.Len() >= keys.GetCommittee().GetQuorum() && w.drawChance(0.8)
	}
}
