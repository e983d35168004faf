package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestProgressCountsOnlyForItsLevel(t *testing.T) {
	history := newHistory(3)
	url, partialURL := history.StartServer(t, nil), history.StartServer(t, testhistory.OmitPaths(httpapi.FormatModelPath(history.Summaries[1].Model.Model)))
	full := Options{StateDirectory: t.TempDir()}
	partial := Options{StateDirectory: full.StateDirectory, SkipsModelDownloads: true}
	runAudit(t, history, partial, partialURL).requireRounds(t, 1, 2, 3)
	runAudit(t, history, partial, partialURL).requireRounds(t)
	runAudit(t, history, full, partialURL).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, Options{StateDirectory: full.StateDirectory, LastRound: 3}, partialURL).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, full, url).requireRounds(t, 2, 3)
	runAudit(t, history, full, url).requireRounds(t)
}

// Release 0.3 did not record whether it had read the model files.
func TestEarlierProgressFileCountsWithoutItsModelFiles(t *testing.T) {
	history, options := newExpiringHistory(2), Options{StateDirectory: t.TempDir()}
	url := history.StartServer(t, nil)
	runAudit(t, history, options, url).requireRounds(t, 1, 2)
	record := fmt.Sprintf(`{"version":1,"network_id":"%s","first_index":0,"ledger":[{"start":0,"end":2}],"content":[{"start":0,"end":2}],"expired":null,"sample_seed":"0"}`, history.Network.ID)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(options.StateDirectory, progressFileName), []byte(record), 0o600))
	history.AppendRounds(1)
	runAudit(t, history, Options{StateDirectory: options.StateDirectory, SkipsModelDownloads: true}, url).requireRounds(t, 3)
	// Round 1 has expired since, and round 2 expires during the audit. Their blobs and models were verified.
	options.FirstRound, options.OnPlan = 1, func(Plan) { history.AppendRounds(1) }
	runAudit(t, history, options, url).requireRounds(t, 2, 3)
	options.OnPlan = nil
	runAudit(t, history, options, url).requireRounds(t, 4)
}

func TestRoundThatExpiresAfterAFailedFirstAuditIsMissed(t *testing.T) {
	history, options := newExpiringHistory(4), Options{StateDirectory: t.TempDir()}
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blobs/"))).requireClass(t, client.ErrUnavailable)
	history.AppendRounds(1)
	url := history.StartServer(t, nil)
	runAudit(t, history, options, url).requireClass(t, client.ErrExpired)
	runAudit(t, history, options, url).requireRounds(t)
}

func TestChangedProgressFileIsRefused(t *testing.T) {
	history, options := newHistory(5), Options{StateDirectory: t.TempDir(), LastRound: 2}
	url, path := history.StartServer(t, nil), filepath.Join(options.StateDirectory, progressFileName)
	runAudit(t, history, options, url).requireRounds(t, 1, 2)
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.RequireValue(os.ReadFile(path)), []byte(`"end":2`), []byte(`"end":3`)), 0o600))
	options.LastRound = 5
	if err := runAudit(t, history, options, url).err; err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("error is %v, expected one of the checksum", err)
	}
}

func TestKilledFirstAuditMissesNoEarlierRound(t *testing.T) {
	history, options := newExpiringHistory(4), Options{StateDirectory: t.TempDir()}
	url, killedDirectory := history.StartServer(t, nil), t.TempDir()
	options.OnPlan = func(Plan) { testutil.RequireNoError(t, os.CopyFS(killedDirectory, os.DirFS(options.StateDirectory))) }
	runAudit(t, history, options, url).requireRounds(t, 1, 2, 3, 4)
	lateDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(lateDirectory, os.DirFS(killedDirectory)))
	runAudit(t, history, Options{StateDirectory: killedDirectory}, url).requireRounds(t, 1, 2, 3, 4)
	history.AppendRounds(3)
	runAudit(t, history, Options{StateDirectory: lateDirectory}, url).requireClass(t, client.ErrExpired)
}

func TestRoundThatExpiresDuringTheFirstReplayIsNotMissed(t *testing.T) {
	history := newExpiringHistory(4)
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}})
	defer lightClient.Close()
	var once sync.Once
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	report, err := Follow(ctx, lightClient, Options{OnPlan: func(Plan) { once.Do(func() { history.AppendRounds(1) }) }, OnRound: func(round RoundReport) {
		if round.Round == 5 {
			cancel()
		}
	}})
	if !errors.Is(err, context.Canceled) || report.RoundCount != 5 || report.ExpiredCount != 3 {
		t.Errorf("report is %+v with error %v, expected 5 rounds of which 3 expired, and the interruption", report.Counts, err)
	}
}

func TestRoundThatExpiresWithoutItsModelFilesCheckedIsMissed(t *testing.T) {
	history, full := newExpiringHistory(2), Options{StateDirectory: t.TempDir()}
	url := history.StartServer(t, nil)
	runAudit(t, history, Options{StateDirectory: full.StateDirectory, SkipsModelDownloads: true}, url).requireRounds(t, 1, 2)
	history.AppendRounds(1)
	runAudit(t, history, full, url).requireClass(t, client.ErrExpired)
	runAudit(t, history, full, url).requireRounds(t)
	full.FirstRound = 1
	runAudit(t, history, full, url).requireClass(t, client.ErrExpired)
}
