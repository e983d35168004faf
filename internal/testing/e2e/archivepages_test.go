//go:build external

package e2e

import (
	"fmt"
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

// The test splits each round after its first range, as a writer does after 64 MiB.
func TestExternalAuditorsReadRoundsWithSeveralSegments(t *testing.T) {
	usePythonAuditor(t)
	t.Chdir(t.TempDir())
	history := testhistory.New(testchain.Options{UnitCount: 2, Config: testchain.NewConfig(2)})
	for range 2 {
		for range 2*archive.RangeLength + 1 {
			history.AppendNext()
		}
		history.AppendRounds(1)
	}
	testutil.RequireNoError(t, os.WriteFile("genesis.json", testutil.RequireValue(history.Network.FormatFile()), 0o600))
	requireCommand(t, 0, "", "archive", "--follow", "--store", history.StartServer(t, nil), "--last-round", "2", "--output", "archive")
	var path string
	for _, summary := range history.Summaries {
		data := testutil.RequireValue(os.ReadFile(fmt.Sprint("archive/v1/segments/", summary.OpenHeight)))
		whole := testutil.RequireValue(protocol.Decode[archive.Segment](data[:len(data)-len(protocol.Hash{})]))
		testutil.RequireEqual(t, "range count", len(whole.Ranges), 3)
		for index := range whole.Ranges {
			path = fmt.Sprint("archive/v1/segments/", whole.Headers[index].Header.Height)
			data := protocol.Encode(&archive.Segment{Headers: whole.Headers[index : index+2], Ranges: whole.Ranges[index : index+1]})
			checksum := protocol.HashBytes(data)
			testutil.RequireNoError(t, os.WriteFile(path, append(data, checksum[:]...), 0o600))
		}
	}
	requireText(t, runProgram(t, "python3", "-m", "fedledger_audit", "--archive", "archive"), `"round": 2`)
	requireCommand(t, 0, "2 rounds", "audit", "--archive", "archive")
	testutil.RequireNoError(t, os.Remove(path))
	requireCommand(t, 3, path[len("archive"):], "audit", "--archive", "archive")
}
