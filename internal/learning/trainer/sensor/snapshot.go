package sensor

import (
	"maps"
	"math"
	"slices"
)

// snapshotFileNames hold the result of rowSnapshot.toRecord for the last training on a file. Its floor is the last hour of
// that, in its revision.
var snapshotFileNames = [2]string{"rows.bin", "rows.backup.bin"}

// rowSnapshot describes the rows of a file by the hour of their timestamps as written, whatever the settings. Two
// snapshots show exactly where rows have left, also if they are too few for their noisy counts to show it.
type rowSnapshot map[int64]rowSum

type rowSum struct{ rowCount, total float32 }

// takeSnapshot returns the rows of d up to lastHour.
func (d *hourlyData) takeSnapshot(lastHour int64) rowSnapshot {
	snapshot := rowSnapshot{}
	for hour, total := range d.writtenTotals {
		if hour <= lastHour {
			snapshot[hour] = rowSum{float32(d.writtenRowCounts[hour]), float32(total)}
		}
	}
	return snapshot
}

func (d *hourlyData) takeFullSnapshot() rowSnapshot { return d.takeSnapshot(math.MaxInt64) }

// getFirstWrittenHour returns the hour up to which a rotation of the file may have removed rows.
func (d *hourlyData) getFirstWrittenHour() int64 {
	return d.totals[d.hours[0]].written.firstSeconds / secondsPerHour
}

func (s rowSnapshot) listHours() []int64 { return slices.Sorted(maps.Keys(s)) }

func (s rowSnapshot) toRecord() (record noiseRecord) {
	var entries []recordEntry
	for hour, sum := range s {
		entries = append(entries, newWrittenEntry(notationWrittenRowCount, hour, sum.rowCount), newWrittenEntry(notationWrittenTotal, hour, sum.total))
	}
	record.addEntries(entries)
	return record
}

func (r *noiseRecord) toSnapshot() rowSnapshot {
	snapshot := rowSnapshot{}
	for _, entry := range r.entries {
		hour := entry.writtenStart / secondsPerHour
		switch entry.notation {
		case notationWrittenRowCount:
			snapshot[hour] = rowSum{entry.count, snapshot[hour].total}
		case notationWrittenTotal:
			snapshot[hour] = rowSum{snapshot[hour].rowCount, entry.count}
		}
	}
	return snapshot
}

// rowMove describes where the rows of an earlier snapshot may be now.
type rowMove struct {
	// isTarget tells the written hours that may have received some.
	isTarget map[int64]bool
	// lastTarget is the written hour by which as many rows have followed the snapshot as have left it, or zero.
	lastTarget int64
	// isRegrouped tells that most recorded counts from some hour on may now have other rows.
	isRegrouped bool
	// isUnmoved is the result of hasUnmovedRows for a snapshot that was taken in revision.
	isUnmoved bool
	revision  notation
}

// findMove compares the snapshot in stored with the later rows of d.
func (d *hourlyData) findMove(stored *noiseRecord) (move rowMove) {
	// The written times of another notation are not comparable.
	if len(stored.entries) == 0 || !slices.ContainsFunc(d.hours, func(hour int64) bool {
		return d.totals[hour].written.notation == stored.floor.notation%notationRevision
	}) {
		return move
	}
	earlier, later := stored.toSnapshot(), d.takeFullSnapshot()
	lastHour := slices.Max(earlier.listHours())
	// A rotation removes the rows up to some time in the first hour of the file, so only later changes count.
	firstHour, allChangedHours := d.getFirstWrittenHour(), earlier.listChangedHours(later, lastHour)
	changedHours := slices.DeleteFunc(slices.Clone(allChangedHours), func(hour int64) bool { return hour <= firstHour })
	// Other hours may have been edited before the first one that has lost all rows.
	firstEmptyIndex := max(0, slices.IndexFunc(changedHours, func(hour int64) bool { return later[hour].rowCount == 0 }))
	// Rows that are missing before a day of unchanged hours were deleted.
	unchangedHour, hasUnchangedDay := earlier.findLastUnchangedDay(later)
	switch {
	case (len(changedHours) >= minComparedHours && !hasUnchangedDay || lastHour <= firstHour) && earlier.hasMovedTo(later, allChangedHours, math.MinInt64):
		changedHours = allChangedHours
	case len(changedHours) == 0:
		return earlier.findExchange(later, allChangedHours)
	case earlier.hasMovedTo(later, changedHours, changedHours[0]):
	case earlier.hasMovedTo(later, changedHours[firstEmptyIndex:], changedHours[firstEmptyIndex]):
		changedHours = changedHours[firstEmptyIndex:]
	default:
		return earlier.findExchange(later, allChangedHours)
	}
	move.isTarget, move.isRegrouped = map[int64]bool{}, earlier.isRegroupedIn(later, changedHours)
	for _, hour := range changedHours {
		move.isTarget[hour] = true
	}
	// A correction of a clock keeps the order of the rows, so none has passed the last hours if those are unchanged.
	if slices.Max(changedHours) < earlier.findFirstOfLastBusyHours() {
		return move
	}
	missingCount := earlier[lastHour].rowCount
	for _, hour := range changedHours {
		if hour < lastHour && hour > unchangedHour {
			missingCount += earlier[hour].rowCount - later[hour].rowCount
		}
	}
	for _, hour := range later.listHours() {
		if hour >= lastHour && missingCount > 0 {
			if move.isTarget[hour], missingCount = true, missingCount-later[hour].rowCount; missingCount <= 0 {
				move.lastTarget = hour
			}
		}
	}
	return move
}

// findExchange returns a move if changedHours have exchanged passengers, and together kept their total. Those rows may
// have passed others, or have left the start of the file as in a rotation.
func (s rowSnapshot) findExchange(later rowSnapshot, changedHours []int64) rowMove {
	const tolerance = 0.01
	var lostTotal, total float64
	move := rowMove{isTarget: map[int64]bool{}}
	for _, hour := range changedHours {
		gain := float64(later[hour].total - s[hour].total)
		lostTotal, total = lostTotal+max(0, -gain), total+gain
		move.isTarget[hour] = true
	}
	if lostTotal == 0 || math.Abs(total) > tolerance {
		return s.findMovedRun(later, changedHours)
	}
	return move
}

// findMovedRun returns a move if the hours that have lost all rows recur exactly at one distance, as new hours. The
// first and the last may share theirs with other rows.
func (s rowSnapshot) findMovedRun(later rowSnapshot, changedHours []int64) (move rowMove) {
	const minDistinctCount = 6
	hours := slices.DeleteFunc(slices.Clone(changedHours), func(hour int64) bool { return later[hour].rowCount > 0 })
	if len(hours) < minDistinctCount+2 {
		return move
	}
	// The few different sums of a quiet stop recur by chance.
	inner, sums := hours[1:len(hours)-1], map[rowSum]bool{}
	for _, hour := range inner {
		sums[s[hour]] = true
	}
	for _, target := range later.listHours() {
		distance := target - inner[0]
		if len(sums) < minDistinctCount || slices.ContainsFunc(inner, func(hour int64) bool { return later[hour+distance] != s[hour] || s[hour+distance].rowCount > 0 }) {
			continue
		}
		move = rowMove{isTarget: map[int64]bool{}, lastTarget: hours[len(hours)-1] + distance}
		for _, hour := range hours {
			move.isTarget[hour+distance] = true
		}
		break
	}
	return move
}

// hasMovedTo reports whether later has the rows of s from firstHour in the same sequence, but in other hours. Late
// rows can keep the sums of that sequence too, but then most of changedHours have only grown.
func (s rowSnapshot) hasMovedTo(later rowSnapshot, changedHours []int64, firstHour int64) bool {
	const maxGrownPerOther = 2
	var grownCount, otherCount int
	for _, hour := range changedHours {
		if before := s[hour].rowCount; later[hour].rowCount <= before {
			otherCount++
		} else if before > 0 {
			grownCount++
		}
	}
	return otherCount > 0 && grownCount <= maxGrownPerOther*otherCount && s.isPrefixOf(later, firstHour)
}

// isRegroupedIn reports whether a day of rows has moved by an hour or more. Rows of single passengers cannot show
// that, because any sequence of them has the same sums.
func (s rowSnapshot) isRegroupedIn(later rowSnapshot, changedHours []int64) bool {
	const minMovedFraction = 0.75
	// maxMovedCount is the most rows that an hour has lost or gained while it became or was empty.
	var informativeCount, rowCount, maxMovedCount float32
	for _, hour := range changedHours {
		before, after := s[hour], later[hour]
		if before.total != before.rowCount {
			informativeCount, rowCount = informativeCount+1, rowCount+before.rowCount
		}
		if before.rowCount == 0 || after.rowCount == 0 {
			maxMovedCount = max(maxMovedCount, before.rowCount, after.rowCount)
		}
	}
	return informativeCount >= minComparedHours && maxMovedCount >= minMovedFraction*rowCount/informativeCount
}

// listChangedHours returns the hours up to lastHour that differ in later, without lastHour if that has grown.
func (s rowSnapshot) listChangedHours(later rowSnapshot, lastHour int64) []int64 {
	all := maps.Clone(s)
	maps.Copy(all, later)
	return slices.DeleteFunc(all.listHours(), func(hour int64) bool {
		return hour > lastHour || s[hour] == later[hour] || hour == lastHour && later[hour].rowCount > s[hour].rowCount
	})
}

// findLastUnchangedDay returns the end of the last run of minComparedHours hours with passengers that equal those
// of later, or zero.
func (s rowSnapshot) findLastUnchangedDay(later rowSnapshot) (lastHour int64, isFound bool) {
	runLength := 0
	for _, hour := range s.listHours() {
		if s[hour] != later[hour] {
			runLength = 0
		} else if s[hour].total > 0 {
			if runLength++; runLength >= minComparedHours {
				lastHour, isFound = hour, true
			}
		}
	}
	return lastHour, isFound
}

// findFirstOfLastBusyHours returns the first of the last minUnchangedHours hours with passengers.
func (s rowSnapshot) findFirstOfLastBusyHours() int64 {
	hours := slices.DeleteFunc(s.listHours(), func(hour int64) bool { return s[hour].total == 0 })
	if len(hours) < minUnchangedHours {
		return math.MinInt64
	}
	return hours[len(hours)-minUnchangedHours]
}

// isPrefixOf reports whether the rows of s from firstHour can be the first such rows of later: at the end of each
// hour, the sum of all rows so far must be one that as many rows of later can have.
func (s rowSnapshot) isPrefixOf(later rowSnapshot, firstHour int64) bool {
	const tolerance = 1e-6 // A total has the precision of a float32.
	isEarlier := func(hour int64) bool { return hour < firstHour }
	laterHours := slices.DeleteFunc(later.listHours(), isEarlier)
	var rowCount, total, laterRowCount, minTotal, maxTotal float64
	for _, hour := range slices.DeleteFunc(s.listHours(), isEarlier) {
		rowCount, total = rowCount+float64(s[hour].rowCount), total+float64(s[hour].total)
		for ; laterRowCount < rowCount && len(laterHours) > 0; laterHours = laterHours[1:] {
			sum := later[laterHours[0]]
			laterRowCount, minTotal, maxTotal = laterRowCount+float64(sum.rowCount), maxTotal, maxTotal+float64(sum.total)
		}
		if laterRowCount == rowCount {
			minTotal = maxTotal
		}
		if laterRowCount < rowCount || total < minTotal*(1-tolerance) || total > maxTotal*(1+tolerance) {
			return false
		}
	}
	return true
}

// hasLostLatestRows reports whether several hours of the last day of the snapshot in stored now have only a part of
// their rows and none has gained, and the last day of d has fewer rows than that day too.
func (d *hourlyData) hasLostLatestRows(stored *noiseRecord) bool {
	earlier, later := stored.toSnapshot(), d.takeFullSnapshot()
	if len(earlier) == 0 {
		return false
	}
	partialCount, lastHour := 0, slices.Max(earlier.listHours())
	for hour := lastHour - HoursPerDay + 1; hour <= lastHour; hour++ {
		if before, after := earlier[hour], later[hour]; after.total > before.total && hour < lastHour {
			return false
		} else if after.rowCount > 0 && after.rowCount < before.rowCount && after.total < before.total {
			partialCount++
		}
	}
	return partialCount >= minUnchangedHours && later.countRowsOfLastDay() < earlier.countRowsOfLastDay()
}

func (s rowSnapshot) countRowsOfLastDay() (rowCount float32) {
	lastHour := slices.Max(s.listHours())
	for distance := range int64(HoursPerDay) {
		rowCount += s[lastHour-distance].rowCount
	}
	return rowCount
}

// withholdTargets withholds the hours without a noisy count that may have received rows with one.
func (l *recordLookup) withholdTargets(move *rowMove) {
	for index, rows := range l.rows {
		if rows != nil && IsGap(l.counts[index]) && (move.isTarget[rows.firstSeconds/secondsPerHour] || move.isTarget[rows.lastSeconds/secondsPerHour]) {
			l.counts[index], l.newEntries = withheld, append(l.newEntries, recordEntry{rows.hourIdentity, withheld, false})
		}
	}
}

// updateSnapshot sets stored to the rows of the complete hours of d, whose noisy counts record has in revision, unless
// an incomplete one may have received rows.
func (d *hourlyData) updateSnapshot(stored, record *noiseRecord, revision notation) {
	last := &d.totals[d.series.StartHour+int64(len(d.series.Counts))-1].written
	if lastHour := last.lastSeconds / secondsPerHour; d.move.lastTarget < lastHour {
		*stored = d.takeSnapshot(lastHour).toRecord()
		stored.floor = last.hourIdentity
		stored.floor.notation += revision
		stored.addEntries([]recordEntry{record.buildSizeEntry(&stored.floor)})
	}
}
