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
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// requirePromptUpdate opens round, and expects its update within a few seconds of virtual time.
func (u *testUnit) requirePromptUpdate(round int) {
	u.Helper()
	time.Sleep(2 * time.Second)
	startTime := time.Now()
	u.network.FinishRounds(1)
	u.waitForLog(fmt.Sprintf(`"update saved" round=%d`+"\n", round))
	if duration := time.Since(startTime); duration > time.Second {
		u.Fatalf("the update of round %d took %v, expected at most 1s; log:\n%s", round, duration, u.getLog())
	}
}

func TestStalledDownloadOfAReleaseDelaysNoRound(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		exactHash := u.network.Network.Genesis.Model.Model.String()
		u.config.IsModelExact = true
		u.setFaults(mockstore.NeverRespond().RestrictTo("/v1/models/" + exactHash))
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		for round := 2; round <= 4; round++ {
			u.requirePromptUpdate(round)
		}
		testutil.RequireEqual(t, "postponed downloads", strings.Count(u.getLog(), "download postponed"), 3)
		u.setFaults(nil)
		u.requirePromptUpdate(5)
		u.waitForLog("model installed")
	})
}

func TestStalledDownloadOfACandidateDelaysNoRound(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.installScoringTrainer(-10)
		u.setFaults(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			candidate := u.network.GetHead().Last.State.Release.Candidate.Model
			if candidate.Round > 0 && strings.Contains(u.getLog(), `"update saved" round=5`) && strings.HasPrefix(request.URL.Path, "/v1/models/"+candidate.Model.Quantized.String()) {
				mockstore.NeverRespond()(writer, request, honest)
			}
			honest.ServeHTTP(writer, request)
		})
		// The unit trains on the candidate in round 5, and would otherwise score that download.
		u.config.Trainer.(*scoringTrainer).change = func(uint64, *trainer.Result) error { return u.fs.RemoveAll("/unit/" + lastCopyFileName) }
		u.startDaemon()
		u.runUntil(3)
		for round := 5; round <= 7; round++ {
			u.requirePromptUpdate(round)
		}
		u.waitForLog("download postponed")
	})
}

// slowEvaluator needs longer for an evaluation than the test leaves between two rounds.
type slowEvaluator struct {
	countingTrainer
	finishedCount atomic.Int32
}

func (*slowEvaluator) CanEvaluate() bool { return true }

func (s *slowEvaluator) Evaluate(ctx context.Context, _ *trainer.Request) (float64, error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(5 * time.Second):
		s.finishedCount.Add(1)
		return 1, nil
	}
}

func TestEvaluationIsPreemptedOnceAndThenFinishes(t *testing.T) {
	options := onlyUnitOptions
	options.ReleaseInterval = 8
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		evaluator := &slowEvaluator{}
		u.config.Trainer = evaluator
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
		testutil.RequireEqual(t, "finished evaluations", evaluator.finishedCount.Load(), 2)
	})
}
