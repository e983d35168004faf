package fleet

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"
)

type delayedWrite struct {
	data    []byte
	dueTime time.Time
}

// delayedConnection delivers each write after delay, without blocking the writer.
type delayedConnection struct {
	net.Conn
	delay  time.Duration
	writes chan delayedWrite
	// lifetime ends with the first write error, or with net.ErrClosed.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	closing     context.Context
	startClose  context.CancelFunc
}

// NewDelayedConnection returns inner with delay added to everything that it sends.
func NewDelayedConnection(inner net.Conn, delay time.Duration) net.Conn {
	connection := &delayedConnection{Conn: inner, delay: delay, writes: make(chan delayedWrite, maxDelayedWrites)}
	connection.closing, connection.startClose = context.WithCancel(context.Background())
	connection.lifetime, connection.endLifetime = context.WithCancelCause(context.Background())
	go connection.deliverWrites()
	return connection
}

func (c *delayedConnection) deliverWrites() {
	defer c.Conn.Close()
	for c.closing.Err() == nil || len(c.writes) > 0 {
		select {
		case <-c.closing.Done():
		case write := <-c.writes:
			time.Sleep(time.Until(write.dueTime))
			if _, err := c.Conn.Write(write.data); err != nil {
				c.endLifetime(err)
				<-c.closing.Done() // The reader may still receive the peer's last bytes.
				return
			}
		}
	}
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	if c.lifetime.Err() == nil {
		select {
		case c.writes <- delayedWrite{data: bytes.Clone(data), dueTime: time.Now().Add(c.delay)}:
			return len(data), nil
		case <-c.lifetime.Done():
		}
	}
	return 0, context.Cause(c.lifetime)
}

// Close interrupts reads and writes at once, and closes the socket after the writes in
// flight have been delivered.
func (c *delayedConnection) Close() error {
	c.endLifetime(net.ErrClosed)
	defer c.startClose()
	return c.SetDeadline(time.Now())
}

func (c *delayedConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetWriteDeadline extends deadline, so that it does not discard writes that succeeded.
func (c *delayedConnection) SetWriteDeadline(deadline time.Time) error {
	if !deadline.IsZero() {
		deadline = deadline.Add(c.delay + drainTimeout)
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// NetConn lets a server see that the client has closed the socket.
func (c *delayedConnection) NetConn() net.Conn { return c.Conn }
