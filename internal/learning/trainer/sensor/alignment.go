package sensor

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
)

// alignment finds the hours of entries that a file with another notation or label has left in the record.
// Each entry belongs to the hour with the same time, unless the counts clearly fit a shift. If that
// time depends on a time zone, which may be wrong, the counts must confirm it.
type alignment struct {
	*recordLookup
	// entries ascend by getEntryStart.
	entries []recordEntry
	// isInUTC tells that times are compared in UTC, and otherwise on the local clock.
	isInUTC bool
	// isShiftUnknown is the result of hasUnknownShift for any row.
	isShiftUnknown bool
	// medianOffset is that of the time zones with which entries were recorded.
	medianOffset int64
	// farShift is the result of findFarShift, or zero.
	farShift farShift
	// hours holds the hours with a reading, in ascending order of middleSeconds.
	hours []alignedHour
}

// alignedHour holds the times of the first, the middle and the last row of the hour at index.
type alignedHour struct {
	index                                    int
	firstSeconds, middleSeconds, lastSeconds int64
}

// alignmentGroup holds the family of a notation, the seconds from a full hour to the start of an entry, and
// one for end labels. Entries that differ in these can have different shifts at the same time.
type alignmentGroup [3]int64

func (h hourIdentity) getAlignmentGroup() alignmentGroup {
	start := h.writtenStart - h.getLabelDelay()
	if h.notation.isInstant() {
		start = h.utcStart
	}
	return alignmentGroup{int64(h.notation.getFamily()), start % secondsPerHour, min(1, h.getLabelDelay())}
}

// groupEntries returns the entries for which isSelected is true, by their alignmentGroup in ascending order.
func (r *noiseRecord) groupEntries(isSelected func(index int) bool) (sorted [][]recordEntry) {
	groups := map[alignmentGroup][]recordEntry{}
	for index, entry := range r.entries {
		if isSelected(index) {
			group := entry.getAlignmentGroup()
			groups[group] = append(groups[group], entry)
		}
	}
	for _, group := range slices.SortedFunc(maps.Keys(groups), func(a, b alignmentGroup) int { return slices.Compare(a[:], b[:]) }) {
		sorted = append(sorted, groups[group])
	}
	return sorted
}

// newAlignment takes entries of one alignmentGroup, and sorts them.
func (l *recordLookup) newAlignment(entries []recordEntry) *alignment {
	a := &alignment{recordLookup: l, entries: entries, isInUTC: l.isUTCKnown && entries[0].notation.isInstant()}
	offsets := make([]int64, len(entries))
	for index, entry := range entries {
		offsets[index] = entry.localStart - entry.utcStart
	}
	slices.Sort(offsets)
	a.medianOffset = offsets[len(offsets)/2]
	a.sortEntries(entries)
	for index, rows := range l.rows {
		if rows != nil {
			shift := a.getRowShift(rows)
			a.isShiftUnknown = a.isShiftUnknown || entries[0].notation.hasUnknownShift(rows.notation)
			a.hours = append(a.hours, alignedHour{index, rows.firstSeconds + shift, (rows.firstSeconds+rows.lastSeconds)/2 + shift, rows.lastSeconds + shift})
		}
	}
	slices.SortStableFunc(a.hours, func(first, second alignedHour) int { return cmp.Compare(first.middleSeconds, second.middleSeconds) })
	return a
}

func (a *alignment) sortEntries(entries []recordEntry) {
	slices.SortStableFunc(entries, func(first, second recordEntry) int {
		return cmp.Compare(a.getEntryStart(&first), a.getEntryStart(&second))
	})
}

// alignEntries takes entries of one alignmentGroup that no hour has matched by its written
// time. It withholds the hours that get none of them, but may have the rows of one. relatedEntries holds
// all entries of that group, with the aliases.
func (l *recordLookup) alignEntries(entries, relatedEntries []recordEntry) {
	a := l.newAlignment(entries)
	if entries[0].notation.getRevision() != l.revision {
		a.sortEntries(relatedEntries)
		a.farShift = a.findFarShift(relatedEntries)
	}
	costs, getCoarseCosts, endSeconds := a.computeExactCosts(cmp.Or(a.farShift.factor, 1)), sync.OnceValue(a.computeCoarseCosts), int64(0)
	for index := range entries {
		entry := &entries[index]
		hour := a.findCertainHour(entry, &costs[index])
		if a.farShift.isFractional || a.farShift.seconds != 0 && costs[index][unexplainedState] < minExclusionCost {
			hour = nil
		} else if a.isShiftUnknown && costs[index][unexplainedState] < minExclusionCost {
			hour = a.findCertainHour(entry, &getCoarseCosts()[index])
		}
		if hour != nil && !a.hasRival(index) && a.isOpen(hour, entry) && l.assignCount(hour.index, entry.count) {
			l.newEntries = append(l.newEntries, recordEntry{l.rows[hour.index].hourIdentity, entry.count, true})
		}
		endSeconds = max(endSeconds, a.findEndSeconds(entry, &costs[index]))
	}
	if a.farShift.seconds != 0 {
		a.withholdMovedHours()
	}
	for index := range entries {
		entry := &entries[index]
		startSeconds := a.getEntryStart(entry)
		for _, hour := range a.listHours(startSeconds-(maxShiftHours+1)*secondsPerHour, startSeconds+(maxShiftHours+2)*secondsPerHour) {
			if hour.firstSeconds < endSeconds && a.isOpen(&hour, entry) {
				l.counts[hour.index] = withheld
			}
		}
	}
}

// hasRival reports whether the clock was set back in the entry at index. Another count then has its time, or
// a withheld entry beside it holds its other rows, and its key covers times that it lacks.
func (a *alignment) hasRival(index int) bool {
	entry := &a.entries[index]
	return slices.ContainsFunc(a.entries[max(0, index-2):min(len(a.entries), index+3)], func(other recordEntry) bool {
		distance := a.getEntryStart(&other) - a.getEntryStart(entry)
		if other.count == withheld {
			return other.notation != notationLegacyLocal && other.notation != notationLegacyInstant && max(distance, -distance) <= secondsPerHour
		}
		return distance == 0 && other.occurrences == entry.occurrences && other.count != entry.count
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
		// The own offset of an entry may be that of a time zone that was briefly wrong.
		return entry.utcStart + a.medianOffset + entry.getLabelDelay()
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
	startSeconds := a.getEntryStart(entry) + a.getShiftSeconds(state)
	switch hours := a.listHours(startSeconds, startSeconds+secondsPerHour); {
	case len(hours) == 0 || len(hours) > 1 && entry.occurrences == bothOccurrences:
		return nil
	case entry.occurrences == secondOccurrence:
		return &hours[len(hours)-1]
	default:
		return &hours[0]
	}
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
	if shiftHours := a.getShiftSeconds(bestState) / secondsPerHour; hour != nil && shiftHours != 0 {
		utcHour, distance := a.series.StartHour+int64(hour.index), max(shiftHours, -shiftHours)+1
		if a.series.Zone.GetOffset(utcHour-distance) != a.series.Zone.GetOffset(utcHour+distance) {
			return nil
		}
	}
	return hour
}

// findEndSeconds returns the time up to which entry may cover rows.
func (a *alignment) findEndSeconds(entry *recordEntry, costs *stateCosts) int64 {
	maxShiftSeconds, lastHour := int64(0), &a.hours[len(a.hours)-1]
	switch {
	case a.isShiftUnknown:
		maxShiftSeconds = maxShiftHours * secondsPerHour
	case entry.notation == notationLegacyLocal && entry.localStart != entry.utcStart:
		// Its local time was derived from UTC, possibly with later rules than those that it was written with.
		maxShiftSeconds = secondsPerHour
	case !entry.hasEndLabels() && a.rows[lastHour.index].hasEndLabels():
		// The file may now write the end of each interval in place of its start.
		maxShiftSeconds = secondsPerHour
	}
	shiftSeconds := a.getShiftSeconds(costs.findBestState())
	for state, cost := range costs {
		// The prior cost of a shift is no evidence against it.
		if shift := a.getShiftSeconds(state); cost < minExclusionCost || shift <= maxShiftSeconds && (costs[unexplainedState] < minExclusionCost || cost < firstShiftCost+minExclusionCost) {
			shiftSeconds = max(shiftSeconds, shift)
		}
	}
	return a.getEntryStart(entry) + shiftSeconds + secondsPerHour
}
