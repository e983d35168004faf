package sensor

import (
	"math/bits"
	"slices"
)

// doorCounts holds, by local hour, 60 times the rows in each interval of the hours that have all intervals.
// A file has a row for each door, route or other category.
type doorCounts map[int64]int

// findHoursWithoutADoor returns the hours that have all intervals, but fewer rows in each than the days before and after.
func (f *hourFilter) findHoursWithoutADoor(grids rowGrids) map[int64]bool {
	const minRecurringFraction = 0.75
	counts, hours := doorCounts{}, map[int64]int64{}
	for _, hour := range f.hours {
		// Rows that only their count tells apart may be trips.
		if total, grid := f.totals[hour], grids[hour]; grid.countTimes() == 60/grid.interval && !total.repeats.hasEqualAdjacent && !total.repeats.hasDifferentAdjacent {
			localHour := Zone{}.AppendOffset(0, total.offsetSeconds).GetLocalHour(hour)
			counts[localHour], hours[localHour] = int(total.repeats.positionCount)*grid.interval, hour
		}
	}
	lacksDoor := map[int64]bool{}
	writesZeros, isRecurring := counts.describeDoors(func(localHour int64) *hourTotal { return f.totals[hours[localHour]] })
	if !writesZeros {
		return lacksDoor
	} else if !isRecurring {
		// Rows with times of their own may be vehicles, of which some did not stop.
		sharedHourCount := f.countHours(func(total *hourTotal) bool { return total.rowCount > bits.OnesCount64(total.minutes)*3/2 })
		fullCount := counts.findFullCount()
		for localHour, hour := range hours {
			lacksDoor[hour] = counts[localHour] < fullCount && 2*sharedHourCount > len(f.hours)
		}
		return lacksDoor
	}
	var recurringHours, weekendHours []int64
	for localHour, hour := range hours {
		if isOutage, isRecurring, isWeekdayKnown := counts.findOutage(localHour); isOutage {
			if lacksDoor[hour] = true; isRecurring {
				recurringHours = append(recurringHours, hour)
			} else if !isWeekdayKnown && IsWeekend(localHour) {
				weekendHours = append(weekendHours, localHour)
			}
		}
	}
	// In a file of one weekend, only a door that is missing for whole service days or for the same hours of both days,
	// counts as a route that pauses.
	isMissing := func(localHour int64) bool { return counts[localHour] > 0 && lacksDoor[hours[localHour]] }
	if !slices.ContainsFunc(weekendHours, func(localHour int64) bool { return counts.breaksServiceDay(localHour, isMissing) }) ||
		len(weekendHours) == len(lacksDoor) && counts.isWeekendSchedule(weekendHours) {
		for _, localHour := range weekendHours {
			recurringHours = append(recurringHours, hours[localHour])
		}
	}
	// Routes that do not run on some days lack the same rows in each week. Lost rows do so only by chance.
	if float64(len(recurringHours)) >= minRecurringFraction*float64(len(lacksDoor)) {
		for _, hour := range recurringHours {
			delete(lacksDoor, hour)
		}
	}
	return lacksDoor
}

// breaksServiceDay reports whether the rows that are missing at localHour, on a weekend, stop or return during a service day.
func (c doorCounts) breaksServiceDay(localHour int64, isMissing func(localHour int64) bool) bool {
	const maxDayStartHour = 5
	isPresent := func(other int64) bool { return c[other] > c[localHour] && !isMissing(other) }
	hourOfDay, endHour := localHour%HoursPerDay, localHour+1
	for isMissing(endHour) {
		endHour++
	}
	stops, returns := isPresent(localHour-1), isPresent(endHour)
	returnsDuringDay := endHour%HoursPerDay > maxDayStartHour && (returns || !IsWeekend(endHour-1))
	return stops && (hourOfDay > maxDayStartHour || returns && endHour-localHour <= maxDayStartHour) || returnsDuringDay ||
		!IsWeekend(localHour-1) && isMissing(localHour-1) && isMissing(localHour-2)
}

// isWeekendSchedule reports whether localHours are runs of two hours or more, which lack the same rows on Saturday and Sunday.
func (c doorCounts) isWeekendSchedule(localHours []int64) bool {
	return !slices.ContainsFunc(localHours, func(localHour int64) bool {
		isEqual := func(other int64) bool { return c[other] == c[localHour] && slices.Contains(localHours, other) }
		return c[localHour]%60 != 0 || !isEqual(localHour-1) && !isEqual(localHour+1) || !isEqual(localHour-HoursPerDay) && !isEqual(localHour+HoursPerDay)
	}) && len(localHours) <= HoursPerDay
}

// findFullCount returns the count of an hour with all doors, if only a few scattered rows are lost, and otherwise zero.
func (c doorCounts) findFullCount() int {
	const minPresentFraction = 0.95
	fullCount, sum := 0, 0
	for _, count := range c {
		fullCount, sum = max(fullCount, count/60*60), sum+count
	}
	if len(c) < 2*HoursPerDay || float64(sum) < minPresentFraction*float64(fullCount*len(c)) {
		return 0
	}
	return fullCount
}

// describeDoors reports whether a door without passengers has a row, and whether most hours have the rows of the day before.
func (c doorCounts) describeDoors(getTotal func(localHour int64) *hourTotal) (writesZeros, isRecurring bool) {
	const minEqualFraction, maxOnesPerZero, minRowsPerOne = 0.55, 20, 100
	frequencies, usualCount, comparedCount, equalCount := map[int]int{}, 0, 0, 0
	for localHour, count := range c {
		if frequencies[count]++; frequencies[count] > frequencies[usualCount] || frequencies[count] == frequencies[usualCount] && count > usualCount {
			usualCount = count
		}
		if previous, hasPrevious := c[localHour-HoursPerDay]; hasPrevious {
			if comparedCount++; previous == count {
				equalCount++
			}
		}
	}
	// A logger may write one zero for an interval in which all doors were empty, so only hours with all doors count.
	var zeroCount, oneCount, allOneCount, rowCount int
	for localHour, count := range c {
		total := getTotal(localHour)
		if allOneCount, rowCount = allOneCount+int(total.oneCount), rowCount+total.rowCount; count >= max(usualCount, 2*60) {
			zeroCount, oneCount = zeroCount+int(total.zeroCount), oneCount+int(total.oneCount)
		}
	}
	// A file that has hardly any ones has no zeros to omit.
	writesZeros = minRowsPerOne*allOneCount < rowCount || zeroCount > 1 && maxOnesPerZero*zeroCount >= oneCount
	return writesZeros, float64(equalCount) >= minEqualFraction*float64(comparedCount)
}

// doorHistory describes the days on one side of an hour, at the same time.
type doorHistory struct {
	// runDays is the distance of the last day before one has more rows. Of the seven days after it, dayCount are
	// known, and higherCount have more rows.
	runDays, dayCount, higherCount int64
	// isWeekdayKnown tells that one of them is the same day of the week, and isWeekdayEqual that it has as many rows.
	isWeekdayKnown, isWeekdayEqual bool
}

// maxOutageDays limits the days for which a door counts as broken. After more, it was out of use.
const maxOutageDays = 21

func (c doorCounts) describeDays(localHour, direction int64) (history doorHistory) {
	getCount := func(distance int64) int { return c[localHour+direction*distance*HoursPerDay] }
	for distance := int64(1); distance <= maxOutageDays && getCount(distance) <= c[localHour]; distance++ {
		if getCount(distance) > 0 {
			history.runDays = distance
		}
	}
	for distance := history.runDays + 1; distance <= history.runDays+7; distance++ {
		count := getCount(distance)
		if count == 0 {
			continue
		}
		if history.dayCount++; count > c[localHour] {
			history.higherCount++
		}
		if distance%7 == 0 {
			history.isWeekdayKnown, history.isWeekdayEqual = true, count == c[localHour]
		}
	}
	return history
}

// findOutage reports whether localHour is in a run of days with fewer rows than most days before and after it. At an
// end of the file, a door may have been added or removed, so such a run counts only while it makes no sensor stale.
func (c doorCounts) findOutage(localHour int64) (isOutage, isRecurring, isWeekdayKnown bool) {
	const minDayCount, maxOpenOutageDays = 2, maxSilentHours/HoursPerDay - 1
	before, after := c.describeDays(localHour, -1), c.describeDays(localHour, 1)
	runDays, higherCount := before.runDays+1+after.runDays, before.higherCount+after.higherCount
	if runDays > maxOutageDays || higherCount <= minDayCount || 2*higherCount < before.dayCount+after.dayCount {
		return false, false, false
	}
	// A door that is added or removed changes whole hours, and not only some of their intervals.
	if isPartial := c[localHour]%60 != 0; !isPartial || runDays > 2*maxOpenOutageDays {
		for _, side := range []doorHistory{before, after} {
			if 2*side.higherCount < side.dayCount || side.dayCount < minDayCount && runDays > maxOpenOutageDays {
				return false, false, false
			}
		}
	}
	return true, before.isWeekdayEqual || after.isWeekdayEqual, before.isWeekdayKnown || after.isWeekdayKnown
}
