package audit

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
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

// newRaisedRetentionHistory returns a history of version 1 whose rounds 1 to 6 expired before the retention was raised.
func newRaisedRetentionHistory() *testhistory.History {
	history := testhistory.New(testchain.Options{Version: protocol.Version1, Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 2}})
	history.AppendRounds(8)
	history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{SetRetention: &protocol.Retention{BlobRounds: 500, ModelRounds: 500}}}})
	return history
}

func TestSampleOmitsRoundsThatExpiredUnderAnEarlierRetention(t *testing.T) {
	history := newRaisedRetentionHistory()
	result := runAudit(t, history, Options{SampleSize: 9}, history.StartServer(t, nil))
	result.requireRounds(t, 7, 8, 9)
	testutil.RequireEqual(t, "expired count", result.ExpiredCount, 0)
}

func TestExportKeepsItsHeadBesideModelsThatExpiredUnderAnEarlierRetention(t *testing.T) {
	history := newRaisedRetentionHistory()
	handler, expiredPaths := history.NewHandler(nil), map[string]bool{}
	for _, summary := range history.Summaries[:5] {
		for _, hash := range listModelHashes(summary.Model) {
			expiredPaths[httpapi.FormatModelPath(hash)] = true
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var round uint64
		if _, err := fmt.Sscanf(request.URL.Path, "/v1/blobs/%d/", &round); err == nil && round < 7 {
			select { // The request for the base model fails first.
			case <-request.Context().Done():
			case <-time.After(50 * time.Millisecond):
			}
		} else if expiredPaths[request.URL.Path] {
			httpserver.WriteError(writer, protocol.Errorf(protocol.CodeExpired, "model has expired"))
			return
		} else if request.URL.Path == httpapi.PathHead {
			history.AppendRound(testhistory.Round{IsEmpty: true}) // Each sync finds a new head.
		}
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	lightClient, directory := openClient(t, history, client.Options{Mirrors: []string{server.URL}}), t.TempDir()
	defer lightClient.Close()
	testutil.RequireValue(Export(t.Context(), lightClient, directory, addTestClock(Options{})))
	result := runAudit(t, history, Options{IsArchive: true}, directory)
	testutil.RequireNoError(t, result.err)
	testutil.RequireEqual(t, "expired count", result.ExpiredCount, 6)
}

func TestRetriesOfFollowAreNotCountedTwice(t *testing.T) {
	history := newHistory(4)
	path := httpapi.FormatModelPath(history.Summaries[2].Model.Model)
	var counts []Counts
	for _, failureCount := range []int32{0, 3} {
		var requestCount atomic.Int32
		lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, func(requested string, body []byte) []byte {
			if requested == path && requestCount.Add(1) <= failureCount {
				return nil
			}
			return body
		})}})
		counts = append(counts, testutil.RequireValue(Follow(t.Context(), lightClient, Options{LastRound: 4})).Counts)
		testutil.RequireNoError(t, lightClient.Close())
	}
	testutil.RequireEqual(t, "blob count after retries", counts[1].BlobCount, counts[0].BlobCount)
	testutil.RequireEqual(t, "blob bytes after retries", counts[1].BlobBytes, counts[0].BlobBytes)
}
