package sensor

import (
	"math/bits"
	"slices"
)

// fixedIntervals holds the minutes between the rows of a regular file, in ascending order.
var fixedIntervals = [...]int{1, 2, 3, 4, 5, 6, 10, 12, 15, 20, 30}

// minJitterInterval is the shortest interval whose rows may be a minute early or late.
const minJitterInterval = 10

// rowSpacing describes the times of the rows of consecutive hours.
type rowSpacing struct {
	// distanceCounts counts the distances in minutes between consecutive times.
	distanceCounts [120]int
	minutes        uint64
}

// findInterval returns the fixed interval in minutes, or 60. Missing rows leave multiples of it.
func (s *rowSpacing) findInterval() int {
	const minDistanceCount = 8
	for _, interval := range fixedIntervals {
		// Irregular times are often multiples of a short interval, so more of them must equal it.
		jitter, minTimeFraction := 0, 0.4
		if interval >= minJitterInterval {
			jitter, minTimeFraction = 1, 0.2
		} else if interval <= 2 {
			minTimeFraction = 0.6
		}
		var totalCount, multipleCount, totalMinutes, regularMinutes int
		for distance, count := range s.distanceCounts {
			totalCount, totalMinutes = totalCount+count, totalMinutes+count*distance
			if (distance+jitter)%interval <= 2*jitter {
				multipleCount += count
			}
			if distance >= interval-jitter && distance <= interval+jitter {
				regularMinutes += count * distance
			}
		}
		if totalCount >= minDistanceCount && bits.OnesCount64(s.minutes) >= 60/interval &&
			float64(multipleCount) >= minRegularFraction*float64(totalCount) && float64(regularMinutes) >= minTimeFraction*float64(totalMinutes) {
			return interval
		}
	}
	return 60
}

// findIntervals returns the fixed interval around each of f.hours. It can change within a file.
func (f *hourFilter) findIntervals() map[int64]int {
	days := slices.Collect(slices.Chunk(f.hours, HoursPerDay))
	spacings := make([]rowSpacing, len(days))
	var previousMinute int64
	for index, hour := range f.hours {
		spacing, minutes := &spacings[index/HoursPerDay], f.totals[hour].countedMinutes
		for spacing.minutes |= minutes; minutes != 0; minutes &= minutes - 1 {
			minute := 60*hour + int64(bits.TrailingZeros64(minutes))
			if previousMinute/60 >= hour-1 {
				spacing.distanceCounts[minute-previousMinute]++
			}
			previousMinute = minute
		}
	}
	intervals := make(map[int64]int, len(f.hours))
	for dayIndex, hours := range days {
		var window rowSpacing
		for _, spacing := range spacings[max(0, dayIndex-intervalWindowDays):min(len(days), dayIndex+intervalWindowDays+1)] {
			window.minutes |= spacing.minutes
			for distance, count := range spacing.distanceCounts {
				window.distanceCounts[distance] += count
			}
		}
		interval := window.findInterval()
		for _, hour := range hours {
			intervals[hour] = interval
		}
	}
	return intervals
}

// removeIncompleteHours removes the hours whose sum would be too low: those with a row without a
// count, those that an unusable line may belong to, and those that lack a fixed interval.
func (r *rowReader) removeIncompleteHours(f *hourFilter) {
	intervals := f.findIntervals()
	if r.aggregation == AggregationSum {
		f.applyHeadways(intervals)
	}
	lacksInterval := func(hour int64, total *hourTotal) bool {
		if r.aggregation == AggregationIncrease {
			return int(total.getLastCounterSecond()) < 60*(60-intervals[hour])
		}
		return total.countMissingIntervals(intervals[hour]) > 0
	}
	isIrregular := r.aggregation == AggregationSum && (r.table.ColumnNames[tripColumn] != "" || !r.hasZeroCount && f.omitsZeros(intervals))
	isIncomplete := map[int64]bool{}
	for index, hour := range f.hours {
		total := f.totals[hour]
		isIncomplete[hour] = total.repeats.missingCount > 0 || !isIrregular && lacksInterval(hour, total) ||
			r.aggregation == AggregationSum && r.isBesideDamage(hour) && !f.hasUsualRowCount(index)
	}
	// A file that ends inside an hour is not damaged.
	if last := len(f.hours) - 1; last >= 0 && isIncomplete[f.hours[last]] {
		f.hours = f.hours[:last]
	}
	f.removeHours(causeIncompleteHour, func(hour int64, _ *hourTotal) bool { return isIncomplete[hour] })
}

func (h *hourTotal) countMissingIntervals(interval int) int {
	minutes := h.countedMinutes
	if interval >= minJitterInterval {
		minutes &^= minutes << 1 // The doors of one interval may write in consecutive minutes.
	}
	return max(0, 60/interval-bits.OnesCount64(minutes))
}

// applyHeadways lengthens the intervals where a timetable does: consecutive hours of the day have the
// same evenly spaced times on nearly all days of a kind.
func (f *hourFilter) applyHeadways(intervals map[int64]int) {
	const minDayCount = 4
	for _, getDayKind := range []func(localHour int64) int64{
		func(int64) int64 { return 0 },
		func(localHour int64) int64 { return map[bool]int64{true: 1}[IsWeekend(localHour)] },
		func(localHour int64) int64 { return localHour / HoursPerDay % 7 },
	} {
		type slot struct {
			minutes             uint64
			dayCount, fullCount int
		}
		var slots [7][HoursPerDay]slot
		findSlot := func(hour int64, step int) *slot {
			localHour := Zone{{offsetSeconds: f.totals[hour].offsetSeconds}}.getLocalHour(hour)
			return &slots[getDayKind(localHour)][(int(localHour%HoursPerDay)+HoursPerDay+step)%HoursPerDay]
		}
		for _, hour := range f.hours {
			current, minutes := findSlot(hour, 0), f.totals[hour].countedMinutes
			if current.dayCount++; minutes&^current.minutes != 0 {
				current.minutes, current.fullCount = current.minutes|minutes, 0
			}
			if minutes == current.minutes {
				current.fullCount++
			}
		}
		getHeadway := func(s *slot) int {
			headway, minutes := 60/max(1, bits.OnesCount64(s.minutes)), s.minutes>>bits.TrailingZeros64(s.minutes)
			if s.dayCount < minDayCount || float64(s.fullCount) < minRegularFraction*float64(s.dayCount) || minutes<<headway|1 != minutes|1<<60 {
				return 0
			}
			return headway
		}
		for _, hour := range f.hours {
			if headway := getHeadway(findSlot(hour, 0)); headway > intervals[hour] && (getHeadway(findSlot(hour, -1)) == headway || getHeadway(findSlot(hour, 1)) == headway) {
				intervals[hour] = headway
			}
		}
	}
}

// omitsZeros reports whether a file without zeros lacks its intervals because they were empty. The
// other intervals of those hours then have low counts, and the missing ones are about as many as
// the ones and twos of the file let expect, by Chao's estimator.
func (f *hourFilter) omitsZeros(intervals map[int64]int) bool {
	type tally struct{ total, rowCount, oneCount, twoCount, missingCount float64 }
	var all, incomplete tally
	for _, hour := range f.hours {
		total := f.totals[hour]
		missingCount := total.countMissingIntervals(intervals[hour])
		for _, t := range []*tally{&all, &incomplete}[:1+min(1, missingCount)] {
			*t = tally{t.total + total.total, t.rowCount + float64(total.rowCount), t.oneCount + float64(total.oneCount), t.twoCount + float64(total.twoCount), t.missingCount + float64(missingCount)}
		}
	}
	if incomplete.oneCount < minMisreadRows || 2*all.twoCount > all.oneCount && 4*all.missingCount*all.twoCount < all.oneCount*all.oneCount {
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
