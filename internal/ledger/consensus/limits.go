package consensus

import "time"

const (
	// MaxFutureViews limits how far above the current view votes and timeout
	// certificates are kept. It bounds the memory that a peer can occupy.
	MaxFutureViews = 16
	// viewsPerDoubling is the number of views, one per leader, that share a timeout.
	viewsPerDoubling = 7
	// proposedViewWeight is the number of views for which a failed view with a proposal counts, because it
	// suggests a timeout that is too short. Two hostile leaders stay below viewsPerDoubling.
	proposedViewWeight = 3
	// maxDoublings keeps the timeout and its multiples inside a time.Duration.
	maxDoublings = 12
)

// Limits for a height at which views keep failing, as they do while three clocks are far off.
const (
	// MaxUnpacedViews views end as soon as they fail. Each later one lasts at least a quarter of the view
	// timeout longer than the one before, up to maxViewPace, which bounds the growth of the records.
	MaxUnpacedViews = 128
	maxViewPace     = time.Minute
	// MaxAttachmentsSize is the space of a proposal beside the largest block.
	MaxAttachmentsSize = 512 << 10
	// Timeout certificates with maxAttachedSignatures fit that space: 1,024 certificates of seven depots. A proposal
	// that needs more holds only the last MaxFutureViews, and its recipients must know the others.
	maxAttachedSignatures = 5120
)
