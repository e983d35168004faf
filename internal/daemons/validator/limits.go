package validator

import (
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits on connections.
const (
	// maxConnections admits the feeds and submissions of 16 stores per depot.
	maxConnections = 2048
	// maxFeedsPerDepot lets each store of a depot replace a dead feed.
	maxFeedsPerDepot = 4 * protocol.MaxStoresPerDepot
	// feedBytesPerSecond limits the blocks that each store of another depot gets after feedBurstSize.
	feedBytesPerSecond = 2 << 20
	feedBurstSize      = 2 * protocol.MaxBlockSize
	// streamStallTimeout is the silence after which a peer stream is dialed again. It
	// bounds the wait for TCP's retransmission timer after a partition.
	streamStallTimeout = 2500 * time.Millisecond
	// maxChunkSize limits one write to a peer stream or a feed.
	maxChunkSize = 32 << 10
	// streamKeepAliveInterval is the longest silence of a live peer stream. By default, heartbeats precede it.
	streamKeepAliveInterval = 600 * time.Millisecond
)

// Limits on queues. A full send queue drops messages, which the engine repeats; a full
// input queue blocks only the connections of its own source.
const (
	// maxSendQueueLength and maxSendQueueSize limit the small messages for one peer. The queue
	// also holds one large message of each kind.
	maxSendQueueLength = 1024
	maxSendQueueSize   = 1 << 20
	// maxInputQueueSize limits the decoded input of one source that awaits the engine. A
	// message counts as at least minInputSize, which limits the work per source and step.
	maxInputQueueSize = 2 * engine.MaxMessageSize
	minInputSize      = maxInputQueueSize / 64
	// inputQueueLength holds the full share of each peer and of each depot's stores.
	inputQueueLength = 64 * 4 * protocol.MaxDepotCount
)

// Limits on the input of one peer, and of the stores of one depot. They bound the CPU time of its
// decoding and verification. A source that exceeds them is read more slowly, and loses nothing.
const (
	// peerBytesPerSecond is twice the rate at which a peer serves blocks by default.
	peerBytesPerSecond = 4 << 20
	// storeBytesPerSecond passes the certificates of the largest sample in two seconds.
	storeBytesPerSecond = 8 << 20
	inputBurstSize      = 4 * engine.MaxMessageSize
	// A frame counts as at least minFrameCost bytes, and each governance proposal in it adds proposalCost.
	minFrameCost = 512
	proposalCost = 4 << 10
	// invalidSignatureCost and malformedMessageCost are added for input that no honest source sends.
	invalidSignatureCost = 64 << 10
	malformedMessageCost = 2 * engine.MaxMessageSize
)

// Limits on entries.
const (
	// maxEntrySize limits one frame of httpapi.PathEntries.
	maxEntrySize = protocol.MaxProposalSize + 1<<10
	// A request is verified and passed to the engine in batches of at most
	// maxEntryBatchLength entries. A batch also ends once it has maxEntrySize bytes.
	maxEntryBatchLength = 256
	// maxSubmissionsPerDepot limits the batches of httpapi.PathEntries in progress; further
	// ones wait.
	maxSubmissionsPerDepot = 8
	// verificationCacheLength covers the updates of the largest sample.
	verificationCacheLength = protocol.MaxSampleSize + 1
)

// Limits of a compact proposal.
const (
	// A block of fewer than minCompactEntries crosses a link about as soon as a request for missing entries returns.
	minCompactEntries = 512
	// The newestEntryCount entries of a block are always included, because they may not have reached the peer.
	newestEntryCount = 64
)

// maxStatusAge is the time without a step after which a validator is not ready. Heartbeats cause a step every second.
// A validator whose disk has completed no step for that long also stops stepping, so its peers find it stale.
const maxStatusAge = 5 * time.Second

// maxQueuedSteps limits the steps whose writes are not durable, and so the memory of a sync that outruns the disk.
const maxQueuedSteps = 16

// redialBackoff separates the streams from one peer.
var redialBackoff = flow.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
