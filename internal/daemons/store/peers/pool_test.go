package peers

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// poolFixture is the pool of depot 0.
type poolFixture struct {
	*testfeed.Network
	pool   *Pool
	roster atomic.Pointer[protocol.Roster]
}

func newPoolFixture(t *testing.T) *poolFixture {
	f := &poolFixture{Network: testfeed.NewNetwork(t, testchain.Options{})}
	f.roster.Store(f.Chain.GetSnapshot().Roster)
	f.pool = NewPool(Options{Key: f.StoreKeys[0], Name: "store-0", GetRoster: f.roster.Load, Stack: f.Stack, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(f.pool.Close)
	return f
}

func (f *poolFixture) startStore(peer Peer, handler http.HandlerFunc) (stop func()) {
	return f.StartServer(peer.Address, httpserver.Options{Handler: handler, Key: f.StoreKeys[peer.DepotIndex]})
}

func TestFetchBlobPassesFaultyHolders(t *testing.T) {
	blob := bytes.Repeat([]byte("blob"), 1000)
	key := blobfiles.Key{Round: 1, Blob: protocol.HashBytes(blob)}
	for name, faultyHandler := range map[string]http.HandlerFunc{
		"missing":   http.NotFound,
		"corrupt":   func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, len(blob))) },
		"truncated": func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(blob[1:]) },
		"stalled": func(writer http.ResponseWriter, request *http.Request) {
			_, _ = writer.Write(make([]byte, 100))
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newPoolFixture(t)
				f.startStore(f.pool.ListStores(1)[0], faultyHandler)
				f.startStore(f.pool.ListStores(2)[0], faultyHandler)
				// Only a depot outside the holder set has a copy, as after a repair.
				f.startStore(f.pool.ListStores(6)[0], func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(blob) })
				buffer := make([]byte, len(blob))
				if err := f.pool.FetchBlob(t.Context(), key, testchain.FirstQuorum, buffer); err != nil || !bytes.Equal(buffer, blob) {
					t.Fatalf("error is %v, expected the blob in the buffer", err)
				}
			})
		})
	}
}

func TestStalledDepotWithManyStoresOccupiesOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blob := []byte("blob")
		f := newPoolFixture(t)
		roster := *f.roster.Load()
		for _, depotIndex := range []int{1, 2} {
			endpoints := &roster[depotIndex].Endpoints
			endpoints.Stores = nil
			for storeIndex := range protocol.MaxStoresPerDepot {
				endpoints.Stores = append(endpoints.Stores, protocol.Store{Name: fmt.Sprint(storeIndex), Address: fmt.Sprintf("store-%d-%d.invalid:1", depotIndex, storeIndex)})
			}
			for _, peer := range ConvertStores(depotIndex, &roster[depotIndex], endpoints.Stores) {
				f.startStore(peer, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
			}
		}
		f.roster.Store(&roster)
		f.startStore(f.pool.ListStores(6)[0], func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(blob) })
		// Waiting for each of the 32 stalled stores would take more than ten stall timeouts.
		ctx, cancel := context.WithTimeout(t.Context(), 3*stallTimeout)
		defer cancel()
		testutil.RequireNoError(t, f.pool.FetchBlob(ctx, blobfiles.Key{Round: 1, Blob: protocol.HashBytes(blob)}, testchain.FirstQuorum, make([]byte, len(blob))))
	})
}

func TestFetchBlobWithoutCopyIsRetryable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startStore(f.pool.ListStores(1)[0], http.NotFound)
		testchain.RequireCode(t, f.pool.FetchBlob(t.Context(), blobfiles.Key{}, 0b10, make([]byte, 1)), protocol.CodeNotYetAvailable)
	})
}

func TestRankingFollowsRosterAndLiveness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t)
		testutil.RunUntilCleanup(t, f.pool.Run)
		roster := *f.roster.Load()
		roster[1].Endpoints.Stores = []protocol.Store{{Name: "a", Address: "a.invalid:1"}, {Name: "b", Address: "b.invalid:1"}}
		ranked := ConvertStores(1, &roster[1], roster.RankStores(1, 1, protocol.PublicKey{}))
		serveProbe := func(http.ResponseWriter, *http.Request) {}
		f.startStore(ranked[1], serveProbe)
		f.roster.Store(&roster)
		waitForRanking := func(expected ...Peer) {
			testutil.WaitUntil(t, "the ranking changes", func() bool {
				return slices.Equal(f.pool.RankStores(1, 1, protocol.PublicKey{}), expected) && f.pool.GetLiveDepots() == 0b11
			})
		}
		waitForRanking(ranked[1], ranked[0])
		downtime := f.pool.GetDowntime(ranked[0])
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "downtime", f.pool.GetDowntime(ranked[0]), downtime+time.Second)
		f.startStore(ranked[0], serveProbe)
		waitForRanking(ranked[0], ranked[1])
	})
}

func TestFailedSourceIsRetriedWhileOthersStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blob := []byte("blob")
		f := newPoolFixture(t)
		for _, depotIndex := range []int{1, 2} {
			f.startStore(f.pool.ListStores(depotIndex)[0], func(writer http.ResponseWriter, request *http.Request) {
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			})
		}
		var requestCount atomic.Int64
		f.startStore(f.pool.ListStores(3)[0], func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				http.NotFound(writer, request)
			} else {
				_, _ = writer.Write(blob)
			}
		})
		testutil.RequireNoError(t, f.pool.FetchBlob(t.Context(), blobfiles.Key{Round: 1, Blob: protocol.HashBytes(blob)}, testchain.FirstQuorum, make([]byte, len(blob))))
	})
}
