package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// dialRecorder counts the dials of a client, and replaces them during an outage.
type dialRecorder struct {
	dialCount   atomic.Int64
	mutex       sync.Mutex
	outageDial  dialFunc
	connections []net.Conn
}

// openRecordedUnit returns a synced client of the first unit, without connections.
func openRecordedUnit(t *testing.T, network *mockstore.Network) (*client.Client, *dialRecorder) {
	r := &dialRecorder{}
	c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0], DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
		r.dialCount.Add(1)
		r.mutex.Lock()
		dial := r.outageDial
		r.mutex.Unlock()
		if dial == nil {
			dial = network.DialContext
		}
		connection, err := dial(ctx, kind, address)
		if err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.connections = append(r.connections, connection)
		}
		return connection, err
	}})
	c.CloseIdleConnections()
	r.dialCount.Store(0)
	return c, r
}

// setOutageDial ends the outage if dial is nil.
func (r *dialRecorder) setOutageDial(dial dialFunc) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outageDial = dial
}

func TestUnitDialsAtABoundedRateInAnOutage(t *testing.T) {
	const outageDuration, maxRecoveryDuration, maxDialCount = 20 * time.Second, 10 * time.Second, 9 * testcommittee.DepotCount
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c, recorder := openRecordedUnit(t, network)
		recorder.setOutageDial(func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		ctx := newContext(t)
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		var operations errgroup.Group
		operations.Go(func() error { _, err := c.Submit(ctx, network.UnitKeys[0], update); return err })
		operations.Go(func() error { return syncThroughOutage(ctx, c) })
		time.Sleep(outageDuration)
		recorder.setOutageDial(nil)
		endTime, dialCount := time.Now(), recorder.dialCount.Load()
		testutil.RequireNoError(t, operations.Wait())
		if dialCount > maxDialCount {
			t.Errorf("unit made %d dials in %v, expected at most %d", dialCount, outageDuration, maxDialCount)
		}
		if delay := time.Since(endTime); delay > maxRecoveryDuration {
			t.Errorf("operations ended %v after the outage, expected at most %v", delay, maxRecoveryDuration)
		}
	})
}

func syncThroughOutage(ctx context.Context, c *client.Client) error {
	return client.RetryWhileUnavailable(ctx, func() error { _, err := c.Sync(ctx); return err })
}

func TestLostSYNDoesNotDelayLaterRequests(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c, recorder := openRecordedUnit(t, network)
		recorder.setOutageDial(func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := c.Sync(ctx)
		requireClass(t, err, client.ErrUnavailable)
		recorder.setOutageDial(nil)
		startTime := time.Now()
		requireLatestHead(t, c, network)
		testutil.RequireEqual(t, "duration of the sync", time.Since(startTime), 0)
	})
}

// An overloaded store answers a handshake after several timeouts of the requests that wait for it.
func TestRetriesShareOneSlowHandshakePerStore(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c, recorder := openRecordedUnit(t, network)
		ready, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		recorder.setOutageDial(func(ctx context.Context, kind, address string) (net.Conn, error) {
			connection, err := network.DialContext(ctx, kind, address)
			return &delayedConnection{connection, ready.Done()}, err
		})
		testutil.RequireNoError(t, syncThroughOutage(newContext(t), c))
		testutil.RequireEqual(t, "dials", recorder.dialCount.Load(), testcommittee.DepotCount)
	})
}

// delayedConnection receives nothing until ready is closed.
type delayedConnection struct {
	net.Conn
	ready <-chan struct{}
}

func (c *delayedConnection) Read(buffer []byte) (int, error) {
	<-c.ready
	return c.Conn.Read(buffer)
}

// A unit that loses its round needs three denials, at a time when the next round opens.
func TestClosingALostRoundNeedsNoHandshake(t *testing.T) {
	for _, name := range []string{"queued", "refused", "uncommitted"} {
		t.Run(name, func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				c, recorder := openRecordedUnit(t, network)
				roundContext, closeRound := context.WithCancel(t.Context())
				defer closeRound()
				update, _ := newUpdate(network, network.UnitKeys[0], 1)
				handleUpload := httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
					if name == "refused" && roundContext.Err() == nil {
						return protocol.Errorf(protocol.CodeOverloaded, "store has no quorum")
					} else if name == "uncommitted" {
						httpserver.WriteProgress(writer, &httpapi.UploadProgress{SegmentCount: uint32(protocol.CountSegments(int(update.Size)))})
					}
					defer context.AfterFunc(roundContext, func() { httpserver.InterruptBody(request) })()
					if httpserver.ReadSegments(request.Body, int(update.Size), func(int, []byte) error { return nil }) == nil && roundContext.Err() == nil {
						return nil
					}
					return protocol.Errorf(protocol.CodeRoundClosed, "round is closed")
				})
				setFaults(network.Stores[:], mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
					handleUpload.ServeHTTP(writer, request)
				}).RestrictTo("/v1/uploads/"))
				time.Sleep(c.GetTimeLeft() - 20*time.Second)
				time.AfterFunc(20*time.Second, func() {
					network.Modify(appendCutoff)
					closeRound()
				})
				_, err := c.Submit(t.Context(), network.UnitKeys[0], update)
				requireClass(t, err, client.ErrRoundClosed)
				if count := recorder.dialCount.Load(); count > testcommittee.DepotCount {
					t.Errorf("unit made %d dials, expected at most one per store", count)
				}
			})
		})
	}
}

// A whole fleet returns from an outage, so every handshake and response is slow.
func TestComparisonOfSlowStoresCostsThreeHandshakes(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			c, recorder := openRecordedUnit(t, network)
			network.FinishRounds(3)
			drawDelay := func() time.Duration { return delay/2 + rand.N(delay/2+1) }
			recorder.setOutageDial(func(ctx context.Context, kind, address string) (net.Conn, error) {
				ready := make(chan struct{})
				time.AfterFunc(drawDelay(), func() { close(ready) })
				connection, err := network.DialContext(ctx, kind, address)
				return &delayedConnection{connection, ready}, err
			})
			setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if notify.WaitForDuration(request.Context(), drawDelay()) == nil {
					honest.ServeHTTP(writer, request)
				}
			})
			testutil.RequireValue(c.Sync(t.Context()))
			testutil.RequireEqual(t, "dials with a delay of "+delay.String(), recorder.dialCount.Load(), testcommittee.WeakQuorum)
		})
	}
}
