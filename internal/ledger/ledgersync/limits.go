package ledgersync

import "time"

// Limits on sync points.
const (
	// MinSkippedBlockCount is the number of blocks, a few seconds of replay, from which a sync point is used.
	MinSkippedBlockCount = 8192
	// maxCurrentBlockAge is the distance between the clock and the last block above which a daemon
	// looks for a sync point. An idle network commits a block every 5 s.
	maxCurrentBlockAge = 30 * time.Second
	// maxConcurrentObjects limits the objects that are fetched at once.
	maxConcurrentObjects = 8
	// summariesPerRequest is the length of the ranges in which the replay window is fetched.
	summariesPerRequest = 64
	// maxSmallObjectSize covers every manifest.
	maxSmallObjectSize = 16 << 20
)

// Limits on requests.
const (
	// requestTimeout limits the delay that a slow source causes.
	requestTimeout = 5 * time.Second
	// largeObjectTimeout covers three concurrent copies of the largest object at 8 Mbit/s.
	largeObjectTimeout = 10 * time.Minute
	// maxChunkSize is the size of the blocks after which a write takes no further one.
	maxChunkSize = 1 << 20
	// maxPrefetchedRanges limits the concurrent requests for old blocks, each of which holds one chunk.
	maxPrefetchedRanges = 8
	// minRetryDelay doubles up to maxRetryDelay between attempts that change nothing.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 15 * time.Second
	// bootstrapInterval separates the requests to the bootstrap validators, of which a silent one costs requestTimeout.
	bootstrapInterval = 30 * time.Second
	// fillDuration is the time after which the replay of old blocks yields to the search for a sync point.
	fillDuration = time.Minute
	// backlogDelay is the pause while the database has a backlog of compactions.
	backlogDelay = 20 * time.Millisecond
)

// Limits on scrubbing.
const (
	// scrubBytesPerSecond verifies the 200 GB of a year at full size in seven hours.
	scrubBytesPerSecond = 8 << 20
	// The pause after a pass is scrubIntervalFactor times its duration, from minScrubInterval to maxScrubInterval.
	// Each pass decompresses the unit registry, and for a large fleet that causes a garbage collection.
	scrubIntervalFactor = 8
	minScrubInterval    = 3 * time.Second
	maxScrubInterval    = time.Minute
)
