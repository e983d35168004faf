package blobfiles

import "time"

// DefaultReserveBytes is the disk space that blobs leave free for the ledger and the
// models: at full size, about 13 rounds of both. The second half is for the ledger alone.
const DefaultReserveBytes = 512 << 20

// Intervals of WaitForIdleDisk.
const (
	// idleDuration exceeds the time from the opening of a round to its first blob, on links
	// that are fast enough to saturate a disk.
	idleDuration     = 2 * time.Second
	idlePollInterval = 100 * time.Millisecond
)

// Limits on packs.
const (
	// MaxPackedSize is the size up to which blobs share a file: one filesystem block. Creating
	// and syncing a file for each costs several times more than everything else that a store
	// does with such a blob. See journal/replication.md.
	MaxPackedSize = 4 << 10
	// maxCachedPacks is the number of unused packs whose index stays in memory.
	maxCachedPacks = 8
)
