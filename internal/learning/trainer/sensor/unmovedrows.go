package sensor

import "slices"

// Noisy counts that were drawn before their rows were complete or revised can fit another day by chance. The
// snapshot of the last training rules out that shift if the file has only been edited in place.

// hasUnmovedRows reports whether the last training, which left the snapshot in stored, compared all entries of r with
// rows that are still at their times. Its revision then remains valid.
func (r *noiseRecord) hasUnmovedRows(stored *noiseRecord, data *hourlyData) bool {
	last := stored.floor.hourKey
	revision := last.notation.getRevision()
	last.notation -= revision
	// Other entries come from a copy of the file or from another unit's record, whose clock may differ.
	if !slices.Contains(stored.entries, r.buildSizeEntry(&stored.floor)) ||
		!slices.ContainsFunc(data.hours, func(hour int64) bool { return data.totals[hour].written.hasSameForm(last) }) {
		return false
	}
	earlier, later, firstHour := stored.toSnapshot(), data.takeFullSnapshot(), data.getFirstWrittenHour()
	return r.countEntriesWithoutRows(earlier, revision, firstHour) < minUnchangedHours && (earlier.isEditedInPlace(later, firstHour) || earlier.isShiftedByMinutes(later))
}

// buildSizeEntry returns the entry of a snapshot that holds the number of entries of r. It omits those that
// forgetOldHours may remove within a week after last.
func (r *noiseRecord) buildSizeEntry(last *hourIdentity) recordEntry {
	var entryCount float32
	for _, entry := range r.entries {
		if entry.localStart > last.localStart-(maxHistoryHours-HoursPerWeek)*secondsPerHour {
			entryCount++
		}
	}
	return newWrittenEntry(notationRecordSize, 0, entryCount)
}

// countEntriesWithoutRows returns the number of noisy counts of revision after firstHour whose rows are not in
// snapshot. They may return at other times. An export may write zeros in their place.
func (r *noiseRecord) countEntriesWithoutRows(snapshot rowSnapshot, revision notation, firstHour int64) (entryCount int) {
	const maxNoisyZero = 3
	for _, entry := range r.entries {
		hour := entry.writtenStart / secondsPerHour
		if entry.notation.getRevision() != revision || entry.count == withheld || hour <= firstHour {
			continue
		}
		first, last := snapshot[hour], snapshot[(entry.writtenStart+secondsPerHour-1)/secondsPerHour]
		if first.rowCount+last.rowCount == 0 || first.total+last.total == 0 && entry.count > maxNoisyZero {
			entryCount++
		}
	}
	return entryCount
}

// computeHalfHour returns half of the mean of the hours of s.
func (s rowSnapshot) computeHalfHour() rowSum {
	var rowCount, total float64
	for _, hour := range s.listHours() {
		rowCount, total = rowCount+float64(s[hour].rowCount), total+float64(s[hour].total)
	}
	return rowSum{float32(rowCount / float64(2*len(s))), float32(total / float64(2*len(s)))}
}

// isEditedInPlace reports whether later shows no sign of a move after firstHour. Beside an unchanged day, a move empties
// or fills the hours at its edge. It also raises about as many totals as it lowers, and repeats them in other hours.
func (s rowSnapshot) isEditedInPlace(later rowSnapshot, firstHour int64) bool {
	const minChangeRatio, minDirectionMajority = 1.1, 4
	if _, hasUnchangedDay := s.findLastUnchangedDay(later); !hasUnchangedDay {
		return false
	}
	var edge rowSum
	var raisedHours, loweredHours []int64
	for _, hour := range s.listChangedHours(later, slices.Max(s.listHours())) {
		before, after := s[hour], later[hour]
		if hour <= firstHour {
			continue
		}
		if before.rowCount == 0 {
			edge.rowCount += after.rowCount
		} else {
			edge.rowCount += max(0, before.rowCount-after.rowCount)
		}
		switch {
		case before.total == 0 || after.total == 0:
			edge.total += before.total + after.total
		case after.total > minChangeRatio*before.total+1:
			raisedHours = append(raisedHours, hour)
		case before.total > minChangeRatio*after.total+1:
			loweredHours = append(loweredHours, hour)
		}
	}
	limit, raisedCount, loweredCount := s.computeHalfHour(), len(raisedHours), len(loweredHours)
	return edge.rowCount < limit.rowCount && edge.total < limit.total &&
		minDirectionMajority*min(raisedCount, loweredCount) <= max(raisedCount, loweredCount) && !s.recursIn(later, slices.Concat(raisedHours, loweredHours))
}

// recursIn reports whether later has the sums of most of hours at one distance, in hours that are new or have changed.
func (s rowSnapshot) recursIn(later rowSnapshot, hours []int64) bool {
	targets, matchCounts := map[rowSum][]int64{}, map[int64]int{}
	for hour, sum := range later {
		if sum != s[hour] {
			targets[sum] = append(targets[sum], hour)
		}
	}
	for _, hour := range hours {
		for _, target := range targets[s[hour]] {
			if matchCounts[target-hour]++; matchCounts[target-hour] >= max(minUnchangedHours, min(minComparedHours, len(hours)/2)) {
				return true
			}
		}
	}
	return false
}

// isShiftedByMinutes reports whether later starts with the same sequence of rows, of which under half of a mean
// hour have crossed the end of any hour.
func (s rowSnapshot) isShiftedByMinutes(later rowSnapshot) bool {
	limit, changedHours := s.computeHalfHour(), s.listChangedHours(later, slices.Max(s.listHours()))
	var crossedCount float32
	for _, hour := range changedHours {
		if crossedCount += later[hour].rowCount - s[hour].rowCount; max(crossedCount, -crossedCount) >= limit.rowCount {
			return false
		}
	}
	return len(changedHours) >= minComparedHours && s.isPrefixOf(later, changedHours[0])
}
