package httpapi

import "time"

// Limits on requests and responses. The limits on decoded values are in package protocol.
const (
	// MaxHeaderSize limits the request line and headers of a request or response.
	MaxHeaderSize = 16 << 10
	// MaxProofSize limits a head, a header proof, a consistency proof, a transition, a
	// summary, a receipt response, a status and an error body.
	MaxProofSize = 16 << 10
	// MaxSummarySize limits one encoded summary.
	MaxSummarySize = 1024
	// MaxSummariesPerRequest limits a range of summaries.
	MaxSummariesPerRequest = 1024
	// MaxBlocksPerRequest limits a range of blocks.
	MaxBlocksPerRequest = 256
	// MaxLongPollDuration limits the wait for a round or a receipt.
	MaxLongPollDuration = 330 * time.Second
	// FeedHeartbeatInterval is the longest silence of a live feed.
	FeedHeartbeatInterval = time.Second
)
