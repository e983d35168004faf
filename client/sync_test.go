package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func listForgeries() map[string]mockstore.Fault {
	rewriteHead := func(change func(*protocol.Head)) mockstore.Fault {
		return mockstore.RewriteValue(change).RestrictTo(httpapi.PathHead)
	}
	return map[string]mockstore.Fault{
		"forged signature": rewriteHead(func(head *protocol.Head) { head.Checkpoint.Signatures.Signatures[4][0] ^= 1 }),
		"repeated signature": rewriteHead(func(head *protocol.Head) {
			head.Checkpoint.Signatures.Signatures[4] = head.Checkpoint.Signatures.Signatures[0]
		}),
		"four signatures": rewriteHead(func(head *protocol.Head) {
			head.Checkpoint.Signatures = protocol.MultiSignature{Signers: 0b1111, Signatures: head.Checkpoint.Signatures.Signatures[:4]}
		}),
		"changed state":   rewriteHead(func(head *protocol.Head) { head.Last.State.Round.BaseModel.Quantized[0] ^= 1 }),
		"changed summary": mockstore.CorruptBody().RestrictTo("/v1/summaries/"),
		"omitted summary": mockstore.RewriteValue(func(summaries *[]protocol.Summary) { *summaries = (*summaries)[1:] }).RestrictTo("/v1/summaries/"),
		"invalid proofs": func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == httpapi.PathHead {
				honest.ServeHTTP(writer, request)
			} else {
				mockstore.CorruptBody()(writer, request, honest)
			}
		},
		"endless body": mockstore.SendEndlessBody(http.StatusOK, 8<<10, 0),
	}
}

func TestSyncFailsOnlyIfAllDepotsForge(t *testing.T) {
	for name, fault := range listForgeries() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				var events eventLog
				c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
				network.FinishRounds(4)
				setFaults(network.Stores[:2], fault)
				testutil.RequireEqual(t, "summary count", requireLatestHead(t, c, network).SummaryCount, 4)
				if invalid := events.listInvalidDepots(); invalid == 0 || invalid&^0b11 != 0 {
					t.Fatalf("invalid depots are %07b, expected only depots 0 and 1", invalid)
				}

				height := c.GetView().GetHeight()
				network.FinishRounds(2)
				setFaults(network.Stores[:], fault)
				_, err := c.Sync(newContext(t))
				requireClass(t, err, client.ErrVerification)
				_, isConflict := errors.AsType[*client.ConflictError](err)
				testutil.RequireEqual(t, "presence of evidence", isConflict, false)
				testutil.RequireEqual(t, "height", c.GetView().GetHeight(), height)
			})
		})
	}
}

func TestSyncPassesTwoFaultyDepots(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"no response":     mockstore.NeverRespond(),
		"slow response":   mockstore.SendSlowly(),
		"slow error body": mockstore.SendEndlessBody(http.StatusServiceUnavailable, 1, 20*time.Millisecond),
		"refusal":         mockstore.RefuseWith(protocol.CodeExpired),
		"withheld proofs": mockstore.NeverRespond().RestrictTo("/v1/consistency/"),
		"stale head":      nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout})
				for _, store := range network.Stores[:2] {
					if store.SetFault(fault); fault == nil {
						store.FreezeAt(c.GetView().GetHeight() + 1)
					}
				}
				network.FinishRounds(5)
				testutil.RequireEqual(t, "compared count", requireLatestHead(t, c, network).ComparedCount, 3)
			})
		})
	}
}

func TestHeightSurvivesRestartAndStaleDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.FinishRounds(3)
		options := client.Options{StateDirectory: t.TempDir(), RetryDuration: time.Millisecond}
		first := openSyncedClient(t, network, options)
		if _, err := client.Open(network.Network, options); err == nil {
			t.Fatal("a second client opened a locked state directory")
		}
		testutil.RequireNoError(t, first.Close())

		for _, store := range network.Stores {
			store.FreezeAt(3)
		}
		second := openClient(t, network, options)
		_, err := second.Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireEqual(t, "match of ErrStale", errors.Is(err, client.ErrStale), true)
		testutil.RequireEqual(t, "height", second.GetView().GetHeight(), first.GetView().GetHeight())
		// A client that has been away compares three depots, because retired keys can sign any head.
		for _, store := range network.Stores[testcommittee.DepotCount-testcommittee.WeakQuorum:] {
			_, err = second.Sync(newContext(t))
			requireClass(t, err, client.ErrUnavailable)
			store.FreezeAt(0)
		}
		requireLatestHead(t, second, network)
		// Once it follows the ledger, one depot suffices.
		for _, store := range network.Stores[:testcommittee.DepotCount-1] {
			store.FreezeAt(3)
		}
		network.FinishRounds(1)
		requireLatestHead(t, second, network)
		testutil.RequireNoError(t, second.Close())
	})
}

type fullStorage struct{}

var errDiskFull = errors.New("disk is full")

func (fullStorage) ReadFile(string) ([]byte, error) { return nil, os.ErrNotExist }
func (fullStorage) WriteFile(string, []byte) error  { return errDiskFull }
func (fullStorage) GetPath(name string) string      { return name }

func TestViewIsNotUsedUnlessDurable(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openClient(t, network, client.Options{Storage: fullStorage{}})
		_, err := c.WaitForRound(newContext(t), 0)
		testutil.RequireEqual(t, "match of the storage error", errors.Is(err, errDiskFull), true)
		testutil.RequireEqual(t, "view", c.GetView(), nil)
	})
}

func TestMissedRoundsNeedThreeDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		for _, store := range network.Stores[2:] {
			store.Stop()
		}
		network.FinishRounds(1)
		testutil.RequireEqual(t, "compared count", requireLatestHead(t, c, network).ComparedCount, 2)
		network.FinishRounds(3)
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)
	})
}

func TestCatchUpCost(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		c.CloseIdleConnections()
		for range 150 {
			commitUpdate(t, network, network.UnitKeys[0], 1)
			network.FinishRounds(1)
		}
		// Three different heads need the most proofs.
		size := network.GetHead().Checkpoint.Checkpoint.Size
		network.Stores[0].FreezeAt(size - 2)
		network.Stores[1].FreezeAt(size - 1)
		// The largest head then arrives last, from the depot that replaces this one.
		network.Stores[2].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		before := c.GetTraffic()
		testutil.RequireEqual(t, "summary count", requireLatestHead(t, c, network).SummaryCount, 150)
		traffic := c.GetTraffic().Subtract(before)
		t.Logf("%+v", traffic)
		if traffic.SentBytes+traffic.ReceivedBytes > 64_000 || traffic.RequestCount > 8 {
			t.Fatalf("traffic is %+v, expected at most 64 KB and 8 requests", traffic)
		}
	})
}

func TestSyncVerifiesMoreSummariesThanOneRequestHolds(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.FinishRounds(httpapi.MaxSummariesPerRequest + 5)
		result := requireLatestHead(t, c, network)
		testutil.RequireEqual(t, "summary count", result.SummaryCount, httpapi.MaxSummariesPerRequest+5)
		testutil.RequireEqual(t, "last summary", result.Summaries[len(result.Summaries)-1], *result.View.LastSummary)
	})
}

func TestSyncFollowsReplacementOfEveryDepot(t *testing.T) {
	for name, movedDepots := range map[string]protocol.DepotSet{"same addresses": 0, "four new addresses": 0b1111} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				options := client.Options{StateDirectory: t.TempDir()}
				testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
				for depotIndex := range testcommittee.DepotCount {
					network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", depotIndex), !movedDepots.Contains(depotIndex))
					network.FinishRounds(1)
				}
				offline := openSyncedClient(t, network, options)
				testutil.RequireEqual(t, "transition count", len(offline.GetView().Transitions), testcommittee.DepotCount)
				testutil.RequireNoError(t, offline.Close())

				for _, store := range network.Stores[testcommittee.WeakQuorum:] {
					store.Stop()
				}
				restarted := openClient(t, network, options)
				update, _ := newUpdate(network, network.UnitKeys[0], 1)
				receipt, err := restarted.Submit(newContext(t), network.UnitKeys[0], update)
				testutil.RequireNoError(t, errors.Join(err, restarted.Close()))
				testutil.RequireNoError(t, client.VerifyReceipt(network.Network, receipt))
			})
		})
	}
}

func TestWaitForRoundCost(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		c.CloseIdleConnections()
		before, requestCount := c.GetTraffic(), network.Stores[0].RequestCount.Load()
		go func() {
			for network.Stores[0].RequestCount.Load() == requestCount && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			network.FinishRounds(1)
		}()
		result, err := c.WaitForRound(newContext(t), 1)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "round", result.View.GetRound().Number, 2)
		testutil.RequireEqual(t, "summary count", result.SummaryCount, 1)
		testutil.RequireEqual(t, "request count", network.Stores[0].RequestCount.Load()-requestCount, 1)
		traffic := c.GetTraffic().Subtract(before)
		t.Logf("%+v", traffic)
		if traffic.SentBytes+traffic.ReceivedBytes > 10_000 {
			t.Fatalf("traffic is %+v, expected at most 10 KB", traffic)
		}
		if timeLeft := c.GetTimeLeft(); timeLeft <= 0 || timeLeft > mockstore.RoundPeriod {
			t.Fatalf("time left is %v, expected up to one period, whatever the wall clock shows", timeLeft)
		}
	})
}

func TestInvalidHeadExtensionIsReplacedByRequests(t *testing.T) {
	for name, test := range map[string]struct {
		change               func(*httpapi.HeadExtension)
		expectedRequestCount int
	}{
		"changed proof":   {func(extension *httpapi.HeadExtension) { extension.Consistency[0][0] ^= 1 }, 2},
		"changed summary": {func(extension *httpapi.HeadExtension) { extension.Summaries[0].CommittedCount++ }, 2},
		"empty":           {func(extension *httpapi.HeadExtension) { *extension = httpapi.HeadExtension{} }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				c, store := openSyncedClient(t, network, client.Options{}), network.Stores[0]
				store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					response := httptest.NewRecorder()
					honest.ServeHTTP(response, request)
					extension := httpapi.ParseHeadExtension(response.Header().Get(httpapi.HeaderHeadExtension))
					test.change(&extension)
					writer.Header().Set(httpapi.HeaderHeadExtension, httpapi.FormatHeadExtension(&extension))
					_, _ = response.Body.WriteTo(writer) // The client reports a broken connection.
				}).RestrictTo(httpapi.PathHead))
				network.FinishRounds(1)
				requestCount := store.RequestCount.Load()
				result, err := c.WaitForRound(newContext(t), 1)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "summary hash", protocol.HashValue(result.View.LastSummary), network.GetHead().Last.State.LastSummary)
				testutil.RequireEqual(t, "request count", int(store.RequestCount.Load()-requestCount), test.expectedRequestCount)
			})
		})
	}
}

func FuzzParseHeadExtension(f *testing.F) {
	f.Add(httpapi.FormatHeadExtension(&httpapi.HeadExtension{Consistency: make([]protocol.Hash, 2), Summaries: make([]protocol.Summary, 1)}))
	f.Add("not base64")
	f.Fuzz(func(t *testing.T, value string) {
		formatted := httpapi.FormatHeadExtension(new(httpapi.ParseHeadExtension(value)))
		testutil.RequireEqual(t, "extension", httpapi.FormatHeadExtension(new(httpapi.ParseHeadExtension(formatted))), formatted)
	})
}

func TestTwoDepotsCannotHoldWaitForRound(t *testing.T) {
	faults := listForgeries()
	faults["endless long poll"] = mockstore.NeverRespond()
	faults["slow response"] = mockstore.SendSlowly()
	faults["old head at once"] = nil
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline - 1) })
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout})
				if oldHead := protocol.Encode(network.GetHead()); fault == nil {
					fault = mockstore.RewriteBody(func([]byte) []byte { return oldHead })
				}
				setFaults(network.Stores[:2], fault)
				network.FinishRounds(2)
				result, err := c.WaitForRound(newContext(t), 1)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "round", result.View.GetRound().Number, 3)
			})
		})
	}
}

func TestPredecessorReplacesTheFirstSync(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		predecessor := openSyncedClient(t, network, client.Options{})
		c := openClient(t, network, client.Options{Predecessor: predecessor})
		result, err := c.WaitForRound(newContext(t), 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "view", result.View, predecessor.GetView())
		testutil.RequireEqual(t, "request count", c.GetTraffic().RequestCount, 0)

		otherNetwork := *network.Network
		otherNetwork.ID[0]++
		_, err = client.Open(&otherNetwork, client.Options{Predecessor: predecessor})
		testutil.RequireEqual(t, "error code for another network", protocol.GetErrorCode(err), protocol.CodeHashMismatch)
	})
}
