package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReadersFollowReleasedModel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		history := testhistory.New(testchain.Options{UnitCount: 4, Config: testchain.NewConfig(4)})
		history.AppendRounds(13)
		fixture := serveHistory(t, history)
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
			fixture.runReader(t, exitSuccess, expected, strings.Fields(arguments)...)
		}
		file := testutil.RequireValue(readProposalFile("force.json", fixture.Network))
		file.Proposal.Action.ForceRelease.Round = 9
		testutil.RequireNoError(t, os.WriteFile("force.json", formatJSONFile(file), 0o600))
		fixture.runReader(t, exitFailure, "but the ledger has", "proposal", "show", "force.json")
	})
}

func TestStatusNamesStaleRelease(t *testing.T) {
	for _, test := range []struct {
		releasedRound, replacedRound, roundNumber uint64
		verdict                                   protocol.Verdict
		isHeld                                    bool
		expected                                  string
	}{
		{72, 80, 200, protocol.VerdictNotBetter, false, "from before replace-model"},
		{72, 0, 648, protocol.VerdictNotBetter, false, "is 576 rounds old"},
		{72, 0, 647, protocol.VerdictNotBetter, false, ""},
		{72, 0, 648, protocol.VerdictNotBetter, true, ""},
		{0, 0, 648, "", false, ""},
	} {
		var output strings.Builder
		released := protocol.RoundModel{Round: test.releasedRound, Config: protocol.Hash{1}}
		printRelease(&output, &protocol.Release{Released: released, ReplacedRound: test.replacedRound, LastVerdict: test.verdict, IsHeld: test.isHeld}, test.roundNumber)
		if !strings.Contains(output.String(), test.expected) || strings.Contains(output.String(), "force-release") != (test.expected != "") {
			t.Errorf("output for %+v is %q", test, output.String())
		}
	}
}

func TestVersion1HasNoReleaseGate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fixture := serveVersion(t, protocol.Version1)
		fixture.runReader(t, exitSuccess, "protocol version 1 has no release gate", "status")
		fixture.runReader(t, exitSuccess, "wrote the model after round 1 ", "model", "get", "--output", "model")
		fixture.runReader(t, exitFailure, "needs protocol version 2", "proposal", "create", "hold-release", "--output", "hold.json")
	})
}

func TestInferenceRunsTrainerCommand(t *testing.T) {
	writeTrainingFiles(t)
	for _, test := range []struct {
		arguments, result string
		expectedExitCode  int
		expectedOutput    string
	}{
		{"predict short.csv", `{"predictions": [1e30, 1e30, 1e30, 1e30, 1e30]}`, exitSuccess, "11:00,,11.02\n"},
		{"predict short.csv --no-guard", `{"predictions": [null, 2, null, 5, 6.5]}`, exitSuccess, "08:00,3,2.00\n2026-01-05 10:00,7,5.00\n2026-01-05 11:00,,6.50\n"},
		{"evaluate short.csv --no-guard", `{"predictions": [null, 1, null, 5, 6.5]}`, exitSuccess, "model          1      0.4805  2.00"},
		{"evaluate short.csv", `{"predictions": [1]}`, exitFailure, "returned 1 predictions, expected 5"},
		{"evaluate empty.csv --raw-data", `{"held_out_loss": 0.25}`, exitSuccess, "empty.csv  other.safetensors  0.25"},
		{"evaluate empty.csv --raw-data --json", `{"diverged": true}`, exitSuccess, `"held_out_loss":null`},
		{"evaluate missing.csv --raw-data", "", exitUsage, "missing.csv"},
	} {
		script := `echo '` + test.result + `' > "$(dirname "$FEDLEDGER_REQUEST")/trainer-result.json"`
		actual := runCommand(t, append(strings.Fields(test.arguments), "--model", "other.safetensors", "--trainer", script)...)
		if actual.exitCode != test.expectedExitCode || !strings.Contains(actual.stdout+actual.stderr, test.expectedOutput) {
			t.Errorf("%s: result is %+v, expected exit code %d and output with %q", test.arguments, actual, test.expectedExitCode, test.expectedOutput)
		}
	}
}

func TestUnitCheckTellsWhetherTrainerEvaluates(t *testing.T) {
	builtIn := crowding.NewSyntheticTrainer(1, 0)
	for expected, unitTrainer := range map[string]trainer.Trainer{"held-out loss ": builtIn, "it cannot evaluate": struct{ trainer.Trainer }{builtIn}} {
		actual, err := checkEvaluation(t.Context(), unitTrainer, &trainer.Request{Model: crowding.NewInitialModel(1)})
		if err != nil || !strings.HasPrefix(actual, expected) {
			t.Errorf("description is %q with error %v, expected %q", actual, err, expected)
		}
	}
}

func TestStatusNamesQuantizedFrozenTensors(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fixture := serveVersion(t, protocol.Version2)
		config := *fixture.Chain.GetSnapshot().Config
		mask := protocol.TensorSpec{Name: "z.mask", DataType: protocol.DataTypeF32, Shape: []uint32{2000}, Group: protocol.FrozenGroup}
		config.Schema.Tensors = append(slices.Clone(config.Schema.Tensors), mask)
		fixture.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: fixture.AddZeroModel(&config.Schema)}}}})
		fixture.runReader(t, exitSuccess, `rounded values of the frozen tensors ["z.mask"]`, "status")
	})
}
