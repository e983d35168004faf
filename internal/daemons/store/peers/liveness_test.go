package peers

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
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
