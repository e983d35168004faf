package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLaterStagesStartFirstAndInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		var hasRoom atomic.Bool
		var requests sync.WaitGroup
		var order []int
		for index, priority := range []Priority{PriorityUpload, PriorityOpening, PriorityDownload, PriorityDownload, PriorityResumedDownload, PriorityUpload} {
			requests.Go(func() {
				testutil.RequireNoError(t, admission.Wait(t.Context(), priority, func() bool {
					if priority == PriorityUpload && !hasRoom.Load() {
						return false
					}
					order = append(order, index)
					return true
				}))
			})
			time.Sleep(2 * maxUploadDelay)
		}
		hasRoom.Store(true)
		requests.Wait()
		testutil.RequireEqual(t, "order", order, []int{0, 5, 4, 2, 3, 1})
	})
}

func TestDownloadsStartBesideABrieflyWaitingUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _ = admission.Wait(ctx, PriorityUpload, func() bool { return false }) }()
		for _, test := range []struct{ arrivalDelay, expectedWait time.Duration }{
			{maxUploadDelay / 2, 0}, {maxUploadDelay, time.Second - 3*maxUploadDelay/2},
		} {
			time.Sleep(test.arrivalDelay)
			startTime := time.Now()
			testutil.RequireNoError(t, admission.Wait(t.Context(), PriorityDownload, func() bool { return true }))
			if wait := time.Since(startTime); wait < test.expectedWait || wait > test.expectedWait+admissionInterval {
				t.Errorf("download waited %s, expected %s", wait, test.expectedWait)
			}
		}
	})
}

func TestLateBatchesShrinkToOneRequestAndRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		for range 10 {
			admission.startBatch(time.Now().Add(-2 * maxSchedulingDelay))
		}
		var startedCount atomic.Int64
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() {
				testutil.RequireNoError(t, admission.Wait(t.Context(), PriorityOpening, func() bool { return startedCount.Add(1) > 0 }))
			})
		}
		synctest.Wait()
		testutil.RequireEqual(t, "requests of the first batch", startedCount.Load(), 1)
		startTime := time.Now()
		requests.Wait()
		if duration := time.Since(startTime); duration > (1000/maxBatchSize+maxBatchSize)*admissionInterval {
			t.Errorf("1000 requests took %s", duration)
		}
	})
}
