// Package pacing runs the flow.Link of a store in real time.
//
// Dozens of TCP transfers fill the buffer of a saturated link. Votes, receipts and the
// acknowledgements of incoming transfers then wait behind them, or are dropped, and the link goes
// to whoever opens the most connections. So every byte waits for the Pacer first.
//
// All types are safe for concurrent use.
package pacing

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// Pacer owns the outgoing link of a store.
type Pacer struct {
	mutex sync.Mutex
	link  *flow.Link
	// timer advances the link at wakeTime, which is zero while it does not run.
	timer    *time.Timer
	wakeTime time.Time
}

// NewPacer returns a Pacer for the link whose outgoing delay getQueueingDelay measures.
// registerer may be nil.
func NewPacer(getQueueingDelay func() time.Duration, registerer prometheus.Registerer) *Pacer {
	p := &Pacer{link: flow.NewLink(getQueueingDelay)}
	p.timer = time.AfterFunc(time.Hour, func() { p.updateLink(func(time.Time) { p.wakeTime = time.Time{} }) })
	p.timer.Stop()
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_link_capacity_bytes_per_second", Help: "Estimated capacity of the outgoing link.",
	}, p.GetCapacity)
	return p
}

// updateLink applies change, and grants the writes that are due.
func (p *Pacer) updateLink(change func(now time.Time)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	change(now)
	if wakeTime := p.link.Advance(now); !wakeTime.IsZero() && !wakeTime.Equal(p.wakeTime) {
		p.wakeTime = wakeTime
		p.timer.Reset(wakeTime.Sub(now))
	}
}

// GetCapacity returns the estimated capacity of the link in bytes per second.
func (p *Pacer) GetCapacity() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.GetCapacity()
}

// CountRoundBacklog is flow.Link.CountRoundBacklog.
func (p *Pacer) CountRoundBacklog() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.CountRoundBacklog()
}

// StartRound is flow.Link.StartRound.
func (p *Pacer) StartRound(modelSize int) {
	p.updateLink(func(time.Time) { p.link.StartRound(modelSize) })
}

// CloseRound is flow.Link.CloseRound.
func (p *Pacer) CloseRound() { p.updateLink(func(time.Time) { p.link.CloseRound() }) }

// SetRoundParameters is flow.Link.SetRoundParameters.
func (p *Pacer) SetRoundParameters(round flow.RoundParameters) {
	p.updateLink(func(time.Time) { p.link.SetRoundParameters(round) })
}

// CountRecentPatches is flow.Link.CountRecentPatches.
func (p *Pacer) CountRecentPatches() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.CountRecentPatches()
}

// IsExcessDownload is flow.Link.IsExcessDownload.
func (p *Pacer) IsExcessDownload(unitSize int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.IsExcessDownload(unitSize)
}

// TryAdmitDownload is flow.Link.TryAdmitDownload.
func (p *Pacer) TryAdmitDownload(now time.Time, spec flow.TransferSpec, isExcess bool, uploadArrival time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link.TryAdmitDownload(now, spec, isExcess, uploadArrival)
}

// Transfer is an open transfer of a Pacer.
type Transfer struct {
	pacer *Pacer
	state *flow.Transfer
}

// OpenTransfer adds a transfer, which the caller closes.
func (p *Pacer) OpenTransfer(spec flow.TransferSpec) *Transfer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &Transfer{pacer: p, state: p.link.OpenTransfer(spec)}
}

// Close ends the transfer.
func (t *Transfer) Close() {
	t.pacer.updateLink(func(time.Time) { t.pacer.link.CloseTransfer(t.state) })
}

// WaitForWrite returns when size bytes may be sent, or with the cause of ctx.
func (t *Transfer) WaitForWrite(ctx context.Context, size int) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	link, granted := t.pacer.link, make(chan struct{})
	write := &flow.Write{Transfer: t.state, Size: size, OnGrant: func() { close(granted) }}
	t.pacer.updateLink(func(now time.Time) {
		if link.RequestWrite(now, write) {
			close(granted)
		}
	})
	if notify.WaitForChannel(ctx, granted) == nil {
		return nil
	}
	t.pacer.updateLink(func(time.Time) { link.CancelWrite(write) })
	return context.Cause(ctx)
}
