package runningsums

// Limits on memory and concurrency.
const (
	// maxAccumulationWorkers limits the blobs that are added to running sums at once.
	maxAccumulationWorkers = 8
	// maxBlobReadsPerSum limits the blobs that are read or fetched at once for one sum.
	maxBlobReadsPerSum = 8
	// maxMemberListSize limits the encoded units of a running sum.
	maxMemberListSize = 2 << 20
)
