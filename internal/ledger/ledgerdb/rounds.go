package ledgerdb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/protocol"
)

// TaskDB reads the summaries and the models of one task. A DB embeds that of the default task.
type TaskDB struct {
	db   *DB
	task protocol.TaskName
}

// SelectTask returns the reader of the task with name. An unknown task has no summaries.
func (db *DB) SelectTask(name protocol.TaskName) TaskDB { return TaskDB{db, name} }

// ListSummaries returns the summaries with indexes start to end-1, all of which must exist.
func (t TaskDB) ListSummaries(start, end uint64) ([]protocol.Summary, error) {
	if start >= end {
		return nil, nil
	}
	size, hadGap := t.db.GetSize(), t.db.GetGap() != nil
	var summaries []protocol.Summary
	err := t.db.scanForward(tableSummary.buildTaskKey(t.task, nil, start),
		tableSummary.buildTaskKey(t.task, nil, end), math.MaxInt, func(_, data []byte) error {
			summary, err := decodeStored[protocol.Summary](data)
			if err == nil && summary.Height < size && summary.Index == start+uint64(len(summaries)) {
				summaries = append(summaries, *summary)
			}
			return err
		})
	if err != nil {
		return nil, err
	}
	if missingIndex := start + uint64(len(summaries)); missingIndex < end {
		return nil, describeMissing(pebble.ErrNotFound, hadGap || t.db.GetGap() != nil, "summary with index %d",
			missingIndex)
	}
	return summaries, nil
}

// ListEncodedSummaries is ListSummaries without decoding, for summaries that a checkpoint covers.
func (t TaskDB) ListEncodedSummaries(start, end uint64) ([]cbor.RawMessage, error) {
	summaries, hadGap := []cbor.RawMessage{}, t.db.GetGap() != nil
	err := t.db.scanForward(tableSummary.buildTaskKey(t.task, nil, start),
		tableSummary.buildTaskKey(t.task, nil, end), math.MaxInt, func(_, data []byte) error {
			summaries = append(summaries, bytes.Clone(data))
			return nil
		})
	if err == nil && start+uint64(len(summaries)) < end {
		return nil, describeMissing(pebble.ErrNotFound, hadGap || t.db.GetGap() != nil,
			"complete range of summaries from %d to %d", start, end)
	}
	return summaries, err
}

// FindSummary returns the summary that covers round.
func (t TaskDB) FindSummary(round uint64) (*protocol.Summary, error) {
	var summaries []protocol.Summary
	isInGap := t.db.watchRoundInGap(round)
	upper := tableRound.buildTaskKey(t.task, nil, math.MaxUint64)
	err := t.db.scanForward(tableRound.buildTaskKey(t.task, nil, round), upper, 1, func(_, data []byte) error {
		summaryIndex, err := decodeStored[uint64](data)
		if err == nil {
			summaries, err = t.ListSummaries(*summaryIndex, *summaryIndex+1)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(summaries) == 0 || round < summaries[0].FirstRound {
		return nil, describeMissing(pebble.ErrNotFound, round > 0 && isInGap(), "summary of round %d", round)
	}
	return &summaries[0], nil
}

// GetModelRound returns the greatest round number whose base model or result includes the
// model, 8-bit copy or optimizer state with fileHash. The initial model counts as round 0.
func (t TaskDB) GetModelRound(fileHash protocol.Hash) (round uint64, isFound bool, err error) {
	earlierGap := t.db.GetGap()
	round, isFound, err = t.loadModelRound(fileHash)
	if gap := cmp.Or(t.db.GetGap(), earlierGap); err == nil && gap != nil && round < gap.EndRound {
		return 0, false, fmt.Errorf("last round of model file %s: %w", fileHash, ErrIncomplete)
	}
	return round, isFound, err
}

func (t TaskDB) loadModelRound(fileHash protocol.Hash) (round uint64, isFound bool, err error) {
	stored, err := loadValue[uint64](t.db, tableModel.buildTaskKey(t.task, fileHash[:]))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	return *stored, true, nil
}

// UpdateLocation is the position of a committed update in the ledger.
type UpdateLocation struct {
	Round      uint64
	Height     uint64
	EntryIndex uint32
}

// FindUpdate returns the location of the update of unit in round.
func (db *DB) FindUpdate(round uint64, unit protocol.PublicKey) (UpdateLocation, error) {
	isInGap := db.watchRoundInGap(round)
	position, err := loadValue[entryPosition](db, tableUpdate.buildKey(unit[:], round))
	if err == nil && position.Height >= db.GetSize() {
		err = pebble.ErrNotFound
	}
	if err != nil {
		return UpdateLocation{}, describeMissing(err, isInGap(), "update of unit %s in round %d", unit, round)
	}
	return UpdateLocation{Round: round, Height: position.Height, EntryIndex: position.EntryIndex}, nil
}

// ListUnitUpdates returns at most limit updates of unit in the rounds below beforeRound,
// newest first.
func (db *DB) ListUnitUpdates(unit protocol.PublicKey, beforeRound uint64, limit int) (locations []UpdateLocation, err error) {
	size, earlierGap := db.GetSize(), db.GetGap()
	err = db.scanBackward(tableUpdate.buildKey(unit[:]), tableUpdate.buildKey(unit[:], beforeRound), limit, func(key, data []byte) error {
		position, err := decodeStored[entryPosition](data)
		if err == nil && position.Height < size {
			locations = append(locations, UpdateLocation{Round: parseLastNumber(key), Height: position.Height, EntryIndex: position.EntryIndex})
		}
		return err
	})
	if gap := cmp.Or(db.GetGap(), earlierGap); err == nil && gap != nil && limit > 0 && (len(locations) < limit || locations[limit-1].Round < gap.EndRound) {
		return nil, fmt.Errorf("updates of unit %s before round %d: %w", unit, gap.EndRound, ErrIncomplete)
	}
	return locations, err
}
