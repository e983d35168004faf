package client_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// omitHeadExtension makes a client request its proofs separately.
func omitHeadExtension(fault mockstore.Fault) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == httpapi.PathHead {
			request.URL.RawQuery = ""
		}
		fault(writer, request, honest)
	}
}

func TestCatchUpNeedsNoFurtherHeadAfterAnInvalidProof(t *testing.T) {
	for name, test := range map[string]struct {
		fault                mockstore.Fault
		expectedRequestCount uint64
		expectedInvalid      protocol.DepotSet
	}{
		"three heads and the summaries": {nil, 4, 0},
		"and two proofs":                {omitHeadExtension(mockstore.CorruptBody().RestrictTo("/v1/consistency/")), 6, 1},
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			var events eventLog
			c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
			before := c.GetTraffic()
			network.FinishRounds(3)
			network.Stores[0].SetFault(test.fault)
			requireLatestHead(t, c, network)
			testutil.RequireEqual(t, name+": request count", c.GetTraffic().Subtract(before).RequestCount, test.expectedRequestCount)
			testutil.RequireEqual(t, name+": invalid depots", events.listInvalidDepots(), test.expectedInvalid)
		})
	}
}

// A timeout would accuse its depot, so a slow depot without an accusation was overtaken before it.
func TestCatchUpBesideTwoHostileDepots(t *testing.T) {
	t.Parallel()
	const missedCount, summariesPrefix = 150, "/v1/summaries/"
	tests := map[string]struct {
		fault           mockstore.Fault
		expectedInvalid protocol.DepotSet
	}{
		"silence":           {mockstore.NeverRespond(), 0},
		"withheld proofs":   {omitHeadExtension(mockstore.NeverRespond().RestrictTo("/v1/consistency/")), 0},
		"corrupt proofs":    {omitHeadExtension(mockstore.CorruptBody().RestrictTo("/v1/consistency/")), 0b11},
		"slow summaries":    {mockstore.SendSlowly().RestrictTo(summariesPrefix), 0},
		"corrupt summaries": {mockstore.CorruptBody().RestrictTo(summariesPrefix), 0b11},
		"forged chain": {mockstore.RewriteValue(func(summaries *[]protocol.Summary) {
			(*summaries)[0].Round++
		}).RestrictTo(summariesPrefix), 0b11},
		"endless responses": {mockstore.SendEndlessBody(http.StatusOK, 32<<10, 0), 0b11},
		"endless summaries": {mockstore.SendEndlessBody(http.StatusOK, 8<<10, 0).RestrictTo(summariesPrefix), 0b11},
	}
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clients, logs := map[string]*client.Client{}, map[string]*eventLog{}
		for name := range tests {
			logs[name] = &eventLog{}
			clients[name] = openSyncedClient(t, network, client.Options{Observer: logs[name].recordEvent})
			clients[name].CloseIdleConnections()
		}
		for range missedCount {
			commitUpdate(t, network, network.UnitKeys[0], 1)
			network.FinishRounds(1)
		}
		for name, test := range tests {
			c, before, startTime := clients[name], clients[name].GetTraffic(), time.Now()
			setFaults(network.Stores[:2], test.fault)
			testutil.RequireEqual(t, name+": summary count", requireLatestHead(t, c, network).SummaryCount, missedCount)
			invalid, traffic := logs[name].listInvalidDepots(), c.GetTraffic().Subtract(before)
			if duration := time.Since(startTime); duration > 3*time.Second {
				t.Errorf("%s: sync took %s of virtual time, expected at most 3s", name, duration)
			}
			if invalid&^test.expectedInvalid != 0 || traffic.SentBytes+traffic.ReceivedBytes > 80_000 {
				t.Errorf("%s: invalid depots are %07b and traffic is %+v, expected at most %07b and 80 KB", name, invalid, traffic, test.expectedInvalid)
			}
		}
	})
}

func TestDroppedIdleConnectionCostsNoFailoverAndNoPenalty(t *testing.T) {
	const failoverTimeout, timeLeft = 200 * time.Millisecond, 3 * time.Second
	for name, resetDelay := range map[string]time.Duration{"silent": time.Hour, "reset": 6 * failoverTimeout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				network.Modify(func(ledger *testchain.Ledger) {
					ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(-protocol.NewMilliseconds(timeLeft)))
				})
				var events eventLog
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: failoverTimeout, Observer: events.recordEvent})
				failureCount := len(events.listEvents(client.EventFailure))
				var pollCount atomic.Int32
				hosts := make(chan string, 64)
				setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if request.URL.Query().Has(httpapi.QueryAfterRound) {
						switch hosts <- request.Host; pollCount.Add(1) {
						case 1:
							_ = notify.WaitForDuration(request.Context(), resetDelay)
							panic(http.ErrAbortHandler)
						case 2:
							network.FinishRounds(1)
						}
					}
					honest.ServeHTTP(writer, request)
				})
				testutil.RequireValue(c.WaitForRound(newContext(t), 1))
				testutil.RequireEqual(t, "store of the second poll", <-hosts, <-hosts)
				testutil.RequireEqual(t, "failure count", len(events.listEvents(client.EventFailure)), failureCount)
			})
		})
	}
}

func TestLostPollResponseDoesNotHideAnEarlyRound(t *testing.T) {
	const failoverTimeout, timeLeft = 200 * time.Millisecond, 3 * time.Second
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(-protocol.NewMilliseconds(timeLeft)))
		})
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: failoverTimeout})
		var pollCount atomic.Int32
		setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Query().Has(httpapi.QueryAfterRound) && pollCount.Add(1) == 1 {
				_ = notify.WaitForDuration(request.Context(), 6*failoverTimeout)
				network.FinishRounds(1)
				// Without a header, net/http would repeat the request by itself.
				writer.Header().Set("Content-Length", "100")
				_ = http.NewResponseController(writer).Flush()
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(writer, request)
		})
		startTime := time.Now()
		testutil.RequireValue(c.WaitForRound(newContext(t), 1))
		if duration := time.Since(startTime); duration > 7*failoverTimeout {
			t.Fatalf("round 2 arrived after %s, expected at most %s", duration, 7*failoverTimeout)
		}
	})
}

func TestOnlyReadersDownloadTheModelFromAllDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		reader := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		unit := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
		var pieceCount, wholeCount atomic.Int32
		setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Query().Has(httpapi.QuerySegmentCount) {
				pieceCount.Add(1)
			} else if strings.HasPrefix(request.URL.Path, "/v1/models/") {
				wholeCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		})
		state := reader.GetView().GetState()
		file := client.ModelFile{Hash: state.Round.BaseModel.Model, Config: state.Config}
		expected := testutil.RequireValue(unit.GetModel(newContext(t), file))
		testutil.RequireEqual(t, "pieces requested by the unit", pieceCount.Load(), 0)

		wholeCount.Store(0)
		network.Stores[0].SetFault(mockstore.CorruptBody())
		network.Stores[1].SetFault(mockstore.NeverRespond())
		testutil.RequireEqual(t, "equality of the content", bytes.Equal(testutil.RequireValue(reader.GetModel(newContext(t), file)), expected), true)
		testutil.RequireEqual(t, "whole files requested by the reader", wholeCount.Load(), 0)
		testutil.RequireEqual(t, "invalid depots other than the corrupt one", events.listInvalidDepots()&^1, 0)
	})
}

func TestTwoDepotsCannotWithholdARound(t *testing.T) {
	for name, test := range map[string]struct {
		options         client.Options
		expectedInvalid protocol.DepotSet
	}{
		"reader, which needs no failover": {client.Options{FailoverTimeout: time.Hour}, 0},
		"unit":                            {client.Options{FailoverTimeout: 2 * time.Second, UnitKey: testchain.DeriveKey("unit", 0)}, 0b11},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline - 1) })
				var events eventLog
				test.options.Observer = events.recordEvent
				c := openSyncedClient(t, network, test.options)
				setFaults(network.Stores[:2], mockstore.NeverRespond())
				network.FinishRounds(1)
				testutil.RequireEqual(t, "round", testutil.RequireValue(c.WaitForRound(newContext(t), 1)).View.GetRound().Number, 2)
				testutil.RequireEqual(t, "honest depots reported as invalid", events.listInvalidDepots()&^test.expectedInvalid, 0)
			})
		})
	}
}

func TestInterruptedCatchUpContinuesAtItsOldestSummary(t *testing.T) {
	t.Parallel()
	const missedCount = 4*httpapi.MaxSummariesPerRequest + 10
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.FinishRounds(missedCount)
		var pageCount atomic.Int32
		setFaults(network.Stores[:], mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if pageCount.Add(1) > 2 {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/summaries/"))
		for index, addedCount := range []int{0, 3} {
			if _, err := c.Sync(t.Context()); err == nil {
				t.Fatalf("sync %d needed only two pages", index)
			}
			time.Sleep(time.Minute)
			network.FinishRounds(addedCount)
			pageCount.Store(0)
		}
		testutil.RequireEqual(t, "summary count", requireLatestHead(t, c, network).SummaryCount, missedCount+3)
	})
}

func TestCatchUpAdvancesByOnePageInEachAttempt(t *testing.T) {
	t.Parallel()
	const pageSize = httpapi.MaxSummariesPerRequest
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.FinishRounds(3 * pageSize)
		var fullPageCount atomic.Int32
		setFaults(network.Stores[:], mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			response := httptest.NewRecorder()
			if honest.ServeHTTP(response, request); response.Body.Len() > 100*pageSize && fullPageCount.Add(1) > 1 {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/summaries/"))
		for index, addedCount := range []int{3, 0} {
			if _, err := c.Sync(t.Context()); err == nil {
				t.Fatalf("sync %d needed only one page", index)
			}
			time.Sleep(time.Minute)
			network.FinishRounds(addedCount)
			fullPageCount.Store(0)
		}
		result := requireLatestHead(t, c, network)
		testutil.RequireEqual(t, "summary count", result.SummaryCount, 3*pageSize+3)
		testutil.RequireNoError(t, checkpoint.VerifySummaryChain(result.Summaries, pageSize, result.View.GetState().LastSummary))
	})
}
