package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// ParkRequest lets a long poll wait without the buffers and stacks that net/http holds for a running
// handler. If it returns true, the handler must return without a response. The server then calls wait,
// whose context ends with the connection or at its next request, and serves the request again with
// rawQuery. If it returns false, as it does for that second request, the handler waits by itself.
func ParkRequest(writer http.ResponseWriter, request *http.Request, rawQuery string, wait func(context.Context)) bool {
	state := getRequestState(request)
	if state.parking == nil || state.body != nil || request.Method != http.MethodGet || !request.ProtoAtLeast(1, 1) {
		return false
	}
	parking, controller := state.parking, http.NewResponseController(writer)
	parking.connections.Add(1) // Hijack removes the connection from this count.
	defer parking.connections.Done()
	hijacked, buffers, err := controller.Hijack()
	if err != nil {
		return false
	}
	connection, wasParked := hijacked.(*parkedConnection)
	if !wasParked {
		connection = &parkedConnection{Conn: hijacked, socket: state.connection, tlsState: request.TLS}
	}
	connection.socket.setState(stateWaiting)
	pipelined, _ := buffers.Peek(buffers.Reader.Buffered())
	connection.unread = slices.Concat(pipelined, connection.unread)
	ctx, cancel := context.WithCancel(addConnection(parking.ctx, connection))
	resumed := request.Clone(ctx)
	resumed.URL.RawQuery = rawQuery
	parking.connections.Go(func() {
		defer cancel()
		if !parking.runConnection(connection, resumed, cancel, wait) {
			_ = connection.socket.Close() // It may have been evicted.
		}
	})
	return true
}

// parkedConnection is a connection that has been taken from net/http at least once.
type parkedConnection struct {
	net.Conn
	socket   *serverConnection
	tlsState *tls.ConnectionState
	// unread is the start of the next request.
	unread []byte
}

func (c *parkedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// CloseWrite lets net/http end a response before it drops an unread request body.
func (c *parkedConnection) CloseWrite() error {
	if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
		return encrypted.CloseWrite()
	}
	return nil
}

// waitForRequest reports whether the next request has begun before the end of the connection.
func (c *parkedConnection) waitForRequest() bool {
	if len(c.unread) == 0 {
		first := make([]byte, 1)
		size, _ := io.ReadFull(c.Conn, first)
		c.unread = first[:size]
	}
	return len(c.unread) > 0
}

// parkingListener holds the parked connections of a server, and returns each to it at its next request.
type parkingListener struct {
	ctx         context.Context
	address     net.Addr
	handler     http.Handler
	connections *sync.WaitGroup
	returned    chan net.Conn
}

func (l *parkingListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.returned:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close does nothing, because ctx ends before the server does.
func (l *parkingListener) Close() error { return nil }

func (l *parkingListener) Addr() net.Addr { return l.address }

// runConnection answers request after wait, and reports whether the server has connection again.
func (l *parkingListener) runConnection(connection *parkedConnection, request *http.Request, cancel func(), wait func(context.Context)) bool {
	ctx, nextRequest := request.Context(), make(chan struct{})
	cancelClose := context.AfterFunc(ctx, func() { _ = connection.socket.Close() }) // It interrupts a blocked write.
	waitContext, endWait := context.WithCancel(ctx)
	l.connections.Go(func() {
		defer endWait() // After a pipelined request, nothing would notice a closed connection.
		if connection.waitForRequest() {
			close(nextRequest)
		} else {
			cancel()
		}
	})
	wait(waitContext)
	if !l.serveRequest(connection, request) {
		return false
	}
	connection.socket.setState(stateIdle)
	defer time.AfterFunc(serverIdleTimeout, cancel).Stop()
	if notify.WaitForChannel(ctx, nextRequest) != nil || !cancelClose() {
		return false
	}
	return l.returnConnection(ctx, connection)
}

// returnConnection reports whether the server has accepted connection before the end of ctx.
func (l *parkingListener) returnConnection(ctx context.Context, connection net.Conn) bool {
	select {
	case l.returned <- connection:
		return true
	case <-ctx.Done():
		return false
	}
}

// serveRequest reports whether connection may carry another request.
func (l *parkingListener) serveRequest(connection *parkedConnection, request *http.Request) (isReusable bool) {
	// All long polls end at once, and would otherwise need as much memory as if they had not been parked.
	socket, slots := connection.socket, connection.socket.bucket.resumeSlots
	if !socket.isAuthenticated.Load() && socket.admitRequest() != nil || slots.Acquire(request.Context(), 1) != nil {
		return false
	}
	writer := &parkedWriter{
		output: bufio.NewWriter(connection), header: http.Header{}, releaseSlot: sync.OnceFunc(func() { slots.Release(1) }),
		// crypto/tls never frees the input buffer that a request body has enlarged.
		isLast: request.Close || connection.socket.hasReadBody.Load(),
	}
	defer writer.releaseSlot()
	defer func() { _ = recover() }() // ServerOptions.logPanic has reported it.
	l.handler.ServeHTTP(writer, request)
	return writer.FlushError() == nil && !writer.isLast && writer.remainingSize == 0
}

// parkedWriter writes one HTTP/1.1 response. A body without Content-Length ends with the connection.
type parkedWriter struct {
	// output keeps its first error.
	output            *bufio.Writer
	header            http.Header
	releaseSlot       func()
	hasHeader, isLast bool
	remainingSize     int
}

func (w *parkedWriter) Header() http.Header { return w.header }

func (w *parkedWriter) WriteHeader(status int) {
	if w.hasHeader {
		return
	}
	w.hasHeader = true
	w.releaseSlot() // A client that does not read must not delay the others at its address.
	var err error
	if w.remainingSize, err = strconv.Atoi(w.header.Get("Content-Length")); err != nil || w.isLast {
		w.isLast = true
		w.header.Set("Connection", "close")
	}
	w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	_, _ = fmt.Fprintf(w.output, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
	_ = w.header.Write(w.output)
	_, _ = w.output.WriteString("\r\n")
}

func (w *parkedWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.remainingSize -= len(data)
	return w.output.Write(data)
}

// FlushError serves http.ResponseController.
func (w *parkedWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return w.output.Flush()
}
