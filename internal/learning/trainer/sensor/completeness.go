package sensor

import "math"

// removeIncompleteHours removes the hours whose sum would be too low: those with a row without a
// count, those that an unusable line may belong to, and those that lack a fixed interval.
func (r *rowReader) removeIncompleteHours(f *hourFilter) (err error) {
	steps := delayedSteps
	if r.options.RowType == rowTypeInterval {
		steps = shortDelayedSteps
	}
	grids, isSum := f.findGrids(steps), r.aggregation == AggregationSum
	if isSum {
		f.applyHeadways(grids)
		f.applyIntervalChanges(grids)
	}
	isIrregular := isSum && (r.hasTrips() || !r.hasZeroCount && f.omitsZeros(grids))
	isIncomplete := map[int64]bool{}
	if isSum && !isIrregular {
		isIncomplete, err = f.findHoursWithoutADoor(grids), r.checkMissingIntervals(f, grids)
	}
	for index, hour := range f.hours {
		total, lacksInterval := f.totals[hour], grids[hour].countMissingIntervals() > 0
		lacksCount := total.repeats.missingCount > 0
		if !isSum {
			// A running total needs only the last reading of the hour.
			lacksInterval = int(total.getLastCounterSecond()) < 60*(60-grids[hour].interval)
			lacksCount = lacksCount && int32(total.lastMissingSecond) >= total.getLastCounterSecond()
		}
		isIncomplete[hour] = isIncomplete[hour] || lacksCount || !isIrregular && lacksInterval ||
			isSum && r.isBesideDamage(hour) && !f.hasUsualRowCount(index)
	}
	// A file that ends inside an hour is not damaged.
	if last := len(f.hours) - 1; last >= 0 && isIncomplete[f.hours[last]] {
		f.hours = f.hours[:last]
	}
	f.removeHours(causeIncompleteHour, func(hour int64, _ *hourTotal) bool { return isIncomplete[hour] })
	return err
}

// omitsZeros reports whether a file without zeros lacks its intervals because they were empty. The missing
// rows are then about as many as the ones and twos of the file let expect, by Chao's estimator. They can be more
// if the volume varies, and the other rows of those hours then have low counts.
func (f *hourFilter) omitsZeros(grids rowGrids) bool {
	type tally struct{ total, rowCount, oneCount, twoCount, timeCount, missingCount float64 }
	var all, incomplete tally
	for _, hour := range f.hours {
		total, grid := f.totals[hour], grids[hour]
		missingCount := grid.countMissingIntervals()
		for _, t := range []*tally{&all, &incomplete}[:1+min(1, missingCount)] {
			*t = tally{t.total + total.total, t.rowCount + float64(total.rowCount), t.oneCount + float64(total.oneCount), t.twoCount + float64(total.twoCount),
				t.timeCount + float64(grid.countTimes()), t.missingCount + float64(missingCount)}
		}
	}
	const doorTolerance, maxExcessRatio, maxSparseMean = 0.1, 1.5, 8
	// With several doors, the rows show only a lower bound on their number, and so on the missing rows.
	doorCount := math.Ceil(all.rowCount/all.timeCount - doorTolerance)
	if all.oneCount >= minMisreadRows && 2*all.twoCount > all.oneCount {
		missingCount, expectedCount := doorCount*(all.timeCount+all.missingCount)-all.rowCount, all.oneCount*all.oneCount/(2*all.twoCount)
		// An interval is missing only if all doors are empty, which needs a low sum in the others of its hour.
		isQuiet := incomplete.total <= maxSparseMean*incomplete.timeCount
		if (doorCount == 1 || !isQuiet) && 4*all.missingCount < expectedCount {
			return false
		} else if missingCount <= maxExcessRatio*expectedCount && isQuiet {
			return true
		}
	}
	if incomplete.oneCount < minMisreadRows {
		return false
	}
	oneFraction := incomplete.oneCount / incomplete.rowCount
	isLower := incomplete.total/incomplete.rowCount < maxSparseMeanRatio*(all.total-incomplete.total)/(all.rowCount-incomplete.rowCount)
	return oneFraction >= minSparseOneFraction || isLower && oneFraction >= minSparseOneFraction/4
}

// hasUsualRowCount reports whether no neighbor of the hour at index has more rows, and at least half have as many.
func (f *hourFilter) hasUsualRowCount(index int) bool {
	const radius = 6
	countRows := func(hour int64) int32 { return f.totals[hour].repeats.positionCount }
	neighbors, rowCount, equalCount := f.hours[max(0, index-radius):min(len(f.hours), index+radius+1)], countRows(f.hours[index]), 0
	for _, hour := range neighbors {
		if countRows(hour) > rowCount {
			return false
		} else if countRows(hour) == rowCount {
			equalCount++
		}
	}
	return 2*equalCount >= len(neighbors)
}

// markDamage notes that a line without a usable time follows the previous row.
func (r *rowReader) markDamage() {
	r.damagedHours[r.lastHour], r.damagedLineCount = true, min(r.damagedLineCount+1, HoursPerWeek)
}

// isBesideDamage reports whether a line without a usable time may belong to hour.
func (r *rowReader) isBesideDamage(hour int64) bool {
	return r.damagedHours[hour] || r.damagedLineCount > 0 && max(hour-r.lastHour, r.lastHour-hour) <= r.damagedLineCount
}

// advanceToHour notes that the latest row is in hour.
func (r *rowReader) advanceToHour(hour int64) {
	if r.damagedLineCount > 0 {
		r.damagedHours[hour] = true
		// In a file that is sorted by door or route first, each of the lines was another hour.
		for distance := -r.damagedLineCount; distance <= r.damagedLineCount && max(hour-r.lastHour, r.lastHour-hour) > 1; distance++ {
			r.damagedHours[r.lastHour+distance], r.damagedHours[hour+distance] = true, true
		}
	}
	if r.lastHour, r.damagedLineCount = hour, 0; r.firstHour == 0 {
		r.firstHour = hour
	}
}
