package repair

import (
	"time"
)

// Limits on rates.
const (
	// scrubBytesPerSecond verifies about 1.4 TB a day.
	scrubBytesPerSecond = 16 << 20
	// minFileCost is the size at which the rate limits count a smaller file.
	minFileCost = 16 << 10
	// burstSize is the number of bytes that the rate limits admit at once.
	burstSize = 4 << 20
	// scrubBatchInterval is the time in which scrubbing gains the quota for half of burstSize.
	scrubBatchInterval = time.Second * burstSize / 2 / scrubBytesPerSecond
	// maxPause is the longest time for which a transfer yields to an aggregation or to uploads.
	maxPause = time.Second
	// A retry without progress delays the next by retryCost, and by failureCost for each failed action.
	retryCost   = 100 * time.Millisecond
	failureCost = 20 * time.Millisecond
)

// Limits on concurrency and memory. See journal/repair-planner.md.
const (
	// The running actions number minWindowSize to maxWindowSize. Beyond minActionCount, they hold at most
	// maxWindowBytes. A busy source delays each request, so a slow fetch need not mean that the own link is full.
	minActionCount = 12
	minWindowSize  = 24
	maxWindowSize  = 128
	maxWindowBytes = 64 << 20
	// bytesPerWindowSlot lowers maxWindowBytes for a small window.
	bytesPerWindowSlot = 1 << 20
	// targetFetchDuration covers several round trips and an fsync.
	targetFetchDuration = 500 * time.Millisecond
	// maxPlannedRounds limits the rounds of a class whose actions wait for the window.
	maxPlannedRounds = 4
	// maxFailuresPerAttempt ends the job of a round whose sources are unreachable.
	maxFailuresPerAttempt = 16
	// maxSearchesPerAttempt limits the requests for blobs that this store does not fetch itself.
	maxSearchesPerAttempt = 4
	// startupRoundCount is the number of rounds below progress.IntactBelow that readiness awaits after a restart.
	startupRoundCount = 256
	// recentRoundCount is the number of newest rounds that get half of the probes, and that the status compares.
	recentRoundCount = 4
	// maxVisitedRounds limits one step of scrubbing. A deletion of more rounds lists the model files instead.
	maxVisitedRounds = 256
	// A store copies the blobs of a sibling that is down only while one in coverReserveRatio bytes of its disk is free.
	coverReserveRatio = 4
	// maxProbedUpdateCount limits the updates that are searched for a blob of each store.
	maxProbedUpdateCount = 128
	// maxInventorySize admits several uncommitted blobs for each unit of the largest sample.
	maxInventorySize = 4 << 20
	// maxLosses limits the blobs and model files that are remembered as lost.
	maxLosses = 1 << 18
	// maxQueuedReports limits the reports of damage. Scrubbing finds what is dropped.
	maxQueuedReports = 1024
)

// Intervals and timeouts.
const (
	// minRetryInterval doubles up to maxRetryInterval between the jobs of an incomplete round.
	minRetryInterval = 250 * time.Millisecond
	maxRetryInterval = time.Minute
	// minReportInterval separates a job from the next one that a report causes.
	minReportInterval = 2 * time.Second
	// The queue follows new blocks after minRefreshInterval, and the disk and the peers after maxRefreshInterval.
	minRefreshInterval = 100 * time.Millisecond
	maxRefreshInterval = time.Second
	// newModelTimeout is the time for which the model of the round that has just ended does not count as missing.
	newModelTimeout = 10 * time.Second
	// expiryInterval separates the searches for a change of the retention.
	expiryInterval = 500 * time.Millisecond
	// saveInterval limits the work that a crash repeats.
	saveInterval = 5 * time.Second
	// Probes and scrubbing passes repeat probesPerRepairDelay times per repair_delay, but
	// within minProbeInterval and maxProbeInterval.
	probesPerRepairDelay = 8
	minProbeInterval     = 100 * time.Millisecond
	maxProbeInterval     = time.Minute
	// peerQueryTimeout limits a request without a blob.
	peerQueryTimeout = 3 * time.Second
	// probeTimeout plus the transfer time at minProbeBytesPerSecond limits a probe, and is the time after which a fetch
	// tries another source. Fetches share the link, so a target of a second discarded half of their bytes.
	probeTimeout           = 10 * time.Second
	minProbeBytesPerSecond = 128 << 10
	// unreferencedModelLifetime is the time for which a staged model waits for its proposal
	// to commit. The model of an abandoned round is deleted after the same time.
	unreferencedModelLifetime = 7 * 24 * time.Hour
)
