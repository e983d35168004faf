package admission

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLaterStagesStartFirstAndOnlyResumedDownloadsNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(nil)
		var hasRoom atomic.Bool
		var requests sync.WaitGroup
		var order []int
		for index, work := range []flow.Work{
			flow.WorkDownload, flow.WorkOpening, flow.WorkDownload, flow.WorkUpload, flow.WorkResumedDownload,
			flow.WorkUpload, flow.WorkResumedDownload,
		} {
			requests.Go(func() {
				testutil.RequireNoError(t, scheduler.Wait(t.Context(), flow.AdmissionRequest{Work: work, TryStart: func() bool {
					if hasRoom.Load() {
						order = append(order, index)
					}
					return hasRoom.Load()
				}}))
			})
			time.Sleep(time.Second + time.Millisecond)
		}
		hasRoom.Store(true)
		requests.Wait()
		testutil.RequireEqual(t, "order", order, []int{3, 5, 6, 4, 0, 2, 1})
	})
}

func TestWaitEndsWithItsContextOrItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(nil)
		blocked := flow.AdmissionRequest{Work: flow.WorkDownload, TryStart: func() bool { return false }}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testutil.RequireEqual(t, "timeout", errors.Is(scheduler.Wait(ctx, blocked), context.DeadlineExceeded), true)
		testutil.RequireEqual(t, "waiting downloads", scheduler.CountRequests(flow.WorkDownload), 0)
		time.AfterFunc(time.Second, scheduler.CloseRound)
		testutil.RequireEqual(t, "expiry", errors.Is(scheduler.Wait(t.Context(), blocked), ErrRoundClosed), true)
	})
}

func TestNoticesGetSeveralBatchesForEachCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const completionCount = 10
		scheduler, startTime := NewScheduler(func() int { time.Sleep(time.Second); return 1 }), time.Now()
		for range completionCount * noticeBatchesPerStart {
			testutil.RequireNoError(t, scheduler.WaitForNotices(t.Context()))
		}
		testutil.RequireEqual(t, "duration", time.Since(startTime), completionCount*time.Second)
		time.Sleep(time.Second) // The last completion ends.
	})
}

func TestRunnableGoroutinesReduceTheCreditToOne(t *testing.T) {
	testutil.WaitUntil(t, "an idle process has credit for each core", func() bool {
		return WaitForProcessor() > runtime.GOMAXPROCS(0)
	})
	var isStopped atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer isStopped.Store(true)
	for range 4 * runnablePerCore * runtime.GOMAXPROCS(0) {
		load.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	testutil.WaitUntil(t, "a saturated process has one credit", func() bool { return WaitForProcessor() == 1 })
}
