package shaping

import (
	"bytes"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// limitedPacketSocket applies the rates and the delay of link. Unlike a connection, it loses what the link cannot
// carry within maxDatagramQueueDelay.
type limitedPacketSocket struct {
	net.PacketConn
	link *Link
}

// reserveDatagram returns the time until limiter has carried size bytes, or false if the datagram is lost.
func reserveDatagram(limiter *rate.Limiter, size int) (time.Duration, bool) {
	reservation := limiter.ReserveN(time.Now(), size)
	delay := reservation.Delay()
	if delay > maxDatagramQueueDelay {
		reservation.Cancel()
	}
	return delay, delay <= maxDatagramQueueDelay
}

// ReadFrom does not sleep, because one reader serves all senders. The bytes still delay the connections.
func (s *limitedPacketSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, sender, err := s.PacketConn.ReadFrom(buffer)
		if _, isCarried := reserveDatagram(s.link.ingress, size); isCarried || err != nil {
			s.link.receivedBytes.Add(uint64(size))
			return size, sender, err
		}
	}
}

func (s *limitedPacketSocket) WriteTo(datagram []byte, address net.Addr) (int, error) {
	delay, isCarried := reserveDatagram(s.link.egress, len(datagram))
	if !isCarried {
		return len(datagram), nil
	}
	s.link.sentBytes.Add(uint64(len(datagram)))
	if delay += s.link.delay; delay == 0 {
		return s.PacketConn.WriteTo(datagram, address)
	}
	delayed := bytes.Clone(datagram)
	time.AfterFunc(delay, func() { _, _ = s.PacketConn.WriteTo(delayed, address) }) // A failure is a lost datagram.
	return len(datagram), nil
}
