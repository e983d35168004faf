package mockstore

import (
	"context"
	"net"
	"sync"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// socket is a port that the test owns until it ends, so that a client of a stopped store cannot
// reach another process. It closes each connection while no store is attached.
type socket struct {
	net.Listener
	mutex    sync.Mutex
	attached *memoryListener
}

// memoryListener accepts the connections that deliverConnection receives.
type memoryListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func newMemoryListener(address net.Addr) *memoryListener {
	l := &memoryListener{address: address, connections: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

// deliverConnection waits for Accept. It closes connection if the listener is closed first.
func (l *memoryListener) deliverConnection(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.ctx.Done():
		_ = connection.Close()
	}
}

func openLoopbackListener() net.Listener {
	return testutil.RequireValue(new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0"))
}

func openSocket(scope Scope, listener net.Listener) *socket {
	s := &socket{Listener: listener}
	s.attachStore()
	var group sync.WaitGroup
	group.Go(s.forwardConnections)
	scope.Cleanup(func() {
		_ = s.Close()
		s.attachStore().cancel()
		group.Wait()
	})
	return s
}

// attachStore replaces the listener that receives the connections.
func (s *socket) attachStore() *memoryListener {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attached != nil {
		s.attached.cancel()
	}
	s.attached = newMemoryListener(s.Addr())
	return s.attached
}

func (s *socket) forwardConnections() {
	for connection, err := s.Accept(); err == nil; connection, err = s.Accept() {
		s.mutex.Lock()
		attached := s.attached
		s.mutex.Unlock()
		attached.deliverConnection(connection)
	}
}
