package audit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestRunSelectsRanges(t *testing.T) {
	history := newEventfulHistory()
	url := history.StartServer(t, nil)
	getTime := func(index int) time.Time { return history.Summaries[index].Time.ToTime() }
	runAudit(t, history, Options{FirstRound: 3, LastRound: 5}, url).requireRounds(t, 3, 4, 6)
	runAudit(t, history, Options{FirstRound: 11}, url).requireRounds(t, 11, 12)
	runAudit(t, history, Options{LastRound: 2}, url).requireRounds(t, 1, 2)
	runAudit(t, history, Options{StartTime: getTime(1), EndTime: getTime(3)}, url).requireRounds(t, 2, 3)
	runAudit(t, history, Options{StartTime: getTime(1), FirstRound: 10}, url).requireRounds(t, 10, 11, 12)
	for _, options := range []Options{{FirstRound: 13}, {FirstRound: 12, LastRound: 13}, {StartTime: getTime(10).Add(time.Millisecond)}} {
		runAudit(t, history, options, url).requireClass(t, client.ErrUnavailable)
	}
}

func TestRunRefusesInvalidOptions(t *testing.T) {
	history := newHistory(0)
	now := time.Now()
	for _, options := range []Options{
		{FirstRound: 3, LastRound: 2}, {StartTime: now, EndTime: now}, {SampleSize: -1}, {IsArchive: true, StateDirectory: t.TempDir()},
	} {
		if err := runAudit(t, history, options, history.StartServer(t, nil)).err; !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("error for options %+v is %v, expected %v", options, err, ErrInvalidOptions)
		}
	}
}

func TestSampleIsRandomAndRepeatable(t *testing.T) {
	history := newHistory(20)
	url := history.StartServer(t, nil)
	first, second := runAudit(t, history, Options{SampleSize: 4, FirstRound: 3}, url), runAudit(t, history, Options{SampleSize: 4, FirstRound: 3}, url)
	if sample := first.listRoundNumbers(); first.err != nil || len(sample) != 4 || sample[0] < 3 || first.SampleSeed == second.SampleSeed {
		t.Fatalf("sample is %v with error %v and seeds %d and %d, expected 4 rounds from 3 and distinct seeds", sample, first.err, first.SampleSeed, second.SampleSeed)
	}
	runAudit(t, history, Options{SampleSize: 4, FirstRound: 3, SampleSeed: first.SampleSeed}, url).requireRounds(t, first.listRoundNumbers()...)
	if a, b := runAudit(t, history, Options{SampleSize: 4, SampleSeed: 1}, url), runAudit(t, history, Options{SampleSize: 4, SampleSeed: 2}, url); slices.Equal(a.listRoundNumbers(), b.listRoundNumbers()) {
		t.Errorf("seeds 1 and 2 both draw rounds %v, expected different samples", a.listRoundNumbers())
	}
}

// The first page ends with a summary whose block also records a skipped round.
func TestRunCrossesSummaryPages(t *testing.T) {
	config := testchain.NewConfig(2)
	config.Parameters.ReplayWindow = 3
	history := testhistory.New(testchain.Options{UnitCount: 2, Config: config})
	for range summariesPerPage - 1 {
		history.AppendRound(testhistory.Round{UpdateCount: 1})
	}
	history.AppendRound(testhistory.Round{PublicationDelay: 5000})
	history.AppendRounds(8)
	options := Options{FirstRound: summariesPerPage - 1, LastRound: summariesPerPage + 2}
	runAudit(t, history, options, history.StartServer(t, nil)).requireRounds(t, 255, 256, 257, 258)
	for _, position := range []int{50, len(history.GetResponse("/v1/summaries/0/256")) - 50} {
		runAudit(t, history, options, history.StartServer(t, flipByteOfPath("/v1/summaries/0/256", position))).requireClass(t, client.ErrVerification)
	}
	if paths := listRequestedPaths(t, history, Options{FirstRound: 200, LastRound: 200}); len(paths) > 30 {
		t.Errorf("audit of one round requested %d paths, expected at most 30: %v", len(paths), paths)
	}
}

func TestStateDirectoryAuditsSinceStoredCheckpoint(t *testing.T) {
	history := newHistory(2)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir()}
	syncState := func() {
		lightClient := openClient(t, history, client.Options{Mirrors: []string{url}, StateDirectory: options.StateDirectory})
		defer lightClient.Close()
		if _, err := lightClient.Sync(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	syncState()
	history.AppendRounds(2)
	runAudit(t, history, options, url).requireRounds(t, 3, 4)
	runAudit(t, history, options, url).requireRounds(t)

	// Neither a sync nor a ledger-only audit lets a full audit omit a round.
	history.AppendRounds(1)
	syncState()
	history.AppendRounds(1)
	runAudit(t, history, Options{StateDirectory: options.StateDirectory, IsLedgerOnly: true}, url).requireRounds(t, 5, 6)
	runAudit(t, history, options, url).requireRounds(t, 5, 6)

	runAudit(t, history, Options{StateDirectory: options.StateDirectory, LastRound: 4}, url).requireRounds(t, 1, 2)
	runAudit(t, history, Options{StateDirectory: options.StateDirectory, FirstRound: 4, LastRound: 4}, url).requireRounds(t, 4)
}

func TestInterruptedAuditResumes(t *testing.T) {
	history := newHistory(6)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir()}
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blobs/4/"))).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, options, history.StartServer(t, testhistory.FlipByte("/v1/blobs/4/", 5))).requireClass(t, client.ErrVerification)
	runAudit(t, history, options, url).requireRounds(t, 4, 5, 6)
}

func TestInterruptedSampleResumes(t *testing.T) {
	history := newHistory(8)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir(), SampleSize: 3}
	interrupted := runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blobs/")))
	resumed, next := runAudit(t, history, options, url), runAudit(t, history, options, url)
	if interrupted.err == nil || resumed.err != nil || resumed.SampleSeed != interrupted.SampleSeed || next.SampleSeed == resumed.SampleSeed {
		t.Errorf("seeds are %d, %d and %d with errors %v and %v, expected only the first two to be equal",
			interrupted.SampleSeed, resumed.SampleSeed, next.SampleSeed, interrupted.err, resumed.err)
	}
}

func TestUnknownProgressVersionIsRefused(t *testing.T) {
	history := newHistory(1)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir()}
	runAudit(t, history, options, url).requireRounds(t, 1)
	if err := os.WriteFile(filepath.Join(options.StateDirectory, progressFileName), []byte(`{"version":2,"ledger":7}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := runAudit(t, history, options, url).err; err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error is %v, expected one that names format version 2", err)
	}
}
