package ledgerdb

// Memory limits. None depends on the length of the ledger.
const (
	// cacheSize is the size of Pebble's cache, from which it also reserves the memtables.
	cacheSize = 24 << 20
	// memTableSize is the size of one of at most two memtables.
	memTableSize = 4 << 20
	// maxOpenFiles limits the open tables.
	maxOpenFiles = 256
	// entryTreeCacheLength is the number of recent blocks whose entry tree is kept, so that
	// the receipts of one block share one decoding and one tree.
	entryTreeCacheLength = 8
	// largeObjectCacheLength is the number of objects of at least largeObjectSize bytes whose
	// readers share one copy.
	largeObjectCacheLength = 4
	largeObjectSize        = 64 << 10
)
