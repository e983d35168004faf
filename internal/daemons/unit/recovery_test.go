package unit

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// timedTrainer trains for the time that getDuration returns for Request.TimeLeft.
type timedTrainer struct {
	countingTrainer
	getDuration func(timeLeft time.Duration) time.Duration
}

func (s *timedTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	if err := notify.WaitForDuration(ctx, s.getDuration(request.TimeLeft)); err != nil {
		return nil, err
	}
	return s.countingTrainer.Train(ctx, request)
}

// runRound lets the open round last one period, and reports whether it saved the update of the unit.
func (u *testUnit) runRound() bool {
	round := u.network.GetHead().Last.State.Round.Number
	time.Sleep(mockstore.RoundPeriod)
	u.network.FinishRounds(1)
	return strings.Contains(u.getLog(), fmt.Sprintf(`"update saved" round=%d`+"\n", round))
}

// refuseUntil answers like an overloaded store until endTime.
func refuseUntil(endTime time.Time) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if time.Now().Before(endTime) {
			mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}
}

func TestFirstRoundAfterAFaultIsSaved(t *testing.T) {
	const period = mockstore.RoundPeriod
	for name, fault := range map[string]struct {
		path     string
		duration time.Duration
	}{
		"no upload": {"/v1/uploads/", period}, "late receipt": {"/v1/receipts/", period - 20*time.Second}, "no download": {"/v1/models/", period},
	} {
		for _, trainingDuration := range []time.Duration{time.Second, period * 3 / 10, period * 8 / 10} {
			for _, faultyRoundCount := range []int{1, 3} {
				t.Run(fmt.Sprint(name, " ", trainingDuration, " ", faultyRoundCount), func(t *testing.T) {
					runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
						u.config.Trainer = &timedTrainer{getDuration: func(time.Duration) time.Duration { return trainingDuration }}
						u.startDaemon()
						testutil.RequireEqual(t, "update before the fault", u.runRound(), true)
						for range faultyRoundCount {
							u.setFaults(refuseUntil(time.Now().Add(fault.duration)).RestrictTo(fault.path))
							u.runRound()
						}
						u.setFaults(nil)
						u.requireSavedRound()
						u.requireSavedRound()
					})
				})
			}
		}
	}
}

func TestOneFailedUploadLeavesTheTrainerItsTime(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		var lastTimeLeft atomic.Int64
		u.config.Trainer = &timedTrainer{getDuration: func(timeLeft time.Duration) time.Duration {
			lastTimeLeft.Store(int64(timeLeft))
			return time.Second
		}}
		u.setFaults(refuseUntil(time.Now().Add(mockstore.RoundPeriod)).RestrictTo("/v1/uploads/"))
		u.startDaemon()
		u.runRound()
		if isSaved, timeLeft := u.runRound(), time.Duration(lastTimeLeft.Load()); !isSaved || timeLeft < mockstore.RoundPeriod*3/4 {
			t.Fatalf("the trainer had %v, expected most of the period and a saved update; log:\n%s", timeLeft, u.getLog())
		}
	})
}

func TestTrainerThatUsesAllItsTimeAdaptsToASlowUpload(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &timedTrainer{getDuration: func(timeLeft time.Duration) time.Duration {
			u.setFaults(refuseUntil(time.Now().Add(timeLeft + 100*time.Second)).RestrictTo("/v1/uploads/"))
			return timeLeft - time.Second
		}}
		u.startDaemon()
		for range 7 {
			u.runRound()
		}
		savedCount := 0
		for range 10 {
			if u.runRound() {
				savedCount++
			}
		}
		testutil.RequireEqual(t, "saved updates", savedCount, 10)
	})
}

func TestFirstRoundAfterInvalidResponsesIsSaved(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.setFaults(mockstore.RewriteBody(func([]byte) []byte { return []byte("<html>Captive portal</html>") }))
		u.startDaemon()
		for range 4 {
			u.runRound()
		}
		u.setFaults(nil)
		testutil.RequireEqual(t, "update after the fault", u.runRound(), true)
	})
}

// appendBlockAfter commits a block that is duration later than the last one.
func (u *testUnit) appendBlockAfter(duration time.Duration) {
	blockTime := u.network.GetHead().Last.Header.Time.Add(protocol.NewMilliseconds(duration))
	u.network.Modify(func(ledger *testchain.Ledger) { ledger.Append(blockTime) })
}

func TestCrashOrRestartKeepsTheAdaptationToASlowUpload(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		program := &timedTrainer{getDuration: func(timeLeft time.Duration) time.Duration {
			u.setFaults(refuseUntil(time.Now().Add(timeLeft + 100*time.Second)).RestrictTo("/v1/uploads/"))
			return timeLeft - time.Second
		}}
		program.change = func(round uint64, _ *trainer.Result) error { return map[uint64]error{11: trainer.ErrNoData}[round] }
		u.config.Trainer = program
		u.startDaemon()
		for range 11 {
			u.runRound()
		}
		u.requireSavedRound()
		u.cutPower()
		u.startDaemon()
		u.requireSavedRound()
	})
}

func TestTrainerThatAFaultLeftTooLittleTimeRecovers(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		program := &timedTrainer{}
		program.getDuration = func(timeLeft time.Duration) time.Duration {
			program.change = func(uint64, *trainer.Result) error {
				return map[bool]error{true: trainer.ErrNoData}[timeLeft < time.Minute]
			}
			return time.Second
		}
		u.config.Trainer = program
		u.setFaults(refuseUntil(time.Now().Add(2 * mockstore.RoundPeriod)).RestrictTo("/v1/uploads/"))
		u.startDaemon()
		for range 3 {
			u.runRound()
		}
		u.requireSavedRound()
	})
}

func TestTrainerThatNeedsMostOfItsTimeRecoversFromSlowUploads(t *testing.T) {
	const availableTime, downloadEstimate, trainingTime = 9 * time.Second, 100 * time.Millisecond, 7300 * time.Millisecond
	var estimator uploadEstimator
	for index, uploadDuration := range []time.Duration{2 * time.Second, 2 * time.Second, 0, downloadEstimate, downloadEstimate} {
		timeLeft, _ := estimator.getTrainingTime(availableTime, downloadEstimate)
		testutil.RequireEqual(t, fmt.Sprint("success of training ", index), timeLeft >= trainingTime, uploadDuration > 0)
		if estimator.recordTraining(timeLeft, uploadDuration > 0); uploadDuration > 0 {
			estimator.recordDuration(uploadDuration)
		}
	}
}

func TestTrainerThatBecomesSlowerAfterSlowUploadsRecovers(t *testing.T) {
	const availableTime, downloadEstimate = 9 * time.Second, 100 * time.Millisecond
	estimator := uploadEstimator{Durations: [2]time.Duration{4 * time.Second, 4 * time.Second}, SufficientTime: 5 * time.Second}
	for _, expected := range []time.Duration{5 * time.Second, 5 * time.Second, availableTime - downloadEstimate} {
		timeLeft, _ := estimator.getTrainingTime(availableTime, downloadEstimate)
		testutil.RequireEqual(t, "time of the trainer", timeLeft, expected)
		estimator.recordTraining(timeLeft, false)
	}
}

func TestFailedTrainingsCostNoLaterRoundOnASlowUplink(t *testing.T) {
	for _, failureCount := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(failureCount, " failures"), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				var hasData atomic.Bool
				program := &timedTrainer{getDuration: func(timeLeft time.Duration) time.Duration { return timeLeft }}
				program.change = func(uint64, *trainer.Result) error { return map[bool]error{false: trainer.ErrNoData}[hasData.Load()] }
				u.config.Trainer = program
				u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if notify.WaitForDuration(request.Context(), 2*maxUploadMargin) == nil {
						honest.ServeHTTP(writer, request)
					}
				}).RestrictTo("/v1/uploads/"))
				hasData.Store(true)
				u.startDaemon()
				for range 4 {
					u.runRound()
				}
				u.requireSavedRound()
				hasData.Store(false)
				for range failureCount {
					u.runRound()
				}
				hasData.Store(true)
				for range 3 {
					u.requireSavedRound()
				}
			})
		})
	}
}

func TestLateUploadLowersNoEstimate(t *testing.T) {
	const availableTime, downloadEstimate = 9 * time.Second, 100 * time.Millisecond
	estimator := uploadEstimator{Durations: [2]time.Duration{5 * time.Second, 5 * time.Second}, UsesAllTime: true, FailureCount: 8}
	timeLeft, _ := estimator.getTrainingTime(availableTime, downloadEstimate)
	testutil.RequireEqual(t, "time after eight failures", timeLeft, availableTime-downloadEstimate)
	estimator.recordTraining(timeLeft, true)
	estimator.recordLateUpload(time.Second)
	for range 2 {
		timeLeft, _ = estimator.getTrainingTime(availableTime, downloadEstimate)
		testutil.RequireEqual(t, "time after the late upload", timeLeft, 4*time.Second)
		estimator.recordTraining(timeLeft, false)
	}
}
