package ledgerdb

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// logBlockSize is the distance between the offsets at which a reader can enter a write-ahead log.
const logBlockSize = 32 << 10

// DamagedCopy reads blocks and objects from the intact parts of the tables and logs of a database that
// was set aside. Pebble cannot open many such directories. Any version of these values is correct, so
// neither the MANIFEST nor the order of the files is needed. The caller verifies what it reads. All
// methods are safe for concurrent use.
type DamagedCopy struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// logValues holds the content of the logs by key. It is nil until scanFiles has succeeded.
	logValues  map[string][]byte
	tables     []tableRange
	openTables *simplelru.LRU[string, *openTable]
}

// tableRange holds the first and last key of a table. A key that is unreadable is nil.
type tableRange struct {
	path              string
	firstKey, lastKey []byte
}

type openTable struct {
	reader   *sstable.Reader
	iterator sstable.Iterator
}

// OpenDamagedCopies returns the databases that were set aside. The caller closes them.
func (db *DB) OpenDamagedCopies() (copies []*DamagedCopy) {
	for _, path := range db.listDamagedCopies() {
		openTables, _ := simplelru.NewLRU(maxOpenFilesOfCopy, func(_ string, table *openTable) { // It fails only for a length below 1.
			_ = errors.Join(table.iterator.Close(), table.reader.Close()) // Nothing was written.
		})
		copies = append(copies, &DamagedCopy{fs: db.fs, directory: path, openTables: openTables})
	}
	return copies
}

// Close releases the open files. A later read opens them again.
func (c *DamagedCopy) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openTables.Purge()
}

// GetEncodedBlock is DB.GetEncodedBlock.
func (c *DamagedCopy) GetEncodedBlock(height uint64) ([]byte, error) {
	header, err := c.loadBytes(tableHeader.buildKey(nil, height))
	var body []byte
	if err == nil {
		body, err = c.loadBytes(tableBody.buildKey(nil, height))
	}
	if err != nil {
		return nil, describeNotFound(err, "block at height %d", height)
	}
	return slices.Concat(committedBlockPrefix, header, body), nil
}

// GetObject is DB.GetObject.
func (c *DamagedCopy) GetObject(hash protocol.Hash) ([]byte, error) {
	data, err := c.loadBytes(tableObject.buildKey(hash[:]))
	return data, describeNotFound(err, "object with hash %s", hash)
}

// loadBytes returns pebble.ErrNotFound if no file has a readable value of key.
func (c *DamagedCopy) loadBytes(key []byte) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.logValues == nil {
		if err := c.scanFiles(); err != nil {
			return nil, err
		}
	}
	if value, isFound := c.logValues[string(key)]; isFound {
		return value, nil
	}
	for _, covering := range c.tables {
		if bytes.Compare(key, covering.firstKey) < 0 || covering.lastKey != nil && bytes.Compare(key, covering.lastKey) > 0 {
			continue
		}
		iterator, err := c.getIterator(covering.path)
		if err != nil {
			continue
		}
		if entry := iterator.SeekGE(key, 0); entry != nil && bytes.Equal(entry.K.UserKey, key) {
			if value, _, err := entry.Value(nil); err == nil {
				return bytes.Clone(value), nil
			}
		}
		if iterator.Error() != nil {
			c.openTables.Remove(covering.path)
		}
	}
	return nil, pebble.ErrNotFound
}

// scanFiles omits the damaged files. It fails if a later call may read more.
func (c *DamagedCopy) scanFiles() error {
	names, err := c.fs.List(c.directory)
	if err != nil {
		return err
	}
	logValues := map[string][]byte{}
	c.tables = nil
	for _, name := range names {
		path := c.fs.PathJoin(c.directory, name)
		if strings.HasSuffix(name, tableSuffix) {
			err = c.addTable(path)
		} else if number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 64); parseErr == nil {
			err = c.readLog(path, number, logValues)
		}
		if vfs.IsResourceError(err) {
			return err
		}
	}
	c.logValues = logValues
	return nil
}

func (c *DamagedCopy) addTable(path string) error {
	iterator, err := c.getIterator(path)
	if err != nil {
		return err
	}
	defer c.openTables.Remove(path)
	added := tableRange{path: path}
	if entry := iterator.First(); entry != nil {
		added.firstKey = bytes.Clone(entry.K.UserKey)
	}
	if entry := iterator.Last(); entry != nil {
		added.lastKey = bytes.Clone(entry.K.UserKey)
	}
	c.tables = append(c.tables, added)
	return nil
}

func (c *DamagedCopy) getIterator(path string) (sstable.Iterator, error) {
	if table, isOpen := c.openTables.Get(path); isOpen {
		return table.iterator, nil
	}
	reader, err := openTableReader(context.Background(), c.fs, path)
	if err != nil {
		return nil, err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	c.openTables.Add(path, &openTable{reader, iterator})
	return iterator, nil
}

// readLog adds the blocks and objects of the log with number to values. After a damaged record, it
// continues with the next block of the file.
func (c *DamagedCopy) readLog(path string, number uint64, values map[string][]byte) error {
	file, err := c.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for start := int64(0); start < info.Size(); {
		records := newLogReader(record.NewReader, io.NewSectionReader(file, start, info.Size()-start), number)
		var validSize int64
		for {
			var batch []byte
			content, err := records.Next()
			if err == nil {
				batch, err = io.ReadAll(content)
			}
			if vfs.IsResourceError(err) {
				return err
			} else if err != nil {
				break
			}
			validSize = records.Offset()
			addBatchValues(batch, values)
		}
		start += (validSize/logBlockSize + 1) * logBlockSize
	}
	return nil
}

// newLogReader converts number to a type that is internal to Pebble.
func newLogReader[N ~uint64](newReader func(io.Reader, N) *record.Reader, content io.Reader, number uint64) *record.Reader {
	return newReader(content, N(number))
}

func addBatchValues(batch []byte, values map[string][]byte) {
	for entries := batchrepr.Read(batch); ; {
		_, key, value, hasEntry, _ := entries.Next() // The checksum of the record was valid.
		if !hasEntry {
			return
		}
		if len(key) > 0 && slices.Contains([]table{tableHeader, tableBody, tableObject}, table(key[0])) {
			values[string(key)] = value
		}
	}
}
