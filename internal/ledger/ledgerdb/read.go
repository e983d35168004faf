package ledgerdb

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// GetSize returns the number of durable blocks, which is the last height plus one.
func (db *DB) GetSize() uint64 { return db.index.Load().size }

// GetValidatorHistory returns the validator sets of all epochs. The caller must not modify it.
func (db *DB) GetValidatorHistory() checkpoint.ValidatorHistory {
	return slices.Clip(db.index.Load().validators)
}

// GetRoster returns the roster after the last block.
func (db *DB) GetRoster() *protocol.Roster { return db.index.Load().roster }

// GetCheckpoint returns the largest signed checkpoint, or nil.
func (db *DB) GetCheckpoint() *protocol.SignedCheckpoint { return db.index.Load().checkpoint }

// ListRecords returns the consensus records that release 0.1 stored, in write order.
func (db *DB) ListRecords() (records [][]byte, err error) {
	err = db.scanTable(tableRecord, func(_, value []byte) error {
		records = append(records, bytes.Clone(value))
		return nil
	})
	return records, err
}

// GetMetadata returns the value of name, or nil if there is none.
func (db *DB) GetMetadata(name string) ([]byte, error) {
	value, err := db.loadBytes(tableMetadata.buildKey([]byte(name)))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return value, err
}

// ReadHashes implements tlog.HashReader.
func (db *DB) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashCount, hashes := tlog.StoredHashCount(int64(db.GetSize())), make([]tlog.Hash, len(indexes))
	// One iterator keeps its tables and blocks open from one hash to the next.
	lower, upper := tableLogHash.getBounds()
	return hashes, db.useIterator(lower, upper, func(iterator *pebble.Iterator) error {
		for position, hashIndex := range indexes {
			if hashIndex >= hashCount {
				return describeNotFound(pebble.ErrNotFound, "log hash with index %d", hashIndex)
			}
			var isCached bool
			hashes[position], isCached = db.logHashes.Get(hashIndex)
			if isCached {
				continue
			}
			key := buildLogHashKey(hashIndex)
			if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) || len(iterator.Value()) != tlog.HashSize {
				if db.GetGap() != nil {
					return fmt.Errorf("log hash with index %d: %w", hashIndex, ErrIncomplete)
				}
				return fmt.Errorf("ledger database lacks the log hash with index %d", hashIndex)
			}
			hashes[position] = tlog.Hash(iterator.Value())
			db.logHashes.Add(hashIndex, hashes[position])
		}
		return nil
	})
}

// loadBlockPart hides a block that Pebble already shows while its sync is in progress.
func (db *DB) loadBlockPart(source table, height uint64) ([]byte, error) {
	signal, current := db.damage.Load(), db.index.Load() // Replace changes the signal last.
	if height >= current.size {
		return nil, describeNotFound(pebble.ErrNotFound, "block at height %d", height)
	}
	data, err := db.loadBytes(source.buildKey(nil, height))
	if errors.Is(err, pebble.ErrNotFound) && !current.gap.lacksHeader(height) {
		db.reportDamage(signal, fmt.Errorf("the block at height %d is missing", height))
		return nil, errDamagedRead
	}
	return data, describeMissing(err, true, "block at height %d", height)
}

// GetHeader returns the header at height.
func (db *DB) GetHeader(height uint64) (*protocol.Header, error) {
	data, err := db.loadBlockPart(tableHeader, height)
	if err != nil {
		return nil, err
	}
	return decodeStored[protocol.Header](data)
}

// GetEncodedBlock returns the encoding of the protocol.CommittedBlock at height.
func (db *DB) GetEncodedBlock(height uint64) ([]byte, error) {
	header, err := db.loadBlockPart(tableHeader, height)
	if err != nil {
		return nil, err
	}
	body, err := db.loadBlockPart(tableBody, height)
	if err != nil {
		return nil, err
	}
	return slices.Concat(committedBlockPrefix, header, body), nil
}

// GetBlock returns the block at height.
func (db *DB) GetBlock(height uint64) (*protocol.CommittedBlock, error) {
	data, err := db.GetEncodedBlock(height)
	if err != nil {
		return nil, err
	}
	return decodeStored[protocol.CommittedBlock](data)
}

// GetObject returns the ledger object with hash. The caller must not modify it.
func (db *DB) GetObject(hash protocol.Hash) ([]byte, error) {
	if data, isCached := db.largeObjects.Get(hash); isCached {
		return data, nil
	}
	data, err := db.readObject(hash)
	if err == nil && len(data) >= largeObjectSize {
		db.largeObjects.Add(hash, data)
	}
	return data, err
}

// readObject is GetObject without the cache, for an object that is read once.
func (db *DB) readObject(hash protocol.Hash) ([]byte, error) {
	hadGap := db.GetGap() != nil
	data, err := db.loadBytes(tableObject.buildKey(hash[:]))
	return data, describeMissing(err, hadGap || db.GetGap() != nil, "object with hash %s", hash)
}

// LoadObject returns the decoded ledger object with hash.
func LoadObject[T any](db *DB, hash protocol.Hash) (*T, error) {
	return chain.LoadObject[T](db.GetObject, hash)
}

// GetHeaderAndState returns the header at height and the state after it.
func (db *DB) GetHeaderAndState(height uint64) (*protocol.Header, *protocol.State, error) {
	header, err := db.GetHeader(height)
	if err != nil {
		return nil, nil, err
	}
	state, err := LoadObject[protocol.State](db, header.State)
	return header, state, err
}
