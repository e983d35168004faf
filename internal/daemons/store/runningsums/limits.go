package runningsums

// Limits on the blobs that wait for their addition. Each pass over a sum decodes and encodes it, which
// costs as much as adding 40 blobs, so additions start as late as possible. See journal/aggregation.md.
const (
	// maxPendingBytes should fit into the page cache.
	maxPendingBytes = 1 << 30
	// minPendingBytes applies from the time at which the sums are due.
	minPendingBytes = 32 << 20
	// catchUpBytesPerSecond is the rate at which the limit falls until then. It takes a fifth of a core.
	catchUpBytesPerSecond = 100 << 20
)

// Limits on memory and concurrency.
const (
	// maxAccumulationWorkers and maxAccumulationBytes limit the passes that run at once, unless that is one.
	// Each pass uses all cores for its tiles.
	maxAccumulationWorkers = 4
	maxAccumulationBytes   = 256 << 20
	// passBytesPerElement is the memory of a pass: the totals, a batch of blobs and the result.
	passBytesPerElement = 6
	// MaxSpoolMemoryBytes holds the sums of 21 holder sets at 20 million parameters, or two sums at 205 million.
	MaxSpoolMemoryBytes = 512 << 20
	// maxBlobReadsPerSum limits the blobs that are read or fetched at once for one sum.
	maxBlobReadsPerSum = 8
	// maxMemberListSize limits the encoded units of a running sum.
	maxMemberListSize = 2 << 20
)
