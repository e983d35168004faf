package httpserver

import (
	"container/list"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

// serverConnection is an accepted connection below TLS. Its writes fail when they stall, and its reads
// count against the limits of its table.
type serverConnection struct {
	net.Conn
	table       *connectionTable
	bucket      *addressBucket
	lifetime    context.Context
	endLifetime context.CancelFunc
	batcher     transport.WriteBatcher
	allowance   readAllowance
	// hasWriteDeadline is true while a deadline set by the caller replaces the stall timeout.
	hasWriteDeadline, isHandshakeAdmitted atomic.Bool
	hasReadRequest                        atomic.Bool
	// isHelloUnanswered holds from the first byte of a handshake to the first write.
	isHelloUnanswered atomic.Bool
	// isAuthenticated holds from the authentication of a request to the next idle state, and for a peer.
	isAuthenticated atomic.Bool
	// receivedSize counts the unauthenticated bytes since the last idle state, all of which may be a
	// pipelined header. sentSize counts those of the response.
	receivedSize, sentSize atomic.Int64
	// unread holds the bytes that sniffingListener has read, and isPlain is set if they start no handshake.
	unread  []byte
	isPlain bool
	// maxHeaderSize belongs to the goroutine that reads, which changes it under the table's mutex.
	maxHeaderSize int

	// The table's mutex guards these fields. element is nil after eviction or Close.
	element *list.Element
	owner   connectionOwner
	state   connectionState
	// authenticationTime is that of the last signed request, and linkTime that of the creation of element.
	authenticationTime, linkTime time.Time
}

func newServerConnection(inner net.Conn, table *connectionTable) *serverConnection {
	connection := &serverConnection{Conn: inner, table: table, bucket: table.findBucket(inner.RemoteAddr().String())}
	connection.lifetime, connection.endLifetime = context.WithCancel(context.Background())
	return connection
}

func (c *serverConnection) isAnonymous() bool { return c.owner == connectionOwner{} }

// isUnused reports whether the connection has been idle for evictionCycleDuration. Until then, its client
// would probably replace it. It requires the table's mutex, unless the connection has been evicted.
func (c *serverConnection) isUnused() bool {
	return c.state == stateIdle && time.Since(c.linkTime) >= evictionCycleDuration
}

// estimateMemorySize uses the largest header so far, because crypto/tls never shrinks its buffers.
func (c *serverConnection) estimateMemorySize() int {
	size := connectionMemorySize + max(0, c.maxHeaderSize-typicalHeaderSize)*memoryPerHeaderByte
	if c.state == stateServing {
		size += handlerMemorySize
	}
	return size
}

// setState returns whether the connection had no owner.
func (c *serverConnection) setState(state connectionState) (wasAnonymous bool) {
	c.hasReadRequest.Store(true)
	c.table.updateConnection(c, func() {
		c.state, wasAnonymous = state, c.isAnonymous()
		if state == stateIdle {
			c.isAuthenticated.Store(c.owner.isPeer)
			c.receivedSize.Store(0)
			c.sentSize.Store(0)
			if !c.isAnonymous() && !c.owner.isPeer && time.Since(c.authenticationTime) > protectionLifetime {
				c.table.clearOwner(c)
			}
		}
	})
	return wasAnonymous
}

func (c *serverConnection) authenticateRequest(owner connectionOwner) {
	c.isAuthenticated.Store(true)
	c.table.protectConnection(c, owner)
}

var errHeaderTooLarge = errors.New("handshake and request header exceed their size limit")

func (c *serverConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) > 0 {
		size := copy(buffer, c.unread)
		c.unread = c.unread[size:]
		return size, nil
	}
	size, err := c.table.throttle.readData(c, buffer)
	if c.isAuthenticated.Load() {
		return size, err
	}
	receivedSize := int(min(c.receivedSize.Add(int64(size)), maxHeaderReadSize))
	if receivedSize == maxHeaderReadSize && !c.hasReadRequest.Load() {
		return 0, errHeaderTooLarge
	}
	if receivedSize > max(c.maxHeaderSize, typicalHeaderSize) {
		c.table.updateConnection(c, func() { c.maxHeaderSize = receivedSize })
	}
	return size, err
}

func (c *serverConnection) Write(data []byte) (int, error) {
	c.isHandshakeAdmitted.Store(false)
	c.isHelloUnanswered.Store(false)
	return c.batcher.WriteData(writerFunc(c.writeToSocket), data)
}

// writeToSocket renews the deadline for each part of data, so that it limits a stall and not the
// duration of a large response.
func (c *serverConnection) writeToSocket(data []byte) (writtenSize int, _ error) {
	for part := range slices.Chunk(data, transport.MaxBatchSize) {
		c.table.throttle.waitForWrite(c, len(part))
		if !c.hasWriteDeadline.Load() {
			if err := c.Conn.SetWriteDeadline(time.Now().Add(transport.DefaultStallTimeout)); err != nil {
				return writtenSize, err
			}
		}
		size, err := c.Conn.Write(part)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (c *serverConnection) SetWriteDeadline(deadline time.Time) error {
	c.hasWriteDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *serverConnection) Close() error {
	c.endLifetime()
	c.table.removeConnection(c)
	return c.Conn.Close()
}
