package ledgerdb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"golang.org/x/mod/sumdb/tlog"
)

// newerFormatText identifies Pebble's error for a newer format, which has no type or sentinel.
const newerFormatText = "unknown format major version"

// checkFiles opens an existing database for reading only. It precedes the opening for writes, in
// which Pebble takes a missing or truncated MANIFEST or marker for an interrupted write, and deletes
// the tables that it then does not know.
func (db *DB) checkFiles() error {
	names, err := db.fs.List(db.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// Neither a database that is in use nor the format of a newer release is damage.
	lock, err := pebble.LockDirectory(db.directory, db.fs)
	if err != nil {
		return err
	}
	if err := lock.Close(); err != nil {
		return err
	}
	description, err := pebble.Peek(db.directory, db.fs)
	if isEnvironmentError(err) || err != nil && strings.Contains(err.Error(), newerFormatText) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	hasTable := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })
	hasLog := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })
	if hasTable && !hasLog {
		return fmt.Errorf("%w: the write-ahead log is missing", errDamaged)
	}
	if !hasLog && !description.Exists {
		return db.checkDurableSize(0, names)
	}
	if err := db.checkLogOrder(names); err != nil {
		return err
	}
	headerCount := maxUnflushedBlockCount
	if description.Exists && !db.hasOnlyValidRecords(description.ManifestFilename) {
		headerCount = math.MaxInt
	}
	var size uint64
	if err = db.openStore(checkMode); err == nil {
		size, err = db.checkLastHeaders(headerCount, hasTable)
		err = cmp.Or(err, db.closeStore())
	}
	if err == nil {
		return db.checkDurableSize(size, names)
	}
	if !isEnvironmentError(err) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// checkLogOrder checks that the sequence numbers ascend from each write-ahead log to the next. They repeat
// if the files of two databases are mixed, and Pebble then panics in its flush.
func (db *DB) checkLogOrder(names []string) error {
	logNames := map[uint64]string{}
	for _, name := range names {
		if stem, isLog := strings.CutSuffix(name, ".log"); isLog {
			if number, err := strconv.ParseUint(stem, 10, 64); err == nil {
				logNames[number] = name
			}
		}
	}
	if len(logNames) < 2 {
		return nil
	}
	var previousEnd uint64
	for _, number := range slices.Sorted(maps.Keys(logNames)) {
		start, end := db.readSequenceRange(logNames[number], number)
		if start < end && start < previousEnd {
			return fmt.Errorf("%w: the write-ahead log %s repeats sequence number %d", errDamaged, logNames[number], start)
		}
		previousEnd = max(previousEnd, end)
	}
	return nil
}

// readSequenceRange covers the batches of a log up to its first error, which pebble.Open reports.
func (db *DB) readSequenceRange(name string, number uint64) (start, end uint64) {
	file, err := db.fs.Open(db.fs.PathJoin(db.directory, name))
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	for records := newLogReader(record.NewReader, file, number); ; {
		var batch []byte
		content, err := records.Next()
		if err == nil {
			batch, err = io.ReadAll(content)
		}
		header, isValid := batchrepr.ReadHeader(batch)
		if err != nil || !isValid {
			return start, end
		}
		if header.Count > 0 {
			start, end = cmp.Or(start, uint64(header.SeqNum)), uint64(header.SeqNum)+uint64(header.Count)
		}
	}
}

// checkLastHeaders checks that the last headerCount headers are consecutive outside the gap. A lost
// flush or log leaves a hole below the blocks of the logs that remain. The log hash stands for the
// rest of a block, whose header may remain because of rewriteLastHeader.
func (db *DB) checkLastHeaders(headerCount int, hasTable bool) (size uint64, _ error) {
	var gap Gap
	if err := scanValues(db, tableGap, func(stored *Gap) { gap = *stored }); err != nil {
		return 0, err
	}
	hashes, err := db.store.NewIter(nil)
	if err != nil {
		return 0, err
	}
	defer hashes.Close()
	var lowestHeight uint64
	visitedCount := 0
	lower, upper := tableHeader.getBounds()
	err = db.scanBackward(lower, upper, headerCount, func(key, _ []byte) error {
		height := parseLastNumber(key)
		if visitedCount > 0 && height+1 != lowestHeight && (height+1 < gap.Start || lowestHeight > gap.End) {
			return fmt.Errorf("the block at height %d is missing", lowestHeight-1)
		}
		if hashKey := buildLogHashKey(tlog.StoredHashIndex(0, int64(height))); !hashes.SeekGE(hashKey) || !bytes.Equal(hashes.Key(), hashKey) {
			return cmp.Or(hashes.Error(), fmt.Errorf("the block at height %d has only its header", height))
		}
		lowestHeight, size, visitedCount = height, max(size, height+1), visitedCount+1
		return nil
	})
	if err == nil && visitedCount < headerCount && (lowestHeight > 0 || visitedCount == 0 && hasTable) {
		return 0, errors.New("the block at height 0 is missing")
	}
	return size, err
}

// rewriteLastHeader puts the last header in the new write-ahead log, so that checkLastHeaders
// detects the loss of the table to which the opening has flushed the previous log.
func (db *DB) rewriteLastHeader() error {
	key := tableHeader.buildKey(nil, db.GetSize()-1)
	header, err := db.loadBytes(key)
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	batch.setBytes(key, header)
	return batch.Commit()
}

func (db *DB) hasOnlyValidRecords(path string) bool {
	file, err := db.fs.Open(path)
	if err != nil {
		return true // pebble.Open reports the error.
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		content, err := records.Next()
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return false
		}
	}
}
