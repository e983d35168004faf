//go:build external

package differential

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func openReader(t *testing.T, history *testhistory.History, location string) *client.Client {
	reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{location}}))
	t.Cleanup(func() { reader.Close() })
	return reader
}

func runPythonAuditor(t *testing.T, history *testhistory.History, flags ...string) (string, error) {
	return runPython(nil, append([]string{"-m", "fedledger_audit", "--genesis", writeGenesis(t, history)}, flags...)...)
}

// serveDirectory returns the URL of directory, and the set of the paths of its requested files.
func serveDirectory(t *testing.T, directory string) (string, *sync.Map) {
	var paths sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := os.Stat(filepath.Join(directory, request.URL.Path)); err == nil {
			paths.Store(request.URL.Path, true)
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, &paths
}

func TestExternalAuditorsReadTheSameFilesOfAnArchive(t *testing.T) {
	for seed := range uint64(protocol.LatestVersion) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := buildRandomHistory(seed)
			url, summaries := history.StartServer(t, nil), history.Summaries
			earlyRange := audit.Options{IsLedgerOnly: true, FirstRound: summaries[20].Round, LastRound: summaries[50].Round}
			for index, options := range []audit.Options{
				earlyRange, {IsLedgerOnly: true, LastRound: summaries[30].Round}, {FirstRound: summaries[len(summaries)-2].Round, LastRound: summaries[len(summaries)-1].Round},
				earlyRange, {}, {IsLedgerOnly: true, SampleSize: 8, SampleSeed: 1},
			} {
				directory, writeArchive := t.TempDir(), audit.Export
				if index < 3 {
					writeArchive = audit.FollowExport
				}
				testutil.RequireValue(writeArchive(t.Context(), openReader(t, history, url), directory, options))
				goURL, goPaths := serveDirectory(t, directory)
				testutil.RequireValue(audit.Run(t.Context(), openReader(t, history, goURL), audit.Options{IsArchive: true, IsLedgerOnly: options.IsLedgerOnly}))
				pythonURL, pythonPaths := serveDirectory(t, directory)
				flags := []string{"--archive", pythonURL}
				if options.IsLedgerOnly {
					flags = append(flags, "--ledger-only")
				}
				_, err := runPythonAuditor(t, history, flags...)
				testutil.RequireNoError(t, err)
				for path := range goPaths.Range {
					if _, isRead := pythonPaths.Load(path); !isRead {
						t.Errorf("archive %d: only the Go auditor read %s", index, path)
					}
				}
			}
		})
	}
}

func TestExternalPythonAuditorReadsAnExportOfRound1(t *testing.T) {
	history, directory := testhistory.New(testchain.Options{}), t.TempDir()
	history.AppendNext()
	testutil.RequireValue(audit.Export(t.Context(), openReader(t, history, history.StartServer(t, nil)), directory, audit.Options{}))
	_, err := runPythonAuditor(t, history, "--archive", directory)
	testutil.RequireNoError(t, err)
}

func TestExternalPythonAuditorAcceptsExpiryDuringItsAudit(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(4)
	var once sync.Once
	url := history.StartServer(t, func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/v1/blocks/") {
			once.Do(func() { history.AppendRounds(1) })
		}
		return body
	})
	// A faulty source that serves invalid data for the expired blobs changes nothing.
	faulty := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("invalid")) }))
	defer faulty.Close()
	output, err := runPythonAuditor(t, history, "--store", url, "--store", faulty.URL)
	testutil.RequireNoError(t, err)
	var report struct{ Rounds []struct{ Content string } }
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	testutil.RequireEqual(t, "content", fmt.Sprint(report.Rounds), "[{expired} {expired} {expired} {verified}]")
}

func TestExternalPythonAuditorNeedsOnlyRetainedModels(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{ModelRounds: 2}})
	history.AppendRounds(1)
	history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{RollBackModel: &protocol.RollBack{
		Round: 1, Model: history.Summaries[0].Model, Schema: history.Network.Genesis.Config.Schema.HashWithoutEncodings(),
	}}}})
	history.AppendRounds(5)
	for index, isSuperseded := range map[int]bool{1: true, 2: false} {
		url := history.StartServer(t, testhistory.OmitPaths(httpapi.FormatModelPath(history.Summaries[index].Model.Model)))
		_, goErr := audit.Run(t.Context(), openReader(t, history, url), audit.Options{})
		if _, err := runPythonAuditor(t, history, "--store", url); (err == nil) != isSuperseded || (goErr == nil) != isSuperseded {
			t.Errorf("without the model of summary %d, the errors are %v in Go and %v in Python, expected success %t", index, goErr, err, isSuperseded)
		}
	}
}

func TestExternalPythonAuditorDetectsConflictingHeads(t *testing.T) {
	buildHistory := func(updateCount, laterRoundCount int) *testhistory.History {
		history := testhistory.New(testchain.Options{})
		history.AppendRound(testhistory.Round{UpdateCount: updateCount})
		history.AppendRounds(laterRoundCount)
		return history
	}
	history := buildHistory(8, 1)
	url := history.StartServer(t, nil)
	for laterRoundCount := range 3 {
		for updateCount, isFork := range map[int]bool{8: false, 7: true} {
			otherURL := buildHistory(updateCount, laterRoundCount).StartServer(t, nil)
			_, err := runPythonAuditor(t, history, "--store", url, "--store", url, "--store", url, "--store", otherURL)
			if isFork != (err != nil) || isFork && !strings.Contains(err.Error(), "conflict") {
				t.Errorf("error is %v beside a log with %d later rounds, expected conflict %t", err, laterRoundCount, isFork)
			}
		}
	}
}
