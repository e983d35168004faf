package validator

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
)

// feedLimiter limits all feeds of one depot together. It is safe for concurrent use, and a nil
// limiter limits nothing.
type feedLimiter struct {
	mutex     sync.Mutex
	startTime time.Time
	budget    engine.Budget
	// peakRate also covers the blocks that budget does not charge.
	peakRate *rate.Limiter
}

func newFeedLimiter() *feedLimiter {
	return &feedLimiter{startTime: time.Now(), peakRate: rate.NewLimiter(feedBytesPerSecond, feedBurstSize)}
}

// getDelay returns the time until the next item may be sent.
func (l *feedLimiter) getDelay() time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.budget.GetDelay(time.Since(l.startTime)), l.peakRate.ReserveN(time.Now(), 0).Delay())
}

// recordBlock is engine.Budget.RecordBlock for a depot with storeCount stores.
func (l *feedLimiter) recordBlock(height, lastHeight uint64, size, storeCount int) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.budget.RecordBlock(height, lastHeight, size, storeCount)
		l.peakRate.ReserveN(time.Now(), size/storeCount)
	}
}

func (l *feedLimiter) recordBytes(size int) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.budget.RecordBytes(size)
	}
}
