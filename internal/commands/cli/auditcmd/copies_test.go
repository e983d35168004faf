package auditcmd

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// auditConflictingExports audits the exports of two forks in the order of names, without depots, and returns the last result.
func auditConflictingExports(t *testing.T, names ...string) (result clitest.CommandResult) {
	t.Chdir(t.TempDir())
	longer, shorter := newForkedFixtures(t)
	longer.AppendRounds(3)
	longer.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--ledger-only", "--output", "longer")
	shorter.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--ledger-only", "--output", "shorter")
	longer.RunReader(t, cmdutil.ExitSuccess, "audit passed", "audit", "--ledger-only", "--archive", names[0], "--state", "state")
	for _, name := range names[1:] {
		result = clitest.RunCommand(t, "audit", "--ledger-only", "--archive", name, "--state", "state", "--genesis", longer.GenesisPath)
	}
	if !slices.Contains([]int{cmdutil.ExitSuccess, cmdutil.ExitFailure, cmdutil.ExitUnavailable}, result.ExitCode) {
		t.Fatalf("result is %+v, expected the exit code of an audit", result)
	}
	return result
}

func TestLongerExportThatCannotBeComparedDoesNotPass(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		if actual := auditConflictingExports(t, "shorter", "longer"); actual.ExitCode == cmdutil.ExitSuccess {
			t.Error("the audit of the longer export exited with 0, expected a failure")
		}
	})
}

func TestShorterExportOfAConflictingLedgerFailsWithoutDepots(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		if actual := auditConflictingExports(t, "longer", "shorter"); actual.ExitCode == cmdutil.ExitSuccess {
			t.Error("the audit of the shorter export exited with 0, expected a failure")
		}
	})
}

// No depot answers in this test.
func TestLongerCopyProvesTheHeadOfAShorterOne(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f, fork := newForkedFixtures(t)
		writeCopy := func(source *clitest.ReaderFixture, name string, lastRound int) {
			source.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--ledger-only", "--first-round", "3", "--last-round", strconv.Itoa(lastRound), "--output", name)
		}
		auditCopy := func(name string, exitCode int, expectedText string) {
			t.Helper()
			f.RunReader(t, exitCode, expectedText, "audit", "--ledger-only", "--archive", name, "--state", "state")
		}
		writeCopy(f, "shorter", 5)
		writeCopy(f, "unseen", 5)
		writeCopy(fork, "fork", 5)
		f.AppendRounds(3)
		writeCopy(f, "longer", 7)
		auditCopy("longer", cmdutil.ExitSuccess, "audit passed")
		f.AppendRounds(1)
		writeCopy(f, "longer", 8) // Its head is now beyond its stored checkpoint.
		auditCopy("fork", cmdutil.ExitFailure, "through the copy at")
		auditCopy("shorter", cmdutil.ExitSuccess, "audit passed")

		testutil.RequireNoError(t, os.RemoveAll("longer"))
		auditCopy("shorter", cmdutil.ExitSuccess, "audit passed")
		auditCopy("unseen", cmdutil.ExitUnavailable, "does not continue that checkpoint")
	})
}

func TestComparedCopiesNeedNoDepotsAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		names := []string{"shorter", "longer"}
		for _, name := range names {
			network.FinishRounds(3)
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "archive --ledger-only --round 1 --output "+name)
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive "+name)
		}
		network.FinishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "sync --state state")
		clitest.SetDialContext(t, func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		for _, name := range names {
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive "+name)
		}
	})
}

func TestDepotsSupplyTheEvidenceAgainstAForkedCopy(t *testing.T) {
	for _, forkName := range []string{"other", "copy"} { // The fork has a location of its own, or replaces the intact copy.
		t.Chdir(t.TempDir())
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			clitest.SetDialContext(t, network.DialContext)
			testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
			fork := network.Fork(1)
			fork.AppendEntries()
			fork.FinishRounds(6)
			network.FinishRounds(3)
			exportHistory(t, network, network.History, "copy")
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive copy")
			exportHistory(t, network, fork, forkName)
			network.FinishRounds(9)
			exportHistory(t, network, network.History, "unused")
			clitest.RequireOutput(t, cmdutil.ExitFailure, "evidence saved to state/evidence-", "audit --ledger-only --state state --archive "+forkName)
		})
	}
}

func TestMovedDepotsSupplyTheEvidenceAgainstAForkedCopy(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		for depotIndex := range network.Stores {
			network.ReplaceDepot(t, depotIndex, "successor-"+strconv.Itoa(depotIndex), false)
			network.FinishRounds(1)
		}
		storeFlag := "--store=" + network.Stores[0].GetURL()
		fork := network.Fork(network.GetHead().Last.Header.Height)
		fork.AppendEntries()
		fork.FinishRounds(6)
		network.FinishRounds(3)
		exportHistory(t, network, network.History, "copy", storeFlag)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive copy")
		exportHistory(t, network, fork, "fork", storeFlag)
		network.FinishRounds(9)
		for _, store := range network.Stores {
			store.SetHistory(network.History)
		}
		clitest.RequireOutput(t, cmdutil.ExitFailure, "evidence saved to state/evidence-", "audit --ledger-only --state state --archive fork")
	})
}

func TestHeadBeforeAForkProvesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		network.FinishRounds(1)
		commonSize := network.GetHead().Checkpoint.Checkpoint.Size
		exportHistory(t, network, network.History, "common")
		fork := network.Fork(commonSize - 1)
		fork.AppendEntries()
		fork.FinishRounds(2)
		network.FinishRounds(6)
		for name, history := range map[string]*mockstore.History{"fork": fork, "intact": network.History} {
			exportHistory(t, network, history, name)
			path := httpapi.FormatConsistencyPath(commonSize, history.GetHead().Checkpoint.Checkpoint.Size)
			response := httptest.NewRecorder()
			network.Stores[0].ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			testutil.RequireEqual(t, "status", response.Code, http.StatusOK)
			testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir("common"+path), 0o700), os.WriteFile("common"+path, response.Body.Bytes(), 0o600)))
		}
		exportHistory(t, network, network.History, "intact")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive intact")
		testutil.RequireNoError(t, errors.Join(os.RemoveAll("intact"), os.Rename("common", "intact")))
		clitest.RequireOutput(t, cmdutil.ExitFailure, "evidence saved to", "audit --ledger-only --state state --archive fork")
	})
}

// exportHistory makes all stores serve history, and replaces the export of its first round in directory.
func exportHistory(t *testing.T, network *mockstore.Network, history *mockstore.History, directory string, flags ...string) {
	for _, store := range network.Stores {
		store.SetHistory(history)
	}
	testutil.RequireNoError(t, os.RemoveAll(directory))
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", strings.Join(append([]string{"archive --ledger-only --round 1 --output", directory}, flags...), " "))
}

func TestCopyIsComparedAgainAfterAShorterCheckpointOfTheNetworkAdvances(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "sync --state state")
		fork := network.Fork(1)
		fork.AppendEntries()
		fork.FinishRounds(2)
		exportHistory(t, network, fork, "fork")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "audit --ledger-only --state state --archive fork")
		network.FinishRounds(6)
		exportHistory(t, network, network.History, "unused")
		// A program that knows no copies advances the checkpoint.
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{StateDirectory: "state", DialContext: network.DialContext}))
		testutil.RequireValue(reader.Sync(t.Context()))
		testutil.RequireNoError(t, reader.Close())
		clitest.RequireOutput(t, cmdutil.ExitFailure, "evidence saved to", "audit --ledger-only --state state --archive fork")
	})
}

func TestContinuousArchiveAsAStoreIsNotTakenForDamaged(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f := clitest.NewReaderFixture(t)
		f.RunReader(t, cmdutil.ExitSuccess, "", "archive", "--follow", "--first-round", "3", "--last-round", "4", "--output", "history")
		for _, command := range [][]string{{"audit"}, {"archive", "--output", "export"}} {
			f.RunReader(t, cmdutil.ExitUnavailable, "is a continuous archive", append(command, "--round", "4", "--store", "history")...)
		}
	})
}
