package testchain

import (
	"github.com/ciderlane/fedledger/protocol"
)

// DeriveModel returns distinct model hashes for each round.
func DeriveModel(round uint64) protocol.ModelHashes {
	deriveHash := func(label string) protocol.Hash { return protocol.HashValue([]any{label, round}) }
	return protocol.ModelHashes{Model: deriveHash("model"), Quantized: deriveHash("quantized"), Optimizer: deriveHash("optimizer")}
}

// AppendRound finishes the round of each open task with updateCount updates and the model of DeriveTaskModel,
// in three blocks. updateCount is at least min_updates.
func (l *Ledger) AppendRound(updateCount int) {
	var updates, models []protocol.Entry
	tasks := l.ListTasks(protocol.PhaseOpen)
	for _, task := range tasks {
		updates = append(updates, task.CertifyUpdates(updateCount)...)
	}
	round := l.AppendNext(updates...).Snapshot.State.Round.Number
	l.AppendCutoff()
	for _, task := range tasks {
		models = append(models, task.CertifyModel(DeriveTaskModel(task.Task, round)))
	}
	l.AppendNext(models...)
}

// AppendUpgrade commits an upgrade to the next protocol version and the support of five validators.
// It takes effect when the next round opens.
func (l *Ledger) AppendUpgrade() {
	l.AppendNext(l.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: l.Chain.GetSnapshot().State.Version + 1}}))
	for depotIndex := range uint8(l.GetQuorum()) {
		l.AppendNext(l.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}}))
	}
}
