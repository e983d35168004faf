package repair

import "time"

// Limits on rates.
const (
	// scrubBytesPerSecond verifies about 1.4 TB a day.
	scrubBytesPerSecond = 16 << 20
	// minFileCost is the size at which the rate limits count a smaller file.
	minFileCost = 16 << 10
	// burstSize is the number of bytes that the rate limits admit at once.
	burstSize = 4 << 20
	// maxPause is the longest time for which a transfer yields to an aggregation or to uploads.
	maxPause = time.Second
)

// Limits on concurrency and memory.
const (
	// maxConcurrentFetches limits the blobs of one round that are fetched at once.
	maxConcurrentFetches = 12
	// maxFailuresPerCheck ends the check of a round whose sources are unreachable.
	maxFailuresPerCheck = 16
	// maxIncompleteRounds limits the rounds that wait for a retry: two weeks at full size.
	maxIncompleteRounds = 4096
	// startupRoundCount is the number of newest rounds that every start checks before the store is ready.
	startupRoundCount = 256
	// recentRoundCount is the number of newest rounds that get half of the probes.
	recentRoundCount = 4
	// maxProbeCandidates limits the updates that are searched for a blob of each store.
	maxProbeCandidates = 128
	// maxInventorySize admits several uncommitted blobs for each unit of the largest sample.
	maxInventorySize = 4 << 20
	// maxEncodedCountSize is that of the greatest uint64.
	maxEncodedCountSize = 9
	// minLoggedSiblingFailures lets a sibling restart without a warning.
	minLoggedSiblingFailures = 16
	// maxLosses limits the blobs and model files that are remembered as lost.
	maxLosses = 1 << 18
	// maxQueuedReports limits the reports of damage. Scrubbing finds what is dropped.
	maxQueuedReports = 1024
)

// Intervals and timeouts.
const (
	// minRetryInterval doubles up to maxRetryInterval between the checks of an incomplete round.
	minRetryInterval = 250 * time.Millisecond
	maxRetryInterval = time.Minute
	// openRoundCheckInterval separates the checks of the open round. It doubles up to
	// maxOpenRoundRetryInterval while they fail.
	openRoundCheckInterval    = time.Second
	maxOpenRoundRetryInterval = 8 * time.Second
	// maxSiblingRetryInterval separates the searches for the blobs of a round among the stores of the depot.
	maxSiblingRetryInterval = 2 * time.Second
	// takeoverReportInterval separates the reports of an unchanged takeover count.
	takeoverReportInterval = 5 * time.Second
	// newModelTimeout is the time for which the model of the round that has just ended does not count as missing.
	newModelTimeout = 10 * time.Second
	// lossReviewCost lengthens the interval of forgetObsoleteLosses for each loss.
	lossReviewCost = 100 * time.Microsecond
	// nameCheckInterval separates the searches of a store for itself in the roster.
	nameCheckInterval = time.Second
	// expiryRetryInterval separates the attempts of a deletion that cannot proceed.
	expiryRetryInterval = 500 * time.Millisecond
	// saveInterval limits the work that a crash repeats.
	saveInterval = 5 * time.Second
	// Probes and scrubbing passes repeat probesPerRepairDelay times per repair_delay, but
	// within minProbeInterval and maxProbeInterval.
	probesPerRepairDelay = 8
	minProbeInterval     = 100 * time.Millisecond
	maxProbeInterval     = time.Minute
	// peerQueryTimeout limits a request without a blob.
	peerQueryTimeout = 3 * time.Second
	// probeTimeout plus the transfer time at minProbeBytesPerSecond limits a probe.
	probeTimeout           = 10 * time.Second
	minProbeBytesPerSecond = 128 << 10
	// unreferencedModelLifetime is the time for which a staged model waits for its proposal
	// to commit. The model of an abandoned round is deleted after the same time.
	unreferencedModelLifetime = 7 * 24 * time.Hour
)
