package sensor

import (
	"maps"
	"slices"
)

// buildTotalsRecord returns the sums of the rows, whatever the aggregation, which identify the readings
// in a copy of the file. Those by written hour match a copy under any settings, and those by counted hour
// match one in another notation.
func (d *hourlyData) buildTotalsRecord() (record noiseRecord) {
	var entries []recordEntry
	for _, hour := range d.hours {
		entries = append(entries, recordEntry{d.totals[hour].written.hourIdentity, float32(d.totals[hour].total), false})
	}
	// Rows in the future would displace the others from the record.
	lastSeconds := d.totals[d.hours[len(d.hours)-1]].written.lastSeconds
	for hour, total := range d.writtenTotals {
		if hour*secondsPerHour <= lastSeconds {
			entries = append(entries, newWrittenEntry(notationWrittenTotal, hour, float32(total)))
		}
	}
	record.addEntries(entries)
	return record
}

// newWrittenEntry returns the entry of a value that describes the rows whose written times are in hour.
func newWrittenEntry(kind notation, hour int64, value float32) recordEntry {
	start := hour * secondsPerHour
	return recordEntry{hourIdentity{hourKey{kind, start, bothOccurrences}, start, start}, value, false}
}

// listTotals returns the totals of each alignmentGroup by local hour and by UTC hour, and the written totals. A
// record keeps the totals of earlier settings beside the current ones.
func (r *noiseRecord) listTotals() (counted [][2]map[int64]float32, written map[int64]float32) {
	for _, entries := range r.groupEntries(func(int) bool { return true }) {
		totals := [2]map[int64]float32{{}, {}}
		for _, entry := range entries {
			totals[0][entry.localStart], totals[1][entry.utcStart] = entry.count, entry.count
		}
		if entries[0].notation == notationWrittenTotal {
			written = totals[0]
		} else {
			counted = append(counted, totals)
		}
	}
	return counted, written
}

// hasSameReadings compares the totals of data, in r, with other by written hour, by local hour and by UTC hour.
func (r *noiseRecord) hasSameReadings(data *hourlyData, other *noiseRecord) bool {
	counted, written := r.listTotals()
	otherCounted, otherWritten := other.listTotals()
	for _, otherTotals := range otherCounted {
		for _, totals := range counted {
			if hasSameTotals(totals[0], otherTotals[0]) || hasSameTotals(totals[1], otherTotals[1]) {
				return true
			}
		}
		// Version 1 has no written totals, and its counted ones may have either label.
		if otherWritten == nil && (hasShiftedRun(data.writtenTotals, otherTotals[0]) || hasShiftedRun(data.endTotals, otherTotals[0])) {
			return true
		}
	}
	return hasSameTotals(written, otherWritten) || hasShiftedRun(data.writtenTotals, otherWritten)
}

// hasShiftedRun reports whether otherTotals, by their start, repeat totalsByHour at any shift, as in a copy
// with another notation that is read with other settings. Only varying, large totals are evidence.
func hasShiftedRun(totalsByHour map[int64]float64, otherTotals map[int64]float32) bool {
	starts := slices.Sorted(maps.Keys(otherTotals))
	for shift := int64(-maxShiftHours); shift <= maxShiftHours; shift++ {
		runLength, previousTotal := 0, float32(0)
		for _, start := range starts {
			exactTotal, isCommon := totalsByHour[start/secondsPerHour+shift]
			switch total := float32(exactTotal); {
			case !isCommon:
			case total != otherTotals[start]:
				runLength = 0
			case total > maxQuietCount && total != previousTotal:
				if runLength, previousTotal = runLength+1, total; runLength == minComparedHours {
					return true
				}
			}
		}
	}
	return false
}

// hasSameTotals ignores the hours that are empty in both, because any two quiet stops have them.
func hasSameTotals(totals, otherTotals map[int64]float32) bool {
	var commonCount, busyCount, equalCount int
	for start, otherTotal := range otherTotals {
		total, isCommon := totals[start]
		if !isCommon {
			continue
		}
		commonCount++
		if total > 0 || otherTotal > 0 {
			busyCount++
		}
		if total > 0 && total == otherTotal {
			equalCount++
		}
	}
	return commonCount >= minComparedHours && float64(equalCount) > minEqualFraction*float64(busyCount)
}
