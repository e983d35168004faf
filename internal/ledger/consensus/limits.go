package consensus

const (
	// MaxFutureViews limits how far above the current view votes and timeout
	// certificates are kept. It bounds the memory that a peer can occupy.
	MaxFutureViews = 16
	// viewsPerDoubling is the number of views, one per leader, that share a timeout.
	viewsPerDoubling = 7
	// maxDoublings keeps the timeout and its multiples inside a time.Duration.
	maxDoublings = 12
)
