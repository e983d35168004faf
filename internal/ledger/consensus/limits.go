package consensus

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
