package ledgerdb

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// changeHeight is the height of the validator change in the ledger of buildLedger.
const changeHeight = 8

// buildLedger returns rounds 1 and 2, skipped rounds, and an open round with two updates.
func buildLedger() *testchain.Ledger { return buildLedgerOfVersion(protocol.LatestVersion) }

func buildLedgerOfVersion(version uint64) *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, Model: testchain.DeriveModel(0)}))
	ledger.AppendNext()
	ledger.AppendRound(5)
	ledger.AppendNext(ledger.SignDepotReplacement(3, "replacement"))
	ledger.AppendRound(3)
	ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline + 50_000)
	ledger.AppendNext(ledger.CertifyUpdates(2)...)
	return ledger
}

func openDB(t testing.TB, fs vfs.FS, ledger *testchain.Ledger) *DB {
	t.Helper()
	db, err := Open(fs, "/ledger", ledger.Network, nil)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = db.Close() }) // Fails if the test has injected disk errors.
	return db
}

func appendBlocks(db *DB, ledger *testchain.Ledger, size int) error {
	batch := db.NewBatch()
	for height := int(db.GetSize()); height < size; height++ {
		batch.AppendBlock(ledger.Results[height], &ledger.Blocks[height].Certificate)
	}
	return batch.Commit()
}

func openFilledDB(t testing.TB, fs vfs.FS, ledger *testchain.Ledger) *DB {
	db := openDB(t, fs, ledger)
	testutil.RequireNoError(t, appendBlocks(db, ledger, len(ledger.Blocks)))
	return db
}

func requireEncoding(t *testing.T, actual any, err error, expected any) {
	t.Helper()
	if err != nil || !bytes.Equal(protocol.Encode(actual), protocol.Encode(expected)) {
		t.Fatalf("value is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestEveryCommittedBlockSurvivesACrashWithAnyUnsyncedData(t *testing.T) {
	ledger, fs, random := buildLedger(), crashfs.New(), rand.New(rand.NewPCG(1, 1))
	db := openDB(t, fs, ledger)
	for size := 1; size <= len(ledger.Blocks); size++ {
		testutil.RequireNoError(t, appendBlocks(db, ledger, size))
		batch := db.NewBatch()
		batch.PutCheckpoint(ledger.SignCheckpoint(uint64(size)))
		testutil.RequireNoError(t, batch.CommitWithoutSync())
		fs = fs.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: size % 3 * 50, RNG: random})
		db = openDB(t, fs, ledger)
		restored, err := db.LoadChain()
		testutil.RequireNoError(t, err)
		requireEncoding(t, restored.GetSnapshot().BlockHash, nil, ledger.Results[size-1].Snapshot.BlockHash)
		block, err := db.GetBlock(uint64(size - 1))
		requireEncoding(t, block, err, ledger.Blocks[size-1])
	}
}

func TestFailedSyncHidesTheBlockAndStopsLaterWrites(t *testing.T) {
	ledger := buildLedger()
	failure := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})}
	db := openDB(t, errorfs.Wrap(crashfs.New(), failure), ledger)
	failure.On()
	firstErr := appendBlocks(db, ledger, 5)
	failure.Off()
	if secondErr := appendBlocks(db, ledger, 5); firstErr == nil || secondErr == nil || db.GetSize() != 1 {
		t.Fatalf("errors are %v and %v and size is %d, expected two errors and size 1", firstErr, secondErr, db.GetSize())
	}
	_, err := db.GetBlock(1)
	testchain.RequireCode(t, err, protocol.CodeNotFound)
	_, err = db.FindUpdate(1, ledger.UnitKeys[0].GetPublicKey())
	testchain.RequireCode(t, err, protocol.CodeNotFound)
	_, err = db.FindSummary(1)
	testchain.RequireCode(t, err, protocol.CodeNotFound)
}

func TestInvalidBatchWritesNothing(t *testing.T) {
	ledger := buildLedger()
	db := openDB(t, crashfs.New(), ledger)
	for name, commit := range map[string]func(*Batch) error{
		"gap": func(b *Batch) error {
			b.AppendBlock(ledger.Results[3], &ledger.Blocks[3].Certificate)
			return b.Commit()
		},
		"future checkpoint": func(b *Batch) error { b.PutCheckpoint(ledger.SignCheckpoint(3)); return b.Commit() },
		"unsynced block":    (*Batch).CommitWithoutSync,
	} {
		batch := db.NewBatch()
		batch.AppendBlock(ledger.Results[1], &ledger.Blocks[1].Certificate)
		if err := commit(batch); err == nil || db.GetSize() != 1 {
			t.Errorf("%s: error is %v and size is %d, expected an error and size 1", name, err, db.GetSize())
		}
	}
}

func TestOpenRefusesAnotherNetworkOrVersion(t *testing.T) {
	ledger, fs := buildLedger(), crashfs.New()
	db := openDB(t, fs, ledger)
	if _, err := Open(crashfs.Crash(fs), "ledger", testchain.NewFixture(testchain.Options{UnitCount: 3}).Network, nil); err == nil {
		t.Error("another network was accepted")
	}
	batch := db.NewBatch()
	batch.setValue(tableIdentity.buildKey(nil), identity{Version: syncPointFormatVersion + 1, NetworkID: ledger.Network.ID})
	testutil.RequireNoError(t, batch.Commit())
	_, err := Open(crashfs.Crash(fs), "ledger", ledger.Network, nil)
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
}

func TestRecordsAndMetadataSurviveCrashesAndCommits(t *testing.T) {
	ledger, fs := buildLedger(), crashfs.New()
	for index, height := range []uint64{2, 1, 2} {
		batch := openDB(t, fs, ledger).NewBatch()
		batch.setBytes(tableRecord.buildKey(nil, height, uint64(index)), []byte{byte(index)})
		batch.PutMetadata("name", []byte{byte(index)})
		testutil.RequireNoError(t, batch.Commit())
		fs = crashfs.Crash(fs)
	}
	db := openDB(t, fs, ledger)
	testutil.RequireNoError(t, appendBlocks(db, ledger, 3))
	records, err := db.ListRecords()
	requireEncoding(t, records, err, [][]byte{{1}, {0}, {2}})
	value, err := db.GetMetadata("name")
	requireEncoding(t, value, err, []byte{2})
}

func TestTransitionOfVersion2NeedsNoCheckpoint(t *testing.T) {
	ledger, fs := buildLedger(), crashfs.New()
	for _, db := range []*DB{openFilledDB(t, fs, ledger), openDB(t, crashfs.Crash(fs), ledger)} {
		transition, err := db.BuildTransition(1)
		requireEncoding(t, transition, err, ledger.GetTransition(changeHeight))
	}
}

func TestOlderCheckpointChangesNeitherTheHeadNorATransitionOfVersion1(t *testing.T) {
	ledger, fs := buildLedgerOfVersion(protocol.Version1), crashfs.New()
	db := openFilledDB(t, fs, ledger)
	_, err := db.BuildTransition(2)
	testchain.RequireCode(t, err, protocol.CodeNotFound)
	_, err = db.GetValidatorHistory()[:1].Extend(ledger.Network.ID, testutil.RequireValue(db.BuildTransition(1)))
	testutil.RequireNoError(t, err)
	batch := db.NewBatch()
	batch.PutCheckpoint(ledger.SignCheckpoint(db.GetSize()))
	batch.PutCheckpoint(ledger.SignCheckpoint(changeHeight + 1))
	testutil.RequireNoError(t, batch.Commit())

	db = openDB(t, crashfs.Crash(fs), ledger)
	requireEncoding(t, db.GetCheckpoint(), nil, ledger.SignCheckpoint(db.GetSize()))
	transition, err := db.BuildTransition(1)
	change := ledger.Results[changeHeight].Snapshot
	requireEncoding(t, transition, err, protocol.NewCommitTransition(&change.Header, &change.State, change.Validators, ledger.Blocks[changeHeight].Certificate))
	testutil.RequireNoError(t, db.GetValidatorHistory().VerifyCheckpoint(ledger.Network.ID, db.GetCheckpoint()))
}

func TestEveryUpdateHasAReceiptAndAHistory(t *testing.T) {
	ledger := buildLedger()
	db := openFilledDB(t, crashfs.New(), ledger)
	histories := map[protocol.PublicKey][]UpdateLocation{}
	for height, result := range ledger.Results {
		for _, update := range result.Updates {
			envelope := update.Certificate.Envelope.Envelope
			location, err := db.FindUpdate(envelope.Round, envelope.Unit)
			testutil.RequireNoError(t, err)
			receipt, err := db.BuildReceipt(location, ledger.SignCheckpoint(db.GetSize()))
			requireEncoding(t, receipt, err, ledger.GetReceipt(uint64(height), update.EntryIndex, db.GetSize()))
			histories[envelope.Unit] = slices.Insert(histories[envelope.Unit], 0, location)
		}
	}
	for unit, expected := range histories {
		actual, err := db.ListUnitUpdates(unit, math.MaxUint64, 10)
		requireEncoding(t, actual, err, expected)
		actual, err = db.ListUnitUpdates(unit, expected[0].Round, 1)
		requireEncoding(t, actual, err, expected[1:min(2, len(expected))])
	}
}

func TestSummariesAndModelsAreIndexedByRound(t *testing.T) {
	ledger := buildLedger()
	db := openFilledDB(t, crashfs.New(), ledger)
	var expected []protocol.Summary
	for _, result := range ledger.Results {
		expected = append(expected, result.Summaries...)
	}
	actual, err := db.ListSummaries(0, uint64(len(expected)))
	requireEncoding(t, actual, err, expected)
	_, err = db.ListSummaries(1, uint64(len(expected))+1)
	testchain.RequireCode(t, err, protocol.CodeNotFound)
	for _, summary := range expected {
		for round := summary.FirstRound; round <= summary.Round; round++ {
			found, err := db.FindSummary(round)
			requireEncoding(t, found, err, summary)
		}
	}
	currentRound := ledger.Chain.GetSnapshot().State.Round.Number
	for _, round := range []uint64{0, currentRound} {
		_, err = db.FindSummary(round)
		testchain.RequireCode(t, err, protocol.CodeNotFound)
	}
	for modelRound, lastUse := range []uint64{1, 2, currentRound, 0} {
		round, isFound, err := db.GetModelRound(testchain.DeriveModel(uint64(modelRound)).Quantized)
		requireEncoding(t, []any{round, isFound}, err, []any{lastUse, lastUse > 0})
	}
}

func TestTilesHoldTheHeadersAndTheirHashes(t *testing.T) {
	ledger := buildLedger()
	for len(ledger.Blocks) < 259 {
		ledger.AppendNext()
	}
	db := openFilledDB(t, crashfs.New(), ledger)
	var bundle, hashes []byte
	for _, result := range ledger.Results[256:258] {
		header := protocol.Encode(&result.Block.Header)
		bundle = append(binary.BigEndian.AppendUint16(bundle, uint16(len(header))), header...)
		hashes = append(hashes, result.Snapshot.BlockHash[:]...)
	}
	firstTileRoot, err := checkpoint.ComputeRoot(256, &ledger.Log)
	testutil.RequireNoError(t, err)
	for path, expected := range map[string][]byte{
		"/tile/entries/001.p/2": bundle, "/tile/0/001.p/2": hashes, "/tile/1/000.p/1": firstTileRoot[:],
		"/tile/0/001.p/4": nil, "/tile/entries/001": nil, "/tile/1/000.p/2": nil,
	} {
		tile, err := ParseTilePath(path)
		testutil.RequireNoError(t, err)
		if actual, err := db.ReadTile(tile); !bytes.Equal(actual, expected) || (err != nil) != (expected == nil) {
			t.Errorf("%s is %x with error %v, expected %x", path, actual, err, expected)
		}
	}
}

func FuzzParseTilePath(f *testing.F) {
	for _, seed := range []string{
		"0/000.p/3", "entries/000.p/1", "data/000", "7/000.p/1", "63/000", "0/x001/234", "0/x999/x999/x999/x999/x999/x999/999", "-1/000",
	} {
		f.Add("/tile/" + seed)
	}
	db := openFilledDB(f, crashfs.New(), buildLedger())
	f.Fuzz(func(t *testing.T, path string) {
		tile, err := ParseTilePath(path)
		if err != nil {
			return
		}
		requiredSize := tile.GetRequiredSize()
		if _, err := db.ReadTile(tile); requiredSize == 0 || requiredSize > protocol.MaxLogSize || (err == nil) != (requiredSize <= db.GetSize()) {
			t.Fatalf("%q requires size %d and has read error %v", path, requiredSize, err)
		}
	})
}
