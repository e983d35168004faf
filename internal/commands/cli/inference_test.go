package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

func TestPredictAndEvaluateIgnoreAStuckPeriod(t *testing.T) {
	writeTrainingFiles(t)
	stuck := series.GenerateSeries(1, 1)
	copy(stuck.Counts[400:], slices.Repeat([]float32{255}, 72))
	testutil.RequireNoError(t, os.WriteFile("stuck.csv", stuck.FormatCSV(), 0o600))
	testutil.RequireNoError(t, os.WriteFile("gaps.csv", []byte(strings.ReplaceAll(string(stuck.FormatCSV()), ",255\n", ",\n")), 0o600))
	for _, name := range []string{"predict", "evaluate"} {
		expected, actual := runCommand(t, name, "gaps.csv", "--model", "zero.safetensors"), runCommand(t, name, "stuck.csv", "--model", "zero.safetensors")
		if actual.exitCode != exitSuccess || actual.stdout != expected.stdout || !strings.Contains(actual.stderr, "ignored 72 hours") {
			t.Errorf("%s: result differs from that of a file with gaps, or lacks the warning: %s", name, actual.stderr)
		}
	}
}

func TestEvaluateIgnoresAStuckPeriodAtTheEndOfAFile(t *testing.T) {
	writeTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	timeSeries.Counts[len(timeSeries.Counts)-1] = 5
	testutil.RequireNoError(t, os.WriteFile("intact.csv", timeSeries.FormatCSV(), 0o600))
	onlyStuck := &series.Series{StartHour: timeSeries.StartHour, Counts: slices.Repeat([]float32{777}, 200)}
	testutil.RequireNoError(t, os.WriteFile("only-stuck.csv", onlyStuck.FormatCSV(), 0o600))
	for _, count := range []float32{777, 0} {
		stuck := &series.Series{StartHour: timeSeries.StartHour, Counts: slices.Concat(timeSeries.Counts, slices.Repeat([]float32{count}, 200))}
		testutil.RequireNoError(t, os.WriteFile("stuck.csv", stuck.FormatCSV(), 0o600))
		expected, actual := runCommand(t, "evaluate", "intact.csv", "--model", "zero.safetensors"), runCommand(t, "evaluate", "stuck.csv", "only-stuck.csv", "--model", "zero.safetensors")
		if actual.exitCode != exitSuccess || actual.stdout != expected.stdout || !strings.Contains(actual.stderr, "ignored 200 hours") {
			t.Errorf("count %v: result is %+v, expected %+v and a warning", count, actual, expected)
		}
	}
	if result := runCommand(t, "simulate", "stop1.csv", "intact.csv", "only-stuck.csv", "--rounds", "2"); result.exitCode != exitSuccess {
		t.Errorf("simulate fails beside a stop that is always stuck: %s", result.stderr)
	}
}

func TestEvaluateIgnoresAStuckPeriodOfLessThanAWeekAtTheEndOfAFile(t *testing.T) {
	writeTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	testutil.RequireNoError(t, os.WriteFile("intact.csv", timeSeries.FormatCSV(), 0o600))
	timeSeries.Counts = append(timeSeries.Counts, slices.Repeat([]float32{777}, 100)...)
	testutil.RequireNoError(t, os.WriteFile("stuck.csv", timeSeries.FormatCSV(), 0o600))
	testutil.RequireNoError(t, os.WriteFile("only-stuck.csv", timeSeries.Slice(len(timeSeries.Counts)-100, len(timeSeries.Counts)).FormatCSV(), 0o600))
	expected, actual := runCommand(t, "evaluate", "intact.csv", "--model", "zero.safetensors"), runCommand(t, "evaluate", "stuck.csv", "only-stuck.csv", "--model", "zero.safetensors")
	if actual.exitCode != exitSuccess || actual.stdout != expected.stdout || !strings.Contains(actual.stderr, "ignored 100 hours") {
		t.Errorf("result is %+v, expected %+v and a warning", actual, expected)
	}
}

func TestEvaluateWithATrainerSkipsAStopThatStartsLater(t *testing.T) {
	writeTrainingFiles(t)
	const script = `cd "$(dirname "$FEDLEDGER_REQUEST")"; count=$(wc -l < trainer-counts.csv)
if [ "$count" -lt 30 ]; then result='"no_data": true'; else result="\"predictions\": [$(yes 1 | head -n "$count" | paste -sd,)]"; fi
echo "{$result, \"tasks\": [\"predict\"]}" > trainer-result.json`
	for _, startIndex := range []int{400, 230} {
		testutil.RequireNoError(t, os.WriteFile("late.csv", series.GenerateSeries(1, 2).Slice(startIndex, 504).FormatCSV(), 0o600))
		expected := runCommand(t, "evaluate", "stop1.csv", "--model", "zero.safetensors", "--to", "2026-01-14", "--trainer", script)
		actual := runCommand(t, "evaluate", "stop1.csv", "late.csv", "--model", "zero.safetensors", "--to", "2026-01-14", "--trainer", script)
		if actual.exitCode != exitSuccess || actual.stdout != expected.stdout || strings.Contains(actual.stderr, "late.csv is not scored") != (startIndex == 230) {
			t.Errorf("start index %d: result is %+v, expected %+v", startIndex, actual, expected)
		}
	}
}

func TestPredictRunsTheReleasedModelAsAStopDoes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		writeTrainingFiles(t)
		networkConfig := testchain.NewConfig(8)
		networkConfig.Schema, networkConfig.Parameters.L2Bounds = *crowding.NewSchema(), networkConfig.Parameters.L2Bounds[:1]
		history := testhistory.New(testchain.Options{Config: networkConfig})
		history.AppendRounds(2)
		f := serveHistory(t, history)
		const script = `cat "$FEDLEDGER_REQUEST" >&2; cp "$(sed 's/.*"base_model_path":"\([^"]*\)".*/\1/' "$FEDLEDGER_REQUEST")" seen.safetensors; exit 1`
		f.runReader(t, exitFailure, "exit status 1", "predict", "stop1.csv", "--trainer", script)
		copyHash := history.Chain.GetSnapshot().State.Release.Released.Model.Quantized
		expected := testutil.RequireValue(training.DecodeModel(&networkConfig.Schema, history.GetResponse("/v1/models/"+copyHash.String()))).Encode()
		testutil.RequireEqual(t, "the trainer has the decoded copy", slices.Equal(testutil.RequireValue(os.ReadFile("seen.safetensors")), expected), true)

		parameters := networkConfig.Parameters
		parameters.TrainerConfig = "second"
		history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ChangeParameters: &parameters}}})
		f.runReader(t, exitFailure, `"config":"second"`, "predict", "stop1.csv", "--trainer", script)
	})
}

func TestUnitCheckGivesATrainerCommandNoUnrecordedCounts(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		setUpUnit(t, network)
		settings := config.NewUnit()
		settings.DataFile, settings.DataDirectory = "stop.csv", "."
		settings.TrainerCommand = []string{"sh", "-c", `cp "$(dirname "$FEDLEDGER_REQUEST")/trainer-log-counts.csv" seen.csv; exit 1`}
		testutil.RequireNoError(t, config.Write("command.toml", settings))
		generated := privacy.NoiseKey{}.AddNoise(series.GenerateSeries(1, 0)).FormatLogCSV()
		requireOutput(t, exitFailure, "exit status 1", "unit check --config command.toml")
		testutil.RequireEqual(t, "the first input is generated", slices.Equal(testutil.RequireValue(os.ReadFile("seen.csv")), generated), true)
		runUnitUntilFileExists(t, "receipts/1.json")
		requireOutput(t, exitFailure, "exit status 1", "unit check --config command.toml")
		testutil.RequireEqual(t, "the input after a training is generated", slices.Equal(testutil.RequireValue(os.ReadFile("seen.csv")), generated), false)
	})
}

func TestDevnetRefusesAConfigThatTheBuiltInTrainerRefuses(t *testing.T) {
	settings := devnet.NewSettings()
	flags := newDevnetSettingsFlags(&settings)
	testutil.RequireNoError(t, flags.Set("trainer-config", `{"learning_rate": 1e-20}`))
	if err := resolveDevnetSettings("", &settings, flags); err == nil || !strings.Contains(err.Error(), "learning_rate is 1e-20") {
		t.Errorf("error is %v, expected one about learning_rate", err)
	}
}
