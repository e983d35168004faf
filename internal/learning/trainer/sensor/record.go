package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"cmp"
	"slices"
)

// noiseRecord holds each noisy count that a trainer has seen, so that no later count of the same
// rows gets noise of its own. An entry is never changed. See journal/bug-n1-record-identity.md.
type noiseRecord struct {
	// floor is the first hour that the record covers, or zero. An earlier one may have had a noisy
	// count in a lost record or a forgotten part of this one, and is not used again.
	floor hourIdentity
	// entries ascend by their unique keys.
	entries []recordEntry
}

type recordEntry struct {
	hourIdentity
	// count is a noisy count or withheld, and in a record of totals an exact one.
	count float32
	// isAlias tells that count was drawn for an entry in another notation. Only an equal key gets it, because
	// a chain of partial overlaps could move it away from the rows of that entry.
	isAlias bool
}

// withheld marks an hour that gets no noisy count, because its rows may have one already.
const withheld = -2

// addEntries adds the entries whose keys are new.
func (r *noiseRecord) addEntries(entries []recordEntry) {
	r.entries = slices.Concat(r.entries, entries)
	slices.SortStableFunc(r.entries, func(a, b recordEntry) int { return a.compare(b.hourKey) })
	r.entries = slices.CompactFunc(r.entries, func(a, b recordEntry) bool { return a.hourKey == b.hourKey })
}

// forgetOldHours keeps the last keptCount local hours that have an entry. It counts readings instead
// of time, so a wrong clock cannot raise the floor.
func (r *noiseRecord) forgetOldHours(keptCount int) {
	getHour := func(entry recordEntry) int64 { return entry.localStart / secondsPerHour }
	hours := slices.SortedFunc(slices.Values(r.entries), func(a, b recordEntry) int { return cmp.Compare(a.localStart, b.localStart) })
	if hours = slices.CompactFunc(hours, func(a, b recordEntry) bool { return getHour(a) == getHour(b) }); len(hours) <= keptCount {
		return
	}
	first := hours[len(hours)-keptCount]
	r.entries = slices.DeleteFunc(r.entries, func(entry recordEntry) bool { return getHour(entry) < getHour(first) })
	if first.localStart > r.floor.localStart {
		r.floor = first.hourIdentity
	}
}

// recordLookup holds the noisy counts that a record has for the hours of a series.
type recordLookup struct {
	// series is exact. rows and counts have its indexes; rows holds nil for a gap.
	series *Series
	totals map[int64]*hourTotal
	rows   []*writtenRows
	// revision is part of the notations of rows. isUTCKnown tells that the file or the settings have a time zone.
	revision   notation
	isUTCKnown bool
	// counts holds a noisy count, withheld, or a gap if the hour has no count yet or no reading.
	counts []float32
	// usedIndexes holds the index of an hour that has each noisy count.
	usedIndexes map[float32]int
	// newEntries holds the counts that were found under another notation, with the identity of their hour.
	newEntries []recordEntry
}

func newRecordLookup(data *hourlyData, revision notation) *recordLookup {
	series := data.series
	lookup := &recordLookup{
		series: series, totals: data.totals, revision: revision, isUTCKnown: data.uncertainty == 0,
		rows: make([]*writtenRows, len(series.Counts)), counts: slices.Repeat([]float32{gap}, len(series.Counts)), usedIndexes: map[float32]int{},
	}
	for index, count := range series.Counts {
		if !IsGap(count) {
			lookup.rows[index] = lookup.applyRevision(&data.totals[series.StartHour+int64(index)].written)
		}
	}
	return lookup
}

func (l *recordLookup) applyRevision(rows *writtenRows) *writtenRows {
	if rows == nil || l.revision == 0 {
		return rows
	}
	revised := *rows
	revised.notation += l.revision
	return &revised
}

// lookUpCounts finds the noisy count of each hour of data, and changes nothing.
func (r *noiseRecord) lookUpCounts(data *hourlyData) *recordLookup {
	lookup, isMatched := newRecordLookup(data, r.selectRevision(data)), make([]bool, len(r.entries))
	for index, rows := range lookup.rows {
		if rows == nil {
			continue
		}
		if entryIndex, isFound := slices.BinarySearchFunc(r.entries, rows.hourKey, recordEntry.compare); isFound {
			lookup.assignCount(index, r.entries[entryIndex].count)
			isMatched[entryIndex] = true
		}
	}
	for index, rows := range lookup.rows {
		if rows != nil && IsGap(lookup.counts[index]) {
			r.lookUpOverlap(lookup, index)
		}
	}
	for _, entries := range r.groupEntries(func(index int) bool { return !isMatched[index] && !r.entries[index].isAlias }) {
		if lookup.hasOpenHour() {
			group := entries[0].getAlignmentGroup()
			lookup.alignEntries(entries, slices.DeleteFunc(slices.Clone(r.entries), func(entry recordEntry) bool { return entry.getAlignmentGroup() != group }))
		}
	}
	for index, rows := range lookup.rows {
		if rows != nil && IsGap(lookup.counts[index]) && rows.isBefore(&r.floor) {
			lookup.counts[index] = withheld
		}
	}
	lookup.withholdTargets(&data.move)
	return lookup
}

// lookUpOverlap handles an hour whose rows were divided into hours differently, by another delay
// of its end labels or a zone with a fractional offset. It gets the count that covers the middle of its rows, and
// is withheld if any other count covers one of them.
func (r *noiseRecord) lookUpOverlap(lookup *recordLookup, index int) {
	rows := lookup.rows[index]
	middleSeconds := (rows.firstSeconds + rows.lastSeconds) / 2
	if other := lookup.getOtherRows(index); other != nil && len(r.listOverlaps(other)) > 0 {
		lookup.counts[index] = withheld
	}
	for _, entry := range r.listOverlaps(rows) {
		lookup.counts[index] = withheld
		if !entry.isAlias && middleSeconds >= entry.writtenStart && middleSeconds < entry.writtenStart+secondsPerHour && lookup.assignCount(index, entry.count) {
			return
		}
	}
}

// listOverlaps returns the entries that cover some of rows.
func (r *noiseRecord) listOverlaps(rows *writtenRows) (entries []recordEntry) {
	findIndex := func(writtenStart int64) int {
		index, _ := slices.BinarySearchFunc(r.entries, hourKey{notation: rows.notation, writtenStart: writtenStart}, recordEntry.compare)
		return index
	}
	for _, entry := range r.entries[findIndex(rows.firstSeconds-secondsPerHour+1):findIndex(rows.lastSeconds+1)] {
		if entry.occurrences&rows.occurrences != 0 && entry.hasSameForm(rows.hourKey) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (l *recordLookup) getOtherRows(index int) *writtenRows {
	return l.applyRevision(l.totals[l.series.StartHour+int64(index)].otherWritten)
}

func (l *recordLookup) hasOpenHour() bool {
	for index, rows := range l.rows {
		if rows != nil && (IsGap(l.counts[index]) || l.counts[index] == withheld) {
			return true
		}
	}
	return false
}

// withholdLastHours withholds the hours that a clock that is ahead would wrongly take for complete:
// the zeros at the end, which may be placeholders, and the hour before them.
func (l *recordLookup) withholdLastHours() {
	for index := len(l.counts) - 1; index >= 0 && IsGap(l.counts[index]); index-- {
		if l.counts[index] = withheld; l.series.Counts[index] > 0 {
			return
		}
	}
}

// assignCount gives count to the hour at index, or withholds that hour if a nearby one has the count.
func (l *recordLookup) assignCount(index int, count float32) (isAssigned bool) {
	// Distant hours can have equal counts by chance.
	if usedIndex, isUsed := l.usedIndexes[count]; isUsed && index-usedIndex <= maxShiftHours && usedIndex-index <= maxShiftHours {
		count = withheld
	}
	if l.counts[index] = count; count != withheld {
		l.usedIndexes[count] = index
	}
	return count != withheld
}

// buildSeries returns the series with the count of the record in each hour, a gap in each withheld
// one, and the result of getNewCount in the others.
func (l *recordLookup) buildSeries(getNewCount func(index int) float32) *Series {
	noisy := *l.series
	noisy.Counts = slices.Clone(l.counts)
	for index, count := range l.counts {
		if count == withheld {
			noisy.Counts[index] = gap
		} else if IsGap(count) && l.rows[index] != nil {
			noisy.Counts[index] = getNewCount(index)
		}
	}
	return &noisy
}

// drawMissingCounts returns the noisy series of lookup, and records its new counts.
func (r *noiseRecord) drawMissingCounts(lookup *recordLookup, key privacy.NoiseKey) *Series {
	isHourUsed := map[int64]bool{}
	for _, entry := range r.entries {
		isHourUsed[entry.utcStart/secondsPerHour] = true
	}
	noisy := lookup.buildSeries(func(index int) float32 {
		label := lookup.series.StartHour + int64(index)
		if isHourUsed[label] {
			// Other rows had this UTC hour under another time zone. Equal noise would reveal that their counts are equal.
			label = lookup.rows[index].writtenStart + int64(lookup.revision)
		}
		count := key.DrawCount(label, lookup.series.Counts[index])
		lookup.newEntries = append(lookup.newEntries, recordEntry{lookup.rows[index].hourIdentity, count, false})
		if other := lookup.getOtherRows(index); other != nil {
			lookup.newEntries = append(lookup.newEntries, recordEntry{other.hourIdentity, withheld, false})
		}
		return count
	})
	r.addEntries(lookup.newEntries)
	r.forgetOldHours(maxHistoryHours)
	return noisy
}
