package publication

import "time"

// Timeouts. Each only decides when a second source or method starts beside the first, so
// a timeout that is too short costs bandwidth and never the result.
const (
	// signatureTimeout is the wait for three matching signatures on a sum of five other depots,
	// after which its blobs are fetched as well. Three of those depots are honest, so the
	// signatures are late only under overload, which fetching blobs would worsen.
	signatureTimeout = 3 * time.Second
	// uncertainSignatureTimeout applies to fewer or unreachable holders, whose signatures may
	// never come.
	uncertainSignatureTimeout = 400 * time.Millisecond
	// computationGracePeriod is the time that a local computation may lag behind three
	// matching signatures before its result is downloaded as well.
	computationGracePeriod = 200 * time.Millisecond
	// siblingTimeout is the wait for another store of this depot that seems live, before its
	// work is repeated. Meanwhile the sums of other depots can replace that work.
	siblingTimeout = 3 * time.Second
	// minHedgeDelay plus the transfer time at hedgeBytesPerSecond is the time after which a
	// download starts at two more depots.
	minHedgeDelay       = 150 * time.Millisecond
	hedgeBytesPerSecond = 25 << 20
	// busyBytesPerSecond is the rate of all downloads together that postpones those hedges.
	busyBytesPerSecond = 3 << 20
	// minDownloadTimeout plus the transfer time at minBytesPerSecond ends one download.
	minDownloadTimeout = 10 * time.Second
	minBytesPerSecond  = 256 << 10
	// aggregationWaitTimeout limits the wait of a peer's request for this store's cutoff.
	aggregationWaitTimeout = time.Second
	// minRetryDelay doubles up to maxRetryDelay between the attempts of a failing operation.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = time.Second
	// lateTotalTimeout limits the download of a total after its round has ended. The model's
	// files are fetched after it.
	lateTotalTimeout = 5 * time.Second
	// recomputationDelay is the time for which no depot serves the current model before this
	// store recomputes it from blobs.
	recomputationDelay = 2 * time.Second
)

// Limits on speculative aggregation.
const (
	// maxSpeculationWindow is the time before the deadline from which stores speculate. It covers
	// an exchange of sums at 50 Mbit/s. The window is at most the last third of a round.
	maxSpeculationWindow     = 10 * time.Second
	speculationWindowDivisor = 3
	// speculationIdleDelay is the time without a committed update after which a speculation
	// starts, so that it does not compete with a backlog of uploads.
	speculationIdleDelay = 500 * time.Millisecond
	// maxSpeculativeBlobs limits the missing blobs that a speculation fetches for one sum.
	maxSpeculativeBlobs = 2
	// speculationRetryDelay separates the attempts to assemble a sum that lacks more blobs.
	speculationRetryDelay = time.Second
)

// Limits on memory and concurrency. A sum takes 6 bytes per parameter and a blob 1.
const (
	// maxAccumulationWorkers limits the blobs that are added to running sums at once.
	maxAccumulationWorkers = 8
	// maxTemporarySums limits the sums that are assembled from parts at once.
	maxTemporarySums = 4
	// maxBlobReadsPerSum limits the blobs that are read or fetched at once for one sum.
	maxBlobReadsPerSum = 8
	// maxConcurrentStagings limits the replacement models that are held in memory.
	maxConcurrentStagings = 2
	// maxAttestationSize limits one frame of an attestation stream.
	maxAttestationSize = 512
	// maxAttestationCount limits a stream: one attestation for each holder set, the total
	// and the model.
	maxAttestationCount = MaxHolderSetCount + 2
	// maxMemberListSize limits the encoded units of a running sum.
	maxMemberListSize = 2 << 20
)

// MaxHolderSetCount is the number of holder sets of one round with write_quorum 3 or 4.
const MaxHolderSetCount = 35
