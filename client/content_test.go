package client_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// largeElementCount makes blobs and models span many reads, and uploads wait for "100 Continue".
const largeElementCount = 200_000

func TestModelDownloadPassesTwoHostileDepots(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"corrupt":                 mockstore.CorruptBody(),
		"corrupt and interrupted": mockstore.InterruptBody(1),
		"too long":                mockstore.RewriteBody(func(body []byte) []byte { return append(body, 0) }),
		"endless":                 mockstore.SendEndlessBody(http.StatusOK, 32<<10, 0),
		"slow":                    mockstore.SendSlowly(),
		"no response":             mockstore.NeverRespond(),
		"false expiry":            mockstore.RefuseWith(protocol.CodeExpired),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
				var events eventLog
				c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout, Observer: events.recordEvent})
				setFaults(network.Stores[:2], fault)
				file := c.GetView().GetTrainingFile()
				content, err := c.GetModel(newContext(t), file)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "hash", protocol.HashBytes(content), file.Hash)
				testutil.RequireEqual(t, "honest depots reported as invalid", events.listInvalidDepots()&^0b11, 0)
			})
		})
	}
}

func TestEndlessResponseEndsAtTheSizeOfTheQuantizedModel(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:2], mockstore.SendEndlessBody(http.StatusOK, 32<<10, 0).RestrictTo("/v1/models/"))
		destination := testutil.RequireValue(os.Create(filepath.Join(t.TempDir(), "model")))
		defer destination.Close()
		size := testutil.RequireValue(c.DownloadModel(newContext(t), c.GetView().GetTrainingFile(), destination))
		testutil.RequireEqual(t, "written size", testutil.RequireValue(destination.Stat()).Size(), size)
	})
}

func TestDownloadLeavesADepotThatStaysWithinTheBudget(t *testing.T) {
	// SendSlowly needs about 10 s for this model, and the budget is 30 s.
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(1000)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: shortFailoverTimeout, Observer: func(event client.Event) {
			if event.Kind == client.EventModel && event.DepotIndex < 2 {
				t.Errorf("slow depot %d completed the download", event.DepotIndex)
			}
			events.recordEvent(event)
		}})
		setFaults(network.Stores[:2], mockstore.SendSlowly().RestrictTo("/v1/models/"))
		_, err := c.GetModel(t.Context(), c.GetView().GetTrainingFile())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0)
	})
}

func TestSlowSmallResponseMovesItsDepotToTheEnd(t *testing.T) {
	t.Parallel()
	const failoverTimeout = 8 * time.Second
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: failoverTimeout})
		var requestCount atomic.Int64
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			requestCount.Add(1)
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(failoverTimeout / 3)
			honest.ServeHTTP(writer, request)
		})
		for range 2 {
			if _, err := c.GetObject(t.Context(), c.GetView().GetState().Units); err != nil {
				t.Fatal(err)
			}
		}
		if requestCount.Load() != 1 {
			t.Fatalf("slow depot received %d requests, expected 1", requestCount.Load())
		}
	})
}

// A tenth of this model covers the partial segment that each of the three interruptions may lose.
func TestDownloadResumesAtAnotherDepot(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.Version2} {
		mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount), Version: version}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{})
			setFaults(network.Stores[:3], mockstore.InterruptBody(0))
			before := c.GetTraffic()
			size, err := c.DownloadModel(newContext(t), c.GetView().GetTrainingFile(), nil)
			testutil.RequireNoError(t, err)
			if receivedBytes := c.GetTraffic().Subtract(before).ReceivedBytes; receivedBytes > uint64(size)*11/10 {
				t.Errorf("received %d bytes for a file of %d in version %d", receivedBytes, size, version)
			}
		})
	}
}

func TestExpiryIsAcceptedOnlyFromVerifiedState(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 2}}, func(t *testing.T, network *mockstore.Network) {
		update, blob := newUpdate(network, network.UnitKeys[0], 1)
		testutil.RequireNoError(t, network.CommitUpdate(update.Envelope, blob))
		network.FinishRounds(1)
		c, ctx := openSyncedClient(t, network, client.Options{}), newContext(t)
		manifest, err := c.GetManifest(ctx, 1)
		testutil.RequireNoError(t, err)
		buffer := make([]byte, len(blob))
		testutil.RequireNoError(t, c.GetBlob(ctx, 1, &manifest.Updates[0], buffer))
		testutil.RequireEqual(t, "equality of the blob", bytes.Equal(buffer, blob), true)

		setFaults(network.Stores[:], mockstore.CorruptBody().RestrictTo("/v1/blobs/"))
		requireClass(t, c.GetBlob(ctx, 1, &manifest.Updates[0], buffer), client.ErrVerification)
		setFaults(network.Stores[:], mockstore.RefuseWith(protocol.CodeExpired).RestrictTo("/v1/blobs/"))
		requireClass(t, c.GetBlob(ctx, 1, &manifest.Updates[0], buffer), client.ErrUnavailable)
		network.Modify(func(ledger *testchain.Ledger) {
			for range 4 {
				ledger.AppendNext(ledger.CertifyUpdates(1)...)
				snapshot := ledger.AppendCutoff().Snapshot
				entry := ledger.CertifyModel(snapshot.State.Round.BaseModel)
				entry.Model.Attestations = testchain.SignMessage(ledger.StoreKeys, testchain.FirstQuorum, entry.Model.Statement.BuildMessage(snapshot.NetworkID))
				ledger.AppendNext(entry)
			}
		})
		requireClass(t, c.GetBlob(ctx, 1, &manifest.Updates[0], buffer), client.ErrExpired)
	})
}

// appendSkippedRounds aggregates round 1, voids round 2, skips rounds 3 to 5 and voids round 6.
func appendSkippedRounds(t *testing.T, network *mockstore.Network) {
	commitUpdate(t, network, network.UnitKeys[0], 1)
	network.FinishRounds(1)
	network.Modify(func(ledger *testchain.Ledger) {
		ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(protocol.NewMilliseconds(3 * mockstore.RoundPeriod)))
	})
	network.FinishRounds(1)
}

func TestLedgerReadsAreVerified(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		appendSkippedRounds(t, network)
		c, ctx := openSyncedClient(t, network, client.Options{}), newContext(t)
		setFaults(network.Stores[:2], mockstore.CorruptBody())
		for round, expected := range map[uint64]protocol.VoidReason{1: "", 2: protocol.ReasonTooFewUpdates, 4: protocol.ReasonSkipped, 6: protocol.ReasonTooFewUpdates} {
			summary, err := c.GetSummary(ctx, round)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "reason", summary.Reason, expected)
		}
		_, err := c.GetSummary(ctx, 7)
		requireClass(t, err, client.ErrUnavailable)
		blocks, err := c.GetBlocks(ctx, 0, 5)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "entry count at height 2", len(blocks[2].Block.Entries), 1)

		setFaults(network.Stores[:], mockstore.SendEndlessBody(http.StatusOK, 32<<10, 0).RestrictTo("/v1/blocks/"))
		_, err = c.GetBlocks(ctx, 0, 5)
		requireClass(t, err, client.ErrVerification)

		readSummary := func() error { _, err := c.GetSummary(ctx, 2); return err }
		readObject := func() error { _, err := c.GetManifest(ctx, 6); return err }
		for prefix, read := range map[string]func() error{"/v1/rounds/": readSummary, "/v1/headers/": readSummary, "/v1/objects/": readObject} {
			setFaults(network.Stores[:], mockstore.CorruptBody().RestrictTo(prefix))
			requireClass(t, read(), client.ErrVerification)
		}
	})
}

func TestEveryChangedByteOfABlockRangeIsDetected(t *testing.T) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		appendSkippedRounds(t, network)
		c, ctx := openSyncedClient(t, network, client.Options{Mirrors: []string{network.Stores[0].GetURL()}}), newContext(t)
		body, err := c.Fetch(ctx, httpapi.FormatBlocksPath(1, 3), 1<<20, func([]byte) error { return nil })
		testutil.RequireNoError(t, err)
		for offset := 0; offset < len(body); offset += 3 {
			network.Stores[0].SetFault(mockstore.RewriteBody(func(body []byte) []byte {
				body[offset] ^= 1
				return body
			}).RestrictTo("/v1/blocks/"))
			_, err := c.GetBlocks(ctx, 1, 3)
			requireClass(t, err, client.ErrVerification)
		}
	})
}

func TestDirectoryAndWebMirrors(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		appendSkippedRounds(t, network)
		state := network.GetHead().Last.State
		directory := filepath.Join(t.TempDir(), "archive #1 100%")
		for _, path := range []string{
			httpapi.PathHead, httpapi.FormatSummariesPath(state.SummaryCount-1, state.SummaryCount), httpapi.FormatModelPath(state.Round.BaseModel.Quantized),
		} {
			recorder := httptest.NewRecorder()
			network.Stores[0].ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
			testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(directory+path), 0o700))
			testutil.RequireNoError(t, os.WriteFile(directory+path, recorder.Body.Bytes(), 0o600))
		}
		url := network.Memory.StartHTTPServer(t, http.FileServer(http.Dir(directory)))
		for _, mirror := range []string{directory, url} {
			c := openSyncedClient(t, network, client.Options{Mirrors: []string{mirror}})
			_, err := c.GetModel(newContext(t), c.GetView().GetTrainingFile())
			testutil.RequireNoError(t, err)
			_, err = c.GetSummary(newContext(t), 1)
			requireClass(t, err, client.ErrUnavailable)
		}
		for _, mirror := range []string{"ftp://mirror.invalid", "mirror.invalid:7701", "file://" + directory + "/missing", ""} {
			if _, err := client.Open(network.Network, client.Options{Mirrors: []string{mirror}}); err == nil {
				t.Errorf("mirror %q was accepted", mirror)
			}
		}
	})
}

func TestExplainUpdate(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		appendSkippedRounds(t, network)
		keys := network.UnitKeys
		_, countedBlob := newUpdate(network, keys[0], 1)
		commitUpdate(t, network, keys[0], 1)
		network.FinishRounds(1)
		round := network.GetHead().Last.State.Round
		for index, blob := range [][]byte{countedBlob, bytes.Repeat([]byte{0x7f}, len(countedBlob))} {
			testutil.RequireNoError(t, network.CommitUpdate(client.NewUpdate(network.Network.ID, keys[1+index], &round, blob, 1).Envelope, blob))
		}
		commitUpdate(t, network, keys[3], 3)
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendCutoff() })
		c := openSyncedClient(t, network, client.Options{})
		for _, test := range []struct {
			round    uint64
			key      *protocol.PrivateKey
			expected client.UpdateStatus
		}{
			{7, keys[0], client.StatusCounted},
			{7, keys[1], client.StatusNotCommitted},
			{7, network.OperatorKeys[0], client.StatusNotSampled},
			{4, keys[0], client.StatusRoundSkipped},
			{8, keys[1], client.StatusExcluded},
			{8, keys[2], client.StatusExcluded},
			{8, keys[3], client.StatusPending},
		} {
			explanation, err := c.ExplainUpdate(newContext(t), test.round, test.key.GetPublicKey())
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "status for: "+explanation.Reason, explanation.Status, test.expected)
		}
	})
}

func TestExplanationNamesTheRollbackThatDiscardedAnUpdate(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		key := network.UnitKeys[0]
		var models []protocol.ModelHashes
		finishRound := func() {
			commitUpdate(t, network, key, byte(1+len(models)))
			network.FinishRounds(1)
			models = append(models, network.GetHead().Last.State.Round.BaseModel)
		}
		finishRound()
		finishRound()
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
				Round: 1, Model: models[0], Schema: protocol.HashValue(&network.Network.Genesis.Config.Schema),
			}}))
		})
		finishRound()
		finishRound()
		c := openSyncedClient(t, network, client.Options{})
		for round, expected := range map[uint64]client.UpdateStatus{1: client.StatusCounted, 2: client.StatusDiscarded, 3: client.StatusDiscarded, 4: client.StatusCounted} {
			explanation := testutil.RequireValue(c.ExplainUpdate(newContext(t), round, key.GetPublicKey()))
			testutil.RequireEqual(t, "status for: "+explanation.Reason, explanation.Status, expected)
		}
	})
}

func TestProposalNeedsThreeMatchingAnswers(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c, ctx := openClient(t, network, client.Options{}), newContext(t)
		var proposal *protocol.SignedProposal
		network.Modify(func(ledger *testchain.Ledger) {
			proposal = ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 10}}).Proposal
		})
		setFaults(network.Stores[:2], mockstore.RefuseWith(protocol.CodeProposalExpired))
		testutil.RequireNoError(t, c.SubmitProposal(ctx, proposal))

		setFaults(network.Stores[:2], func(http.ResponseWriter, *http.Request, http.Handler) {})
		proposal.Signatures = proposal.Signatures[1:]
		err := c.SubmitProposal(ctx, proposal)
		requireClass(t, err, client.ErrRefused)
		testchain.RequireCode(t, err, protocol.CodeNoQuorum)

		model := []byte("model")
		proposal.Proposal.Action = protocol.Action{ReplaceModel: &protocol.ReplaceModel{Model: protocol.ModelHashes{Model: protocol.HashBytes(model)}}}
		network.Stores[6].Stop()
		depotCount, err := c.StageModel(ctx, proposal, model)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "number of depots with the model", depotCount, 6)
		_, err = c.StageModel(ctx, proposal, model[1:])
		testchain.RequireCode(t, err, protocol.CodeHashMismatch)
	})
}

func TestEndlessObjectOccupiesBoundedMemory(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:1], func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			for chunk, err := make([]byte, 32<<10), error(nil); err == nil; {
				_, err = writer.Write(chunk)
			}
		})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := client.GetTypedObject[protocol.UnitRegistry](t.Context(), c, c.GetView().GetState().Units)
		testutil.RequireNoError(t, err)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= protocol.MaxObjectSize {
			t.Fatalf("allocated %d bytes, expected less than the %d of the response", allocatedBytes, protocol.MaxObjectSize)
		}
	})
}

func TestLargeObjectIsReturnedWhole(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c, expected := openSyncedClient(t, network, client.Options{}), bytes.Repeat([]byte("object"), 3<<20)
		setFaults(network.Stores[:], func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = writer.Write(expected) })
		actual, err := c.GetObject(t.Context(), protocol.HashBytes(expected))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hash", protocol.HashBytes(actual), protocol.HashBytes(expected))
	})
}
