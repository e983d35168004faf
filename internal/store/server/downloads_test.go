package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func occupyDownloadSlots(t *testing.T, queue *DownloadQueue, priority DownloadPriority, count int) (releases []func()) {
	startTime := time.Now()
	for range count {
		release, err := queue.Acquire(t.Context(), priority)
		testutil.RequireNoError(t, err)
		releases = append(releases, release)
	}
	if delay := time.Since(startTime); delay != 0 {
		t.Fatalf("%d downloads of priority %d waited for %s of virtual time", count, priority, delay)
	}
	return releases
}

func TestAuditsDoNotOccupyTheSlotsOfTheRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue DownloadQueue
		occupyDownloadSlots(t, &queue, PriorityAudit, maxDownloadSlotCount)
		occupyDownloadSlots(t, &queue, PriorityOpenRound, maxDownloadSlotCount)
	})
}

func TestDownloadsStartByPriorityThenArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue DownloadQueue
		releases := occupyDownloadSlots(t, &queue, PriorityOpenRound, maxDownloadSlotCount)
		occupyDownloadSlots(t, &queue, PriorityAudit, reservedSlotCount)
		occupyDownloadSlots(t, &queue, PriorityCurrentModel, reservedSlotCount)
		var actual []int
		for index, priority := range []DownloadPriority{PriorityAudit, PriorityOpenRound, PriorityCurrentModel, PriorityOpenRound} {
			go func() {
				if _, err := queue.Acquire(t.Context(), priority); err == nil {
					actual = append(actual, index)
				}
			}()
			synctest.Wait()
		}
		for _, release := range releases {
			release()
			synctest.Wait()
		}
		if expected := []int{1, 3, 2, 0}; !slices.Equal(actual, expected) {
			t.Fatalf("downloads started in the order %v, expected %v", actual, expected)
		}
	})
}

func TestSlowDownloadsDelayTheOpenRoundByABoundedTime(t *testing.T) {
	// Over three times as many requests as a slot can start within the queue timeout.
	const requestsPerSlot = 3*int(downloadQueueTimeout/downloadSlotLease) + 1
	synctest.Test(t, func(t *testing.T) {
		var queue DownloadQueue
		var downloads sync.WaitGroup
		startTime := time.Now()
		for range requestsPerSlot * maxDownloadSlotCount { // None of these ever ends.
			downloads.Go(func() {
				if _, err := queue.Acquire(t.Context(), PriorityOpenRound); err != nil || time.Since(startTime) > downloadQueueTimeout {
					t.Errorf("download started after %s of virtual time with error %v", time.Since(startTime), err)
				}
			})
		}
		synctest.Wait()
		time.Sleep(downloadSlotLease / 2)
		for range requestsPerSlot * maxDownloadSlotCount {
			downloads.Go(func() { _, _ = queue.Acquire(t.Context(), PriorityOpenRound) })
		}
		synctest.Wait()
		for range reservedSlotCount {
			requestTime := time.Now()
			if _, err := queue.Acquire(t.Context(), PriorityAudit); err != nil || time.Since(requestTime) != 0 {
				t.Errorf("reserved slot took %s of virtual time with error %v", time.Since(requestTime), err)
			}
		}
		for range requestsPerSlot * reservedSlotCount {
			downloads.Go(func() { _, _ = queue.Acquire(t.Context(), PriorityAudit) })
		}
		synctest.Wait()
		_, err := queue.Acquire(t.Context(), PriorityAudit)
		testchain.RequireCode(t, err, protocol.CodeOverloaded)
		downloads.Wait()
		time.Sleep(2 * downloadSlotLease)
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if queue.activeCounts != [PriorityAudit + 1]int{} {
			t.Fatalf("%d slots are occupied after their leases", queue.activeCounts)
		}
	})
}

func TestBusyStoreKeepsSlotsAndSendsUnitsElsewhere(t *testing.T) {
	for name, queue := range map[string]*DownloadQueue{
		"congested link":  {IsLinkCongested: func() bool { return true }},
		"waiting uploads": {GetUploadPressure: func() float64 { return 1 }},
	} {
		synctest.Test(t, func(t *testing.T) {
			var downloads sync.WaitGroup
			var refusedCount atomic.Int32
			const requestCount = 20 * maxDownloadSlotCount
			for range requestCount { // None of these ever ends.
				downloads.Go(func() {
					if _, err := queue.Acquire(t.Context(), PriorityOpenRound); protocol.GetErrorCode(err) == protocol.CodeOverloaded {
						refusedCount.Add(1)
					}
				})
			}
			downloads.Wait()
			if startedCount := requestCount - refusedCount.Load(); startedCount == 0 || startedCount > 2*maxDownloadSlotCount {
				t.Errorf("%s: %d downloads started, expected 1 to %d", name, startedCount, 2*maxDownloadSlotCount)
			}
			time.Sleep(2 * maxDownloadSlotLease)
		})
	}
}

func TestFullUploadQueueLeavesDownloadSlotsOnlyOnSlowerLinks(t *testing.T) {
	for capacity, expectedCount := range map[float64]int{fastLinkBytesPerSecond: maxDownloadSlotCount / 2, 2 * fastLinkBytesPerSecond: 0} {
		queue := DownloadQueue{GetLinkCapacity: func() float64 { return capacity }, GetUploadPressure: func() float64 { return 1 }}
		if slotCount := queue.countSlots(); slotCount != expectedCount {
			t.Errorf("link of %g bytes per second has %d slots, expected %d", capacity, slotCount, expectedCount)
		}
	}
}
