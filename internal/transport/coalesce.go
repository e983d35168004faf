package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
)

// coalescingBuffers holds one part of a request body, and its TLS records.
type coalescingBuffers struct {
	plaintext [maxUnsentSize]byte
	// records leaves room for 22 bytes of framing per 16 KiB.
	records [maxUnsentSize + maxUnsentSize/512]byte
}

var coalescingBufferPool = sync.Pool{New: func() any { return new(coalescingBuffers) }}

// clientConnection is a TLS connection that sends a request body with one system call per
// eight records. crypto/tls makes one per record; journal/transport.md has the gain.
type clientConnection struct {
	*tls.Conn
	socket *coalescingSocket
}

// coalescingSocket is the connection below TLS.
type coalescingSocket struct {
	net.Conn

	mutex sync.Mutex
	// records collects the writes while it is not nil.
	records []byte
}

// startTLS completes the handshake on socket, or closes it.
func startTLS(ctx context.Context, socket net.Conn, config *tls.Config) (net.Conn, error) {
	coalescing := &coalescingSocket{Conn: socket}
	connection := &clientConnection{Conn: tls.Client(coalescing, config), socket: coalescing}
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = socket.Close() // A cancelled handshake has already closed it.
		return nil, err
	}
	return connection, nil
}

// ReadFrom implements io.ReaderFrom, which net/http uses for a body of known size. It sends
// the result of each read at once, so it delays no data.
func (c *clientConnection) ReadFrom(reader io.Reader) (totalSize int64, _ error) {
	buffers := coalescingBufferPool.Get().(*coalescingBuffers)
	defer coalescingBufferPool.Put(buffers)
	for {
		size, readErr := reader.Read(buffers.plaintext[:])
		if size > 0 {
			c.socket.startCollecting(buffers.records[:0])
			_, err := c.Write(buffers.plaintext[:size])
			if err := errors.Join(err, c.socket.flushRecords()); err != nil {
				return totalSize, err
			}
			totalSize += int64(size)
		}
		if errors.Is(readErr, io.EOF) {
			return totalSize, nil
		} else if readErr != nil {
			return totalSize, readErr
		}
	}
}

// Close sends no TLS alert, which would wait behind a stalled write. HTTP has its own framing.
func (c *clientConnection) Close() error { return c.socket.Close() }

func (s *coalescingSocket) startCollecting(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = buffer
}

func (s *coalescingSocket) flushRecords() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.records)
	s.records = nil
	return err
}

// Write is also called by a TLS read, to send an alert or a key update.
func (s *coalescingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		return s.Conn.Write(data)
	}
	s.records = append(s.records, data...)
	return len(data), nil
}
