// Package memnet connects clients and listeners in memory. A goroutine that waits for one of its
// connections is durably blocked, so servers and clients can run in a testing/synctest bubble.
//
// It imports no other package of the module. All methods are safe for concurrent use.
package memnet

import (
	"context"
	"net"
	"strconv"
	"sync"
	"syscall"
)

// Ports are assigned from the dynamic range, in a cycle.
const firstDynamicPort, dynamicPortCount = 49152, 16384

// Network is a set of listeners. The zero value has none. Its methods fit transport.Stack.Listen,
// transport.Stack.Dial and http.Transport.DialContext.
type Network struct {
	mutex             sync.Mutex
	listeners         map[string]*listener
	assignedPortCount int
}

// OpenListener listens on host:port, where host is any name. Port 0 selects a dynamic port.
// The address is available again after Close.
func (n *Network) OpenListener(_ context.Context, network, address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if port == "0" {
		address = net.JoinHostPort(host, strconv.Itoa(n.assignPort()))
	}
	if n.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: network, Addr: listenAddress(address), Err: syscall.EADDRINUSE}
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	n.listeners[address] = &listener{network: n, address: address, changed: sync.NewCond(&n.mutex)}
	return n.listeners[address], nil
}

// OpenConnection connects from a dynamic port of 127.0.0.1 to the listener at address, without
// waiting for Accept. It fails with ECONNREFUSED if there is none.
func (n *Network) OpenConnection(ctx context.Context, network, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target, err := n.listeners[address], ctx.Err()
	if err == nil && target == nil {
		err = syscall.ECONNREFUSED
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Addr: listenAddress(address), Err: err}
	}
	client, server := newConnectionPair(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.assignPort()}, target.Addr())
	target.backlog = append(target.backlog, server)
	target.changed.Signal()
	return client, nil
}

func (n *Network) assignPort() int {
	n.assignedPortCount++
	return firstDynamicPort + n.assignedPortCount%dynamicPortCount
}

type listener struct {
	network *Network
	address string

	// The mutex of network guards these fields.
	changed  *sync.Cond
	backlog  []net.Conn
	isClosed bool
}

func (l *listener) Addr() net.Addr { return listenAddress(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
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
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	for _, pending := range l.backlog {
		_ = pending.Close() // It cannot fail.
	}
	l.backlog, l.isClosed = nil, true
	delete(l.network.listeners, l.address)
	l.changed.Broadcast()
	return nil
}

type listenAddress string

func (listenAddress) Network() string  { return "tcp" }
func (a listenAddress) String() string { return string(a) }

// IsInMemory keeps the listeners of parallel tests from evicting each other's connections at the descriptor limit.
func (listenAddress) IsInMemory() {}
