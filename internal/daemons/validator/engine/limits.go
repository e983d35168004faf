package engine

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits on messages.
const (
	// MaxMessageSize limits a message with blocks or entries. A proposal also holds the
	// timeout certificates of a limited number of failed views.
	MaxMessageSize = protocol.MaxBlockSize + consensus.MaxAttachmentsSize
	// maxControlMessageSize limits every other message.
	maxControlMessageSize = 4 << 10
	// MaxSmallMessageSize is the size above which a message is a Transfer.
	MaxSmallMessageSize = 8 << 10
	// maxSyncBlockCount limits the blocks of one sync response. A response ends with the
	// block that brings it to syncBatchSize bytes.
	maxSyncBlockCount = 128
	syncBatchSize     = 256 << 10
	// maxForwardedEntries limits the entries that one message forwards to a leader.
	maxForwardedEntries = 256
	// maxPacedBlockEntries limits a new block after consensus.MaxUnpacedViews.
	maxPacedBlockEntries = 16
	// maxEvidenceVotes limits the votes that a restart response shows to their signer.
	maxEvidenceVotes = 16
)

// Limits per peer.
const (
	// maxFutureMessages limits the buffered consensus messages of later heights, of which
	// at most maxFutureProposals hold a block. The oldest are dropped first.
	maxFutureMessages  = 64
	maxFutureProposals = 2
	// minPeerBytesPerSecond is a twentieth of the thinnest supported link, 10 Mbit/s, which carries
	// a leader's block and its store's entries to six peers each, and two feeds.
	minPeerBytesPerSecond = 64 << 10
	// maxSyncWaitTime limits the wait for requested blocks whose bytes are arriving, before another
	// peer is asked too. It covers one copy of the largest block on that link.
	maxSyncWaitTime = 2 * time.Second
	// maxFutureCheckpoints limits the buffered signatures of sizes beyond the local log.
	maxFutureCheckpoints = 8
	// syncBytesPerHeartbeat limits the blocks served per heartbeat interval. Each block
	// counts as at least minSyncBlockCost bytes. At the default view timeout, a validator
	// syncs at up to 12 MB/s from its six peers.
	syncBytesPerHeartbeat = 256 << 10
	minSyncBlockCost      = 1 << 10
	// maxPendingProposals limits the governance proposals pending from one depot. The
	// chain bounds the other entries: one update per sampled unit, and one model.
	maxPendingProposals = 8
)

// Limits of a Budget.
const (
	// budgetBytesPerSecond is 0.2% of 30 Mbit/s. A depot has three budgets at each validator.
	budgetBytesPerSecond = 8 << 10
	budgetBurstSize      = 4 << 20
	// RecentBlockCount exceeds the lag from which a daemon skips to a snapshot.
	RecentBlockCount = 16384
	// exemptionRenewalInterval keeps the repetitions of the recent blocks near budgetBytesPerSecond.
	exemptionRenewalInterval = 24 * time.Hour
	// checkpointAllowance covers the checkpoint that follows a block in a feed, with up to 11 signatures.
	checkpointAllowance = 1024
)

// Limits on ending a batch of updates before or after min_block_interval.
const (
	// A batch lasts at most maxBatchIntervalCount intervals, and at most the round period divided by batchesPerPeriod.
	maxBatchIntervalCount = 5
	batchesPerPeriod      = 100
	// A full batch has one update for each intervalPerBatchedUpdate of min_block_interval, and at least
	// minFullBatchLength, as it does by default.
	intervalPerBatchedUpdate = protocol.Milliseconds(5)
	minFullBatchLength       = 32
	// pauseGapCount mean gaps between the updates of the round, without an update, end the extension.
	pauseGapCount = 8
	// deadlineMargin is the time before the deadline without extensions. It leaves time to replace faulty
	// leaders, and stores would take the longer gaps between blocks for the end of the uploads.
	deadlineMargin = 10 * time.Second
)

// Limits of the short timer. journal/short-timer.md explains them.
const (
	// The short timeout is latencyFactor commit latencies, and at least a heartbeat interval. By default, that
	// covers the queues that a burst adds to the links after idle blocks.
	latencyFactor = 3
	// entriesPerViewTimeout pending entries add one view timeout to it. At the default, that is
	// the time to send them to six peers at 240 Mbit/s. Thinner links certify few updates per block.
	entriesPerViewTimeout = 8192
)

// Limits in heights.
const (
	// checkpointWindow is the number of recent sizes for which signatures are collected.
	checkpointWindow = 64
	// maxLeaderLag is how far a validator may be behind before it counts as stale.
	maxLeaderLag = 16
	// retiredPeerHeights is how long a retired key stays a peer, so that it can learn of
	// its retirement.
	retiredPeerHeights = 64
	// maxRetiredEpochs limits the validator sets whose retired keys are peers.
	maxRetiredEpochs = 2
)

// Intervals.
const (
	// IdleBlockInterval is the time after which an empty block is due.
	IdleBlockInterval = 5 * time.Second
	// heartbeatsPerTimeout divides view_timeout into heartbeat intervals, each at most
	// maxHeartbeatInterval.
	heartbeatsPerTimeout = 8
	maxHeartbeatInterval = 250 * time.Millisecond
	// heartbeatsPerRetry is the number of heartbeat intervals before a request is repeated.
	heartbeatsPerRetry = 2
	// intervalsPerRepetition is the number of heartbeat intervals after which an unchanged heartbeat is repeated.
	intervalsPerRepetition = 4
	// heartbeatsUntilStale is the number of silent heartbeat intervals of a stale peer.
	heartbeatsUntilStale = intervalsPerRepetition + 3
)
