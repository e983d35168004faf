package unit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// fullFS fails to replace the files whose path matches isFull.
type fullFS struct {
	vfs.FS
	isFull func(path string) bool
}

func (f fullFS) Rename(oldPath, newPath string) error {
	if f.isFull(newPath) {
		return syscall.ENOSPC
	}
	return f.FS.Rename(oldPath, newPath)
}

// commandLikeTrainer declares its tasks in its first result, and finds that training harms its stop,
// unless isHelped. It scores no candidate, so only operators release models.
type commandLikeTrainer struct {
	countingTrainer
	hasRun, cannotTrain, isHelped atomic.Bool
	// getFailure, unless nil, returns the error of a local evaluation.
	getFailure func(isInitialModel bool) error
}

func (c *commandLikeTrainer) HasDeclaredTasks() bool { return c.hasRun.Load() }
func (c *commandLikeTrainer) CanEvaluate() bool      { return c.hasRun.Load() }

func (c *commandLikeTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	if c.cannotTrain.Load() {
		return nil, errors.New("exit status 1")
	}
	c.hasRun.Store(true)
	return c.countingTrainer.Train(ctx, request)
}

func (c *commandLikeTrainer) Evaluate(_ context.Context, request *trainer.Request) (float64, error) {
	if !request.IsLocal {
		return 0, trainer.ErrNoData
	} else if c.isHelped.Load() {
		return 1, nil
	}
	loss := 1.0
	for _, weight := range request.Model.Tensors[0].Floats {
		loss += 10 * float64(weight)
	}
	if c.getFailure != nil {
		if err := c.getFailure(loss == 1); err != nil {
			return 0, err
		}
	}
	c.hasRun.Store(true)
	return loss, nil
}

func (u *testUnit) commitAction(action protocol.Action) {
	u.network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignProposal(action)) })
}

func (u *testUnit) getRound() uint64 { return u.network.GetHead().Last.State.Round.Number }

// runRounds finishes count rounds, and waits until the unit is done with the next.
func (u *testUnit) runRounds(count uint64) { u.runUntil(u.getRound() + count - 1) }

// releaseTrainingModel forces the release of the current base model without a hold, so that the unit may decline it.
func (u *testUnit) releaseTrainingModel() protocol.RoundModel {
	state := u.network.GetHead().Last.State
	model := protocol.RoundModel{Round: state.Round.Number - 1, Model: state.Round.BaseModel, Config: state.Config}
	u.commitAction(protocol.Action{ForceRelease: &model})
	u.network.FinishRounds(1)
	return model
}

func (u *testUnit) requireInstalledRound(expected, expectedDeclined uint64) {
	u.Helper()
	if model := u.readStatus().Model; model.Round != expected || model.DeclinedRound != expectedDeclined || model.FileHash != protocol.HashBytes(u.readModel()) {
		u.Fatalf("unit records %+v, expected an intact round %d and declined round %d; log:\n%s", model, expected, expectedDeclined, u.getLog())
	}
}

func (u *testUnit) readModel() []byte {
	return testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+modelFileName))
}

func TestRestartedUnitComparesBeforeItsFirstSampledRound(t *testing.T) {
	for _, isTaskRecorded := range []bool{true, false} {
		t.Run(fmt.Sprint("recorded ", isTaskRecorded), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				u.config.Trainer = &commandLikeTrainer{}
				u.startDaemon()
				u.runUntil(2)
				u.cutPower()
				files := &directory{fs: u.fs, path: u.config.Directory}
				if stored, _, _ := files.readState(); !isTaskRecorded { // As release 0.3.0 wrote it.
					testutil.RequireNoError(t, files.writeState(&state{Version: stored.Version, Usage: stored.Usage, Model: stored.Model}))
				}
				released := u.releaseTrainingModel()
				// The unit returns too late to train.
				u.network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline - 9000) })
				restarted := &commandLikeTrainer{}
				restarted.cannotTrain.Store(isTaskRecorded)
				u.config.Trainer = restarted
				u.startDaemon()
				u.runRounds(0)
				u.requireInstalledRound(0, released.Round)
			})
		})
	}
}

func TestFailedComparisonPostponesTheInstallation(t *testing.T) {
	for name, getFailure := range map[string]func(bool) error{
		"crash":         func(bool) error { return errors.New("exit status 1") },
		"stale sensor":  func(bool) error { return trainer.ErrNoData },
		"one crash":     nil,
		"release alone": func(isInitialModel bool) error { return map[bool]error{false: trainer.ErrNoData}[isInitialModel] },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				var isFaulty atomic.Bool
				u.config.Trainer = &commandLikeTrainer{getFailure: func(isInitialModel bool) error {
					if getFailure == nil && isFaulty.Swap(false) {
						return errors.New("exit status 1")
					} else if getFailure != nil && isFaulty.Load() {
						return getFailure(isInitialModel)
					}
					return nil
				}}
				u.startDaemon()
				u.runUntil(2)
				u.releaseTrainingModel()
				u.runRounds(0)
				isFaulty.Store(true)
				released := u.releaseTrainingModel()
				u.runRounds(20)
				isFaulty.Store(false)
				u.runRounds(8)
				u.requireInstalledRound(0, released.Round)
			})
		})
	}
}

func TestComparisonThatNeverRunsDoesNotBlockReleasesForever(t *testing.T) {
	for name, test := range map[string]struct {
		isReleaseEvaluable   bool
		minRounds, maxRounds uint64
	}{"broken trainer": {false, 250, 300}, "broken installed model": {true, 1, 4}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				program := &commandLikeTrainer{getFailure: func(isInitialModel bool) error {
					return map[bool]error{true: errors.New("exit status 1")}[isInitialModel || !test.isReleaseEvaluable]
				}}
				u.config.Trainer = program
				u.startDaemon()
				u.runUntil(2)
				program.cannotTrain.Store(true)
				released := u.releaseTrainingModel()
				u.runRounds(test.minRounds)
				u.requireInstalledRound(0, 0)
				u.cutPower()
				u.startDaemon()
				u.runRounds(test.maxRounds - test.minRounds)
				u.requireInstalledRound(released.Round, 0)
			})
		})
	}
}

func TestFailedInstallationKeepsTheRecordAndTheDownload(t *testing.T) {
	for _, isExact := range []bool{false, true} {
		t.Run(fmt.Sprint("exact ", isExact), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				var isFull atomic.Bool
				u.isFull = func(path string) bool {
					return isFull.Load() && !strings.Contains(path, "checkpoint") && !strings.Contains(path, "unit.")
				}
				program := &commandLikeTrainer{}
				program.isHelped.Store(true)
				u.config.Trainer, u.config.IsModelExact = program, isExact
				u.startDaemon()
				u.runUntil(2)
				isFull.Store(true)
				released := u.releaseTrainingModel()
				u.runRounds(2)
				u.setFaults(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if strings.Contains(request.URL.Path, released.Model.Model.String()) && isExact {
						t.Errorf("unit downloaded the release again")
					}
					honest.ServeHTTP(writer, request)
				})
				u.runRounds(5)
				u.requireInstalledRound(0, 0)
				program.isHelped.Store(false)
				isFull.Store(false)
				u.runRounds(1)
				u.requireInstalledRound(0, released.Round)
			})
		})
	}
}

func TestForcedReleaseIsNotDelayedByTheFailuresOfAnother(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{getFailure: func(isInitialModel bool) error {
			return map[bool]error{false: errors.New("exit status 1")}[isInitialModel]
		}}
		u.startDaemon()
		u.runUntil(1)
		state := u.network.GetHead().Last.State
		earlier := protocol.RoundModel{Round: 1, Model: state.Round.BaseModel, Config: state.Config}
		u.runRounds(1)
		u.releaseTrainingModel()
		u.runRounds(33)
		u.requireInstalledRound(0, 0)
		u.commitAction(protocol.Action{ForceRelease: &earlier})
		u.runRounds(2)
		u.requireInstalledRound(1, 0)
	})
}

func TestDamagedModelThatTheStopKeptIsRestored(t *testing.T) {
	for _, source := range []string{"backup", "stores", "nowhere"} {
		t.Run(source, func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				u.config.Source, u.config.Trainer = &laggingSource{}, &narrowForecaster{}
				u.startDaemon()
				u.runUntil(0)
				u.network.ReplaceModel(mockstore.NewModel(400), "wide")
				u.runUntil(8)
				kept := u.readModel()
				testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, "/unit/"+modelFileName, nil))
				if source != "backup" {
					testutil.RequireNoError(t, u.fs.RemoveAll("/unit/model.backup.safetensors"))
				}
				if source != "stores" {
					u.setFaults(mockstore.RefuseWith(protocol.CodeExpired).RestrictTo("/v1/models/" + u.readStatus().Model.Source.String()))
				}
				if u.runRounds(2); source != "nowhere" {
					u.requireModel(kept)
				} else if _, err := u.fs.Stat("/unit/" + modelFileName); err == nil {
					t.Fatalf("the stop serves a damaged model, or one that it cannot run; log:\n%s", u.getLog())
				}
			})
		})
	}
}

// sendAtRate sends each honest body at bytesPerSecond.
func sendAtRate(bytesPerSecond int) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		response := httptest.NewRecorder()
		honest.ServeHTTP(response, request)
		for name, values := range response.Header() {
			writer.Header()[name] = values
		}
		for writer.WriteHeader(response.Code); response.Body.Len() > 0 && notify.WaitForDuration(request.Context(), time.Second/10) == nil; {
			_, _ = writer.Write(response.Body.Next(bytesPerSecond / 10)) // A broken connection also ends the context.
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

func TestPreemptedDownloadOfAReleaseResumes(t *testing.T) {
	options := onlyUnitOptions
	options.ReleaseInterval = 1000
	options.Model = mockstore.NewModel(250_000)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		u.config.IsModelExact = true
		u.setFaults(sendAtRate(150_000).RestrictTo("/v1/models/" + u.network.Network.Genesis.Model.Model.String()))
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		for round := 2; round <= 7; round++ {
			u.requirePromptUpdate(round)
		}
		if log := u.getLog(); !strings.Contains(log, "download postponed") || !strings.Contains(log, "model installed") {
			t.Fatalf("the model was not installed after preempted downloads; log:\n%s", log)
		}
	})
}

func TestAlwaysSampledUnitWithExactModelScores(t *testing.T) {
	options := onlyUnitOptions
	options.ReleaseInterval = 8
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		u.config.Trainer, u.config.IsModelExact = &slowEvaluator{}, true
		u.startDaemon()
		u.runUntil(7)
		for round := 9; !strings.Contains(u.getLog(), "candidate scored"); round++ {
			if u.network.GetHead().Last.State.Release.LastVerdict != "" {
				t.Fatalf("the candidate was never scored; log:\n%s", u.getLog())
			}
			time.Sleep(2 * time.Second)
			u.network.FinishRounds(1)
			u.waitForLog(fmt.Sprintf(`"update saved" round=%d`+"\n", round))
		}
	})
}

func TestLossOfBothStateFilesInstallsNoDeclinedRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{}
		u.startDaemon()
		u.runUntil(2)
		released := u.releaseTrainingModel()
		u.runRounds(0)
		u.stop()
		for _, name := range stateFileNames {
			testutil.RequireNoError(t, u.fs.Remove("/unit/"+name))
		}
		u.startDaemon()
		u.runRounds(1)
		u.requireInstalledRound(0, released.Round)
	})
}

// trainingOnlyTrainer declares that it lacks the task evaluate.
type trainingOnlyTrainer struct{ commandLikeTrainer }

func (*trainingOnlyTrainer) CanEvaluate() bool { return false }

func TestRestartedTrainerWithoutEvaluationPostponesNoRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &trainingOnlyTrainer{}
		u.startDaemon()
		u.runUntil(2)
		u.cutPower()
		released, restarted := u.releaseTrainingModel(), &trainingOnlyTrainer{}
		restarted.cannotTrain.Store(true)
		u.config.Trainer = restarted
		u.startDaemon()
		u.runRounds(0)
		u.requireInstalledRound(released.Round, 0)
	})
}

func TestDownloadOfTheBaseModelResumesAfterTheLinkDrops(t *testing.T) {
	options := onlyUnitOptions
	options.Model = mockstore.NewModel(500_000)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		var firstSegmentCount atomic.Int32
		var dropTime atomic.Pointer[time.Time]
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if dropTime.CompareAndSwap(nil, new(time.Now())) {
				firstSegmentCount.Add(1)
				mockstore.InterruptBody(0)(writer, request, honest)
			} else if time.Since(*dropTime.Load()) < time.Second {
				panic(http.ErrAbortHandler)
			} else if request.URL.Query().Get("segment") == "0" && !strings.Contains(u.getLog(), "update saved") {
				firstSegmentCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		testutil.RequireEqual(t, "downloads from the first segment", firstSegmentCount.Load(), 1)
	})
}

func TestAbandonedDownloadCountsWhatIsOnItsWay(t *testing.T) {
	options := onlyUnitOptions
	options.Model = mockstore.NewModel(500_000)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		u.config.MonthlyByteLimit = 100 << 20
		var requestCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) > 1 {
				mockstore.NeverRespond()(writer, request, honest)
			}
			sendAtRate(200_000)(writer, request, honest)
		}).RestrictTo("/v1/models/"))
		u.startDaemon()
		time.Sleep(time.Second)
		u.stop()
		if usedBytes := u.readStatus().Usage.Bytes; usedBytes < 350_000 || usedBytes > 550_000 {
			t.Errorf("usage is %d bytes after 200,000 of a download, expected about twice that", usedBytes)
		}
	})
}
