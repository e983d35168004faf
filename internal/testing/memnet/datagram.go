package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxDatagramSize is the largest payload of UDP over IPv4. A larger write fails with EMSGSIZE.
	MaxDatagramSize = 65507
	// MaxQueuedDatagrams is the number of unread datagrams at which a socket drops further ones.
	MaxQueuedDatagrams = 4096
)

type datagram struct {
	payload []byte
	source  net.Addr
}

// packetSocket is a net.PacketConn and, if it has a remoteAddress, a net.Conn.
type packetSocket struct {
	host                        *Host
	localAddress, remoteAddress net.Addr

	// The mutex of the network guards these fields.
	changed                     *sync.Cond
	queue                       []datagram
	readDeadline, writeDeadline time.Time
	isClosed                    bool
}

// newDatagramAddress returns a *net.UDPAddr if the host of address is an IP address.
func newDatagramAddress(address string) net.Addr {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		return net.UDPAddrFromAddrPort(parsed)
	}
	return datagramAddress(address)
}

type datagramAddress string

func (datagramAddress) Network() string  { return "udp" }
func (a datagramAddress) String() string { return string(a) }

func (s *packetSocket) LocalAddr() net.Addr  { return s.localAddress }
func (s *packetSocket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *packetSocket) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "udp", Source: s.localAddress, Addr: s.remoteAddress, Err: err}
}

// ReadFrom discards the part of the datagram that exceeds buffer.
func (s *packetSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		switch {
		case s.isClosed:
			return 0, nil, s.wrapError("read", net.ErrClosed)
		case hasExpired(s.readDeadline):
			return 0, nil, s.wrapError("read", os.ErrDeadlineExceeded)
		case len(s.queue) > 0:
			received := s.queue[0]
			s.queue = s.queue[1:]
			return copy(buffer, received.payload), received.source, nil
		}
		waitForChange(s.changed, s.readDeadline)
	}
}

// WriteTo never blocks. It reports no error if address has no socket, as where ICMP is filtered.
func (s *packetSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	network := s.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	switch {
	case s.isClosed:
		return 0, s.wrapError("write", net.ErrClosed)
	case hasExpired(s.writeDeadline):
		return 0, s.wrapError("write", os.ErrDeadlineExceeded)
	case len(payload) > MaxDatagramSize:
		return 0, s.wrapError("write", syscall.EMSGSIZE)
	}
	target := network.packetSockets[address.String()]
	if target == nil {
		return len(payload), nil
	}
	sent := datagram{bytes.Clone(payload), s.localAddress}
	switch delay, isLost := network.drawTransmission(s.host, target.host, 1); {
	case isLost || s.host.isPaused.Load() || target.host.isPaused.Load():
	case delay == 0:
		target.enqueueDatagram(sent)
	default:
		time.AfterFunc(delay, func() { applyChange(target.changed, func() { target.enqueueDatagram(sent) }) })
	}
	return len(payload), nil
}

// enqueueDatagram requires the mutex of the network.
func (s *packetSocket) enqueueDatagram(received datagram) {
	isFromPeer := s.remoteAddress == nil || s.remoteAddress.String() == received.source.String()
	if isFromPeer && len(s.queue) < MaxQueuedDatagrams {
		s.queue = append(s.queue, received)
		s.changed.Broadcast()
	}
}

func (s *packetSocket) Read(buffer []byte) (int, error) {
	size, _, err := s.ReadFrom(buffer)
	return size, err
}

func (s *packetSocket) Write(payload []byte) (int, error) { return s.WriteTo(payload, s.remoteAddress) }

func (s *packetSocket) Close() error {
	applyChange(s.changed, func() {
		if !s.isClosed {
			s.isClosed = true
			delete(s.host.network.packetSockets, s.localAddress.String())
			delete(s.host.sockets, s)
		}
	})
	return nil
}

func (s *packetSocket) SetDeadline(deadline time.Time) error {
	applyChange(s.changed, func() { s.readDeadline, s.writeDeadline = deadline, deadline })
	return nil
}

func (s *packetSocket) SetReadDeadline(deadline time.Time) error {
	applyChange(s.changed, func() { s.readDeadline = deadline })
	return nil
}

func (s *packetSocket) SetWriteDeadline(deadline time.Time) error {
	applyChange(s.changed, func() { s.writeDeadline = deadline })
	return nil
}
