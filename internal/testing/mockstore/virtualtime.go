package mockstore

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
)

// A connection in memory buffers at most bufferedWriteCount writes of up to maxWriteSize bytes
// in each direction.
const (
	bufferedWriteCount = 16
	maxWriteSize       = 32 << 10
)

// RunInVirtualTime runs test in a synctest bubble, with a network whose connections are in memory.
// Time passes only while every goroutine waits, so no timeout expires because the machine is busy.
// Clients must use Network.DialContext.
func RunInVirtualTime(t *testing.T, options Options, test func(*testing.T, *Network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		host := &memoryHost{listeners: map[string]*memoryListener{}}
		network := startNetwork(t, options, host.openListener)
		network.DialContext = host.openConnection
		test(t, network)
	})
}

// memoryHost connects clients and listeners without sockets.
type memoryHost struct {
	mutex     sync.Mutex
	listeners map[string]*memoryListener
}

func (h *memoryHost) openListener() net.Listener {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	listener := newMemoryListener(memoryAddress(fmt.Sprintf("store-%d.invalid:7443", len(h.listeners))))
	h.listeners[listener.Addr().String()] = listener
	return listener
}

func (h *memoryHost) openConnection(_ context.Context, _, address string) (net.Conn, error) {
	h.mutex.Lock()
	listener := h.listeners[address]
	h.mutex.Unlock()
	if listener == nil {
		return nil, fmt.Errorf("no listener has address %s", address)
	}
	clientEnd, clientRelay := net.Pipe()
	serverEnd, serverRelay := net.Pipe()
	go relayWrites(serverRelay, clientRelay)
	go relayWrites(clientRelay, serverRelay)
	listener.deliverConnection(serverEnd)
	return clientEnd, nil
}

// relayWrites adds the buffer that net.Pipe lacks. It closes destination after the end of source.
func relayWrites(destination, source net.Conn) {
	writes := make(chan string, bufferedWriteCount)
	go func() {
		defer close(writes)
		buffer := make([]byte, maxWriteSize)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			writes <- string(buffer[:size])
		}
	}()
	for data := range writes {
		_, _ = destination.Write([]byte(data)) // After a failure, the opposite relay closes source.
	}
	_ = destination.Close()
}

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }
