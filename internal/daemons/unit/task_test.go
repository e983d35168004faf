package unit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// taskOptions leaves six of eight units to further tasks.
var taskOptions = mockstore.Options{SampleSize: 2, ReleaseInterval: 4}

// selectOwnUnit makes the unit of the test the whole sample of a task.
func selectOwnUnit(action *protocol.AddTask) {
	action.Units, action.Config.Parameters.SampleSize = []protocol.PublicKey{testchain.DeriveKey("unit", 0).GetPublicKey()}, 1
}

func (u *testUnit) getSnapshot() (snapshot *chain.Snapshot) {
	u.network.Modify(func(ledger *testchain.Ledger) { snapshot = ledger.Chain.GetSnapshot() })
	return snapshot
}

// runOpenRound waits until the unit has ended the open round, which may include the wait for its check-in.
func (u *testUnit) runOpenRound() (round uint64, name protocol.TaskName, isSampled bool) {
	snapshot := u.getSnapshot()
	endLine := fmt.Sprintf("\"round ended\" round=%d\n", snapshot.State.Round.Number)
	for deadline := time.Now().Add(20 * mockstore.RoundPeriod); !strings.Contains(u.getLog(), endLine); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			u.Fatalf("timeout waiting for %s; log:\n%s", endLine, u.getLog())
		}
	}
	name, isSampled = snapshot.FindSampledTask(u.config.Key.GetPublicKey())
	u.network.FinishRounds(1)
	return snapshot.State.Round.Number, name, isSampled
}

func (u *testUnit) hasFile(path string) bool {
	_, err := u.fs.Stat(path)
	return err == nil
}

func TestEachTaskRunsWithItsOwnTrainer(t *testing.T) {
	runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
		var second, failing countingTrainer
		failing.change = func(uint64, *trainer.Result) error { return errors.New("exit status 1") }
		u.config.Tasks = map[protocol.TaskName]TaskConfig{"second": {Trainer: &second}, "failing": {Trainer: &failing}}
		for index, task := range [][2]protocol.TaskName{{"second"}, {"failing"}, {"foreign"}, {"child", "second"}, {"grandchild", "child"}} {
			u.network.AddTask(task[0], float32(index+1), func(action *protocol.AddTask) {
				if action.Config.Parameters.SampleSize = 1; task[1] != "" {
					action.Source = &task[1]
				}
			})
			u.network.FinishRounds(1)
		}
		u.startDaemon()
		counts := map[protocol.TaskName]int32{}
		for len(counts) < 6 {
			round, name, isSampled := u.runOpenRound()
			testutil.RequireEqual(t, fmt.Sprint("receipt of round ", round, " for task ", name), u.hasFile(fmt.Sprintf("/unit/receipts/%d.json", round)),
				isSampled && name != "failing" && name != "foreign")
			if isSampled {
				counts[name]++
			}
		}
		u.stop()
		u.requireTrainingCount(counts[protocol.DefaultTask])
		testutil.RequireEqual(t, "runs of the second trainer", second.callCount.Load(), counts["second"]+counts["child"]+counts["grandchild"])
		testutil.RequireEqual(t, "runs of the failing trainer", failing.callCount.Load(), counts["failing"])
		testutil.RequireEqual(t, "files of a task without a trainer", u.hasFile("/unit/tasks/foreign"), false)
	})
}

func TestReleaseOfATaskIsInstalledAtItsOwnPathAndThatOfAnExperimentNowhere(t *testing.T) {
	for _, isExperiment := range []bool{false, true} {
		t.Run(fmt.Sprint("experiment ", isExperiment), func(t *testing.T) {
			runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
				scoring := u.installScoringTrainer(-1)
				if !isExperiment {
					u.config.Tasks = map[protocol.TaskName]TaskConfig{"b": {Trainer: scoring}}
				}
				u.network.AddTask("b", 1, func(action *protocol.AddTask) {
					selectOwnUnit(action)
					action.Source = new(protocol.DefaultTask)
				})
				u.network.FinishRounds(1)
				u.startDaemon()
				for range 9 {
					u.runOpenRound()
				}
				state, schema := u.getSnapshot().SelectTask("b").State.Release, &u.network.Network.Genesis.Config.Schema
				testutil.RequireEqual(t, "the unit's scores have released a model", state.Released.Round > 0, true)
				u.requireModel(mockstore.NewModel(300).Encode())
				testutil.RequireEqual(t, "a model was overwritten", strings.Contains(u.getLog(), "damaged"), false)
				expected := testutil.RequireValue(aggregate.DecodeQuantized(schema, u.network.GetContent(state.Released.Model.Quantized))).Encode()
				actual, _ := vfs.ReadFile(u.fs, "/unit/model-b.safetensors")
				testutil.RequireEqual(t, "the release is installed", string(actual) == string(expected), !isExperiment)

				u.network.Modify(func(ledger *testchain.Ledger) {
					ledger.AppendNext(ledger.SelectTask("b").SignTaskStatus(protocol.TaskRemoved))
				})
				u.runOpenRound()
				u.runOpenRound()
				testutil.RequireEqual(t, "copy after the removal", u.hasFile("/unit/tasks/b/"+lastCopyFileName), false)
				testutil.RequireEqual(t, "model after the removal", u.hasFile("/unit/model-b.safetensors"), !isExperiment)
				u.stop()
				u.config.Tasks = nil
				u.startDaemon()
				u.runOpenRound()
				testutil.RequireEqual(t, "files without the configuration", u.hasFile("/unit/model-b.safetensors") || u.hasFile("/unit/tasks/b"), false)
				u.requireModel(mockstore.NewModel(300).Encode())
			})
		})
	}
}

// The task has the round interval 1000, so its release stays and it samples no unit.
func TestUnitRequestsNothingForATaskThatDoesNotConcernIt(t *testing.T) {
	runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
		u.config.Tasks = map[protocol.TaskName]TaskConfig{"idle": {Trainer: &u.trainer}, "listed": {Trainer: &u.trainer}}
		u.network.AddTask("idle", 1, func(action *protocol.AddTask) { action.Config.Parameters.RoundInterval = 1000 })
		u.network.AddTask("listed", 2, func(action *protocol.AddTask) {
			action.Units, action.Config.Parameters.SampleSize = []protocol.PublicKey{u.network.UnitKeys[1].GetPublicKey()}, 1
		})
		u.network.FinishRounds(2)
		var taskRequestCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.HasSuffix(request.URL.Path, u.network.GetHead().Last.State.Tasks.States.String()) {
				taskRequestCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		}))
		u.startDaemon()
		u.runOpenRound()
		testutil.RequireEqual(t, "the first round loads the task", taskRequestCount.Swap(0) > 0, true)
		for range 10 {
			u.runOpenRound()
		}
		testutil.RequireEqual(t, "requests for the states of tasks", taskRequestCount.Load(), 0)
		testutil.RequireEqual(t, "model of a task for which the unit is not eligible", u.hasFile("/unit/model-listed.safetensors"), false)
		testutil.RequireNoError(t, u.fs.Remove("/unit/model-idle.safetensors"))
		u.runOpenRound()
		u.runOpenRound()
		testutil.RequireEqual(t, "the lost model is restored", u.hasFile("/unit/model-idle.safetensors"), true)
	})
}

// hangingEvaluator uses up the time of every evaluation.
type hangingEvaluator struct {
	scoringTrainer
	evaluationCount atomic.Int32
}

func (h *hangingEvaluator) Evaluate(ctx context.Context, request *trainer.Request) (float64, error) {
	h.evaluationCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, request.TimeLeft)
	defer cancel()
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestHangingEvaluationIsRepeatedEverMoreRarely(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{SampleSize: 2, ReleaseInterval: 1}, func(t *testing.T, u *testUnit) {
		var hanging hangingEvaluator
		u.config.Tasks = map[protocol.TaskName]TaskConfig{"b": {Trainer: &hanging}}
		u.network.AddTask("b", 1, selectOwnUnit)
		u.network.FinishRounds(1)
		u.startDaemon()
		for range 34 {
			u.runOpenRound()
		}
		if count := hanging.evaluationCount.Load(); count < 2 || count > 6 {
			t.Errorf("34 rounds have %d evaluations, expected 2 to 6", count)
		}
	})
}

// The unit is not eligible for "a", so only the experiment needs the base unless "c" installs a model.
func TestFrozenBaseOfAnotherTaskIsKeptAndShared(t *testing.T) {
	for _, names := range [][]protocol.TaskName{{"a", "experiment"}, {"a", "experiment", "c"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			base := newTestBase(1, 1)
			runInVirtualTime(t, taskOptions, func(t *testing.T, u *testUnit) {
				u.setFaults(base.serveWith(nil))
				u.config.Tasks = map[protocol.TaskName]TaskConfig{"a": {Trainer: &u.trainer}, "c": {Trainer: &u.trainer}}
				for _, name := range names {
					u.network.AddTask(name, 1, func(action *protocol.AddTask) {
						action.Config.Schema, action.Config.Parameters.SampleSize = *base.options.Schema, 1
						switch name {
						case "a":
							action.Units = []protocol.PublicKey{u.network.UnitKeys[1].GetPublicKey()}
						case "experiment":
							action.Source = &names[0]
						}
					})
					u.network.FinishRounds(1)
				}
				for range 2 {
					u.startDaemon()
					u.runOpenRound()
					u.runOpenRound()
					u.stop()
					testutil.RequireEqual(t, "the unit has the base", u.hasBase(base), true)
				}
				testutil.RequireEqual(t, "requests", base.takeStarts(), []int{0})
			})
		})
	}
}
