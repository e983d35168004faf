package modelsync

import "time"

// Timeouts. Each only decides when a second method starts beside the first.
const (
	// computationTimeout is the time after a round for which this store relies on its own
	// computation of the model. That needs at most the total, a fifth of the size of the files.
	computationTimeout = 2 * time.Second
	// recomputationDelay is the time for which no depot serves the current model before this
	// store recomputes it from blobs.
	recomputationDelay = 2 * time.Second
)

// maxConcurrentStagings limits the replacement models whose other files are derived at once.
const maxConcurrentStagings = 2

const (
	// maxSummariesPerRound counts the summary of a round and that of the round numbers skipped after it.
	maxSummariesPerRound = 2
	// summariesPerLoad limits the summaries that a search for a stored model holds in memory.
	summariesPerLoad = 1024
)
