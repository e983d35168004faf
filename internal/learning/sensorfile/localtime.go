package sensorfile

import (
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// maxNeighborSeconds is the largest distance of consecutive rows that shows the order of a file.
const maxNeighborSeconds = 12 * secondsPerHour

// zonedTime is an instant with the offset of the local clock.
type zonedTime struct {
	localSeconds  int64
	offsetSeconds int32
}

// getHour returns the UTC hour in which the local hour of t starts.
func (t zonedTime) getHour() int64 {
	return (t.localSeconds - t.localSeconds%secondsPerHour - int64(t.offsetSeconds)) / secondsPerHour
}

// zoneClock converts between instants and the local times of a location.
type zoneClock struct {
	location *time.Location
	// offsets holds those of the day before and the day after cachedDay.
	cachedDay int64
	offsets   [2]int32
}

func (c *zoneClock) getNearbyOffsets(seconds int64) (before, after int32) {
	if day := seconds / secondsPerDay; day != c.cachedDay {
		c.cachedDay = day
		c.offsets[0] = series.GetOffset(c.location, (day-1)*secondsPerDay)
		c.offsets[1] = series.GetOffset(c.location, (day+2)*secondsPerDay)
	}
	return c.offsets[0], c.offsets[1]
}

// convertTime returns the instant of t with the offset of the location, or t itself without a location.
func (c *zoneClock) convertTime(t zonedTime) zonedTime {
	if c.location == nil {
		return t
	}
	instant := t.localSeconds - int64(t.offsetSeconds)
	before, after := c.getNearbyOffsets(instant)
	if before != after {
		after = series.GetOffset(c.location, instant)
	}
	return zonedTime{instant + int64(after), after}
}

// listOffsets returns the offsets at which the clock shows localSeconds, earliest occurrence first. A time that
// the clock skips has none, and one that it repeats has two.
func (c *zoneClock) listOffsets(localSeconds int64) (offsets [2]int32, count int) {
	before, after := c.getNearbyOffsets(localSeconds)
	if before == after {
		return c.offsets, 1
	}
	for _, offset := range c.offsets {
		if series.GetOffset(c.location, localSeconds-int64(offset)) == offset {
			offsets[count], count = offset, count+1
		}
	}
	return offsets, count
}

// rowTime is the time of the stop's clock at which a row counts.
type rowTime struct {
	zonedTime
	// repeatedHours holds the UTC hours of both occurrences of a repeated hour on whose order of rows this time
	// depends, and otherwise zeros.
	repeatedHours [2]int64
}

// repeatedTimes separates the two occurrences of the local times that the clock repeats: a file in order has each
// interval of each key twice. Any other number of rows leaves one of the two hours incomplete or with a conflict,
// which makes both gaps.
type repeatedTimes struct {
	// sightings counts the rows of each such interval and key.
	sightings map[[2]uint64]int
	// earlierCells holds each interval and key before a repeated hour that has got a row with a repeated end label.
	earlierCells map[[2]uint64]bool
	// unpairedLabelCounts counts, by the first occurrence of a repeated hour, the descending rows with such a label
	// that count in that occurrence, and that no row for the interval before it has followed.
	unpairedLabelCounts map[int64]int
	// previousSeconds is the latest local time that the clock does not repeat.
	previousSeconds int64
	// pendingHours and pendingSeconds describe the latest row after that, and isDescending is its presumed order.
	pendingHours   [2]int64
	pendingSeconds int64
	isDescending   bool
}

// hasFixedRowCount reports whether a lost or a further row of an interval shows, as repeatedTimes requires.
func (l *layout) hasFixedRowCount() bool {
	return l.countExpectedRows() > 0 && l.RepeatedRow != repeatedRowLast && l.RepeatedRow != repeatedRowSum
}

// resolveTime returns the time at which a row of the stop counts, which is shift seconds after written.
func (r *reader) resolveTime(s *stopRows, line int, written timestamp, shift int64, keyHash uint64) (rowTime, cause) {
	r.zones.applyAbbreviation(&written)
	clock := &r.zones.header
	if written.isInstant || clock.location != nil {
		r.history.instantCount++
	} else {
		clock = &r.clock
		r.history.localTimeCount++
	}
	counted := zonedTime{written.localSeconds + shift, written.offsetSeconds}
	var resolved rowTime
	if !written.isInstant && clock.location != nil {
		var isValid bool
		counted, resolved.repeatedHours, isValid = r.resolveLocalTime(s, clock, written.localSeconds, shift, keyHash)
		if !isValid {
			return resolved, causeSkippedTime
		}
	}
	isInstant := written.isInstant || r.zones.header.location != nil
	kinds := [2]parsedValue[bool]{{isValid: !isInstant}, {isValid: isInstant}}
	if r.location == nil && !selectParsedValue(&r.conventions[timeKind], line, kinds).isValid {
		return resolved, causeMixedTimeKinds
	}
	resolved.zonedTime = r.clock.convertTime(counted)
	label := zonedTime{written.localSeconds, counted.offsetSeconds}
	if isInstant && resolved.offsetSeconds != counted.offsetSeconds && r.conversion.line == 0 &&
		r.clock.convertTime(label).offsetSeconds != counted.offsetSeconds {
		r.conversion = offsetConversion{line, counted.offsetSeconds, resolved.offsetSeconds}
	}
	return resolved, noCause
}

// resolveLocalTime returns the time of clock that is shift seconds after the local time writtenSeconds.
func (r *reader) resolveLocalTime(
	s *stopRows, clock *zoneClock, writtenSeconds, shift int64, keyHash uint64,
) (resolved zonedTime, repeatedHours [2]int64, isValid bool) {
	seconds, state := writtenSeconds+shift, &s.repeated
	offsets, count := clock.listOffsets(seconds)
	labelOffsets, labelCount := clock.listOffsets(writtenSeconds)
	getCell := func(seconds int64) [2]uint64 { return [2]uint64{uint64(seconds / r.intervalSeconds), keyHash} }
	isDescending := state.previousSeconds > seconds
	getHours := func(seconds int64, offsets [2]int32) (hours [2]int64) {
		for index, offset := range offsets {
			hours[index] = r.clock.convertTime(zonedTime{seconds, offset}).getHour()
		}
		return hours
	}
	switch {
	case count == 1 && labelCount == 2 && shift > 0:
		// An early label at the end of either occurrence starts the second one or the hour after it.
		s.addFaults([]int64{getHours(seconds, offsets)[0]}, causeRepeatedHour)
		seconds, offsets = writtenSeconds, labelOffsets
		repeatedHours = getHours(seconds, offsets)
		s.addFaults(repeatedHours[:], causeRepeatedHour)
	case count == 0: // The interval starts or ends where the clock skips.
		return zonedTime{seconds, labelOffsets[0]}, repeatedHours, labelCount > 0
	case count == 1 && labelCount == 2 && shift < 0:
		// Where the clock goes back from 02:00, files label the end of the first occurrence either 02:00 or 01:00.
		// The second 01:00 in time is such a label.
		moved := seconds + int64(labelOffsets[0]-labelOffsets[1])
		if isDescending = state.previousSeconds > moved; !r.hasFixedRowCount() {
			s.addFaults([]int64{getHours(seconds, offsets)[0]}, causeRepeatedHour)
		}
		state.sightings[getCell(seconds)]++
		isSecond, hasOneEnd := state.sightings[getCell(seconds)]%2 == 0, state.sightings[getCell(moved)]%2 == 1
		repeatedHours = getHours(moved, labelOffsets)
		if isDescending && !hasOneEnd || !isDescending && !isSecond {
			// A second row for the interval before the repeated hour shows that a copy has displaced one of that hour.
			if !r.hasFixedRowCount() || s.damagedLineCount > 0 || state.earlierCells[getCell(seconds)] {
				s.addFaults(repeatedHours[:], causeRepeatedHour)
			}
			if state.earlierCells[getCell(seconds)] = true; isDescending && isSecond {
				state.unpairedLabelCounts[repeatedHours[0]]--
			}
			state.pendingHours, state.pendingSeconds, state.isDescending = repeatedHours, seconds, isDescending
			return zonedTime{seconds, offsets[0]}, repeatedHours, true
		} else if isDescending {
			state.unpairedLabelCounts[repeatedHours[0]]++
		}
		seconds, offsets = moved, labelOffsets
	case count == 1:
		step := seconds - state.pendingSeconds
		if state.pendingHours[0] != 0 &&
			(state.isDescending != (step < 0) || max(step, -step) > maxNeighborSeconds || s.damagedLineCount > 0) {
			s.addFaults(state.pendingHours[:], causeRepeatedHour)
		}
		state.previousSeconds, state.pendingHours = seconds, repeatedHours
		return zonedTime{seconds, offsets[0]}, repeatedHours, true
	}
	repeatedHours = getHours(seconds, offsets)
	distance := max(seconds-state.previousSeconds, state.previousSeconds-seconds)
	if !r.hasFixedRowCount() || s.damagedLineCount > 0 ||
		state.previousSeconds != 0 && distance > maxNeighborSeconds {
		s.addFaults(repeatedHours[:], causeRepeatedHour)
	}
	occurrence := state.sightings[getCell(seconds)] % 2
	state.sightings[getCell(seconds)]++
	state.pendingHours, state.pendingSeconds, state.isDescending = repeatedHours, seconds, isDescending
	if isDescending {
		occurrence = 1 - occurrence
	}
	return zonedTime{seconds, offsets[occurrence]}, repeatedHours, true
}
