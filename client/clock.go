package client

import (
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// networkClock estimates the current block time as the time of a verified block plus the
// monotonic time since its arrival. The estimate is a lower bound, so a delayed or stale head
// cannot lower it.
type networkClock struct {
	mutex       sync.Mutex
	blockTime   protocol.Timestamp
	arrivalTime time.Time
	// lastHeadTime is the arrival of the latest head, even if that did not change the estimate.
	lastHeadTime time.Time
}

// estimateTime returns the block time at localTime. The clock is unset until a head arrives.
func (k *networkClock) estimateTime(localTime time.Time) (estimate protocol.Timestamp, isSet bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.arrivalTime.IsZero() {
		return 0, false
	}
	elapsed := localTime.Sub(k.arrivalTime)
	return k.blockTime.Add(protocol.NewMilliseconds(elapsed - elapsed/maxDriftRatio)), true
}

// estimateLatestTime returns the current estimate plus the time for which the machine may have been
// suspended since the latest head. The monotonic clock stops meanwhile, but the wall clock does not.
func (k *networkClock) estimateLatestTime() (estimate protocol.Timestamp, isSet bool) {
	now := time.Now()
	estimate, isSet = k.estimateTime(now)
	if !isSet {
		return 0, false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	suspendedDuration := now.Round(0).Sub(k.lastHeadTime) - now.Sub(k.lastHeadTime)
	return estimate.Add(protocol.NewMilliseconds(max(0, suspendedDuration))), true
}

// observeBlock raises the estimate. It lowers the estimate only if isLatest, which means that
// a comparison of depots found no later block.
func (k *networkClock) observeBlock(blockTime protocol.Timestamp, arrivalTime time.Time, isLatest bool) {
	estimate, isSet := k.estimateTime(arrivalTime)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.lastHeadTime = arrivalTime
	if !isSet || blockTime > estimate || isLatest {
		k.blockTime, k.arrivalTime = blockTime, arrivalTime
	}
}

// copyEstimate sets the clock to other, if that is set.
func (k *networkClock) copyEstimate(other *networkClock) {
	now := time.Now()
	if estimate, isSet := other.estimateTime(now); isSet {
		k.observeBlock(estimate, now, true)
	}
}

// getTimeUntil returns the estimated time until deadline, or zero if the clock is unset.
func (k *networkClock) getTimeUntil(deadline protocol.Timestamp) time.Duration {
	estimate, isSet := k.estimateTime(time.Now())
	if !isSet {
		return 0
	}
	return deadline.ToTime().Sub(estimate.ToTime())
}

// GetTimeLeft estimates the time until the deadline of the current round, from block times and
// the monotonic clock. It is zero if the round is not open, or before the first Sync after Open.
func (c *Client) GetTimeLeft() time.Duration {
	view := c.GetView()
	if view == nil || view.GetRound().Phase != protocol.PhaseOpen {
		return 0
	}
	return max(0, c.clock.getTimeUntil(view.GetRound().Deadline))
}
