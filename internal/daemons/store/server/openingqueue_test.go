package server

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOpeningQueueReleasesPollsByScoreWhileTheLinkHasCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollCount = openingBurst + 3*openingBatch
		var backlog atomic.Int64
		var isReleased [pollCount]atomic.Bool
		var polls sync.WaitGroup
		queue := &OpeningQueue{CountBacklog: func() int { return int(backlog.Load()) }}
		ctx, disconnect := context.WithCancel(t.Context())
		roundOpened := make(chan struct{})
		for rank := pollCount - 1; rank >= 0; rank-- {
			score := protocol.Hash{byte(rank >> 8), byte(rank)}
			poll := queue.addPoll(1, score)
			testutil.RequireEqual(t, "second poll of a unit", queue.addPoll(1, score), nil)
			polls.Go(func() {
				defer poll.removeFromQueue()
				<-roundOpened
				poll.waitForRelease(ctx)
				isReleased[rank].Store(true)
			})
		}
		requireReleasedCount := func(duration time.Duration, expected int) {
			t.Helper()
			time.Sleep(duration)
			synctest.Wait()
			for rank := range isReleased {
				if isReleased[rank].Load() != (rank < expected) {
					t.Fatalf("release of rank %d is %t, expected only the first %d", rank, isReleased[rank].Load(), expected)
				}
			}
		}
		requireReleasedCount(time.Second, 0)
		backlog.Store(maxOpeningBacklog)
		close(roundOpened)
		requireReleasedCount(time.Second, openingBurst)
		backlog.Store(0)
		requireReleasedCount(2*openingInterval, openingBurst+2*openingBatch)
		disconnect()
		polls.Wait()
		testutil.RequireEqual(t, "count of openings", len(queue.openings), 0)
	})
}

func TestPollThatArrivesBeforeTheReleasedOnesAreRemovedIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &OpeningQueue{CountBacklog: func() int { return 0 }}
		ctx, cancel := context.WithTimeout(t.Context(), openingInterval)
		defer cancel()
		for index := range byte(3) {
			poll := queue.addPoll(1, protocol.Hash{index})
			defer poll.removeFromQueue()
			poll.waitForRelease(ctx)
			testutil.RequireNoError(t, ctx.Err())
		}
	})
}

func TestOpeningQueueAuthenticatesOnlyUnitsOfTheSample(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 8, Config: testchain.NewConfig(3)}))
	before, after := ledger.AppendNext().Snapshot, ledger.AppendCutoff().Snapshot
	queue := &OpeningQueue{StoreKey: ledger.StoreKeys[0].GetPublicKey()}
	signPoll := func(key *protocol.PrivateKey, round uint64, depotIndex int) http.Header {
		authorization := protocol.AuthorizeDownload(ledger.Network.ID, key, round, ledger.StoreKeys[depotIndex].GetPublicKey())
		return http.Header{httpapi.HeaderSampledUnit: {httpapi.FormatHeaderValue(authorization)}}
	}
	isAccepted := func(header http.Header) bool {
		_, scoreBefore, isAcceptedBefore := queue.authenticateUnit(before, header, 1)
		_, scoreAfter, isAcceptedAfter := queue.authenticateUnit(after, header, 1)
		testutil.RequireEqual(t, "result after the opening", []any{scoreAfter, isAcceptedAfter}, []any{scoreBefore, isAcceptedBefore})
		return isAcceptedBefore
	}
	for _, key := range ledger.UnitKeys {
		testutil.RequireEqual(t, "acceptance", isAccepted(signPoll(key, 2, 0)), after.IsSampled(key.GetPublicKey()))
		testutil.RequireEqual(t, "acceptance for another round", isAccepted(signPoll(key, 1, 0)), false)
		testutil.RequireEqual(t, "acceptance for another store", isAccepted(signPoll(key, 2, 1)), false)
	}
	for index := range 20 {
		testutil.RequireEqual(t, "acceptance of a key that is not enrolled", isAccepted(signPoll(testchain.DeriveKey("other", index), 2, 0)), false)
	}
	testutil.RequireEqual(t, "acceptance without a header", isAccepted(http.Header{}), false)
}

func TestOnlyASignedPollWaitsForTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, mux := newLedgerFixture(t), http.NewServeMux()
		var isLinkBusy atomic.Bool
		var busyCount atomic.Int64
		handlers := NewLedgerHandlers(f.mirror, nil)
		handlers.Openings = &OpeningQueue{CountBacklog: func() int {
			if !isLinkBusy.Load() {
				return 0
			}
			busyCount.Add(1)
			return maxOpeningBacklog
		}}
		handlers.RegisterRoutes(testfeed.UnpacedMux{ServeMux: mux})
		f.StartServer(plainAddress, transport.ServerOptions{Handler: mux})
		reader := f.Stack.NewClient(transport.ClientOptions{})
		defer reader.Close()
		pollHead := func(header http.Header) {
			request := transport.Request{Path: httpapi.PathHead + "?after_round=2", Header: header}
			head, err := transport.FetchValue[protocol.Head](t.Context(), reader, transport.Target{URL: "http://" + plainAddress}, request, httpapi.MaxProofSize)
			if err != nil || head.Last.State.Round.Number != 3 || isLinkBusy.Load() != (header == nil) {
				t.Errorf("poll with header %v returned error %v while isLinkBusy was %t", header, err, isLinkBusy.Load())
			}
		}
		isLinkBusy.Store(true)
		for rank := range openingBurst {
			handlers.Openings.addPoll(2, protocol.Hash{30: byte(rank >> 8), 31: byte(rank)})
		}
		authorization := protocol.AuthorizeDownload(f.Network.Network.ID, f.ListSampledKeys()[0], 3, handlers.Openings.StoreKey)
		var signedPoll sync.WaitGroup
		signedPoll.Go(func() { pollHead(http.Header{httpapi.HeaderSampledUnit: {httpapi.FormatHeaderValue(authorization)}}) })
		testutil.WaitUntil(t, "the queue waits for the link", func() bool { return busyCount.Load() > 1 })
		pollHead(nil)
		isLinkBusy.Store(false)
		signedPoll.Wait()
	})
}
