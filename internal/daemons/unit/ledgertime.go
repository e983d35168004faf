package unit

import (
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// ledgerTime bounds the current time of the validators' clocks, from verified heads and the monotonic
// clock. One head gives only a lower bound, because the ledger may have stalled long before. It is
// safe for concurrent use, and the zero value has no bounds.
type ledgerTime struct {
	mutex sync.Mutex
	// height and offset belong to the head that was the latest at arrivalTime.
	height      uint64
	offset      protocol.Milliseconds
	arrivalTime time.Time
	// suspendedDuration is the result of measureSuspendedDuration at arrivalTime.
	suspendedDuration time.Duration
	// bounds held at arrivalTime.
	bounds timeBounds
	// storedBounds held at startTime. They come from the state files, and are set before any concurrent use.
	storedBounds timeBounds
	startTime    time.Time
}

// timeBounds has a zero time for an unknown bound.
type timeBounds struct {
	earliest, latest time.Time
	// drift is the margin by which addElapsed has moved each bound outward.
	drift time.Duration
}

func (b timeBounds) addElapsed(elapsed time.Duration) timeBounds {
	b.drift = elapsed / maxDriftRatio
	if !b.earliest.IsZero() {
		b.earliest = b.earliest.Add(elapsed - b.drift)
	}
	if !b.latest.IsZero() {
		b.latest = b.latest.Add(elapsed + b.drift)
	}
	return b
}

// selectTime returns localTime, unless the bounds show that the unit's clock is wrong, or are precise and
// localTime is further ahead than drift explains.
func (b timeBounds) selectTime(localTime time.Time) time.Time {
	isOverruled := b.latest.Sub(b.earliest) < maxPreciseTimeRange && localTime.Sub(b.earliest) > 2*b.drift
	if localTime.Before(b.earliest) || !b.latest.IsZero() && (localTime.After(b.latest) || isOverruled) {
		return b.earliest
	}
	return localTime
}

// measureElapsed returns the time since arrivalTime. The monotonic clock stops while the machine is suspended.
func (l *ledgerTime) measureElapsed() time.Duration {
	return time.Since(l.arrivalTime) + max(0, measureSuspendedDuration()-l.suspendedDuration).Truncate(time.Second)
}

func (l *ledgerTime) getBounds() timeBounds {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bounds.addElapsed(l.measureElapsed())
}

// getCurrentTime returns the best estimate of the time. Before the first head, the time that the unit had
// verified before its start corrects a clock that is behind.
func (l *ledgerTime) getCurrentTime() time.Time {
	bounds := l.getBounds()
	if bounds.earliest.IsZero() {
		bounds = l.storedBounds.addElapsed(time.Since(l.startTime))
	}
	return bounds.selectTime(time.Now())
}

// observeHead records that last is the latest block now.
func (l *ledgerTime) observeHead(last *protocol.HeaderProof) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := l.measureElapsed()
	bounds, blockTime := l.bounds.addElapsed(elapsed), last.State.ToWallTime(last.Header.Time).ToTime()
	// A new block was committed after the previous head arrived.
	if latest := blockTime.Add(elapsed); !l.arrivalTime.IsZero() && last.Header.Height > l.height {
		if last.State.TimeOffset != l.offset || latest.Before(bounds.earliest) { // The earlier block times were wrong.
			bounds = timeBounds{}
		}
		if bounds.latest.IsZero() || latest.Before(bounds.latest) || blockTime.After(bounds.latest) {
			bounds.latest = latest
		}
	}
	if blockTime.After(bounds.earliest) {
		bounds.earliest = blockTime
	}
	l.height, l.offset, l.arrivalTime, l.bounds = last.Header.Height, last.State.TimeOffset, time.Now(), bounds
	l.suspendedDuration = measureSuspendedDuration()
}
