package client_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Each depot sends a header and a byte now and then, and becomes active before the other times out.
func TestTwoHostileDepotsCannotProlongAReadForever(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		update := commitUpdate(t, network, network.UnitKeys[0], 1)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		manifest := testutil.RequireValue(c.GetManifest(t.Context(), 1))
		setFaults(network.Stores[:2], mockstore.SendEndlessBody(http.StatusOK, 1, 2*time.Second))
		setFaults(network.Stores[2:], mockstore.RefuseWith(protocol.CodeNotFound))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		requireClass(t, c.GetBlob(ctx, 1, &manifest.Updates[0], make([]byte, update.Size)), client.ErrUnavailable)
		testutil.RequireNoError(t, ctx.Err())
	})
}

func TestSlowDepotDoesNotOutlastAnOutageOfTheOthers(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		network.Stores[0].SetFault(sendInParts(2<<10, time.Second)) // The file takes 100 s.
		setFaults(network.Stores[1:], mockstore.RefuseWith(protocol.CodeNotFound))
		time.AfterFunc(20*time.Second, func() { setFaults(network.Stores[1:], nil) })
		startTime := time.Now()
		testutil.RequireValue(c.GetModel(t.Context(), c.GetView().GetTrainingFile()))
		if duration, failureCount := time.Since(startTime), len(events.listEvents(client.EventFailure)); duration > 26*time.Second || failureCount > 30 {
			t.Errorf("download took %s with %d failures, expected at most 26s and 30", duration, failureCount)
		}
	})
}

// sendInParts sends partSize bytes of each honest body per interval.
func sendInParts(partSize int, interval time.Duration) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		for part := range slices.Chunk(recorder.Body.Bytes(), partSize) {
			_, _ = writer.Write(part)
			if http.NewResponseController(writer).Flush() != nil || notify.WaitForDuration(request.Context(), interval) != nil {
				return
			}
		}
	}
}

// The body starts again at each mirror, and neither reaches the target rate.
func TestReadFromTwoSlowMirrorsCompletes(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{Mirrors: []string{network.Stores[0].GetURL(), network.Stores[1].GetURL()}})
		setFaults(network.Stores[:2], sendInParts(2<<10, time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		hash := c.GetView().GetQuantizedFile().Hash
		content, err := c.Fetch(ctx, httpapi.FormatModelPath(hash), 1<<20, func([]byte) error { return nil })
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hash", protocol.HashBytes(content), hash)
	})
}

// Depot 0 answers after a second, and sends 40 KiB/s. Depot 1 has been asked for the whole file by then.
func TestLateResponseIsDeclinedIfItWouldRepeatManySegments(t *testing.T) {
	for responseDelay, expectedCount := range map[time.Duration]int64{3 * time.Second: 1, 5 * time.Second: 2} {
		mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(2 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
			network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				time.Sleep(time.Second)
				sendInParts(8<<10, 200*time.Millisecond)(writer, request, honest)
			})
			var requestCount atomic.Int64
			network.Stores[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if requestCount.Add(1) == 1 {
					time.Sleep(responseDelay)
				} else if request.URL.Query().Get(httpapi.QuerySegment) == "0" {
					t.Error("the second request starts at the first segment")
				}
				honest.ServeHTTP(writer, request)
			})
			setFaults(network.Stores[2:], mockstore.NeverRespond())
			testutil.RequireValue(c.GetModel(t.Context(), c.GetView().GetTrainingFile()))
			testutil.RequireEqual(t, "request count", requestCount.Load(), expectedCount)
		})
	}
}

func TestOvertakenDepotComesLastForOnePeriod(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		network.Stores[0].SetFault(mockstore.NeverRespond())
		for index, expectedDepot := range []int{1, 1, 0} {
			testutil.RequireValue(c.GetModel(t.Context(), c.GetView().GetTrainingFile()))
			testutil.RequireEqual(t, "depot index", events.listEvents(client.EventModel)[index].DepotIndex, expectedDepot)
			network.Stores[0].SetFault(nil)
			time.Sleep(mockstore.RoundPeriod * 3 / 4)
		}
		testutil.RequireEqual(t, "failure count", len(events.listEvents(client.EventFailure)), 0)
	})
}

func TestStoresOfOneDepotHoldOnlyOnePoll(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		endpoints := network.Network.Genesis.Depots[0].Endpoints
		for index := 1; index < protocol.MaxStoresPerDepot; index++ {
			endpoints.Stores = append(endpoints.Stores, protocol.Store{Name: fmt.Sprintf("store-%x", index), Address: fmt.Sprint("sibling.invalid:", index)})
		}
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		})
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{DialContext: func(ctx context.Context, networkName, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "sibling.") {
				address = endpoints.Stores[0].Address
			}
			return network.DialContext(ctx, networkName, address)
		}})
		network.Stores[0].SetFault(mockstore.NeverRespond())
		const openingDelay = 4 * mockstore.RoundPeriod
		time.AfterFunc(openingDelay, func() { network.FinishRounds(1) })
		startTime := time.Now()
		testutil.RequireValue(c.WaitForRound(t.Context(), 2))
		if delay := time.Since(startTime) - openingDelay; delay > 2*time.Second {
			t.Errorf("round arrived %s after its opening, expected at most 2s", delay)
		}
	})
}
