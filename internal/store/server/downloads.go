package server

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/store/pacing"
	"github.com/ciderlane/fedledger/protocol"
)

// DownloadPriority orders public downloads, from the most to the least urgent.
type DownloadPriority int

// Priorities of downloads.
const (
	// PriorityOpenRound is for the 8-bit copy that sampled units train from.
	PriorityOpenRound DownloadPriority = iota
	// PriorityCurrentModel is for the current float32 model.
	PriorityCurrentModel
	// PriorityRefresh is for the 8-bit copy, when the unit is not training.
	PriorityRefresh
	// PriorityAudit is for everything else.
	PriorityAudit
)

func (p DownloadPriority) getPacingClass() pacing.Class {
	switch p {
	case PriorityOpenRound:
		return pacing.ClassDownload
	case PriorityCurrentModel:
		return pacing.ClassPublication
	default:
		return pacing.ClassBackground
	}
}

// DownloadQueue starts downloads by priority, then in order of arrival. If 2,000 units shared
// the link equally, all would finish late and no upload could start; in order, the first
// units upload while the last still download. The zero value is ready for concurrent use.
type DownloadQueue struct {
	// GetUploadPressure, unless nil, returns how full the queue of uploads is, from 0 to 1. The
	// slots shrink with it, as in countSlots. Replication needs both directions of the link, and a
	// download only the outgoing one, so downloads that ran first would leave the other idle.
	GetUploadPressure func() float64
	// IsLinkCongested, unless nil, reports whether the link of this store has a queue.
	IsLinkCongested func() bool
	// GetLinkCapacity, unless nil, returns the rate of that link in bytes per second.
	GetLinkCapacity func() float64

	mutex sync.Mutex
	// busyTime is the last time at which an upload was seen waiting or the link congested.
	busyTime time.Time
	// activeCounts holds the occupied slots of each priority.
	activeCounts [PriorityAudit + 1]int
	// waiters holds channels, each of which is closed when it gets a slot.
	waiters [PriorityAudit + 1]list.List
}

// Acquire waits for a slot. The caller calls release when its download has ended. After at most
// downloadQueueTimeout it fails with protocol.CodeOverloaded, which sends the client to another
// depot. If the store has not been busy for downloadQueueTimeout, the slots are held by slow
// readers or a flood, and a download of the open round starts without one.
func (q *DownloadQueue) Acquire(ctx context.Context, priority DownloadPriority) (release func(), err error) {
	granted := make(chan struct{})
	q.mutex.Lock()
	waiter := q.waiters[priority].PushBack(granted)
	q.grantSlots()
	timeout := downloadQueueTimeout
	if priority == PriorityOpenRound {
		timeout = min(timeout, minQueueTimeout+time.Duration(q.waiters[priority].Len())*queueTimeoutPerWaiter)
	}
	q.mutex.Unlock()

	select {
	case <-granted:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		return q.leaseSlot(priority), nil
	default:
		q.waiters[priority].Remove(waiter)
	}
	if ctx.Err() != nil || priority == PriorityOpenRound && time.Since(q.busyTime) >= downloadQueueTimeout {
		return func() {}, ctx.Err()
	}
	return nil, protocol.Errorf(protocol.CodeOverloaded, "no download slot became free within %s", timeout)
}

// leaseSlot returns the function that releases a granted slot. The slot is also released when
// its lease ends while the link has spare capacity and no upload waits, because then the reader
// is the bottleneck.
func (q *DownloadQueue) leaseSlot(priority DownloadPriority) (release func()) {
	var isReleased atomic.Bool
	release = func() {
		if isReleased.Swap(true) {
			return
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.activeCounts[priority]--
		q.grantSlots()
	}
	startTime := time.Now()
	var endLease func()
	endLease = func() {
		if !isReleased.Load() && time.Since(startTime) < maxDownloadSlotLease && q.checkCongestion() {
			time.AfterFunc(downloadSlotLease, endLease)
		} else {
			release()
		}
	}
	time.AfterFunc(downloadSlotLease, endLease)
	return release
}

func (q *DownloadQueue) checkCongestion() bool {
	hasUploadQueue := q.GetUploadPressure != nil && q.GetUploadPressure() > 0
	if !hasUploadQueue && (q.IsLinkCongested == nil || !q.IsLinkCongested()) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.busyTime = time.Now()
	return true
}

// countSlots requires the mutex.
func (q *DownloadQueue) countSlots() int {
	slotCount, capacity, pressure := float64(maxDownloadSlotCount), 0.0, 0.0
	if q.GetLinkCapacity != nil {
		capacity = q.GetLinkCapacity()
		slotCount = min(slotCount, minDownloadSlotCount+capacity/slotBytesPerSecond)
	}
	if q.GetUploadPressure != nil {
		pressure = q.GetUploadPressure()
	}
	if pressure > 0 {
		q.busyTime = time.Now()
	}
	if capacity > fastLinkBytesPerSecond {
		return int(slotCount / 2 * (1 - pressure))
	}
	return int(slotCount * (1 - pressure/2))
}

// grantSlots requires the mutex. Less urgent downloads do not count against a priority, because
// the pacer already makes them yield.
func (q *DownloadQueue) grantSlots() {
	freeCount := q.countSlots()
	for priority := range q.waiters {
		waiters := &q.waiters[priority]
		for waiters.Len() > 0 && q.activeCounts[priority] < max(freeCount, reservedSlotCount) {
			q.activeCounts[priority]++
			close(waiters.Remove(waiters.Front()).(chan struct{}))
		}
		freeCount -= q.activeCounts[priority]
	}
}
