package simulation

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// isKeyChangeProposal reports whether message proposes a block that ends in epoch 1.
func isKeyChangeProposal(message *engine.Message) bool {
	return getVoteType(message) == protocol.VoteProposal && message.Consensus.Proposal.Block.Header.Epoch == 1
}

// The outgoing key and two honest validators miss a key change, and two Byzantine ones deny it.
// Those are five responses of the outgoing set, which know nothing of the later votes.
func TestResponsesOfOutgoingSetDoNotEndRecovery(t *testing.T) {
	runScenario(t, func(w *world) {
		wiped, byzantineNodes, lagging := w.nodes[0], w.nodes[1:3], w.nodes[3:6]
		var changeHeight uint64
		w.conditions.isBlocked = func(_, recipient *node, message *engine.Message) bool {
			if changeHeight == 0 && isKeyChangeProposal(message) {
				changeHeight = message.Consensus.GetHeight()
			}
			return changeHeight > 0 && slices.Contains(lagging, recipient) &&
				(len(message.Blocks) > 0 || getVoteType(message) == protocol.VoteCommit && message.Consensus.GetHeight() >= changeHeight)
		}
		startNodes(w.rotateValidatorKey(3, 0))
		w.startWorkload(viewTimeout, 1)
		w.runUntil("epoch 1 has five blocks", progressTimeout, func() bool { return changeHeight > 0 && wiped.disk.getHeight() >= changeHeight+5 })

		history := wiped.disk
		restartByzantineNodes := func(height uint64) {
			for _, n := range byzantineNodes {
				n.crashProcess()
				n.role, n.disk = roleRolledBack, newEmptyDisk(w.fixture.Network)
				n.disk.signingRecord = engine.SigningRecord{IsComplete: true, IncompleteThrough: w.getHeight() + 2}
				for _, commit := range history.commits[1 : height+1] {
					n.disk.appendCommit(commit)
				}
				n.startProcess()
			}
		}
		w.conditions.isBlocked = func(*node, *node, *engine.Message) bool { return true }
		w.runFor(viewTimeout / 4)
		w.conditions.isBlocked = func(sender, recipient *node, _ *engine.Message) bool { return sender.index > 5 || recipient.index > 5 }
		restartByzantineNodes(changeHeight - 1)
		wipeNodes(wiped)
		w.runUntil("the outgoing set has responded", progressTimeout, func() bool { return wiped.engine.GetStatus().Mode == engine.ModeAbstaining })
		restartByzantineNodes(changeHeight + 1)
		w.runFor(20 * viewTimeout)
		if status := wiped.engine.GetStatus(); status.Mode != engine.ModeRecovering || status.Height != changeHeight+1 {
			w.reportViolation("wiped validator has status %+v, expected mode %q at height %d", status, engine.ModeRecovering, changeHeight+1)
		}
		w.conditions.isBlocked = nil
	})
}
