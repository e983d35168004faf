package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// prefetchFixture is a store in round 1. nextKey is that of a unit of the next sample.
type prefetchFixture struct {
	ledger   *testchain.Ledger
	snapshot *chain.Snapshot
	mux      pacedMux
	units    *SampledUnits
	nextKey  *protocol.PrivateKey
}

func runPrefetchFixture(t *testing.T, test func(*testing.T, *prefetchFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 8, Config: testchain.NewConfig(3)}))
		f := &prefetchFixture{ledger: ledger, snapshot: ledger.AppendNext().Snapshot, mux: newThinLinkMux()}
		f.units = &SampledUnits{StoreKey: ledger.StoreKeys[0].GetPublicKey()}
		f.nextKey = ledger.UnitKeys[slices.IndexFunc(ledger.UnitKeys, f.isSampledNext)]
		test(t, f)
	})
}

func (f *prefetchFixture) isSampledNext(key *protocol.PrivateKey) bool {
	return f.snapshot.State.IsSampledNext(key.GetPublicKey())
}

// requestCopy returns the class in which the link sends size bytes for a request that key signs for round.
func (f *prefetchFixture) requestCopy(key *protocol.PrivateKey, round uint64, size int) (flow.Class, error) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	authorization := protocol.AuthorizeDownload(f.ledger.Network.ID, key, round, f.units.StoreKey)
	request.Header.Set(httpapi.HeaderSampledUnit, httpapi.FormatHeaderValue(authorization))
	writer := &pacedWriter{ResponseWriter: httptest.NewRecorder(), request: request, mux: f.mux}
	writer.class = flow.ClassBackground
	defer writer.closeTransfer()
	_, err := f.units.AdmitPrefetch(f.snapshot, writer, request)
	if err == nil {
		err = waitForLink(writer, size)
		writer.unsentSize = 0
	}
	return writer.class, err
}

func (f *prefetchFixture) requireClass(t *testing.T, key *protocol.PrivateKey, round uint64, size int,
	expected flow.Class,
) {
	t.Helper()
	testutil.RequireEqual(t, "class", testutil.RequireValue(f.requestCopy(key, round, size)), expected)
}

func TestOnlyAUnitOfTheNextSamplePrefetches(t *testing.T) {
	runPrefetchFixture(t, func(t *testing.T, f *prefetchFixture) {
		for _, key := range f.ledger.UnitKeys {
			expected := flow.ClassBackground
			if f.isSampledNext(key) {
				expected = flow.ClassPrefetch
			}
			f.requireClass(t, key, 2, 1, expected)
			f.requireClass(t, key, 1, 1, flow.ClassBackground)
			f.requireClass(t, key, 3, 1, flow.ClassBackground)
		}
		for index := range 20 {
			f.requireClass(t, testchain.DeriveKey("other", index), 2, 1, flow.ClassBackground)
		}
	})
}

func TestPrefetchesOfAUnitAreLimitedInBytesAndRequests(t *testing.T) {
	runPrefetchFixture(t, func(t *testing.T, f *prefetchFixture) {
		_, copySize, _ := aggregate.GetFileSizes(&f.snapshot.Config.Schema)
		f.requireClass(t, f.nextKey, 2, copySize-1, flow.ClassPrefetch)
		f.requireClass(t, f.nextKey, 2, 1, flow.ClassPrefetch)
		f.requireClass(t, f.nextKey, 2, 1, flow.ClassBackground)
	})
	runPrefetchFixture(t, func(t *testing.T, f *prefetchFixture) {
		for range maxPrefetchesPerUnit {
			f.requireClass(t, f.nextKey, 2, 1, flow.ClassPrefetch)
		}
		f.requireClass(t, f.nextKey, 2, 1, flow.ClassBackground)
	})
}

func TestPrefetchIsRefusedWhileTheRoundOrItsPublicationWaits(t *testing.T) {
	runPrefetchFixture(t, func(t *testing.T, f *prefetchFixture) {
		go func() {
			_ = f.mux.admission.Wait(t.Context(), flow.AdmissionRequest{
				Work: flow.WorkUpload, TryStart: func() bool { return false },
			})
		}()
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err := f.requestCopy(f.nextKey, 2, 1)
		testutil.RequireEqual(t, "refusal beside a backlog of uploads", errors.Is(err, errQueueTimeout), true)
		testutil.RequireEqual(t, "duration", time.Since(startTime), queueTimeout)
	})
	runPrefetchFixture(t, func(t *testing.T, f *prefetchFixture) {
		f.snapshot = new(*f.snapshot)
		f.snapshot.State.Round.Phase = protocol.PhaseAggregating
		_, err := f.requestCopy(f.nextKey, 2, 1)
		testutil.RequireEqual(t, "refusal after the cutoff", errors.Is(err, errQueueTimeout), true)
	})
}
