package blobfiles

// DefaultReserveBytes is the disk space that blobs leave free for the ledger and the
// models: at full size, about 13 rounds of both. The second half is for the ledger alone.
const DefaultReserveBytes = 512 << 20

// Limits on packs.
const (
	// MaxPackedSize is the size up to which blobs share a file: one filesystem block. Creating
	// and syncing a file for each costs several times more than everything else that a store
	// does with such a blob. See journal/replication.md.
	MaxPackedSize = 4 << 10
	// maxCachedPacks is the number of unused packs whose index stays in memory.
	maxCachedPacks = 8
)
