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
	attached *attachment
}

// attachment is the net.Listener of one store on a socket.
type attachment struct {
	net.Listener
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (a *attachment) Accept() (net.Conn, error) {
	select {
	case connection := <-a.connections:
		return connection, nil
	case <-a.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (a *attachment) Close() error {
	a.cancel()
	return nil
}

func openSocket(scope Scope) *socket {
	s := &socket{Listener: testutil.RequireValue(new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0"))}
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
func (s *socket) attachStore() *attachment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attached != nil {
		s.attached.cancel()
	}
	s.attached = &attachment{Listener: s.Listener, connections: make(chan net.Conn)}
	s.attached.ctx, s.attached.cancel = context.WithCancel(context.Background())
	return s.attached
}

func (s *socket) forwardConnections() {
	for connection, err := s.Accept(); err == nil; connection, err = s.Accept() {
		s.mutex.Lock()
		attached := s.attached
		s.mutex.Unlock()
		select {
		case attached.connections <- connection:
		case <-attached.ctx.Done():
			_ = connection.Close()
		}
	}
}
