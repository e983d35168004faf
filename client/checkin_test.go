package client_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// checkInDueDuration is the time from the opening of a round to the last check-in of the next.
const checkInDueDuration = mockstore.RoundPeriod*18/10 + time.Second

// runningUnit is the client of a unit that has seen round 2 open.
type runningUnit struct {
	*client.Client
	network         *mockstore.Network
	connectionCount atomic.Int64
}

func startUnit(t *testing.T, version uint64, isSampledNext bool, failoverTimeout time.Duration) *runningUnit {
	u := &runningUnit{network: mockstore.Start(t, mockstore.Options{SampleSize: 2, Version: version})}
	future := u.network.Fork(1)
	future.FinishRounds(1)
	keyIndex := slices.IndexFunc(u.network.UnitKeys, func(key *protocol.PrivateKey) bool {
		return future.GetHead().Last.State.IsSampledNext(key.GetPublicKey()) == isSampledNext
	})
	predecessor := openSyncedClient(t, u.network, client.Options{})
	u.network.FinishRounds(1)
	testutil.RequireValue(predecessor.WaitForRound(newContext(t), 1))
	u.Client = openClient(t, u.network, client.Options{
		UnitKey: u.network.UnitKeys[keyIndex], Predecessor: predecessor, FailoverTimeout: failoverTimeout, DialContext: u.openConnection,
	})
	return u
}

type trackedConnection struct {
	net.Conn
	onClose func()
}

func (c trackedConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func (u *runningUnit) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	u.connectionCount.Add(1)
	return trackedConnection{connection, sync.OnceFunc(func() { u.connectionCount.Add(-1) })}, nil
}

// startCheckIn waits for round 3 in the background. The channel receives nil if the test ends first.
func (u *runningUnit) startCheckIn(t *testing.T) <-chan *client.SyncResult {
	ctx, results := newContext(t), make(chan *client.SyncResult, 1)
	go func() {
		defer close(results)
		result, _ := u.WaitForCheckIn(ctx, 2)
		results <- result
	}()
	t.Cleanup(func() { <-results })
	return results
}

func requireRound3(t *testing.T, results <-chan *client.SyncResult) {
	t.Helper()
	if result := <-results; result == nil || result.View.GetRound().Number != 3 {
		t.Fatalf("result is %+v, expected a view of round 3", result)
	}
}

func TestUnsampledUnitHoldsNoConnection(t *testing.T) {
	u := startUnit(t, protocol.Version2, false, time.Minute)
	requireLatestHead(t, u.Client, u.network)
	requestCount := u.GetTraffic().RequestCount
	u.startCheckIn(t)
	testutil.WaitUntil(t, "the connections are closed", func() bool { return u.connectionCount.Load() == 0 })
	testutil.RequireEqual(t, "request count", u.GetTraffic().RequestCount, requestCount)
}

func TestCheckInCostsOneRequest(t *testing.T) {
	u := startUnit(t, protocol.Version2, false, time.Minute)
	u.network.FinishRounds(1)
	u.network.Modify(func(ledger *testchain.Ledger) {
		ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(-protocol.NewMilliseconds(mockstore.RoundPeriod / 5)))
	})
	u.AdvanceClock(checkInDueDuration)
	requireRound3(t, u.startCheckIn(t))
	traffic := u.GetTraffic()
	t.Logf("%+v", traffic)
	if traffic.RequestCount != 1 || traffic.SentBytes+traffic.ReceivedBytes > 4000 {
		t.Fatalf("traffic is %+v, expected one request and at most 4 KB", traffic)
	}
}

func TestTwoDepotsCannotHideARoundFromACheckIn(t *testing.T) {
	faults := listForgeries()
	faults["no response"] = mockstore.NeverRespond()
	faults["old head"] = nil
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startUnit(t, protocol.Version2, false, shortFailoverTimeout)
			if oldHead := protocol.Encode(u.network.GetHead()); fault == nil {
				fault = mockstore.RewriteBody(func([]byte) []byte { return oldHead })
			}
			setFaults(u.network.Stores[:2], fault)
			u.network.FinishRounds(1)
			u.AdvanceClock(checkInDueDuration)
			requireRound3(t, u.startCheckIn(t))
		})
	}
}

func TestUnsampledUnitDisconnectsFromAStalledNetwork(t *testing.T) {
	const expectedRequestCount = 1 + protocol.WeakQuorum
	u := startUnit(t, protocol.Version2, false, time.Minute)
	u.AdvanceClock(checkInDueDuration)
	u.startCheckIn(t)
	testutil.WaitUntil(t, "the unit has compared depots and disconnected", func() bool {
		return u.GetTraffic().RequestCount >= expectedRequestCount && u.connectionCount.Load() == 0
	})
	testutil.RequireEqual(t, "request count", u.GetTraffic().RequestCount, expectedRequestCount)
}

// The failover timeout exceeds that of the test, so only a poll that was open in advance can succeed.
func TestTwoDepotsCannotDelayTheOpeningForASampledUnit(t *testing.T) {
	u := startUnit(t, protocol.Version2, true, time.Hour)
	setFaults(u.network.Stores[:2], mockstore.NeverRespond())
	results := u.startCheckIn(t)
	testutil.WaitUntil(t, "three polls are open", func() bool { return u.connectionCount.Load() == protocol.WeakQuorum })
	u.network.FinishRounds(1)
	requireRound3(t, results)
}

func TestSampledUnitKeepsTheConnectionOfASlowerDepot(t *testing.T) {
	u, isReleased := startUnit(t, protocol.Version2, true, time.Hour), make(chan struct{})
	pollErrors := make(chan error, 1)
	u.network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		<-isReleased
		pollErrors <- request.Context().Err()
		honest.ServeHTTP(writer, request)
	}).RestrictTo(httpapi.PathHead))
	results := u.startCheckIn(t)
	testutil.WaitUntil(t, "three polls are open", func() bool { return u.connectionCount.Load() == protocol.WeakQuorum })
	u.network.FinishRounds(1)
	requireRound3(t, results)
	close(isReleased)
	testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), protocol.WeakQuorum)
	testutil.RequireNoError(t, <-pollErrors)
}

func TestUnitOfVersion1WaitsForEveryOpening(t *testing.T) {
	u := startUnit(t, protocol.Version1, false, time.Minute)
	results := u.startCheckIn(t)
	u.network.FinishRounds(1)
	requireRound3(t, results)
}
