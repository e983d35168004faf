package audit

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// editArchiveIndex changes the index of the archive in directory, and gives it a valid checksum or none.
func editArchiveIndex(t *testing.T, directory string, hasChecksum bool, edit func(*archiveIndex)) {
	t.Helper()
	path := filepath.Join(directory, archiveIndexPath)
	var index archiveIndex
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(os.ReadFile(path)), &index))
	edit(&index)
	if index.Checksum = (protocol.Hash{}); hasChecksum {
		index.Checksum = index.computeChecksum()
	}
	testutil.RequireNoError(t, os.WriteFile(path, testutil.RequireValue(json.Marshal(&index)), 0o600))
}

func TestArchivePassesExactlyForTheRangesThatItHolds(t *testing.T) {
	history := newHistory(7)
	getTime := func(round uint64) time.Time { return history.Summaries[round-1].Time.ToTime() }
	directory := createArchive(t, history, Options{FirstRound: 2, LastRound: 6})
	editArchiveIndex(t, directory, true, func(index *archiveIndex) { index.Summaries = indexSet{{1, 3}, {4, 6}} }) // Rounds 2, 3, 5 and 6.
	for first := uint64(1); first <= 6; first++ {
		for last := first; last <= 7; last++ {
			startTime, endTime := getTime(first), getTime(last).Add(time.Millisecond)
			for _, options := range []Options{
				{FirstRound: first, LastRound: last}, {StartTime: startTime, EndTime: endTime}, {FirstRound: first, EndTime: endTime},
				{StartTime: startTime, LastRound: last, SampleSize: 2},
			} {
				options.IsArchive = true
				switch result := runAudit(t, history, options, directory); {
				case first < 2 || last > 6 || first <= 4 && last >= 4:
					result.requireClass(t, client.ErrUnavailable)
				case first == last:
					result.requireRounds(t, first)
				default:
					result.requireRounds(t, first, last)
				}
			}
		}
	}
	runAudit(t, history, Options{IsArchive: true, StartTime: getTime(5)}, directory).requireRounds(t, 5, 6)
	runAudit(t, history, Options{IsArchive: true, StartTime: getTime(3)}, directory).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, Options{IsArchive: true, EndTime: getTime(3)}, directory).requireClass(t, client.ErrUnavailable)
	editArchiveIndex(t, directory, true, func(index *archiveIndex) { index.Summaries = nil })
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrUnavailable)
}

func TestRangeThatEndsInTheFutureIsUnavailable(t *testing.T) {
	history, directory := newHistory(2), t.TempDir()
	url, options := history.StartServer(t, nil), Options{EndTime: history.Summaries[1].Time.ToTime().Add(15 * time.Second)}
	runAudit(t, history, options, url).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, Options{EndTime: options.EndTime, LastRound: 2}, url).requireRounds(t, 1, 2)
	runAudit(t, history, Options{LastRound: 3, SampleSize: 1}, url).requireClass(t, client.ErrUnavailable)
	auditResult{err: exportArchive(t, history, directory, options, nil)}.requireClass(t, client.ErrUnavailable)
	history.AppendRounds(2)
	testutil.RequireNoError(t, exportArchive(t, history, directory, options, nil))
	runAudit(t, history, Options{IsArchive: true, EndTime: options.EndTime}, directory).requireRounds(t, 1, 2, 3)
}

func newExpiringHistory(roundCount int) *testhistory.History {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(roundCount)
	return history
}

func TestFailedExportOfExpiredRoundsIsNoArchive(t *testing.T) {
	history, directory := newExpiringHistory(4), t.TempDir()
	history.AppendNext()
	auditResult{err: exportArchive(t, history, directory, Options{FirstRound: 1}, nil)}.requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrUnavailable)

	// Releases 0.1 and 0.2 left an index after this failure.
	testutil.RequireNoError(t, exportArchive(t, history, directory, Options{FirstRound: 3}, nil))
	editArchiveIndex(t, directory, true, func(index *archiveIndex) { index.Summaries = indexSet{{0, 4}} })
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{IsArchive: true, SampleSize: 1}, directory).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{IsArchive: true, IsLedgerOnly: true}, directory).requireRounds(t, 1, 2, 3, 4)
	runAudit(t, history, Options{IsArchive: true, FirstRound: 3}, directory).requireRounds(t, 3, 4)
	editArchiveIndex(t, directory, false, func(*archiveIndex) {})
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrUnavailable)
}

func TestSampleOfARangeWithExpiredRoundsFails(t *testing.T) {
	history := newExpiringHistory(4)
	url := history.StartServer(t, nil)
	runAudit(t, history, Options{SampleSize: 1, FirstRound: 2}, url).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{SampleSize: 1, LastRound: 2}, url).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{SampleSize: 2, FirstRound: 3}, url).requireRounds(t, 3, 4)
}

func TestFollowFailsOnceItIsTooLateForARound(t *testing.T) {
	for _, options := range []Options{{}, {FirstRound: 3}, {StateDirectory: t.TempDir()}} {
		history := newExpiringHistory(4)
		options.OnRound = func(round RoundReport) {
			if round.Round == 4 {
				history.AppendRounds(3)
			}
		}
		lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}, StateDirectory: options.StateDirectory})
		report, err := Follow(t.Context(), lightClient, options)
		testutil.RequireNoError(t, lightClient.Close())
		auditResult{err: err}.requireClass(t, client.ErrExpired)
		testutil.RequireEqual(t, "verified rounds", report.RoundCount-report.ExpiredCount, 4)
	}
}
