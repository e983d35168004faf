package chain_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// signAhead returns a proposal that follows precedingCount uncommitted ones.
func signAhead(ledger *testchain.Ledger, precedingCount uint64, action protocol.Action) protocol.Entry {
	signed := &protocol.SignedProposal{Proposal: ledger.SignProposal(action).Proposal.Proposal}
	signed.Proposal.Sequence += precedingCount
	for _, key := range ledger.OperatorKeys {
		signed.AddSignature(ledger.Network.ID, key)
	}
	return protocol.Entry{Proposal: signed}
}

func TestSequencedProposalsKeepEarlierChanges(t *testing.T) {
	ledger := openLedger(8, nil)
	expected := ledger.Chain.GetSnapshot().Config.Parameters
	var entries []protocol.Entry
	for index, modify := range []func(*protocol.Parameters){
		func(p *protocol.Parameters) { p.MinUpdates = 7 },
		func(p *protocol.Parameters) { p.Momentum = protocol.NewFloat32(0.5) },
		func(p *protocol.Parameters) { p.L2Bounds = []protocol.Float32{protocol.NewFloat32(2)} },
		func(p *protocol.Parameters) { p.Momentum = 0 },
	} {
		parameters := ledger.Chain.GetSnapshot().Config.Parameters
		modify(&parameters)
		modify(&expected)
		entries = append(entries, signAhead(ledger, uint64(index), protocol.Action{ChangeParameters: &parameters}))
	}
	ledger.AppendNext(entries...)
	if actual := ledger.AppendCutoff().Snapshot.Config.Parameters; protocol.HashValue(&actual) != protocol.HashValue(&expected) {
		t.Errorf("parameters are %+v, expected %+v", actual, expected)
	}
}

func TestBoundsBelongToTheirSchema(t *testing.T) {
	base, current, replacement := testchain.NewConfig(8), testchain.NewConfig(8), testchain.NewConfig(8)
	current.Parameters.MinUpdates, current.Parameters.L2Bounds[0] = 7, protocol.NewFloat32(2)
	replacement.Schema.Tensors[0].Name = "other"
	proposal := protocol.Proposal{Version: 2, Action: protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *replacement}}}
	proposal.SetBase(base)
	merged, err := proposal.MergeConfig(current)
	if err != nil || merged.Parameters.MinUpdates != 7 || !slices.Equal(merged.Parameters.L2Bounds, replacement.Parameters.L2Bounds) {
		t.Errorf("result is %+v, %v, expected min_updates 7 and the bounds of the replacement", merged.Parameters, err)
	}
	proposal.Action = protocol.Action{ChangeParameters: &current.Parameters}
	_, err = proposal.MergeConfig(replacement)
	testchain.RequireCode(t, err, protocol.CodeInvalidValue)
}

func TestSwapCannotInvalidateSignedBatches(t *testing.T) {
	ledger, delegateKey := openLedger(8, nil), testchain.DeriveKey("delegate", 0)
	ledger.AddKeys(delegateKey)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 1}}))
	ledger.AppendCutoff()
	revokedKeys := []protocol.PublicKey{ledger.UnitKeys[0].GetPublicKey(), ledger.UnitKeys[1].GetPublicKey()}
	enrolled := protocol.Unit{Key: testchain.DeriveKey("new", 0).GetPublicKey(), Name: "new"}
	revocation := signAhead(ledger, 0, protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: revokedKeys}})
	enrollment := signAhead(ledger, 1, protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{enrolled}}})
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SwapUnit: &protocol.SwapUnit{
		Delegate: delegateKey.GetPublicKey(), OldKey: revokedKeys[0], NewKey: enrolled.Key,
	}}))
	ledger.AppendNext(revocation, enrollment)
	units := ledger.AppendCutoff().Snapshot.Units
	if actual, err := units.FindUnit(enrolled.Key); actual != enrolled || err != nil || len(units.Active) != 7 || len(units.Revoked) != 2 {
		t.Errorf("registry is %+v, expected 7 active units with %v, and 2 revoked ones", units, enrolled)
	}
}
