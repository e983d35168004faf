package localledger

import (
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits on following the ledger.
const (
	// maxFeedItemSize limits one frame of a feed.
	maxFeedItemSize = protocol.MaxBlockSize + 4<<10
	// maxQueuedSize limits the encoded size of the unapplied items of one source.
	maxQueuedSize = 2 * maxFeedItemSize
	// maxGroupLength limits the items that share one fsync.
	maxGroupLength = 1024
	// maxRedundantBytesPerSecond limits the heartbeats (3 bytes) and stale checkpoints (400 bytes)
	// that are read from a feed.
	maxRedundantBytesPerSecond = 32 << 10
	// stallTimeout ends a connection without traffic. A live feed has heartbeats.
	stallTimeout = 4 * time.Second
	// checkpointTimeout replaces a feed that delivers no current checkpoint. An idle
	// network commits a block every 5 s.
	checkpointTimeout = 8 * time.Second
	// From minStandbyStoreCount stores in a depot, a feed returns to standby after standbyDelay. It leaves that when
	// one of its checkpoints has been ahead of the local ledger for maxStandbyLag.
	minStandbyStoreCount = 3
	standbyDelay         = 10 * time.Second
	maxStandbyLag        = 250 * time.Millisecond
	// reconnectDelay is the time between two connections of one feed.
	reconnectDelay = 200 * time.Millisecond
	// pollInterval is the time between two polls of other stores while the feeds fail.
	pollInterval = 500 * time.Millisecond
	// headComparisonInterval is that time while the feeds work.
	headComparisonInterval = 2 * time.Second
	// pollTimeout limits one poll, so that a slow store cannot hold the local ledger back.
	pollTimeout = 20 * time.Second
	// readinessInterval is the time between two requests for the readiness of the own validator.
	readinessInterval = time.Second
	// spaceCheckInterval is the longest time between two checks of a full disk.
	spaceCheckInterval = time.Second
	// minClockStep exceeds the drift of a clock between two blocks.
	minClockStep protocol.Milliseconds = 1000
	// maxBlockAge is the age of the last block above which the local ledger may be behind.
	maxBlockAge = 15 * time.Second
)

// Estimates of the growth of the database.
const (
	// A block takes storedBytesPerEncodedByte times its encoded size, with the manifest and the indexes
	// that derive from it, and storedBytesPerBlock for its state and log hashes.
	storedBytesPerEncodedByte = 1.4
	storedBytesPerBlock       = 600
	// minBytesPerSecond is the growth with an empty block every 5 s.
	minBytesPerSecond = 300
	// minGrowthWindow is the least block time after which a measurement replaces the one before the last.
	minGrowthWindow = time.Hour
)

// Limits on submitting entries.
const (
	// maxBatchSize is the size from which a batch takes no further entry.
	maxBatchSize = 512 << 10
	// batchesPerBlockInterval limits the batches to one validator per min_block_interval. In a burst, an entry waits
	// half of that gap on average; journal/receipt-stages.md has its cost.
	batchesPerBlockInterval = 10
	// submissionDuration is the time for which a request takes further batches. Only its response shows
	// that the connection works.
	submissionDuration = stallTimeout / 2
	// submitTimeout limits one request.
	submitTimeout = 20 * time.Second
	// resendCheckInterval is the resolution of resendBackoff.
	resendCheckInterval = 250 * time.Millisecond
	// repeatBytesPerSecond limits the entries that are repeated to validators which have received them.
	// Six copies take 15% of 10 Mbit/s.
	repeatBytesPerSecond = 32 << 10
	repeatBurstSize      = 128 << 10
	// maxTransferTimesPerRepeat is the longest gap between two such copies of one entry, in its transfer times.
	maxTransferTimesPerRepeat = 4
	// maxProposalsPerAuthority limits the pending proposals of the operators' quorum, and of
	// each key that signs alone. Updates are bounded by the sample.
	maxProposalsPerAuthority = 4
)

// resendBackoff separates the submissions of an uncommitted entry, in addition to the longest batch of a
// leader. Min exceeds the usual time of consensus.
var resendBackoff = flow.Backoff{Min: 350 * time.Millisecond, Max: 2 * time.Second}

// startupSummaryCount is the number of stored summaries that a start searches for void rounds. It covers the 15
// minutes of their alert at one round per second.
const startupSummaryCount = 1024
