package ledgerdb

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// BuildHeaderProof proves that the header at height is in the log of size.
func (db *DB) BuildHeaderProof(height, size uint64) (*protocol.HeaderProof, error) {
	header, state, err := db.GetHeaderAndState(height)
	if err != nil {
		return nil, err
	}
	proof, err := checkpoint.ProveInclusion(height, size, db)
	if err != nil {
		return nil, err
	}
	return &protocol.HeaderProof{Header: *header, Proof: proof, State: *state}, nil
}

// BuildHead returns signed with the proof of its last header.
func (db *DB) BuildHead(signed *protocol.SignedCheckpoint) (*protocol.Head, error) {
	last, err := db.BuildHeaderProof(signed.Checkpoint.Size-1, signed.Checkpoint.Size)
	if err != nil {
		return nil, err
	}
	return &protocol.Head{Checkpoint: *signed, Last: *last}, nil
}

// BuildTransition proves the validator change that starts epoch, with its commit certificate.
func (db *DB) BuildTransition(epoch uint64) (*protocol.Transition, error) {
	current := db.index.Load()
	if epoch == 0 || epoch >= uint64(len(current.validators)) {
		return nil, describeNotFound(pebble.ErrNotFound, "transition to epoch %d", epoch)
	}
	validators := current.validators[epoch]
	if current.gap != nil && validators.ChangeHeight >= current.gap.Start && validators.ChangeHeight < current.gap.End {
		return loadValue[protocol.Transition](db, tableTransitionProof.buildKey(nil, epoch))
	}
	header, state, err := db.GetHeaderAndState(validators.ChangeHeight)
	if err != nil {
		return nil, err
	}
	committed, err := db.GetBlock(validators.ChangeHeight)
	if err != nil {
		return nil, err
	}
	return protocol.NewCommitTransition(header, state, validators, committed.Certificate), nil
}

// ListTransitions proves the validator changes from epoch 1 to lastEpoch.
func (db *DB) ListTransitions(lastEpoch uint64) (transitions []protocol.Transition, _ error) {
	for epoch := range lastEpoch {
		transition, err := db.BuildTransition(epoch + 1)
		if err != nil {
			return nil, err
		}
		transitions = append(transitions, *transition)
	}
	return transitions, nil
}

// Closing is the block that closed or skipped a round. Round 0 is closed at height 0.
type Closing struct {
	Height uint64
	// Gaps is nil unless the state at Height has the UnitGaps of the round.
	Gaps *checkpoint.GapTree
}

// FindClosing returns the closing of round, which must be closed in state.
func (db *DB) FindClosing(round uint64, state *protocol.State) (closing Closing, _ error) {
	if round == 0 {
		return closing, nil
	}
	record, err := db.loadClosingRecord(round, state)
	if err != nil || record.IsSkipped {
		return Closing{Height: record.Height}, err
	}
	manifests := make([]*protocol.Manifest, len(record.Manifests))
	for index, hash := range record.Manifests {
		if manifests[index], err = LoadObject[protocol.Manifest](db, hash); err != nil {
			return closing, err
		}
		record.Height = manifests[index].CutoffHeight
	}
	closing.Height = record.Height
	header, err := db.GetHeader(closing.Height)
	if err == nil && header.Version >= protocol.Version4 {
		closing.Gaps = checkpoint.NewGapTree(manifests...)
	}
	return closing, err
}

// loadClosingRecord derives a record that indexClosing omits from the default task. It may then lack its Height.
func (db *DB) loadClosingRecord(round uint64, state *protocol.State) (record closingRecord, _ error) {
	isInGap := db.watchRoundInGap(round)
	_, upper := tableClosing.getBounds()
	var stored *closingRecord
	err := db.scanForward(tableClosing.buildKey(nil, round), upper, 1, func(_, data []byte) (err error) {
		stored, err = decodeStored[closingRecord](data)
		return err
	})
	switch {
	case err != nil:
		return record, err
	case stored != nil && stored.FirstRound <= round:
		return *stored, nil
	case state.HasTasks() && isInGap():
		return record, fmt.Errorf("closing of round %d: %w", round, ErrIncomplete)
	case round == state.Round.Number:
		return closingRecord{Manifests: []protocol.Hash{state.Round.Manifest}}, nil
	}
	summary, err := db.FindSummary(round)
	if err != nil {
		return record, err
	}
	isSkipped := summary.Reason == protocol.ReasonSkipped
	return closingRecord{Height: summary.Height, IsSkipped: isSkipped, Manifests: []protocol.Hash{summary.Manifest}}, nil
}

// entryTree is a block with the Merkle tree of its entries.
type entryTree struct {
	block *protocol.Block
	log   *checkpoint.MemoryLog
}

func newEntryTree(block *protocol.Block) *entryTree {
	return &entryTree{block: block, log: checkpoint.NewEntryTree(block.Entries)}
}

// CacheBlock lets the first receipts from block, which is stored and immutable, omit its decoding.
func (db *DB) CacheBlock(block *protocol.Block) {
	db.entryTrees.Add(block.Header.Height, sync.OnceValues(func() (*entryTree, error) { return newEntryTree(block), nil }))
}

// getEntryTree builds the tree of a block once, however many receipts wait for it.
func (db *DB) getEntryTree(height uint64) (*entryTree, error) {
	load, isCached := db.entryTrees.Get(height)
	if !isCached {
		load = sync.OnceValues(func() (*entryTree, error) {
			committed, err := db.GetBlock(height)
			if err != nil {
				db.entryTrees.Remove(height)
				return nil, err
			}
			return newEntryTree(&committed.Block), nil
		})
		if concurrent, isPresent, _ := db.entryTrees.PeekOrAdd(height, load); isPresent {
			load = concurrent
		}
	}
	return load()
}

func (db *DB) loadUpdate(location UpdateLocation) (*entryTree, *protocol.AvailabilityCertificate, error) {
	tree, err := db.getEntryTree(location.Height)
	if err != nil {
		return nil, nil, err
	}
	entries := tree.block.Entries
	if location.EntryIndex >= uint32(len(entries)) || entries[location.EntryIndex].Update == nil {
		return nil, nil, fmt.Errorf("entry %d at height %d is not an update", location.EntryIndex, location.Height)
	}
	return tree, entries[location.EntryIndex].Update, nil
}

// GetUpdateCertificate returns the committed update at location.
func (db *DB) GetUpdateCertificate(location UpdateLocation) (*protocol.AvailabilityCertificate, error) {
	_, certificate, err := db.loadUpdate(location)
	return certificate, err
}

// BuildReceipt proves that signed covers the update at location.
func (db *DB) BuildReceipt(location UpdateLocation, signed *protocol.SignedCheckpoint) (*protocol.Receipt, error) {
	tree, certificate, err := db.loadUpdate(location)
	if err != nil {
		return nil, err
	}
	entryProof, err := checkpoint.ProveInclusion(uint64(location.EntryIndex), uint64(len(tree.block.Entries)), tree.log)
	if err != nil {
		return nil, err
	}
	headerProof, err := checkpoint.ProveInclusion(location.Height, signed.Checkpoint.Size, db)
	if err != nil {
		return nil, err
	}
	return &protocol.Receipt{
		Version:     protocol.ReceiptVersion,
		Certificate: *certificate,
		EntryIndex:  location.EntryIndex,
		EntryProof:  entryProof,
		Header:      tree.block.Header,
		HeaderProof: headerProof,
		Checkpoint:  *signed,
	}, nil
}
