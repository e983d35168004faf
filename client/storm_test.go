package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSyncWithSomeHeadsRetriesAfterASlowFirstPass(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const retryDuration = time.Second
		c := openSyncedClient(t, network, client.Options{RetryDuration: retryDuration})
		network.FinishRounds(3)
		for _, store := range network.Stores[2:] {
			store.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				store.SetFault(nil)
				time.Sleep(2 * retryDuration)
				mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
			})
		}
		result, err := c.Sync(newContext(t))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "compared heads", result.ComparedCount, testcommittee.WeakQuorum)
	})
}

// refuseFor makes stores refuse all requests as overloaded for duration, and returns the number of those.
func refuseFor(stores []*mockstore.Store, duration time.Duration) *atomic.Int64 {
	var refusalCount atomic.Int64
	setFaults(stores, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		refusalCount.Add(1)
		mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
	})
	time.AfterFunc(duration, func() { setFaults(stores, nil) })
	return &refusalCount
}

func TestReturningUnitOutlastsOverloadedDepotsWithFewRequests(t *testing.T) {
	const overloadDuration, maxRefusalCount = 5 * time.Minute, 20
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
		time.Sleep(3 * mockstore.RoundPeriod)
		network.FinishRounds(3)
		refusalCount := refuseFor(network.Stores[:], overloadDuration)
		ctx, cancel := context.WithTimeout(t.Context(), overloadDuration+time.Minute+time.Second)
		defer cancel()
		result, err := c.Sync(ctx)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "compared heads", result.ComparedCount, testcommittee.WeakQuorum)
		if refusalCount.Load() > maxRefusalCount {
			t.Errorf("%d requests were refused, expected at most %d", refusalCount.Load(), maxRefusalCount)
		}
	})
}

func TestSyncEndsForAReaderOrIfOnlyTwoDepotsStayOverloaded(t *testing.T) {
	for isUnit, maxDuration := range map[bool]time.Duration{false: 15 * time.Second, true: time.Hour} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			var options client.Options
			if isUnit {
				options.UnitKey = network.UnitKeys[0]
			}
			c := openSyncedClient(t, network, options)
			time.Sleep(3 * mockstore.RoundPeriod)
			refuseFor(network.Stores[:], 24*time.Hour)
			time.AfterFunc(time.Minute, func() {
				setFaults(network.Stores[testcommittee.MaxFaultyDepots:], mockstore.RefuseWith(protocol.CodeInternal))
			})
			ctx, cancel := context.WithTimeout(t.Context(), maxDuration)
			defer cancel()
			if _, err := c.Sync(ctx); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				t.Errorf("with isUnit %t, Sync returned %v, and the error of its context is %v", isUnit, err, ctx.Err())
			}
		})
	}
}

func TestBrieflyBusyStoreGetsNoFurtherCheckIn(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		setFaults(u.network.Stores[:], delayResponses(3*time.Second, new(atomic.Int64)))
		u.advanceTime(period * 19 / 10)
		u.requireRound(t, 3)
		testutil.RequireEqual(t, "requests", u.GetTraffic().Subtract(u.traffic).RequestCount, 1)
	})
}

// refusingConnection answers a deferrable handshake as a store does whose share for those is used up.
type refusingConnection struct {
	net.Conn
	isRefused atomic.Bool
}

func (c *refusingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("fedledger-later")) {
		c.isRefused.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *refusingConnection) Read(buffer []byte) (int, error) {
	if c.isRefused.Load() {
		return copy(buffer, []byte{21, 3, 3, 0, 2, 2, 224}), nil
	}
	return c.Conn.Read(buffer)
}

func TestUnitReportsARefusalAndStopsYielding(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var hasReportedOutage atomic.Bool
		startTime := time.Now()
		c := testutil.RequireValue(client.Open(network.Network, client.Options{
			UnitKey:  network.UnitKeys[0],
			Observer: func(event client.Event) { hasReportedOutage.CompareAndSwap(false, event.Kind == client.EventOutage) },
			DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
				connection, err := network.DialContext(ctx, kind, address)
				return &refusingConnection{Conn: connection}, err
			},
		}))
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		testutil.RequireValue(c.Sync(ctx))
		if duration := time.Since(startTime); duration < 30*time.Second || !hasReportedOutage.Load() {
			t.Errorf("the unit yielded for %s, and its report of an outage is %t", duration, hasReportedOutage.Load())
		}
	})
}

func TestStoppedDepotsDoNotProlongThePausesOfAReturningUnit(t *testing.T) {
	for range 20 { // The pauses are random.
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			const overloadDuration = 5 * time.Minute
			c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
			time.Sleep(3 * mockstore.RoundPeriod)
			network.FinishRounds(3)
			refuseFor(network.Stores[:testcommittee.Quorum], overloadDuration)
			setFaults(network.Stores[testcommittee.Quorum:], mockstore.RefuseWith(protocol.CodeInternal))
			ctx, cancel := context.WithTimeout(t.Context(), overloadDuration+time.Minute+time.Second)
			defer cancel()
			_, err := c.Sync(ctx)
			testutil.RequireNoError(t, err)
		})
	}
}

func TestUnitResumesSoonAfterAShortOverload(t *testing.T) {
	const overloadDuration, maxDelay = 20 * time.Second, 6 * time.Second
	for range 20 { // The pauses are random.
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
			time.Sleep(3 * mockstore.RoundPeriod)
			refuseFor(network.Stores[:], overloadDuration)
			ctx, cancel := context.WithTimeout(t.Context(), overloadDuration+maxDelay)
			defer cancel()
			_, err := c.Sync(ctx)
			testutil.RequireNoError(t, err)
		})
	}
}
