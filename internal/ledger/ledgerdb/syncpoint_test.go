package ledgerdb

import (
	"errors"
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// appendSnapshot makes db skip to the block at height, which opens a round.
func appendSnapshot(t *testing.T, db *DB, ledger *testchain.Ledger, height int) {
	source := openDB(t, crashfs.New(), ledger)
	testutil.RequireNoError(t, appendBlocks(source, ledger, height+1))
	syncPoint := testutil.RequireValue(source.BuildSyncPoint())
	restored := testutil.RequireValue(chain.Restore(ledger.Network, &syncPoint.Block.Block.Header, func(hash protocol.Hash) ([]byte, error) {
		data := testutil.RequireValue(source.GetObject(hash))
		return data, db.PutObject(chain.Object{Hash: hash, Data: data})
	}))
	batch := db.NewBatch()
	batch.AppendSyncPoint(syncPoint, restored.GetSnapshot(), ledger.Results[height].AllSummaries)
	testutil.RequireNoError(t, batch.Commit())
}

// compareReads checks that each read of db gives the answer of complete, or ErrIncomplete while db has a gap.
func compareReads(t *testing.T, db, complete *DB, ledger *testchain.Ledger) {
	t.Helper()
	compare := func(name string, read func(*DB) (any, error)) {
		t.Helper()
		actual, err := read(db)
		if errors.Is(err, ErrIncomplete) && db.GetGap() != nil {
			return
		}
		expected, expectedErr := read(complete)
		testutil.RequireEqual(t, "error of "+name, err, expectedErr)
		testutil.RequireEqual(t, name, protocol.Encode(actual), protocol.Encode(expected))
	}
	for index, result := range ledger.Results {
		number := uint64(index)
		compare("block", func(db *DB) (any, error) { return db.GetBlock(number) })
		compare("proof", func(db *DB) (any, error) { return checkpoint.ProveInclusion(number, db.GetSize(), db) })
		compare("summary", func(db *DB) (any, error) { return db.FindSummary(number) })
		compare("summaries", func(db *DB) (any, error) { return db.ListSummaries(number/2, number) })
		compare("transition", func(db *DB) (any, error) { return db.BuildTransition(number) })
		compare("model round", func(db *DB) (any, error) {
			round, isFound, err := db.GetModelRound(testchain.DeriveModel(number).Model)
			return []any{round, isFound}, err
		})
		for _, object := range result.Objects {
			compare("object", func(db *DB) (any, error) { return db.GetObject(object.Hash) })
		}
		for _, update := range result.Updates {
			envelope := &update.Certificate.Envelope.Envelope
			compare("update", func(db *DB) (any, error) { return db.FindUpdate(envelope.Round, envelope.Unit) })
			compare("updates", func(db *DB) (any, error) { return db.ListUnitUpdates(envelope.Unit, math.MaxUint64, 2) })
		}
	}
	for _, path := range []string{"/tile/entries/000.p/9", "/tile/0/000.p/9"} {
		compare("tile", func(db *DB) (any, error) { return db.ReadTile(testutil.RequireValue(ParseTilePath(path))) })
	}
}

func TestDatabaseWithAGapGivesNoWrongAnswerAndEndsComplete(t *testing.T) {
	ledger := buildLedger()
	complete := openFilledDB(t, crashfs.New(), ledger)
	var openHeights []int
	for height, result := range ledger.Results {
		if result.HasOpenedRound {
			openHeights = append(openHeights, height)
		}
	}
	for selection := 1; selection < 1<<len(openHeights); selection++ {
		fs := crashfs.New()
		db := openDB(t, fs, ledger)
		for index, height := range openHeights {
			if selection>>index&1 == 1 {
				appendSnapshot(t, db, ledger, height)
			}
		}
		testutil.RequireNoError(t, appendBlocks(db, ledger, len(ledger.Blocks)))
		db = openDB(t, crashfs.Crash(fs), ledger)
		testutil.RequireEqual(t, "root", testutil.RequireValue(checkpoint.ComputeRoot(db.GetSize(), db)), ledger.Log.GetCheckpoint().Root)
		testutil.RequireValue(db.BuildTransition(1))
		for compareReads(t, db, complete, ledger); db.GetGap() != nil; compareReads(t, db, complete, ledger) {
			height, batch := db.GetGap().Start, db.NewBatch()
			batch.FillGap(ledger.Results[height-1].Snapshot, ledger.Results[height], &ledger.Blocks[height].Certificate)
			testutil.RequireNoError(t, batch.CommitWithoutSync())
		}
	}
}

func TestFilledGapRestoresTheTimesOfRemovals(t *testing.T) {
	ledger := buildLedger()
	complete, db := openFilledDB(t, crashfs.New(), ledger), openDB(t, crashfs.New(), ledger)
	_, state, err := complete.GetHeaderAndState(complete.GetSize() - 1)
	testutil.RequireNoError(t, err)
	appendSnapshot(t, db, ledger, int(state.Round.OpenHeight))
	testutil.RequireEqual(t, "height of the removal before the replay", db.ListFormerStores()[0].Height, state.Round.OpenHeight)
	for height := uint64(1); height <= state.Round.OpenHeight; height++ {
		batch := db.NewBatch()
		batch.FillGap(ledger.Results[height-1].Snapshot, ledger.Results[height], &ledger.Blocks[height].Certificate)
		testutil.RequireNoError(t, batch.Commit())
	}
	testutil.RequireEqual(t, "former stores", db.ListFormerStores(), complete.ListFormerStores())
}

func TestLostObjectOfASnapshotStartsARebuild(t *testing.T) {
	ledger, disk := buildLedger(), crashfs.New()
	db := openDB(t, disk, ledger)
	appendSnapshot(t, db, ledger, changeHeight)
	testutil.RequireNoError(t, errors.Join(db.store.Delete(tableObject.buildKey(ledger.Blocks[changeHeight].Block.Header.State[:]), nil), db.Close()))
	testutil.RequireEqual(t, "health", openDB(t, disk, ledger).GetHealth(), Health{DamagedCopyCount: 1})
}
