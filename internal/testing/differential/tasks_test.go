//go:build external

package differential

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// compareAuditors requires that both auditors report the same rounds and content of task at location, and returns them.
func compareAuditors(t *testing.T, history *testhistory.History, goURL, pythonURL string, options audit.Options,
) (rounds []string) {
	t.Helper()
	options.OnRound = func(round audit.RoundReport) { rounds = append(rounds, fmt.Sprint(round.Round, round.Content)) }
	testutil.RequireValue(audit.Run(t.Context(), openReader(t, history, goURL), options))
	flags := []string{"--store", pythonURL, "--task", options.Task.String()}
	if options.IsArchive {
		flags[0] = "--archive"
	}
	if options.IsLedgerOnly {
		flags = append(flags, "--ledger-only")
	}
	output, err := runPythonAuditor(t, history, flags...)
	testutil.RequireNoError(t, err)
	var report struct {
		Rounds []struct {
			Round   uint64
			Content audit.ContentStatus
		}
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	var pythonRounds []string
	for _, round := range report.Rounds {
		pythonRounds = append(pythonRounds, fmt.Sprint(round.Round, round.Content))
	}
	testutil.RequireEqual(t, fmt.Sprint("rounds of task ", options.Task), pythonRounds, rounds)
	return rounds
}

func TestExternalAuditorsAgreeOnEveryTask(t *testing.T) {
	for index := range *historyCount / 2 {
		seed := index/2 + index%2*testhistory.FirstDelaySeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := testhistory.NewRandomTaskHistory(seed, 30)
			url := history.StartServer(t, nil)
			for position, task := range history.Chain.GetSnapshot().ListTaskNames() {
				summaries := history.ListTaskSummaries(task)
				testutil.RequireEqual(t, "summary count",
					len(compareAuditors(t, history, url, url, audit.Options{Task: task})), len(summaries))
				selection := audit.Options{
					Task: task, IsLedgerOnly: true, FirstRound: summaries[len(summaries)/2*(position%2)].Round,
					LastRound: summaries[len(summaries)-1].Round,
				}
				directory, writeArchive := t.TempDir(), audit.Export
				if (int(seed)+position/2)%2 == 0 {
					writeArchive = audit.FollowExport
				}
				testutil.RequireValue(writeArchive(t.Context(), openReader(t, history, url), directory, selection))
				goURL, goPaths := serveDirectory(t, directory)
				pythonURL, pythonPaths := serveDirectory(t, directory)
				compareAuditors(t, history, goURL, pythonURL,
					audit.Options{Task: task, IsArchive: true, IsLedgerOnly: true})
				for path := range goPaths.Range {
					// Only the sync of the Go client follows the summaries of the default task.
					isOwn := task == protocol.DefaultTask || !strings.HasPrefix(path.(string), "/v1/pages/")
					if _, isRead := pythonPaths.Load(path); !isRead && isOwn {
						t.Errorf("task %s: only the Go auditor read %s", task, path)
					}
				}
			}
		})
	}
}

// The first summary of this task starts at height 1. Only an archive of the default task has the objects of height 0.
func TestExternalAuditorsReadTheArchivesOfATaskFromRound1(t *testing.T) {
	history := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	history.AddTask("in-round-1", 3, 500, 0)
	history.AppendRounds(3)
	url := history.StartServer(t, nil)
	for _, task := range history.Chain.GetSnapshot().ListTaskNames() {
		compareAuditors(t, history, url, url, audit.Options{Task: task})
		selection := audit.Options{Task: task, LastRound: 3}
		exported, followed := t.TempDir(), t.TempDir()
		testutil.RequireValue(audit.Export(t.Context(), openReader(t, history, url), exported, audit.Options{Task: task}))
		testutil.RequireValue(audit.FollowExport(t.Context(), openReader(t, history, url), followed, selection))
		for _, directory := range []string{exported, followed} {
			archiveURL, _ := serveDirectory(t, directory)
			compareAuditors(t, history, archiveURL, archiveURL, audit.Options{Task: task, IsArchive: true})
		}
	}
}
