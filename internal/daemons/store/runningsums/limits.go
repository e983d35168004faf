package runningsums

import "time"

// maxPassInterval limits the time for which a committed blob waits for its addition, so that it is
// still in the page cache.
const maxPassInterval = 7 * time.Second

// Limits on memory and concurrency.
const (
	// maxAccumulationWorkers limits the running sums to which blobs are added at once.
	maxAccumulationWorkers = 4
	// maxBlobReadsPerSum limits the blobs that are read or fetched at once for one sum.
	maxBlobReadsPerSum = 8
	// maxMemberListSize limits the encoded units of a running sum.
	maxMemberListSize = 2 << 20
)
