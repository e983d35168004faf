package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const period = mockstore.RoundPeriod

// runningUnit is the client of a unit that has just seen round 2 open.
type runningUnit struct {
	*client.Client
	network                       *mockstore.Network
	connectionCount, failureCount atomic.Int64
	// handshakeCount and datagramCount count from the start of the test.
	handshakeCount, datagramCount atomic.Int64
	// hasDatagrams is false for a unit whose system refuses UDP sockets.
	hasDatagrams atomic.Bool
	key          protocol.PublicKey
	// refusingStores holds the URLs of the stores that refuse connections.
	refusingStores sync.Map
	// results receives the result of the wait for a later round.
	results chan *client.SyncResult
	traffic client.Traffic
}

func runUnit(t *testing.T, version uint64, isSampledNext bool, test func(*testing.T, *runningUnit)) {
	runUnitAfter(t, version, isSampledNext, 0, 0, test)
}

// runUnitAfter is runUnit for a unit after the first skippedKeyCount.
func runUnitAfter(t *testing.T, version uint64, isSampledNext bool, skippedKeyCount int, minRoundDuration time.Duration, test func(*testing.T, *runningUnit)) {
	mockstore.RunInVirtualTime(t, mockstore.Options{SampleSize: 2, Version: version, MinRoundDuration: minRoundDuration}, func(t *testing.T, network *mockstore.Network) {
		u, future := &runningUnit{network: network, results: make(chan *client.SyncResult, 1)}, network.Fork(1)
		future.FinishRounds(1)
		keyIndex := skippedKeyCount + slices.IndexFunc(network.UnitKeys[skippedKeyCount:], func(key *protocol.PrivateKey) bool {
			return future.GetHead().Last.State.IsSampledNext(key.GetPublicKey()) == isSampledNext
		})
		u.key = network.UnitKeys[keyIndex].GetPublicKey()
		u.Client = openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[keyIndex], DialContext: u.openConnection, DialDatagram: u.openDatagramSocket, Observer: u.countFailure})
		network.FinishRounds(1)
		testutil.RequireValue(u.WaitForCheckIn(t.Context(), 1))
		synctest.Wait()
		u.traffic = u.GetTraffic()
		u.handshakeCount.Store(0)
		u.checkInAgain(t)
		test(t, u)
	})
}

func (u *runningUnit) countFailure(event client.Event) {
	if event.Kind == client.EventFailure {
		u.failureCount.Add(1)
	}
}

type trackedConnection struct {
	net.Conn
	onClose        func()
	handshakeCount *atomic.Int64
}

func (c trackedConnection) Write(data []byte) (int, error) {
	if bytes.HasPrefix(data, []byte{22, 3, 1}) { // The record of a ClientHello.
		c.handshakeCount.Add(1)
	}
	return c.Conn.Write(data)
}

func (u *runningUnit) openDatagramSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if !u.hasDatagrams.Load() {
		return nil, syscall.EPERM
	}
	u.datagramCount.Add(1)
	return u.network.DialContext(ctx, network, address)
}

func (c trackedConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

func (u *runningUnit) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if _, isRefused := u.refusingStores.Load("https://" + address); isRefused {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	connection, err := u.network.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	u.connectionCount.Add(1)
	return trackedConnection{connection, sync.OnceFunc(func() { u.connectionCount.Add(-1) }), &u.handshakeCount}, nil
}

// advanceTime lets duration pass, with the blocks of an idle network.
func (u *runningUnit) advanceTime(duration time.Duration) {
	const blockInterval = 5 * time.Second
	for range duration / blockInterval {
		time.Sleep(blockInterval)
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.Append(ledger.Chain.GetSnapshot().Header.Time.Add(protocol.NewMilliseconds(blockInterval)))
		})
	}
	synctest.Wait()
}

// requireRound checks the round that the wait has returned by now, which is zero for none.
func (u *runningUnit) requireRound(t *testing.T, expected uint64) {
	t.Helper()
	var actual uint64
	if synctest.Wait(); len(u.results) > 0 {
		actual = (<-u.results).View.GetRound().Number
	}
	testutil.RequireEqual(t, "round", actual, expected)
}

func TestUnsampledRoundCostsOneRequestInItsSecondHalf(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		u.advanceTime(period * 3 / 2)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), 0)
		testutil.RequireEqual(t, "traffic", u.GetTraffic(), u.traffic)
		u.advanceTime(period / 3)
		u.requireRound(t, 3)
		traffic := u.GetTraffic().Subtract(u.traffic)
		t.Logf("%+v", traffic)
		if traffic.RequestCount != 1 || traffic.SentBytes+traffic.ReceivedBytes > 3000 {
			t.Fatalf("traffic is %+v, expected one request and at most 3 KB", traffic)
		}
	})
}

func TestFailedPlainCheckInFallsBackToTLSAndBlamesNoDepot(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"refusal": mockstore.RefuseWith(protocol.CodeMalformed), "silence": mockstore.NeverRespond(), "forgery": mockstore.RewriteBody(func([]byte) []byte { return []byte("<html>") }),
	} {
		t.Run(name, func(t *testing.T) {
			runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
				var plainCount atomic.Int64
				setFaults(u.network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if request.TLS != nil {
						honest.ServeHTTP(writer, request)
						return
					}
					plainCount.Add(1)
					fault(writer, request, honest)
				})
				u.advanceTime(period * 11 / 6)
				u.requireRound(t, 3)
				testutil.RequireEqual(t, "plain requests", plainCount.Load(), testcommittee.WeakQuorum)
				testutil.RequireEqual(t, "requests", u.GetTraffic().Subtract(u.traffic).RequestCount, testcommittee.WeakQuorum+1)
				testutil.RequireEqual(t, "failures of sources", u.failureCount.Load(), 0)
			})
		})
	}
}

func TestPlainHeadDoesNotCountInAComparison(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		var pinnedCount atomic.Int64
		setFaults(u.network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.TLS != nil && request.URL.Path == "/v1/head" {
				pinnedCount.Add(1)
			}
			if !isAttestationRequest(request) {
				honest.ServeHTTP(writer, request)
			}
		})
		u.network.FinishRounds(2)
		u.advanceTime(period * 11 / 6)
		u.requireRound(t, u.network.GetHead().Last.State.Round.Number)
		testutil.RequireEqual(t, "heads from pinned stores", pinnedCount.Load(), testcommittee.WeakQuorum)
	})
}

func isAttestationRequest(request *http.Request) bool {
	parsed, err := httpapi.ParseHeaderValue[notice.Request]("", request.Header.Get(httpapi.HeaderNoticeRequest))
	return err == nil && parsed.Kind == notice.KindAttestation
}

func TestTwoDepotsCannotHideARoundFromACheckIn(t *testing.T) {
	faults := listForgeries()
	faults["no response"] = mockstore.NeverRespond()
	faults["old head"] = nil
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
				if oldHead := protocol.Encode(u.network.GetHead()); fault == nil {
					fault = mockstore.RewriteBody(func([]byte) []byte { return oldHead })
				}
				setFaults(u.network.Stores[:2], fault)
				u.advanceTime(period * 19 / 10)
				u.requireRound(t, 3)
			})
		})
	}
}

func TestUnsampledUnitChecksInOncePerPeriodDuringAStall(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		const checkInCount = 3
		time.Sleep((1 + checkInCount) * period)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), 0)
		testutil.RequireEqual(t, "request count", u.GetTraffic().Subtract(u.traffic).RequestCount, checkInCount*(1+testcommittee.WeakQuorum))
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(protocol.NewMilliseconds(checkInCount * period)))
		})
		u.advanceTime(period * 9 / 10)
		u.requireRound(t, 3+checkInCount)
	})
}

func TestUnsampledUnitFindsTheRoundAfterAnAbandonedOne(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		u.network.Modify(abandonRound2)
		u.advanceTime(period * 19 / 10)
		u.requireRound(t, 3)
	})
}

func abandonRound2(ledger *testchain.Ledger) {
	ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 2}}))
}

func TestSampledUnitAndUnitOfVersion1SeeAnEarlyOpening(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.Version2} {
		runUnit(t, version, version == protocol.Version2, func(t *testing.T, u *runningUnit) {
			u.advanceTime(period / 10)
			u.network.Modify(abandonRound2)
			u.requireRound(t, 3)
		})
	}
}

func TestTwoDepotsCannotDelayTheOpeningForASampledUnit(t *testing.T) {
	runUnit(t, protocol.Version2, true, func(t *testing.T, u *runningUnit) {
		setFaults(u.network.Stores[:2], mockstore.NeverRespond())
		u.advanceTime(period)
		u.requireRound(t, 3)
	})
}

func TestSampledUnitKeepsTheConnectionOfASlowerDepot(t *testing.T) {
	runUnit(t, protocol.Version2, true, func(t *testing.T, u *runningUnit) {
		u.network.Stores[1].SetFault(mockstore.RewriteBody(func(body []byte) []byte {
			time.Sleep(time.Second)
			return body
		}))
		u.advanceTime(period)
		u.requireRound(t, 3)
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), testcommittee.WeakQuorum)
	})
}

func TestUnitUsesOneStoreOfItsDepotInARound(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		key, endpoints := network.UnitKeys[0], network.Network.Genesis.Depots[0].Endpoints
		storeAddress := endpoints.Stores[0].Address
		endpoints.Stores = nil
		for index := range 8 {
			endpoints.Stores = append(endpoints.Stores, protocol.Store{Name: fmt.Sprint("store-", index), Address: fmt.Sprintf("sibling-%d.invalid:1", index)})
		}
		var usedSiblings sync.Map
		c := openSyncedClient(t, network, client.Options{UnitKey: key, DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "sibling") {
				usedSiblings.Store(address, true)
				address = storeAddress
			}
			return network.DialContext(ctx, kind, address)
		}})
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		})
		requireLatestHead(t, c, network)
		network.FinishRounds(1)
		view := testutil.RequireValue(c.WaitForCheckIn(t.Context(), 1)).View
		testutil.RequireValue(c.GetModel(t.Context(), view.GetTrainingFile()))
		update, _ := newUpdate(network, key, 1)
		testutil.RequireValue(c.Submit(t.Context(), key, update))
		var addresses []any
		for address := range usedSiblings.Range {
			addresses = append(addresses, address)
		}
		testutil.RequireEqual(t, "addresses", addresses, []any{view.Roster.RankStores(0, 2, key.GetPublicKey())[0].Address})
	})
}

// countHeadRequests counts the requests for a head, with and without TLS.
func countHeadRequests(stores []*mockstore.Store) (pinnedCount, plainCount *atomic.Int64) {
	pinnedCount, plainCount = new(atomic.Int64), new(atomic.Int64)
	setFaults(stores, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch path := request.URL.Path; {
		case path == httpapi.PathNotice && request.TLS == nil:
			plainCount.Add(1)
		case path == httpapi.PathNotice || path == httpapi.PathHead:
			pinnedCount.Add(1)
		}
		honest.ServeHTTP(writer, request)
	})
	return pinnedCount, plainCount
}

// checkInAgain starts the wait for the round after that of the view.
func (u *runningUnit) checkInAgain(t *testing.T) {
	go func() {
		result, _ := u.WaitForCheckIn(t.Context(), u.GetView().GetRound().Number) // It is nil if the test ends first.
		u.results <- result
	}()
}

func TestDeadPreferredDepotCostsNoCheckInWithTLS(t *testing.T) {
	for _, name := range []string{"refused", "closed", "silent"} {
		t.Run(name, func(t *testing.T) {
			runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
				pinnedCount, plainCount := countHeadRequests(u.network.Stores[1:])
				switch name {
				case "refused":
					u.refusingStores.Store(u.network.Stores[0].GetURL(), nil)
				case "closed":
					u.network.Stores[0].Stop()
				default:
					u.network.Stores[0].SetFault(mockstore.NeverRespond())
				}
				u.advanceTime(period * 19 / 10)
				u.requireRound(t, 3)
				testutil.RequireEqual(t, "requests with TLS", pinnedCount.Load(), 0)
				for hasCheckedIn := false; !hasCheckedIn; {
					hasCheckedIn = !u.GetView().GetState().IsSampledNext(u.key)
					pinnedCount.Store(0)
					plainCount.Store(0)
					u.checkInAgain(t)
					u.advanceTime(period)
					<-u.results
				}
				testutil.RequireEqual(t, "requests of the next check-in with and without TLS", []int64{pinnedCount.Load(), plainCount.Load()}, []int64{0, 1})
			})
		})
	}
}

// After an outage that hid a round, every unit needs three depots, and none needs a handshake for that.
func TestUnitsCompareDepotsWithoutTLSRightAfterAnOutage(t *testing.T) {
	var seenSampled, seenUnsampled bool
	for skippedKeyCount := 0; !seenSampled || !seenUnsampled; skippedKeyCount++ {
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			for _, store := range u.network.Stores {
				u.refusingStores.Store(store.GetURL(), nil)
			}
			u.advanceTime(period * 22 / 10)
			pinnedCount, _ := countHeadRequests(u.network.Stores[:])
			u.refusingStores.Clear()
			u.advanceTime(period / 4)
			isSampled := u.network.GetHead().Last.State.Round.IsSampled(u.key)
			seenSampled, seenUnsampled = seenSampled || isSampled, seenUnsampled || !isSampled
			testutil.RequireEqual(t, "results", len(u.results), 1)
			testutil.RequireEqual(t, "compared depots", (<-u.results).ComparedCount, testcommittee.WeakQuorum)
			testutil.RequireEqual(t, "requests with TLS", pinnedCount.Load(), 0)
		})
	}
}

func TestSampledUnitKeepsItsConnectionsWhileItTrains(t *testing.T) {
	runUnit(t, protocol.Version2, true, func(t *testing.T, u *runningUnit) {
		u.advanceTime(period)
		u.requireRound(t, 3)
		u.advanceTime(20 * time.Second)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), testcommittee.WeakQuorum)
	})
}

// delayResponses returns the fault of a store that is overloaded.
func delayResponses(delay time.Duration, pinnedCount *atomic.Int64) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.TLS != nil {
			pinnedCount.Add(1)
		}
		if notify.WaitForDuration(request.Context(), delay) == nil {
			honest.ServeHTTP(writer, request)
		}
	}
}

func TestSlowStoresGetNoHandshakeFromACheckIn(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		var pinnedCount atomic.Int64
		setFaults(u.network.Stores[:], delayResponses(7*time.Second, &pinnedCount))
		u.advanceTime(period * 19 / 10)
		u.requireRound(t, 3)
		testutil.RequireEqual(t, "requests", u.GetTraffic().Subtract(u.traffic).RequestCount, testcommittee.WeakQuorum)
		testutil.RequireEqual(t, "requests with TLS", pinnedCount.Load(), 0)
	})
}

// The unit has missed a round, and the stores take longer than a failover timeout for every answer.
func TestUnitComparesSlowStoresWithoutAHandshake(t *testing.T) {
	runUnit(t, protocol.Version2, false, func(t *testing.T, u *runningUnit) {
		u.network.FinishRounds(2)
		setFaults(u.network.Stores[:], delayResponses(7*time.Second, new(atomic.Int64)).RestrictTo(httpapi.PathNotice))
		u.advanceTime(period * 19 / 10)
		testutil.RequireEqual(t, "results", len(u.results), 1)
		testutil.RequireEqual(t, "compared depots", (<-u.results).ComparedCount, testcommittee.WeakQuorum)
		testutil.RequireEqual(t, "handshakes", u.handshakeCount.Load(), 0)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), 0)
	})
}

// Three attestations of the head of the check-in prove that the next round has not opened.
func TestLatePublicationCostsACheckInNoHandshake(t *testing.T) {
	runUnitAfter(t, protocol.Version2, false, 0, period*8/10, func(t *testing.T, u *runningUnit) {
		time.Sleep(period * 14 / 10)
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.CertifyUpdates(1)...)
			ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(protocol.NewMilliseconds(period * 4 / 10)))
		})
		u.advanceTime(period / 2)
		testutil.RequireEqual(t, "round of the network", u.network.GetHead().Last.State.Round.Number, 2)
		testutil.RequireEqual(t, "requests", u.GetTraffic().Subtract(u.traffic).RequestCount, 1+testcommittee.WeakQuorum)
		testutil.RequireEqual(t, "handshakes", u.handshakeCount.Load(), 0)
	})
}
