package cli

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

// writeTrainingFiles changes to a directory with models and CSV files.
func writeTrainingFiles(t *testing.T) {
	directory := t.TempDir()
	zeroModel := tensor.NewModel(crowding.NewSchema())
	for name, content := range map[string][]byte{
		"zero.safetensors":  zeroModel.Encode(),
		"other.safetensors": (&tensor.Model{Tensors: zeroModel.Tensors[:1]}).Encode(),
		"short.csv":         []byte("Count;Timestamp\r\n0;05.01.2026 07:00\r\n3,0;05.01.2026 08:00\r\n7;05.01.2026 10:00\r\n"),
		"ambiguous.csv":     []byte("timestamp,count\n05/01/2026 07:00,1\n"),
		"empty.csv":         nil,
		"utc.csv":           []byte("time,boardings\n2026-01-05T13:00Z,1\n2026-01-05T14:00Z,10\n\n2026-01-05T15:00Z,-1\n"),
		"stop1.csv":         series.GenerateSeries(1, 1).FormatCSV(),
		"stop2.csv":         series.GenerateSeries(1, 2).FormatCSV(),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(directory)
}

func TestTrainingCommands(t *testing.T) {
	writeTrainingFiles(t)
	for _, testCase := range []struct {
		arguments        string
		expectedExitCode int
		expectedOutput   string
	}{
		// The zero model predicts the geometric mean of 1 + count, minus 1.
		{"predict short.csv --model zero.safetensors --no-guard", exitSuccess,
			"timestamp,count,predicted\n2026-01-05 08:00,3,0.00\n2026-01-05 09:00,,1.00\n2026-01-05 10:00,7,1.00\n2026-01-05 11:00,,2.17\n"},
		{"predict short.csv --model zero.safetensors --no-guard --json", exitSuccess, `{"timestamp":"2026-01-05 11:00","count":null,"predicted":2.17}]`},
		{"predict empty.csv --model zero.safetensors", exitUsage, "empty.csv has no readings"},
		{"predict ambiguous.csv --model zero.safetensors", exitUsage, "ambiguous.csv: line 2: date may be"},
		{"predict short.csv --model other.safetensors", exitUsage, "not the built-in crowding network"},
		{"predict short.csv --model zero.safetensors --round 1", exitUsage, "[model round]"},
		{"predict utc.csv --model zero.safetensors", exitUsage, "set --time-zone"},
		{"predict utc.csv --model zero.safetensors --time-zone Chicago", exitUsage, "expected an IANA name"},
		{"predict utc.csv --model zero.safetensors --time-zone America/Chicago", exitSuccess, "2026-01-05 08:00,10,"},
		{"predict utc.csv --model zero.safetensors --time-zone UTC --aggregation mean", exitSuccess,
			"utc.csv: 2 hours, mean of boardings per hour, time zone UTC; skipped 1 line (line 5: count is out of range"},
		// Only 08:00 has a reading in the hour before it.
		{"evaluate short.csv --model zero.safetensors --no-guard", exitSuccess, "model          1      1.9218  3.00"},
		{"evaluate short.csv --model zero.safetensors", exitSuccess, "previous_week is omitted"},
		{"evaluate short.csv short.csv --model zero.safetensors --no-guard --json", exitSuccess, `{"hour_count":2,"metrics":[{"predictor":"model","loss":1.92`},
		{"evaluate stop1.csv --model zero.safetensors --model ./zero.safetensors --from 2026-01-20 --to 2026-01-21", exitSuccess, "./zero.safetensors  48 "},
		{"evaluate stop1.csv --model zero.safetensors --from 2026-01-20 --to 2026-01-19", exitUsage, "before --from"},
		{"evaluate empty.csv --model zero.safetensors", exitUsage, "no hour can be scored"},
		{"calibrate stop1.csv short.csv", exitSuccess, "round 8 of 8: 1 of 2 stops have data"},
		{"calibrate stop1.csv", exitSuccess, "recommended: --l2-bound 0.0"},
		{"calibrate short.csv", exitFailure, "no training data"},
		{"calibrate stop1.csv missing.csv", exitUsage, "missing.csv"},
		{"calibrate stop1.csv --rounds 0", exitUsage, "--rounds is 0"},
		{"calibrate stop1.csv --trainer false", exitFailure, "train on stop1.csv in round 1: trainer command failed: exit status 1"},
	} {
		actual := runCommand(t, strings.Fields(testCase.arguments)...)
		if actual.exitCode != testCase.expectedExitCode || !strings.Contains(actual.stdout+actual.stderr, testCase.expectedOutput) {
			t.Errorf("%s: result is %+v, expected exit code %d and output with %q",
				testCase.arguments, actual, testCase.expectedExitCode, testCase.expectedOutput)
		}
	}
}

func TestPredictRunsTheVerifiedModelOfARound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		writeTrainingFiles(t)
		config := testchain.NewConfig(8)
		config.Schema, config.Parameters.L2Bounds = *crowding.NewSchema(), config.Parameters.L2Bounds[:1]
		config.Parameters.TimeZone = "America/Chicago"
		history := testhistory.New(testchain.Options{Config: config})
		history.AppendRounds(2)
		f := serveHistory(t, history)
		f.runReader(t, exitSuccess, "wrote", "model", "get", "--round", "1", "--output", "round1.safetensors")
		expected := runCommand(t, "predict", "--no-guard", "stop1.csv", "--model", "round1.safetensors").stdout
		if actual := f.runReader(t, exitSuccess, "model after round 1", "predict", "--no-guard", "stop1.csv", "--round", "1").stdout; actual != expected {
			t.Error("predictions of round 1 differ from those of its model file")
		}
		if actual := f.runReader(t, exitSuccess, "model after round 2", "predict", "--no-guard", "stop1.csv").stdout; actual == expected {
			t.Error("predictions of the current model equal those of round 1")
		}
		f.runReader(t, exitSuccess, "2026-01-05 08:00,10,", "predict", "utc.csv")
		f.runReader(t, exitSuccess, "2026-01-05 15:00,10,", "predict", "utc.csv", "--time-zone", "Europe/Berlin")
		f.runReader(t, exitSuccess, "round_1", "evaluate", "stop1.csv", "--round", "1", "--round", "2")
		f.runReader(t, exitFailure, "hash", "evaluate", "stop1.csv", "--store", f.startMirror(t, testhistory.FlipByte("/v1/models/", 400)))
	})
}

func TestCalibrateConfirmsDefaultBound(t *testing.T) {
	writeTrainingFiles(t)
	result := runCommand(t, "calibrate", "stop1.csv", "stop2.csv", "--json")
	var recommendations []simulator.Recommendation
	if err := json.Unmarshal([]byte(result.stdout), &recommendations); err != nil || len(recommendations) != 1 {
		t.Fatalf("result is %+v with error %v, expected one recommendation", result, err)
	}
	if ratio := recommendations[0].L2Bound.ToFloat() / crowding.DefaultL2Bound; ratio < 0.3 || ratio > 3 {
		t.Errorf("recommended bound is %v times the default, expected 0.3 to 3", ratio)
	}
}

func TestTrainerCommandGetsTheSameNoisyCountsFromEachCommand(t *testing.T) {
	writeTrainingFiles(t)
	const script = `directory=$(dirname "$FEDLEDGER_REQUEST"); cp "$directory/trainer-log-counts.csv" seen.csv; exit 1`
	timeSeries := series.GenerateSeries(1, 1)
	expected := privacy.NoiseKey(sha256.Sum256(timeSeries.FormatCSV())).AddNoise(timeSeries).FormatLogCSV()
	for _, name := range []string{"predict", "evaluate"} {
		runCommand(t, name, "stop1.csv", "--model", "zero.safetensors", "--trainer", script)
		if actual, err := os.ReadFile("seen.csv"); err != nil || string(actual) != string(expected) || os.Remove("seen.csv") != nil {
			t.Errorf("%s did not pass the noisy counts; error: %v", name, err)
		}
	}
}
