package ledgerdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// sizeFileName is a file among those of Pebble that holds a number of blocks that was durable, as a big-endian
// uint64 with its CRC-32. Pebble takes damage near the end of its log for an interrupted write, and drops the
// rest. The file is written after the fsync of the blocks and without one of its own, so it can only be too low.
const sizeFileName = "durable-size"

func encodeSize(size uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, size)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// readDurableSize returns 0 if the file is missing or damaged.
func (db *DB) readDurableSize() uint64 {
	file, err := db.fs.Open(db.fs.PathJoin(db.directory, sizeFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	data := encodeSize(0)
	if _, err := io.ReadFull(file, data); err != nil || string(encodeSize(binary.BigEndian.Uint64(data))) != string(data) {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

// writeDurableSize does not fail the commit that precedes it, which is durable in any case.
func (db *DB) writeDurableSize(size uint64) {
	var err error
	if db.sizeFile == nil {
		var file vfs.File
		if file, err = db.fs.OpenReadWrite(db.fs.PathJoin(db.directory, sizeFileName), vfs.Category); err == nil {
			db.sizeFile = file
		}
	}
	if err == nil {
		_, err = db.sizeFile.WriteAt(encodeSize(size), 0)
	}
	if err != nil {
		db.logger.Debug("size of the ledger database was not recorded", "error", err)
	}
}

func (db *DB) closeSizeFile() {
	if db.sizeFile != nil {
		_ = errors.Join(db.sizeFile.SyncData(), db.sizeFile.Close()) // The file may be too low.
		db.sizeFile = nil
	}
}

// checkDurableSize reports damage if the database, which has size consecutive blocks, once had more. It
// stays in use, because it may hold the only copy of its blocks, and the daemon fetches the rest as
// after an outage. Only its logs, which the opening deletes, are set aside.
func (db *DB) checkDurableSize(size uint64, names []string) error {
	durableSize := db.readDurableSize()
	if size >= durableSize {
		return nil
	}
	directory := db.getNextDamagedPath()
	db.logger.Error("ledger database has lost its last blocks and will fetch them again; check the disk",
		"block_count", size, "durable_block_count", durableSize, "log_directory", directory)
	err := vfs.MakeDirectory(db.fs, directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".log") {
			err = pebblevfs.Copy(db.fs, db.fs.PathJoin(db.directory, name), db.fs.PathJoin(directory, name))
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("set the damaged log aside: %w", err), db.fs.RemoveAll(directory))
	}
	return vfs.SyncDirectory(db.fs, directory)
}
