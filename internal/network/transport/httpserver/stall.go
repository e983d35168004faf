package httpserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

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
	r := &stallReader{ReadCloser: request.Body, controller: http.NewResponseController(writer), timeout: transport.DefaultStallTimeout}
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
	} else if len(buffer) > transport.SegmentIndexSize {
		r.hasPayload.Store(true)
	}
	switch r.renewDeadline(); {
	case r.interruption.Err() != nil:
		if r.hasPayload.Load() {
			r.expireDeadline() // net/http would wait for the rest.
		}
		return 0, transport.ErrStalled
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
			return 0, transport.ErrStalled
		}
	}
	if errors.Is(r.err, os.ErrDeadlineExceeded) {
		r.err = transport.ErrStalled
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
	_, r.err = io.CopyN(io.Discard, r.ReadCloser, transport.MaxBatchSize)
	return errors.Is(r.err, io.EOF)
}
