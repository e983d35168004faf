package ledgerdb

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// Batch is a set of writes that a crash keeps or drops together. Commit reports the first
// error of any method. A database has at most one open batch.
type Batch struct {
	db     *DB
	writes *pebble.Batch
	// index is the index of the database after the batch.
	index index
	// logHashes holds the log hashes that the batch adds.
	logHashes map[int64]tlog.Hash
	err       error
}

// NewBatch returns an empty batch.
func (db *DB) NewBatch() *Batch {
	return &Batch{db: db, writes: db.store.NewBatch(), index: *db.index.Load(), logHashes: map[int64]tlog.Hash{}}
}

func (b *Batch) recordError(err error) {
	b.err = cmp.Or(b.err, err)
}

func (b *Batch) setBytes(key, value []byte) { b.recordError(b.writes.Set(key, value, nil)) }

func (b *Batch) setValue(key []byte, value any) { b.setBytes(key, protocol.Encode(value)) }

// AppendBlock adds the next block with everything derived from it.
func (b *Batch) AppendBlock(result *chain.Result, certificate *protocol.VoteCertificate) {
	height := result.Block.Header.Height
	if height != b.index.size {
		b.recordError(fmt.Errorf("appended block has height %d, expected %d", height, b.index.size))
		return
	}
	b.index.size++
	b.putBlock(result, certificate)
	b.indexFormerStores(b.index.roster, result.Snapshot)
	b.index.roster = result.Snapshot.Roster
	b.indexValidators(result.Snapshot.Validators)
}

// putBlock writes a block and the keys derived from it. Later blocks may already be stored.
func (b *Batch) putBlock(result *chain.Result, certificate *protocol.VoteCertificate) {
	height := result.Block.Header.Height
	header := protocol.Encode(&result.Block.Header)
	committed := protocol.Encode(&protocol.CommittedBlock{Block: *result.Block, Certificate: *certificate})
	b.setBytes(tableHeader.buildKey(nil, height), header)
	b.setBytes(tableBody.buildKey(nil, height), committed[len(committedBlockPrefix)+len(header):])
	b.appendLogHashes(height, result.Snapshot.BlockHash)
	for _, object := range result.Objects {
		b.setBytes(tableObject.buildKey(object.Hash[:]), object.Data)
	}
	for _, update := range result.Updates {
		envelope := &update.Certificate.Envelope.Envelope
		b.setValue(tableUpdate.buildKey(envelope.Unit[:], envelope.Round), entryPosition{Height: height, EntryIndex: uint32(update.EntryIndex)})
	}
	b.indexRounds(result)
}

// indexValidators stores validators if they are new.
func (b *Batch) indexValidators(validators protocol.ValidatorSet) {
	if validators.Epoch == uint64(len(b.index.validators)) {
		b.setValue(tableValidators.buildKey(nil, validators.Epoch), &validators)
		b.index.validators = append(slices.Clip(b.index.validators), validators)
	}
}

func (b *Batch) appendLogHashes(height uint64, blockHash protocol.Hash) {
	hashes, err := tlog.StoredHashesForRecordHash(int64(height), tlog.Hash(blockHash), tlog.HashReaderFunc(b.readLogHashes))
	b.recordError(err)
	firstIndex := tlog.StoredHashIndex(0, int64(height))
	for offset, hash := range hashes {
		// The subtrees directly before a sync point keep the roots that its checkpoint has proved.
		if gap := b.index.gap; gap == nil || height >= gap.End || height>>offset != gap.End>>offset^1 {
			b.putLogHash(firstIndex+int64(offset), hash)
		}
	}
}

func (b *Batch) putLogHash(hashIndex int64, hash tlog.Hash) {
	b.logHashes[hashIndex] = hash
	b.setBytes(buildLogHashKey(hashIndex), hash[:])
}

func (b *Batch) readLogHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, hashIndex := range indexes {
		hash, isInBatch := b.logHashes[hashIndex]
		if !isInBatch {
			stored, err := b.db.ReadHashes([]int64{hashIndex})
			if err != nil {
				return nil, err
			}
			hash = stored[0]
		}
		hashes[position] = hash
	}
	return hashes, nil
}

func (b *Batch) indexSummary(summary *protocol.Summary) {
	b.setValue(tableSummary.buildTaskKey(summary.Task, nil, summary.Index), summary)
	b.setValue(tableRound.buildTaskKey(summary.Task, nil, summary.Round), summary.Index)
}

func (b *Batch) indexRounds(result *chain.Result) {
	for index := range result.AllSummaries {
		summary := &result.AllSummaries[index]
		b.indexSummary(summary)
		b.indexModel(summary.Task, summary.Model, summary.Round)
	}
	if result.Snapshot.State.Round.OpenHeight == result.Block.Header.Height {
		for _, task := range result.Snapshot.ListTasks() {
			b.indexModel(task.State.Task, task.State.Round.BaseModel, task.State.Round.Number)
		}
	}
	b.indexClosing(result)
}

// indexClosing records the closed and skipped rounds that the summaries of the default task may not describe.
func (b *Batch) indexClosing(result *chain.Result) {
	state, height := &result.Snapshot.State, result.Block.Header.Height
	if state.ClosedRound == 0 || !state.HasTasks() && (result.Manifest != nil || !result.HasClosedRound) {
		return
	}
	if result.HasClosedRound {
		record := closingRecord{Height: height, FirstRound: state.ClosedRound, Manifests: result.ManifestHashes}
		b.setValue(tableClosing.buildKey(nil, state.ClosedRound), &record)
	}
	if lastRound := state.Round.Number - 1; lastRound > state.ClosedRound {
		record := closingRecord{Height: height, FirstRound: state.ClosedRound + 1, IsSkipped: true}
		b.setValue(tableClosing.buildKey(nil, lastRound), &record)
	}
}

func (b *Batch) indexModel(task protocol.TaskName, model protocol.ModelHashes, round uint64) {
	for _, hash := range model.ListFiles() {
		if gap := b.index.gap; gap != nil && round <= gap.EndRound {
			laterRound, _, err := b.db.SelectTask(task).loadModelRound(hash)
			b.recordError(err)
			if laterRound > round {
				continue
			}
		}
		b.setValue(tableModel.buildTaskKey(task, hash[:]), round)
	}
}

// PutCheckpoint keeps a checkpoint that the caller has verified, if it is the largest and its
// last header is stored, without which it yields no head.
func (b *Batch) PutCheckpoint(signed *protocol.SignedCheckpoint) {
	size := signed.Checkpoint.Size
	if size > b.index.size {
		b.recordError(fmt.Errorf("checkpoint has size %d, but the ledger has %d blocks", size, b.index.size))
		return
	}
	if (b.index.checkpoint == nil || size > b.index.checkpoint.Checkpoint.Size) && !b.index.gap.lacksHeader(size-1) {
		b.setValue(tableCheckpoint.buildKey(nil), signed)
		b.index.checkpoint = signed
	}
}

// PutMetadata sets an opaque value that commits do not delete.
func (b *Batch) PutMetadata(name string, value []byte) {
	b.setBytes(tableMetadata.buildKey([]byte(name)), value)
}

// Commit makes the batch and all earlier ones durable, then visible, and releases it. After
// a failed write, every later commit fails until the database is reopened.
func (b *Batch) Commit() error {
	return b.apply(func() error {
		if err := b.db.writeBatch(b.writes, pebble.Sync); err != nil {
			return err
		}
		b.db.writeDurableSize(b.index.size)
		return nil
	})
}

// CommitWithoutSync is Commit for writes that a crash may drop because they can be
// fetched again, such as a checkpoint. It refuses a batch with a new last block.
func (b *Batch) CommitWithoutSync() error {
	if b.index.size != b.db.GetSize() {
		b.recordError(errors.New("a batch with a block must be synced"))
	}
	return b.apply(func() error { return b.db.writeBatch(b.writes, pebble.NoSync) })
}

func (db *DB) writeBatch(writes *pebble.Batch, options *pebble.WriteOptions) error {
	return db.storeFS.checkWrite(func() error { return db.store.Apply(writes, options) })
}

func (b *Batch) apply(write func() error) error {
	b.recordError(b.db.storeFS.getFailure())
	if b.err == nil && !b.writes.Empty() {
		b.recordError(write())
	}
	b.recordError(b.writes.Close())
	if b.err != nil {
		return fmt.Errorf("write ledger database: %w", b.err)
	}
	committed := b.index
	b.db.index.Store(&committed)
	return nil
}
