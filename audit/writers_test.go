package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func hashFiles(t *testing.T, directory string) map[string]protocol.Hash {
	hashes := map[string]protocol.Hash{}
	for _, path := range listFiles(t, directory) {
		hashes[path] = protocol.HashBytes(testutil.RequireValue(os.ReadFile(path)))
	}
	return hashes
}

func TestForkLeavesAContinuousArchiveUnchanged(t *testing.T) {
	buildHistory := func(emptyBlockCount, roundCount int) *testhistory.History {
		history := newHistory(1)
		for range emptyBlockCount {
			history.AppendNext()
		}
		history.AppendRound(testhistory.Round{UpdateCount: 6})
		history.AppendNext(history.SignDepotReplacement(1, "replacement"))
		history.AppendRounds(roundCount)
		return history
	}
	history, fork, directory := buildHistory(0, 1), buildHistory(1, 3), newArchiveDirectory(t)
	appendToArchive(t, history, directory, Options{LastRound: 3}).requireRounds(t, 1, 2, 3)
	expected := hashFiles(t, directory.Path)
	err := appendToArchive(t, fork, directory, Options{LastRound: 5}).err
	testutil.RequireEqual(t, "files", hashFiles(t, directory.Path), expected)
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	if !isConflict {
		t.Fatalf("error is %v, expected a conflict", err)
	}
	testutil.RequireEqual(t, "has faulty keys", len(testutil.RequireValue(conflict.Evidence.Verify(history.Network))) > 0, true)
}

func TestNewArchiveOmitsNoRetainedRound(t *testing.T) {
	history := newExpiringHistory(3)
	for range 2 {
		history.AppendRound(testhistory.Round{UpdateCount: 1})
	}
	appendToArchive(t, history, newArchiveDirectory(t), Options{LastRound: 5}).requireRounds(t, 2, 3, 4, 5)

	// Round 4 expires, so no continuous archive can hold both round 3 and round 5.
	history.AppendRound(testhistory.Round{UpdateCount: 1})
	directory := newArchiveDirectory(t)
	result := appendToArchive(t, history, directory, Options{LastRound: 6})
	if result.requireClass(t, client.ErrExpired); len(result.rounds) > 0 || !strings.Contains(result.err.Error(), "start this archive at round 5") {
		t.Fatalf("archived rounds are %v with error %v, expected none, and round 5 as the possible start", result.listRoundNumbers(), result.err)
	}
	appendToArchive(t, history, directory, Options{FirstRound: 5, LastRound: 6}).requireRounds(t, 5, 6)
	runAudit(t, history, Options{IsArchive: true, FirstRound: 2, LastRound: 3}, createArchive(t, history, Options{})).requireRounds(t, 2, 3)

	// Expired void rounds before every retained round are no obstacle.
	history = newExpiringHistory(0)
	for range 4 {
		history.AppendRound(testhistory.Round{UpdateCount: 1})
	}
	history.AppendRounds(1)
	appendToArchive(t, history, newArchiveDirectory(t), Options{LastRound: 5}).requireRounds(t, 3, 4, 5)
}

func TestSecondWriterOfADirectoryIsRefused(t *testing.T) {
	history := newHistory(4)
	for _, isFirstContinuous := range []bool{false, true} {
		directory := newArchiveDirectory(t)
		options := Options{FirstRound: 1, LastRound: 2, OnPlan: func(Plan) {
			for _, err := range []error{
				exportArchive(t, history, directory.Path, Options{FirstRound: 3}, nil), appendToArchive(t, history, directory, Options{FirstRound: 3, LastRound: 4}).err,
			} {
				if err == nil || !strings.Contains(err.Error(), "lock archive") {
					t.Errorf("error of a second writer is %v, expected one of the lock", err)
				}
			}
		}}
		if isFirstContinuous {
			testutil.RequireNoError(t, appendToArchive(t, history, directory, options).err)
		} else {
			testutil.RequireNoError(t, exportArchive(t, history, directory.Path, options, nil))
		}
		runAudit(t, history, Options{IsArchive: true}, directory.Path).requireRounds(t, 1, 2)
	}
}

func TestHeadOfAnInterruptedExportHidesNoContinuousArchive(t *testing.T) {
	history, directory := newHistory(2), newArchiveDirectory(t)
	testutil.RequireNoError(t, exportArchive(t, history, directory.Path, Options{}, nil))
	testutil.RequireNoError(t, os.Remove(directory.GetFilePath(archiveIndexPath)))
	appendToArchive(t, history, directory, Options{LastRound: 2}).requireRounds(t, 1, 2)
	runAudit(t, history, Options{IsArchive: true}, directory.Path).requireRounds(t, 1, 2)
}

func TestWholeLedgerExportOutlastsExpiry(t *testing.T) {
	// A round finishes at the first request for a block, or for a blob.
	for _, prefix := range []string{"/v1/blocks/", "/v1/blobs/"} {
		history, directory := newExpiringHistory(4), t.TempDir()
		var once sync.Once
		handler := history.NewHandler(nil)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, prefix) {
				once.Do(func() { history.AppendRounds(1) })
			}
			handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		lightClient := openClient(t, history, client.Options{Mirrors: []string{server.URL}})
		_, err := Export(t.Context(), lightClient, directory, Options{})
		testutil.RequireNoError(t, errors.Join(err, lightClient.Close()))
		result := runAudit(t, history, Options{IsArchive: true}, directory)
		testutil.RequireNoError(t, result.err)
		testutil.RequireEqual(t, "verified rounds", result.RoundCount-result.ExpiredCount, 2)
	}
}

func TestContinuousArchiveFollowsRedirectsOfItsFiles(t *testing.T) {
	history, directory := newHistory(2), newArchiveDirectory(t)
	appendToArchive(t, history, directory, Options{LastRound: 2}).requireRounds(t, 1, 2)
	storageURL := startStaticServer(t, directory.Path)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains(listFiles(t, directory.Path), directory.GetFilePath(request.URL.Path)) {
			http.Redirect(writer, request, storageURL+request.URL.Path, http.StatusFound)
		} else {
			http.NotFound(writer, request)
		}
	}))
	defer server.Close()
	runAudit(t, history, Options{IsArchive: true}, server.URL).requireRounds(t, 1, 2)
}

func TestFullAuditNeedsTheBaseModelOfEveryRetainedRound(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{ModelRounds: 1}})
	history.AppendRounds(5)
	path := httpapi.FormatModelPath(history.Summaries[1].Model.Model)
	runAudit(t, history, Options{}, history.StartServer(t, testhistory.FlipByte(path, 90))).requireClass(t, client.ErrVerification)
	runAudit(t, history, Options{LastRound: 2}, history.StartServer(t, testhistory.FlipByte(path, 90))).requireClass(t, client.ErrVerification)
	runAudit(t, history, Options{}, history.StartServer(t, testhistory.OmitPaths(path))).requireClass(t, client.ErrUnavailable)

	// A faulty source does not change the result for a model that the others have deleted.
	runAudit(t, history, Options{LastRound: 2}, history.StartServer(t, testhistory.FlipByte(path, 90)), history.StartServer(t, testhistory.OmitPaths(path))).requireRounds(t, 1, 2)
}
