package memnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// BufferSize is the number of unread bytes, in each direction, at which Write blocks. After the peer
// has closed the connection, Write fails there with EPIPE.
const BufferSize = 256 << 10

// stream is one direction of a connection.
type stream struct {
	// changed.L guards the other fields.
	changed                        *sync.Cond
	buffer                         bytes.Buffer
	readDeadline, writeDeadline    time.Time
	isReaderClosed, isWriterClosed bool
}

func (s *stream) applyChange(change func()) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	change()
	s.changed.Broadcast()
}

// waitForChange also returns at deadline, unless that is zero. The caller holds the lock.
func (s *stream) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { s.applyChange(func() {}) }).Stop()
	}
	s.changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

type connection struct {
	incoming, outgoing          *stream
	localAddress, remoteAddress net.Addr
}

func newConnectionPair(clientAddress, serverAddress net.Addr) (client, server net.Conn) {
	requests, responses := &stream{changed: sync.NewCond(new(sync.Mutex))}, &stream{changed: sync.NewCond(new(sync.Mutex))}
	return &connection{incoming: responses, outgoing: requests, localAddress: clientAddress, remoteAddress: serverAddress},
		&connection{incoming: requests, outgoing: responses, localAddress: serverAddress, remoteAddress: clientAddress}
}

func (c *connection) LocalAddr() net.Addr  { return c.localAddress }
func (c *connection) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *connection) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

func (c *connection) Read(buffer []byte) (int, error) {
	s := c.incoming
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		switch {
		case s.isReaderClosed:
			return 0, c.wrapError("read", net.ErrClosed)
		case hasExpired(s.readDeadline):
			return 0, c.wrapError("read", os.ErrDeadlineExceeded)
		case s.buffer.Len() > 0 || len(buffer) == 0:
			s.changed.Broadcast()
			return s.buffer.Read(buffer)
		case s.isWriterClosed:
			return 0, io.EOF
		}
		s.waitForChange(s.readDeadline)
	}
}

func (c *connection) Write(data []byte) (writtenSize int, _ error) {
	s := c.outgoing
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		switch {
		case s.isWriterClosed:
			return writtenSize, c.wrapError("write", net.ErrClosed)
		case hasExpired(s.writeDeadline):
			return writtenSize, c.wrapError("write", os.ErrDeadlineExceeded)
		case writtenSize == len(data):
			return writtenSize, nil
		case s.buffer.Len() < BufferSize:
			partSize := min(len(data)-writtenSize, BufferSize-s.buffer.Len())
			s.buffer.Write(data[writtenSize:][:partSize])
			writtenSize += partSize
			s.changed.Broadcast()
		case s.isReaderClosed:
			return writtenSize, c.wrapError("write", syscall.EPIPE)
		default:
			s.waitForChange(s.writeDeadline)
		}
	}
}

// CloseWrite makes the peer read io.EOF after the buffered bytes.
func (c *connection) CloseWrite() error {
	c.outgoing.applyChange(func() { c.outgoing.isWriterClosed = true })
	return nil
}

func (c *connection) Close() error {
	c.incoming.applyChange(func() { c.incoming.isReaderClosed = true })
	return c.CloseWrite()
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.incoming.applyChange(func() { c.incoming.readDeadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.outgoing.applyChange(func() { c.outgoing.writeDeadline = deadline })
	return nil
}
