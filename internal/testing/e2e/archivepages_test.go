//go:build external

package e2e

import (
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The archive has a page before its rounds, one that ends among them, and one between them and its head.
// Its log crosses a tile, and a rollback names a round of the first page.
func TestExternalPythonAuditorReadsALongContinuousArchive(t *testing.T) {
	usePythonAuditor(t)
	t.Chdir(t.TempDir())
	config := testchain.NewConfig(2)
	config.Parameters.ReplayWindow = 3
	history := testhistory.New(testchain.Options{UnitCount: 2, Config: config})
	history.AppendRounds(2*archive.PageLength - 2)
	for len(history.Blocks) < 2100 {
		history.AppendNext()
	}
	history.AppendRound(testhistory.Round{Proposals: []protocol.Action{
		{RollBackModel: &protocol.RollBack{Round: 2, Model: history.Summaries[1].Model, Schema: config.Schema.HashWithoutEncodings()}},
	}})
	history.AppendRounds(archive.PageLength + 4)
	testutil.RequireNoError(t, os.WriteFile("genesis.json", testutil.RequireValue(history.Network.FormatFile()), 0o600))
	requireCommand(t, 0, "", "archive", "--follow", "--store", history.StartServer(t, nil), "--first-round", "510", "--last-round", "514", "--output", "archive")
	requireText(t, runProgram(t, "python3", "-m", "fedledger_audit", "--archive", "archive", "--first-round", "510", "--last-round", "514"), `"round": 514`)
	requireCommand(t, 0, "5 rounds", "audit", "--archive", "archive")
}
