package sensor

import (
	"cmp"
	"time"
)

// zonedTime is an instant with the offset of the local clock.
type zonedTime struct {
	localSeconds  int64
	offsetSeconds int32
}

// getHour returns the UTC hour in which the local hour of t starts.
func (t zonedTime) getHour() int64 {
	return (t.localSeconds - t.localSeconds%secondsPerHour - int64(t.offsetSeconds)) / secondsPerHour
}

// zoneResolver assigns the offsets of a location to the timestamps of consecutive rows.
type zoneResolver struct {
	location *time.Location
	// offsets holds those of the day before and the day after cachedDay.
	cachedDay int64
	offsets   [2]int32
	// previousSeconds is the local time of the previous row.
	previousSeconds int64
	repetition      *clockRepetition
	// occurrence is that of the latest local time, or zero if the clock does not repeat it.
	occurrence occurrenceSet
	runs       runHistory
	// direction is the sign of the latest small step between rows, or zero.
	direction int
	// endResolver resolves end labels as they are written, and isEndMoved tells that resolveLabel has moved the latest one.
	endResolver *zoneResolver
	isEndMoved  bool
}

// runHistory describes the runs of consecutive rows with one timestamp.
type runHistory struct {
	// length and firstIdentity describe the current run.
	length, previousLength int
	firstIdentity          uint64
	// hourlyCount is the number of runs before the current one that have previousLength, and start an hour apart.
	hourlyCount int
	// hasChangingIdentity tells that another column, such as a record number, differs between the last two runs.
	hasChangingIdentity bool
}

func (h *runHistory) addRow(distanceSeconds int64, identity uint64) {
	if distanceSeconds == 0 {
		h.length++
		return
	}
	if h.hourlyCount++; max(distanceSeconds, -distanceSeconds) < secondsPerHour {
		h.hourlyCount = 0
	} else if h.length != h.previousLength {
		h.hourlyCount = 1
	}
	h.previousLength, h.length, h.hasChangingIdentity, h.firstIdentity = h.length, 1, identity != h.firstIdentity, identity
}

// isTooLong reports whether the current run has more rows than each hour of a regular file.
func (h *runHistory) isTooLong() bool {
	return h.length > h.previousLength && (h.hourlyCount >= HoursPerDay || h.hourlyCount > 1 && h.hasChangingIdentity)
}

// clockRepetition tracks consecutive rows in the hour that occurs twice when the clock is set
// back. They change to the other occurrence when their order reverses, a row recurs, or an hour has too many rows.
type clockRepetition struct {
	isDescending, hasWrapped bool
	firstSeconds             int64
	firstIdentity            uint64
}

func (r *zoneResolver) getNearbyOffsets(seconds int64) (before, after int32) {
	if day := seconds / secondsPerDay; day != r.cachedDay {
		r.cachedDay, r.offsets = day, [2]int32{getOffset(r.location, (day-1)*secondsPerDay), getOffset(r.location, (day+2)*secondsPerDay)}
	}
	return r.offsets[0], r.offsets[1]
}

// resolveTimestamp fails for a local time that the clock skips. identity distinguishes rows with
// one timestamp, such as fare classes.
func (r *zoneResolver) resolveTimestamp(written timestamp, identity uint64) (resolved zonedTime, isValid bool) {
	seconds := written.localSeconds - int64(written.offsetSeconds)
	before, after := r.getNearbyOffsets(seconds)
	if written.isInstant {
		if before != after {
			after = getOffset(r.location, seconds)
		}
		return zonedTime{seconds + int64(after), after}, true
	}
	r.runs.addRow(seconds-r.previousSeconds, identity)
	fitsBefore, fitsAfter := true, false
	if before != after {
		fitsBefore, fitsAfter = getOffset(r.location, seconds-int64(before)) == before, getOffset(r.location, seconds-int64(after)) == after
	}
	switch {
	case !fitsBefore || !fitsAfter:
		if step := seconds - r.previousSeconds; step != 0 && max(step, -step) <= secondsPerHour && r.repetition == nil {
			r.direction = cmp.Compare(step, 0)
		}
		r.repetition, r.occurrence = nil, 0
	case r.isFirstOccurrence(seconds, identity):
		r.occurrence = firstOccurrence
	default:
		fitsBefore, r.occurrence = false, secondOccurrence
	}
	r.previousSeconds = seconds
	if fitsBefore {
		return zonedTime{seconds, before}, true
	}
	return zonedTime{seconds, after}, fitsAfter
}

// applyClockChange returns the time that the clock shows in place of seconds, if it changes just then.
func (r *zoneResolver) applyClockChange(seconds int64) int64 {
	if r.location == nil {
		return seconds
	}
	before, after := r.getNearbyOffsets(seconds)
	if instant := seconds - int64(before); before == after || getOffset(r.location, instant-1) != before || getOffset(r.location, instant) != after {
		return seconds
	}
	if after < before && (r.repetition == nil || r.repetition.hasWrapped || r.repetition.isDescending) {
		return seconds // The second occurrence ends.
	}
	return seconds + int64(after-before)
}

// resolveLabel returns the time delay seconds before written. Where the clock goes back from 02:00,
// files label the end of the first hour either 01:00 or 02:00.
func (r *zoneResolver) resolveLabel(written timestamp, delay int64, identity uint64) (resolved zonedTime, isValid bool) {
	counted := written
	if counted.localSeconds -= delay; delay == 0 || written.isInstant {
		return r.resolveTimestamp(counted, identity)
	}
	if r.endResolver == nil {
		r.endResolver = &zoneResolver{location: r.location}
	}
	previousSeconds, previousOccurrence := r.endResolver.previousSeconds, r.endResolver.occurrence
	end, isEndValid := r.endResolver.resolveTimestamp(written, identity)
	before, after := r.getNearbyOffsets(counted.localSeconds)
	startsRepetition := r.endResolver.occurrence != 0 && getOffset(r.location, counted.localSeconds-int64(after)) != after
	if written.localSeconds != previousSeconds || r.endResolver.occurrence != previousOccurrence {
		r.isEndMoved = startsRepetition && r.endResolver.occurrence == secondOccurrence && (r.repetition == nil || !r.repetition.hasWrapped)
	}
	if r.isEndMoved {
		counted.localSeconds += int64(before - after)
	}
	if resolved, isValid = r.resolveTimestamp(counted, identity); !isValid {
		// The interval ends at the time to which the clock skips.
		return zonedTime{end.localSeconds - delay, end.offsetSeconds}, isEndValid
	} else if r.isEndMoved {
		r.occurrence = secondOccurrence
	} else if startsRepetition {
		r.occurrence = firstOccurrence
	}
	return resolved, true
}

func (r *zoneResolver) isFirstOccurrence(seconds int64, identity uint64) bool {
	switch repetition := r.repetition; {
	case repetition == nil:
		// An overlapping export may start here, with a jump against the order of the rows.
		r.repetition = &clockRepetition{isDescending: cmp.Or(r.direction, cmp.Compare(seconds, r.previousSeconds)) < 0, firstSeconds: seconds, firstIdentity: identity}
	case seconds == repetition.firstSeconds && (identity == repetition.firstIdentity || r.runs.isTooLong()),
		seconds != r.previousSeconds && (seconds < r.previousSeconds) != repetition.isDescending:
		repetition.hasWrapped = true
	}
	return r.repetition.isDescending == r.repetition.hasWrapped
}
