package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestPeriodicAuditFailsOnceForRoundsThatExpiredUnchecked(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(4)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir()}

	// Rounds 1 and 2 expired before the first audit, which is interrupted.
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blocks/"))).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, options, url).requireRounds(t, 1, 2, 3, 4)

	// Neither an interrupted audit nor a ledger-only one hides the loss of rounds 5 to 7.
	history.AppendRounds(5)
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blobs/9/"))).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, Options{StateDirectory: options.StateDirectory, IsLedgerOnly: true}, url).requireRounds(t, 9)
	result := runAudit(t, history, options, url)
	if result.requireClass(t, client.ErrExpired); !strings.Contains(result.err.Error(), "3 rounds") {
		t.Errorf("error is %v, expected it to name 3 rounds", result.err)
	}

	history.AppendRounds(1)
	runAudit(t, history, options, url).requireRounds(t, 10)
}

func TestOnlyTheLatestVoidRoundsAreAudited(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.Version2, protocol.Version3} {
		history := testhistory.New(testchain.Options{Version: version, Retention: protocol.Retention{BlobRounds: 2}})
		history.AppendRounds(1)
		for range 4 {
			history.AppendRound(testhistory.Round{UpdateCount: 1})
		}
		url := history.StartServer(t, testhistory.OmitPaths("/v1/blobs/3/"))
		result := runAudit(t, history, Options{}, url)
		result.requireRounds(t, 1, 2, 3, 4, 5)
		for index, expected := range []ContentStatus{ContentExpired, ContentExpired, ContentVerified, ContentVerified} {
			if actual := result.rounds[index+1].Content; actual != expected {
				t.Errorf("version %d: content of round %d is %s, expected %s", version, index+2, actual, expected)
			}
		}
		if actual := result.rounds[0].Content; version > protocol.Version1 && actual != ContentVerified {
			t.Errorf("content of the aggregated round is %s, expected %s", actual, ContentVerified)
		}
		lightClient := openClient(t, history, client.Options{Mirrors: []string{url}})
		manifest, err := lightClient.GetManifest(t.Context(), 3)
		if err == nil {
			err = lightClient.GetBlob(t.Context(), 3, &manifest.Updates[0], make([]byte, history.Network.Genesis.Config.Schema.GetBlobSize()))
		}
		auditResult{err: errors.Join(err, lightClient.Close())}.requireClass(t, client.ErrExpired)
	}
}

func TestVoidRoundIsAuditedAfterRoundsWithoutUpdates(t *testing.T) {
	for _, version := range []uint64{protocol.Version2, protocol.Version3} {
		history := testhistory.New(testchain.Options{Version: version, Retention: protocol.Retention{BlobRounds: 2}})
		history.AppendRound(testhistory.Round{UpdateCount: 1})
		for range 4 {
			history.AppendRound(testhistory.Round{IsEmpty: true})
		}
		result := runAudit(t, history, Options{}, history.StartServer(t, nil))
		if result.requireRounds(t, 1, 2, 3, 4, 5); result.rounds[0].Content != ContentVerified {
			t.Errorf("version %d: content of round 1 is %s, expected %s", version, result.rounds[0].Content, ContentVerified)
		}
	}
}

func TestFaultySourceDoesNotFailARoundThatExpiresDuringTheAudit(t *testing.T) {
	// Stores delete the base model of round 2 at its expiry, and its blobs later.
	history, retained := newExpiringHistory(3), newExpiringHistory(3)
	path := httpapi.FormatModelPath(history.Summaries[0].Model.Model)
	startSource := func(filter testhistory.Filter) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			served := history
			if strings.HasPrefix(request.URL.Path, "/v1/blobs/") {
				served = retained
			}
			served.NewHandler(filter).ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	result := runAudit(t, history, Options{OnPlan: func(Plan) { history.AppendRounds(1) }}, startSource(testhistory.FlipByte(path, 90)), startSource(testhistory.OmitPaths(path)))
	result.requireRounds(t, 1, 2, 3)
	testutil.RequireEqual(t, "content of round 2", result.rounds[1].Content, ContentExpired)
}
