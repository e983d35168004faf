package sensor

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// Costs of an alignment, as negative logarithms of likelihoods. A noisy count at its own hour costs 1 on average.
const (
	// maxEntryCost limits the cost of a count that was corrected.
	maxEntryCost = 4
	// unexplainedCost applies where no shift fits, as after a change of the aggregation. missingRowCost
	// is higher, so that no shift wins by moving entries to gaps.
	unexplainedCost, missingRowCost = 1.4, 1.5
	// shiftChangeCost is the evidence that a change of the shift needs, and firstShiftCost that for a shift from the start.
	shiftChangeCost, firstShiftCost = 26, 10
	// minExclusionCost is the additional cost at which a state is ruled out.
	minExclusionCost = 9
)

// The states of an alignment are the shifts from -maxShiftHours to maxShiftHours, and unexplainedState, whose shift is zero.
const unexplainedState = 2*maxShiftHours + 1

func getShiftSeconds(state int) int64 {
	if state == unexplainedState {
		return 0
	}
	return int64(state-maxShiftHours) * secondsPerHour
}

// alignment finds the hours of entries that a file with another notation or label has left in the record.
// Each entry belongs to the hour with the same time, unless the counts clearly fit a shift.
type alignment struct {
	*recordLookup
	// entries ascend by getEntryStart.
	entries []recordEntry
	// isUTCKnown tells that the file or the settings have a time zone. isInUTC tells that times are
	// compared in UTC, and otherwise on the local clock.
	isUTCKnown, isInUTC bool
	// medianOffset is that of the time zones with which entries were recorded.
	medianOffset int64
	// hours holds the hours with a reading, in ascending order of middleSeconds.
	hours []alignedHour
}

type stateCosts [unexplainedState + 1]float32

func (c *stateCosts) findBestState() int { return slices.Index(c[:], slices.Min(c[:])) }

// alignedHour holds the times of the first, the middle and the last row of the hour at index.
type alignedHour struct {
	index                                    int
	firstSeconds, middleSeconds, lastSeconds int64
	logCount                                 float64
}

// alignEntries takes entries of one family of notations that no hour has matched by its written
// time. It withholds the hours that get none of them, but may have the rows of one.
func (l *recordLookup) alignEntries(entries []recordEntry, isUTCKnown bool) {
	a := &alignment{recordLookup: l, entries: entries, isUTCKnown: isUTCKnown, isInUTC: isUTCKnown && entries[0].notation.isInstant()}
	offsets := make([]int64, len(entries))
	for index, entry := range entries {
		offsets[index] = entry.localStart - entry.utcStart
	}
	slices.Sort(offsets)
	a.medianOffset = offsets[len(offsets)/2]
	slices.SortStableFunc(entries, func(first, second recordEntry) int {
		return cmp.Compare(a.getEntryStart(&first), a.getEntryStart(&second))
	})
	for index, rows := range l.rows {
		if rows != nil {
			shift := a.getRowShift(rows)
			a.hours = append(a.hours, alignedHour{index, rows.firstSeconds + shift, (rows.firstSeconds+rows.lastSeconds)/2 + shift, rows.lastSeconds + shift, math.Log1p(float64(l.series.Counts[index]))})
		}
	}
	slices.SortStableFunc(a.hours, func(first, second alignedHour) int { return cmp.Compare(first.middleSeconds, second.middleSeconds) })
	costs, endSeconds := a.computeCosts(), int64(0)
	for index := range entries {
		entry := &entries[index]
		if hour := a.findCertainHour(entry, &costs[index]); hour != nil && !a.hasRival(index) && a.isOpen(hour, entry) && l.assignCount(hour.index, entry.count) {
			l.newEntries = append(l.newEntries, recordEntry{l.rows[hour.index].hourIdentity, entry.count, true})
		}
		if !entry.isAlias {
			endSeconds = max(endSeconds, a.findEndSeconds(entry, &costs[index]))
		}
	}
	for index := range entries {
		entry := &entries[index]
		startSeconds := a.getEntryStart(entry)
		for _, hour := range a.listHours(startSeconds-(maxShiftHours+1)*secondsPerHour, startSeconds+(maxShiftHours+2)*secondsPerHour) {
			if !entry.isAlias && hour.firstSeconds < endSeconds && a.isOpen(&hour, entry) {
				l.counts[hour.index] = withheld
			}
		}
	}
}

// hasRival reports whether another count has the time of the entry at index, as when the clock is set back.
func (a *alignment) hasRival(index int) bool {
	entry := &a.entries[index]
	return slices.ContainsFunc(a.entries[max(0, index-2):min(len(a.entries), index+3)], func(other recordEntry) bool {
		return a.getEntryStart(&other) == a.getEntryStart(entry) && other.occurrences == entry.occurrences && other.count != entry.count && other.count != withheld
	})
}

// isOpen reports whether hour has no count, and could have been compared with entry by no written time.
func (a *alignment) isOpen(hour *alignedHour, entry *recordEntry) bool {
	return !entry.hasSameForm(a.rows[hour.index].hourKey) && (IsGap(a.counts[hour.index]) || a.counts[hour.index] == withheld)
}

// getEntryStart returns the first timestamp that entry covers.
func (a *alignment) getEntryStart(entry *recordEntry) int64 {
	switch {
	case a.isInUTC:
		return entry.utcStart + entry.getLabelDelay()
	case entry.notation.isInstant():
		// An entry that was recorded while the time zone was wrong takes the usual offset.
		if difference := entry.localStart - entry.utcStart - a.medianOffset; max(difference, -difference) > secondsPerHour {
			return entry.utcStart + a.medianOffset + entry.getLabelDelay()
		}
		return entry.localStart + entry.getLabelDelay()
	default:
		return entry.writtenStart
	}
}

// getRowShift returns the seconds that convert the written times of rows to the clock of getEntryStart.
func (a *alignment) getRowShift(rows *writtenRows) int64 {
	start, family := rows.localStart, a.entries[0].notation
	if a.isInUTC {
		start = rows.utcStart
	}
	switch {
	case family == notationLegacyLocal || family == notationLegacyInstant:
		// These entries are counted hours, to which the interval label has been applied.
		return start - rows.writtenStart
	case !family.isInstant() && !rows.notation.isInstant():
		return 0
	default:
		return start + rows.getLabelDelay() - rows.writtenStart
	}
}

// listHours returns the hours whose middle row is from startSeconds to before endSeconds.
func (a *alignment) listHours(startSeconds, endSeconds int64) []alignedHour {
	first := sort.Search(len(a.hours), func(index int) bool { return a.hours[index].middleSeconds >= startSeconds })
	end := first
	for end < len(a.hours) && a.hours[end].middleSeconds < endSeconds {
		end++
	}
	return a.hours[first:end]
}

// findHour returns the hour of entry in state, or nil.
func (a *alignment) findHour(entry *recordEntry, state int) *alignedHour {
	startSeconds := a.getEntryStart(entry) + getShiftSeconds(state)
	switch hours := a.listHours(startSeconds, startSeconds+secondsPerHour); {
	case len(hours) == 0 || len(hours) > 1 && entry.occurrences == bothOccurrences:
		return nil
	case entry.occurrences == secondOccurrence:
		return &hours[len(hours)-1]
	default:
		return &hours[0]
	}
}

// computeCosts returns, for each entry and state, by how much the best alignment with that state costs
// more than the best of all. The shift can change within a record, because the offsets of a zone do.
func (a *alignment) computeCosts() []stateCosts {
	entryCosts, costs := make([]stateCosts, len(a.entries)), make([]stateCosts, len(a.entries))
	for index := range a.entries {
		entry := &a.entries[index]
		logCount := math.Log1p(float64(entry.count))
		for state := range unexplainedState {
			if entryCosts[index][state] = missingRowCost; entry.count > -1 {
				if hour := a.findHour(entry, state); hour != nil {
					entryCosts[index][state] = float32(min(maxEntryCost, math.Abs(logCount-hour.logCount)/NoiseScale))
				}
			}
		}
		entryCosts[index][unexplainedState] = unexplainedCost
	}
	// addCosts adds to total, and makes the lowest sum zero.
	addCosts := func(total, added *stateCosts, maxCost float32) {
		for state := range total {
			total[state] += added[state]
		}
		minCost := slices.Min(total[:])
		for state := range total {
			total[state] = min(total[state]-minCost, maxCost)
		}
	}
	var earlierCosts, laterCosts stateCosts
	for state := range earlierCosts {
		if getShiftSeconds(state) != 0 {
			earlierCosts[state] = firstShiftCost
		}
	}
	for index := range costs {
		costs[index] = earlierCosts
		addCosts(&earlierCosts, &entryCosts[index], shiftChangeCost)
	}
	for index := len(costs) - 1; index >= 0; index-- {
		addCosts(&costs[index], &entryCosts[index], math.MaxFloat32)
		addCosts(&costs[index], &laterCosts, math.MaxFloat32)
		addCosts(&laterCosts, &entryCosts[index], shiftChangeCost)
	}
	return costs
}

// findCertainHour returns the hour of entry, or nil if costs leave several possible.
func (a *alignment) findCertainHour(entry *recordEntry, costs *stateCosts) *alignedHour {
	bestState := costs.findBestState()
	hour := a.findHour(entry, bestState)
	for state, cost := range costs {
		if cost < minExclusionCost && a.findHour(entry, state) != hour {
			return nil
		}
	}
	// Beside a change of the clock, a shift varies for too few hours to show in the counts.
	if shiftHours := getShiftSeconds(bestState) / secondsPerHour; hour != nil && shiftHours != 0 {
		utcHour, distance := a.series.StartHour+int64(hour.index), max(shiftHours, -shiftHours)+1
		if a.series.Zone.getOffset(utcHour-distance) != a.series.Zone.getOffset(utcHour+distance) {
			return nil
		}
	}
	if hour == nil || bestState != unexplainedState || !a.dependsOnTimeZone(entry, hour) {
		return hour
	}
	// The counts do not confirm the hour, so the time zone must be the same or the first.
	rows := a.rows[hour.index]
	if offset := entry.localStart - entry.utcStart; offset == 0 && !entry.notation.isInstant() || offset == rows.localStart-rows.utcStart || !a.isUTCKnown {
		return hour
	}
	return nil
}

// dependsOnTimeZone reports whether only one of entry and hour states its instant.
func (a *alignment) dependsOnTimeZone(entry *recordEntry, hour *alignedHour) bool {
	return entry.notation.isInstant() != a.rows[hour.index].notation.isInstant()
}

// findEndSeconds returns the time up to which entry may cover rows.
func (a *alignment) findEndSeconds(entry *recordEntry, costs *stateCosts) int64 {
	maxShiftSeconds, lastHour := int64(0), &a.hours[len(a.hours)-1]
	switch {
	case a.dependsOnTimeZone(entry, lastHour):
		maxShiftSeconds = maxShiftHours * secondsPerHour
	case entry.notation == notationLegacyLocal && entry.localStart != entry.utcStart:
		// Its local time was derived from UTC, possibly with later rules than those that it was written with.
		maxShiftSeconds = secondsPerHour
	case !entry.hasEndLabels() && a.rows[lastHour.index].hasEndLabels():
		// The file may now write the end of each interval in place of its start.
		maxShiftSeconds = secondsPerHour
	}
	bestState := costs.findBestState()
	shiftSeconds := getShiftSeconds(bestState)
	for state, cost := range costs {
		// The prior cost of a shift is no evidence against it.
		if shift := getShiftSeconds(state); cost < minExclusionCost || shift <= maxShiftSeconds && (bestState == unexplainedState || cost < firstShiftCost+minExclusionCost) {
			shiftSeconds = max(shiftSeconds, shift)
		}
	}
	return a.getEntryStart(entry) + shiftSeconds + secondsPerHour
}
