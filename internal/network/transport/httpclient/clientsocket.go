package httpclient

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

// clientSocket is a client's connection below TLS. Its lifetime ends with Close.
type clientSocket struct {
	net.Conn
	lifetime     context.Context
	endLifetime  context.CancelFunc
	batcher      transport.WriteBatcher
	receivedSize atomic.Int64
	// retryDelay is set by the first read.
	retryDelay time.Duration
}

func newClientSocket(inner net.Conn) net.Conn {
	connection := &clientSocket{Conn: inner}
	connection.lifetime, connection.endLifetime = context.WithCancel(context.Background())
	return connection
}

func (c *clientSocket) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.receivedSize.Add(int64(size)) == int64(size) {
		c.retryDelay = parseRetryDelay(buffer[:size])
	}
	return size, err
}

func (c *clientSocket) Write(data []byte) (int, error) {
	return c.batcher.WriteData(c.Conn, data)
}

func (c *clientSocket) Close() error {
	defer c.endLifetime()
	return c.Conn.Close()
}

// findClientSocket returns the connection below any layers of TLS.
func findClientSocket(connection net.Conn) *clientSocket {
	if encrypted, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		return findClientSocket(encrypted.NetConn())
	}
	return connection.(*clientSocket)
}
