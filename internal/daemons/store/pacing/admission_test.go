package pacing

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/flow"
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

func TestOnlyExcessDownloadsBesideStarvedReadersWaitForAnUploadBacklog(t *testing.T) {
	const period, admissionTime, excessSize = 20 * time.Second, 6 * time.Second, 2 << 20
	for name, test := range map[string]struct {
		hasExpiry   bool
		size        int
		uploadDelay time.Duration
		mustWait    bool
	}{
		"backlog":          {true, excessSize, 3 * time.Second, true},
		"short delay":      {true, excessSize, time.Second, false},
		"within the share": {true, 1000, 3 * time.Second, false},
		"no expiry":        {false, excessSize, 3 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			admission, pacer := NewAdmission(nil), NewPacer(func() time.Duration { return flow.UnknownDelay }, nil)
			pacer.SetRoundParameters(flow.RoundParameters{Period: period, SampleSize: 2300, StoreCount: 7, HasExpiry: test.hasExpiry})
			replica := pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica})
			for startTime := time.Now(); time.Since(startTime) < period; {
				testutil.RequireNoError(t, replica.WaitForWrite(t.Context(), flow.MaxWriteSize))
			}
			startTime := time.Now()
			var requests sync.WaitGroup
			defer requests.Wait()
			requests.Go(func() {
				_ = admission.Wait(t.Context(), PriorityUpload, func() bool { return time.Since(startTime) >= admissionTime })
			})
			time.Sleep(test.uploadDelay)
			spec := flow.TransferSpec{Class: flow.ClassDownload, Size: test.size, UnitSize: test.size}
			testutil.RequireNoError(t, admission.WaitForDownload(t.Context(), PriorityDownload, pacer, spec))
			expected := test.uploadDelay
			if test.mustWait {
				expected = admissionTime
			}
			testutil.RequireEqual(t, name+": start of the download", time.Since(startTime), expected)
		})
	}
}
