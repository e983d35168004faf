package unit

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// downloadLog records the signed downloads of a unit.
type downloadLog struct {
	// prefetchCount were for the next round, and openingCount for the open one, the last with openingBase.
	prefetchCount, openingCount atomic.Int32
	openingBase                 atomic.Value
}

func (u *testUnit) replaceModel(weight float32) {
	model := mockstore.NewModel(300)
	model.Tensors[0].Floats[0] = weight
	u.network.ReplaceModel(model, fmt.Sprintf(`{"weight": %v}`, weight)) // A copy of another config is never recent.
}

// runAnnouncedUnit runs test with a stopped unit that the next round samples, but not the open one. The copy of that
// round differs from the released one.
func runAnnouncedUnit(t *testing.T, test func(*testing.T, *testUnit, *downloadLog)) {
	runInVirtualTime(t, mockstore.Options{SampleSize: 3}, func(t *testing.T, u *testUnit) {
		u.replaceModel(1)
		state, log := u.network.GetHead().Last.State, &downloadLog{}
		u.config.Key = nil
		for _, key := range u.network.UnitKeys {
			if state.IsSampledNext(key.GetPublicKey()) && !state.Round.IsSampled(key.GetPublicKey()) {
				u.config.Key = key
			}
		}
		testutil.RequireEqual(t, "such a unit exists", u.config.Key != nil, true)
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			authorization, err := httpapi.ParseHeaderValue[protocol.DownloadAuthorization](
				httpapi.HeaderSampledUnit, request.Header.Get(httpapi.HeaderSampledUnit))
			if err == nil && authorization.Round > u.network.GetHead().Last.State.Round.Number {
				log.prefetchCount.Add(1)
			} else if err == nil {
				log.openingCount.Add(1)
				log.openingBase.Store(request.URL.Query().Get(httpapi.QueryBase))
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		test(t, u, log)
	})
}

// runPrefetchWindow starts the daemon, and returns after the latest start of a prefetch.
func (u *testUnit) runPrefetchWindow() {
	u.startDaemon()
	time.Sleep(mockstore.RoundPeriod * 2 / 3)
}

func (u *testUnit) requireUpdateInOpenRound() {
	u.Helper()
	u.waitForLog(fmt.Sprintf(`"update saved" round=%d`+"\n", u.network.GetHead().Last.State.Round.Number))
}

func TestPrefetchedCopyOutlastsAPowerLossAndIsTheNextBase(t *testing.T) {
	runAnnouncedUnit(t, func(t *testing.T, u *testUnit, log *downloadLog) {
		prefetched := u.network.GetHead().Last.State.Round.BaseModel.Quantized
		u.runPrefetchWindow()
		u.cutPower()
		u.runPrefetchWindow()
		testutil.RequireEqual(t, "prefetches", log.prefetchCount.Load(), 1)
		u.replaceModel(2)
		u.requireUpdateInOpenRound()
		testutil.RequireEqual(t, "base at the opening", log.openingBase.Load(), any(prefetched.String()))
	})
}

func TestPrefetchedCopyOfAVoidRoundNeedsNoDownload(t *testing.T) {
	runAnnouncedUnit(t, func(t *testing.T, u *testUnit, log *downloadLog) {
		u.runPrefetchWindow()
		u.network.FinishRounds(1)
		u.requireUpdateInOpenRound()
		testutil.RequireEqual(t, "prefetches", log.prefetchCount.Load(), 1)
		testutil.RequireEqual(t, "downloads at the opening", log.openingCount.Load(), 0)
	})
}

func TestUnitTakesPartWithoutAPrefetchThatWouldOnlyCostBytes(t *testing.T) {
	for name, configure := range map[string]func(*testUnit){
		"full disk": func(u *testUnit) {
			u.isFull = func(path string) bool { return strings.Contains(path, lastCopyFileName) }
		},
		"ahead of an even use of the limit": func(u *testUnit) {
			u.config.MonthlyByteLimit = 100_000_000
			blockTime := u.network.GetHead().Last.Header.Time
			files := &directory{fs: u.fs, path: u.config.Directory}
			u.startDaemon()
			u.stop()
			stored := &state{Version: fileVersion, Usage: Usage{BlockTime: blockTime, Bytes: 98_000_000}}
			testutil.RequireNoError(u, files.writeState(stored))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAnnouncedUnit(t, func(t *testing.T, u *testUnit, log *downloadLog) {
				configure(u)
				u.runPrefetchWindow()
				u.network.FinishRounds(1)
				u.requireUpdateInOpenRound()
				testutil.RequireEqual(t, "prefetches", log.prefetchCount.Load(), 0)
			})
		})
	}
}

func TestUnitWithinAnEvenUseOfItsLimitPrefetches(t *testing.T) {
	runAnnouncedUnit(t, func(t *testing.T, u *testUnit, log *downloadLog) {
		u.config.MonthlyByteLimit = 100_000_000
		u.runPrefetchWindow()
		testutil.RequireEqual(t, "prefetches", log.prefetchCount.Load(), 1)
	})
}
