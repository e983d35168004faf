package server

import (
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
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// countingWriter discards a body.
type countingWriter struct {
	*httptest.ResponseRecorder
	size int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size += len(data)
	return len(data), nil
}

func TestResponsesArePacedOrRefusedBeforeTheirFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 10e6)
		mux := pacedMux{routes: http.NewServeMux(), pacer: pacing.NewPacer(func() time.Duration { return 28 * time.Millisecond }, nil)}
		mux.Handle("GET /", flow.ClassBackground, func(writer http.ResponseWriter, _ *http.Request) error {
			httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheImmutable, body)
			return nil
		})
		var requests sync.WaitGroup
		responses := make([]countingWriter, 40)
		for index := range responses {
			responses[index].ResponseRecorder = httptest.NewRecorder()
			requests.Go(func() { mux.routes.ServeHTTP(&responses[index], httptest.NewRequest(http.MethodGet, "/", nil)) })
		}
		requests.Wait()
		servedSize := 0
		for _, response := range responses {
			if response.Code == http.StatusOK && response.size == len(body) {
				servedSize += response.size
			} else if response.Code != http.StatusServiceUnavailable || response.Header().Get("Cache-Control") != httpserver.CacheNever {
				t.Errorf("response has status %d, header %v and %d bytes", response.Code, response.Header(), response.size)
			}
		}
		if ratio := float64(servedSize) / queueTimeout.Seconds() / mux.pacer.GetCapacity(); ratio < 0.9 || ratio > 1.2 {
			t.Errorf("store served %.2f times what its link carries in the queue timeout", ratio)
		}
	})
}

func TestOnlyAdmittedResponsesArePrepared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 10e6)
		mux := pacedMux{routes: http.NewServeMux(), pacer: pacing.NewPacer(func() time.Duration { return 28 * time.Millisecond }, nil)}
		var preparedCount, servedCount atomic.Int32
		mux.Handle("GET /", flow.ClassBackground, func(writer http.ResponseWriter, _ *http.Request) error {
			if err := waitForLink(writer, len(body)); err != nil {
				return err
			}
			preparedCount.Add(1)
			httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheImmutable, body)
			return nil
		})
		var requests sync.WaitGroup
		for range 40 {
			requests.Go(func() {
				response := countingWriter{ResponseRecorder: httptest.NewRecorder()}
				if mux.routes.ServeHTTP(&response, httptest.NewRequest(http.MethodGet, "/", nil)); response.size == len(body) {
					servedCount.Add(1)
				}
			})
		}
		requests.Wait()
		if prepared, served := preparedCount.Load(), servedCount.Load(); prepared != served || served < 7 || served > 15 {
			t.Errorf("%d responses were prepared and %d served, expected the same number from 7 to 15", prepared, served)
		}
	})
}

func TestResumedDownloadOfASampledUnitStartsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := pacedMux{routes: http.NewServeMux(), pacer: pacing.NewPacer(func() time.Duration { return flow.UnknownDelay }, nil), admission: admission.NewScheduler(nil)}
		paths := []string{"/running?segment=0", "/new?segment=0", "/resumed?segment=1"}
		startedPaths := make(chan string, len(paths))
		mux.Handle("GET /", flow.ClassDownload, func(writer http.ResponseWriter, request *http.Request) error {
			err := waitForLink(writer, 2e6)
			startedPaths <- request.RequestURI
			httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheImmutable, make([]byte, 2e6))
			return err
		})
		var requests sync.WaitGroup
		for _, path := range paths {
			request := httptest.NewRequest(http.MethodGet, path, nil)
			request.Header.Set(httpapi.HeaderSampledUnit, "verified by the handler")
			requests.Go(func() { mux.routes.ServeHTTP(httptest.NewRecorder(), request) })
			synctest.Wait()
		}
		requests.Wait()
		testutil.RequireEqual(t, "order", []string{<-startedPaths, <-startedPaths, <-startedPaths}, []string{paths[0], paths[2], paths[1]})
	})
}

func TestObjectsThatUnitsNeedAreControlTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, pacer := newLedgerFixture(t), pacing.NewPacer(func() time.Duration { return flow.UnknownDelay }, nil)
		state := &f.Chain.GetSnapshot().State
		for hash, expected := range map[protocol.Hash]flow.Class{
			state.Config: flow.ClassControl, state.Roster: flow.ClassControl,
			state.Units: flow.ClassBackground, f.Results[0].Snapshot.State.Roster: flow.ClassBackground,
		} {
			request := httptest.NewRequest(http.MethodGet, httpapi.FormatObjectPath(hash), nil)
			writer := &pacedWriter{ResponseWriter: httptest.NewRecorder(), request: request, mux: pacedMux{pacer: pacer}, class: flow.ClassBackground}
			f.mux.ServeHTTP(writer, request)
			testutil.RequireEqual(t, "status", writer.status, http.StatusOK)
			testutil.RequireEqual(t, "traffic class", writer.class, expected)
		}
	})
}

func TestOnlySampledUnitsDownloadAsPartOfTheRound(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	snapshot, storeKey := ledger.Chain.GetSnapshot(), ledger.StoreKeys[0].GetPublicKey()
	units, round, sampledKey := SampledUnits{StoreKey: storeKey}, snapshot.State.Round.Number, ledger.ListSampledKeys()[0]
	isAccepted := func(key *protocol.PrivateKey, round uint64, storeKey protocol.PublicKey) bool {
		value := httpapi.FormatHeaderValue(protocol.AuthorizeDownload(snapshot.NetworkID, key, round, storeKey))
		return units.AcceptDownload(snapshot, nil, &http.Request{Header: http.Header{httpapi.HeaderSampledUnit: {value}}})
	}
	for name, actual := range map[string]bool{
		"unsigned":      units.AcceptDownload(snapshot, nil, &http.Request{}),
		"unknown unit":  isAccepted(ledger.StoreKeys[1], round, storeKey),
		"another round": isAccepted(sampledKey, round+1, storeKey),
		"another depot": isAccepted(sampledKey, round, ledger.StoreKeys[1].GetPublicKey()),
	} {
		if actual {
			t.Errorf("%s: download was accepted", name)
		}
	}
	for index := range maxDownloadsPerUnit + 1 {
		if actual, expected := isAccepted(sampledKey, round, storeKey), index < maxDownloadsPerUnit; actual != expected {
			t.Errorf("download %d of a sampled unit: accepted is %t, expected %t", index, actual, expected)
		}
	}
}

func TestResponsesWithoutQueueTimeoutAreNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 10e6)
		mux := pacedMux{routes: http.NewServeMux(), pacer: pacing.NewPacer(func() time.Duration { return flow.UnknownDelay }, nil)}
		mux.Handle("GET /", flow.ClassBackground, func(writer http.ResponseWriter, _ *http.Request) error {
			disableQueueTimeout(writer)
			httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheImmutable, body)
			return nil
		})
		var requests sync.WaitGroup
		for range 40 {
			requests.Go(func() {
				response := countingWriter{ResponseRecorder: httptest.NewRecorder()}
				mux.routes.ServeHTTP(&response, httptest.NewRequest(http.MethodGet, "/", nil))
				if response.size != len(body) {
					t.Errorf("response has status %d and %d bytes, expected %d bytes", response.Code, response.size, len(body))
				}
			})
		}
		requests.Wait()
	})
}
