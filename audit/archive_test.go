package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func exportArchive(t *testing.T, history *testhistory.History, directory string, options Options, filter testhistory.Filter) error {
	t.Helper()
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, filter)}})
	defer lightClient.Close()
	_, err := Export(t.Context(), lightClient, directory, addTestClock(options))
	return err
}

func createArchive(t *testing.T, history *testhistory.History, options Options) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "new", "archive")
	if err := exportArchive(t, history, directory, options, nil); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestArchiveOfWholeLedgerIsMirror(t *testing.T) {
	history := newEventfulHistory()
	directory := createArchive(t, history, Options{})
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	runAudit(t, history, Options{}, server.URL).requireRounds(t, eventfulRounds...)
	runAudit(t, history, Options{IsArchive: true}, directory).requireRounds(t, eventfulRounds...)
	for _, round := range eventfulRounds {
		runAudit(t, history, Options{IsArchive: true, FirstRound: round, LastRound: round}, directory).requireRounds(t, round)
	}
}

func TestArchiveHoldsOnlySelectedRounds(t *testing.T) {
	history := newEventfulHistory()
	directory := createArchive(t, history, Options{FirstRound: 7, LastRound: 10})
	history.AppendRounds(1)
	runAudit(t, history, Options{IsArchive: true}, directory).requireRounds(t, 7, 8, 9, 10)
	runAudit(t, history, Options{IsArchive: true, FirstRound: 9}, directory).requireRounds(t, 9, 10)
	runAudit(t, history, Options{IsArchive: true, FirstRound: 4, LastRound: 8}, directory).requireClass(t, client.ErrUnavailable)
	if entries, err := os.ReadDir(filepath.Join(directory, "v1", "blobs")); err != nil || len(entries) != 4 {
		t.Errorf("archive has the blobs of rounds %v with error %v, expected 4 rounds", entries, err)
	}

	sample := runAudit(t, history, Options{SampleSize: 3, SampleSeed: 5}, history.StartServer(t, nil)).listRoundNumbers()
	runAudit(t, history, Options{IsArchive: true}, createArchive(t, history, Options{SampleSize: 3, SampleSeed: 5})).requireRounds(t, sample...)
}

func TestChangedArchiveFails(t *testing.T) {
	history := newHistory(2)
	directory := createArchive(t, history, Options{FirstRound: 2})
	path := httpapi.FormatBlobPath(2, history.Blocks[7].Block.Entries[0].Update.Envelope.Envelope.Unit)
	if err := os.WriteFile(filepath.Join(directory, path), testhistory.FlipByte("", 9)(path, history.GetResponse(path)), 0o600); err != nil {
		t.Fatal(err)
	}
	runAudit(t, history, Options{IsArchive: true}, directory).requireFailure(t, location{2, 7}, "blob of unit")
}

func TestInterruptedExportResumes(t *testing.T) {
	history, directory := newHistory(3), t.TempDir()
	if err := exportArchive(t, history, directory, Options{}, testhistory.OmitPaths("/v1/blobs/3/")); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error is %v, expected %v", err, client.ErrUnavailable)
	}
	runAudit(t, history, Options{IsArchive: true}, directory).requireClass(t, client.ErrUnavailable)
	history.AppendRounds(1)
	if err := exportArchive(t, history, directory, Options{}, testhistory.OmitPaths("/v1/blobs/1/")); err != nil {
		t.Fatal(err)
	}
	runAudit(t, history, Options{IsArchive: true}, directory).requireRounds(t, 1, 2, 3, 4)
}

func TestExportRefusesUsedDirectory(t *testing.T) {
	history, foreignDirectory := newHistory(1), t.TempDir()
	if err := os.WriteFile(filepath.Join(foreignDirectory, "notes.txt"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, directory := range []string{foreignDirectory, createArchive(t, history, Options{})} {
		if err := exportArchive(t, history, directory, Options{}, nil); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("error for directory %s is %v, expected %v", directory, err, ErrInvalidOptions)
		}
	}
}

// Honest depots hold the signatures of different quorums.
func TestStateDirectoryAcceptsAnArchiveWithOtherSigners(t *testing.T) {
	history := newEventfulHistory()
	const otherQuorum = protocol.DepotSet(0b1111100) // It excludes the replaced depot.
	for path, replaceSignatures := range map[string]func([]byte) any{
		httpapi.FormatTransitionPath(1): func(data []byte) any {
			transition := testutil.RequireValue(protocol.Decode[protocol.Transition](data))
			transition.Commit.Signatures = testchain.SignMessage(history.ValidatorKeys, otherQuorum, transition.Commit.Vote.BuildMessage(history.Network.ID))
			return transition
		},
		httpapi.PathHead: func(data []byte) any {
			head := testutil.RequireValue(protocol.Decode[protocol.Head](data))
			head.Checkpoint.Signatures = testchain.SignMessage(history.ValidatorKeys, otherQuorum, head.Checkpoint.Checkpoint.BuildMessage(history.Network.ID))
			return head
		},
	} {
		t.Run(path, func(t *testing.T) {
			directory := createArchive(t, history, Options{})
			options := Options{IsArchive: true, ArchiveName: "first", StateDirectory: t.TempDir()}
			runAudit(t, history, options, directory).requireRounds(t, eventfulRounds...)

			filePath := filepath.Join(directory, path)
			data := protocol.Encode(replaceSignatures(testutil.RequireValue(os.ReadFile(filePath))))
			testutil.RequireNoError(t, os.WriteFile(filePath, data, 0o600))
			options.ArchiveName = "second"
			runAudit(t, history, options, directory).requireRounds(t, eventfulRounds...)

			data[len(data)-1] ^= 1
			testutil.RequireNoError(t, os.WriteFile(filePath, data, 0o600))
			runAudit(t, history, options, directory).requireClass(t, client.ErrVerification)
		})
	}
}
