package golden

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// recordedRoundCount rounds had finished when the data directories were copied.
const recordedRoundCount = 2

// runCommand runs fedledger with the genesis file. A failure has the diagnostics as its message.
func (f *fixture) runCommand(arguments ...string) error {
	output, err := os.Create(f.getPath("output.txt"))
	testutil.RequireNoError(f.t, err)
	exitCode := cli.Run(f.t.Context(), append(arguments, "--genesis", f.getPath("genesis.json")), output, output)
	testutil.RequireNoError(f.t, output.Close())
	if exitCode == 0 {
		return nil
	}
	return errors.New(string(f.readFile("output.txt")))
}

func (f *fixture) readFile(name string) []byte {
	data, err := os.ReadFile(f.getPath(name))
	testutil.RequireNoError(f.t, err)
	return data
}

func (f *fixture) auditArchive() error {
	return f.runCommand("audit", "--archive", f.getPath("archive"))
}

func (f *fixture) verifyReceipt() error {
	return f.runCommand("receipt", "verify", f.getPath("receipt.json"))
}

func (f *fixture) readArchivedSummary(round uint64) *protocol.Summary {
	summary, err := protocol.Decode[protocol.Summary](f.readFile("archive" + httpapi.FormatRoundPath(round)))
	testutil.RequireNoError(f.t, err)
	return summary
}

func TestArchiveAndReceiptVerify(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, f *fixture) {
		testutil.RequireNoError(t, errors.Join(f.auditArchive(), f.verifyReceipt()))
	})
}

func TestValidatorResumesItsLedger(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, f *fixture) {
		db, err := ledgerdb.Open(vfs.Default, f.getPath("validator/ledger"), f.network, slog.New(slog.DiscardHandler))
		testutil.RequireNoError(t, err)
		replayed, _ := chain.New(f.network)
		lastHeight := db.GetSize() - 1
		for height := uint64(1); height <= lastHeight; height++ {
			committed, err := db.GetBlock(height)
			testutil.RequireNoError(t, err)
			result, err := replayed.Verify(&committed.Block, chain.VerifyEntrySignatures)
			testutil.RequireNoError(t, err)
			replayed.Commit(result)
		}
		summary, err := db.FindSummary(recordedRoundCount)
		testutil.RequireNoError(t, errors.Join(err, db.Close()))
		if expected := f.readArchivedSummary(recordedRoundCount); *summary != *expected {
			t.Errorf("summary is %+v, expected %+v", summary, expected)
		}

		instance, err := newFixture(t, f.version).openValidator()
		testutil.RequireNoError(t, err)
		f.startDaemon(instance.Run)
		if status := instance.GetStatus(); status.Height != lastHeight {
			t.Errorf("validator has height %d, expected %d", status.Height, lastHeight)
		}
	})
}

func TestStoreServesItsLedgerBlobsAndModels(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, f *fixture) {
		listener := f.openListener()
		instance, err := f.openStore(listener)
		testutil.RequireNoError(t, err)
		f.startDaemon(instance.Run)
		reader := f.openClient("https://"+listener.Addr().String(), "")
		_, err = audit.Run(t.Context(), reader, audit.Options{IsLedgerOnly: true})
		testutil.RequireNoError(t, err)

		// Without its peers, a store serves only the blobs that it holds.
		blob, blobCount := make([]byte, f.network.Genesis.Config.Schema.GetBlobSize()), 0
		for round := uint64(1); round <= recordedRoundCount; round++ {
			manifest, err := reader.GetManifest(t.Context(), round)
			testutil.RequireNoError(t, err)
			for _, update := range manifest.Updates {
				if update.Holders.Contains(depotIndex) {
					testutil.RequireNoError(t, reader.GetBlob(t.Context(), round, &update, blob))
					blobCount++
				}
			}
		}
		if blobCount == 0 {
			t.Error("the store holds no blob")
		}
		model := f.readArchivedSummary(recordedRoundCount).Model
		for _, hash := range []protocol.Hash{model.Model, model.Quantized, model.Optimizer} {
			expected := f.readFile("store/models/" + hash.String())
			actual, err := reader.Fetch(t.Context(), httpapi.FormatModelPath(hash), int64(len(expected)), func([]byte) error { return nil })
			if err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("model file %s differs from the recorded file, with error %v", hash, err)
			}
		}
	})
}

func TestUnitResumesItsState(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, f *fixture) {
		status, err := unit.ReadStatus(vfs.Default, f.getPath("unit"))
		testutil.RequireNoError(t, err)
		if status.Usage.Bytes == 0 || status.Model.Source == (protocol.Hash{}) {
			t.Errorf("status is %+v, expected traffic and an installed model", status)
		}
		receipt, err := os.ReadFile(status.LastReceiptPath)
		testutil.RequireNoError(t, err)
		parsed, err := client.ParseReceipt(receipt)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, client.VerifyReceipt(f.network, parsed))
		view := f.openClient(f.getPath("archive"), f.getPath("unit")).GetView()
		if view == nil || view.GetRound().Number < parsed.Certificate.Envelope.Envelope.Round {
			t.Errorf("stored view is %+v, expected one of the last receipt's round or later", view)
		}

		instance, err := newFixture(t, f.version).openUnit()
		testutil.RequireNoError(t, err)
		f.startDaemon(instance.Run)
		if actual, expected := instance.GetPublicKey(), parsed.Certificate.Envelope.Envelope.Unit; actual != expected {
			t.Errorf("unit has key %s, expected %s", actual, expected)
		}
	})
}

// raiseVersion changes the first "version" of a JSON file, or the first element of a CBOR array.
func raiseVersion(data []byte) []byte {
	if data[0] != '{' {
		return append([]byte{data[0], protocol.LatestVersion + 1}, data[2:]...)
	}
	start := bytes.Index(data, []byte(`"version":`))
	data[start+bytes.IndexByte(data[start:], '1')] = '0' + protocol.LatestVersion + 1
	return data
}

func openValidator(f *fixture) error { _, err := f.openValidator(); return err }
func openStore(f *fixture) error     { _, err := f.openStore(f.openListener()); return err }
func openUnit(f *fixture) error      { _, err := f.openUnit(); return err }

func requireVersionError(t *testing.T, err error) {
	t.Helper()
	for _, expected := range []string{"has format version 6, but this release supports", "install fedledger 0.6 or later"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

// The files of version 1 have no checksum, which would make a changed version count as damage.
func TestUnknownVersionIsRefused(t *testing.T) {
	for name, open := range map[string]func(*fixture) error{
		"genesis.json":                    (*fixture).auditArchive,
		"archive/v1/archive":              (*fixture).auditArchive,
		"receipt.json":                    (*fixture).verifyReceipt,
		"validator/fedledger.json":        openValidator,
		"validator/ledger/signing-record": openValidator,
		"store/fedledger.json":            openStore,
		"unit/fedledger.json":             openUnit,
		"unit/unit.json":                  openUnit,
		"unit/checkpoint.cbor":            openUnit,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, protocol.Version1)
			changed := raiseVersion(f.readFile(name))
			if name == "unit/checkpoint.cbor" { // No checksum covers its version, so only a further element shows a later release.
				changed = append(changed, 0)
				changed[0]++
			}
			testutil.RequireNoError(t, os.WriteFile(f.getPath(name), changed, 0o600))
			requireVersionError(t, open(f))
			if !bytes.Equal(f.readFile(name), changed) {
				t.Error("the refused file was overwritten")
			}
		})
	}
}

// No checksum covers this version, and a store derives the whole content again.
func TestRepairProgressOfAnUnknownVersionIsIgnored(t *testing.T) {
	const name = "store/blobs/repair-progress"
	f := newFixture(t, protocol.Version1)
	testutil.RequireNoError(t, os.WriteFile(f.getPath(name), raiseVersion(f.readFile(name)), 0o600))
	testutil.RunUntilCleanup(t, testutil.RequireValue(f.openStore(f.openListener())).Run)
}

func TestUnknownLedgerVersionIsRefused(t *testing.T) {
	identityKey := []byte("f")
	for name, open := range map[string]func(*fixture) error{"validator/ledger": openValidator, "store/ledger": openStore} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, protocol.Version1)
			db := testutil.RequireValue(pebble.Open(f.getPath(name), &pebble.Options{}))
			identity, closer, err := db.Get(identityKey)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, errors.Join(db.Set(identityKey, raiseVersion(identity), pebble.Sync), closer.Close(), db.Close()))
			requireVersionError(t, open(f))
			requireVersionError(t, open(f)) // The refusal has not reset the version.
		})
	}
}

// A golden unit may have no update in flight, so the test frames the envelope of the receipt.
func TestUnknownPendingUpdateVersionIsRefused(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, f *fixture) {
		const name = "unit/pending.bin"
		receipt := testutil.RequireValue(client.ParseReceipt(f.readFile("receipt.json")))
		pending := protocol.AppendFrame(nil, protocol.Encode([]any{protocol.LatestVersion + 1, receipt.Certificate.Envelope}))
		testutil.RequireNoError(t, os.WriteFile(f.getPath(name), pending, 0o600))
		requireVersionError(t, openUnit(f))
		if !bytes.Equal(f.readFile(name), pending) {
			t.Error("the refused file was overwritten")
		}
	})
}
