package simulation

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// forgedSignature marks the entries that verifyEntry refuses.
var forgedSignature = protocol.Signature{0xff}

// verifyEntry is the chain.EntryVerifier of the simulation.
func verifyEntry(_ protocol.Hash, _ *protocol.DepotKeys, entry *protocol.Entry) error {
	if entry.Update != nil && entry.Update.Envelope.Signature == forgedSignature {
		return protocol.Errorf(protocol.CodeInvalidSignature, "envelope signature of unit %s is forged", entry.Update.Envelope.Envelope.Unit)
	}
	return nil
}

// buildEntry returns a random update of the open round, or else its model certificate.
func (w *world) buildEntry(snapshot *chain.Snapshot) protocol.Entry {
	round := &snapshot.State.Round
	var attestations protocol.MultiSignature
	for depotIndex := range snapshot.GetCommittee().All() {
		if len(attestations.Signatures) < int(snapshot.Config.Parameters.WriteQuorum) {
			attestations = attestations.Add(depotIndex, protocol.Signature{})
		}
	}
	if round.Phase == protocol.PhaseAggregating {
		statement := protocol.ModelStatement{Round: round.Number, Manifest: round.Manifest, Model: protocol.ModelHashes{Model: round.Manifest}}
		return protocol.Entry{Model: &protocol.ModelCertificate{Statement: statement, Attestations: attestations}}
	}
	envelope := protocol.Envelope{
		Round: round.Number, Unit: drawElement(w, snapshot.Units.Active...).Key, BaseModel: round.BaseModel.Model, Blob: protocol.HashValue(w.random.Uint64()),
	}
	return protocol.Entry{Update: &protocol.AvailabilityCertificate{
		Envelope: protocol.SignedEnvelope{Envelope: envelope}, SquaredNorms: []uint64{1}, Attestations: attestations,
	}}
}

// startWorkload submits entries forever. Each reaches a node with probability deliveryRate.
func (w *world) startWorkload(maxInterval time.Duration, deliveryRate float64) {
	w.repeatEvent(maxInterval, func() bool {
		entry := w.buildEntry(w.checker.getSnapshot())
		if entry.Update != nil && w.drawChance(0.05) {
			entry.Update.Envelope.Signature = forgedSignature
		}
		for _, n := range w.nodes {
			if w.drawChance(deliveryRate) {
				n.submitEntry(entry)
			}
		}
		return true
	})
}

// waitForProgress requires, within timeout, that an update known to just one honest
// validator commits, and that all running honest validators vote and hold its checkpoint.
func (w *world) waitForProgress(timeout time.Duration) {
	submittedBlobs, nextHeight, commitHeight := map[protocol.Hash]bool{}, len(w.checker.results), uint64(0)
	w.repeatEvent(viewTimeout, func() bool {
		entry := w.buildEntry(w.checker.getSnapshot())
		if entry.Update != nil {
			submittedBlobs[entry.Update.Envelope.Envelope.Blob] = true
		}
		drawElement(w, w.listHonestValidators()...).submitEntry(entry)
		return commitHeight == 0
	})
	deadline := w.now + timeout
	w.runUntil("an update commits", timeout, func() bool {
		for ; nextHeight < len(w.checker.results); nextHeight++ {
			for _, update := range w.checker.results[nextHeight].Updates {
				if submittedBlobs[update.Certificate.Envelope.Envelope.Blob] {
					commitHeight = uint64(nextHeight)
				}
			}
		}
		return commitHeight > 0
	})
	w.runUntil("all honest validators are ready and hold the checkpoints", deadline-w.now, func() bool {
		for _, n := range w.listHonestValidators() {
			if status := n.engine.GetStatus(); !status.IsReady || status.CheckpointSize <= commitHeight {
				return false
			}
		}
		return true
	})
	if w.checker.doubleVote != nil {
		w.reportViolation("the run has ended after a double vote")
	}
}

// listHonestValidators returns the running honest nodes of the latest validator set.
func (w *world) listHonestValidators() (nodes []*node) {
	keys := &w.checker.getSnapshot().Validators.Keys
	for _, n := range w.nodes {
		if n.engine != nil && !n.role.isByzantine() && keys[n.depotIndex] == n.key.GetPublicKey() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
