package ledgerdb

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// SyncPoint is a verified block that opens a round. With the objects that chain.Restore loads for
// it, which include the replay window, a database can continue from it without the earlier blocks.
// The manual and the logs call it a snapshot.
type SyncPoint struct {
	Block *protocol.CommittedBlock
	// Frontier is the result of checkpoint.ExtractFrontier for the height of Block.
	Frontier []protocol.Hash
	// Transitions holds the validator changes from epoch 1 to the epoch of Block.
	Transitions []protocol.Transition
}

// BuildSyncPoint returns the sync point of the current round.
func (db *DB) BuildSyncPoint() (*SyncPoint, error) {
	_, state, err := db.GetHeaderAndState(db.GetSize() - 1)
	if err != nil {
		return nil, err
	}
	syncPoint, height := &SyncPoint{}, state.Round.OpenHeight
	if syncPoint.Block, err = db.GetBlock(height); err != nil {
		return nil, err
	}
	if syncPoint.Transitions, err = db.ListTransitions(syncPoint.Block.Block.Header.Epoch); err != nil {
		return nil, err
	}
	syncPoint.Frontier, err = checkpoint.ProveInclusion(height, height+1, db) // The last leaf has only left siblings.
	return syncPoint, err
}

// PutObject stores an object of a sync point, which becomes durable with the next Batch.Commit. Unlike
// a batch, it may be used by any goroutine.
func (db *DB) PutObject(object chain.Object) error {
	return db.useStore(func(store *pebble.DB) error {
		return db.storeFS.checkWrite(func() error { return store.Set(tableObject.buildKey(object.Hash[:]), object.Data, pebble.NoSync) })
	})
}

// PutSummaries indexes verified summaries of the gap, whose manifests and configs are stored, like PutObject.
func (db *DB) PutSummaries(summaries []protocol.Summary) error {
	return db.useStore(func(store *pebble.DB) error {
		batch := Batch{writes: store.NewBatch()}
		defer batch.writes.Close()
		for index := range summaries {
			batch.indexSummary(&summaries[index])
		}
		return db.storeFS.checkWrite(func() error { return cmp.Or(batch.err, batch.writes.Commit(pebble.NoSync)) })
	})
}

// AppendSyncPoint skips to the block of syncPoint, after which the chain is restored. The database
// must have its objects. summaries holds the last summaries of each task in ascending order, with their objects
// also stored. The skipped blocks join the gap.
func (b *Batch) AppendSyncPoint(syncPoint *SyncPoint, restored *chain.Snapshot, summaries []protocol.Summary) {
	height := restored.Header.Height
	if height < b.index.size || len(syncPoint.Frontier) != bits.OnesCount64(height) {
		b.recordError(fmt.Errorf("snapshot has height %d and %d log hashes, but the ledger has %d blocks", height, len(syncPoint.Frontier), b.index.size))
		return
	}
	gap := Gap{Start: b.index.size, End: height, EndRound: restored.State.Round.Number, SummariesFrom: restored.State.Round.Number}
	if b.index.gap != nil {
		gap.Start = b.index.gap.Start
	}
	if len(summaries) > 0 && summaries[0].Task == protocol.DefaultTask {
		gap.SummariesFrom = summaries[0].FirstRound
	}
	b.setGap(&gap)
	b.setValue(tableIdentity.buildKey(nil), identity{Version: syncPointFormatVersion, NetworkID: restored.NetworkID})
	remainingSize := height
	for _, hash := range syncPoint.Frontier {
		level := bits.TrailingZeros64(remainingSize)
		remainingSize -= 1 << level
		b.putLogHash(tlog.StoredHashIndex(level, int64(remainingSize>>level)), tlog.Hash(hash))
	}
	for index := range syncPoint.Transitions {
		transition := &syncPoint.Transitions[index]
		b.indexValidators(transition.Validators)
		b.setValue(tableTransitionProof.buildKey(nil, transition.Validators.Epoch), transition)
	}
	b.index.size = height
	b.AppendBlock(&chain.Result{Block: &syncPoint.Block.Block, Snapshot: restored, AllSummaries: summaries},
		&syncPoint.Block.Certificate)
}
