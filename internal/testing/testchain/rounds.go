package testchain

import (
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// DeriveModel returns distinct model hashes for each round.
func DeriveModel(round uint64) protocol.ModelHashes {
	deriveHash := func(label string) protocol.Hash { return protocol.HashValue([]any{label, round}) }
	return protocol.ModelHashes{Model: deriveHash("model"), Quantized: deriveHash("quantized"), Optimizer: deriveHash("optimizer")}
}

// AppendRound finishes the open round with updateCount updates and the model of DeriveModel,
// in three blocks. updateCount is at least min_updates.
func (l *Ledger) AppendRound(updateCount int) {
	round := l.AppendNext(l.CertifyUpdates(updateCount)...).Snapshot.State.Round.Number
	l.AppendCutoff()
	l.AppendNext(l.CertifyModel(DeriveModel(round)))
}

// AppendUpgrade commits an upgrade to the next protocol version and the support of five validators.
// It takes effect when the next round opens.
func (l *Ledger) AppendUpgrade() {
	l.AppendNext(l.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: l.Chain.GetSnapshot().State.Version + 1}}))
	for depotIndex := range uint8(testcommittee.Quorum) {
		l.AppendNext(l.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}}))
	}
}
