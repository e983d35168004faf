// Package transport carries HTTP/1.1 over TLS 1.3 with pinned Ed25519 keys.
//
// It holds what its subpackages httpclient and httpserver share. A daemon receives a Stack,
// and passes it to httpserver.Serve and httpclient.New. A pinned client
// offers a reserved ALPN protocol and accepts only the expected key; no certificate field
// other than the key is read, so no clock is needed. A server gives every other client
// a web certificate, because browsers do not support Ed25519. Depots authenticate to
// each other with client certificates of the same kind.
//
// Transfers have no total timeout, because links differ by four orders of magnitude.
// They fail when they stop making progress.
//
// All types are safe for concurrent use.
package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"
)

// Stack holds the replaceable layers of the network. A nil field selects the default,
// so the zero value is the network of the operating system.
type Stack struct {
	// Listen opens a listener, below TLS.
	Listen func(ctx context.Context, network, address string) (net.Listener, error)
	// ListenPacket opens a socket for datagrams; see OpenPacketListener.
	ListenPacket func(ctx context.Context, network, address string) (net.PacketConn, error)
	// Dial opens a connection, below TLS.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapHandler wraps the handler of each server. GetPeerKey works in the wrapper.
	WrapHandler func(http.Handler) http.Handler
	// WrapRoundTripper wraps each connection pool of a client.
	WrapRoundTripper func(http.RoundTripper) http.RoundTripper
}

// OpenListener listens on the TCP address.
func (s Stack) OpenListener(ctx context.Context, address string) (net.Listener, error) {
	if s.Listen != nil {
		return s.Listen(ctx, "tcp", address)
	}
	// Every wait of a server has a timeout, so keepalive probes would only cost cellular data.
	config := net.ListenConfig{KeepAlive: -1, Control: limitServerBuffers}
	config.SetMultipathTCP(false) // Its connections do not inherit TCP_NOTSENT_LOWAT.
	return config.Listen(ctx, "tcp", address)
}

// OpenConnection connects to address, below TLS.
func (s Stack) OpenConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if s.Dial != nil {
		return s.Dial(ctx, network, address)
	}
	return NewDialer().DialContext(ctx, network, address)
}

// NewDialer returns the dialer of a Stack without Dial.
func NewDialer() *net.Dialer {
	return &net.Dialer{KeepAlive: keepAliveIdleTime, Control: limitUnsentData}
}

// limitUnsentData makes completed writes a measure of progress. By default the kernel accepts
// megabytes at once, and a slow transfer then looks stalled while they drain. Accepted
// connections inherit the option from their listener.
func limitUnsentData(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// A kernel without the option only measures progress more coarsely.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// limitServerBuffers also fixes the receive buffer, which bounds the window of each sender. By default
// it grows until concurrent uploads and replicas overflow the queue of the incoming link.
func limitServerBuffers(network, address string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize)
	})
	return errors.Join(err, optionErr, limitUnsentData(network, address, socket))
}
