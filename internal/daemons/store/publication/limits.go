package publication

import (
	"time"
)

// Timeouts. Each only decides when a second source or method starts beside the first, so
// a timeout that is too short costs bandwidth and never the result.
const (
	// subscriptionDelay is the time after which an unfinished aggregation reads the attestations of all stores.
	subscriptionDelay = time.Second
	// aggregationWaitTimeout limits the wait of a peer's request for this store's cutoff.
	aggregationWaitTimeout = time.Second
	// offerRetention is the time after a round for which a store still serves its sums, so that
	// a lagging store can finish with them.
	offerRetention = 5 * time.Second
)

// Limits on speculative aggregation.
const (
	// maxSpeculationWindow is the time before the deadline from which stores speculate. It covers
	// an exchange of sums at 50 Mbit/s. The window is at most the last third of a round.
	maxSpeculationWindow     = 10 * time.Second
	speculationWindowDivisor = 3
	// speculationIdleDelay is the time without a committed update after which a speculation
	// starts, so that it does not compete with a backlog of uploads. It doubles with each speculation
	// of a round, so a trickle of updates causes at most four.
	speculationIdleDelay = 500 * time.Millisecond
	// maxSpeculativeBlobs limits the missing blobs that a speculation fetches for one sum.
	maxSpeculativeBlobs = 2
	// speculationRetryDelay separates the attempts to assemble a sum that lacks more blobs.
	speculationRetryDelay = time.Second
)

// Limits on memory and concurrency.
const (
	// maxTemporarySums limits the sums that are assembled from parts at once.
	maxTemporarySums = 4
	// maxTemporaryBytes limits those and the extended sums, and maxDownloadBytes the sums in download, unless
	// that is one. temporaryBytesPerElement covers a batch of blobs, the lanes and the result.
	maxTemporaryBytes        = 1 << 30
	maxDownloadBytes         = 512 << 20
	temporaryBytesPerElement = 4
	// maxSiblingBytes limits the running sums that a store fetches from the stores of its depot, unless they belong
	// to one holder set. fetchedBytesPerElement covers one of them and the buffers of its response.
	maxSiblingBytes        = 1 << 30
	fetchedBytesPerElement = 2
	// maxAttestationSize limits one frame of an attestation stream.
	maxAttestationSize = 512
)
