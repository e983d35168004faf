package fleet

import (
	"context"
	"net"
	"time"
)

// openDatagramSocket returns a UDP socket with the delay and the rates of the link.
func (l *unitLink) openDatagramSocket(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := l.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &datagramSocket{Conn: socket, link: l}, nil
}

// datagramSocket never splits a datagram. The client waits for each response, so a write may sleep for the round trip.
type datagramSocket struct {
	net.Conn
	link *unitLink
}

func (s *datagramSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	time.Sleep(s.link.downlink.ReserveN(time.Now(), size).Delay())
	return size, err
}

func (s *datagramSocket) Write(datagram []byte) (int, error) {
	time.Sleep(s.link.roundTrip + s.link.uplink.ReserveN(time.Now(), len(datagram)).Delay())
	return s.Conn.Write(datagram)
}
