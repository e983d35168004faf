package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startRequest sends a request to address with a new client, and returns the channel of its error.
func startRequest(ctx context.Context, stack transport.Stack, address string) <-chan error {
	result := make(chan error, 1)
	go func() {
		client := httpclient.New(stack, httpclient.Options{})
		defer client.Close()
		_, err := client.Fetch(ctx, transport.NewPinnedTarget(address, testchain.DeriveKey("server", 0).GetPublicKey()), httpclient.Request{Path: "/"}, 100)
		result <- err
	}()
	return result
}

// newSerialScheduler returns a scheduler that starts one request after each turnDuration.
func newSerialScheduler(turnDuration time.Duration) *admission.Scheduler {
	return admission.NewScheduler(func() int { time.Sleep(turnDuration); return 1 })
}

func TestEvictedHandshakeFailsAsOverloadedWithARetryDelay(t *testing.T) {
	listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	scheduler := admission.NewScheduler(func() int { <-t.Context().Done(); return 1 })
	testutil.RunUntilCleanup(t, func(ctx context.Context) error {
		return Serve(ctx, transport.Stack{}, listener, Options{
			Handler: http.NotFoundHandler(), Key: testchain.DeriveKey("server", 0), PlainPaths: []string{"/plain"}, MaxConnections: 1,
			Admission: scheduler,
		})
	})
	evicted := startRequest(t.Context(), transport.Stack{}, listener.Addr().String())
	testutil.WaitUntil(t, "the handshake waits", func() bool { return scheduler.CountRequests(flow.WorkHandshake) == 1 })
	startRequest(t.Context(), transport.Stack{}, listener.Addr().String())
	err := <-evicted
	testchain.RequireCode(t, err, protocol.CodeOverloaded)
	refused, _ := errors.AsType[*httpclient.ResponseError](err)
	testutil.RequireEqual(t, "retry delay", refused.RetryDelay, evictionRetryDelay)
}

func TestBacklogRefusesHandshakesAndClientHonorsTheRetryTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogLength = 100
		var network memnet.Network
		var dialCount atomic.Int64
		stack := transport.Stack{Dial: network.OpenConnection}
		countingStack := transport.Stack{Dial: func(ctx context.Context, protocolName, address string) (net.Conn, error) {
			dialCount.Add(1)
			return network.OpenConnection(ctx, protocolName, address)
		}}
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		key, address := testchain.DeriveKey("server", 0), listener.Addr().String()
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return Serve(ctx, stack, listener, Options{
				Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Key: key, PlainPaths: []string{"/plain"},
				Admission: newSerialScheduler(time.Second),
			})
		})
		pollContext := httpclient.WithPollHandshakes(t.Context())
		client := httpclient.New(countingStack, httpclient.Options{})
		defer client.Close()
		countDials := func(ctx context.Context, expected protocol.ErrorCode) int64 {
			defer client.Close()
			previousCount := dialCount.Load()
			_, err := client.Fetch(ctx, transport.NewPinnedTarget(address, key.GetPublicKey()), httpclient.Request{Path: "/"}, 0)
			testutil.RequireEqual(t, "error code", protocol.GetErrorCode(err), expected)
			testutil.RequireEqual(t, "success", err == nil, expected == "")
			return dialCount.Load() - previousCount
		}
		refusalTime := time.Now().Add(flow.RefusalDelay)
		time.AfterFunc(time.Millisecond, func() {
			for range backlogLength {
				startRequest(pollContext, stack, address)
			}
		})
		time.AfterFunc(flow.RefusalDelay, func() { startRequest(pollContext, stack, address) })
		testutil.RequireEqual(t, "dials of the first poll", countDials(pollContext, protocol.CodeOverloaded), 1)
		testutil.RequireEqual(t, "time of the refusal", time.Since(refusalTime), 0)
		testutil.RequireEqual(t, "dials of a transfer", countDials(t.Context(), ""), 1)
		time.Sleep(time.Until(refusalTime.Add(flow.RetryDelay - time.Millisecond)))
		testutil.RequireEqual(t, "dials before the retry time", countDials(pollContext, protocol.CodeOverloaded), 0)
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "dials after the retry time", countDials(pollContext, ""), 1)
		time.Sleep(time.Minute) // The last turns end.
	})
}

func TestFullListenerRefusesOldDeferrableHandshakesBeyondTheirShare(t *testing.T) {
	listener := &limitedListener{Listener: testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), table: newConnectionTable(1)}
	defer listener.Close()
	written := make(chan struct{}, 1)
	stack := transport.Stack{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return signalingConnection{connection, written}, err
	}}
	listener.deferralDebt = deferrableBurstCount*connectionsPerDeferrable - 1
	startRequest(httpclient.WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String())
	<-written
	deferrable := startRequest(httpclient.WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String())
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
		stack := transport.Stack{Dial: network.OpenConnection}
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return Serve(ctx, stack, listener, Options{
				Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Key: testchain.DeriveKey("server", 0), PlainPaths: []string{"/plain"},
				Admission: newSerialScheduler(handshakeDuration),
			})
		})
		startTime, servedCount := time.Now(), int(evictionCycleDuration/handshakeDuration)
		var results []<-chan error
		for range 2*servedCount + 1 {
			results = append(results, startRequest(httpclient.WithDeferrableHandshakes(t.Context()), stack, listener.Addr().String()))
		}
		synctest.Wait()
		testutil.RequireNoError(t, <-startRequest(t.Context(), stack, listener.Addr().String()))
		if duration := time.Since(startTime); duration > 2*handshakeDuration {
			t.Errorf("the other handshake took %s", duration)
		}
		for _, result := range results {
			testutil.RequireNoError(t, <-result)
		}
		if duration := time.Since(startTime); duration > time.Duration(len(results)+1)*handshakeDuration {
			t.Errorf("%d handshakes of %s took %s", len(results)+1, handshakeDuration, duration)
		}
		time.Sleep(handshakeDuration) // The last turn ends.
	})
}
