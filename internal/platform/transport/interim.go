package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
)

// observedConnection is a client's connection whose lifetime ends with Close.
type observedConnection struct {
	net.Conn
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func newObservedConnection(inner net.Conn) net.Conn {
	connection := &observedConnection{Conn: inner}
	connection.lifetime, connection.endLifetime = context.WithCancel(context.Background())
	return connection
}

func (c *observedConnection) Close() error {
	defer c.endLifetime()
	return c.Conn.Close()
}

// newInterimTrace implements Request.OnInterimResponse for the request of ctx. net/http reports a lost
// connection only after the current read of the body has returned.
func newInterimTrace(ctx context.Context, request *Request) *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error { return request.OnInterimResponse(http.Header(header)) },
		GotConn: func(information httptrace.GotConnInfo) {
			closeBody := func() { _ = request.Body.(io.Closer).Close() } // It only ends a wait.
			stop := context.AfterFunc(findLifetime(information.Conn), closeBody)
			context.AfterFunc(ctx, func() {
				stop()
				closeBody()
			})
		},
	}
}

// findLifetime returns the lifetime of the observedConnection below any layers of TLS.
func findLifetime(connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		return findLifetime(encrypted.NetConn())
	}
	return connection.(*observedConnection).lifetime
}
