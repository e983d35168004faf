package ledgerdb

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// Suffixes of the directories beside the database. A number follows damagedSuffix.
const (
	damagedSuffix     = ".damaged-"
	replacementSuffix = ".new"
)

// errDamaged also marks content that passes its checksums but that no write of this package produces.
var errDamaged = errors.New("ledger database is damaged")

// errDamagedRead is what a reader learns about damage. The log has the details.
var errDamagedRead = fmt.Errorf("%w: %w", errDamaged, ErrIncomplete)

// isDamage reports whether err shows a file that is corrupt, truncated or unreadable.
func isDamage(err error) bool {
	return !isEnvironmentError(err) && !errors.Is(err, errWriteFailed) && (pebble.IsCorruptionError(err) || errors.Is(err, errDamaged) ||
		errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
}

// isEnvironmentError reports whether a system call failed for a reason that a rebuild cannot repair,
// such as a lack of descriptors, memory, disk space or permissions.
func isEnvironmentError(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && errno != syscall.EIO && errno != syscall.EBADMSG && errno != syscall.ENOENT
}

// damageSignal belongs to one directory, so a late report does not mark its replacement as damaged.
type damageSignal struct {
	once     sync.Once
	detected chan struct{}
}

func (db *DB) reportDamage(signal *damageSignal, err error) {
	signal.once.Do(func() {
		db.logger.Error("ledger database is damaged and will be rebuilt; check the disk", "directory", db.directory, "error", err.Error())
		close(signal.detected)
	})
}

// WatchDamage returns a channel that is closed once a read, a compaction or Scrub finds damage.
// Other reads and writes continue to work until Replace.
func (db *DB) WatchDamage() <-chan struct{} { return db.damage.Load().detected }

// Health describes what is wrong with a database.
type Health struct {
	// IsDamaged is true from the detection of damage until Replace.
	IsDamaged bool
	// DamagedCopyCount counts the damaged databases that were set aside and still exist.
	DamagedCopyCount  int
	MissingBlockCount uint64
}

// CountDamagedDatabases counts the damaged copies, and the database itself if it is damaged.
func (h Health) CountDamagedDatabases() int {
	if h.IsDamaged {
		return h.DamagedCopyCount + 1
	}
	return h.DamagedCopyCount
}

// GetHealth returns the current health.
func (db *DB) GetHealth() (health Health) {
	select {
	case <-db.WatchDamage():
		health.IsDamaged = true
	default:
	}
	if gap := db.GetGap(); gap != nil {
		health.MissingBlockCount = gap.End + 1 - gap.Start
	}
	health.DamagedCopyCount = len(db.listDamagedCopies())
	return health
}

func (db *DB) listDamagedCopies() (paths []string) {
	parent := db.fs.PathDir(db.directory)
	names, _ := db.fs.List(parent) // A copy that cannot be listed cannot be used either.
	for _, name := range names {
		if strings.HasPrefix(name, db.fs.PathBase(db.directory)+damagedSuffix) {
			paths = append(paths, db.fs.PathJoin(parent, name))
		}
	}
	return paths
}

// quarantineDatabase renames the closed database. It is never deleted, because it may hold the only copy of a block.
func (db *DB) quarantineDatabase() error {
	path := db.getNextDamagedPath()
	db.logger.Warn("setting the damaged ledger database aside", "directory", path)
	return db.renameDirectory(db.directory, path)
}

func (db *DB) getNextDamagedPath() string {
	existing := db.listDamagedCopies()
	for number := 1; ; number++ {
		if path := fmt.Sprint(db.directory, damagedSuffix, number); !slices.Contains(existing, path) {
			return path
		}
	}
}

func (db *DB) renameDirectory(oldPath, newPath string) error {
	if err := db.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return vfs.SyncDirectory(db.fs, db.fs.PathDir(newPath))
}

// adoptReplacement renames a replacement to the database path if the database is absent, also after a crash
// between the two renames of Replace.
func (db *DB) adoptReplacement() error {
	_, directoryErr := db.fs.Stat(db.directory)
	if _, err := db.fs.Stat(db.directory + replacementSuffix); err == nil && errors.Is(directoryErr, fs.ErrNotExist) {
		return db.renameDirectory(db.directory+replacementSuffix, db.directory)
	}
	return nil
}

// checkRecentData reads what a daemon needs in order to start.
func (db *DB) checkRecentData() error {
	_, err := db.LoadChain()
	if err == nil {
		_, err = db.GetBlock(db.GetSize() - 1)
	}
	if err == nil {
		_, err = checkpoint.ComputeRoot(db.GetSize(), db)
	}
	if signed := db.GetCheckpoint(); err == nil && signed != nil {
		_, err = db.BuildHead(signed)
	}
	return err
}

// CreateReplacement returns a new database at height 0 beside db, for Replace.
func (db *DB) CreateReplacement() (*DB, error) {
	if err := db.fs.RemoveAll(db.directory + replacementSuffix); err != nil {
		return nil, err
	}
	return Open(db.fs, db.directory+replacementSuffix, db.network, db.logger)
}

// Replace sets the files of db aside and continues with those of replacement, which it closes.
// replacement must have at least as many blocks. Metadata is not carried over. Only the writing
// goroutine may call Replace, and db is unusable after an error.
func (db *DB) Replace(replacement *DB) error {
	if err := errors.Join(replacement.copyIndex(db.index.Load()), replacement.Close()); err != nil {
		return err
	}
	db.storeMutex.Lock()
	defer db.storeMutex.Unlock()
	_ = db.closeStore() // It may fail because of the damage.
	if err := db.quarantineDatabase(); err != nil {
		return err
	}
	if err := db.adoptReplacement(); err != nil {
		return err
	}
	db.index.Store(replacement.index.Load())
	return db.openStore(writeMode)
}

// copyIndex durably adds the checkpoint and former stores of source.
func (db *DB) copyIndex(source *index) error {
	if size := db.GetSize(); size < source.size {
		return fmt.Errorf("replacement has %d blocks, expected at least %d", size, source.size)
	}
	batch := db.NewBatch()
	if gap, signed := db.GetGap(), source.checkpoint; signed != nil && (gap == nil || signed.Checkpoint.Size > gap.End) {
		batch.PutCheckpoint(signed)
	}
	if db.GetSize() == source.size { // The sync point has dated the removals by its own height.
		batch.index.formerStores = nil
	}
	batch.addFormerStores(source.formerStores)
	return batch.Commit()
}
