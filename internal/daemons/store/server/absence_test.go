package server

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// appendRandomRound closes the open round with random updates, and finishes it unless isLast. Any block may be late.
func (f *ledgerFixture) appendRandomRound(random *rand.Rand, isLast bool) {
	snapshot := f.Chain.GetSnapshot()
	current := snapshot.State.Round
	entries := f.CertifyUpdates(len(snapshot.Sample))
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	f.AppendNext(entries[:random.IntN(len(entries)+1)]...)
	drawDelay := func() protocol.Timestamp {
		return protocol.Timestamp(random.IntN(2)*3) * protocol.Timestamp(snapshot.Config.Parameters.RoundPeriod)
	}
	if random.IntN(4) == 0 {
		f.AppendNext(f.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: current.Number}}))
	} else if cutoff := f.Append(current.Deadline + drawDelay()); !cutoff.HasOpenedRound && !isLast {
		f.Append(cutoff.Block.Header.Time+1+drawDelay(), f.CertifyModel(testchain.DeriveModel(current.Number)))
	}
}

// A store proves each absence, and no proof that it serves verifies for any saved update or open round.
func TestProofsOfAbsenceAreCompleteAndSound(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			const roundCount = 8
			f, random := newLedgerFixtureWithOptions(t, testchain.Options{Version: protocol.Version3}), rand.New(rand.NewPCG(seed, 0))
			f.AppendUpgrade()
			for index := range roundCount {
				f.appendRandomRound(random, index == roundCount-1)
			}
			f.size = f.PublishTo(f.ledger)
			head := f.GetHead(f.size)
			openRound := head.Last.State.Round.Number + 1
			if head.Last.State.Round.Phase == protocol.PhaseOpen {
				openRound--
			}
			undeniable := map[[2]uint64]bool{} // It holds the pairs of round and unit index that no proof may deny.
			var proofs []*protocol.AbsenceProof
			for unitIndex, key := range f.UnitKeys {
				undeniable[[2]uint64{openRound, uint64(unitIndex)}] = true
				for round := range openRound {
					body := f.sendRequest(http.MethodGet, httpapi.FormatReceiptPath(round, key.GetPublicKey()), nil).Body.Bytes()
					response := testutil.RequireValue(protocol.Decode[httpapi.ReceiptResponse](body))
					if response.Receipt != nil {
						undeniable[[2]uint64{round, uint64(unitIndex)}] = true
						continue
					}
					isProven := testutil.RequireValue(checkpoint.VerifyAbsence(response.Absence, round, key.GetPublicKey(), head.Checkpoint.Checkpoint))
					closing := f.GetAbsenceProof(round, key.GetPublicKey(), f.size).Closing
					testutil.RequireEqual(t, "proven", isProven, round == 0 || closing.State.Version == protocol.Version4)
					proofs = append(proofs, response.Absence)
				}
			}
			for pair := range undeniable {
				round, unit := pair[0], f.UnitKeys[pair[1]].GetPublicKey()
				for _, proof := range proofs {
					isProven, err := checkpoint.VerifyAbsence(proof, round, unit, head.Checkpoint.Checkpoint)
					if isProven || err == nil && round > 3 { // Round 3 is the last of version 3.
						t.Fatalf("seed %d: the block at height %d denies unit %d in round %d", seed, proof.Closing.Header.Height, pair[1], round)
					}
				}
			}
		})
	}
}
