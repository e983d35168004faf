// Package ledgerdb stores the ledger of a validator or a store in Pebble, and builds
// the proofs that readers request.
//
// One goroutine writes, through batches. Any goroutine may read, and sees a block only
// after it is durable. A missing item is an error with protocol.CodeNotFound. A restart
// reads no block before the current round, and a proof reads O(log n) hashes.
//
// A database may skip to a SyncPoint, and then has a Gap until the older blocks are added. An item
// that may be in the gap is an error with ErrIncomplete instead. Damage is reported through
// WatchDamage, and fails only the reads that meet it.
//
// A key is one byte, followed by big-endian uint64 numbers, hashes or public keys:
//
//	f                    format version and network ID
//	h height             protocol.Header
//	b height             the rest of the protocol.CommittedBlock: entries, certificate
//	l tier index         log hash; tier is one byte, and index is tlog.StoredHashIndex
//	o hash               ledger object
//	s index              protocol.Summary
//	r round              index of the summary whose last round number this is
//	m hash               greatest round number that refers to the model file
//	S, R, M task 0 ...   the three tables above for another task than the default one
//	n round              height and manifests of the block that closed or skipped it, if a task exists or is idle
//	u unit round         height and entry index of the committed update
//	v epoch              protocol.ValidatorSet
//	c                    latest protocol.SignedCheckpoint
//	w height sequence    consensus record of release 0.1
//	t, q                 unused; releases before 0.3 wrote them
//	e epoch              protocol.Transition that came with a sync point
//	g                    Gap
//	x                    former stores
//	d name               metadata
//
// Structured values use the canonical encoding of package protocol.
package ledgerdb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Format versions. A database gets syncPointFormatVersion when it first skips to a sync point.
const (
	formatVersion          = 1
	syncPointFormatVersion = 2
)

// DB is an open ledger database.
type DB struct {
	TaskDB
	fs        vfs.FS
	directory string
	network   *protocol.Network
	logger    *slog.Logger
	damage    atomic.Pointer[damageSignal]

	// storeMutex guards store, which is nil while it is closed, and storeFS. The writing goroutine reads them freely.
	storeMutex sync.RWMutex
	store      *pebble.DB
	storeFS    *failStopFS
	// sizeFile is nil until it is first written. Only the writing goroutine uses it.
	sizeFile vfs.File
	// index describes the durable content. Batch.Commit replaces it.
	index atomic.Pointer[index]

	entryTrees   *lru.Cache[uint64, func() (*entryTree, error)]
	largeObjects *lru.Cache[protocol.Hash, []byte]
	logHashes    *lru.Cache[int64, tlog.Hash]
}

// index is the part of the database that is kept in memory. It is immutable once shared.
type index struct {
	size       uint64
	validators checkpoint.ValidatorHistory
	checkpoint *protocol.SignedCheckpoint
	// gap is nil if no block is missing.
	gap *Gap
	// roster is the roster after the last block.
	roster       *protocol.Roster
	formerStores []FormerStore
}

// Open opens the database in directory. A new database starts with height 0 of network. So does
// one that is too damaged to start from, after it has been set aside. logger may be nil.
func Open(fs vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) (*DB, error) {
	db := newDB(fs, directory, network, logger)
	err := db.openAndCheck()
	if isDamage(err) {
		db.reportDamage(db.damage.Load(), err)
		db = newDB(fs, directory, network, logger)
		if err = db.quarantineDatabase(); err == nil {
			err = db.openAndCheck()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open ledger database %s: %w", directory, err)
	}
	return db, nil
}

func newDB(fs vfs.FS, directory string, network *protocol.Network, logger *slog.Logger) *DB {
	db := &DB{fs: fs, directory: fs.PathJoin(directory), network: network, logger: cmp.Or(logger, slog.New(slog.DiscardHandler))}
	db.TaskDB = db.SelectTask(protocol.DefaultTask)
	// lru.New fails only for a length below 1.
	db.entryTrees, _ = lru.New[uint64, func() (*entryTree, error)](entryTreeCacheLength)
	db.largeObjects, _ = lru.New[protocol.Hash, []byte](largeObjectCacheLength)
	db.logHashes, _ = lru.New[int64, tlog.Hash](logHashCacheLength)
	db.damage.Store(&damageSignal{detected: make(chan struct{})})
	return db
}

func (db *DB) openAndCheck() error {
	if err := db.adoptReplacement(); err != nil {
		return err
	}
	if err := db.checkFiles(); err != nil {
		return err
	}
	if err := db.openStore(writeMode); err != nil {
		return err
	}
	err := db.initialize(db.network)
	if code := protocol.GetErrorCode(err); code == protocol.CodeNotFound || code == protocol.CodeHashMismatch || errors.Is(err, ErrIncomplete) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err != nil {
		_ = db.closeStore() // The first error is the cause.
	}
	return err
}

// openMode selects how openStore opens the files.
type openMode int

const (
	writeMode openMode = iota
	// checkMode changes no file, and fails if a table is missing or has the wrong size.
	checkMode
)

func (db *DB) openStore(mode openMode) (err error) {
	signal, options := &damageSignal{detected: make(chan struct{})}, newPebbleOptions(db.fs, db.logger)
	db.damage.Store(signal)
	// The default listener ends the process.
	options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		if !isEnvironmentError(info.Details) {
			db.reportDamage(signal, fmt.Errorf("table %s: %w", info.Path, info.Details))
		}
	}}
	if mode == checkMode {
		options.ReadOnly, options.MaxOpenFiles = true, maxOpenFilesOfCopy
	}
	db.storeFS = newFailStopFS(db.fs)
	db.store, err = openPebble(db.directory, db.storeFS, options)
	return err
}

// useStore calls use unless the store is closed. It does not wait for Replace, so calls may be nested.
func (db *DB) useStore(use func(*pebble.DB) error) error {
	if !db.storeMutex.TryRLock() {
		return ErrIncomplete
	}
	defer db.storeMutex.RUnlock()
	if db.store == nil {
		return pebble.ErrClosed
	}
	err := use(db.store)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) && isDamage(err) {
		db.reportDamage(db.damage.Load(), err)
		return errDamagedRead
	}
	return err
}

func (db *DB) closeStore() (err error) {
	db.closeSizeFile()
	if db.store != nil {
		err, db.store = db.store.Close(), nil
		err = cmp.Or(db.storeFS.getFailure(), err)
	}
	return err
}

// Close closes the database, after all writes have returned. It is idempotent.
func (db *DB) Close() error {
	db.storeMutex.Lock()
	defer db.storeMutex.Unlock()
	return db.closeStore()
}

func (db *DB) initialize(network *protocol.Network) error {
	stored, err := loadValue[identity](db, tableIdentity.buildKey(nil))
	if errors.Is(err, pebble.ErrNotFound) {
		db.index.Store(&index{})
		_, genesis := chain.New(network)
		batch := db.NewBatch()
		batch.setValue(tableIdentity.buildKey(nil), identity{Version: formatVersion, NetworkID: network.ID})
		batch.AppendBlock(genesis, &protocol.VoteCertificate{})
		return batch.Commit()
	}
	if err != nil {
		return err
	}
	if err := protocol.CheckVersion("ledger database", stored.Version, syncPointFormatVersion); err != nil {
		return err
	}
	if stored.NetworkID != network.ID {
		return fmt.Errorf("database has network ID %s, expected %s", stored.NetworkID, network.ID)
	}
	if err := db.loadIndex(); err != nil {
		return err
	}
	if err := db.checkRecentData(); err != nil {
		return err
	}
	return db.rewriteLastHeader()
}

func (db *DB) loadIndex() error {
	loaded := &index{}
	err := errors.Join(
		db.scanBackward(tableHeader.buildKey(nil), tableHeader.buildKey(nil, math.MaxUint64), 1, func(key, _ []byte) error {
			loaded.size = parseLastNumber(key) + 1
			return nil
		}),
		scanValues(db, tableValidators, func(set *protocol.ValidatorSet) { loaded.validators = append(loaded.validators, *set) }),
		scanValues(db, tableCheckpoint, func(signed *protocol.SignedCheckpoint) { loaded.checkpoint = signed }),
		scanValues(db, tableFormerStores, func(stores *[]FormerStore) { loaded.formerStores = *stores }),
		scanValues(db, tableGap, func(gap *Gap) { loaded.gap = gap }),
	)
	if loaded.checkpoint != nil && loaded.gap.lacksHeader(loaded.checkpoint.Checkpoint.Size-1) {
		loaded.checkpoint = nil // Release 0.3.0 could store it.
	}
	db.index.Store(loaded)
	if err != nil {
		return err
	}
	_, state, err := db.GetHeaderAndState(loaded.size - 1)
	if err == nil {
		loaded.roster, err = LoadObject[protocol.Roster](db, state.Roster)
	}
	return err
}

// LoadChain rebuilds the chain at the last block. It replays only the current round.
func (db *DB) LoadChain() (*chain.Chain, error) { return db.LoadChainAt(db.GetSize() - 1) }

// LoadChainAt rebuilds the chain after the block at lastHeight.
func (db *DB) LoadChainAt(lastHeight uint64) (*chain.Chain, error) {
	_, state, err := db.GetHeaderAndState(lastHeight)
	if err != nil {
		return nil, err
	}
	openHeader, err := db.GetHeader(state.Round.OpenHeight)
	if err != nil {
		return nil, err
	}
	restored, err := chain.Restore(db.network, openHeader, db.readObject)
	if err != nil {
		return nil, fmt.Errorf("restore chain at height %d: %w", openHeader.Height, err)
	}
	for height := openHeader.Height + 1; height <= lastHeight; height++ {
		committed, err := db.GetBlock(height)
		if err != nil {
			return nil, err
		}
		result, err := restored.Verify(&committed.Block, chain.TrustEntrySignatures)
		if err != nil {
			return nil, fmt.Errorf("replay height %d: %w", height, err)
		}
		restored.Commit(result)
	}
	return restored, nil
}

// loadBytes returns a copy of the value of key, or pebble.ErrNotFound.
func (db *DB) loadBytes(key []byte) (data []byte, _ error) {
	err := db.useStore(func(store *pebble.DB) error {
		value, closer, err := store.Get(key)
		if err != nil {
			return err
		}
		data = bytes.Clone(value)
		return closer.Close()
	})
	return data, err
}

func loadValue[T any](db *DB, key []byte) (*T, error) {
	data, err := db.loadBytes(key)
	if err != nil {
		return nil, err
	}
	return decodeStored[T](data)
}

// decodeStored drops the code of a decoding error, which would attribute it to the reader's request.
func decodeStored[T any](data []byte) (*T, error) {
	value, err := protocol.Decode[T](data)
	if err != nil {
		return nil, fmt.Errorf("ledger database holds an unreadable value: %s", err.Error())
	}
	return value, nil
}

// describeNotFound replaces pebble.ErrNotFound with an error that names the missing item.
func describeNotFound(err error, format string, arguments ...any) error {
	if errors.Is(err, pebble.ErrNotFound) {
		return protocol.Errorf(protocol.CodeNotFound, "ledger has no "+format, arguments...)
	}
	return err
}

// visitor receives a key and a value that are valid only during the call.
type visitor func(key, value []byte) error

func (db *DB) scanTable(source table, visit visitor) error {
	lower, upper := source.getBounds()
	return db.scanForward(lower, upper, math.MaxInt, visit)
}

func scanValues[T any](db *DB, source table, visit func(*T)) error {
	return db.scanTable(source, func(_, data []byte) error {
		value, err := decodeStored[T](data)
		if err == nil {
			visit(value)
		}
		return err
	})
}

// scanForward visits the first limit keys from lower up to, and excluding, upper.
func (db *DB) scanForward(lower, upper []byte, limit int, visit visitor) error {
	return db.scan(lower, upper, limit, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// scanBackward is scanForward in descending order.
func (db *DB) scanBackward(lower, upper []byte, limit int, visit visitor) error {
	return db.scan(lower, upper, limit, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (db *DB) scan(lower, upper []byte, limit int, start, advance func(*pebble.Iterator) bool, visit visitor) error {
	return db.useIterator(lower, upper, func(iterator *pebble.Iterator) (err error) {
		for move := start; err == nil && limit > 0 && move(iterator); move, limit = advance, limit-1 {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				err = visit(iterator.Key(), value)
			}
		}
		return err
	})
}

func (db *DB) useIterator(lower, upper []byte, use func(*pebble.Iterator) error) error {
	return db.useStore(func(store *pebble.DB) error {
		iterator, err := store.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		err = use(iterator)
		return cmp.Or(iterator.Close(), err)
	})
}
