package testchain

import "github.com/ciderlane/fedledger/protocol"

// CertifyScores returns an update with score from each sampled unit.
func (l *Ledger) CertifyScores(score protocol.Score) []protocol.Entry {
	entries := l.CertifyUpdates(len(l.Chain.GetSnapshot().Sample))
	for index, entry := range entries {
		envelope := entry.Update.Envelope.Envelope
		envelope.Score = score
		entries[index] = l.CertifyEnvelope(protocol.SignEnvelope(l.Network.ID, l.privateKeys[envelope.Unit], envelope), entry.Update.SquaredNorms, FirstQuorum)
	}
	return entries
}

// AppendScoredRound is AppendRound with the updates of CertifyScores.
func (l *Ledger) AppendScoredRound(score protocol.Score) {
	round := l.AppendNext(l.CertifyScores(score)...).Snapshot.State.Round.Number
	l.AppendCutoff()
	l.AppendNext(l.CertifyModel(DeriveModel(round)))
}
