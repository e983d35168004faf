package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
)

// NewScheduler returns the admission scheduler for the work that arrives at listener.
func NewScheduler(listener net.Listener) *admission.Scheduler {
	if isInMemory(listener.Addr()) {
		return admission.NewScheduler(nil)
	}
	return admission.NewScheduler(admission.WaitForProcessor)
}

// admitHandshake waits until the connection may compute a key exchange and a signature. hello holds its ALPN
// values, or is its start. An admission lasts until the next write, so a HelloRetryRequest needs another.
func (c *serverConnection) admitHandshake(hello []byte) error {
	if c.isHandshakeAdmitted.Swap(true) {
		return nil
	}
	request := flow.AdmissionRequest{
		Work: flow.WorkHandshake, Address: c.bucket, TryStart: c.bucket.handshakeLimiter.Allow,
		IsAbandoned: func() bool { return hasClientLeft(c.Conn) },
	}
	switch token, hasToken := findToken(hello); {
	case hasToken && c.table.redeemToken != nil && c.table.redeemToken(token):
		request.Work, request.TryStart = flow.WorkUnitHandshake, nil // A flood may use up the rate of its address.
	case bytes.Contains(hello, []byte(transport.DeferrableProtocol)):
		request.Work = flow.WorkDeferrableHandshake
	case bytes.Contains(hello, []byte(transport.PollProtocol)):
		request.Work = flow.WorkPollHandshake
	case c.bucket.hasPeer.Load():
		request.Work = flow.WorkPeerHandshake
	}
	return c.admitConnection(request)
}

// admitPlainConnection waits for the turn of a request without TLS, and reduces its allowance to that request.
// A client that reconnects thus has a bounded rate, and takes no handshake from the units at its address.
func (c *serverConnection) admitPlainConnection() error {
	c.isPlain = true
	c.allowance.addBytes(plainReadAllowance - maxReadAllowance)
	return c.admitConnection(flow.AdmissionRequest{
		Work: flow.WorkPlainConnection, Address: c.bucket, TryStart: c.bucket.plainLimiter.Allow,
		IsAbandoned: c.watchDeparture(),
	})
}

func (c *serverConnection) admitConnection(request flow.AdmissionRequest) error {
	err := c.table.scheduler.Wait(c.lifetime, request)
	if errors.Is(err, admission.ErrRefused) {
		if c.isPlain {
			_, _ = io.WriteString(c.Conn, plainRefusal) // If it fails, the client sees a closed connection.
		}
		c.refuse(flow.RetryDelay)
	}
	// The queue has made it the oldest connection, which would be evicted before it could authenticate.
	c.table.updateConnection(c, func() {})
	return err
}

// watchDeparture returns a function that reports whether the client of a request has given up. An early end of the
// connection does not show that: a client may end its direction after the request, and await the response.
func (c *serverConnection) watchDeparture() func() bool {
	arrivalTime := time.Now()
	return func() bool { return time.Since(arrivalTime) > evictionCycleDuration && hasClientLeft(c.Conn) }
}

// admitRequest waits for the turn of an anonymous request, also of one with a signature that is yet to be verified.
func (c *serverConnection) admitRequest() error {
	return c.table.scheduler.Wait(c.lifetime, flow.AdmissionRequest{
		Work: flow.WorkRead, Address: c.bucket, IsAbandoned: c.watchDeparture(),
	})
}

// hasClientLeft reports whether the kernel has received the end of connection, even behind unread bytes.
func hasClientLeft(connection net.Conn) bool {
	return checkSocket(connection, func(descriptor int) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		return readyCount > 0
	})
}

// checkSocket reports whether the socket below connection is closed, or isUnusable.
func checkSocket(connection net.Conn, isUnusable func(descriptor int) bool) (result bool) {
	switch connection := connection.(type) {
	case syscall.Conn:
		socket, err := connection.SyscallConn()
		if err == nil {
			err = socket.Control(func(descriptor uintptr) { result = isUnusable(int(descriptor)) })
		}
		return result || err != nil
	case interface{ NetConn() net.Conn }:
		return checkSocket(connection.NetConn(), isUnusable)
	default:
		return false
	}
}
