package cli

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// listExpectedRows returns the CSV rows of task from firstRound on, from the objects of the ledger.
func listExpectedRows(history *testhistory.History, task protocol.TaskName, firstRound uint64) [][]string {
	rows := [][]string{strings.Split("round,time,task,metric,masked,count,mean,lower_quartile,median,upper_quartile", ",")}
	for _, summary := range history.ListTaskSummaries(task) {
		if summary.Outcome != protocol.OutcomeAggregated || summary.Round < firstRound {
			continue
		}
		addRow := func(cells ...any) {
			rows = append(rows, []string{fmt.Sprint(summary.Round), formatTime(summary.Time), task.String()})
			for _, cell := range cells {
				rows[len(rows)-1] = append(rows[len(rows)-1], fmt.Sprint(cell))
			}
		}
		addRow("loss", "", summary.IncludedCount, "", "", 1, "")
		statistics := testutil.RequireValue(protocol.LoadObject[[]protocol.MetricStatistics](history.GetObject, summary.Metrics))
		for _, s := range *statistics {
			addRow(s.Spec.Name, !s.Spec.IsUnmasked, s.Count, s.Mean, s.LowerQuartile, s.Median, s.UpperQuartile)
		}
	}
	return rows
}

func parseRows(output string) [][]string {
	return testutil.RequireValue(csv.NewReader(strings.NewReader(output)).ReadAll())
}

func TestMetricsCommandWritesTheVerifiedStatistics(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveHistory(t, testhistory.NewMetricsHistory())
		for _, task := range f.Chain.GetSnapshot().ListTaskNames() {
			for firstRound := range f.Chain.GetSnapshot().State.Round.Number + 2 {
				output := f.runReader(t, exitSuccess, "", "metrics", "--task", task.String(), "--from", fmt.Sprint(firstRound))
				testutil.RequireEqual(t, "rows", parseRows(output.stdout), listExpectedRows(f.History, task, firstRound))
			}
		}
		row := listExpectedRows(f.History, protocol.DefaultTask, 1)[2]
		f.runReader(t, exitSuccess, fmt.Sprintf(`"median":1,"upper_quartile":null}`+"\n"+
			`{"round":1,"time":%q,"task":"default","metric":%q,"masked":true,"count":%s,`, row[1], row[3], row[5]), "metrics", "--json")
		f.runReader(t, exitUsage, "--tensorboard", "metrics", "--tensorboard", f.genesisPath)

		forgedURL := f.startMirror(t, testhistory.FlipByte("/v1/objects/"+f.Summaries[0].Metrics.String(), 60))
		output := f.runReader(t, exitFailure, "hash", "metrics", "--store", forgedURL)
		testutil.RequireEqual(t, "rows from a forged object", len(parseRows(output.stdout)), 1)
		output = f.runReader(t, exitSuccess, "", "metrics", "--store", forgedURL, "--store", f.url)
		testutil.RequireEqual(t, "rows after a failover", parseRows(output.stdout), listExpectedRows(f.History, protocol.DefaultTask, 1))
	})
}

func TestMetricsFollowsATaskThroughAnOutageUntilItsRemoval(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, startTime := serveHistory(t, testhistory.NewMetricsHistory()), time.Now()
		url := f.startMirror(t, func(path string, body []byte) []byte {
			if age := time.Since(startTime); age > 15*time.Second && age < 100*time.Second && strings.Contains(path, "objects") {
				return nil
			}
			return body
		})
		go func() {
			for range 4 {
				time.Sleep(10 * time.Second)
				f.AppendRounds(1)
			}
			time.Sleep(5 * time.Minute)
			f.RemoveTask("other")
			f.AppendRounds(1)
		}()
		output := f.runReader(t, exitSuccess, "", "metrics", "--task", "other", "--follow", "--store", url)
		testutil.RequireEqual(t, "rows", parseRows(output.stdout), listExpectedRows(f.History, "other", 1))
	})
}

func TestProposalReplacesTheMetrics(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveHistory(t, testhistory.NewMetricsHistory())
		for flags, expected := range map[string]string{
			"--metrics a=0:1,b=-1e3:5:unmasked,c=0:2": ":unmasked to a=0:1,b=-1000:5:unmasked,c=0:2\n",
			"--metrics=": `:unmasked to ""`,
		} {
			t.Chdir(t.TempDir())
			f.runReader(t, exitSuccess, expected, strings.Fields("proposal create parameters --task other --output p.json "+flags)...)
		}
		for _, value := range []string{"a", "a=1", "a=0:x", "a=0:1:masked", "a=1:0", "a=0:inf", "a=0:1e39", "loss=0:1", "a=0:1,a=0:2"} {
			f.runReader(t, exitUsage, "metric", "proposal", "create", "parameters", "--output", "q.json", "--metrics", value)
		}
	})
}

func FuzzMetricsFlag(f *testing.F) {
	f.Add("a=0:1, b=-1e3:5:unmasked")
	f.Fuzz(func(t *testing.T, text string) {
		var specs, reparsed metricsValue
		if specs.Set(text) == nil {
			testutil.RequireNoError(t, reparsed.Set(specs.String()))
			testutil.RequireEqual(t, "metrics", reparsed, specs)
		}
	})
}

func TestRawDataFlag(t *testing.T) {
	writeTrainingFiles(t)
	testutil.RequireNoError(t, os.Mkdir("images", 0o700))
	for _, test := range []struct {
		arguments        string
		expectedExitCode int
		expectedOutput   string
	}{
		{"simulate images --raw-data", exitUsage, "needs --trainer"},
		{"simulate missing --raw-data --trainer true", exitUsage, "missing"},
		{"devnet images --raw-data", exitUsage, "needs --trainer"},
		{"devnet --raw-data --trainer true", exitUsage, "for each unit"},
		{"unit init --directory raw --raw-data --data-file images", exitUsage, "needs --trainer"},
		{"unit init --directory raw --raw-data --data-file images --trainer true", exitSuccess, ""},
		{"unit init --directory sensor", exitSuccess, ""},
		{"unit init --directory sensor --raw-data --data-file images --trainer true", exitUsage, "is not changed"},
		{"simulate stop1.csv stop2.csv --rounds 3 --dropout 0 --metrics mae=0:1000:unmasked", exitSuccess, "mae                false   2 "},
	} {
		actual := runCommand(t, strings.Fields(test.arguments)...)
		if actual.exitCode != test.expectedExitCode || !strings.Contains(actual.stdout+actual.stderr, test.expectedOutput) {
			t.Errorf("%s: result is %+v, expected %d and %q", test.arguments, actual, test.expectedExitCode, test.expectedOutput)
		}
	}
}
