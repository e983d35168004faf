package sensorcmd

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

func TestPredictAndEvaluateIgnoreAStuckPeriod(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	stuck := series.GenerateSeries(1, 1)
	copy(stuck.Counts[400:], slices.Repeat([]float32{255}, 72))
	testutil.RequireNoError(t, os.WriteFile("stuck.csv", stuck.FormatCSV(), 0o600))
	testutil.RequireNoError(t, os.WriteFile("gaps.csv", []byte(strings.ReplaceAll(string(stuck.FormatCSV()), ",255\n", ",\n")), 0o600))
	for _, name := range []string{"predict", "evaluate"} {
		expected, actual := clitest.RunCommand(t, name, "gaps.csv", "--model", "zero.safetensors"), clitest.RunCommand(t, name, "stuck.csv", "--model", "zero.safetensors")
		if actual.ExitCode != cmdutil.ExitSuccess || actual.Stdout != expected.Stdout || !strings.Contains(actual.Stderr, "ignored 72 hours") {
			t.Errorf("%s: result differs from that of a file with gaps, or lacks the warning: %s", name, actual.Stderr)
		}
	}
}

func TestEvaluateIgnoresAStuckPeriodAtTheEndOfAFile(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	timeSeries.Counts[len(timeSeries.Counts)-1] = 5
	testutil.RequireNoError(t, os.WriteFile("intact.csv", timeSeries.FormatCSV(), 0o600))
	onlyStuck := &series.Series{StartHour: timeSeries.StartHour, Counts: slices.Repeat([]float32{777}, 200)}
	testutil.RequireNoError(t, os.WriteFile("only-stuck.csv", onlyStuck.FormatCSV(), 0o600))
	for _, count := range []float32{777, 0} {
		stuck := &series.Series{StartHour: timeSeries.StartHour, Counts: slices.Concat(timeSeries.Counts, slices.Repeat([]float32{count}, 200))}
		testutil.RequireNoError(t, os.WriteFile("stuck.csv", stuck.FormatCSV(), 0o600))
		expected, actual := clitest.RunCommand(t, "evaluate", "intact.csv", "--model", "zero.safetensors"), clitest.RunCommand(t, "evaluate", "stuck.csv", "only-stuck.csv", "--model", "zero.safetensors")
		if actual.ExitCode != cmdutil.ExitSuccess || actual.Stdout != expected.Stdout || !strings.Contains(actual.Stderr, "ignored 200 hours") {
			t.Errorf("count %v: result is %+v, expected %+v and a warning", count, actual, expected)
		}
	}
	if result := clitest.RunCommand(t, "simulate", "stop1.csv", "intact.csv", "only-stuck.csv", "--rounds", "2"); result.ExitCode != cmdutil.ExitSuccess {
		t.Errorf("simulate fails beside a stop that is always stuck: %s", result.Stderr)
	}
}

func TestEvaluateIgnoresAStuckPeriodOfLessThanAWeekAtTheEndOfAFile(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	testutil.RequireNoError(t, os.WriteFile("intact.csv", timeSeries.FormatCSV(), 0o600))
	timeSeries.Counts = append(timeSeries.Counts, slices.Repeat([]float32{777}, 100)...)
	testutil.RequireNoError(t, os.WriteFile("stuck.csv", timeSeries.FormatCSV(), 0o600))
	testutil.RequireNoError(t, os.WriteFile("only-stuck.csv", timeSeries.Slice(len(timeSeries.Counts)-100, len(timeSeries.Counts)).FormatCSV(), 0o600))
	expected, actual := clitest.RunCommand(t, "evaluate", "intact.csv", "--model", "zero.safetensors"), clitest.RunCommand(t, "evaluate", "stuck.csv", "only-stuck.csv", "--model", "zero.safetensors")
	if actual.ExitCode != cmdutil.ExitSuccess || actual.Stdout != expected.Stdout || !strings.Contains(actual.Stderr, "ignored 100 hours") {
		t.Errorf("result is %+v, expected %+v and a warning", actual, expected)
	}
}

func TestEvaluateWithATrainerSkipsAStopThatStartsLater(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	const script = `cd "$(dirname "$FEDLEDGER_REQUEST")"; count=$(wc -l < trainer-counts.csv)
if [ "$count" -lt 30 ]; then result='"no_data": true'; else result="\"predictions\": [$(yes 1 | head -n "$count" | paste -sd,)]"; fi
echo "{$result, \"tasks\": [\"predict\"]}" > trainer-result.json`
	for _, startIndex := range []int{400, 230} {
		testutil.RequireNoError(t, os.WriteFile("late.csv", series.GenerateSeries(1, 2).Slice(startIndex, 504).FormatCSV(), 0o600))
		expected := clitest.RunCommand(t, "evaluate", "stop1.csv", "--model", "zero.safetensors", "--to", "2026-01-14", "--trainer", script)
		actual := clitest.RunCommand(t, "evaluate", "stop1.csv", "late.csv", "--model", "zero.safetensors", "--to", "2026-01-14", "--trainer", script)
		if actual.ExitCode != cmdutil.ExitSuccess || actual.Stdout != expected.Stdout || strings.Contains(actual.Stderr, "late.csv is not scored") != (startIndex == 230) {
			t.Errorf("start index %d: result is %+v, expected %+v", startIndex, actual, expected)
		}
	}
}

func TestPredictRunsTheReleasedModelAsAStopDoes(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		clitest.WriteTrainingFiles(t)
		networkConfig := testchain.NewConfig(8)
		networkConfig.Schema, networkConfig.Parameters.L2Bounds = *crowding.NewSchema(), networkConfig.Parameters.L2Bounds[:1]
		history := testhistory.New(testchain.Options{Config: networkConfig})
		history.AppendRounds(2)
		f := clitest.ServeHistory(t, history)
		const script = `cat "$FEDLEDGER_REQUEST" >&2; cp "$(sed 's/.*"base_model_path":"\([^"]*\)".*/\1/' "$FEDLEDGER_REQUEST")" seen.safetensors; exit 1`
		f.RunReader(t, cmdutil.ExitFailure, "exit status 1", "predict", "stop1.csv", "--trainer", script)
		copyHash := history.Chain.GetSnapshot().State.Release.Released.Model.Quantized
		expected := testutil.RequireValue(training.DecodeModel(&networkConfig.Schema, history.GetResponse("/v1/models/"+copyHash.String()))).Encode()
		testutil.RequireEqual(t, "the trainer has the decoded copy", slices.Equal(testutil.RequireValue(os.ReadFile("seen.safetensors")), expected), true)

		parameters := networkConfig.Parameters
		parameters.TrainerConfig = "second"
		history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ChangeParameters: &parameters}}})
		f.RunReader(t, cmdutil.ExitFailure, `"config":"second"`, "predict", "stop1.csv", "--trainer", script)
	})
}

func TestFollowReportsEachAggregatedRoundThroughAnOutage(t *testing.T) {
	clitest.RunWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		testutil.RequireNoError(t, os.WriteFile("stop.csv", series.GenerateSeries(1, 0).FormatCSV(), 0o600))
		network.FinishRoundWithModel(crowding.NewInitialModel(2))
		network.FinishRoundWithModel(crowding.NewInitialModel(3))
		ctx, cancel := context.WithCancel(t.Context())
		var stdout, stderr clitest.LockedBuilder
		exitCode := make(chan int)
		go func() {
			exitCode <- clitest.Run(ctx, strings.Fields("evaluate stop.csv --no-guard --follow --round 1 --json"), &stdout, &stderr)
		}()
		for _, fault := range []mockstore.Fault{mockstore.RefuseWith(protocol.CodeInternal), nil} {
			time.Sleep(time.Minute)
			for _, store := range network.Stores {
				store.SetFault(fault)
			}
			network.FinishRounds(1) // It is void.
			network.FinishRoundWithModel(crowding.NewInitialModel(4))
			time.Sleep(time.Hour)
		}
		cancel()
		testutil.RequireEqual(t, "exit code", <-exitCode, cmdutil.ExitSuccess)
		var rounds []string
		for line := range strings.Lines(stdout.String()) {
			var output map[string]json.RawMessage
			testutil.RequireNoError(t, json.Unmarshal([]byte(line), &output))
			rounds = append(rounds, string(output["round"]))
			clitest.RequireOutput(t, cmdutil.ExitSuccess, string(output["result"]), "evaluate stop.csv --no-guard --json --round "+string(output["round"]))
		}
		testutil.RequireEqual(t, "rounds", strings.Join(rounds, " "), "1 2 4 6")
	})
}

func TestInferenceRunsTrainerCommand(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	for _, test := range []struct {
		arguments, result string
		expectedExitCode  int
		expectedOutput    string
	}{
		{"predict short.csv", `{"predictions": [1e30, 1e30, 1e30, 1e30, 1e30]}`, cmdutil.ExitSuccess, "11:00,,11.02\n"},
		{"predict short.csv --no-guard", `{"predictions": [null, 2, null, 5, 6.5]}`, cmdutil.ExitSuccess, "08:00,3,2.00\n2026-01-05 10:00,7,5.00\n2026-01-05 11:00,,6.50\n"},
		{"evaluate short.csv --no-guard", `{"predictions": [null, 1, null, 5, 6.5]}`, cmdutil.ExitSuccess, "model          1      0.4805  2.00"},
		{"evaluate short.csv", `{"predictions": [1]}`, cmdutil.ExitFailure, "returned 1 predictions, expected 5"},
		{"evaluate empty.csv --raw-data", `{"held_out_loss": 0.25}`, cmdutil.ExitSuccess, "empty.csv  other.safetensors  0.25"},
		{"evaluate empty.csv --raw-data --json", `{"diverged": true}`, cmdutil.ExitSuccess, `"held_out_loss":null`},
		{"evaluate missing.csv --raw-data", "", cmdutil.ExitUsage, "missing.csv"},
	} {
		script := `echo '` + test.result + `' > "$(dirname "$FEDLEDGER_REQUEST")/trainer-result.json"`
		actual := clitest.RunCommand(t, append(strings.Fields(test.arguments), "--model", "other.safetensors", "--trainer", script)...)
		if actual.ExitCode != test.expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, test.expectedOutput) {
			t.Errorf("%s: result is %+v, expected exit code %d and output with %q", test.arguments, actual, test.expectedExitCode, test.expectedOutput)
		}
	}
}
