package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelIsInstalledOnlyIfFiveDepotsAttestIt(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	snapshot := ledger.AppendNext().Snapshot
	for _, action := range []protocol.Action{
		{ReplaceModel: &protocol.ReplaceModel{Config: *snapshot.Config, Model: testchain.DeriveModel(9)}},
		{RollBackModel: &protocol.RollBack{Model: snapshot.State.Round.BaseModel, Schema: protocol.HashValue(&snapshot.Config.Schema)}},
	} {
		entry := ledger.SignProposal(action)
		valid, other := entry.Proposal.Attestations, entry.Proposal.Proposal
		other.ExpiryRound--
		message := entry.Proposal.Proposal.BuildStagingMessage(snapshot.NetworkID)
		for attestations, expected := range map[*protocol.MultiSignature]protocol.ErrorCode{
			nil: protocol.CodeNoQuorum,
			new(testchain.SignMessage(ledger.StoreKeys, 0b1111, message)):                                                      protocol.CodeNoQuorum,
			new(testchain.SignMessage(ledger.ValidatorKeys, testchain.FirstQuorum, message)):                                   protocol.CodeInvalidSignature,
			new(testchain.SignMessage(ledger.StoreKeys, testchain.FirstQuorum, other.BuildStagingMessage(snapshot.NetworkID))): protocol.CodeInvalidSignature,
			valid: "",
		} {
			entry.Proposal.Attestations = attestations
			testchain.RequireCode(t, ledger.Chain.CheckEntry(&entry, snapshot.Header.Time+1), expected)
		}
		unrelated := ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{}})
		unrelated.Proposal.Attestations = valid
		testchain.RequireCode(t, ledger.Chain.CheckEntry(&unrelated, snapshot.Header.Time+1), protocol.CodeInvalidValue)
	}
}
