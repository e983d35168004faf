package readcmd

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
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
			rows = append(rows, []string{fmt.Sprint(summary.Round), cmdutil.FormatTime(summary.Time), task.String()})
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
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.ServeHistory(t, testhistory.NewMetricsHistory())
		for _, task := range f.Chain.GetSnapshot().ListTaskNames() {
			for firstRound := range f.Chain.GetSnapshot().State.Round.Number + 2 {
				output := f.RunReader(t, cmdutil.ExitSuccess, "", "metrics", "--task", task.String(), "--from", fmt.Sprint(firstRound))
				testutil.RequireEqual(t, "rows", parseRows(output.Stdout), listExpectedRows(f.History, task, firstRound))
			}
		}
		row := listExpectedRows(f.History, protocol.DefaultTask, 1)[2]
		f.RunReader(t, cmdutil.ExitSuccess, fmt.Sprintf(`"median":1,"upper_quartile":null}`+"\n"+
			`{"round":1,"time":%q,"task":"default","metric":%q,"masked":true,"count":%s,`, row[1], row[3], row[5]), "metrics", "--json")
		f.RunReader(t, cmdutil.ExitUsage, "--tensorboard", "metrics", "--tensorboard", f.GenesisPath)

		forgedURL := f.StartMirror(t, testhistory.FlipByte("/v1/objects/"+f.Summaries[0].Metrics.String(), 60))
		output := f.RunReader(t, cmdutil.ExitFailure, "hash", "metrics", "--store", forgedURL)
		testutil.RequireEqual(t, "rows from a forged object", len(parseRows(output.Stdout)), 1)
		output = f.RunReader(t, cmdutil.ExitSuccess, "", "metrics", "--store", forgedURL, "--store", f.URL)
		testutil.RequireEqual(t, "rows after a failover", parseRows(output.Stdout), listExpectedRows(f.History, protocol.DefaultTask, 1))
	})
}

func TestMetricsFollowsATaskThroughAnOutageUntilItsRemoval(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, startTime := clitest.ServeHistory(t, testhistory.NewMetricsHistory()), time.Now()
		url := f.StartMirror(t, func(path string, body []byte) []byte {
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
		output := f.RunReader(t, cmdutil.ExitSuccess, "", "metrics", "--task", "other", "--follow", "--store", url)
		testutil.RequireEqual(t, "rows", parseRows(output.Stdout), listExpectedRows(f.History, "other", 1))
	})
}

func TestProposalReplacesTheMetrics(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.ServeHistory(t, testhistory.NewMetricsHistory())
		for flags, expected := range map[string]string{
			"--metrics a=0:1,b=-1e3:5:unmasked,c=0:2": ":unmasked to a=0:1,b=-1000:5:unmasked,c=0:2\n",
			"--metrics=": `:unmasked to ""`,
		} {
			t.Chdir(t.TempDir())
			f.RunReader(t, cmdutil.ExitSuccess, expected, strings.Fields("proposal create parameters --task other --output p.json "+flags)...)
		}
		for _, value := range []string{"a", "a=1", "a=0:x", "a=0:1:masked", "a=1:0", "a=0:inf", "a=0:1e39", "loss=0:1", "a=0:1,a=0:2"} {
			f.RunReader(t, cmdutil.ExitUsage, "metric", "proposal", "create", "parameters", "--output", "q.json", "--metrics", value)
		}
	})
}

func TestRawDataFlag(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	testutil.RequireNoError(t, os.Mkdir("images", 0o700))
	for _, test := range []struct {
		arguments        string
		expectedExitCode int
		expectedOutput   string
	}{
		{"simulate images --raw-data", cmdutil.ExitUsage, "needs --trainer"},
		{"simulate missing --raw-data --trainer true", cmdutil.ExitUsage, "missing"},
		{"devnet images --raw-data", cmdutil.ExitUsage, "needs --trainer"},
		{"devnet --raw-data --trainer true", cmdutil.ExitUsage, "for each unit"},
		{"unit init --directory raw --raw-data --data-file images", cmdutil.ExitUsage, "needs --trainer"},
		{"unit init --directory raw --raw-data --data-file images --trainer true", cmdutil.ExitSuccess, ""},
		{"unit init --directory sensor", cmdutil.ExitSuccess, ""},
		{"unit init --directory sensor --raw-data --data-file images --trainer true", cmdutil.ExitUsage, "is not changed"},
		{"simulate stop1.csv stop2.csv --rounds 3 --dropout 0 --metrics mae=0:1000:unmasked", cmdutil.ExitSuccess, "mae                false   2 "},
	} {
		actual := clitest.RunCommand(t, strings.Fields(test.arguments)...)
		if actual.ExitCode != test.expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, test.expectedOutput) {
			t.Errorf("%s: result is %+v, expected %d and %q", test.arguments, actual, test.expectedExitCode, test.expectedOutput)
		}
	}
}
