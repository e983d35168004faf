package blobfiles

import "time"

// DefaultReserveBytes is the disk space that blobs leave free for the ledger and the
// models: at full size, about 13 rounds of both. The second half is for the ledger alone.
const DefaultReserveBytes = 512 << 20

// Limits on packs.
const (
	// maxPackSize is the size from which a pack receives no further batch. It bounds the scan
	// after a crash, and the space that one compaction needs.
	maxPackSize = 128 << 20
	// A batch is divided among up to maxActivePacks packs, with at least minPackWriteSize bytes for each. Linux
	// serializes the writes to one file, so one pack takes only what one core can copy.
	maxActivePacks   = 3
	minPackWriteSize = 3 << 20
	// A pack is compacted once one of compactionDivisor records is unused.
	compactionDivisor = 4
	// compactionReserveRatio divides the reserve to give the space that a compaction leaves free. Model
	// files take a full disk down to half of the reserve, and compaction is what frees it again.
	compactionReserveRatio = 8
	// maxMovableBlobSize is four blocks of a usual filesystem. A reader holds such a blob in memory.
	maxMovableBlobSize = 16 << 10
	// maxConcurrentCopies limits the blobs that a compaction holds in memory.
	maxConcurrentCopies = 8
	// No compaction runs for compactionPause after an upload waited maxUploadWait for the disk. Overload
	// leaves many uncommitted blobs, so compaction would otherwise prolong it.
	maxUploadWait   = time.Second
	compactionPause = time.Minute
	// maxCachedRounds is the number of closed rounds whose index stays in memory.
	maxCachedRounds = 32
	// maxCorruptKeys limits the corrupt replicas that a store remembers.
	maxCorruptKeys = 1 << 16
	// writeBufferSize joins records and their parts. It fits into the processor's cache, and lets the
	// kernel allocate large folios.
	writeBufferSize = 256 << 10
)

// Limits on batches. See journal/packs.md.
const (
	// minBatchInterval separates the starts of two batches, unless fullBatchSize bytes are queued. A
	// fast disk would otherwise sync each blob by itself.
	minBatchInterval = 20 * time.Millisecond
	fullBatchSize    = 4 << 20
	// A batch should last batchLatencyFactor times the latency of the disk, plus
	// minBatchDuration. A longer one gains little throughput, but cannot be cancelled.
	batchLatencyFactor = 8
	minBatchDuration   = 100 * time.Millisecond
	// maxBatchSizingRate, in bytes per second, limits the disk rate that converts this duration to a size.
	// Writers hold two batches in memory, so a faster disk writes more batches instead of larger ones.
	maxBatchSizingRate = 125e6
)
