package peers

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSilentStoreIsDownAtTheProbeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t)
		silent := f.pool.ListStores(1)[0]
		f.startStore(silent, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		testutil.RunUntilCleanup(t, f.pool.Run)
		time.Sleep(probeTimeout - 1)
		testutil.RequireEqual(t, "liveness before the timeout", f.pool.IsLive(silent), true)
		time.Sleep(2 * time.Nanosecond)
		testutil.RequireEqual(t, "liveness after the timeout", f.pool.IsLive(silent), false)
	})
}

// suspendingRoundTripper answers a probe shortly after a suspension of the process.
type suspendingRoundTripper struct{ suspendProcess func() }

func (r suspendingRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	r.suspendProcess()
	if err := notify.WaitForDuration(request.Context(), 10*time.Millisecond); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	err := ServeProbe(recorder, request)
	return recorder.Result(), err
}

func TestOwnSuspensionIsNeitherAFailedProbeNorAQueue(t *testing.T) {
	options := newPoolFixture(t).pool.options
	roundTripper := suspendingRoundTripper{testutil.PrepareSuspension(t, probeTimeout)}
	options.Stack.WrapRoundTripper = func(http.RoundTripper) http.RoundTripper { return roundTripper }
	pool := NewPool(options)
	peer := pool.ListStores(1)[0]
	testutil.RequireNoError(t, pool.probeStore(t.Context(), peer))
	testutil.RequireEqual(t, "delay estimate", pool.states[peer].delay, delayEstimator{})
}

func TestStatesOfFormerStoresEndWithTheirRetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, former := newPoolFixture(t).pool, Peer{DepotIndex: 1, Address: "former.invalid:1"}
		stop := testutil.RunUntilCleanup(t, pool.Run)
		pool.recordUnreachableStore(former)
		time.Sleep(formerStoreRetryDelay - time.Second)
		testutil.RequireEqual(t, "liveness within the delay", pool.IsLive(former), false)
		time.Sleep(3 * time.Second)
		stop()
		testutil.RequireEqual(t, "state after the delay", pool.states[former], nil)
	})
}

// startLargestDepot gives depot 1 the most stores, which count their probes. One that equals silent does not answer.
func (f *poolFixture) startLargestDepot(probeCount *atomic.Int32, silent *atomic.Pointer[Peer]) {
	roster := *f.roster.Load()
	roster[1].Endpoints.Stores = nil
	for index := range protocol.MaxStoresPerDepot {
		store := protocol.Store{Name: fmt.Sprint(index), Address: fmt.Sprintf("store-%d.invalid:1", index)}
		roster[1].Endpoints.Stores = append(roster[1].Endpoints.Stores, store)
	}
	f.roster.Store(&roster)
	for _, store := range f.pool.ListStores(1) {
		f.startStore(store, func(_ http.ResponseWriter, request *http.Request) {
			probeCount.Add(1)
			if current := silent.Load(); current != nil && *current == store {
				<-request.Context().Done()
			}
		})
	}
}

func TestStoresOfADepotShareItsProbesUntilTheyGetReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int32
		var silent atomic.Pointer[Peer]
		f := newPoolFixture(t)
		f.startLargestDepot(&probeCount, &silent)
		testutil.RunUntilCleanup(t, f.pool.Run)
		const intervalCount = 200
		time.Sleep(intervalCount * liveProbeInterval)
		if count := probeCount.Load(); count < intervalCount || count > 3*intervalCount {
			t.Errorf("depot got %d probes in %d intervals, expected about 2 per interval", count, intervalCount)
		}
		for round := range uint64(8) {
			silent.Store(new(f.pool.SelectHolder(1, round, protocol.PublicKey{})))
			for startTime := time.Now(); f.pool.SelectHolder(1, round, protocol.PublicKey{}) == *silent.Load(); {
				if time.Sleep(10 * time.Millisecond); time.Since(startTime) > liveProbeInterval+probeTimeout+time.Second/10 {
					t.Fatalf("silent store is still the holder after %v", time.Since(startTime))
				}
			}
		}
	})
}

func TestNeighborOfADepotChangesOnlyWhileItIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silent atomic.Pointer[Peer]
		f := newPoolFixture(t)
		f.startLargestDepot(new(atomic.Int32), &silent)
		testutil.RunUntilCleanup(t, f.pool.Run)
		neighbors := f.pool.ListNeighbors()
		testutil.RequireEqual(t, "neighbor count", len(neighbors), 6)
		silent.Store(&neighbors[0])
		time.Sleep(protocol.MaxStoresPerDepot*liveProbeInterval + probeTimeout + time.Second)
		if replacement := f.pool.ListNeighbors()[0]; replacement == neighbors[0] || replacement.DepotIndex != 1 {
			t.Errorf("neighbor is %v, expected another store of depot 1", replacement)
		}
		silent.Store(nil)
		testutil.WaitUntil(t, "the neighbor returns", func() bool { return slices.Equal(f.pool.ListNeighbors(), neighbors) })
	})
}
