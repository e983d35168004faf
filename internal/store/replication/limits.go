package replication

import "time"

// Limits on receiving. journal/replication.md and journal/pacer.md explain the choices in this file.
const (
	// roundWaitTimeout is how long a request waits for a round that the sender has seen
	// open before this store.
	roundWaitTimeout = time.Second
	// maxOffersPerDepot bounds the concurrent offers of one depot, so that slow transfers
	// occupy only the slots of their sender.
	maxOffersPerDepot = 128
	// copyBufferSize is the memory of one incoming transfer, and the size of its writes.
	copyBufferSize = 64 << 10
	// maxAttestationSize limits the response to an offer.
	maxAttestationSize = 1 << 10
)

// Limits on concurrent outgoing transfers.
const (
	// The transfer limit is minTransferLimit plus the blobs that the link sends in
	// targetTransferDuration. Those blobs have at most maxBytesInFlight bytes, and the limit is at
	// most maxTransferLimit.
	minTransferLimit       = 6
	targetTransferDuration = 560 * time.Millisecond
	maxBytesInFlight       = 68 << 20
	maxTransferLimit       = 64
	// initialTransferLimit holds until the blob size is known, and initialWindow until transfers
	// have been measured.
	initialTransferLimit = 16
	initialWindow        = 8
	// windowDivisor limits the window of one store to a share of the transfer limit, so that
	// two stalled stores leave a third of it.
	windowDivisor = 3
	// slowTransferDuration separates the attestations that raise the window from those that lower it.
	slowTransferDuration = 3 * time.Second
	// delaySampleCount is the length of the moving average of Replicator.EstimateDelay.
	delaySampleCount = 4
	// intervalSampleCount is the length of the moving average of Load.BlobInterval.
	intervalSampleCount = 16
	// minExpectContinueSize is the blob size from which an offer waits for the peer's
	// consent. A smaller body costs less than that round trip.
	minExpectContinueSize = 32 << 10
)

// Limits on streams. journal/receipt-latency.md has the measurements.
const (
	// streamLeadTime is how long before the expected end of an upload its streams start. It
	// covers a handshake and TCP slow start.
	streamLeadTime = 500 * time.Millisecond
	// minStreamedDuration is the age of an upload before which no stream starts. Faster units
	// can saturate the link before any transfer has shown it.
	minStreamedDuration = time.Second
	// streamCheckInterval is the resolution of streamLeadTime.
	streamCheckInterval = 50 * time.Millisecond
	// streamPollInterval is how often a stream that has sent all received bytes checks for more.
	streamPollInterval = 25 * time.Millisecond
	// streamTimeout ends a stream that no transfer has adopted.
	streamTimeout = 900 * time.Millisecond
	// No stream starts for streamIdleDelay after a backlog, or after more than maxIdleTransfers
	// concurrent transfers.
	streamIdleDelay  = 3 * time.Second
	maxIdleTransfers = 12
	// maxStreams does not follow the transfer limit, which is low until the link has been saturated.
	maxStreams = 24
)

// Limits on waiting for a peer.
const (
	// scheduleInterval is the resolution of the timeouts below.
	scheduleInterval = 25 * time.Millisecond
	// minHedgeDelay and hedgeFactor, a multiple of the estimated duration, give the time
	// after which a transfer is replaced.
	minHedgeDelay = 400 * time.Millisecond
	hedgeFactor   = 3
	// slowestHedgeFactor times the slowest attested transfer of the blob is a third lower bound.
	slowestHedgeFactor = 2
	// repeatedHedgeFactor times the age of a replaced transfer is a lower bound for the next one of
	// that blob and depot. Without it, slow depots can replace each other until the cutoff.
	repeatedHedgeFactor = 6
	// busyHedgeFactor extends that time for a transfer that has sent half its blob on a saturated link.
	busyHedgeFactor = 2
	// busyTransferDuration is the normal duration of a transfer from which the links count as
	// saturated. Durations then vary more, and wasted bytes cost other updates their time.
	busyTransferDuration = 300 * time.Millisecond
	// minTransferTimeout and transferTimeoutFactor end a transfer that cannot be replaced.
	minTransferTimeout    = 15 * time.Second
	transferTimeoutFactor = 8
	// maxTransferTimeout also limits the estimate that a hostile peer can build up.
	maxTransferTimeout = 5 * time.Minute
	// minRetryDelay doubles, up to maxRetryDelay, while transfers to a store fail.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = time.Second
	// maxRefusedBacklogAge is how long a refused update counts as backlog. Its unit may have
	// signed two envelopes, in which case it never completes.
	maxRefusedBacklogAge = 2 * time.Second
	// refusalCheckInterval limits the rendezvous hashing for refused updates, which compromised
	// units can accumulate until the cutoff.
	refusalCheckInterval = 500 * time.Millisecond
)

// A depot outside the preferred holder set is chosen only if its expected duration, times
// diversionFactor, plus diversionDelay, is still the shorter one. Saturated links have
// busyDiversionFactor instead.
const (
	diversionFactor     = 2
	busyDiversionFactor = 3
	diversionDelay      = 50 * time.Millisecond
)

// Limits on compression. journal/compression.md has the measurements.
const (
	// segmentSize is the number of bytes that share a Huffman table in EncodingHuffman.
	segmentSize = 32 << 10
	// minCompressedBlobSize excludes blobs whose transfer time is mostly round trips, and
	// maxCompressedBlobSize bounds the compressed blobs in transit to 2 * maxBytesInFlight.
	minCompressedBlobSize = 32 << 10
	maxCompressedBlobSize = maxBytesInFlight / minTransferLimit
	// maxCompressionRatio is the largest predicted compressed size, relative to the blob, that
	// is worth the CPU time.
	maxCompressionRatio = 0.9
	// The prediction reads entropySampleCount evenly spaced ranges of entropySampleSize bytes.
	entropySampleCount = 32
	entropySampleSize  = 512
	// maxCompressedBytesPerSecond is the rate of outgoing replicas, in decoded bytes, from which
	// a store does not compress. Encoding and decoding take about half a core at this rate.
	maxCompressedBytesPerSecond = 250e6
)
