package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// tlsHandshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
const tlsHandshakeRecordType = 22

// sniffingListener accepts TLS and plain HTTP on one port. Its Accept returns only errors: each connection
// reaches the server through parking, once its first bytes have shown the protocol.
type sniffingListener struct {
	*limitedListener
	config  *tls.Config
	parking *parkingListener
}

func (l *sniffingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.limitedListener.Accept()
		if err != nil {
			return nil, err
		}
		l.parking.connections.Go(func() {
			if socket := accepted.(*serverConnection); !l.deliverConnection(socket) {
				_ = socket.Close() // It has sent no request.
			}
		})
	}
}

func (l *sniffingListener) deliverConnection(socket *serverConnection) (isDelivered bool) {
	defer context.AfterFunc(l.parking.ctx, func() { _ = socket.Close() })()
	_ = socket.SetReadDeadline(time.Now().Add(requestHeaderTimeout)) // A closed socket also fails the read.
	prefix := make([]byte, sniffedSize)
	size, _ := socket.Read(prefix)
	if size == 0 {
		return false
	}
	socket.unread = prefix[:size]
	if prefix[0] == tlsHandshakeRecordType {
		socket.isHelloUnanswered.Store(true)
		// A connection that waits here, or is refused, has no state in crypto/tls and net/http yet.
		return socket.admitHandshake(socket.unread) == nil &&
			l.parking.returnConnection(l.parking.ctx, tls.Server(socket, l.config))
	}
	return socket.admitPlainConnection() == nil && l.parking.returnConnection(l.parking.ctx, socket)
}
