// Package pacing moves the queue of a store's outgoing link into the process.
//
// Dozens of TCP transfers fill the buffer of a saturated link. Votes, receipts and the
// acknowledgements of incoming transfers then wait behind them, or are dropped. A Pacer measures
// the capacity of the link, releases bulk data at that rate and in order of urgency, and lets
// everything else bypass it.
//
// A Pacer is safe for concurrent use.
package pacing

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/notify"
)

// Class orders transfers. A transfer yields to all that started before its own start time plus
// its class, so they finish one after another and none starves. removeNextWaiter has the exception.
type Class time.Duration

// Classes of transfers.
const (
	ClassPublication = Class(-4 * time.Second)
	ClassReplica     = Class(0)
	ClassDownload    = Class(500 * time.Millisecond)
	ClassBackground  = Class(2 * time.Second)
)

func (c Class) isOpenRound() bool { return c == ClassReplica || c == ClassDownload }

// Pacer limits the bulk data of one link.
type Pacer struct {
	getQueueingDelay func() time.Duration

	mutex         sync.Mutex
	controller    controller
	traffic       interval
	intervalStart time.Time
	// idleTime is when the link will have sent all released bytes.
	idleTime time.Time
	// waitTime is when a writer last had to wait.
	waitTime time.Time
	// refillTime is when the allowance for overtaking the open round will be full again.
	refillTime time.Time
	// waiters is sorted by dueTime. A timer runs while it is not empty.
	waiters []waiter
}

type waiter struct {
	*reader
	size     int
	released chan struct{}
}

// NewPacer returns a Pacer for the link whose outgoing delay getQueueingDelay measures.
// registerer may be nil.
func NewPacer(getQueueingDelay func() time.Duration, registerer prometheus.Registerer) *Pacer {
	p := &Pacer{getQueueingDelay: getQueueingDelay, controller: controller{capacity: initialCapacity}}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_link_capacity_bytes_per_second", Help: "Estimated capacity of the outgoing link.",
	}, p.GetCapacity)
	return p
}

// GetCapacity returns the estimated capacity of the link in bytes per second.
func (p *Pacer) GetCapacity() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.controller.getUsableCapacity()
}

// IsSaturated reports whether data has just waited for the link, in the process or in the network.
func (p *Pacer) IsSaturated() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.waitTime) < controlInterval || p.controller.delay > saturationDelay && time.Since(p.intervalStart) < drainDuration
}

func (p *Pacer) waitForLink(transfer *reader, size int) error {
	p.mutex.Lock()
	if now := time.Now(); len(p.waiters) == 0 && !p.idleTime.After(now) {
		p.chargeBytes(now, size)
		p.mutex.Unlock()
		return nil
	}
	if len(p.waiters) == 0 {
		time.AfterFunc(time.Until(p.idleTime), p.releaseWaiters)
	}
	added := waiter{reader: transfer, size: size, released: make(chan struct{})}
	index, _ := slices.BinarySearchFunc(p.waiters, added, func(a, b waiter) int { return a.dueTime.Compare(b.dueTime) })
	p.waiters = slices.Insert(p.waiters, index, added)
	p.mutex.Unlock()
	return notify.WaitForChannel(transfer.ctx, added.released)
}

func (p *Pacer) releaseWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for now := time.Now(); len(p.waiters) > 0 && !p.idleTime.After(now); {
		if next := p.removeNextWaiter(now); next.ctx.Err() == nil {
			p.traffic.hasWaited, p.waitTime = true, now
			p.chargeBytes(now, next.size)
			close(next.released)
		}
	}
	if len(p.waiters) > 0 {
		time.AfterFunc(time.Until(p.idleTime), p.releaseWaiters)
	}
}

// removeNextWaiter requires the mutex. Anyone can request a model file again and again, so the
// order of due times alone would let readers or a hostile depot starve the round.
func (p *Pacer) removeNextWaiter(now time.Time) waiter {
	index := 0
	roundIndex := slices.IndexFunc(p.waiters, func(w waiter) bool { return w.class.isOpenRound() })
	if first := p.waiters[0]; roundIndex > 0 && first.ctx.Err() == nil {
		if refillDuration := max(0, p.refillTime.Sub(now)); refillDuration < (overtakingDivisor-1)*maxOvertakingDuration {
			p.refillTime = now.Add(refillDuration + overtakingDivisor*p.computeLinkTime(first.size))
		} else {
			index = roundIndex
		}
	}
	next := p.waiters[index]
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return next
}

// computeLinkTime requires the mutex.
func (p *Pacer) computeLinkTime(size int) time.Duration {
	return time.Duration(float64(size) / p.controller.getRate() * float64(time.Second))
}

// chargeBytes requires the mutex.
func (p *Pacer) chargeBytes(now time.Time, size int) {
	if p.traffic.duration = now.Sub(p.intervalStart); p.traffic.duration >= controlInterval {
		p.controller.recordInterval(p.traffic, p.getQueueingDelay())
		p.traffic, p.intervalStart = interval{}, now
	}
	p.traffic.size += size
	p.idleTime = now.Add(max(p.idleTime.Sub(now), -burstDuration) + p.computeLinkTime(size))
}

// PaceReader returns a reader of source for one transfer, which fails when ctx is done.
func (p *Pacer) PaceReader(ctx context.Context, class Class, source io.Reader) io.Reader {
	return &reader{pacer: p, ctx: ctx, class: class, dueTime: time.Now().Add(time.Duration(class)), source: source}
}

// PaceContent is PaceReader for http.ServeContent.
func (p *Pacer) PaceContent(ctx context.Context, class Class, content io.ReadSeeker) io.ReadSeeker {
	return struct {
		io.Reader
		io.Seeker
	}{p.PaceReader(ctx, class, content), content}
}

type reader struct {
	pacer   *Pacer
	ctx     context.Context
	class   Class
	dueTime time.Time
	source  io.Reader
}

func (r *reader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer[:min(len(buffer), maxChunkSize)])
	if size > 0 {
		if waitErr := r.pacer.waitForLink(r, size); waitErr != nil {
			return 0, waitErr
		}
	}
	return size, err
}
