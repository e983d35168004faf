package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func requireCommittee(t *testing.T, ledger *testchain.Ledger, expected protocol.Committee) {
	t.Helper()
	snapshot := ledger.Chain.GetSnapshot()
	testutil.RequireEqual(t, "validators", snapshot.GetCommittee(), expected)
	testutil.RequireEqual(t, "roster", snapshot.Roster.GetCommittee(), expected)
}

func appendSupports(ledger *testchain.Ledger, depotIndexes ...int) {
	for _, depotIndex := range depotIndexes {
		ledger.AppendNext(ledger.SignDepotChangeSupport(depotIndex))
	}
}

// requireRestorable restores the chain at every opening, and verifies all later blocks with it.
func requireRestorable(t *testing.T, ledger *testchain.Ledger) {
	t.Helper()
	for height, result := range ledger.Results {
		if !result.HasOpenedRound {
			continue
		}
		restored := testutil.RequireValue(chain.Restore(ledger.Network, &result.Block.Header, ledger.GetObject))
		for _, block := range ledger.Blocks[height+1:] {
			restored.Commit(testutil.RequireValue(restored.Verify(&block.Block, chain.TrustEntrySignatures)))
		}
	}
}

func TestAdditionAwaitsTheJoiningValidatorAndTheNewQuorum(t *testing.T) {
	for _, supporters := range [][]int{{0, 1, 2, 3, 4}, {0, 1, 4, 2}} {
		ledger := newLedgerWithDepots(4)
		ledger.AppendNext(ledger.SignDepotAddition("added"))
		for index := range supporters {
			ledger.AppendRound(2)
			requireCommittee(t, ledger, 0b1111)
			appendSupports(ledger, supporters[:index+1]...)
		}
		requireCommittee(t, ledger, 0b1111)
		lastRound := getRound(ledger).Number
		ledger.AppendRound(2)
		requireCommittee(t, ledger, 0b11111)
		testutil.RequireEqual(t, "change round", ledger.Chain.GetSnapshot().GetPlacement().ChangeRound, lastRound)
		requireRestorable(t, ledger)
	}
}

func TestRemovalCountsNoSupportOfALeavingOrReplacedValidator(t *testing.T) {
	ledger := newLedgerWithDepots(7)
	ledger.AppendNext(ledger.SignDepotRemoval("depot-2"))
	appendSupports(ledger, 0, 1, 2, 3, 4)
	ledger.AppendRound(2)
	appendSupports(ledger, 0, 1, 3, 4, 5)
	ledger.AppendNext(ledger.SignDepotReplacement(0, "replacement"))
	ledger.AppendRound(2)
	requireCommittee(t, ledger, 0b1111111)
	appendSupports(ledger, 0, 1, 3, 4, 5)
	ledger.AppendRound(2)
	requireCommittee(t, ledger, 0b1111011)
	testutil.RequireEqual(t, "write_quorum", ledger.Chain.GetSnapshot().Config.Parameters.WriteQuorum, 3)

	ledger.AppendDepotChange(ledger.SignDepotAddition("added"))
	ledger.AppendRound(2)
	testutil.RequireEqual(t, "name in the reused slot", ledger.Chain.GetSnapshot().Roster[2].Name, "added")
	testutil.RequireEqual(t, "write_quorum", ledger.Chain.GetSnapshot().Config.Parameters.WriteQuorum, 5)
}

func TestSupportForADepotChangeExpiresWithItsRound(t *testing.T) {
	ledger := newLedgerWithDepots(7)
	ledger.AppendNext(ledger.SignDepotRemoval("depot-6"))
	for _, supporters := range [][]int{{0, 1, 2, 3}, {4}, {1, 2, 3, 4}} {
		appendSupports(ledger, supporters...)
		ledger.AppendRound(2)
		requireCommittee(t, ledger, 0b1111111)
	}
	appendSupports(ledger, 1, 2, 3, 4, 5)
	ledger.AppendRound(2)
	requireCommittee(t, ledger, 0b111111)
	requireRestorable(t, ledger)
}

func TestInvalidDepotChangesAreRefused(t *testing.T) {
	remove := func(name string) protocol.Action {
		return protocol.Action{RemoveDepot: &protocol.RemoveDepot{Name: name}}
	}
	ledger := newLedgerWithDepots(7)
	repeatedKey, weakKey := ledger.DeriveDepot("a"), ledger.DeriveDepot("b")
	repeatedKey.StoreKey, weakKey.StoreKey = ledger.Chain.GetSnapshot().Roster[0].OperatorKey, protocol.PublicKey{1}
	for _, action := range []protocol.Action{
		remove("depot-0"), remove("unknown"), remove(""), {AddDepot: &protocol.Depot{}}, {AddDepot: &repeatedKey},
		{AddDepot: &weakKey}, {AddDepot: new(ledger.DeriveDepot("depot-3"))},
	} {
		requireEntryCode(t, ledger, ledger.SignProposal(action), protocol.CodeInvalidValue)
	}
	ledger.AppendNext(ledger.SignDepotAddition("added"))
	requireEntryCode(t, ledger, ledger.SignDepotAddition("second"), protocol.CodeProposalOutOfOrder)
	requireEntryCode(t, ledger, ledger.SignDepotRemoval("depot-0"), protocol.CodeProposalOutOfOrder)
	requireEntryCode(t, ledger, ledger.SignDepotReplacement(0, "added"), protocol.CodeInvalidValue)
	forged := ledger.SignDepotChangeSupport(0)
	forged.Proposal.Proposal.Action.SupportDepotChange.DepotIndex = 7
	ledger.RenewSignatures(&forged)
	requireEntryCode(t, ledger, forged, protocol.CodeForbidden)

	ledger = newLedgerWithDepots(8)
	requireEntryCode(t, ledger, ledger.SignProposal(remove("depot-0")), "")
	ledger = newLedgerWithDepots(protocol.MinDepotCount)
	requireEntryCode(t, ledger, ledger.SignDepotRemoval("depot-0"), protocol.CodeInvalidValue)
	ledger = newLedgerWithDepots(protocol.MaxDepotCount)
	requireEntryCode(t, ledger, ledger.SignDepotAddition("added"), protocol.CodeInvalidValue)
	ledger = testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version4}))
	ledger.AppendNext()
	requireEntryCode(t, ledger, ledger.SignDepotAddition("added"), protocol.CodeUnsupportedVersion)
	requireEntryCode(t, ledger, ledger.SignDepotRemoval("depot-0"), protocol.CodeUnsupportedVersion)
}

func TestInverseProposalCancelsAPendingChange(t *testing.T) {
	ledger := newLedgerWithDepots(5)
	ledger.AppendDepotChange(ledger.SignDepotAddition("added"))
	ledger.AppendNext(ledger.SignDepotRemoval("added"))
	ledger.AppendNext(ledger.SignDepotRemoval("depot-1"))
	staleSupport := ledger.SignDepotChangeSupport(0)
	requireEntryCode(t, ledger, ledger.SignDepotAddition("depot-1"), protocol.CodeProposalOutOfOrder)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{AddDepot: new(ledger.Chain.GetSnapshot().Roster[1])}))
	ledger.AppendRound(2)
	requireCommittee(t, ledger, 0b11111)
	ledger.AppendNext(ledger.SignDepotRemoval("depot-2"))
	requireEntryCode(t, ledger, staleSupport, protocol.CodeProposalReplayed)
}

func TestOverdueTaskPostponesADepotChange(t *testing.T) {
	ledger := newLedgerWithDepots(7)
	deadline := ledger.AppendAwaitedRound()
	ledger.AppendDepotChange(ledger.SignDepotRemoval("depot-0"))
	ledger.Append(deadline)
	requireCommittee(t, ledger, 0b1111111)
	other := ledger.SelectTask("other")
	appendSupports(ledger, 1, 2, 3, 4, 5)
	ledger.AppendNext(ledger.CertifyModel(testchain.DeriveModel(1)))
	ledger.AppendCutoff()
	requireCommittee(t, ledger, 0b1111110)
	for _, task := range []*testchain.Ledger{ledger, other} {
		testutil.RequireEqual(t, "write_quorum", task.GetView().Config.Parameters.WriteQuorum, 3)
	}

	// An ended task keeps a write_quorum that is below f + 1 of ten depots.
	ledger.AppendNext(other.SignTaskStatus(protocol.TaskRemoved))
	for index := range 4 {
		ledger.AppendCutoff()
		ledger.AppendDepotChange(ledger.SignDepotAddition(fmt.Sprint("added-", index)))
	}
	ledger.AppendRound(2)
	requireCommittee(t, ledger, protocol.NewCommittee(10))
	requireRestorable(t, ledger)
}

func TestTasksThatChangeWithTheCommitteeGetItsWriteQuorum(t *testing.T) {
	ledger := newLedgerWithDepots(7)
	parameters := ledger.GetView().Config.Parameters
	parameters.SampleSize = 2
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	ledger.AppendNext(ledger.SignAddTask("paused", protocol.AddTask{Config: *testchain.NewConfig(2)}))
	ledger.AppendCutoff()
	ledger.AppendNext(ledger.SelectTask("paused").SignTaskStatus(protocol.TaskPaused))
	ledger.AppendNext(ledger.SignAddTask("added", protocol.AddTask{Config: *testchain.NewConfig(2)}))
	ledger.AppendDepotChange(ledger.SignDepotRemoval("depot-0"))
	later := parameters
	later.ReplayWindow++
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &later}))
	for _, view := range ledger.AppendCutoff().Snapshot.ListTasks() {
		testutil.RequireEqual(t, "write_quorum of "+view.State.Task.String(), view.Config.Parameters.WriteQuorum, 3)
	}
	ledger.AppendRound(2)
	requireRestorable(t, ledger)
}

// A restored roster has decoded vacant slots, which must have the encoding of the zero Depot.
func TestRandomDepotChangesAreRestorable(t *testing.T) {
	for seed := range uint64(4) {
		random, ledger := rand.New(rand.NewPCG(seed, 0)), newLedgerWithDepots(4+3*int(seed))
		for step := range 14 {
			snapshot := ledger.Chain.GetSnapshot()
			members := slices.Collect(snapshot.GetCommittee().All())
			if len(members) == protocol.MinDepotCount || len(members) < protocol.MaxDepotCount && random.IntN(5) < 2 {
				ledger.AppendDepotChange(ledger.SignDepotAddition(fmt.Sprint("added-", step)))
			} else {
				ledger.AppendDepotChange(ledger.SignDepotRemoval(snapshot.Roster[members[random.IntN(len(members))]].Name))
			}
			ledger.AppendRound(2)
			changed := ledger.Chain.GetSnapshot()
			testutil.RequireEqual(t, "changed slots", protocol.DepotSet(changed.GetCommittee()^snapshot.GetCommittee()).Len(), 1)
			testutil.RequireEqual(t, "demoted depots", changed.State.DemotedDepots, 0)
			testchain.RequireCode(t, ledger.Blocks[changed.Header.Height].VerifyCertificate(ledger.Network.ID,
				&snapshot.Validators.Keys), "")
		}
		requireRestorable(t, ledger)
	}
}

func TestTenureThatStartsWithAChangeOfDepotsResetsWindowsForTheNewCommittee(t *testing.T) {
	ledger := newLedgerWithDepots(6)
	ledger.AppendRound(2)
	setTenure(ledger, 4)
	ledger.AppendDepotChange(ledger.SignDepotAddition("added"))
	ledger.AppendRound(2)
	requireCommittee(t, ledger, protocol.DefaultCommittee)
	// It starts at f + 2, and the opening itself takes one.
	testutil.RequireEqual(t, "window_resets", ledger.Chain.GetSnapshot().State.WindowResets, 3)
}
