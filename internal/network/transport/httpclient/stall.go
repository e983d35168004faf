package httpclient

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// requestPhase orders the parts of a round trip. A server may respond before the request
// has been sent, so events of an earlier phase are ignored.
type requestPhase int

const (
	phaseRequest requestPhase = iota
	phaseResponse
	phaseClosed
)

// stallMonitor cancels the context of a request with ErrStalled when its timer expires.
type stallMonitor struct {
	stallTimeout time.Duration
	cancel       context.CancelCauseFunc

	mutex sync.Mutex
	phase requestPhase
	timer *notify.ActiveTimer
}

func startStallMonitor(ctx context.Context, stallTimeout time.Duration) (context.Context, *stallMonitor) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := notify.StartActiveTimer(stallTimeout, func() { cancel(transport.ErrStalled) })
	return ctx, &stallMonitor{stallTimeout: stallTimeout, cancel: cancel, timer: timer}
}

func (m *stallMonitor) restartTimer(phase requestPhase, timeout time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if phase == m.phase {
		m.timer.Reset(timeout)
	}
}

func (m *stallMonitor) pauseTimer(phase requestPhase) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if phase >= m.phase {
		m.phase = phase
		m.timer.Stop()
	}
}

func (m *stallMonitor) stop() {
	m.pauseTimer(phaseClosed)
	m.cancel(nil)
}

// requestBody runs the timer between reads, while the transport writes to the network.
type requestBody struct {
	io.ReadCloser
	monitor *stallMonitor
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if segments, hasSegments := b.ReadCloser.(*segmentBody); hasSegments {
		if err := segments.flushRecord(); err != nil {
			return 0, err
		}
	}
	b.monitor.pauseTimer(phaseRequest)
	defer b.monitor.restartTimer(phaseRequest, b.monitor.stallTimeout)
	return b.ReadCloser.Read(buffer)
}

// responseBody runs the timer during reads.
type responseBody struct {
	io.ReadCloser
	monitor *stallMonitor
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	b.monitor.restartTimer(phaseResponse, b.monitor.stallTimeout)
	defer b.monitor.pauseTimer(phaseResponse)
	return b.ReadCloser.Read(buffer)
}

func (b *responseBody) Close() error {
	defer b.monitor.stop()
	return b.ReadCloser.Close()
}
