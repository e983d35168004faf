package query

import "time"

// Limits on one query. None depends on the length of the ledger.
const (
	// pageLength limits a page of rounds, units, entries or search results.
	pageLength = 25
	// historyPageLength limits a page of a unit's updates, each of which may decode a manifest.
	historyPageLength = 10
	// summaryBatchLength limits the summaries that an export or the history reads at once.
	summaryBatchLength = 1024
	// maxSeriesLength limits the summaries that a series reads and returns.
	maxSeriesLength = 240
	// maxScannedUpdates limits a search for an update hash to one day at full size. A round counts
	// as at least minScanCost updates, and as at least blockScanCost for each of its blocks.
	maxScannedUpdates = 288 * 2000
	minScanCost       = 200
	blockScanCost     = 4
	// activityWindow is the number of rounds that a store reads to find silent units after a start.
	activityWindow = 288
	// reportDelayRounds allows for the retries of a unit's periodic report, and for its exchange between stores.
	reportDelayRounds = 12
	// DefaultMinMissedCount is the number of consecutive sampled rounds without an update that make
	// a unit silent. If 30% of the updates are lost at random, it lists 1 in 400 working units.
	DefaultMinMissedCount = 5
)

// Limits on all queries together.
const (
	// queueTimeout limits the wait for the one core that executes queries.
	queueTimeout = 5 * time.Second
	// maxCachedManifests is the number of decoded manifests in memory: about 0.4 MB each for
	// a sample of 2,000 units.
	maxCachedManifests = 16
	// maxTimedRounds limits the rounds, of all tasks together, whose phases are in memory: 24 bytes for each upload
	// at this store.
	maxTimedRounds = 288
	// maxCachedFaultLists is the number of thresholds that the explorer offers for silent units.
	maxCachedFaultLists = 3
	// healthLifetime is how long all readers share one status request to each store, and
	// healthTimeout limits that request.
	healthLifetime = time.Second
	healthTimeout  = 2 * time.Second
)
