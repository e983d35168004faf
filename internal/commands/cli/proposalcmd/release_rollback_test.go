package proposalcmd

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func commitRollback(history *testhistory.History, round uint64, summary *protocol.Summary) {
	schema := history.Network.Genesis.Config.Schema.HashWithoutEncodings()
	history.AppendNext(history.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: round, Model: summary.Model, Schema: schema}}))
}

func TestCorrectedRollbackIsDescribedByItsEffect(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		history := testhistory.New(testchain.Options{Version: protocol.Version3, UnitCount: 4, Config: testchain.NewConfig(4)})
		history.AppendRounds(13) // Round 8 is released.
		commitRollback(history, 2, &history.Summaries[1])
		f := clitest.ServeHistory(t, history)
		f.RunReader(t, cmdutil.ExitSuccess, "stops still get the model of round 2", "proposal", "create", "rollback", "10", "--output", "first.json")
		f.RunReader(t, cmdutil.ExitSuccess, "also commit force-release 8", "proposal", "create", "rollback", "5", "--output", "second.json")
		f.RunReader(t, cmdutil.ExitSuccess, "stops also return to this model", "proposal", "create", "rollback", "1", "--output", "third.json")

		released := history.Chain.GetSnapshot().State.Release.Released
		history.AppendNext(history.SignProposal(protocol.Action{ForceRelease: &released}))
		f.RunReader(t, cmdutil.ExitSuccess, "stops keep the model of round 8", "proposal", "create", "rollback", "10", "--output", "fourth.json")
		commitRollback(history, 10, &history.Summaries[9])
		history.AppendRounds(1)
		testutil.RequireEqual(t, "released model", history.Chain.GetSnapshot().State.Release.Released, released)

		const expectedText = "roll back to the model of round 2; training never used that model"
		f.RunReader(t, cmdutil.ExitSuccess, expectedText, "audit", "--round", "3")
		f.RunReader(t, cmdutil.ExitSuccess, expectedText, "audit", "--round", "14")
		f.RunReader(t, cmdutil.ExitSuccess, expectedText, "proposal", "list")
	})
}

func TestCorrectedRollbackKeepsTheReleaseFromVersion4(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		history := testhistory.New(testchain.Options{Version: protocol.Version4, UnitCount: 4, Config: testchain.NewConfig(4)})
		history.AppendRounds(13) // Round 8 is released.
		commitRollback(history, 2, &history.Summaries[1])
		f := clitest.ServeHistory(t, history)
		createProposal(t, f, "stops also return to this model", "rollback 5")
		createProposal(t, f, "that requires a commit in round 14; after it, stops have the model of round 2", "rollback 5")
		file := createProposal(t, f, "stops keep the model of round 8", "rollback 10")
		history.AppendRound(testhistory.Round{Proposals: []protocol.Action{file.Proposal.Action}})
		testutil.RequireEqual(t, "released round", history.Chain.GetSnapshot().State.Release.Released.Round, 8)
		f.RunReader(t, cmdutil.ExitSuccess, "training never used that model", "audit")
	})
}

func TestUpdateCountsAfterARollbackToASkippedNumber(t *testing.T) {
	history := testhistory.New(testchain.Options{UnitCount: 4, Config: testchain.NewConfig(4)})
	history.AppendRounds(2)
	commitRollback(history, 1, &history.Summaries[0])
	history.AppendRound(testhistory.Round{PublicationDelay: 15_000}) // Skips rounds 4 and 5.
	commitRollback(history, 4, &history.Summaries[3])
	history.AppendRounds(1)
	reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{history.StartServer(t, nil)}}))
	defer reader.Close()
	for round, expected := range map[uint64]client.UpdateStatus{2: client.StatusCounted, 3: client.StatusCounted, 6: client.StatusDiscarded} {
		explanation := testutil.RequireValue(reader.ExplainUpdate(t.Context(), round, history.UnitKeys[0].GetPublicKey()))
		testutil.RequireEqual(t, "status for: "+explanation.Reason, explanation.Status, expected)
	}
}
