package flow

import (
	"math/rand/v2"
	"time"
)

// Backoff is a delay that doubles with each failure, from Min to Max.
type Backoff struct{ Min, Max time.Duration }

// GetDelay returns the delay after the failure with failureIndex, counted from zero.
func (b Backoff) GetDelay(failureIndex int) time.Duration {
	return min(b.Max, b.Min<<min(failureIndex, maxBackoffDoublings))
}

// DrawDelay returns a random part of GetDelay, at least half, which spreads the retries of a fleet.
func (b Backoff) DrawDelay(failureIndex int) time.Duration {
	delay := b.GetDelay(failureIndex)
	return delay - rand.N(delay/2+1)
}
