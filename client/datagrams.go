package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
)

// datagramSocket exchanges the messages of package notice with one store, and counts their traffic.
type datagramSocket struct {
	net.Conn
	traffic *trafficCounter
	// buffer has the size of the latest request, which no response exceeds.
	buffer []byte
	// excessCount is the number of received datagrams less that of the requests.
	excessCount int
	// requestTime is that of the oldest unanswered request, or zero. recordAnswer gets the time since then.
	requestTime  time.Time
	recordAnswer func(latency time.Duration)
}

// openDatagramSocket returns a socket that the end of ctx closes.
func (c *Client) openDatagramSocket(ctx context.Context, store source) (*datagramSocket, error) {
	socket, err := c.dialDatagram(ctx, "udp", strings.TrimPrefix(store.target.URL, "https://"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() }) // It ends a read.
	recordAnswer := func(latency time.Duration) { c.routes.recordDatagramAnswer(store.target.Key, latency) }
	return &datagramSocket{Conn: socket, traffic: &c.traffic, recordAnswer: recordAnswer}, nil
}

// sendRequest makes receiveResponse fail with os.ErrDeadlineExceeded after timeout.
func (s *datagramSocket) sendRequest(request *notice.Request, timeout time.Duration) error {
	datagram := request.FormatDatagram()
	s.requestTime = cmp.Or(s.requestTime, time.Now())
	size, err := s.Write(datagram)
	s.buffer, s.excessCount = make([]byte, len(datagram)), s.excessCount-1
	s.traffic.requestCount.Add(1)
	s.traffic.sentBytes.Add(uint64(size))
	if err != nil {
		return err
	}
	return s.SetReadDeadline(time.Now().Add(timeout))
}

// receiveResponse returns the next datagram with nonce. It is valid until the next call.
func (s *datagramSocket) receiveResponse(nonce notice.Nonce) ([]byte, error) {
	for s.excessCount < maxIgnoredDatagrams {
		size, err := s.Read(s.buffer)
		if s.traffic.receivedBytes.Add(uint64(size)); err != nil {
			return nil, err
		}
		if s.excessCount++; notice.IsResponseTo(s.buffer[:size], nonce) {
			if !s.requestTime.IsZero() {
				s.recordAnswer(time.Since(s.requestTime))
				s.requestTime = time.Time{}
			}
			return s.buffer[:size], nil
		}
	}
	return nil, fmt.Errorf("%s sent more than %d unrequested datagrams", s.RemoteAddr(), maxIgnoredDatagrams)
}
