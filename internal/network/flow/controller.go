package flow

import "time"

// controller finds the rate that saturates the outgoing link with a short queue. It has no clock.
type controller struct {
	// capacity is in bytes per second, averaged over sampleCount intervals.
	capacity    float64
	sampleCount int
	// delay is the queueing delay after the previous interval.
	delay time.Duration
	// spareCount is the number of limited intervals since the link last had a queue.
	spareCount int
	// queueCount is the number of intervals in a row above targetDelay.
	queueCount int
	// yieldDuration is the limited time with a long queue, less that with a short one.
	yieldDuration time.Duration
	// remainingDrain is positive while isDraining, and emptyCount intervals in a row then had no queue.
	remainingDrain time.Duration
	emptyCount     int
	// remainingCompetition is positive while the delay is ignored.
	remainingCompetition time.Duration
	// throughput is the rate of the writers, in bytes per second, averaged over throughputDuration.
	throughput float64
}

// interval is the traffic between two adjustments of the rate.
type interval struct {
	duration time.Duration
	size     int
	// hasWaited tells whether the rate delayed a writer.
	hasWaited bool
	// isSpare is set if the round sent nothing. The capacity then grows slowly, because the
	// socket buffers of hundreds of readers would turn an overshoot into seconds of loss.
	isSpare bool
}

// getRate returns bytes per second.
func (c *controller) getRate() float64 {
	if c.isDraining() {
		return c.capacity * drainGain
	}
	return c.capacity * max(minGain, 1+(targetDelay-c.delay).Seconds()/drainDuration.Seconds())
}

// isDraining reports whether the rate is low enough to empty a queue that the own writers cause, also
// if their socket buffers hold seconds of it. Only a queue that outlasts this is that of other traffic.
func (c *controller) isDraining() bool { return c.remainingDrain > 0 }

// getUsableCapacity returns the bytes per second for which writers should be started. While the
// delay is ignored, only the writers limit capacity, so each would raise the other without bound.
func (c *controller) getUsableCapacity() float64 {
	if c.remainingCompetition > 0 {
		return max(minCapacity, c.throughput)
	}
	return c.capacity
}

// recordInterval adjusts the rate to the queueing delay at the end of traffic.
func (c *controller) recordInterval(traffic interval, delay time.Duration) {
	rate := float64(traffic.size) / traffic.duration.Seconds()
	c.throughput += (rate - c.throughput) * min(1, traffic.duration.Seconds()/throughputDuration.Seconds())
	isLimited, wasDraining := traffic.hasWaited && rate > limitedFraction*c.getRate(), c.isDraining()
	if c.updateCompetition(traffic.duration, delay, isLimited) {
		delay = 0
	}
	queueGrowth := min(max((delay-c.delay).Seconds()/traffic.duration.Seconds(), -maxQueueGrowth), maxQueueGrowth)
	c.delay, c.queueCount = delay, c.queueCount+1
	if delay <= targetDelay {
		c.queueCount = 0
	}
	switch {
	case traffic.duration > idleInterval:
		c.spareCount = 0 // The first intervals of a burst show no queue yet, at any rate.
	case wasDraining:
	case delay > minQueueDelay:
		c.spareCount = 0
		if isLimited || c.queueCount >= minQueueCount {
			// The link carried what was written, less what stayed in its queue.
			c.addSample(rate - queueGrowth*min(rate, c.capacity))
		}
	case isLimited && (c.sampleCount == 0 || c.spareCount >= maxSpareCount) && !traffic.isSpare:
		c.capacity *= maxGrowth
	case isLimited:
		c.spareCount++
		if traffic.isSpare {
			c.spareCount = min(c.spareCount, maxSampleCount)
		}
		c.capacity *= min(minGrowth+growthStep*float64(c.spareCount), maxGrowth)
	}
}

func (c *controller) addSample(bytesPerSecond float64) {
	c.sampleCount = min(max(c.sampleCount+1, minSampleCount), maxSampleCount)
	c.capacity = max(minCapacity, c.capacity+(bytesPerSecond-c.capacity)/float64(c.sampleCount))
}

// updateCompetition reports whether to ignore delay. Yielding to a queue that other traffic keeps
// full would starve the round, so TCP divides the link instead.
func (c *controller) updateCompetition(duration, delay time.Duration, isLimited bool) bool {
	switch {
	case c.remainingCompetition > 0:
		c.remainingCompetition -= duration
	case c.isDraining():
		c.emptyCount++
		if delay > minQueueDelay {
			c.emptyCount = 0
		}
		c.remainingDrain -= duration
		if c.emptyCount == minEmptyCount {
			c.remainingDrain, c.capacity = 0, max(minCapacity, minGain*c.capacity)
		} else if c.remainingDrain <= 0 {
			c.sampleCount, c.remainingCompetition, c.capacity = 0, competitionDuration, max(c.capacity, initialCapacity)
		}
	case delay <= longQueueDelay:
		c.yieldDuration = max(0, c.yieldDuration-duration)
	case isLimited:
		c.yieldDuration += duration
		if c.yieldDuration > drainTimeout {
			c.yieldDuration, c.emptyCount, c.remainingDrain = 0, 0, drainTimeout
		}
	}
	return c.remainingCompetition > 0
}
