package testchain

import "github.com/ciderlane/fedledger/protocol"

// CertifyScores returns an update with score from each sampled unit.
func (l *Ledger) CertifyScores(score protocol.Score) []protocol.Entry {
	entries := l.CertifyUpdates(len(l.Chain.GetSnapshot().Sample))
	for index, entry := range entries {
		entries[index] = l.AddScore(entry, score)
	}
	return entries
}

// AddScore returns the update of entry with score, signed again by its unit and holders.
func (l *Ledger) AddScore(entry protocol.Entry, score protocol.Score) protocol.Entry {
	envelope := entry.Update.Envelope.Envelope
	envelope.Score = score
	signed := protocol.SignEnvelope(l.Network.ID, l.privateKeys[envelope.Unit], envelope)
	return l.CertifyEnvelope(signed, entry.Update.SquaredNorms, entry.Update.Attestations.Signers)
}

// AppendScoredRound is AppendRound with the updates of CertifyScores.
func (l *Ledger) AppendScoredRound(score protocol.Score) {
	round := l.AppendNext(l.CertifyScores(score)...).Snapshot.State.Round.Number
	l.AppendCutoff()
	l.AppendNext(l.CertifyModel(DeriveModel(round)))
}
