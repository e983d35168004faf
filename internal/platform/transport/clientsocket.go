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
	batcher     writeBatcher
}

func newObservedConnection(inner net.Conn) net.Conn {
	connection := &observedConnection{Conn: inner}
	connection.lifetime, connection.endLifetime = context.WithCancel(context.Background())
	return connection
}

func (c *observedConnection) Write(data []byte) (int, error) {
	return c.batcher.writeData(c.Conn, data)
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
			stop := context.AfterFunc(findClientSocket(information.Conn).lifetime, closeBody)
			context.AfterFunc(ctx, func() {
				stop()
				closeBody()
			})
		},
	}
}

// findClientSocket returns the connection below any layers of TLS.
func findClientSocket(connection net.Conn) *observedConnection {
	if encrypted, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		return findClientSocket(encrypted.NetConn())
	}
	return connection.(*observedConnection)
}
