package sensor

import (
	"cmp"
	"maps"
	"slices"
)

// selectRevision returns the revision of the record whose written times mean the same rows as those of data. A file
// whose times have moved without another notation, as after a correction of the sensor's clock, gets a new one.
func (r *noiseRecord) selectRevision(data *hourlyData) notation {
	forms := map[hourKey]bool{}
	getForm := func(key hourKey) hourKey {
		return hourKey{notation: key.notation % notationRevision, writtenStart: min(1, key.getLabelDelay())}
	}
	for _, hour := range data.hours {
		forms[getForm(data.totals[hour].written.hourKey)] = true
	}
	hasForm, latest := map[notation]bool{}, notation(0)
	for _, entry := range r.entries {
		revision := entry.notation.getRevision()
		hasForm[revision], latest = hasForm[revision] || forms[getForm(entry.hourKey)], max(latest, revision)
	}
	isMoved := false
	for _, revision := range slices.Backward(slices.Sorted(maps.Keys(hasForm))) {
		if !hasForm[revision] {
			continue
		}
		groups := r.groupEntries(func(index int) bool {
			return r.entries[index].notation.getRevision() == revision && forms[getForm(r.entries[index].hourKey)]
		})
		lookup := newRecordLookup(data, revision)
		mayHaveMoved := !data.move.isUnmoved || data.move.revision != revision
		isMoved = mayHaveMoved && slices.ContainsFunc(groups, lookup.hasMovedRows) || data.move.isRegrouped && slices.ContainsFunc(groups, lookup.hasMisfits)
		if !isMoved {
			return revision
		}
	}
	if isMoved && len(hasForm) < maxRevisionCount {
		return latest + notationRevision
	}
	return latest
}

// hasMisfits reports whether some of entries, which have the form of the rows, clearly refute their own hours.
func (l *recordLookup) hasMisfits(entries []recordEntry) bool {
	a := l.newAlignment(entries)
	return len(a.findWorstRun(slices.DeleteFunc(slices.Clone(entries), func(entry recordEntry) bool { return entry.count <= -1 }))) > 0
}

// hasMovedRows reports whether some of entries, which have the form of the rows, clearly fit other hours than their own.
func (l *recordLookup) hasMovedRows(entries []recordEntry) bool {
	a := l.newAlignment(entries)
	if a.findFarShift(entries).seconds != 0 {
		return true
	}
	// The first week of the file may have been recorded with another aggregation.
	const minFactorChange = 1.1
	first, _ := slices.BinarySearchFunc(entries, a.hours[0].firstSeconds, func(entry recordEntry, seconds int64) int { return cmp.Compare(a.getEntryStart(&entry), seconds) })
	factors := []float64{1}
	if factor, _ := a.estimateFactor(entries[first:min(len(entries), first+HoursPerWeek)]); max(factor, 1/factor) > minFactorChange {
		factors = append(factors, factor)
	}
	for _, factor := range factors {
		for index, costs := range a.computeExactCosts(factor) {
			state := costs.findBestState()
			if a.getShiftSeconds(state) != 0 && costs[maxShiftHours] >= minExclusionCost && a.findHour(&entries[index], state) != nil {
				return true
			}
		}
	}
	return false
}
