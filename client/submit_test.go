package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// requireSaved submits update and requires a receipt that verifies offline.
func requireSaved(t *testing.T, c *client.Client, key *protocol.PrivateKey, update *client.Update) {
	t.Helper()
	receipt, err := c.Submit(newContext(t), key, update)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, client.VerifyReceipt(c.GetNetwork(), receipt))
	testutil.RequireEqual(t, "envelope", receipt.Certificate.Envelope, update.Envelope)
	if storedSize := c.GetView().Checkpoint.Checkpoint.Size; storedSize < receipt.Checkpoint.Checkpoint.Size {
		t.Fatalf("stored checkpoint has size %d, below that of the receipt", storedSize)
	}
}

func countUploadedBytes(network *mockstore.Network) (size int64) {
	for _, store := range network.Stores {
		size += store.UploadedBytes.Load()
	}
	return size
}

func TestSubmitUploadsOnce(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		before := c.GetTraffic()
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "request count", c.GetTraffic().Subtract(before).RequestCount, 2)

		requireSaved(t, c, network.UnitKeys[0], update)
		network.FinishRounds(2)
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "uploaded bytes", countUploadedBytes(network), update.Size)
		testutil.RequireEqual(t, "number of last byte events", len(events.listEvents(client.EventLastByte)), 1)
		testutil.RequireEqual(t, "number of receipt events", len(events.listEvents(client.EventReceipt)), 3)
	})
}

// runInBothVersions runs test in the oldest and the latest protocol version.
func runInBothVersions(t *testing.T, name string, test func(*testing.T, *mockstore.Network)) {
	for _, version := range []uint64{protocol.Version1, protocol.LatestVersion} {
		t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount), Version: version}, test)
		})
	}
}

func TestSubmitPassesTwoHostileDepots(t *testing.T) {
	rewriteReceipt := func(change func(*httpapi.ReceiptResponse)) mockstore.Fault {
		return mockstore.RewriteValue(change).RestrictTo("/v1/receipts/")
	}
	for name, fault := range map[string]mockstore.Fault{
		"discard":          mockstore.DiscardUploads(),
		"no response":      mockstore.NeverRespond(),
		"slow error body":  mockstore.SendEndlessBody(http.StatusServiceUnavailable, 1, 20*time.Millisecond),
		"overloaded":       mockstore.RefuseWith(protocol.CodeOverloaded),
		"not sampled":      mockstore.RefuseWith(protocol.CodeNotSampled),
		"round closed":     mockstore.RefuseWith(protocol.CodeRoundClosed),
		"offset mismatch":  mockstore.RefuseWith(protocol.CodeOffsetMismatch),
		"withheld receipt": mockstore.NeverRespond().RestrictTo("/v1/receipts/"),
		"empty response":   rewriteReceipt(func(response *httpapi.ReceiptResponse) { response.Receipt = nil }),
		"forged signature": rewriteReceipt(func(response *httpapi.ReceiptResponse) { response.Receipt.Checkpoint.Signatures.Signatures[0][0] ^= 1 }),
		"forged entry":     rewriteReceipt(func(response *httpapi.ReceiptResponse) { response.Receipt.Certificate.Envelope.Envelope.Blob[0] ^= 1 }),
	} {
		runInBothVersions(t, name, func(t *testing.T, network *mockstore.Network) {
			var events eventLog
			c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout, Observer: events.recordEvent})
			setFaults(network.Stores[:2], fault)
			update, _ := newUpdate(network, network.UnitKeys[0], 1)
			requireSaved(t, c, network.UnitKeys[0], update)
			testutil.RequireEqual(t, "honest depots reported as invalid", events.listInvalidDepots()&^0b11, 0)
		})
	}
}

func TestFailoverSendsNoBytesToAHolderAndIsRemembered(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: 2 * time.Second})
		network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo("/v1/receipts/"))
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "uploaded bytes", countUploadedBytes(network), update.Size)

		var requestCount atomic.Int64
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			requestCount.Add(1)
			honest.ServeHTTP(writer, request)
		})
		update, _ = newUpdate(network, network.UnitKeys[1], 2)
		requireSaved(t, c, network.UnitKeys[1], update)
		testutil.RequireEqual(t, "request count of the slow depot", requestCount.Load(), 0)
	})
}

func TestInterruptedUploadResumesAtTheSameStore(t *testing.T) {
	runInBothVersions(t, "upload", func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			isInterrupted := network.Stores[0].UploadedBytes.Load() < update.Size/2
			if isInterrupted {
				request.Body = io.NopCloser(io.LimitReader(request.Body, update.Size/3))
			}
			if honest.ServeHTTP(writer, request); isInterrupted {
				panic(http.ErrAbortHandler)
			}
		})
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "bytes at the entry store", network.Stores[0].UploadedBytes.Load(), update.Size)
	})
}

func TestSubmitOutlastsOverloadOfAllDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		var requestCount atomic.Int64
		setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) > 2*testcommittee.DepotCount+3 {
				honest.ServeHTTP(writer, request)
			} else {
				mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
			}
		})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		before := c.GetTraffic()
		requireSaved(t, c, network.UnitKeys[0], update)
		if sentBytes := c.GetTraffic().Subtract(before).SentBytes; sentBytes > uint64(update.Size)*5/4 {
			t.Fatalf("sent %d bytes for a blob of %d", sentBytes, update.Size)
		}
	})
}

func TestUploadIsOfferedAgainSoonAfterAnOutageOfAllHonestDepots(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		const failoverTimeout = 5 * time.Second
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: failoverTimeout})
		// The outage starts after the first upload, which it loses, and ends after five more requests.
		var requestCount atomic.Int64
		setFaults(network.Stores[:5], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			switch count := requestCount.Add(1); {
			case count == 1:
				mockstore.DiscardUploads()(writer, request, honest)
			case count > 6:
				honest.ServeHTTP(writer, request)
			default:
				closeConnection(writer)
			}
		})
		setFaults(network.Stores[5:], mockstore.NeverRespond())
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		startTime := time.Now()
		requireSaved(t, c, network.UnitKeys[0], update)
		if duration := time.Since(startTime); duration > 2*failoverTimeout {
			t.Fatalf("Submit took %s, expected at most %s", duration, 2*failoverTimeout)
		}
	})
}

// requireSentBytes submits an update, and limits what the client sends beyond its blob.
func requireSentBytes(t *testing.T, c *client.Client, network *mockstore.Network, maxExtraSize uint64) {
	t.Helper()
	update, _ := newUpdate(network, network.UnitKeys[0], 1)
	before := c.GetTraffic()
	requireSaved(t, c, network.UnitKeys[0], update)
	if sentBytes := c.GetTraffic().Subtract(before).SentBytes; sentBytes > uint64(update.Size)+maxExtraSize {
		t.Fatalf("sent %d bytes for a blob of %d, expected at most %d more", sentBytes, update.Size, maxExtraSize)
	}
}

func TestDepotThatDropsUploadsGetsFewBytesDuringOverload(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout})
		var refusalCount atomic.Int64
		setFaults(network.Stores[2:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.HasPrefix(request.URL.Path, "/v1/uploads/") && refusalCount.Add(1) <= 3*testcommittee.DepotCount {
				mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
			} else {
				honest.ServeHTTP(writer, request)
			}
		})
		setFaults(network.Stores[:2], mockstore.DiscardUploads())
		requireSentBytes(t, c, network, 10*protocol.SegmentSize)
	})
}

func TestDepotCannotMakeAUnitRepeatWhatWitnessesHold(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: 2 * time.Second})
		network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			body := request.Body
			request.Body = io.NopCloser(io.LimitReader(body, 20*protocol.SegmentSize))
			honest.ServeHTTP(interimWriter{writer}, request)
			_, _ = io.Copy(io.Discard, body)
		}).RestrictTo("/v1/uploads/"))
		var discardedSize atomic.Int64
		network.Stores[1].SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			httpserver.WriteProgress(writer, &httpapi.UploadProgress{})
			size, _ := io.Copy(io.Discard, request.Body)
			discardedSize.Add(size)
		}).RestrictTo("/v1/uploads/"))
		requireSentBytes(t, c, network, 9*protocol.SegmentSize)
		testutil.RequireEqual(t, "bytes sent to the depot that claims to have none", discardedSize.Load(), 0)
	})
}

// closeConnection differs from http.ErrAbortHandler in that it does not wait for the request body.
func closeConnection(writer http.ResponseWriter) {
	connection, _, _ := http.NewResponseController(writer).Hijack()
	_ = connection.Close()
}

// interimWriter passes on only the interim responses.
type interimWriter struct{ http.ResponseWriter }

func (w interimWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (interimWriter) Write(data []byte) (int, error) { return len(data), nil }

func TestReceiptArrivesWhileALaterUploadStalls(t *testing.T) {
	for name, interruptedPrefix := range map[string]string{"interrupted poll": "/v1/receipts/", "lost acknowledgement": "/v1/uploads/"} {
		t.Run(name, func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: time.Hour})
				setFaults(network.Stores[1:], mockstore.NeverRespond().RestrictTo("/v1/uploads/"))
				var isDown atomic.Bool
				network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					switch {
					case isDown.Load():
					case strings.HasPrefix(request.URL.Path, interruptedPrefix):
						honest.ServeHTTP(interimWriter{writer}, request)
						isDown.Store(true)
					default:
						honest.ServeHTTP(writer, request)
						return
					}
					closeConnection(writer)
				})
				update, _ := newUpdate(network, network.UnitKeys[0], 1)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				_, err := c.Submit(ctx, network.UnitKeys[0], update)
				testutil.RequireNoError(t, err)
			})
		})
	}
}

func TestTwoDepotsCannotDenyASavedUpdate(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		saved := commitUpdate(t, network, network.UnitKeys[0], 1)
		late, _ := newUpdate(network, network.UnitKeys[1], 2)
		openHead := network.GetHead()
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendCutoff() })
		for depotIndex, head := range []*protocol.Head{openHead, network.GetHead()} {
			network.Stores[depotIndex].SetFault(mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) {
				response.Receipt, response.Closed = nil, head
			}).RestrictTo("/v1/receipts/"))
		}
		requireSaved(t, c, network.UnitKeys[0], saved)
		_, err := c.Submit(newContext(t), network.UnitKeys[1], late)
		requireClass(t, err, client.ErrRoundClosed)
	})
}

func TestReceiptOfAnEarlierRoundIsNotAccepted(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		commitUpdate(t, network, network.UnitKeys[0], 1)
		var replayed []byte
		network.Modify(func(ledger *testchain.Ledger) {
			replayed = protocol.Encode(&httpapi.ReceiptResponse{Receipt: ledger.GetReceipt(2, 0, 3)})
		})
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:2], mockstore.RewriteBody(func([]byte) []byte { return replayed }).RestrictTo("/v1/receipts/"))
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
	})
}

func TestReceiptSignedByNewValidators(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		update := commitUpdate(t, network, network.UnitKeys[0], 1)
		network.ReplaceDepot(t, 4, "successor", true)
		network.FinishRounds(2)
		requireSaved(t, c, network.UnitKeys[0], update)
	})
}

func TestSubmitReportsRefusals(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		commitUpdate(t, network, network.UnitKeys[0], 1)
		for key, expected := range map[*protocol.PrivateKey]protocol.ErrorCode{
			network.UnitKeys[0]: protocol.CodeDuplicateUpdate, network.OperatorKeys[0]: protocol.CodeUnknownUnit,
		} {
			update, _ := newUpdate(network, key, 2)
			_, err := c.Submit(newContext(t), key, update)
			requireClass(t, err, client.ErrRefused)
			testchain.RequireCode(t, err, expected)
		}
	})
}
