package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// tlsHandshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
const tlsHandshakeRecordType = 22

// sniffingListener accepts TLS and plain HTTP on one port. Its Accept returns only errors: each connection
// reaches the server through sniffedListener, once its first bytes have shown the protocol.
type sniffingListener struct {
	*limitedListener
	ctx         context.Context
	config      *tls.Config
	connections *sync.WaitGroup
	sniffed     chan net.Conn
}

type sniffedListener struct{ *sniffingListener }

func (l sniffedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.sniffed:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *sniffingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.limitedListener.Accept()
		if err != nil {
			return nil, err
		}
		l.connections.Go(func() {
			if socket := accepted.(*serverConnection); !l.deliverConnection(socket) {
				_ = socket.Close() // It has sent no request.
			}
		})
	}
}

func (l *sniffingListener) deliverConnection(socket *serverConnection) (isDelivered bool) {
	defer context.AfterFunc(l.ctx, func() { _ = socket.Close() })()
	_ = socket.SetReadDeadline(time.Now().Add(requestHeaderTimeout)) // A closed socket also fails the read.
	prefix := make([]byte, sniffedSize)
	size, _ := socket.Read(prefix)
	if size == 0 {
		return false
	}
	socket.unread = prefix[:size]
	var connection net.Conn = socket
	// A connection that waits here, or is refused, has no state in crypto/tls and net/http yet.
	if prefix[0] == tlsHandshakeRecordType {
		if socket.isHelloUnanswered.Store(true); socket.admitHandshake(socket.unread) != nil {
			return false
		}
		connection = tls.Server(socket, l.config)
	} else if socket.admitPlainConnection() != nil {
		return false
	}
	select {
	case l.sniffed <- connection:
		return true
	case <-l.ctx.Done():
		return false
	}
}
