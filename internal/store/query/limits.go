package query

import "time"

// Limits on one query. None depends on the length of the ledger.
const (
	// pageLength limits a page of rounds, units, entries or search results.
	pageLength = 25
	// historyPageLength limits a page of a unit's updates, each of which may decode a manifest.
	historyPageLength = 10
	// maxSeriesLength limits the summaries that a series reads and returns.
	maxSeriesLength = 240
	// minKeyPrefixLength is the number of hexadecimal digits from which a search matches keys.
	minKeyPrefixLength = 6
)

// Limits on all queries together.
const (
	// queueTimeout limits the wait for the one core that executes queries.
	queueTimeout = 5 * time.Second
	// maxCachedManifests is the number of decoded manifests in memory: about 0.4 MB each for
	// a sample of 2,000 units.
	maxCachedManifests = 16
	// healthLifetime is how long all readers share one status request to each store, and
	// healthTimeout limits that request.
	healthLifetime = 2 * time.Second
	healthTimeout  = 2 * time.Second
)
