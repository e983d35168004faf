package transport

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startRequest sends a request to address with a new client, and returns the channel of its error.
func startRequest(ctx context.Context, stack Stack, address string) <-chan error {
	result := make(chan error, 1)
	go func() {
		client := stack.NewClient(ClientOptions{})
		defer client.Close()
		_, err := client.Fetch(ctx, NewPinnedTarget(address, testchain.DeriveKey("server", 0).GetPublicKey()), Request{Path: "/"}, 100)
		result <- err
	}()
	return result
}

func TestEvictedHandshakeFailsAsOverloaded(t *testing.T) {
	listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	waitingHandshakes := make(chan struct{}, 2)
	testutil.RunUntilCleanup(t, func(ctx context.Context) error {
		return Stack{}.Serve(ctx, listener, ServerOptions{
			Handler: http.NotFoundHandler(), Key: testchain.DeriveKey("server", 0), PlainPaths: []string{"/plain"}, MaxConnections: 1,
			AdmitHandshake: func(ctx context.Context) error {
				waitingHandshakes <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			},
		})
	})
	evicted := startRequest(t.Context(), Stack{}, listener.Addr().String())
	<-waitingHandshakes
	startRequest(t.Context(), Stack{}, listener.Addr().String())
	testchain.RequireCode(t, <-evicted, protocol.CodeOverloaded)
}

func TestFullListenerRefusesOldDeferrableHandshakesBeyondTheirShare(t *testing.T) {
	listener := &limitedListener{Listener: testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), table: newConnectionTable(1)}
	defer listener.Close()
	written := make(chan struct{}, 1)
	stack := Stack{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return signalingConnection{connection, written}, err
	}}
	listener.deferralDebt = deferrableBurstCount*connectionsPerDeferrable - 1
	startRequest(WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String())
	<-written
	deferrable := startRequest(WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String())
	<-written
	time.Sleep(maxDeferrableBacklogDuration * 3 / 2)
	other := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer other.Close()
	listener.nextAcceptTime = time.Now()
	withinShare := testutil.RequireValue(listener.acceptSocket())
	defer withinShare.Close()
	if withinShare.RemoteAddr().String() == other.LocalAddr().String() {
		t.Fatal("the listener refused the deferrable handshake within its share")
	}
	accepted := testutil.RequireValue(listener.acceptSocket())
	defer accepted.Close()
	testutil.RequireEqual(t, "accepted address", accepted.RemoteAddr().String(), other.LocalAddr().String())
	testchain.RequireCode(t, <-deferrable, protocol.CodeOverloaded)
}

// signalingConnection sends to written, without blocking, after each write.
type signalingConnection struct {
	net.Conn
	written chan<- struct{}
}

func (c signalingConnection) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	select {
	case c.written <- struct{}{}:
	default:
	}
	return size, err
}

func TestDeferrableHandshakesDelayNoOtherAndAreAllServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = 10 * time.Millisecond
		var network memnet.Network
		stack := Stack{Dial: network.OpenConnection}
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return stack.Serve(ctx, listener, ServerOptions{
				Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Key: testchain.DeriveKey("server", 0), PlainPaths: []string{"/plain"},
				AdmitHandshake: func(context.Context) error { time.Sleep(handshakeDuration); return nil },
			})
		})
		startTime, servedCount, slotCount := time.Now(), int(evictionCycleDuration/handshakeDuration), time.Duration(countHandshakeSlots())
		var results []<-chan error
		for range 2*servedCount + int(slotCount) {
			results = append(results, startRequest(WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String()))
		}
		synctest.Wait()
		testutil.RequireNoError(t, <-startRequest(t.Context(), stack, listener.Addr().String()))
		if duration := time.Since(startTime); duration > (slotCount+2)*handshakeDuration {
			t.Errorf("the other handshake took %s", duration)
		}
		for _, result := range results {
			testutil.RequireNoError(t, <-result)
		}
		if duration := time.Since(startTime); duration > time.Duration(len(results)+1)*handshakeDuration {
			t.Errorf("%d handshakes of %s took %s", len(results)+1, handshakeDuration, duration)
		}
	})
}
