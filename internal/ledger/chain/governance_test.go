package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func signRetention(ledger *testchain.Ledger, rounds uint64) protocol.Entry {
	return ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: rounds, ModelRounds: rounds}})
}

func TestProposalNeedsFiveFreshOperatorSignatures(t *testing.T) {
	ledger := openLedger(8, nil)
	ledger.AppendCutoff()
	committed := signRetention(ledger, 9)
	ledger.AppendNext(committed)
	requireEntryCode(t, ledger, committed, protocol.CodeProposalReplayed)
	signAgain := func(s *protocol.SignedProposal) {
		s.Signatures = nil
		for _, key := range ledger.OperatorKeys {
			s.AddSignature(ledger.Network.ID, key)
		}
	}
	for expected, modify := range map[protocol.ErrorCode]func(*protocol.SignedProposal){
		"":                              signAgain,
		protocol.CodeNoQuorum:           func(s *protocol.SignedProposal) { s.Signatures = s.Signatures[:4] },
		protocol.CodeMalformed:          func(s *protocol.SignedProposal) { s.Signatures[1] = s.Signatures[0] },
		protocol.CodeForbidden:          func(s *protocol.SignedProposal) { s.AddSignature(ledger.Network.ID, ledger.ValidatorKeys[0]) },
		protocol.CodeInvalidSignature:   func(s *protocol.SignedProposal) { s.Proposal.Action.SetRetention.BlobRounds++ },
		protocol.CodeProposalExpired:    func(s *protocol.SignedProposal) { s.Proposal.ExpiryRound = 1; signAgain(s) },
		protocol.CodeProposalOutOfOrder: func(s *protocol.SignedProposal) { s.Proposal.Sequence++; signAgain(s) },
	} {
		entry := signRetention(ledger, 5)
		modify(entry.Proposal)
		requireEntryCode(t, ledger, entry, expected)
	}
}

func TestMembershipChangesAtNextRound(t *testing.T) {
	ledger := openLedger(8, nil)
	newKey, revokedKey := testchain.DeriveKey("new", 0), ledger.UnitKeys[0]
	certify := func(key *protocol.PrivateKey) protocol.Entry {
		return ledger.CertifyUpdate(key, protocol.Hash{}, []uint64{1}, testchain.FirstQuorum)
	}
	enroll := protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: newKey.GetPublicKey(), Name: "new"}}}}
	ledger.AppendNext(ledger.SignProposal(enroll))
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{revokedKey.GetPublicKey()}}}))
	requireEntryCode(t, ledger, certify(newKey), protocol.CodeUnknownUnit)
	requireEntryCode(t, ledger, certify(revokedKey), "")
	ledger.AppendCutoff()
	requireEntryCode(t, ledger, certify(newKey), protocol.CodeNotSampled)
	requireEntryCode(t, ledger, certify(revokedKey), protocol.CodeRevokedUnit)
	ledger.AppendCutoff()
	requireEntryCode(t, ledger, certify(newKey), "")
}

func TestDelegateSwapsWithinItsDailyLimit(t *testing.T) {
	ledger := openLedger(8, nil)
	delegate := testchain.DeriveKey("delegate", 0)
	ledger.AddKeys(delegate)
	swap := func(oldIndex int, newKey protocol.PublicKey) protocol.Entry {
		return ledger.SignProposal(protocol.Action{SwapUnit: &protocol.SwapUnit{
			Delegate: delegate.GetPublicKey(), OldKey: ledger.UnitKeys[oldIndex].GetPublicKey(), NewKey: newKey,
		}})
	}
	setLimit := func(swapsPerDay uint32) {
		ledger.AppendNext(ledger.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegate.GetPublicKey(), SwapsPerDay: swapsPerDay}}))
		ledger.AppendCutoff()
	}
	setLimit(1)
	ledger.AppendNext(swap(3, testchain.DeriveKey("spare", 1).GetPublicKey()))
	requireEntryCode(t, ledger, swap(4, testchain.DeriveKey("spare", 2).GetPublicKey()), protocol.CodeRateLimited)
	snapshot := ledger.Append(getRound(ledger).Deadline + 24*3600*1000).Snapshot
	unit, _ := snapshot.FindNextUnit(testchain.DeriveKey("spare", 1).GetPublicKey())
	testutil.RequireEqual(t, "stop name", unit.Name, "stop-3")
	requireEntryCode(t, ledger, swap(4, ledger.UnitKeys[3].GetPublicKey()), protocol.CodeInvalidValue)
	pending := swap(4, testchain.DeriveKey("spare", 2).GetPublicKey())
	requireEntryCode(t, ledger, pending, "")
	setLimit(0)
	requireEntryCode(t, ledger, pending, protocol.CodeForbidden)
}

func TestOutgoingOperatorCannotRedirectReplacement(t *testing.T) {
	ledger := openLedger(8, nil)
	endpoints := protocol.Endpoints{ValidatorAddress: "moved.invalid:1", Stores: []protocol.Store{{Name: "a", Address: "moved.invalid:2"}}}
	ledger.AppendNext(ledger.SignDepotReplacement(0, "first"))
	ledger.AppendNext(ledger.SignDepotReplacement(1, "second"))
	requireEntryCode(t, ledger, ledger.SignDepotReplacement(2, "third"), protocol.CodeRateLimited)
	for _, depotIndex := range []uint8{0, 5} {
		result := ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: depotIndex, Endpoints: endpoints}}))
		testutil.RequireEqual(t, "endpoints at commit", result.Snapshot.Roster[depotIndex].Endpoints, endpoints)
	}
	snapshot := ledger.AppendCutoff().Snapshot
	testutil.RequireEqual(t, "addresses", []string{snapshot.Roster[0].Endpoints.ValidatorAddress, snapshot.Roster[5].Endpoints.ValidatorAddress},
		[]string{"first.invalid:7700", "moved.invalid:1"})
	testutil.RequireEqual(t, "epoch", snapshot.Header.Epoch, uint64(1))
}

func TestExpiryIsPermanentAndLimitsRollback(t *testing.T) {
	ledger := openLedger(8, nil)
	for range 5 {
		ledger.AppendRound(3)
	}
	testutil.RequireEqual(t, "first retained round", ledger.AppendNext(signRetention(ledger, 2)).Snapshot.State.BlobsRetainedFrom, uint64(4))
	testutil.RequireEqual(t, "first retained round", ledger.AppendNext(signRetention(ledger, 100)).Snapshot.State.BlobsRetainedFrom, uint64(4))
	model, schema := protocol.ModelHashes{Model: protocol.Hash{7}}, protocol.HashValue(&ledger.Network.Genesis.Config.Schema)
	rollBack := func(round uint64, schema protocol.Hash) protocol.Entry {
		return ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: round, Model: model, Schema: schema}})
	}
	requireEntryCode(t, ledger, rollBack(3, schema), protocol.CodeExpired)
	requireEntryCode(t, ledger, rollBack(6, schema), protocol.CodeInvalidValue)
	requireEntryCode(t, ledger, rollBack(4, protocol.Hash{}), protocol.CodeInvalidValue)
	ledger.AppendNext(rollBack(4, schema))
	testutil.RequireEqual(t, "base model", ledger.AppendCutoff().Snapshot.State.Round.BaseModel, model)
}

func TestAbandonmentEndsRoundInEitherPhase(t *testing.T) {
	for _, isAggregating := range []bool{false, true} {
		ledger := openLedger(8, nil)
		ledger.AppendNext(ledger.CertifyUpdates(3)...)
		if isAggregating {
			ledger.AppendCutoff()
		}
		summary := ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}})).Summaries[0]
		testutil.RequireEqual(t, "summary", []any{summary.Reason, summary.CommittedCount, getRound(ledger).Number}, []any{protocol.ReasonAbandoned, uint32(3), uint64(2)})
	}
}
