package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// readerFixture is a served history of four rounds, of which the first has expired.
type readerFixture struct {
	*testhistory.History
	genesisPath, url string
}

func newReaderFixture(t *testing.T) *readerFixture {
	t.Helper()
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 3, ModelRounds: 4}})
	history.AppendRounds(4)
	return serveHistory(t, history)
}

func serveHistory(t *testing.T, history *testhistory.History) *readerFixture {
	t.Helper()
	fixture := &readerFixture{History: history, genesisPath: filepath.Join(t.TempDir(), "genesis.json"), url: memory.StartHTTPServer(t, history.NewHandler(nil))}
	data, err := history.Network.FormatFile()
	if err == nil {
		err = os.WriteFile(fixture.genesisPath, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fixture
}

func (f *readerFixture) startMirror(t *testing.T, filter testhistory.Filter) string {
	return memory.StartHTTPServer(t, f.NewHandler(filter))
}

// runReader runs a reader command, with the honest server unless the arguments name a source.
func (f *readerFixture) runReader(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) commandResult {
	t.Helper()
	if !slices.Contains(arguments, "--store") && !slices.Contains(arguments, "--archive") {
		arguments = append(arguments, "--store", f.url)
	}
	actual := runCommand(t, append(arguments, "--genesis", f.genesisPath)...)
	if actual.exitCode != expectedExitCode || !strings.Contains(actual.stdout+actual.stderr, expectedText) {
		t.Fatalf("arguments %q: result is %+v, expected exit code %d and output with %q", arguments, actual, expectedExitCode, expectedText)
	}
	return actual
}

func TestAuditCommandExitCodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newReaderFixture(t)
		changedURL, partialURL := f.startMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7)), f.startMirror(t, testhistory.OmitPaths("/v1/blobs/"))
		f.runReader(t, exitSuccess, "fingerprint "+f.Network.ID.String(), "audit")
		f.runReader(t, exitSuccess, "the content of 1 round has expired", "audit")
		f.runReader(t, exitSuccess, "auditing 1 round with 8 blobs: about", "audit", "--round", "2")
		f.runReader(t, exitSuccess, "ledger audit passed", "audit", "--round", "1", "--ledger-only")
		f.runReader(t, exitSuccess, "found 0 suspects", "audit", "--first-round", "2", "--suspects")
		f.runReader(t, exitSuccess, "repeat this sample with --seed 9", "audit", "--sample", "2", "--seed", "9", "--since", "2027-01-15", "--first-round", "2")
		f.runReader(t, exitUnavailable, "the selected range ends at 2027-01-16T00:00:00Z", "audit", "--since", "2027-01-15", "--until", "2027-01-15")
		f.runReader(t, exitSuccess, "3 rounds", "audit", "--follow", "--first-round", "2", "--last-round", "4")
		f.runReader(t, exitFailure, "error: round 3, height ", "audit", "--store", changedURL)
		f.runReader(t, exitUnavailable, "round 5 has not finished", "audit", "--round", "5")
		f.runReader(t, exitUnavailable, "no finished round matches", "audit", "--until", "2027-01-14")
		f.runReader(t, exitUnavailable, "blob of unit", "audit", "--store", partialURL)
		f.runReader(t, exitExpired, "content expired", "audit", "--round", "1")
		for _, arguments := range [][]string{
			{"--round", "0"}, {"--round", "-1"}, {"--round", "1", "--sample", "2"}, {"--first-round", "3", "--last-round", "2"},
			{"--since", "yesterday"}, {"--seed", "1"}, {"--store", "ftp://mirror.invalid"}, {"extra"}, {"--state", ""}, {"--archive", ""},
		} {
			f.runReader(t, exitUsage, "fedledger audit --help", append([]string{"audit"}, arguments...)...)
		}
		f.genesisPath = filepath.Join(t.TempDir(), "missing.json")
		f.runReader(t, exitUsage, "missing.json", "audit")
	})
}

func TestAuditCommandWarnsAboutACorruptStore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newReaderFixture(t)
		changedURL := f.startMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7))
		f.runReader(t, exitSuccess, "warning: "+changedURL, "audit", "--store", changedURL, "--store", f.url)
	})
}

func TestAuditCommandPrintsJSON(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newReaderFixture(t)
		result := f.runReader(t, exitFailure, "", "audit", "--json", "--store", f.startMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7)))
		var actual auditOutput
		if err := json.Unmarshal([]byte(result.stdout), &actual); err != nil {
			t.Fatal(err)
		}
		if actual.IsVerified || actual.Error.Round != 3 || len(actual.Faults) != 1 || len(actual.Rounds) != 2 || actual.Rounds[1].Summary != f.Summaries[1] {
			t.Errorf("output is %s, expected two rounds, one fault and a failure of round 3", result.stdout)
		}
		f.runReader(t, exitSuccess, `"verified":true`, "audit", "--json")
	})
}

func TestSyncThenAuditCommands(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, stateDirectory := newReaderFixture(t), filepath.Join(t.TempDir(), "state")
		f.runReader(t, exitUsage, "--state is required", "sync")
		f.runReader(t, exitSuccess, "stored the first checkpoint", "sync", "--state", stateDirectory)
		f.AppendRounds(2)
		f.runReader(t, exitSuccess, "auditing 2 rounds", "audit", "--state", stateDirectory)
		f.runReader(t, exitSuccess, "no audit has verified 4 rounds", "audit", "--state", stateDirectory)
		f.runReader(t, exitSuccess, "auditing 1 round", "audit", "--state", stateDirectory, "--round", "4")
		f.runReader(t, exitSuccess, `"unaudited_count":3`, "audit", "--state", stateDirectory, "--json")
		f.AppendRounds(1)
		f.runReader(t, exitSuccess, `"previous_height":31,"verified_summary_count":1`, "sync", "--state", stateDirectory, "--json")
	})
}

func TestConflictSavesEvidenceWithoutStateDirectory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, fork := newReaderFixture(t), newReaderFixture(t)
		fork.ForgeLeaf(3)
		t.Chdir(t.TempDir())
		result := f.runReader(t, exitFailure, "evidence saved to ", "audit", "--store", f.url, "--store", fork.url)
		_, path, _ := strings.Cut(strings.TrimSpace(result.stderr), "evidence saved to ")
		if actual := runCommand(t, "evidence", "verify", path, "--genesis", f.genesisPath); actual.exitCode != exitSuccess ||
			!strings.Contains(actual.stdout, "depot 4: "+f.ValidatorKeys[4].GetPublicKey().String()) {
			t.Errorf("result is %+v, expected the key of depot 4 among those at fault", actual)
		}
		data, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, bytes.Replace(data, []byte(`"size": 22`), []byte(`"size": 21`), 1), 0o600)
		}
		if actual := runCommand(t, "evidence", "verify", path, "--genesis", f.genesisPath); err != nil || actual.exitCode != exitFailure {
			t.Errorf("result for changed evidence is %+v with error %v, expected exit code %d", actual, err, exitFailure)
		}
	})
}

func TestSuspectsFileIsRevocationInput(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, path := newReaderFixture(t), filepath.Join(t.TempDir(), "suspects.csv")
		for range 2 {
			f.AppendRound(testhistory.Round{EditBlob: func(_ int, _ protocol.PublicKey, blob []byte) { blob[1] = 0xff }})
		}
		result := f.runReader(t, exitSuccess, "stop-", "audit", "--ledger-only", "--suspects-file", path)
		// Two samples of 8 among 12 units share at least 4.
		if units, err := readUnitList(path, false); err != nil || len(units) < 4 || !strings.Contains(result.stdout, units[0].Key.String()) {
			t.Errorf("file has units %v with error %v, expected at least 4 of the printed ones", units, err)
		}
		f.runReader(t, exitUsage, "already exists", "audit", "--suspects-file", path)
	})
}

func TestArchiveCommand(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, directory := newReaderFixture(t), filepath.Join(t.TempDir(), "archive")
		f.runReader(t, exitSuccess, "wrote the archive", "archive", "--first-round", "2", "--last-round", "3", "--output", directory)
		f.runReader(t, exitUsage, "already holds a complete archive", "archive", "--output", directory)
		f.runReader(t, exitSuccess, "2 rounds, 15 blocks", "audit", "--archive", directory)
		f.runReader(t, exitSuccess, "after round 2", "model", "get", "--round", "2", "--store", directory, "--output", filepath.Join(t.TempDir(), "model"))
	})
}

func TestModelGetCommand(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, path := newReaderFixture(t), filepath.Join(t.TempDir(), "model.safetensors")
		requireModel := func(expected protocol.ModelHashes) {
			t.Helper()
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, f.GetResponse(httpapi.FormatModelPath(expected.Model))) {
				t.Fatalf("file has hash %s with error %v, expected %s", protocol.HashBytes(actual), err, expected.Model)
			}
		}
		f.runReader(t, exitSuccess, "after round 4", "model", "get", "--training", "--output", path)
		requireModel(f.Summaries[3].Model)
		f.runReader(t, exitSuccess, `"round":0`, "model", "get", "--output", path, "--round", "0", "--json")
		requireModel(f.Network.Genesis.Model)

		f.runReader(t, exitFailure, "has hash", "model", "get", "--output", path, "--store", f.startMirror(t, testhistory.FlipByte("/v1/models/", 90)))
		f.runReader(t, exitUnavailable, "round 5", "model", "get", "--output", path, "--round", "5")
		f.runReader(t, exitUsage, "not a regular file", "model", "get", "--output", t.TempDir())
		f.AppendRounds(1)
		emptyStore := f.startMirror(t, testhistory.OmitPaths("/v1/models/"))
		f.runReader(t, exitExpired, "expired", "model", "get", "--output", path, "--round", "1", "--store", emptyStore)
		f.runReader(t, exitUnavailable, "unavailable", "model", "get", "--output", path, "--store", emptyStore) // The released model never expires.
		requireModel(f.Network.Genesis.Model)
	})
}

func TestBlockCommand(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newReaderFixture(t)
		for height, block := range f.Blocks {
			f.runReader(t, exitSuccess, "has hash "+block.Block.Header.ComputeHash().String(), "block", strconv.Itoa(height))
		}
		f.runReader(t, exitSuccess, `"header":{"version":5,"height":2,`, "block", "2", "--json")
		f.runReader(t, exitFailure, "height 2", "block", "2", "--store", f.startMirror(t, testhistory.FlipByte("/v1/blocks/", 300)))
		f.runReader(t, exitUnavailable, "1000", "block", "1000")
		f.runReader(t, exitUsage, "expected a decimal integer", "block", "18446744073709551615")
	})
}

func TestStatusCommand(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newReaderFixture(t)
		staleStatus := f.GetResponse(httpapi.PathStatus)
		f.AppendRounds(2)
		replaceStatus := func(replacement []byte) string {
			return f.startMirror(t, func(path string, body []byte) []byte {
				if path == httpapi.PathStatus {
					return replacement
				}
				return body
			})
		}
		result := f.runReader(t, exitSuccess, "", "status", "--json", "--store", f.url,
			"--store", replaceStatus(staleStatus), "--store", replaceStatus([]byte("\x1b[2J")), "--store", replaceStatus(nil))
		var actual struct {
			Height uint64        `json:"height"`
			Stores []storeOutput `json:"stores"`
		}
		if err := json.Unmarshal([]byte(result.stdout), &actual); err != nil || actual.Height != 31 {
			t.Fatalf("output is %s with error %v, expected height 31", result.stdout, err)
		}
		for index, expected := range []diagnosis.Health{diagnosis.HealthOK, diagnosis.HealthBehind, diagnosis.HealthInvalid, diagnosis.HealthUnreachable} {
			if actual.Stores[index].Health != expected {
				t.Errorf("store %d is %+v, expected health %s", index, actual.Stores[index], expected)
			}
		}
		for _, expectedText := range []string{"round 7: open, 0 of 8", "group weights is too_loose", "5.0 TB     8.5"} {
			f.runReader(t, exitSuccess, expectedText, "status")
		}
		f.runReader(t, exitUnavailable, "unreachable", "status", "--store", f.startMirror(t, testhistory.OmitPaths("/")))
	})
}

func TestReaderReportsOnlyStoresOfCurrentRoster(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		setDialContext(t, network.DialContext)
		genesis, err := network.Network.FormatFile()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, replaceFile("genesis.json", genesis))
		requireOutput(t, exitSuccess, "", "unit init --directory .")
		for depotIndex, shouldKeepAddress := range []bool{true, false} {
			network.ReplaceDepot(t, depotIndex, "successor-"+strconv.Itoa(depotIndex), shouldKeepAddress)
			network.FinishRounds(1)
		}
		requireConnectivity := func(expectedText string, expectedWarningCount int) {
			t.Helper()
			actual := runCommand(t, "unit", "check", "--config", "unit.toml")
			if !strings.Contains(actual.stdout, expectedText) || strings.Count(actual.stderr, "warning: depot") != expectedWarningCount {
				t.Fatalf("result is %+v, expected %q and %d warnings", actual, expectedText, expectedWarningCount)
			}
		}
		requireConnectivity("7 sources verified, 0 failed", 0)
		for _, store := range network.Stores[:3] {
			store.Stop()
		}
		requireConnectivity("4 sources verified, 3 failed", 3)
	})
}
