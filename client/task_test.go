package client_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var taskNames = []protocol.TaskName{protocol.DefaultTask, "all", "half"}

// newTaskHistory returns a history whose further tasks have their first sample in round 3. Round 5 is open.
func newTaskHistory() *testhistory.History {
	history := testhistory.New(testchain.Options{UnitCount: 40, Config: testchain.NewConfig(4)})
	history.AddTask("all", 3, 700, 0)
	history.AddTask("half", 5, 900, protocol.BucketCount/2)
	history.AppendRounds(4)
	return history
}

func openTaskClient(t *testing.T, history *testhistory.History, filter testhistory.Filter, key *protocol.PrivateKey) *client.Client {
	options := client.Options{Mirrors: []string{history.StartServer(t, filter)}, UnitKey: key, RetryDuration: 1}
	reader := testutil.RequireValue(client.Open(history.Network, options))
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

func TestTaskReturnsItsOwnSummariesOnce(t *testing.T) {
	history := newTaskHistory()
	reader := openTaskClient(t, history, nil, nil)
	var tasks []*client.Task
	for _, name := range taskNames {
		tasks = append(tasks, reader.SelectTask(name))
		testutil.RequireValue(tasks[len(tasks)-1].Sync(t.Context()))
	}
	history.AppendRounds(3)
	for _, task := range tasks {
		expected := history.ListTaskSummaries(task.GetName())
		testutil.RequireValue(reader.Sync(t.Context()))
		summary := testutil.RequireValue(task.GetSummary(t.Context(), 4)) // It loads the new view before the sync of task.
		testutil.RequireEqual(t, "summary", protocol.HashValue(summary), protocol.HashValue(&expected[len(expected)-4]))
		testutil.RequireEqual(t, "task of the manifest", testutil.RequireValue(task.GetManifest(t.Context(), 4)).Task, task.GetName())
		actual := testutil.RequireValue(task.Sync(t.Context())).Summaries
		testutil.RequireEqual(t, "new summaries", protocol.HashValue(actual), protocol.HashValue(expected[len(expected)-3:]))
		testutil.RequireEqual(t, "repeated summaries", len(testutil.RequireValue(task.Sync(t.Context())).Summaries), 0)
	}
	_, err := reader.SelectTask("other").Sync(t.Context())
	testutil.RequireEqual(t, "code for an unknown task", protocol.GetErrorCode(err), protocol.CodeNotFound)
}

func TestSummaryOfAnotherTaskIsRefused(t *testing.T) {
	history := newTaskHistory()
	for _, served := range []protocol.Summary{history.ListTaskSummaries("all")[1], history.ListTaskSummaries(protocol.DefaultTask)[0]} {
		task := openTaskClient(t, history, func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/v1/tasks/half/rounds/") {
				return protocol.Encode(&served)
			}
			return body
		}, nil).SelectTask("half")
		if summary, err := task.GetSummary(t.Context(), served.Round); !errors.Is(err, client.ErrVerification) {
			t.Errorf("summary is %+v with error %v, expected a verification failure", summary, err)
		}
	}
}

func TestConfigsOfAllTasksAreCached(t *testing.T) {
	history := newTaskHistory()
	var requestCount atomic.Int32
	reader := openTaskClient(t, history, func(_ string, body []byte) []byte { requestCount.Add(1); return body }, nil)
	var hashes []protocol.Hash
	for _, name := range taskNames {
		hashes = append(hashes, testutil.RequireValue(reader.SelectTask(name).Sync(t.Context())).View.GetState().Config)
		testutil.RequireValue(reader.GetConfig(t.Context(), hashes[len(hashes)-1]))
	}
	requestCount.Store(0)
	for random, index := rand.New(rand.NewPCG(1, 1)), 0; index < 50; index++ {
		hash := hashes[random.IntN(len(hashes))]
		testutil.RequireEqual(t, "hash of the config", protocol.HashValue(testutil.RequireValue(reader.GetConfig(t.Context(), hash))), hash)
	}
	testutil.RequireEqual(t, "requests", requestCount.Load(), 0)
}

func TestUnitFindsItsTaskWithOneRequestInAll(t *testing.T) {
	history, sampledTasks := newTaskHistory(), map[protocol.TaskName]bool{}
	for _, key := range history.UnitKeys[:10] {
		var objectCount atomic.Int32
		unit := openTaskClient(t, history, func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/v1/objects/") {
				objectCount.Add(1)
			}
			return body
		}, key)
		for range 4 {
			view := testutil.RequireValue(unit.Sync(t.Context())).View
			name, isSampled, err := unit.FindSampledTask(t.Context(), view)
			testutil.RequireNoError(t, err)
			expected, isExpected := history.Chain.GetSnapshot().FindSampledTask(key.GetPublicKey())
			if isSampled != isExpected || isSampled && name != expected {
				t.Fatalf("task is %s (%t), expected %s (%t)", name, isSampled, expected, isExpected)
			}
			sampledTasks[name] = true
			history.AppendRounds(1)
		}
		testutil.RequireEqual(t, "at most one object was requested", objectCount.Load() <= 1, true)
	}
	testutil.RequireEqual(t, "tasks that sampled a unit", len(sampledTasks), len(taskNames))
}

func TestExplanationFindsTheTaskOfAUnit(t *testing.T) {
	history := newTaskHistory()
	reader := openTaskClient(t, history, nil, nil)
	for _, name := range taskNames {
		manifest := testutil.RequireValue(reader.SelectTask(name).GetManifest(t.Context(), 3))
		explanation := testutil.RequireValue(reader.ExplainUpdate(t.Context(), 3, manifest.Updates[0].Unit))
		testutil.RequireEqual(t, "status", explanation.Status, client.StatusCounted)
	}
}

func TestClientViewNamesTheRoundOfAnOverdueDefaultTask(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.Append(ledger.AppendAwaitedRound())
	view := &client.View{Head: *ledger.GetHead(uint64(len(ledger.Blocks)))}
	testutil.RequireEqual(t, "round of the network", view.GetRound().Number, 5)
	testutil.RequireEqual(t, "round of the training file", view.GetTrainingFile().Round, 3)
	testutil.RequireEqual(t, "round of the training model", view.GetTrainingModel().Round, 2)
}

func TestRoundAfterARemovalIsNotRetryable(t *testing.T) {
	history := newTaskHistory()
	history.AppendNext(history.SelectTask("all").SignTaskStatus(protocol.TaskRemoved))
	history.AppendNext(history.SelectTask("half").SignTaskStatus(protocol.TaskPaused))
	for range 2 {
		history.AppendRounds(1)
		reader := openTaskClient(t, history, nil, nil)
		testutil.RequireValue(reader.SelectTask("all").GetRoundModel(t.Context(), 5))
		for _, round := range []uint64{6, 99} {
			_, err := reader.SelectTask("all").GetRoundModel(t.Context(), round)
			if errors.Is(err, client.ErrUnavailable) || protocol.GetErrorCode(err) != protocol.CodeNotFound {
				t.Errorf("round %d of a removed task has error %v, expected code not_found", round, err)
			}
		}
		if _, err := reader.SelectTask("half").GetRoundModel(t.Context(), 99); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a later round of a paused task has error %v, expected %v", err, client.ErrUnavailable)
		}
	}
}
