package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// BufferSize is the number of unread bytes, in each direction, at which Write blocks. After the peer
// has closed the connection, Write fails there with EPIPE.
const BufferSize = 256 << 10

type connection struct {
	incoming, outgoing          *stream
	localAddress, remoteAddress net.Addr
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
		nextEventTime := s.receiveSegments()
		switch {
		case s.isReaderClosed:
			return 0, c.wrapError("read", net.ErrClosed)
		case hasExpired(s.readDeadline):
			return 0, c.wrapError("read", os.ErrDeadlineExceeded)
		case s.receivedSize > 0 || len(buffer) == 0:
			size := copy(buffer, s.buffer.Next(min(len(buffer), s.receivedSize)))
			s.receivedSize -= size
			s.changed.Broadcast()
			return size, nil
		case s.isWriterClosed && len(s.segments) == 0:
			return 0, io.EOF
		case nextEventTime.IsZero() || !s.readDeadline.IsZero() && s.readDeadline.Before(nextEventTime):
			nextEventTime = s.readDeadline
		}
		waitForChange(s.changed, nextEventTime)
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
			s.sendSegment(partSize)
			s.changed.Broadcast()
		case s.isReaderClosed && !s.destination.isSilent.Load():
			return writtenSize, c.wrapError("write", syscall.EPIPE)
		default:
			waitForChange(s.changed, s.writeDeadline)
		}
	}
}

// CloseWrite makes the peer read io.EOF after the buffered bytes.
func (c *connection) CloseWrite() error {
	applyChange(c.outgoing.changed, func() {
		if !c.outgoing.isWriterClosed {
			c.outgoing.isWriterClosed = true
			c.outgoing.sendSegment(0)
		}
	})
	return nil
}

func (c *connection) Close() error {
	host := c.outgoing.source
	host.network.mutex.Lock()
	delete(host.sockets, c)
	host.network.mutex.Unlock()
	applyChange(c.incoming.changed, func() { c.incoming.isReaderClosed = true })
	return c.CloseWrite()
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	applyChange(c.incoming.changed, func() { c.incoming.readDeadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	applyChange(c.outgoing.changed, func() { c.outgoing.writeDeadline = deadline })
	return nil
}
