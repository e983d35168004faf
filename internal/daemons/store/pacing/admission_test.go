package pacing

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLaterStagesStartFirstAndOnlyResumedDownloadsNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		var hasRoom atomic.Bool
		var requests sync.WaitGroup
		var order []int
		for index, priority := range []Priority{PriorityDownload, PriorityOpening, PriorityDownload, PriorityUpload, PriorityResumedDownload, PriorityUpload, PriorityResumedDownload} {
			requests.Go(func() {
				testutil.RequireNoError(t, admission.Wait(t.Context(), priority, func() bool {
					if hasRoom.Load() {
						order = append(order, index)
					}
					return hasRoom.Load()
				}))
			})
			time.Sleep(time.Second + time.Millisecond)
		}
		hasRoom.Store(true)
		requests.Wait()
		testutil.RequireEqual(t, "order", order, []int{3, 5, 6, 4, 0, 2, 1})
	})
}

func saturateProcessor(admission *Admission) {
	for range 10 {
		admission.startBatch(time.Now().Add(-2 * maxSchedulingDelay))
	}
}

func TestDownloadsStartBesideAWaitingUploadUnlessTheProcessorIsSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		go func() { _ = admission.Wait(t.Context(), PriorityUpload, func() bool { return false }) }()
		time.Sleep(time.Minute)
		measureDownload := func() time.Duration {
			startTime := time.Now()
			testutil.RequireNoError(t, admission.Wait(t.Context(), PriorityDownload, func() bool { return true }))
			return time.Since(startTime)
		}
		testutil.RequireEqual(t, "wait on an idle processor", measureDownload(), 0)
		saturateProcessor(admission)
		if measureDownload() == 0 {
			t.Error("download started on a saturated processor")
		}
	})
}

func TestLateBatchesShrinkToOneRequestAndRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		saturateProcessor(admission)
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

func TestSaturatedProcessorStartsThreeHandshakesPerRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(nil)
		saturateProcessor(admission)
		var handshakeCount, openingCount atomic.Int64
		for range 100 {
			go func() {
				if admission.WaitForHandshake(t.Context()) == nil {
					handshakeCount.Add(1)
				}
			}()
			go func() {
				_ = admission.Wait(t.Context(), PriorityOpening, func() bool { return openingCount.Add(1) > 0 })
			}()
		}
		synctest.Wait()
		for range 10*maxBatchSize - 1 {
			admission.startBatch(time.Now().Add(-2 * maxSchedulingDelay))
		}
		synctest.Wait()
		if openingCount.Load() != 10 || handshakeCount.Load() < 30 || handshakeCount.Load() > 31 {
			t.Errorf("%d polls and %d handshakes started, expected 10 and 30", openingCount.Load(), handshakeCount.Load())
		}
	})
}

func TestBatchesGrowSlowlyUntilTheProcessorIsIdle(t *testing.T) {
	admission := NewAdmission(nil)
	for range minIdleBatchCount {
		admission.resizeBatch(0)
	}
	admission.batchSize = 1
	admission.resizeBatch(2 * maxIdleDelay)
	testutil.RequireEqual(t, "batch size", admission.batchSize, 1.1)
}
