// Package shaping emulates the network link of one process: a rate in each direction that
// all its connections share, and a delay on what it sends. It also counts bytes.
//
//	link := shaping.NewLink(10 * time.Millisecond)
//	link.SetRate(200)
//	stack := link.WrapStack(transport.Stack{})
//
// Disk does the same for its disk. The link serves segments in arrival order, as a router without priorities does. All
// methods are safe for concurrent use.
package shaping

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/network/transport"
)

// Link is the emulated link of a process.
type Link struct {
	delay                    time.Duration
	egress, ingress          *rate.Limiter
	sentBytes, receivedBytes atomic.Uint64
}

// NewLink returns a link of unlimited rate that delays sent bytes by delay, which is half
// the round trip time between two such links.
func NewLink(delay time.Duration) *Link {
	return &Link{delay: delay, egress: rate.NewLimiter(rate.Inf, burstSize), ingress: rate.NewLimiter(rate.Inf, burstSize)}
}

// SetRate sets the line rate of each direction in Mbit/s. Zero is unlimited.
func (l *Link) SetRate(megabits float64) {
	limit := rate.Inf
	if megabits > 0 {
		limit = rate.Limit(megabits * PayloadBytesPerMegabit)
	}
	l.egress.SetLimit(limit)
	l.ingress.SetLimit(limit)
}

// GetByteCounts returns the TCP and UDP payload that the link has carried.
func (l *Link) GetByteCounts() (sentBytes, receivedBytes uint64) {
	return l.sentBytes.Load(), l.receivedBytes.Load()
}

// WrapStack returns stack with its Listen, ListenPacket and Dial behind the link.
func (l *Link) WrapStack(stack transport.Stack) transport.Stack {
	network := stack
	stack.Listen = func(ctx context.Context, _, address string) (net.Listener, error) {
		inner, err := network.OpenListener(ctx, address)
		if err != nil {
			return nil, err
		}
		return &listener{Listener: inner, link: l}, nil
	}
	stack.ListenPacket = func(ctx context.Context, _, address string) (net.PacketConn, error) {
		inner, err := network.OpenPacketListener(ctx, address)
		if err != nil {
			return nil, err
		}
		return &limitedPacketSocket{PacketConn: inner, link: l}, nil
	}
	stack.Dial = func(ctx context.Context, networkName, address string) (net.Conn, error) {
		time.Sleep(2 * l.delay) // The TCP handshake takes one round trip.
		inner, err := network.OpenConnection(ctx, networkName, address)
		if err != nil {
			return nil, err
		}
		return l.wrapConnection(inner), nil
	}
	return stack
}

type listener struct {
	net.Listener
	link *Link
}

func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.link.wrapConnection(inner), nil
}

func (l *Link) wrapConnection(inner net.Conn) net.Conn {
	if socket, isTCP := inner.(*net.TCPConn); isTCP && l.ingress.Limit() != rate.Inf {
		_ = socket.SetReadBuffer(receiveBufferSize) // It fails only on a closed socket.
	}
	if l.delay > 0 {
		inner = fleet.NewDelayedConnection(inner, l.delay)
	}
	return &limitedConnection{Conn: inner, link: l}
}

// limitedConnection applies the rates of link.
type limitedConnection struct {
	net.Conn
	link *Link
}

// NetConn lets a server see that the client has closed the socket.
func (c *limitedConnection) NetConn() net.Conn { return c.Conn }

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:getSegmentSize(c.link.ingress, len(buffer))])
	c.link.receivedBytes.Add(uint64(size))
	waitForTokens(c.link.ingress, size)
	return size, err
}

func (c *limitedConnection) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		size := getSegmentSize(c.link.egress, len(data)-writtenSize)
		if len(data) > tlsAlertSize {
			waitForTokens(c.link.egress, size)
		} else {
			c.link.egress.ReserveN(time.Now(), size)
		}
		size, err = c.Conn.Write(data[writtenSize : writtenSize+size])
		writtenSize += size
	}
	c.link.sentBytes.Add(uint64(writtenSize))
	return writtenSize, err
}

func getSegmentSize(limiter *rate.Limiter, size int) int {
	if limiter.Limit() == rate.Inf {
		return size
	}
	return min(size, maxSegmentSize)
}

// waitForTokens caps size, because SetRate may have limited the link during a large read.
func waitForTokens(limiter *rate.Limiter, size int) {
	time.Sleep(limiter.ReserveN(time.Now(), min(size, burstSize)).Delay())
}
