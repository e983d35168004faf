package transport

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// ErrStalled means that a transfer made no progress for its stall timeout.
var ErrStalled = errors.New("transfer made no progress within the stall timeout")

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
	timer := notify.StartActiveTimer(stallTimeout, func() { cancel(ErrStalled) })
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

// deadlineRenewalsPerTimeout keeps a fast transfer from resetting a timer for each read.
const deadlineRenewalsPerTimeout = 100

// stallReader renews the read deadline of a server connection while it reads a request body.
type stallReader struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
	// renewalTime is when the deadline was last set.
	renewalTime time.Time
	// isInterrupted is set by InterruptBody, from another goroutine.
	isInterrupted atomic.Bool
	// err is sticky. After the end of the body, net/http reads in the background to detect
	// a disconnect, and an expired deadline would cancel the request.
	err error
}

// InterruptBody makes a blocked read of the body of request, and all later ones, fail with
// ErrStalled. It may be called from any goroutine.
func InterruptBody(request *http.Request) {
	if body := getRequestState(request).body; body != nil {
		body.isInterrupted.Store(true)
		_ = body.controller.SetReadDeadline(time.Now()) // Fails only for a closed connection.
	}
}

func (r *stallReader) renewDeadline() {
	if time.Since(r.renewalTime) < r.timeout/deadlineRenewalsPerTimeout && !r.isInterrupted.Load() {
		return
	}
	r.renewalTime = time.Now()
	// This fails only for a closed connection, which the next read reports.
	_ = r.controller.SetReadDeadline(r.renewalTime.Add(r.timeout))
	if r.isInterrupted.Load() {
		_ = r.controller.SetReadDeadline(time.Now())
	}
}

func (r *stallReader) Read(buffer []byte) (size int, _ error) {
	if r.err != nil {
		return 0, r.err
	}
	r.renewDeadline()
	if size, r.err = r.ReadCloser.Read(buffer); errors.Is(r.err, os.ErrDeadlineExceeded) {
		r.err = ErrStalled
	}
	return size, r.err
}
