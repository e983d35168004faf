package audit

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// clockJumpHistory has rounds 1 and 2 at the true time. Then the validators' clocks jump ahead by clockLead,
// and they finish round 3, a skipped range and one more round.
type clockJumpHistory struct {
	*testhistory.History
	// trueTime is in Unix milliseconds.
	trueTime atomic.Int64
}

const clockLead protocol.Milliseconds = 3_600_000

func newClockJumpHistory() *clockJumpHistory {
	h := &clockJumpHistory{History: newHistory(2)}
	h.AppendRound(testhistory.Round{PublicationDelay: clockLead})
	h.AppendRounds(1)
	h.trueTime.Store(int64(h.getLastSummary().Time.Add(-clockLead)))
	return h
}

func (h *clockJumpHistory) getLastSummary() *protocol.Summary {
	return &h.Summaries[len(h.Summaries)-1]
}

func (h *clockJumpHistory) getTrueTime() time.Time { return time.UnixMilli(h.trueTime.Load()) }

// appendCorrectedRounds commits the time offset, unless the ledger has it, and count rounds.
func (h *clockJumpHistory) appendCorrectedRounds(count int) {
	for range count {
		var round testhistory.Round
		if h.getLastSummary().TimeOffset == 0 {
			round.Proposals = []protocol.Action{{SetTimeOffset: &protocol.SetTimeOffset{Offset: clockLead}}}
		}
		summary := h.AppendRound(round)
		h.trueTime.Store(int64(summary.GetWallTime()))
	}
}

// appendUntilRound runs a writer until it returns, or else interrupts it after lastRound.
func (h *clockJumpHistory) appendUntilRound(t *testing.T, directory *archive.Directory, options Options, lastRound uint64) error {
	ctx, cancel := notify.WithActiveTimeout(t.Context(), 30*time.Second)
	defer cancel()
	lightClient := openClient(t, h.History, client.Options{Mirrors: []string{h.StartServer(t, nil)}})
	defer lightClient.Close()
	options.getLocalTime, options.OnRound = h.getTrueTime, func(round RoundReport) {
		if round.Round == lastRound {
			cancel()
		}
	}
	_, err := FollowExport(ctx, lightClient, directory.Path, options)
	return err
}

func TestFutureBlockTimeDoesNotEndAContinuousArchive(t *testing.T) {
	history, directory := newClockJumpHistory(), newArchiveDirectory(t)
	options := Options{StartTime: testchain.StartTime.ToTime(), EndTime: history.getTrueTime().Add(25 * time.Second)}
	if err := history.appendUntilRound(t, directory, options, history.getLastSummary().Round); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected the writer to run until its interruption", err)
	}
	// The check fails while the writer is behind, also once the true time has passed the wrong one.
	history.appendCorrectedRounds(4)
	check := options
	check.IsArchive = true
	for _, getLocalTime := range []func() time.Time{history.getTrueTime, nil} {
		check.getLocalTime = getLocalTime
		runAudit(t, history.History, check, directory.Path).requireClass(t, client.ErrUnavailable)
	}
	testutil.RequireNoError(t, history.appendUntilRound(t, directory, options, 0))
	expected := runAudit(t, history.History, options, history.StartServer(t, nil)).listRoundNumbers()
	testutil.RequireEqual(t, "round count", len(expected), 7)
	runAudit(t, history.History, check, directory.Path).requireRounds(t, expected...)
}

// Release 0.3 recorded no time of the writer, like one whose own clock is ahead.
func TestArchivedHeadInTheFutureEndsNoRange(t *testing.T) {
	history, directory := newClockJumpHistory(), newArchiveDirectory(t)
	testutil.RequireNoError(t, appendToArchive(t, history.History, directory, Options{LastRound: 3}).err)
	history.appendCorrectedRounds(3)
	check := Options{IsArchive: true, EndTime: history.getTrueTime(), getLocalTime: history.getTrueTime}
	runAudit(t, history.History, check, directory.Path).requireClass(t, client.ErrUnavailable)
}

func TestNextRoundWithAWrongTimeEndsNoRange(t *testing.T) {
	history, directory := newClockJumpHistory(), newArchiveDirectory(t)
	history.appendCorrectedRounds(3)
	testutil.RequireNoError(t, appendToArchive(t, history.History, directory, Options{LastRound: 2}).err)
	for _, path := range []string{directory.Path, createArchive(t, history.History, Options{LastRound: 2})} {
		runAudit(t, history.History, Options{IsArchive: true, EndTime: history.getTrueTime()}, path).requireClass(t, client.ErrUnavailable)
		runAudit(t, history.History, Options{IsArchive: true, EndTime: history.Summaries[1].Time.Add(1).ToTime()}, path).requireRounds(t, 1, 2)
	}
}

func TestFutureBlockTimeEndsNoRangeAtTheDepots(t *testing.T) {
	history := newClockJumpHistory()
	url, options := history.StartServer(t, nil), Options{EndTime: history.getTrueTime(), getLocalTime: history.getTrueTime}
	runAudit(t, history.History, options, url).requireRounds(t, 1, 2)
	options.EndTime = options.EndTime.Add(time.Minute)
	runAudit(t, history.History, options, url).requireClass(t, client.ErrUnavailable)
}

func TestArchiveThatEndsDuringWrongClocksPassesItsCheck(t *testing.T) {
	history, directory := newClockJumpHistory(), newArchiveDirectory(t)
	options := Options{EndTime: history.getTrueTime().Add(5 * time.Second)}
	testutil.RequireEqual(t, "interruption", errors.Is(history.appendUntilRound(t, directory, options, history.getLastSummary().Round), context.Canceled), true)
	history.AppendRounds(1)
	history.trueTime.Add(10_000)
	testutil.RequireNoError(t, history.appendUntilRound(t, directory, options, 0))
	options.IsArchive, options.getLocalTime = true, history.getTrueTime
	runAudit(t, history.History, options, directory.Path).requireRounds(t, 1, 2)
}

func TestWriterThatWrongClocksStartedEarlyContinues(t *testing.T) {
	for _, correctedCount := range []int{2, 5} { // The restart precedes or follows the start time.
		history, directory := newClockJumpHistory(), newArchiveDirectory(t)
		options := Options{StartTime: history.getTrueTime().Add(35 * time.Second), LastRound: history.getLastSummary().Round}
		testutil.RequireNoError(t, history.appendUntilRound(t, directory, options, 0))
		history.appendCorrectedRounds(correctedCount)
		options.LastRound = history.getLastSummary().Round
		testutil.RequireNoError(t, history.appendUntilRound(t, directory, options, 0))
		testutil.RequireEqual(t, "archived rounds", len(runAudit(t, history.History, Options{IsArchive: true}, directory.Path).rounds), 3+correctedCount)
	}
}

func TestExportDuringWrongClocksEndsNoLaterRange(t *testing.T) {
	history := newClockJumpHistory()
	exportTime := history.getTrueTime()
	directory := createArchive(t, history.History, Options{getLocalTime: history.getTrueTime})
	runAudit(t, history.History, Options{IsArchive: true, EndTime: exportTime}, directory).requireRounds(t, 1, 2)
	runAudit(t, history.History, Options{IsArchive: true, EndTime: exportTime.Add(time.Minute)}, directory).requireClass(t, client.ErrUnavailable)
	path := filepath.Join(directory, archiveIndexPath)
	damaged := strings.Replace(string(testutil.RequireValue(os.ReadFile(path))), `"writer_time_ms":1`, `"writer_time_ms":2`, 1)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(damaged), 0o600))
	runAudit(t, history.History, Options{IsArchive: true}, directory).requireClass(t, client.ErrVerification)
}

// serveArchive serves directory, and answers the request for a missing file with handleMissing.
func serveArchive(t *testing.T, directory string, handleMissing http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if data, err := os.ReadFile(filepath.Join(directory, request.URL.Path)); err == nil {
			_, _ = writer.Write(data)
		} else {
			handleMissing(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func createArchivesDuringWrongClocks(t *testing.T, history *clockJumpHistory) []string {
	directory := newArchiveDirectory(t)
	testutil.RequireNoError(t, history.appendUntilRound(t, directory, Options{LastRound: history.getLastSummary().Round}, 0))
	return []string{directory.Path, createArchive(t, history.History, Options{getLocalTime: history.getTrueTime})}
}

func TestNoMissingFileMakesAnArchiveFromWrongClocksPassALaterRange(t *testing.T) {
	history := newClockJumpHistory()
	check := Options{IsArchive: true, EndTime: history.getTrueTime().Add(time.Minute)}
	for _, directory := range createArchivesDuringWrongClocks(t, history) {
		for _, path := range listFiles(t, directory) {
			testutil.RequireNoError(t, os.Rename(path, path+".moved"))
			if runAudit(t, history.History, check, directory).err == nil {
				t.Errorf("the audit passed without %s", path)
			}
			testutil.RequireNoError(t, os.Rename(path+".moved", path))
		}
	}
}

func TestArchivePassesOnAServerWithAFallbackPage(t *testing.T) {
	history := newClockJumpHistory()
	history.appendCorrectedRounds(2)
	for _, directory := range createArchivesDuringWrongClocks(t, history) {
		url := serveArchive(t, directory, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "<!DOCTYPE html><p>Archive")
		})
		testutil.RequireNoError(t, runAudit(t, history.History, Options{IsArchive: true}, url).err)
		url = serveArchive(t, directory, http.RedirectHandler(url+"/index.html", http.StatusFound).ServeHTTP)
		testutil.RequireNoError(t, runAudit(t, history.History, Options{IsArchive: true}, url).err)
	}
}

func TestArchiveFromWrongClocksEndsNoLaterRangeAsAMirror(t *testing.T) {
	history := newClockJumpHistory()
	check, getLaterTime := Options{IsLedgerOnly: true, EndTime: history.getTrueTime().Add(time.Minute)}, func() time.Time { return history.getLastSummary().GetWallTime().ToTime() }
	for _, directory := range createArchivesDuringWrongClocks(t, history) {
		check.IsArchive, check.getLocalTime = false, getLaterTime
		runAudit(t, history.History, check, directory).requireClass(t, client.ErrUnavailable)

		reader, copied := openClient(t, history.History, client.Options{Mirrors: []string{directory}}), t.TempDir()
		testutil.RequireValue(Export(t.Context(), reader, copied, Options{IsLedgerOnly: true, FirstRound: 1, LastRound: history.getLastSummary().Round, getLocalTime: getLaterTime}))
		testutil.RequireNoError(t, reader.Close())
		check.IsArchive = true
		runAudit(t, history.History, check, copied).requireClass(t, client.ErrUnavailable)
	}
}

func TestWriterTimeBelongsToTheMirrorOfTheHead(t *testing.T) {
	history := newClockJumpHistory()
	site := createArchive(t, history.History, Options{getLocalTime: history.getTrueTime})
	headTime := history.getLastSummary().GetWallTime().ToTime()
	check := Options{IsLedgerOnly: true, EndTime: history.getTrueTime().Add(15 * time.Second), getLocalTime: func() time.Time { return headTime }}
	handler := history.NewHandler(nil)
	failingSite := serveArchive(t, t.TempDir(), func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == archiveIndexPath {
			writer.WriteHeader(http.StatusBadRequest)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
	runAudit(t, history.History, check, failingSite).requireClass(t, client.ErrUnavailable)
	runAudit(t, history.History, check, t.TempDir(), site).requireClass(t, client.ErrUnavailable)
	history.appendCorrectedRounds(4)
	testutil.RequireNoError(t, runAudit(t, history.History, check, site, history.StartServer(t, nil)).err)
}

func TestUnusableIndexOfOneMirrorDoesNotFailAnAuditBesideAnother(t *testing.T) {
	history := newClockJumpHistory()
	site := createArchive(t, history.History, Options{getLocalTime: history.getTrueTime})
	headTime := history.getLastSummary().GetWallTime().ToTime()
	check := Options{IsLedgerOnly: true, EndTime: history.getTrueTime().Add(15 * time.Second), getLocalTime: func() time.Time { return headTime }}
	handler := history.NewHandler(nil)
	var failingSites []string
	for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusUnauthorized} {
		failingSites = append(failingSites, serveArchive(t, t.TempDir(), func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == archiveIndexPath {
				writer.WriteHeader(status)
				_, _ = writer.Write([]byte("{}"))
			} else {
				handler.ServeHTTP(writer, request)
			}
		}))
	}
	for _, failingSite := range failingSites { // The writer's time of the other mirror counts.
		runAudit(t, history.History, check, failingSite, site).requireClass(t, client.ErrUnavailable)
	}
	history.appendCorrectedRounds(4)
	for _, failingSite := range failingSites {
		testutil.RequireNoError(t, runAudit(t, history.History, check, failingSite, history.StartServer(t, nil)).err)
		if runAudit(t, history.History, check, failingSite, site).err == nil {
			t.Error("the audit passed, expected a failure because only an older archive has an index")
		}
	}
}
