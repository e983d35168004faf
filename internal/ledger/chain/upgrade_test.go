package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func openVersion1Ledger() *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1}))
	ledger.AppendNext()
	return ledger
}

func signUpgrade(ledger *testchain.Ledger, version uint64) protocol.Entry {
	return ledger.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: version}})
}

func signSupport(ledger *testchain.Ledger, depotIndex uint8) protocol.Entry {
	return ledger.SignProposal(protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: depotIndex}})
}

func appendSupport(ledger *testchain.Ledger, depotIndexes ...uint8) {
	for _, depotIndex := range depotIndexes {
		ledger.AppendNext(signSupport(ledger, depotIndex))
	}
}

func requireVersion(t *testing.T, ledger *testchain.Ledger, expected uint64) {
	t.Helper()
	if snapshot := ledger.Chain.GetSnapshot(); snapshot.State.Version != expected || snapshot.Header.Version != expected {
		t.Fatalf("state has version %d and header %d, expected %d", snapshot.State.Version, snapshot.Header.Version, expected)
	}
}

func TestUpgradeNeedsFiveValidatorsAndAnOpening(t *testing.T) {
	ledger := openVersion1Ledger()
	requireEntryCode(t, ledger, signUpgrade(ledger, 1), protocol.CodeInvalidValue)
	requireEntryCode(t, ledger, signUpgrade(ledger, 3), protocol.CodeInvalidValue)
	ledger.AppendNext(signUpgrade(ledger, 2))
	repeated := signSupport(ledger, 0)
	appendSupport(ledger, 0, 1, 2, 3)
	requireEntryCode(t, ledger, repeated, protocol.CodeProposalReplayed)
	repeated.Proposal.Proposal.Action.SupportUpgrade = &protocol.SupportUpgrade{DepotIndex: 4}
	requireEntryCode(t, ledger, repeated, protocol.CodeForbidden)
	ledger.AppendRound(2)
	appendSupport(ledger, 6)
	requireVersion(t, ledger, 1)
	ledger.AppendRound(2)
	requireVersion(t, ledger, 2)
	if version := ledger.Results[len(ledger.Results)-1].Summaries[0].Version; version != 1 {
		t.Errorf("summary of the last round before the upgrade has version %d, expected 1", version)
	}
	ledger.AppendRound(2)

	for height, result := range ledger.Results {
		if !result.HasOpenedRound {
			continue
		}
		restored := testutil.RequireValue(chain.Restore(ledger.Network, &result.Block.Header, ledger.GetObject))
		for _, block := range ledger.Blocks[height+1:] {
			decoded := testutil.RequireValue(protocol.Decode[protocol.CommittedBlock](protocol.Encode(block)))
			restored.Commit(testutil.RequireValue(restored.VerifyCommitted(decoded, chain.VerifyEntrySignatures)))
		}
	}
}

func TestSupportEndsWithTheValidatorKeyOrACancellation(t *testing.T) {
	ledger := openVersion1Ledger()
	ledger.AppendNext(signUpgrade(ledger, 2))
	earlierSupport := signSupport(ledger, 5)
	appendSupport(ledger, 0, 1, 2, 3, 4)
	ledger.AppendNext(ledger.SignDepotReplacement(4, "successor"))
	ledger.AppendCutoff()
	requireVersion(t, ledger, 1)
	appendSupport(ledger, 4)
	ledger.AppendNext(signUpgrade(ledger, 1))
	ledger.AppendCutoff()
	requireVersion(t, ledger, 1)
	ledger.AppendNext(signUpgrade(ledger, 2))
	requireEntryCode(t, ledger, earlierSupport, protocol.CodeProposalReplayed)
}

func TestProposalsFollowTheVersionInForce(t *testing.T) {
	ledger := openVersion1Ledger()
	config := ledger.Chain.GetSnapshot().Config
	withoutBase := ledger.SignProposal(protocol.Action{ChangeParameters: &config.Parameters}).Proposal.Proposal
	signAgain := func(proposal protocol.Proposal) protocol.Entry {
		proposal.Sequence = ledger.Chain.GetSnapshot().Governance.Sequence + 1
		signed := &protocol.SignedProposal{Proposal: proposal}
		for _, key := range ledger.OperatorKeys {
			signed.AddSignature(ledger.Network.ID, key)
		}
		return protocol.Entry{Proposal: signed}
	}
	withBase := withoutBase
	withBase.Version = 2
	withBase.SetBase(config)
	requireEntryCode(t, ledger, signAgain(withBase), protocol.CodeUnsupportedVersion)
	withBase.Version = 1
	requireEntryCode(t, ledger, signAgain(withBase), protocol.CodeUnsupportedVersion)

	ledger.AppendNext(signUpgrade(ledger, 2))
	appendSupport(ledger, 0, 1, 2, 3, 4)
	ledger.AppendCutoff()
	requireEntryCode(t, ledger, signAgain(withoutBase), protocol.CodeInvalidValue)
	withBase.Version = 2
	requireEntryCode(t, ledger, signAgain(withBase), "")
}

func TestKeyThatAnyoneCanSignForHasNoAuthorityInVersion2(t *testing.T) {
	identity, nonPoint := protocol.PublicKey{1}, protocol.PublicKey{2}
	ledger := openVersion1Ledger()
	parameters := ledger.Chain.GetSnapshot().Config.Parameters
	parameters.SampleSize++
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	enrollment := protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: identity, Name: "weak"}}}}
	ledger.AppendNext(ledger.SignProposal(enrollment))
	requireEntryCode(t, ledger, ledger.SignProposal(enrollment), protocol.CodeInvalidValue)
	ledger.AppendNext(signUpgrade(ledger, 2))
	appendSupport(ledger, 0, 1, 2, 3, 4)
	snapshot := ledger.AppendCutoff().Snapshot
	err := snapshot.CheckEnvelope(&protocol.Envelope{Round: snapshot.State.Round.Number, Unit: identity})
	testchain.RequireCode(t, err, protocol.CodeInvalidValue)

	orderEight := testutil.RequireValue(protocol.ParsePublicKey("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	nonCanonical := testutil.RequireValue(protocol.ParsePublicKey("f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"))
	for _, key := range []protocol.PublicKey{identity, nonPoint, orderEight, nonCanonical} {
		depot := snapshot.Roster[0]
		depot.StoreKey = key
		for _, action := range []protocol.Action{
			{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: key, Name: "weak"}}}},
			{SetDelegate: &protocol.SetDelegate{Key: key, SwapsPerDay: 1}},
			{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}},
		} {
			requireEntryCode(t, ledger, ledger.SignProposal(action), protocol.CodeInvalidValue)
		}
	}
	requireEntryCode(t, ledger, ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{identity}}}), "")
}

func TestOnlyVersion1RefusesARepeatedEnrollmentOrRevocation(t *testing.T) {
	ledger := openVersion1Ledger()
	enroll := protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: ledger.UnitKeys[0].GetPublicKey(), Name: "again"}}}}
	revoke := protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{ledger.UnitKeys[1].GetPublicKey()}}}
	ledger.AppendNext(ledger.SignProposal(revoke))
	requireEntryCode(t, ledger, ledger.SignProposal(enroll), protocol.CodeInvalidValue)
	requireEntryCode(t, ledger, ledger.SignProposal(revoke), protocol.CodeRevokedUnit)
	ledger.AppendNext(signUpgrade(ledger, 2))
	appendSupport(ledger, 0, 1, 2, 3, 4)
	ledger.AppendCutoff()
	requireEntryCode(t, ledger, ledger.SignProposal(enroll), "")
	requireEntryCode(t, ledger, ledger.SignProposal(revoke), "")
}

func TestUpgradeToVersion3KeepsTheConfiguration(t *testing.T) {
	config := testchain.NewConfig(8)
	config.Parameters.MinBoundRatio, config.Parameters.CoordinateLimit = protocol.NewFloat32(1), protocol.NewFloat32(8)
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version2, Config: config}))
	ledger.AppendNext()
	ledger.AppendUpgrade()
	state := ledger.AppendCutoff().Snapshot.State
	testutil.RequireEqual(t, "version", state.Version, protocol.Version3)
	testutil.RequireEqual(t, "config", state.Config, protocol.HashValue(config))
}
