// Package memnet connects clients and listeners in memory, with streams and datagrams. A goroutine that
// waits for one of its sockets is durably blocked, so servers and clients can run in a testing/synctest bubble.
//
// The methods of Network suffice for a perfect network. For faults, each process gets a Host, which can be
// paused or killed, and Network.SetConditions adds delay, loss and partitions between hosts.
//
// It imports no other package of the module. All methods are safe for concurrent use.
package memnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
)

// Ports are assigned from the dynamic range, in a cycle.
const firstDynamicPort, dynamicPortCount = 49152, 16384

// Network is a set of listeners. The zero value has none. Its methods fit transport.Stack.Listen,
// transport.Stack.Dial and http.Transport.DialContext, and act for a Host with the address 127.0.0.1.
type Network struct {
	// mutex is never acquired while the lock of a stream is held.
	mutex             sync.Mutex
	listeners         map[string]*listener
	packetSockets     map[string]*packetSocket
	assignedPortCount int
	loopback          *Host

	getConditions atomic.Pointer[func(source, destination *Host) Conditions]
	randomMutex   sync.Mutex
	randomSource  rand.PCG
}

func (n *Network) getLoopback() *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.loopback == nil {
		n.loopback = n.NewHost(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	}
	return n.loopback
}

// OpenListener calls Host.OpenListener.
func (n *Network) OpenListener(ctx context.Context, network, address string) (net.Listener, error) {
	return n.getLoopback().OpenListener(ctx, network, address)
}

// OpenPacketListener calls Host.OpenPacketListener.
func (n *Network) OpenPacketListener(ctx context.Context, network, address string) (net.PacketConn, error) {
	return n.getLoopback().OpenPacketListener(ctx, network, address)
}

// OpenConnection calls Host.OpenConnection.
func (n *Network) OpenConnection(ctx context.Context, network, address string) (net.Conn, error) {
	return n.getLoopback().OpenConnection(ctx, network, address)
}

func (n *Network) assignPort() uint16 {
	n.assignedPortCount++
	return uint16(firstDynamicPort + n.assignedPortCount%dynamicPortCount)
}

type listener struct {
	host    *Host
	address string

	// The mutex of the network guards these fields.
	changed  *sync.Cond
	backlog  []net.Conn
	isClosed bool
}

func (l *listener) Addr() net.Addr { return listenAddress(l.address) }

// connectClient returns the client's end of a new connection.
func (l *listener) connectClient(source *Host) (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.isClosed || l.host.isClosed || source.isClosed {
		return nil, syscall.ECONNREFUSED
	}
	sourceAddress := net.TCPAddrFromAddrPort(netip.AddrPortFrom(source.address, source.network.assignPort()))
	requests, responses := newStream(source, l.host), newStream(l.host, source)
	client := &connection{incoming: responses, outgoing: requests, localAddress: sourceAddress, remoteAddress: l.Addr()}
	server := &connection{incoming: requests, outgoing: responses, localAddress: l.Addr(), remoteAddress: sourceAddress}
	source.sockets[client], l.host.sockets[server] = struct{}{}, struct{}{}
	l.backlog = append(l.backlog, server)
	l.changed.Signal()
	return client, nil
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

// Close also closes the connections that Accept has not returned.
func (l *listener) Close() error {
	var backlog []net.Conn
	err := net.ErrClosed
	applyChange(l.changed, func() {
		if !l.isClosed {
			backlog, l.backlog, l.isClosed, err = l.backlog, nil, true, nil
			delete(l.host.network.listeners, l.address)
			delete(l.host.sockets, l)
		}
	})
	for _, pending := range backlog {
		_ = pending.Close() // It cannot fail.
	}
	return err
}

type listenAddress string

func (listenAddress) Network() string  { return "tcp" }
func (a listenAddress) String() string { return string(a) }

// IsInMemory keeps the listeners of parallel tests from evicting each other's connections at the descriptor limit.
func (listenAddress) IsInMemory() {}
