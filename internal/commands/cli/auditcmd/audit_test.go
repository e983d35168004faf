package auditcmd

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestCopiesWithDifferentHeadsShareAStateDirectory(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f := clitest.NewReaderFixture(t)
		for _, site := range []string{"first", "second"} {
			f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--first-round", "3", "--last-round", "4", "--output", site)
			f.AppendRounds(1)
		}
		for _, expectedText := range []string{"auditing 2 rounds", "an earlier audit verified 2 rounds"} {
			for _, site := range []string{"first", "second"} {
				f.RunReader(t, cmdutil.ExitSuccess, expectedText, "audit", "--archive", site, "--state", "state")
			}
		}

		// A copy still may neither shrink nor conflict with another one.
		testutil.RequireNoError(t, os.RemoveAll("second"))
		testutil.RequireNoError(t, os.CopyFS("second", os.DirFS("first")))
		f.RunReader(t, cmdutil.ExitUnavailable, "stale head", "audit", "--archive", "second", "--state", "state")
		fork := clitest.NewReaderFixture(t)
		fork.AppendRound(testhistory.Round{UpdateCount: 7})
		fork.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--first-round", "3", "--last-round", "5", "--output", "fork")
		fork.RunReader(t, cmdutil.ExitFailure, "evidence saved to", "audit", "--archive", "fork", "--state", "state")
	})
}

func TestArchiveIsComparedWithTheCheckpointOfTheNetwork(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f, fork := clitest.NewReaderFixture(t), clitest.NewReaderFixture(t)
		f.AppendRounds(1)
		f.RunReader(t, cmdutil.ExitSuccess, "", "sync", "--state", "state")
		fork.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "4", "--output", "older")
		f.AppendRounds(1)
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "6", "--output", "newer")
		fork.AppendNext()
		fork.AppendRounds(2)
		fork.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "6", "--output", "fork")
		f.RunReader(t, cmdutil.ExitSuccess, "audit passed", "audit", "--archive", "newer", "--state", "state")
		f.RunReader(t, cmdutil.ExitUnavailable, "through the depots", "audit", "--archive", "older", "--state", "state")
		f.RunReader(t, cmdutil.ExitFailure, "evidence saved to", "audit", "--archive", "fork", "--state", "state")
	})
}

func TestDepotsProveThatAnOlderArchiveBelongsToTheCheckpoint(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		network.FinishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "archive --ledger-only --output archive")
		network.FinishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "sync --state state")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --archive archive --state state")
	})
}

func TestFollowingWaitsThroughEveryOutage(t *testing.T) {
	// The outage begins before the command, or at its first request for a blob.
	for _, prefix := range []string{"/", "/v1/blobs/"} {
		for _, command := range []string{"audit", "archive --output archive"} {
			clitest.RunInVirtualTime(t, func(t *testing.T) {
				t.Chdir(t.TempDir())
				f := clitest.NewReaderFixture(t)
				var endTime atomic.Pointer[time.Time]
				handler := f.NewHandler(nil)
				url := clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if strings.HasPrefix(request.URL.Path, prefix) {
						endTime.CompareAndSwap(nil, new(time.Now().Add(8*time.Minute)))
					}
					if end := endTime.Load(); end != nil && time.Now().Before(*end) {
						http.NotFound(writer, request)
					} else {
						handler.ServeHTTP(writer, request)
					}
				}))
				f.RunReader(t, cmdutil.ExitSuccess, "warning: retrying after", append(strings.Fields(command), "--follow", "--first-round", "4", "--last-round", "4", "--store", url)...)
			})
		}
	}
}

func TestWriterWaitsForItsStartThroughSeparateFailures(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f := clitest.NewReaderFixture(t)
		last := f.Summaries[len(f.Summaries)-1]
		startTime := (last.GetWallTime() + 10*(last.GetWallTime()-f.Summaries[len(f.Summaries)-2].GetWallTime())).ToTime()
		var failsNextPage atomic.Bool
		var failureCount atomic.Int32
		url := f.StartMirror(t, func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/v1/summaries/0/") && failsNextPage.Swap(false) {
				failureCount.Add(1)
				return nil
			}
			return body
		})
		var rounds sync.WaitGroup
		defer rounds.Wait()
		rounds.Go(func() {
			for index := range 12 {
				time.Sleep(time.Minute)
				failsNextPage.Store(index == 0 || index == 7)
				f.AppendRounds(1)
			}
		})
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--ledger-only", "--since", startTime.Format(time.RFC3339),
			"--last-round", strconv.FormatUint(last.Round+12, 10), "--output", "archive", "--store", url)
		testutil.RequireEqual(t, "failure count", failureCount.Load(), 2)
	})
}

func TestFollowingEndsIfReachableSourcesLackARound(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		f.RunReader(t, cmdutil.ExitUnavailable, "no round was verified for 5m", "audit", "--follow", "--first-round", "4", "--store", f.StartMirror(t, testhistory.OmitPaths("/v1/blobs/")))
	})
}

func TestFollowingEndsIfTheOnlySourceStaysOverloaded(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		handler := f.NewHandler(nil)
		url := clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/v1/blobs/") {
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				handler.ServeHTTP(writer, request)
			}
		}))
		startTime := time.Now()
		f.RunReader(t, cmdutil.ExitUnavailable, "no round was verified for 5m", "audit", "--follow", "--first-round", "4", "--store", url)
		if duration := time.Since(startTime); duration > 11*time.Minute {
			t.Errorf("the audit ended after %s, expected about 10 minutes", duration)
		}
	})
}

func TestModelGetReadsSkippedRoundsOfAnExport(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		history := testhistory.New(testchain.Options{})
		history.AppendRound(testhistory.Round{PublicationDelay: 15_000}) // Skips rounds 2 and 3.
		history.AppendRounds(1)
		f := clitest.ServeHistory(t, history)
		for name, flags := range map[string][]string{"whole": nil, "skipped": {"--first-round", "2", "--last-round", "3"}} {
			f.RunReader(t, cmdutil.ExitSuccess, "", append([]string{"archive", "--output", name}, flags...)...)
			for _, round := range []string{"2", "3"} {
				f.RunReader(t, cmdutil.ExitSuccess, history.Summaries[0].Model.Model.String(), "model", "get", "--round", round, "--store", name, "--output", "model")
			}
		}
		f.RunReader(t, cmdutil.ExitUnavailable, "model", "archive", "--round", "2", "--output", "failed", "--store", f.StartMirror(t, testhistory.OmitPaths("/v1/models/")))
		testutil.RequireNoError(t, os.RemoveAll("skipped/v1/models")) // As release 0.3 wrote it.
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "archive --first-round 2 --last-round 3 --store skipped --output copy --genesis "+f.GenesisPath)
	})
}

func TestModelGetReportsADamagedArchiveAfterTheRetention(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f := clitest.NewReaderFixture(t)
		for _, lastRound := range []string{"4", "7", "10"} {
			f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", lastRound, "--output", "archive")
			f.AppendRounds(3)
		}
		path := filepath.Join("archive", httpapi.FormatModelPath(f.Summaries[2].Model.Model))
		testutil.RequireNoError(t, os.WriteFile(path, testhistory.FlipByte("", 90)("", testutil.RequireValue(os.ReadFile(path))), 0o600))
		f.RunReader(t, cmdutil.ExitFailure, "has hash", "model", "get", "--round", "3", "--store", "archive", "--output", "model")
		testutil.RequireNoError(t, os.Remove(path))
		f.RunReader(t, cmdutil.ExitUnavailable, "lacks its model file", "model", "get", "--round", "3", "--store", "archive", "--output", "model")
	})
}

// newForkedFixtures returns two networks that differ from round 5, in which the second has the later head.
func newForkedFixtures(t *testing.T) (original, fork *clitest.ReaderFixture) {
	original, fork = clitest.NewReaderFixture(t), clitest.NewReaderFixture(t)
	original.AppendRounds(1)
	original.AppendNext() // No range of blocks of the fork ends at this height.
	fork.AppendRound(testhistory.Round{UpdateCount: 7})
	fork.AppendRounds(1)
	return original, fork
}

func TestForkedCopyFailsWithoutTheHeaderForEvidence(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f, fork := newForkedFixtures(t)
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "5", "--output", "first")
		fork.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "6", "--output", "second")
		f.RunReader(t, cmdutil.ExitSuccess, "", "audit", "--archive", "first", "--state", "state")
		f.RunReader(t, cmdutil.ExitFailure, "compare the archive with the checkpoint", "audit", "--archive", "second", "--state", "state")
		f.RunReader(t, cmdutil.ExitSuccess, "", "audit", "--archive", "first", "--state", "state")
	})
}

func TestNetworkIsComparedWithTheCheckpointOfAnArchive(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f, fork := newForkedFixtures(t)
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "5", "--output", "archive")
		f.RunReader(t, cmdutil.ExitSuccess, "", "audit", "--archive", "archive", "--state", "state")
		for _, command := range []string{"sync", "audit"} {
			fork.RunReader(t, cmdutil.ExitFailure, "evidence saved to", command, "--state", "state")
		}
		f.RunReader(t, cmdutil.ExitSuccess, "auditing 5 rounds", "audit", "--state", "state")
	})
}

// Release 0.3 kept the checkpoint and the progress of an archive in the root of the state directory.
func TestEarlierStateDirectoryProtectsItsArchive(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		older := clitest.NewReaderFixture(t)
		f, fork := newForkedFixtures(t)
		older.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "4", "--output", "truncated")
		fork.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "6", "--output", "forked")
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--last-round", "5", "--output", "intact")
		testutil.RequireNoError(t, os.Symlink("intact", "archive"))
		f.RunReader(t, cmdutil.ExitSuccess, "", "audit", "--archive", "archive", "--state", "new")
		testutil.RequireNoError(t, os.Rename(testutil.RequireValue(filepath.Glob("new/archive-*"))[0], "state"))
		for _, replacement := range []struct {
			name     string
			exitCode int
		}{{"truncated", cmdutil.ExitUnavailable}, {"forked", cmdutil.ExitFailure}, {"intact", cmdutil.ExitSuccess}} {
			testutil.RequireNoError(t, errors.Join(os.Remove("archive"), os.Symlink(replacement.name, "archive")))
			f.RunReader(t, replacement.exitCode, "", "audit", "--archive", "archive", "--state", "state")
		}
	})
}

func TestStateDirectoryLeavesAnArchiveInsideItUnchanged(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f := clitest.NewReaderFixture(t)
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--output", "state/archive-2027")
		f.RunReader(t, cmdutil.ExitSuccess, "", "audit", "--archive", "state/archive-2027", "--state", "state")
		testutil.RequireEqual(t, "entry count", len(testutil.RequireValue(os.ReadDir("state/archive-2027"))), 1)
	})
}
