package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// returningUnit is the client of a unit that has synced and then restarted.
type returningUnit struct {
	*client.Client
	network *mockstore.Network
	options client.Options
	events  eventLog
	// handshakeCounts is indexed by depot, and counts since the restart.
	handshakeCounts [testcommittee.DepotCount]atomic.Int64
}

// newReturningUnit uses the first unit, which every round of the default options samples.
func newReturningUnit(t *testing.T, network *mockstore.Network) *returningUnit {
	u := &returningUnit{network: network}
	u.options = client.Options{
		UnitKey: network.UnitKeys[0], StateDirectory: t.TempDir(), Observer: u.events.recordEvent,
		DialContext: u.openConnection, DialDatagram: network.DialContext,
	}
	u.Client = openSyncedClient(t, network, u.options)
	u.restartClient(t)
	t.Cleanup(func() { testutil.RequireNoError(t, u.Close()) })
	return u
}

func (u *returningUnit) restartClient(t *testing.T) {
	testutil.RequireNoError(t, u.Close())
	u.Client = openClient(t, u.network, u.options)
	for index := range u.handshakeCounts {
		u.handshakeCounts[index].Store(0)
	}
}

func (u *returningUnit) openConnection(ctx context.Context, kind, address string) (net.Conn, error) {
	connection, err := u.network.DialContext(ctx, kind, address)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(u.network.Stores[:], func(store *mockstore.Store) bool { return store.GetURL() == "https://"+address })
	return trackedConnection{connection, func() {}, &u.handshakeCounts[index]}, nil
}

func (u *returningUnit) countHandshakes(firstDepot int) (count int64) {
	for index := firstDepot; index < testcommittee.DepotCount; index++ {
		count += u.handshakeCounts[index].Load()
	}
	return count
}

func setDatagramFaults(stores []*mockstore.Store, fault mockstore.DatagramFault) {
	for _, store := range stores {
		store.SetDatagramFault(fault)
	}
}

func countHTTPRequests(network *mockstore.Network) (count int64) {
	for _, store := range network.Stores {
		count += store.RequestCount.Load()
	}
	return count
}

func TestCheckInCostIsOneDatagramEachWay(t *testing.T) {
	for version := uint64(protocol.Version2); version <= protocol.LatestVersion; version++ {
		runUnit(t, version, false, func(t *testing.T, u *runningUnit) {
			u.hasDatagrams.Store(true)
			requestCount := countHTTPRequests(u.network)
			u.advanceTime(period * 11 / 6)
			u.requireRound(t, 3)
			traffic := u.GetTraffic().Subtract(u.traffic)
			t.Logf("version %d: %+v", version, traffic)
			testutil.RequireEqual(t, "datagrams", u.datagramCount.Load(), 1)
			testutil.RequireEqual(t, "HTTP requests", countHTTPRequests(u.network), requestCount)
			if traffic.SentBytes != notice.MaxDatagramSize || traffic.ReceivedBytes == 0 || traffic.ReceivedBytes > traffic.SentBytes {
				t.Errorf("traffic is %+v, expected one full datagram and a smaller response", traffic)
			}
		})
	}
}

func TestBlockedDatagramsCostATimeoutInFewRounds(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		setDatagramFaults(u.network.Stores[:], mockstore.DropDatagrams)
		runRounds := func(count int) (datagramRoundCount int) {
			for range count {
				datagramCount := u.datagramCount.Load()
				for periodCount := 0; len(u.results) == 0; periodCount++ {
					testutil.RequireEqual(t, "the wait has ended in time", periodCount <= 8, true)
					u.advanceTime(period / 4)
				}
				result := <-u.results
				testutil.RequireEqual(t, "round", result.View.GetRound().Number, result.Previous.GetRound().Number+1)
				u.checkInAgain(t)
				datagramRoundCount += int(min(1, u.datagramCount.Load()-datagramCount))
			}
			return datagramRoundCount
		}
		if count := runRounds(40); count < 2 || count > 4 {
			t.Errorf("%d of 40 rounds waited for datagrams, expected 2 to 4", count)
		}
		testutil.RequireEqual(t, "failures of sources", u.failureCount.Load(), 0)
		setDatagramFaults(u.network.Stores[:], nil)
		runRounds(64)
		if count := runRounds(20); count < 5 {
			t.Errorf("%d of 20 rounds used datagrams after the port was opened, expected all unsampled ones", count)
		}
	})
}

func TestCatchUpCostIncludesNoHandshake(t *testing.T) {
	const missedCount = 150
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		for _, hasDatagrams := range []bool{true, false} {
			mockstore.RunInVirtualTime(t, mockstore.Options{Version: version}, func(t *testing.T, network *mockstore.Network) {
				u := newReturningUnit(t, network)
				for range missedCount {
					commitUpdate(t, network, network.UnitKeys[0], 1)
					network.FinishRounds(1)
				}
				for index, store := range network.Stores { // The first three have different heads.
					store.FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size - uint64(max(0, 2-index)))
				}
				if !hasDatagrams {
					setDatagramFaults(network.Stores[:], mockstore.DropDatagrams)
				}
				result := requireLatestHead(t, u.Client, network)
				t.Logf("version %d, datagrams %t: %+v", version, hasDatagrams, u.GetTraffic())
				testutil.RequireEqual(t, "summaries", result.SummaryCount, missedCount)
				testutil.RequireEqual(t, "compared depots", result.ComparedCount, testcommittee.WeakQuorum)
				testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
				testutil.RequireEqual(t, "notice events", len(u.events.listEvents(client.EventNotice)), 1)
			})
		}
	}
}

// rewriteAttestations lets a store with key sign another log.
func rewriteAttestations(network *mockstore.Network, key *protocol.PrivateKey, change func(*protocol.Checkpoint)) mockstore.DatagramFault {
	return func(honest []byte) [][]byte {
		attestation, err := protocol.Decode[notice.Attestation](honest)
		if err != nil {
			return [][]byte{honest}
		}
		change(&attestation.Statement.Log)
		signed := notice.SignAttestations(network.Network.ID, key, attestation.Statement.Log, []notice.Nonce{attestation.Nonce})
		return [][]byte{protocol.Encode(&signed[0])}
	}
}

func rewriteParts(change func(*notice.Part)) mockstore.DatagramFault {
	return func(honest []byte) [][]byte {
		part, err := protocol.Decode[notice.Part](honest)
		if err != nil {
			return [][]byte{honest}
		}
		change(part)
		return [][]byte{protocol.Encode(part)}
	}
}

// replayFirstResponse answers with the first response of the same type, under the new nonce.
func replayFirstResponse() mockstore.DatagramFault {
	var firstResponses sync.Map
	return func(honest []byte) [][]byte {
		_, err := protocol.Decode[notice.Part](honest)
		first, _ := firstResponses.LoadOrStore(err == nil, slices.Clone(honest))
		const nonceEnd = 2 + len(notice.Nonce{})
		return [][]byte{slices.Concat(honest[:nonceEnd], first.([]byte)[nonceEnd:])}
	}
}

func TestHostileDatagramsCostHonestDepotsNoHandshake(t *testing.T) {
	type hostileStore struct {
		*mockstore.Store
		network *mockstore.Network
		key     *protocol.PrivateKey
	}
	attest := func(change func(*protocol.Checkpoint)) func(hostileStore) {
		return func(s hostileStore) { s.SetDatagramFault(rewriteAttestations(s.network, s.key, change)) }
	}
	respond := func(fault mockstore.DatagramFault) func(hostileStore) {
		return func(s hostileStore) { s.SetDatagramFault(fault) }
	}
	for name, corrupt := range map[string]func(hostileStore){
		"silence":         respond(mockstore.DropDatagrams),
		"truncation":      respond(func(honest []byte) [][]byte { return [][]byte{honest[:len(honest)-1]} }),
		"another nonce":   respond(func(honest []byte) [][]byte { honest[5]++; return [][]byte{honest, {}} }),
		"flipped bit":     respond(func(honest []byte) [][]byte { honest[len(honest)-40] ^= 1; return [][]byte{honest} }),
		"endless notice":  respond(rewriteParts(func(part *notice.Part) { part.TotalSize, part.Data = 60_000, []byte{0} })),
		"wrong offset":    respond(rewriteParts(func(part *notice.Part) { part.Offset = 60_000 })),
		"withheld notice": respond(rewriteParts(func(part *notice.Part) { part.Nonce = notice.Nonce{} })),
		"wrong root":      attest(func(log *protocol.Checkpoint) { log.Root[0]++ }),
		"huge log":        attest(func(log *protocol.Checkpoint) { log.Size = 1 << 63 }),
		"empty log":       attest(func(log *protocol.Checkpoint) { log.Size = 0 }),
		"smaller log":     attest(func(log *protocol.Checkpoint) { log.Size-- }),
		"old log":         func(s hostileStore) { s.FreezeAt(3) },
		"stale log":       func(s hostileStore) { s.FreezeAt(1) },
		"unknown epoch":   func(s hostileStore) { s.RewriteHeads(func(head *protocol.Head) { head.Last.Header.Epoch = 9 }) },
		"forged state":    func(s hostileStore) { s.RewriteHeads(func(head *protocol.Head) { head.Last.State.Round.Number++ }) },
		"wrong root and silent TLS": func(s hostileStore) {
			attest(func(log *protocol.Checkpoint) { log.Root[0]++ })(s)
			s.SetFault(mockstore.NeverRespond())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				u := newReturningUnit(t, network)
				network.FinishRounds(5)
				for index, store := range network.Stores[:testcommittee.MaxFaultyDepots] {
					corrupt(hostileStore{store, network, network.StoreKeys[index]})
				}
				startTime := time.Now()
				requireLatestHead(t, u.Client, network)
				testutil.RequireEqual(t, "handshakes at honest depots", u.countHandshakes(testcommittee.MaxFaultyDepots), 0)
				testutil.RequireEqual(t, "honest depots reported as invalid", u.events.listInvalidDepots()&^0b11, 0)
				if duration := time.Since(startTime); duration > 8*time.Second {
					t.Errorf("sync took %s of virtual time, expected at most 8s", duration)
				}
			})
		})
	}
}

// Someone on the path answers for every store, and lets nothing else through.
func TestReplayedAndForeignAttestationsDoNotCount(t *testing.T) {
	for _, name := range []string{"replayed", "another key"} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			u := newReturningUnit(t, network)
			for _, store := range network.Stores {
				store.SetDatagramFault(replayFirstResponse())
			}
			requireLatestHead(t, u.Client, network)
			for _, store := range network.Stores[testcommittee.WeakQuorum:] {
				store.SetDatagramFault(mockstore.DropDatagrams)
			}
			if name == "another key" {
				setDatagramFaults(network.Stores[:], rewriteAttestations(network, network.StoreKeys[0], func(*protocol.Checkpoint) {}))
			}
			u.restartClient(t)
			setFaults(network.Stores[:], mockstore.RefuseWith(protocol.CodeNotFound))
			_, err := u.Sync(newContext(t))
			requireClass(t, err, client.ErrUnavailable)
		})
	}
}

func TestSpoofedDatagramsDoNotEndACheckIn(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		setDatagramFaults(u.network.Stores[:], func(honest []byte) [][]byte {
			otherNonce := slices.Clone(honest[:100])
			otherNonce[17]++
			return [][]byte{{}, {0x85}, otherNonce, make([]byte, 9000), honest, honest}
		})
		u.advanceTime(period * 11 / 6)
		u.requireRound(t, 3)
		testutil.RequireEqual(t, "requests", u.GetTraffic().Subtract(u.traffic).RequestCount, 1)
	})
}

func TestReturningUnitDetectsForks(t *testing.T) {
	const storedSize = 7
	for _, forkedCount := range []int{1, 2, testcommittee.DepotCount} {
		for _, forkSize := range []int{4, storedSize, 8, 40} {
			t.Run(fmt.Sprintf("%d depots with size %d", forkedCount, forkSize), func(t *testing.T) {
				t.Parallel()
				mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
					for range storedSize - 2 {
						network.AppendEntries()
					}
					u, fork := newReturningUnit(t, network), startFork(network, forkSize)
					for _, store := range network.Stores[:forkedCount] {
						store.SetHistory(fork)
					}
					network.FinishRounds(5)
					_, err := u.WaitForCheckIn(newContext(t), 1)
					requireEvidence(t, network, err)
					testutil.RequireEqual(t, "stored size", u.GetView().Checkpoint.Checkpoint.Size, storedSize)
				})
			})
		}
	}
}

func TestCheckInDetectsRewrittenHistory(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		fork := startFork(u.network, 3)
		fork.FinishRounds(2)
		u.network.Stores[0].SetHistory(fork)
		height := u.GetView().GetHeight()
		_, err := u.WaitForCheckIn(t.Context(), 2)
		if _, isConflict := errors.AsType[*client.ConflictError](err); !isConflict {
			t.Errorf("error is %v, expected a conflict", err)
		}
		testutil.RequireEqual(t, "height", u.GetView().GetHeight(), height)
	})
}

func TestReturningUnitRefusesNoticesOfRetiredKeys(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		u := newReturningUnit(t, network)
		fork := retireQuorum(t, network)
		fork.FinishRounds(40)
		network.Stores[1].SetHistory(fork)
		_, err := u.WaitForCheckIn(newContext(t), 1)
		requireEvidence(t, network, err)
		testutil.RequireEqual(t, "height", u.GetView().GetHeight(), 1)
	})
}

func TestReturningUnitFollowsANewEpoch(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		u := newReturningUnit(t, network)
		network.ReplaceDepot(t, 0, "successor", true)
		network.FinishRounds(3)
		testutil.RequireEqual(t, "transitions", len(requireLatestHead(t, u.Client, network).View.Transitions), 1)
	})
}

// A store of release 0.4.0 has no UDP port, and refuses every other path without TLS.
func TestUnitFollowsWhileDepotsAreUpgraded(t *testing.T) {
	for upgradedCount := range testcommittee.DepotCount {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			u, oldStores := newReturningUnit(t, network), network.Stores[:testcommittee.DepotCount-upgradedCount]
			setDatagramFaults(oldStores, mockstore.DropDatagrams)
			setFaults(oldStores, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.TLS == nil && request.URL.Path != httpapi.PathHead {
					mockstore.RefuseWith(protocol.CodeForbidden)(writer, request, honest)
				} else {
					honest.ServeHTTP(writer, request)
				}
			})
			network.FinishRounds(5)
			testutil.RequireEqual(t, "summaries", requireLatestHead(t, u.Client, network).SummaryCount, 5)
			testutil.RequireEqual(t, "needed handshakes", u.countHandshakes(0) > 0, upgradedCount < testcommittee.WeakQuorum)
			testutil.RequireEqual(t, "failures", u.events.listEvents(client.EventFailure), []client.Event{})
		})
	}
}

func TestRestartedUnitThatIsNotSampledHoldsNoConnection(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{SampleSize: 1}, func(t *testing.T, network *mockstore.Network) {
		u := newReturningUnit(t, network)
		for network.FinishRounds(2); network.GetHead().Last.State.IsSampledNext(network.UnitKeys[0].GetPublicKey()); {
			network.FinishRounds(1)
		}
		round := testutil.RequireValue(u.WaitForCheckIn(t.Context(), 0)).View.GetRound().Number
		time.AfterFunc(period, func() { network.FinishRounds(1) })
		testutil.RequireValue(u.WaitForCheckIn(t.Context(), round))
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

// refuseSummaries is the fault of stores whose summaries are unavailable, while their datagrams work.
func refuseSummaries(network *mockstore.Network) {
	setFaults(network.Stores[:], mockstore.RefuseWith(protocol.CodeNotFound).RestrictTo("/v1/summaries/"))
	setDatagramFaults(network.Stores[:], func(honest []byte) [][]byte { return [][]byte{honest} })
}

func TestSampledUnitTrainsBeforeItVerifiesTheMissedSummaries(t *testing.T) {
	for _, name := range []string{"background", "sync", "restart", "later round"} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			const missedCount = 30
			u := newReturningUnit(t, network)
			network.FinishRounds(missedCount)
			refuseSummaries(network)
			_, err := u.Sync(newContext(t))
			requireClass(t, err, client.ErrUnavailable)
			view := testutil.RequireValue(u.WaitForCheckIn(newContext(t), 1)).View
			update, _ := newUpdate(network, network.UnitKeys[0], 1)
			testutil.RequireValue(u.Submit(newContext(t), network.UnitKeys[0], update))
			u.RunUntilSampled(newContext(t), view.GetRound().Number, func(context.Context) { t.Error("work ran before the verification") })
			expectedCount := uint64(missedCount)
			switch name {
			case "restart":
				u.restartClient(t)
			case "later round":
				network.FinishRounds(2)
				expectedCount += 2
				_, err = u.WaitForCheckIn(newContext(t), view.GetRound().Number)
				requireClass(t, err, client.ErrUnavailable)
			}
			setFaults(network.Stores[:], nil)
			if name == "background" {
				u.RunUntilSampled(newContext(t), view.GetRound().Number, func(context.Context) { expectedCount = 0 })
			}
			testutil.RequireEqual(t, name+": summaries", requireLatestHead(t, u.Client, network).SummaryCount, expectedCount)
			u.restartClient(t)
			testutil.RequireEqual(t, name+": summaries after that", requireLatestHead(t, u.Client, network).SummaryCount, 0)
		})
	}
}

// The stored position stands for a summary that five validators have replaced in the chain of their later heads.
func TestPostponedVerificationDetectsAReplacedSummary(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.FinishRounds(2)
		u := newReturningUnit(t, network)
		position := network.GetHead().Last.State
		network.FinishRounds(5)
		testutil.RequireValue(u.WaitForCheckIn(newContext(t), 3))
		forgedHash := testchain.DeriveModel(1).Model
		replaceInStateFiles := func(old, replacement protocol.Hash) {
			for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(u.options.StateDirectory, "checkpoint*"))) {
				data := testutil.RequireValue(os.ReadFile(path))
				testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(data, old[:], replacement[:], 1), 0o600))
			}
		}
		replaceInStateFiles(position.LastSummary, forgedHash)
		testutil.RequireNoError(t, u.Close())
		if _, err := client.Open(network.Network, u.options); err == nil || !strings.Contains(err.Error(), "backlog") {
			t.Errorf("error of Open is %v, expected damage of the backlog", err)
		}
		hashPosition := func(hash protocol.Hash) protocol.Hash { return protocol.HashValue([]any{position.SummaryCount, &hash}) }
		replaceInStateFiles(hashPosition(position.LastSummary), hashPosition(forgedHash))
		u.Client = openClient(t, network, u.options)
		for range 2 {
			_, err := u.WaitForCheckIn(newContext(t), 3)
			requireClass(t, err, client.ErrVerification)
			network.FinishRounds(1)
		}
	})
}

// All stores are paused for 8 s, and then answer what has arrived meanwhile.
func TestPausedStoresGetNoHandshake(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		setFaults(u.network.Stores[:], delayResponses(8*time.Second, new(atomic.Int64)))
		setDatagramFaults(u.network.Stores[:], func(honest []byte) [][]byte {
			time.Sleep(8 * time.Second)
			return [][]byte{honest}
		})
		u.advanceTime(period * 19 / 10)
		u.requireRound(t, 3)
		testutil.RequireEqual(t, "handshakes", u.handshakeCount.Load(), 0)
	})
}

func TestDatagramsThatAPauseHasDroppedAreRepeatedWithoutAConnection(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		var pauseEnd atomic.Pointer[time.Time]
		setDatagramFaults(u.network.Stores[:], func(honest []byte) [][]byte {
			if pauseEnd.CompareAndSwap(nil, new(time.Now().Add(14*time.Second))); time.Now().Before(*pauseEnd.Load()) {
				return nil
			}
			return [][]byte{honest}
		})
		requestCount := countHTTPRequests(u.network)
		u.advanceTime(period * 19 / 10)
		u.requireRound(t, 3)
		testutil.RequireEqual(t, "requests over HTTP", countHTTPRequests(u.network)-requestCount, 0)
	})
}

func TestOutageCostsFewBytesOfDatagrams(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		for _, store := range u.network.Stores {
			store.Stop()
			u.refusingStores.Store(store.GetURL(), nil)
		}
		abandonedBytes := u.GetAbandonedBytes()
		time.Sleep(24 * time.Hour)
		size := u.GetTraffic().Subtract(u.traffic).SentBytes + u.GetAbandonedBytes() - abandonedBytes
		if t.Logf("%d bytes", size); size > 2<<20 {
			t.Errorf("a day of an outage cost %d bytes, expected at most 2 MiB", size)
		}
	})
}

func TestReturningUnitPausesAfterEachRefusalOfItsSummaries(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		u := newReturningUnit(t, network)
		network.FinishRounds(3)
		var requestCount atomic.Int64
		endTime := time.Now().Add(30 * time.Second)
		setFaults(network.Stores[:], mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1); time.Now().Before(endTime) {
				mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
			} else {
				honest.ServeHTTP(writer, request)
			}
		}).RestrictTo("/v1/summaries/"))
		testutil.RequireValue(u.Sync(t.Context()))
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
		if count, delay := requestCount.Load(), time.Since(endTime); count > 10 || delay > 10*time.Second {
			t.Errorf("unit sent %d requests and finished %v after the overload, expected at most 10 and 10 s", count, delay)
		}
	})
}
