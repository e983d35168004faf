package auditcmd

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestAuditCommandExitCodes(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		changedURL, partialURL := f.StartMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7)), f.StartMirror(t, testhistory.OmitPaths("/v1/blobs/"))
		f.RunReader(t, cmdutil.ExitSuccess, "fingerprint "+f.Network.ID.String(), "audit")
		f.RunReader(t, cmdutil.ExitSuccess, "the content of 1 round has expired", "audit")
		f.RunReader(t, cmdutil.ExitSuccess, "auditing 1 round with 8 blobs: about", "audit", "--round", "2")
		f.RunReader(t, cmdutil.ExitSuccess, "ledger audit passed", "audit", "--round", "1", "--ledger-only")
		f.RunReader(t, cmdutil.ExitSuccess, "found 0 suspects", "audit", "--first-round", "2", "--suspects")
		f.RunReader(t, cmdutil.ExitSuccess, "repeat this sample with --seed 9", "audit", "--sample", "2", "--seed", "9", "--since", "2027-01-15", "--first-round", "2")
		f.RunReader(t, cmdutil.ExitUnavailable, "the selected range ends at 2027-01-16T00:00:00Z", "audit", "--since", "2027-01-15", "--until", "2027-01-15")
		f.RunReader(t, cmdutil.ExitSuccess, "3 rounds", "audit", "--follow", "--first-round", "2", "--last-round", "4")
		f.RunReader(t, cmdutil.ExitFailure, "error: round 3, height ", "audit", "--store", changedURL)
		f.RunReader(t, cmdutil.ExitUnavailable, "round 5 has not finished", "audit", "--round", "5")
		f.RunReader(t, cmdutil.ExitUnavailable, "no finished round matches", "audit", "--until", "2027-01-14")
		f.RunReader(t, cmdutil.ExitUnavailable, "blob of unit", "audit", "--store", partialURL)
		f.RunReader(t, cmdutil.ExitExpired, "content expired", "audit", "--round", "1")
		for _, arguments := range [][]string{
			{"--round", "0"}, {"--round", "-1"}, {"--round", "1", "--sample", "2"}, {"--first-round", "3", "--last-round", "2"},
			{"--since", "yesterday"}, {"--seed", "1"}, {"--store", "ftp://mirror.invalid"}, {"extra"}, {"--state", ""}, {"--archive", ""},
		} {
			f.RunReader(t, cmdutil.ExitUsage, "fedledger audit --help", append([]string{"audit"}, arguments...)...)
		}
		f.GenesisPath = filepath.Join(t.TempDir(), "missing.json")
		f.RunReader(t, cmdutil.ExitUsage, "missing.json", "audit")
	})
}

func TestAuditCommandWarnsAboutACorruptStore(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		changedURL := f.StartMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7))
		f.RunReader(t, cmdutil.ExitSuccess, "warning: "+changedURL, "audit", "--store", changedURL, "--store", f.URL)
	})
}

func TestAuditCommandPrintsJSON(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		result := f.RunReader(t, cmdutil.ExitFailure, "", "audit", "--json", "--store", f.StartMirror(t, testhistory.FlipByte("/v1/blobs/3/", 7)))
		var actual auditOutput
		if err := json.Unmarshal([]byte(result.Stdout), &actual); err != nil {
			t.Fatal(err)
		}
		if actual.IsVerified || actual.Error.Round != 3 || len(actual.Faults) != 1 || len(actual.Rounds) != 2 || actual.Rounds[1].Summary != f.Summaries[1] {
			t.Errorf("output is %s, expected two rounds, one fault and a failure of round 3", result.Stdout)
		}
		f.RunReader(t, cmdutil.ExitSuccess, `"verified":true`, "audit", "--json")
	})
}

func TestSyncThenAuditCommands(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, stateDirectory := clitest.NewReaderFixture(t), filepath.Join(t.TempDir(), "state")
		f.RunReader(t, cmdutil.ExitUsage, "--state is required", "sync")
		f.RunReader(t, cmdutil.ExitSuccess, "stored the first checkpoint", "sync", "--state", stateDirectory)
		f.AppendRounds(2)
		f.RunReader(t, cmdutil.ExitSuccess, "auditing 2 rounds", "audit", "--state", stateDirectory)
		f.RunReader(t, cmdutil.ExitSuccess, "no audit has verified 4 rounds", "audit", "--state", stateDirectory)
		f.RunReader(t, cmdutil.ExitSuccess, "auditing 1 round", "audit", "--state", stateDirectory, "--round", "4")
		f.RunReader(t, cmdutil.ExitSuccess, `"unaudited_count":3`, "audit", "--state", stateDirectory, "--json")
		f.AppendRounds(1)
		f.RunReader(t, cmdutil.ExitSuccess, `"previous_height":31,"verified_summary_count":1`, "sync", "--state", stateDirectory, "--json")
	})
}

func TestConflictSavesEvidenceWithoutStateDirectory(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, fork := clitest.NewReaderFixture(t), clitest.NewReaderFixture(t)
		fork.ForgeLeaf(3)
		t.Chdir(t.TempDir())
		result := f.RunReader(t, cmdutil.ExitFailure, "evidence saved to ", "audit", "--store", f.URL, "--store", fork.URL)
		_, path, _ := strings.Cut(strings.TrimSpace(result.Stderr), "evidence saved to ")
		if actual := clitest.RunCommand(t, "evidence", "verify", path, "--genesis", f.GenesisPath); actual.ExitCode != cmdutil.ExitSuccess ||
			!strings.Contains(actual.Stdout, "depot 4: "+f.ValidatorKeys[4].GetPublicKey().String()) {
			t.Errorf("result is %+v, expected the key of depot 4 among those at fault", actual)
		}
		data, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, bytes.Replace(data, []byte(`"size": 22`), []byte(`"size": 21`), 1), 0o600)
		}
		if actual := clitest.RunCommand(t, "evidence", "verify", path, "--genesis", f.GenesisPath); err != nil || actual.ExitCode != cmdutil.ExitFailure {
			t.Errorf("result for changed evidence is %+v with error %v, expected exit code %d", actual, err, cmdutil.ExitFailure)
		}
	})
}

func TestSuspectsFileIsRevocationInput(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, path := clitest.NewReaderFixture(t), filepath.Join(t.TempDir(), "suspects.csv")
		for range 2 {
			f.AppendRound(testhistory.Round{EditBlob: func(_ int, _ protocol.PublicKey, blob []byte) { blob[1] = 0xff }})
		}
		result := f.RunReader(t, cmdutil.ExitSuccess, "stop-", "audit", "--ledger-only", "--suspects-file", path)
		// Two samples of 8 among 12 units share at least 4.
		if units, err := netconfig.ReadUnitList(path, false); err != nil || len(units) < 4 || !strings.Contains(result.Stdout, units[0].Key.String()) {
			t.Errorf("file has units %v with error %v, expected at least 4 of the printed ones", units, err)
		}
		f.RunReader(t, cmdutil.ExitUsage, "already exists", "audit", "--suspects-file", path)
	})
}

func TestArchiveCommand(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, directory := clitest.NewReaderFixture(t), filepath.Join(t.TempDir(), "archive")
		f.RunReader(t, cmdutil.ExitSuccess, "wrote the archive", "archive", "--first-round", "2", "--last-round", "3", "--output", directory)
		f.RunReader(t, cmdutil.ExitUsage, "already holds a complete archive", "archive", "--output", directory)
		f.RunReader(t, cmdutil.ExitSuccess, "2 rounds, 15 blocks", "audit", "--archive", directory)
		f.RunReader(t, cmdutil.ExitSuccess, "after round 2", "model", "get", "--round", "2", "--store", directory, "--output", filepath.Join(t.TempDir(), "model"))
	})
}
