package validator

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

const (
	thinLinkBytesPerSecond = 1_120_000
	thinLinkDelay          = 20 * time.Millisecond
	thinLinkSegmentSize    = 4 << 10
	tlsAlertSize           = 24
)

// thinLink has the payload rate of 10 Mbit/s in each direction, and delays what it sends.
// Package shaping imports this one, so its link is not available here.
type thinLink struct {
	egress, ingress *rate.Limiter
	receivedSize    atomic.Int64
}

// attachThinLink puts all connections of node behind a new link.
func attachThinLink(node *testNode) *thinLink {
	link := &thinLink{egress: rate.NewLimiter(thinLinkBytesPerSecond, thinLinkSegmentSize), ingress: rate.NewLimiter(thinLinkBytesPerSecond, thinLinkSegmentSize)}
	inner := node.config.Stack
	node.config.Stack = transport.Stack{
		WrapHandler: inner.WrapHandler,
		Listen: func(ctx context.Context, _, address string) (net.Listener, error) {
			listener, err := inner.OpenListener(ctx, address)
			return thinListener{listener, link}, err
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			return link.wrapConnection(inner.OpenConnection(ctx, network, address))
		},
	}
	return link
}

type thinListener struct {
	net.Listener
	link *thinLink
}

func (l thinListener) Accept() (net.Conn, error) { return l.link.wrapConnection(l.Listener.Accept()) }

type segment struct {
	data        []byte
	arrivalTime time.Time
}

type thinConnection struct {
	net.Conn
	link     *thinLink
	segments chan segment
	ctx      context.Context
	cancel   context.CancelFunc
	delivery sync.WaitGroup
}

func (l *thinLink) wrapConnection(inner net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	c := &thinConnection{Conn: inner, link: l, segments: make(chan segment, 64)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.delivery.Go(c.deliverSegments)
	return c, nil
}

func (c *thinConnection) deliverSegments() {
	defer c.cancel()
	for {
		select {
		case <-c.ctx.Done():
			return
		case next := <-c.segments:
			select {
			case <-c.ctx.Done():
			case <-time.After(time.Until(next.arrivalTime)):
			}
			if _, err := c.Conn.Write(next.data); err != nil {
				return
			}
		}
	}
}

func (c *thinConnection) Write(data []byte) (writtenSize int, _ error) {
	for writtenSize < len(data) {
		size := min(len(data)-writtenSize, thinLinkSegmentSize)
		// A server sends the alert that closes TLS under a mutex, on which virtual time cannot wait.
		if size <= tlsAlertSize {
			c.link.egress.ReserveN(time.Now(), size)
		} else if c.link.egress.WaitN(c.ctx, size) != nil {
			return writtenSize, net.ErrClosed
		}
		select {
		case c.segments <- segment{bytes.Clone(data[writtenSize:][:size]), time.Now().Add(thinLinkDelay)}:
			writtenSize += size
		case <-c.ctx.Done():
			return writtenSize, net.ErrClosed
		}
	}
	return writtenSize, nil
}

func (c *thinConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), thinLinkSegmentSize)])
	c.link.receivedSize.Add(int64(size))
	_ = c.link.ingress.WaitN(c.ctx, size) // After Close, the next read fails.
	return size, err
}

func (c *thinConnection) Close() error {
	c.cancel()
	defer c.delivery.Wait()
	return c.Conn.Close()
}
