package sensorcmd

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestSimulateCommand(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	idle := series.GenerateSeries(1, 1)
	clear(idle.Counts)
	testutil.RequireNoError(t, os.WriteFile("idle.csv", idle.FormatCSV(), 0o600))
	for _, testCase := range []struct {
		arguments        string
		expectedExitCode int
		expectedOutput   string
	}{
		{"stop1.csv stop2.csv --rounds 20", cmdutil.ExitSuccess, "the shared model is the release of round "},
		{"stop1.csv stop2.csv short.csv --rounds 2", cmdutil.ExitSuccess, "2 of 3 stops have enough readings to train, and 2 have readings in the last 7 days"},
		{"stop1.csv --rounds 2", cmdutil.ExitSuccess, "nothing was released"},
		{"stop1.csv --rounds 2 --l2-bound 0.5", cmdutil.ExitSuccess, "1 of 1 stop sampled and --l2-bound 0.5"},
		{"stop1.csv --rounds 2 --dropout 0.999", cmdutil.ExitSuccess, "2 void rounds"},
		{"idle.csv --rounds 10 --json --plot idle.svg", cmdutil.ExitSuccess, `{"predictor":"previous_week","loss":0,`},
		{"stop1.csv --l2-bound 1,2", cmdutil.ExitUsage, "l2_bound"},
		{"stop1.csv --dropout 30", cmdutil.ExitUsage, "--dropout is 30"},
		{"stop1.csv --jobs 0", cmdutil.ExitUsage, "--jobs is 0"},
		{"stop1.csv --held-out-days 20", cmdutil.ExitUsage, "no stop has the 168 hourly readings"},
		{"stop1.csv empty.csv", cmdutil.ExitUsage, "empty.csv has no readings"},
		{"stop1.csv missing.csv", cmdutil.ExitUsage, "missing.csv"},
		{"--plot stop1.csv stop2.csv", cmdutil.ExitUsage, "expected a name that ends in .svg"},
		{"stop1.csv --plot missing/plot.svg", cmdutil.ExitUsage, "existing directory"},
		{"stop1.csv --model other.safetensors", cmdutil.ExitUsage, "--trainer"},
		{"stop1.csv --trainer false", cmdutil.ExitFailure, "train on stop1.csv in round 1: trainer command failed"},
	} {
		actual := clitest.RunCommand(t, append([]string{"simulate"}, strings.Fields(testCase.arguments)...)...)
		if actual.ExitCode != testCase.expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, testCase.expectedOutput) {
			t.Errorf("%s: result is %+v, expected exit code %d and output with %q", testCase.arguments, actual, testCase.expectedExitCode, testCase.expectedOutput)
		}
	}
}

func TestOneFileWithAStopColumnEqualsAFilePerStop(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	combined := "stop_id,timestamp,count\nclosed,2026-01-05 07:00,\n"
	for _, name := range []string{"stop2.csv", "stop1.csv"} {
		_, rows, _ := strings.Cut(string(testutil.RequireValue(os.ReadFile(name))), "\n")
		for row := range strings.Lines(rows) {
			combined += name + "," + row
		}
	}
	testutil.RequireNoError(t, os.WriteFile("all.csv", []byte(combined), 0o600))
	testutil.RequireNoError(t, os.WriteFile("open.csv", []byte(strings.Replace(combined, "closed", "#", 1)), 0o600))
	for command, path := range map[string]string{"simulate --rounds 10": "all.csv", "evaluate --model zero.safetensors": "all.csv", "calibrate": "open.csv"} {
		expected := clitest.RunCommand(t, strings.Fields(command+" --json stop1.csv stop2.csv")...)
		actual := clitest.RunCommand(t, strings.Fields(command+" --json "+path)...)
		if actual.ExitCode != cmdutil.ExitSuccess || actual.Stdout != expected.Stdout {
			t.Errorf("%s: result is %+v, expected %+v", command, actual, expected)
		}
	}
}

func TestSimulateReportsAConvertedOffsetInAnyFile(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	testutil.RequireNoError(t, os.WriteFile("offset.csv", []byte("timestamp,count\n2026-01-20T07:00-03:00,4\n"), 0o600))
	arguments := "simulate --rounds 1 --time-zone UTC " + strings.Repeat("stop1.csv ", maxDescribedStopCount+1) + "offset.csv"
	output := clitest.RunCommand(t, strings.Fields(arguments)...).Stderr
	if strings.Count(output, "stop1.csv: ") != maxDescribedStopCount || !strings.Contains(output, "UTC-03:00 to UTC+00:00") {
		t.Errorf("output is %q, expected %d reports on stop1.csv and the conversion", output, maxDescribedStopCount)
	}
}

func TestSimulateAgreesWithEvaluateAndItsPlot(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	var simulated simulationResult
	output := clitest.RunCommand(t, "simulate", "stop1.csv", "stop2.csv", "--model", "zero.safetensors", "--rounds", "2", "--json", "--plot", "plot.svg")
	testutil.RequireNoError(t, json.Unmarshal([]byte(output.Stdout), &simulated))
	// Two rounds release nothing, so the stops still have the initial model.
	for index, flag := range []string{"--no-guard=false", "--no-guard"} {
		var evaluated simulator.Report
		output := clitest.RunCommand(t, "evaluate", "stop1.csv", "stop2.csv", "--model", "zero.safetensors", "--from", "2026-01-19", "--json", flag)
		testutil.RequireNoError(t, json.Unmarshal([]byte(output.Stdout), &evaluated))
		testutil.RequireEqual(t, "loss of "+simulated.Metrics[index].Predictor, simulated.Metrics[index].Loss, evaluated.Metrics[0].Loss)
	}
	var svg struct {
		Title    string   `xml:"title"`
		Texts    []string `xml:"text"`
		Polyline struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	testutil.RequireNoError(t, xml.Unmarshal(testutil.RequireValue(os.ReadFile("plot.svg")), &svg))
	if svg.Title != simulated.Summary || len(strings.Fields(svg.Polyline.Points)) != 3 || !strings.Contains(strings.Join(svg.Texts, "|"), "|last week's value|") {
		t.Errorf("plot is %+v, expected the summary, three points and the predictors", svg)
	}
}

func TestSummaryStatesGainAndCosts(t *testing.T) {
	result := simulationResult{Report: &simulator.Report{
		FederationGain: 0.026, GainBaseline: simulator.EachStopAlone, GainingStopCount: 2, ScoredStopCount: 3, NoiseCost: new(0.011), EncodingCost: -0.0001,
	}}
	testutil.RequireEqual(t, "summary", result.formatSummary(),
		"Federation lowers the loss by 2.6% against each stop alone, and is better at 2 of 3 stops; the noise costs the training model 1.1% and the encoding 0.0%.")
}
