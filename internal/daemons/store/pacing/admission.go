package pacing

import (
	"cmp"
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Priority is the stage of a sampled unit's round. A later stage goes first, so that the work
// which a store has begun ends in a saved update.
type Priority int

// Priorities, from the highest.
const (
	// priorityHandshake has a share of each batch, and delays no other priority. It precedes the stages,
	// because a unit at any of them may need a connection.
	priorityHandshake Priority = iota
	PriorityUpload
	// PriorityResumedDownload starts the newest request first. A slow source meanwhile moves the unit
	// beyond the offset of an old one, so the unit would decline its response and queue again.
	PriorityResumedDownload
	PriorityDownload
	// priorityExcessDownload takes over the downloads that exceed the share of their unit, and starts that of
	// the unit with the fewest bytes first.
	priorityExcessDownload
	// PriorityOpening is the long poll that tells a unit of its round. The unit waits there for a
	// quarter of the memory of a download, and sends this store no other request.
	PriorityOpening
	priorityCount
)

const (
	// admissionInterval separates two batches of at most maxBatchSize requests of each priority. A
	// batch that is maxSchedulingDelay late shows a saturated processor, and halves the next.
	admissionInterval  = 10 * time.Millisecond
	maxSchedulingDelay = 2 * admissionInterval
	maxBatchSize       = 16
	// A timely batch enlarges the next by batchGrowth of its size, and at most by one request.
	batchGrowth = 0.1
	// minIdleBatchCount consecutive batches within maxIdleDelay show an idle processor. Each then adds one request.
	minIdleBatchCount = 8
	maxIdleDelay      = admissionInterval / 5
	// handshakesPerRequest gives each unit that starts the connections of its polls. Without a limit, the
	// handshakes of the units that will miss the round take a saturated processor.
	handshakesPerRequest = protocol.WeakQuorum
	// For each recent patch, excessDownloadsPerPatch may wait for the link without delaying the openings. Those
	// of a fleet that needs whole copies would only lengthen the queue.
	excessDownloadsPerPatch = 8
	// maxTrialOpeningInterval applies while running excess downloads let no other start.
	maxTrialOpeningInterval = 500 * time.Millisecond
)

// MaxStartsPerSecond limits the requests of each priority.
const MaxStartsPerSecond = maxBatchSize * int(time.Second/admissionInterval)

// Admission is the only queue in which the requests of sampled units wait. One starts when the
// resources that it needs have room, the processor keeps up, and no later stage is behind.
type Admission struct {
	mutex  sync.Mutex
	queues [priorityCount]list.List
	// startedCounts holds the requests of the current batch, which isRunning until the timer ends it.
	startedCounts  [priorityCount]float64
	batchSize      float64
	isRunning      bool
	idleBatchCount int
	// At trialOpeningTime, one opening passes the waiting excess downloads, because its unit may show that
	// the fleet takes patches. The start of an excess download makes that time due.
	trialOpeningTime time.Time
	// roundClosed is signaled by CloseRound.
	roundClosed notify.Signal
}

type waiter struct {
	tryStart    func() bool
	started     chan struct{}
	arrivalTime time.Time
	// element is in the queue of priority.
	priority Priority
	element  *list.Element
	// The remaining fields are set for a download.
	roundClosed <-chan struct{}
	pacer       *Pacer
	unitSize    int
}

// NewAdmission returns an empty Admission. registerer may be nil.
func NewAdmission(registerer prometheus.Registerer) *Admission {
	a := &Admission{batchSize: maxBatchSize}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_replication_backlog", Help: "Uploads that wait for their admission.",
	}, func() float64 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return float64(a.queues[PriorityUpload].Len())
	})
	return a
}

// Wait returns once tryStart has reported that it has taken its resources, or with the cause of ctx.
// tryStart is called for the next request of priority, and does not block.
func (a *Admission) Wait(ctx context.Context, priority Priority, tryStart func() bool) error {
	return a.waitForStart(ctx, &waiter{priority: priority, tryStart: tryStart})
}

func (a *Admission) waitForStart(ctx context.Context, added *waiter) error {
	added.started, added.arrivalTime = make(chan struct{}), time.Now()
	a.mutex.Lock()
	added.element = a.queues[added.priority].PushBack(added)
	if added.priority == PriorityResumedDownload {
		a.queues[added.priority].MoveToFront(added.element)
	}
	a.startRequests()
	a.mutex.Unlock()
	select {
	case <-added.started:
		return nil
	case <-added.roundClosed:
	case <-ctx.Done():
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.queues[added.priority].Remove(added.element)
	return cmp.Or(context.Cause(ctx), errRoundClosed)
}

// errRoundClosed is retryable, because a download of the next round may have arrived before CloseRound.
var errRoundClosed = protocol.Errorf(protocol.CodeOverloaded, "round closed before the store had room for the download")

// CloseRound ends the wait of all downloads, which would otherwise go before those of later rounds.
func (a *Admission) CloseRound() { a.roundClosed.Broadcast() }

// WaitForDownload is Wait for the download with spec over the link of pacer.
func (a *Admission) WaitForDownload(ctx context.Context, priority Priority, pacer *Pacer, spec flow.TransferSpec) error {
	added := &waiter{priority: priority, pacer: pacer, unitSize: spec.UnitSize, roundClosed: a.roundClosed.Watch()}
	added.tryStart = func() bool {
		var uploadArrivalTime time.Time
		if oldest := a.queues[PriorityUpload].Front(); oldest != nil {
			uploadArrivalTime = oldest.Value.(*waiter).arrivalTime
		}
		return pacer.tryStartDownload(spec, added.priority == priorityExcessDownload, uploadArrivalTime)
	}
	return a.waitForStart(ctx, added)
}

// findNextRequest returns the first request of priority, or nil. It moves the excess downloads before that
// to their own queue. Their admission is not decided at their arrival, when the capacity may be unmeasured.
func (a *Admission) findNextRequest(priority Priority) *waiter {
	for queue, excess := &a.queues[priority], &a.queues[priorityExcessDownload]; queue.Len() > 0; {
		next := queue.Front().Value.(*waiter)
		if queue == excess || next.pacer == nil || !next.pacer.isExcessDownload(next.unitSize) {
			return next
		}
		queue.Remove(next.element)
		previous := excess.Back()
		for previous != nil && previous.Value.(*waiter).unitSize > next.unitSize {
			previous = previous.Prev()
		}
		if next.priority = priorityExcessDownload; previous == nil {
			next.element = excess.PushFront(next)
		} else {
			next.element = excess.InsertAfter(next, previous)
		}
	}
	return nil
}

// HasWaitingDownloads reports whether a new download waits for its admission.
func (a *Admission) HasWaitingDownloads() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queues[PriorityDownload].Len()+a.queues[priorityExcessDownload].Len() > 0
}

// WaitForHandshake is Wait for a TLS handshake.
func (a *Admission) WaitForHandshake(ctx context.Context) error {
	return a.Wait(ctx, priorityHandshake, func() bool { return true })
}

// startRequests requires the mutex.
func (a *Admission) startRequests() {
	if !a.isRunning {
		a.isRunning = true
		dueTime := time.Now().Add(admissionInterval)
		time.AfterFunc(admissionInterval, func() { a.startBatch(dueTime) })
	}
	for priority := range priorityCount {
		queue, cost := &a.queues[priority], 1.0
		if priority == priorityHandshake {
			cost /= handshakesPerRequest
		}
		for next := a.findNextRequest(priority); next != nil && a.startedCounts[priority] < a.batchSize && a.tryStartRequest(next); next = a.findNextRequest(priority) {
			queue.Remove(next.element)
			close(next.started)
			a.startedCounts[priority] += cost
		}
		if priority == priorityExcessDownload && a.startedCounts[priority] < a.batchSize {
			continue // They wait for the link, and tryStartRequest decides about the openings.
		}
		// Beside waiting uploads, downloads get a part of the link, but none of a saturated processor.
		if queue.Len() > 0 && (priority > PriorityUpload || priority == PriorityUpload && a.batchSize <= maxBatchSize/4) {
			return
		}
	}
}

// tryStartRequest requires the mutex.
func (a *Admission) tryStartRequest(next *waiter) bool {
	excess := &a.queues[priorityExcessDownload]
	if next.priority == PriorityOpening && excess.Len() > 0 && time.Now().Before(a.trialOpeningTime) &&
		excess.Len() > excessDownloadsPerPatch*excess.Front().Value.(*waiter).pacer.countRecentPatches() || !next.tryStart() {
		return false
	}
	switch next.priority {
	case priorityExcessDownload:
		a.trialOpeningTime = time.Time{}
	case PriorityOpening:
		a.trialOpeningTime = time.Now().Add(maxTrialOpeningInterval)
	default:
	}
	return true
}

func (a *Admission) startBatch(dueTime time.Time) {
	runtime.Gosched() // A timer overtakes the goroutines that wait for a processor.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.resizeBatch(time.Since(dueTime))
	// Below a batchSize of one, new work also counts against later batches. Work that has begun does not.
	for priority, count := range a.startedCounts {
		a.startedCounts[priority] = max(0, min(count, 1)-a.batchSize)
	}
	a.startedCounts[PriorityUpload], a.startedCounts[PriorityResumedDownload], a.isRunning = 0, 0, false
	for priority := range a.queues {
		if a.queues[priority].Len() > 0 {
			a.startRequests()
			return
		}
	}
}

// resizeBatch sizes the next batch from the scheduling delay of its timer. It requires the mutex.
func (a *Admission) resizeBatch(delay time.Duration) {
	a.idleBatchCount++
	if delay > maxIdleDelay {
		a.idleBatchCount = 0
	}
	switch {
	case delay > maxSchedulingDelay:
		a.batchSize = max(1.0/maxBatchSize, a.batchSize/2)
	case a.idleBatchCount >= minIdleBatchCount:
		a.batchSize = min(maxBatchSize, a.batchSize+1)
	default:
		a.batchSize = min(maxBatchSize, a.batchSize+min(1, a.batchSize*batchGrowth))
	}
}
