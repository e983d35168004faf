package sensorcmd

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestTrainingCommands(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	for _, testCase := range []struct {
		arguments        string
		expectedExitCode int
		expectedOutput   string
	}{
		// The zero model predicts the geometric mean of 1 + count, minus 1.
		{"predict short.csv --model zero.safetensors --no-guard", cmdutil.ExitSuccess,
			"timestamp,count,predicted\n2026-01-05 08:00,3,0.00\n2026-01-05 09:00,,1.00\n2026-01-05 10:00,7,1.00\n2026-01-05 11:00,,2.17\n"},
		{"predict short.csv --model zero.safetensors --no-guard --json", cmdutil.ExitSuccess, `{"timestamp":"2026-01-05 11:00","count":null,"predicted":2.17}]`},
		{"predict empty.csv --model zero.safetensors", cmdutil.ExitUsage, "empty.csv has no readings"},
		{"predict ambiguous.csv --model zero.safetensors", cmdutil.ExitUsage, "ambiguous.csv: line 2: date may be"},
		{"predict short.csv --model other.safetensors", cmdutil.ExitUsage, "not the built-in crowding network"},
		{"predict short.csv --model zero.safetensors --round 1", cmdutil.ExitUsage, "[model round]"},
		{"predict utc.csv --model zero.safetensors", cmdutil.ExitUsage, "set --time-zone"},
		{"predict utc.csv --model zero.safetensors --time-zone Chicago", cmdutil.ExitUsage, "expected an IANA name"},
		{"predict utc.csv --model zero.safetensors --time-zone America/Chicago", cmdutil.ExitSuccess, "2026-01-05 08:00,10,"},
		{"predict utc.csv --model zero.safetensors --time-zone UTC --aggregation mean", cmdutil.ExitSuccess,
			"utc.csv: 2 hours, mean of boardings per hour, time zone UTC; skipped 1 line (line 5: count is out of range"},
		// Only 08:00 has a reading in the hour before it.
		{"evaluate short.csv --model zero.safetensors --no-guard", cmdutil.ExitSuccess, "model          1      1.9218  3.00"},
		{"evaluate short.csv --model zero.safetensors", cmdutil.ExitSuccess, "previous_week is omitted"},
		{"evaluate short.csv short.csv --model zero.safetensors --no-guard --json", cmdutil.ExitSuccess, `{"hour_count":2,"metrics":[{"predictor":"model","loss":1.92`},
		{"evaluate stop1.csv --model zero.safetensors --model ./zero.safetensors --from 2026-01-20 --to 2026-01-21", cmdutil.ExitSuccess, "./zero.safetensors  48 "},
		{"evaluate stop1.csv --model zero.safetensors --from 2026-01-20 --to 2026-01-19", cmdutil.ExitUsage, "before --from"},
		{"evaluate empty.csv --model zero.safetensors", cmdutil.ExitUsage, "no hour can be scored"},
		{"calibrate stop1.csv short.csv", cmdutil.ExitSuccess, "round 8 of 8: 1 of 2 stops have data"},
		{"calibrate stop1.csv", cmdutil.ExitSuccess, "recommended: --l2-bound 0.0"},
		{"calibrate short.csv", cmdutil.ExitFailure, "no training data"},
		{"calibrate stop1.csv missing.csv", cmdutil.ExitUsage, "missing.csv"},
		{"calibrate stop1.csv --rounds 0", cmdutil.ExitUsage, "--rounds is 0"},
		{"calibrate stop1.csv --trainer false", cmdutil.ExitFailure, "train on stop1.csv in round 1: trainer command failed: exit status 1"},
	} {
		actual := clitest.RunCommand(t, strings.Fields(testCase.arguments)...)
		if actual.ExitCode != testCase.expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, testCase.expectedOutput) {
			t.Errorf("%s: result is %+v, expected exit code %d and output with %q",
				testCase.arguments, actual, testCase.expectedExitCode, testCase.expectedOutput)
		}
	}
}

func TestPredictRunsTheVerifiedModelOfARound(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		clitest.WriteTrainingFiles(t)
		config := testchain.NewConfig(8)
		config.Schema, config.Parameters.L2Bounds = *crowding.NewSchema(), config.Parameters.L2Bounds[:1]
		config.Parameters.TimeZone = "America/Chicago"
		history := testhistory.New(testchain.Options{Config: config})
		history.AppendRounds(2)
		f := clitest.ServeHistory(t, history)
		f.RunReader(t, cmdutil.ExitSuccess, "wrote", "model", "get", "--round", "1", "--output", "round1.safetensors")
		expected := clitest.RunCommand(t, "predict", "--no-guard", "stop1.csv", "--model", "round1.safetensors").Stdout
		if actual := f.RunReader(t, cmdutil.ExitSuccess, "model after round 1", "predict", "--no-guard", "stop1.csv", "--round", "1").Stdout; actual != expected {
			t.Error("predictions of round 1 differ from those of its model file")
		}
		if actual := f.RunReader(t, cmdutil.ExitSuccess, "model after round 2", "predict", "--no-guard", "stop1.csv").Stdout; actual == expected {
			t.Error("predictions of the current model equal those of round 1")
		}
		f.RunReader(t, cmdutil.ExitSuccess, "2026-01-05 08:00,10,", "predict", "utc.csv")
		f.RunReader(t, cmdutil.ExitSuccess, "2026-01-05 15:00,10,", "predict", "utc.csv", "--time-zone", "Europe/Berlin")
		f.RunReader(t, cmdutil.ExitSuccess, "round_1", "evaluate", "stop1.csv", "--round", "1", "--round", "2")
		f.RunReader(t, cmdutil.ExitFailure, "hash", "evaluate", "stop1.csv", "--store", f.StartMirror(t, testhistory.FlipByte("/v1/models/", 400)))
	})
}

func TestCalibrateConfirmsDefaultBound(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	result := clitest.RunCommand(t, "calibrate", "stop1.csv", "stop2.csv", "--json")
	var recommendations []simulator.Recommendation
	if err := json.Unmarshal([]byte(result.Stdout), &recommendations); err != nil || len(recommendations) != 1 {
		t.Fatalf("result is %+v with error %v, expected one recommendation", result, err)
	}
	if ratio := recommendations[0].L2Bound.ToFloat() / crowding.DefaultL2Bound; ratio < 0.3 || ratio > 3 {
		t.Errorf("recommended bound is %v times the default, expected 0.3 to 3", ratio)
	}
}

func TestTrainerCommandGetsTheSameNoisyCountsFromEachCommand(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	const script = `directory=$(dirname "$FEDLEDGER_REQUEST"); cp "$directory/trainer-log-counts.csv" seen.csv; exit 1`
	timeSeries := series.GenerateSeries(1, 1)
	expected := privacy.NoiseKey(sha256.Sum256(timeSeries.FormatCSV())).AddNoise(timeSeries).FormatLogCSV()
	for _, name := range []string{"predict", "evaluate"} {
		clitest.RunCommand(t, name, "stop1.csv", "--model", "zero.safetensors", "--trainer", script)
		if actual, err := os.ReadFile("seen.csv"); err != nil || string(actual) != string(expected) || os.Remove("seen.csv") != nil {
			t.Errorf("%s did not pass the noisy counts; error: %v", name, err)
		}
	}
}
