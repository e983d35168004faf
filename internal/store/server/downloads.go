package server

import (
	"container/list"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits on downloads.
const (
	// downloadSlotCount transfers fill a link of 1,000 Mbit/s during TCP slow start.
	downloadSlotCount = 32
	// reservedSlotCount downloads of each priority may run beyond downloadSlotCount, so that
	// the start of a round slows a reader of the new model but does not shut it out.
	reservedSlotCount = 2
	// downloadSlotLease is the longest time for which a download occupies a slot. A slower one
	// continues without it, so slow readers cannot keep the link idle.
	downloadSlotLease = time.Second
	// downloadQueueTimeout limits the wait for a slot, which is below a client's stall timeout.
	downloadQueueTimeout = 3 * time.Second
	// modelWaitTimeout limits the wait for a model file that this store is about to have.
	modelWaitTimeout = time.Second
	// maxTransfersPerDepot limits the share of the link that one depot takes with requests
	// for sums, and with requests for model files.
	maxTransfersPerDepot = 16
)

// DownloadPriority orders public downloads, from the most to the least urgent.
type DownloadPriority int

// Priorities of downloads.
const (
	// PriorityOpenRound is for the 8-bit copy that sampled units train from.
	PriorityOpenRound DownloadPriority = iota
	// PriorityCurrentModel is for the current model, which units use for prediction.
	PriorityCurrentModel
	// PriorityAudit is for everything else.
	PriorityAudit
)

// DownloadQueue starts downloads by priority, then in order of arrival. If 2,000 units shared
// the link equally, all would finish late and no upload could start; in order, the first
// units upload while the last still download. The zero value is ready for concurrent use.
type DownloadQueue struct {
	mutex       sync.Mutex
	activeCount int
	// activeCounts divides activeCount by priority.
	activeCounts [PriorityAudit + 1]int
	// waiters holds channels, each of which is closed when it gets a slot.
	waiters [PriorityAudit + 1]list.List
}

// Acquire waits for a slot. The caller calls release when its download has ended. After
// downloadQueueTimeout a download of the open round starts without a slot, so that no flood
// of requests can keep it out, and any other fails with protocol.CodeOverloaded.
func (q *DownloadQueue) Acquire(ctx context.Context, priority DownloadPriority) (release func(), err error) {
	granted := make(chan struct{})
	q.mutex.Lock()
	waiter := q.waiters[priority].PushBack(granted)
	q.grantSlots()
	q.mutex.Unlock()

	select {
	case <-granted:
	case <-ctx.Done():
	case <-time.After(downloadQueueTimeout):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-granted:
		releaseSlot := sync.OnceFunc(func() { q.releaseSlot(priority) })
		lease := time.AfterFunc(downloadSlotLease, releaseSlot)
		return func() { lease.Stop(); releaseSlot() }, nil
	default:
		q.waiters[priority].Remove(waiter)
	}
	if ctx.Err() != nil || priority == PriorityOpenRound {
		return func() {}, ctx.Err()
	}
	return nil, protocol.Errorf(protocol.CodeOverloaded, "no download slot became free within %s", downloadQueueTimeout)
}

func (q *DownloadQueue) releaseSlot(priority DownloadPriority) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.activeCounts[priority]--
	q.grantSlots()
}

// grantSlots requires the mutex.
func (q *DownloadQueue) grantSlots() {
	for priority := range q.waiters {
		waiters := &q.waiters[priority]
		for waiters.Len() > 0 && (q.activeCount < downloadSlotCount || q.activeCounts[priority] < reservedSlotCount) {
			q.activeCount++
			q.activeCounts[priority]++
			close(waiters.Remove(waiters.Front()).(chan struct{}))
		}
	}
}

// peerTransferLimiter bounds the concurrent requests of each depot. The zero value is ready.
type peerTransferLimiter struct {
	activeCounts [protocol.DepotCount]atomic.Int32
}

func (l *peerTransferLimiter) limitHandler(handler transport.HandlerFunc) transport.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		activeCount := &l.activeCounts[peers.GetCallerDepot(request.Context())]
		defer activeCount.Add(-1)
		if activeCount.Add(1) > maxTransfersPerDepot {
			return protocol.Errorf(protocol.CodeRateLimited, "depot has more than %d concurrent transfers", maxTransfersPerDepot)
		}
		return handler(writer, request)
	}
}
