package history

import (
	"maps"
	"math/bits"
	"slices"
	"time"
)

const stateTimeOffsetKey = 3

// boundBlockCreationTimes sets createdAfter for each block. A block is younger than its parent and
// than the offers of its updates, and honest validators refuse a time far ahead of their clocks.
func (c *checker) boundBlockCreationTimes() {
	var maxClockOffset time.Duration
	for _, fault := range c.events[KindFault] {
		maxClockOffset = max(maxClockOffset, fault.ClockOffset)
	}
	for height := 1; height < len(c.chain); height++ {
		parent, current := c.chain[height-1], c.chain[height]
		current.createdAfter = parent.createdAfter
		// A time of 1 ms after the parent's is valid under any clock.
		if height > 1 && current.Header.TimeMs > parent.Header.TimeMs+1 {
			maxClockSkew := time.Duration(c.decodeConfig(parent.state.Config).Parameters.MaxClockSkewMs) * time.Millisecond
			wallTime := time.UnixMilli(current.Header.TimeMs - getField[int64](parent.state.Extension, stateTimeOffsetKey))
			current.createdAfter = selectLater(current.createdAfter, wallTime.Add(-maxClockSkew-maxClockOffset-clockTolerance))
		}
		for _, entry := range current.Entries {
			if entry.Update == nil {
				continue
			}
			if offer := c.offers[entry.Update.Signed.Envelope]; offer != nil {
				current.createdAfter = selectLater(current.createdAfter, offer.InvokedAt.Add(-clockTolerance))
			}
		}
	}
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// noteCommit notes that the log had reached size when event returned.
func (c *checker) noteCommit(event *Event, size uint64) {
	if first, isKnown := c.firstObservations[size]; !isKnown || event.ReturnedAt.Before(first) {
		c.firstObservations[size] = event.ReturnedAt
	}
}

// checkStalls checks that five validators were connected at some time between the creation of each
// block and its first observation.
func (c *checker) checkStalls() {
	c.Coverage.OutageCount = len(c.events[KindOutage])
	for _, size := range slices.Sorted(maps.Keys(c.firstObservations)) {
		if size-1 >= uint64(len(c.chain)) {
			continue
		}
		start, end := c.chain[size-1].createdAfter, c.firstObservations[size].Add(clockTolerance)
		var unavailable uint16
		for _, outage := range c.events[KindOutage] {
			if outage.InvokedAt.Before(start) && outage.ReturnedAt.After(end) {
				unavailable |= 1 << outage.Depot
			}
		}
		if members := c.getMembers(max(size, 2) - 2); bits.OnesCount16(unavailable&members) > countToleratedFaults(members) {
			c.reportf(RuleStall, "block %d was created and committed during an outage of the validators %v", size-1, listDepots(unavailable))
		}
	}
}

// checkProgress checks each interval in which nobody observed a larger log.
func (c *checker) checkProgress() {
	finalProbes := c.events[KindStoreLedger]
	if len(finalProbes) == 0 {
		return
	}
	nextGrowth := finalProbes[0].InvokedAt
	for _, size := range slices.Backward(slices.Sorted(maps.Keys(c.firstObservations))) {
		if first := c.firstObservations[size]; first.Before(nextGrowth) {
			if members := c.getMembers(size - 1); c.hasFaultTolerantWindow(members, first, nextGrowth) {
				c.reportf(RuleProgress, "the log stayed at size %d for %v, of which %v had at most %d faulty validators",
					size, nextGrowth.Sub(first), progressTimeout, countToleratedFaults(members))
			}
			nextGrowth = first
		}
	}
}

// hasFaultTolerantWindow reports whether at most f of members were faulty for one progressTimeout
// between start and end.
func (c *checker) hasFaultTolerantWindow(members uint16, start, end time.Time) bool {
	if end.Sub(start) < progressTimeout {
		return false
	}
	faults := slices.Concat(c.events[KindFault], c.events[KindOutage])
	windowStarts := []time.Time{start}
	for _, fault := range faults {
		windowStarts = append(windowStarts, selectLater(start, fault.ReturnedAt))
	}
	return slices.ContainsFunc(windowStarts, func(windowStart time.Time) bool {
		windowEnd := windowStart.Add(progressTimeout)
		var faulty uint16
		for _, fault := range faults {
			if fault.InvokedAt.Before(windowEnd) && fault.ReturnedAt.After(windowStart) {
				faulty |= 1 << fault.Depot
			}
		}
		return !windowEnd.After(end) && bits.OnesCount16(faulty&members) <= countToleratedFaults(members)
	})
}
