package byzantine

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// wrapDial enforces partitions. Only the dialer knows the depot at the other end, so it drops
// both directions of its connections.
func (n *Node) wrapDial(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		depotIndex, isDepot := n.depotsByAddress[address]
		if !isDepot {
			return dial(ctx, network, address)
		}
		for conditions := n.conditions.Load(); (conditions.LostSends | conditions.LostReceives).Contains(depotIndex); conditions = n.conditions.Load() {
			n.record(Partition)
			if err := notify.WaitForDuration(ctx, dialRetryInterval); err != nil {
				return nil, err
			}
		}
		inner, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &partitionedConnection{Conn: inner, node: n, depotIndex: depotIndex, closed: make(chan struct{})}, nil
	}
}

// partitionedConnection stays silent in a direction that has lost bytes, also after the
// partition. TCP would resume after its retransmission backoff, which can take minutes.
type partitionedConnection struct {
	net.Conn
	node                        *Node
	depotIndex                  int
	hasLostSend, hasLostReceive atomic.Bool
	closeOnce                   sync.Once
	closed                      chan struct{}
}

func (c *partitionedConnection) isDropping(hasLost *atomic.Bool, isPartitioned bool) bool {
	if isPartitioned && !hasLost.Swap(true) {
		c.node.record(Partition)
	}
	return hasLost.Load()
}

func (c *partitionedConnection) Write(data []byte) (int, error) {
	if c.isDropping(&c.hasLostSend, c.node.conditions.Load().LostSends.Contains(c.depotIndex)) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *partitionedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isDropping(&c.hasLostReceive, c.node.conditions.Load().LostReceives.Contains(c.depotIndex)) {
		<-c.closed
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *partitionedConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// NetConn returns the wrapped connection, whose lifetime package transport looks up.
func (c *partitionedConnection) NetConn() net.Conn { return c.Conn }
