package ledgerdb

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Memory limits. None depends on the length of the ledger.
const (
	// cacheSize is the size of Pebble's cache, from which it also reserves the memtables. The rest
	// holds index blocks and the upper log hashes. The page cache holds what is read only once.
	cacheSize = 4 << 20
	// memTableSize is the size of a memtable. There are two, and up to maxMemTableCount in a burst.
	memTableSize     = 1 << 20
	maxMemTableCount = 8
	// maxUnflushedBlockCount exceeds the blocks that the memtables can hold, at 512 bytes each.
	maxUnflushedBlockCount = maxMemTableCount * memTableSize / 512
	// baseLevelSize limits the level that a compaction of flushed memtables rewrites.
	baseLevelSize = 8 * memTableSize
	// level0CompactionThreshold is twice Pebble's default, because the memtables are small.
	level0CompactionThreshold = 8
	// maxTableSize is the size of the tables that hold most of a long ledger. Opening the database
	// takes time per table, and compactions rewrite more bytes with larger ones.
	maxTableSize = 32 << 20
	// maxOpenFiles limits the open tables.
	maxOpenFiles = 256
	// logHashCacheLength is the number of recently read log hashes that are kept. It covers the
	// right edge of the tree, which every proof shares, and the blocks of the last round.
	logHashCacheLength = 4096
	// entryTreeCacheLength is the number of recent blocks whose entry tree is kept, so that
	// the receipts of one block share one decoding and one tree.
	entryTreeCacheLength = 8
	// largeObjectCacheLength is the number of objects of at least largeObjectSize bytes whose
	// readers share one copy.
	largeObjectCacheLength = 4
	largeObjectSize        = 64 << 10
)

// maxFormerStoresPerDepot limits the removed stores that are remembered. It covers two
// replacements of a depot with the most stores.
const maxFormerStoresPerDepot = 2 * protocol.MaxStoresPerDepot

// maxOpenFilesOfCopy limits the open tables of a database that is only read. It covers the tables
// that can hold a key: those of level 0, and one of each other level.
const maxOpenFilesOfCopy = 32

// minFreeBytesForBulkWrites is the disk space that a rebuild leaves for new blocks.
const minFreeBytesForBulkWrites = 256 << 20

// Limits on a flush or compaction that keeps failing.
const (
	// backgroundRetryDelay passes under a mutex of Pebble, so it also delays commits.
	backgroundRetryDelay       = 20 * time.Millisecond
	backgroundErrorLogInterval = 10 * time.Second
)
