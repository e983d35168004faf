package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/store/replication"
	"github.com/ciderlane/fedledger/protocol"
)

// ticket is the admission of one request.
type ticket struct {
	// getProgress returns the fraction of a blob that the request has delivered.
	getProgress func() float64
	// isResumed marks a unit that was admitted before in this round. It neither waits nor
	// counts in full, so repeated requests cannot occupy the slots.
	isResumed bool
	blobSize  int
	admitTime time.Time
	admitted  chan struct{}
}

// getWeight returns the fraction of a blob that the request delivers within horizon, so that
// slow units do not block the others. A new upload counts in full until it has been measured.
// So does every upload of a congested store, where a low rate says nothing about the unit.
func (t *ticket) getWeight(now time.Time, horizon time.Duration, isCongested bool) float64 {
	age, measurementDelay := now.Sub(t.admitTime), horizon/2
	if (age < measurementDelay || isCongested) && !t.isResumed {
		return 1
	}
	return min(1, t.getProgress()*float64(horizon)/float64(max(age, measurementDelay)))
}

// computeHorizon returns the horizon at which the weights reach the load limit when uploads
// arrive as fast as the store replicates them.
func computeHorizon(load replication.Load) time.Duration {
	if load.BlobInterval == 0 {
		return initialHorizon
	}
	return min(max(load.BlobInterval*time.Duration(load.TransferLimit/loadDivisor), minHorizon), maxHorizon)
}

// admission starts uploads only as fast as the store replicates them. The excess is refused
// before its bytes use the link, which moves it to depots with spare capacity.
type admission struct {
	getLoad     func() replication.Load
	isCongested func() bool

	mutex   sync.Mutex
	running map[*ticket]struct{}
	// queue holds the waiting tickets in arrival order.
	queue []*ticket
}

func newAdmission(getLoad func() replication.Load, isCongested func() bool) *admission {
	return &admission{getLoad: getLoad, isCongested: isCongested, running: map[*ticket]struct{}{}}
}

var errOverloaded = protocol.Errorf(protocol.CodeOverloaded, "store has a replication backlog; try another depot")

// checkQueue fails with protocol.CodeOverloaded if acquireTicket would refuse at once.
func (a *admission) checkQueue(blobSize int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.checkQueueLocked(blobSize)
}

func (a *admission) getQueueLimit(blobSize int) int {
	return max(a.getLoad().TransferLimit, min(maxQueueBytes/blobSize, maxQueueLength))
}

// getPressure returns the length of the queue as a fraction of its limit.
func (a *admission) getPressure() float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.queue) == 0 {
		return 0
	}
	return min(1, float64(len(a.queue))/float64(a.getQueueLimit(a.queue[0].blobSize)))
}

func (a *admission) checkQueueLocked(blobSize int) error {
	if len(a.queue) >= a.getQueueLimit(blobSize) {
		return errOverloaded
	}
	return nil
}

// acquireTicket returns nil once requested may run. The caller then calls releaseTicket.
func (a *admission) acquireTicket(ctx context.Context, requested *ticket) error {
	if err := a.enqueueTicket(requested); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, queueTimeout, errOverloaded)
	defer cancel()
	for {
		select {
		case <-requested.admitted:
			return nil
		case <-ctx.Done():
			a.releaseTicket(requested)
			return context.Cause(ctx)
		case <-time.After(queuePollInterval):
			a.admitIfFirst(requested)
		}
	}
}

func (a *admission) enqueueTicket(requested *ticket) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	requested.admitted = make(chan struct{})
	if requested.isResumed {
		a.startTicket(requested)
		return nil
	}
	if err := a.checkQueueLocked(requested.blobSize); err != nil {
		return err
	}
	a.queue = append(a.queue, requested)
	a.admitWaitersLocked()
	return nil
}

// releaseTicket removes a running or waiting ticket.
func (a *admission) releaseTicket(released *ticket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.running, released)
	a.queue = slices.DeleteFunc(a.queue, func(other *ticket) bool { return other == released })
	a.admitWaitersLocked()
}

// admitIfFirst lets only the head of the queue pay for measuring the running uploads.
func (a *admission) admitIfFirst(waiting *ticket) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.queue) > 0 && a.queue[0] == waiting {
		a.admitWaitersLocked()
	}
}

// admitWaiters admits waiting tickets while the load is below its limit.
func (a *admission) admitWaiters() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.admitWaitersLocked()
}

func (a *admission) admitWaitersLocked() {
	if len(a.queue) == 0 {
		return
	}
	load, isCongested, now := a.getLoad(), a.isCongested(), time.Now()
	capacity := float64(load.TransferLimit) / loadDivisor
	if isCongested { // Replicas must use this link, while uploads can enter at another depot.
		capacity /= congestedLoadDivisor
	}
	capacity -= float64(load.Backlog)
	for running := range a.running {
		capacity -= running.getWeight(now, computeHorizon(load), isCongested)
	}
	for ; len(a.queue) > 0 && capacity > 0; capacity-- {
		a.startTicket(a.queue[0])
		a.queue = a.queue[1:]
	}
}

func (a *admission) startTicket(started *ticket) {
	started.admitTime = time.Now()
	a.running[started] = struct{}{}
	close(started.admitted)
}
