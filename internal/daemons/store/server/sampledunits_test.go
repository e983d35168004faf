package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testCopySize, testPatchSize = 2_000_000, 220_000

// newThinLinkMux returns a store whose link carries as much in a round of 2,000 units as 10 Mbit/s do in 300 s.
func newThinLinkMux() pacedMux {
	mux := pacedMux{pacer: pacing.NewPacer(func() time.Duration { return flow.UnknownDelay }, nil), admission: admission.NewScheduler(nil)}
	mux.pacer.SetRoundParameters(flow.RoundParameters{
		Period: time.Duration(300 * 1.25e6 / mux.pacer.GetCapacity() * float64(time.Second)), SampleSize: 2000, StoreCount: testcommittee.DepotCount,
	})
	return mux
}

// stalledWriter takes no byte before resumeTime.
type stalledWriter struct {
	*httptest.ResponseRecorder
	resumeTime time.Time
}

func (w stalledWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Until(w.resumeTime))
	return len(data), nil
}

// serveDownload returns the time in which the unit with unitSize receives body.
func (m pacedMux) serveDownload(ctx context.Context, unitSize *atomic.Int64, query string, body []byte, resumeTime time.Time) time.Duration {
	m.routes = http.NewServeMux()
	m.Handle("GET /", flow.ClassBackground, func(writer http.ResponseWriter, _ *http.Request) error {
		if setUnitDownload(writer, unitSize); len(body) == testPatchSize {
			writer.Header().Set(httpapi.HeaderPatchBase, "base")
		}
		httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheImmutable, body)
		return nil
	})
	startTime := time.Now()
	m.routes.ServeHTTP(stalledWriter{httptest.NewRecorder(), resumeTime}, httptest.NewRequestWithContext(ctx, http.MethodGet, "/"+query, nil))
	return time.Since(startTime)
}

// In order of arrival, a patch would wait for 288 s at 10 Mbit/s.
func TestWholeDownloadsOfCompromisedUnitsDoNotDelayAPatch(t *testing.T) {
	const compromisedCount = 60
	body := make([]byte, testCopySize)
	for name, attack := range map[string]struct {
		query         string
		stallDuration time.Duration
	}{"new": {}, "resumed": {query: "?segment=1"}, "stalled until all are admitted": {stallDuration: 20 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mux := newThinLinkMux()
				for range 2000 / testcommittee.DepotCount { // The previous round.
					mux.serveDownload(t.Context(), new(atomic.Int64), "", body[:testPatchSize], time.Now())
				}
				mux.pacer.StartRound(0)
				resumeTime := time.Now().Add(attack.stallDuration)
				requireCopyCount := func(request string, duration time.Duration, maxCount float64) {
					if copyCount := duration.Seconds() * mux.pacer.GetCapacity() / testCopySize; copyCount > maxCount {
						t.Errorf("%s took the time of %.1f copies, expected at most %.1f", request, copyCount, maxCount)
					}
				}
				var requests sync.WaitGroup
				defer requests.Wait()
				for range compromisedCount {
					var unitSize atomic.Int64
					for range maxDownloadsPerUnit {
						requests.Go(func() { mux.serveDownload(t.Context(), &unitSize, attack.query, body, resumeTime) })
					}
				}
				time.Sleep(attack.stallDuration + 100*time.Millisecond)
				startTime := time.Now()
				(&Openings{Admission: mux.admission}).waitForAdmission(t.Context(), protocol.PublicKey{}, nil)
				requireCopyCount("an opening", time.Since(startTime), 0.5)
				for range 10 {
					requireCopyCount("a patch", mux.serveDownload(t.Context(), new(atomic.Int64), "", body[:testPatchSize], resumeTime), 1)
				}
				requireCopyCount("a unit's first copy", mux.serveDownload(t.Context(), new(atomic.Int64), "", body, resumeTime), 1.2*compromisedCount)
			})
		})
	}
}

// runUnits lets 200 units download body after their openings. It returns the time of that, and the most units
// that were between their opening and the end of their download.
func (m pacedMux) runUnits(ctx context.Context, body []byte) (duration time.Duration, maxActiveCount int) {
	openings, startTime := &Openings{Admission: m.admission}, time.Now()
	var units sync.WaitGroup
	var mutex sync.Mutex
	activeCount := 0
	changeActiveCount := func(change int) {
		mutex.Lock()
		defer mutex.Unlock()
		activeCount += change
		maxActiveCount = max(maxActiveCount, activeCount)
	}
	for index := range 200 {
		units.Go(func() {
			openings.waitForAdmission(ctx, protocol.PublicKey{byte(index)}, nil)
			changeActiveCount(1)
			m.serveDownload(ctx, new(atomic.Int64), "", body, time.Now())
			changeActiveCount(-1)
		})
	}
	units.Wait()
	return time.Since(startTime), maxActiveCount
}

func TestRestartedStoreLearnsThatTheFleetTakesPatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const compromisedCount = 200
		mux, body := newThinLinkMux(), make([]byte, testCopySize)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range compromisedCount {
			go mux.serveDownload(ctx, new(atomic.Int64), "", body, time.Now())
		}
		synctest.Wait()
		duration, _ := mux.runUnits(ctx, body[:testPatchSize])
		if copyCount := duration.Seconds() * mux.pacer.GetCapacity() / testCopySize; copyCount > compromisedCount/3 {
			t.Errorf("the patches took the time of %.0f of %d copies", copyCount, compromisedCount)
		}
	})
}

func TestOpeningsPassWhileNoExcessDownloadCanStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runningCount, openingCount, stallDuration = 300, 5, 20 * time.Second
		mux, body, resumeTime := newThinLinkMux(), make([]byte, testCopySize), time.Now().Add(stallDuration)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, delay := range []time.Duration{stallDuration, 0} { // The second group waits for the whole first one.
			for range runningCount {
				go mux.serveDownload(ctx, new(atomic.Int64), "", body, resumeTime)
			}
			time.Sleep(delay + 100*time.Millisecond)
		}
		startTime := time.Now()
		for range openingCount {
			(&Openings{Admission: mux.admission}).waitForAdmission(ctx, protocol.PublicKey{}, nil)
		}
		if duration := time.Since(startTime); duration > openingCount*time.Second {
			t.Errorf("%d openings took %s", openingCount, duration)
		}
	})
}

func TestDownloadsOfAClosedRoundDelayNeitherItsSumsNorTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupSize, stallDuration = 300, 20 * time.Second
		mux, body, resumeTime := newThinLinkMux(), make([]byte, testCopySize), time.Now().Add(stallDuration)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, delay := range []time.Duration{stallDuration, 0} { // One group runs, and the other waits.
			for range groupSize {
				go mux.serveDownload(ctx, new(atomic.Int64), "", body, resumeTime)
			}
			time.Sleep(delay + 100*time.Millisecond)
		}
		mux.admission.CloseRound()
		mux.pacer.CloseRound()
		copyDuration, startTime := time.Duration(testCopySize/mux.pacer.GetCapacity()*float64(time.Second)), time.Now()
		sum := mux.pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassPublication, DepotIndex: 1, Size: testCopySize})
		for range testCopySize / flow.MaxWriteSize {
			testutil.RequireNoError(t, sum.WaitForWrite(ctx, flow.MaxWriteSize))
		}
		sum.Close()
		sumDuration := time.Since(startTime)
		mux.pacer.StartRound(0)
		if duration := mux.serveDownload(ctx, new(atomic.Int64), "", body, resumeTime); max(sumDuration, duration) > 5*copyDuration {
			t.Errorf("a sum took %s and a copy of the next round %s, and an idle link takes %s for each", sumDuration, duration, copyDuration)
		}
	})
}

func TestFleetThatNeedsWholeCopiesWaitsForItsOpenings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, activeCount := newThinLinkMux().runUnits(t.Context(), make([]byte, testCopySize)); activeCount > 40 {
			t.Errorf("%d of 200 units waited for their download at once, expected at most 40", activeCount)
		}
	})
}

func TestOnlySentBytesCountTowardTheShareOfAUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, body := newThinLinkMux(), make([]byte, testCopySize)
		var unitSize atomic.Int64
		mux.serveDownload(t.Context(), &unitSize, "", body[:testPatchSize], time.Now())
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		mux.serveDownload(cancelled, &unitSize, "", body, time.Now())
		testutil.RequireEqual(t, "bytes of the unit", unitSize.Load(), testPatchSize)
	})
}
