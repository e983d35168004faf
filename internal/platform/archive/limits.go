package archive

// Lengths that are part of the format.
const (
	// PageLength is the number of summaries in a page.
	PageLength = 256
	// tileLength is the number of hashes in a tile. A block adds two on average.
	tileLength = 4096
	// RangeLength is the number of blocks in each range of a round but its last.
	RangeLength = 64
)

// Limits on memory.
const (
	// maxSegmentSize limits a segment, which has about 600 bytes per update. It exceeds the largest range.
	maxSegmentSize = 256 << 20
	// segmentSplitSize is the size after which a writer gives each further range of a round its own segment.
	segmentSplitSize = 64 << 20
	// maxRecordSize limits the index, a page and a tile.
	maxRecordSize = 1 << 20
	// maxSummaryCount keeps a position among the summaries within an int.
	maxSummaryCount = 1<<31 - 1
	// maxCachedBytes limits the segments that an Adapter keeps for one archive, and likewise the other files.
	maxCachedBytes = 64 << 20
	// minCachedFileCount takes precedence. An audit reads the blocks of a segment while it checks the previous
	// one, and the last header of a round is in the next one.
	minCachedFileCount = 3
)
