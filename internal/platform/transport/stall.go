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
	"github.com/ciderlane/fedledger/protocol"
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
	// interruption ends with InterruptBody, from another goroutine.
	interruption context.Context
	interrupt    context.CancelFunc
	// hasPayload is unset while a chunked body has been read only in segment indexes, as an upload that
	// waits for its admission is. Those reads run on their own goroutine, because a deadline would end
	// the connection with them. pendingRead is the result of one that an interruption has left running.
	hasPayload  atomic.Bool
	pendingRead chan readResult
	// err is sticky. After the end of the body, net/http reads in the background to detect
	// a disconnect, and an expired deadline would cancel the request.
	err error
}

type readResult struct {
	data []byte
	err  error
}

func newStallReader(writer http.ResponseWriter, request *http.Request) *stallReader {
	r := &stallReader{ReadCloser: request.Body, controller: http.NewResponseController(writer), timeout: defaultStallTimeout}
	r.interruption, r.interrupt = context.WithCancel(context.Background())
	r.hasPayload.Store(request.ContentLength >= 0)
	r.renewDeadline() // Also limits net/http's read of a body that the handler ignores.
	return r
}

// InterruptBody makes a blocked read of the body of request, and all later ones, fail with
// ErrStalled. It may be called from any goroutine.
func InterruptBody(request *http.Request) {
	if body := getRequestState(request).body; body != nil {
		if body.interrupt(); body.hasPayload.Load() {
			body.expireDeadline()
		}
	}
}

func (r *stallReader) expireDeadline() {
	_ = r.controller.SetReadDeadline(time.Now()) // It fails only for a closed connection.
}

func (r *stallReader) renewDeadline() {
	if time.Since(r.renewalTime) >= r.timeout/deadlineRenewalsPerTimeout {
		r.renewalTime = time.Now()
		_ = r.controller.SetReadDeadline(r.renewalTime.Add(r.timeout)) // The next read reports a closed connection.
	}
}

func (r *stallReader) Read(buffer []byte) (size int, _ error) {
	if r.err != nil {
		return 0, r.err
	} else if len(buffer) > segmentIndexSize {
		r.hasPayload.Store(true)
	}
	switch r.renewDeadline(); {
	case r.interruption.Err() != nil:
		if r.hasPayload.Load() {
			r.expireDeadline() // net/http would wait for the rest.
		}
		return 0, ErrStalled
	case r.hasPayload.Load():
		size, r.err = r.ReadCloser.Read(buffer)
	default:
		result, data := make(chan readResult, 1), make([]byte, len(buffer))
		go func() {
			size, err := r.ReadCloser.Read(data)
			result <- readResult{data[:size], err}
		}()
		select {
		case read := <-result:
			size, r.err = copy(buffer, read.data), read.err
		case <-r.interruption.Done():
			r.pendingRead = result
			return 0, ErrStalled
		}
	}
	if errors.Is(r.err, os.ErrDeadlineExceeded) {
		r.err = ErrStalled
	} else if r.err != nil && !errors.Is(r.err, io.EOF) && !isInterrupted(r.err) {
		r.err = protocol.Errorf(protocol.CodeMalformed, "request body: %v", r.err)
	}
	return size, r.err
}

// waitForEnd reports whether the client, which has received its response, ends the body in time.
func (r *stallReader) waitForEnd(ctx context.Context) bool {
	r.renewDeadline()
	defer context.AfterFunc(ctx, r.expireDeadline)()
	if r.pendingRead != nil {
		<-r.pendingRead // The next read repeats its error.
	}
	_, r.err = io.CopyN(io.Discard, r.ReadCloser, maxBatchSize)
	return errors.Is(r.err, io.EOF)
}
