package audit

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newTwoTaskHistory returns a history whose task "second" has its first sample in the open round 3.
func newTwoTaskHistory() *testhistory.History {
	history := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	history.AddTask("second", 3, 700, 0)
	history.AppendRounds(2)
	return history
}

func listLastRounds(summaries []protocol.Summary) (rounds []uint64) {
	for _, summary := range summaries {
		rounds = append(rounds, summary.Round)
	}
	return rounds
}

func TestAuditOfOneTaskDownloadsNoContentOfAnother(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendRounds(2)
	owners := map[string]protocol.TaskName{}
	for _, result := range history.Results {
		for _, update := range result.Updates {
			envelope := &update.Certificate.Envelope.Envelope
			owners[httpapi.FormatBlobPath(envelope.Round, envelope.Unit)] = envelope.Task
		}
		for _, view := range result.Snapshot.ListTasks() {
			for _, hash := range view.State.Round.BaseModel.ListFiles() {
				owners[httpapi.FormatModelPath(hash)] = view.State.Task
			}
		}
	}
	for task, expectedCount := range map[protocol.TaskName]uint64{protocol.DefaultTask: 16, "second": 6} {
		result := runAudit(t, history, Options{Task: task},
			history.StartServer(t, func(path string, body []byte) []byte {
				if owner, isContent := owners[path]; isContent && owner != task {
					t.Errorf("audit of task %s requested %s of task %s", task, path, owner)
				}
				return body
			}))
		result.requireRounds(t, listLastRounds(history.ListTaskSummaries(task))...)
		testutil.RequireEqual(t, "blob count", result.BlobCount, expectedCount)
	}
}

func TestWrongModelFailsOnlyTheAuditOfItsTask(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendRound(testhistory.Round{EditedTask: "second",
		EditModel: func(hashes *protocol.ModelHashes) { hashes.Optimizer[0] ^= 1 }})
	url := history.StartServer(t, nil)
	runAudit(t, history, Options{}, url).requireRounds(t, 1, 2, 3)
	runAudit(t, history, Options{Task: "second"}, url).requireClass(t, client.ErrVerification)
}

func TestRollbackToTheModelOfAnotherTaskFailsTheAudit(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendRounds(1)
	second := history.SelectTask("second")
	history.AppendNext(second.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
		Round: 3, Model: history.Summaries[2].Model, Schema: second.GetView().Config.Schema.HashWithoutEncodings(),
	}}))
	runAudit(t, history, Options{Task: "second"}, history.StartServer(t, nil)).requireClass(t, client.ErrVerification)
}

func TestUnknownOrUnarchivedTaskIsRefused(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendRounds(1)
	continuous := newArchiveDirectory(t)
	appendToArchive(t, history, continuous, Options{Task: "second", LastRound: 3}).requireRounds(t, 1, 2, 3)
	for _, err := range []error{
		runAudit(t, history, Options{Task: "third"}, history.StartServer(t, nil)).err,
		runAudit(t, history, Options{IsArchive: true}, createArchive(t, history, Options{Task: "second"})).err,
		runAudit(t, history, Options{Task: "second", IsArchive: true}, createArchive(t, history, Options{})).err,
		runAudit(t, history, Options{IsArchive: true}, continuous.Path).err,
		appendToArchive(t, history, continuous, Options{LastRound: 3}).err,
	} {
		if !errors.Is(err, ErrInvalidOptions) || !strings.Contains(err.Error(), "second") {
			t.Errorf("error is %v, expected invalid options that name task second", err)
		}
	}
}

func TestStateDirectoryKeepsTheProgressOfEachTask(t *testing.T) {
	history, directory := newTwoTaskHistory(), t.TempDir()
	history.AppendRounds(1)
	url := history.StartServer(t, nil)
	runAudit(t, history, Options{Task: "second", StateDirectory: directory}, url).requireRounds(t, 1, 2, 3)
	history.AppendRounds(1)
	runAudit(t, history, Options{StateDirectory: directory}, url).requireRounds(t, 1, 2, 3, 4)
	runAudit(t, history, Options{Task: "second", StateDirectory: directory}, url).requireRounds(t, 4)
}

func TestFollowingPassesAnOverdueRoundAndEndsWithARemovedTask(t *testing.T) {
	history := newTwoTaskHistory()
	delayed := testhistory.Round{DelayedTasks: []protocol.TaskName{"second"}}
	history.AppendRound(delayed)
	history.AppendNext(history.SelectTask("second").SignTaskStatus(protocol.TaskRemoved))
	pendingRounds := []testhistory.Round{delayed, {}, {}}
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t,
		func(path string, body []byte) []byte {
			if path == httpapi.PathHead && len(pendingRounds) > 0 {
				history.AppendRound(pendingRounds[0])
				pendingRounds = pendingRounds[1:]
			}
			return body
		})}})
	defer lightClient.Close()
	report, err := Follow(t.Context(), lightClient, addTestClock(Options{Task: "second"}))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "round and blob counts", []uint64{report.RoundCount, report.BlobCount}, []uint64{4, 3})
}

func TestEveryTaskOfARandomHistoryPassesLiveAndInArchives(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, testhistory.FirstDelaySeed} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := testhistory.NewRandomTaskHistory(seed, 20)
			url := history.StartServer(t, nil)
			for _, task := range history.Chain.GetSnapshot().ListTaskNames() {
				rounds := listLastRounds(history.ListTaskSummaries(task))
				runAudit(t, history, Options{Task: task}, url).requireRounds(t, rounds...)
				archived := Options{Task: task, IsArchive: true}
				runAudit(t, history, archived, createArchive(t, history, Options{Task: task})).requireRounds(t,
					rounds...)
				archived.IsLedgerOnly = true
				for _, position := range []int{0, len(rounds) / 2} {
					selection := Options{Task: task, IsLedgerOnly: true, FirstRound: rounds[position],
						LastRound: rounds[position]}
					runAudit(t, history, archived, createArchive(t, history, selection)).requireRounds(t,
						rounds[position])
					continuous := newArchiveDirectory(t)
					appendToArchive(t, history, continuous, selection).requireRounds(t, rounds[position])
					selection.LastRound = rounds[len(rounds)-1]
					testutil.RequireNoError(t, appendToArchive(t, history, continuous, selection).err)
					runAudit(t, history, archived, continuous.Path).requireRounds(t, rounds[position:]...)
				}
			}
		})
	}
}

// chain.Restore asks for one object at a time, so each request for a summary would cost a round trip.
func TestSelectedRoundReadsTheReplayWindowsOfOtherTasksInPages(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendRounds(12)
	summaryPaths := map[string]bool{}
	for _, summary := range history.Summaries {
		summaryPaths[httpapi.FormatObjectPath(protocol.HashValue(&summary))] = true
	}
	url := history.StartServer(t, func(path string, body []byte) []byte {
		if summaryPaths[path] {
			t.Errorf("audit requested the summary %s as an object", path)
		}
		return body
	})
	runAudit(t, history, Options{Task: "second", FirstRound: 12, LastRound: 12}, url).requireRounds(t, 12)
}

func TestRoundAfterARemovalIsAnInvalidOption(t *testing.T) {
	history := newTwoTaskHistory()
	history.AppendNext(history.SelectTask("second").SignTaskStatus(protocol.TaskRemoved))
	history.AppendRounds(3)
	url, lastTime := history.StartServer(t, nil), history.Chain.GetSnapshot().Header.Time.ToTime()
	lightClient := openClient(t, history, client.Options{Mirrors: []string{url}})
	defer lightClient.Close()
	_, followErr := Follow(t.Context(), lightClient, addTestClock(Options{Task: "second", FirstRound: 4, LastRound: 4}))
	for index, err := range []error{
		followErr,
		runAudit(t, history, Options{Task: "second", FirstRound: 4, LastRound: 4}, url).err,
		runAudit(t, history, Options{Task: "second", FirstRound: 3, LastRound: 99}, url).err,
		runAudit(t, history, Options{Task: "second", FirstRound: 5}, url).err,
		runAudit(t, history, Options{Task: "second", StartTime: lastTime}, url).err,
	} {
		if !errors.Is(err, ErrInvalidOptions) || !strings.Contains(err.Error(), "removed after round 3") {
			t.Errorf("error %d is %v, expected invalid options that name the removal", index, err)
		}
	}
	runAudit(t, history, Options{Task: "second", FirstRound: 3, LastRound: 3}, url).requireRounds(t, 3)
	runAudit(t, history, Options{Task: "second", FirstRound: 3, EndTime: lastTime.AddDate(1, 0, 0)}, url).requireRounds(t, 3)
}
