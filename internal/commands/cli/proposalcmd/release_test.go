package proposalcmd

import (
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReadersFollowReleasedModel(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		history := testhistory.New(testchain.Options{UnitCount: 4, Config: testchain.NewConfig(4)})
		history.AppendRounds(13)
		fixture := clitest.ServeHistory(t, history)
		for arguments, expected := range map[string]string{
			"model get --output model":            "wrote the model after round 8 ",
			"model get --output model --training": "wrote the model after round 13 ",
			"status":                              "releases are not gated, because most trainers cannot evaluate",
			"status --json":                       `"release":{"released":{"round":8,`,
			"audit --round 12":                    "candidate 8 is ungated (trainers cannot evaluate); releases round 8",
			"proposal create hold-release --output hold.json":      "suspend automatic releases",
			"proposal create resume-release --output resume.json":  "resume automatic releases",
			"proposal create force-release 10 --output force.json": "of round 10 to all stops",
			"proposal create rollback 7 --output early.json":       "stops also return to this model",
			"proposal create rollback 9 --output late.json":        "stops keep the model of round 8",
		} {
			fixture.RunReader(t, cmdutil.ExitSuccess, expected, strings.Fields(arguments)...)
		}
		file := testutil.RequireValue(readProposalFile("force.json", fixture.Network))
		file.Proposal.Action.ForceRelease.Round = 9
		testutil.RequireNoError(t, os.WriteFile("force.json", cmdutil.FormatJSONFile(file), 0o600))
		fixture.RunReader(t, cmdutil.ExitFailure, "but the ledger has", "proposal", "show", "force.json")
	})
}

func TestVersion1HasNoReleaseGate(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version1)
		fixture.RunReader(t, cmdutil.ExitSuccess, "protocol version 1 has no release gate", "status")
		fixture.RunReader(t, cmdutil.ExitSuccess, "wrote the model after round 1 ", "model", "get", "--output", "model")
		fixture.RunReader(t, cmdutil.ExitFailure, "needs protocol version 2", "proposal", "create", "hold-release", "--output", "hold.json")
	})
}
