package server

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOpeningsAuthenticateOnlyUnitsOfTheSample(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 8, Config: testchain.NewConfig(3)}))
	before, after := ledger.AppendNext().Snapshot, ledger.AppendCutoff().Snapshot
	openings := &Openings{StoreKey: ledger.StoreKeys[0].GetPublicKey()}
	signPoll := func(key *protocol.PrivateKey, round uint64, depotIndex int) http.Header {
		authorization := protocol.AuthorizeDownload(ledger.Network.ID, key, round, ledger.StoreKeys[depotIndex].GetPublicKey())
		return http.Header{httpapi.HeaderSampledUnit: {httpapi.FormatHeaderValue(authorization)}}
	}
	isAccepted := func(header http.Header) bool {
		_, isAcceptedBefore := openings.authenticateUnit(before, header, 1)
		_, isAcceptedAfter := openings.authenticateUnit(after, header, 1)
		testutil.RequireEqual(t, "result after the opening", isAcceptedAfter, isAcceptedBefore)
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
		openings := &Openings{Admission: admission.NewScheduler(nil)}
		handlers := NewLedgerHandlers(f.ledger, nil, openings)
		handlers.RegisterRoutes(testfeed.UnpacedMux{ServeMux: mux})
		f.StartServer(plainAddress, httpserver.Options{Handler: mux})
		reader := httpclient.New(f.Stack, httpclient.Options{})
		defer reader.Close()
		pollHead := func(header http.Header) {
			request := httpclient.Request{Path: httpapi.PathHead + "?after_round=2", Header: header}
			head, err := httpclient.FetchValue[protocol.Head](t.Context(), reader, transport.Target{URL: "http://" + plainAddress}, request, httpapi.MaxProofSize)
			if err != nil || head.Last.State.Round.Number != 3 || isLinkBusy.Load() != (header == nil) {
				t.Errorf("poll with header %v returned error %v while isLinkBusy was %t", header, err, isLinkBusy.Load())
			}
		}
		isLinkBusy.Store(true)
		go func() {
			_ = openings.Admission.Wait(t.Context(), flow.AdmissionRequest{
				Work: flow.WorkDownload, TryStart: func() bool { return !isLinkBusy.Load() },
			})
		}()
		synctest.Wait()
		authorization := protocol.AuthorizeDownload(f.Network.Network.ID, f.ListSampledKeys()[0], 3, openings.StoreKey)
		var signedPoll sync.WaitGroup
		signedPoll.Go(func() { pollHead(http.Header{httpapi.HeaderSampledUnit: {httpapi.FormatHeaderValue(authorization)}}) })
		time.Sleep(time.Second)
		pollHead(nil)
		isLinkBusy.Store(false)
		signedPoll.Wait()
	})
}
