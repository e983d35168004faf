package sensor

import "slices"

// counterReadings describes the readings of a running total in one hour.
type counterReadings struct {
	lastSecond          int32
	lastTotal, maxTotal float64
	// increase is the result of computeIncreases, and negative if it is unknown.
	increase float64
}

func (c *counterReadings) addReading(second int32, total float64) {
	if c.maxTotal = max(c.maxTotal, total); second >= c.lastSecond {
		c.lastSecond, c.lastTotal = second, total
	}
}

// dailyHistogram holds a number of events for each hour of the day.
type dailyHistogram [HoursPerDay]int

// findUsualHours returns the hour of the day that has most events, or none. The hours are two for
// a clock that ignores daylight saving time.
func (d *dailyHistogram) findUsualHours() (hoursOfDay []int) {
	totalCount, bestCount := 0, 0
	for hour, count := range d {
		nextHour := (hour + 1) % HoursPerDay
		if totalCount += count; count+d[nextHour] > bestCount {
			hoursOfDay, bestCount = []int{hour, nextHour}, count+d[nextHour]
		}
	}
	if float64(bestCount) < minDailyResetFraction*float64(totalCount) {
		return nil
	}
	return slices.DeleteFunc(hoursOfDay, func(hour int) bool { return d[hour] == 0 })
}

// isRunningTotal reports whether series, read with aggregation, rises as no daily profile does.
func isRunningTotal(series *Series, aggregation string) bool {
	var increases, decreases dailyHistogram
	var increaseCount, decreaseCount, positiveCount, equalSlopeCount int
	previous, previousSlope := gap, gap
	for index, count := range series.Counts {
		if IsGap(count) {
			continue
		}
		slope, hourOfDay := count-previous, series.GetLocalHour(index)%HoursPerDay
		if slope < 0 {
			decreaseCount++
			decreases[hourOfDay]++
		} else if slope > 0 {
			increaseCount++
			increases[hourOfDay]++
		}
		if slope > 0 && slope == previousSlope {
			equalSlopeCount++
		}
		if previous, previousSlope = count, slope; count > 0 {
			positiveCount++
		}
	}
	// Passengers give no counter a constant slope, whereas a test pattern has one.
	isRamp := 4*equalSlopeCount > 3*increaseCount
	if increaseCount >= minRunningTotalIncreases*(decreaseCount+1) {
		return !isRamp || aggregation == AggregationSum
	}
	return !isRamp && (increaseCount >= minCounterIncreases || decreaseCount >= minCounterResets) &&
		positiveCount >= minCounterHours*decreaseCount && len(decreases.findUsualHours()) > 0 && len(increases.findUsualHours()) == 0
}

// computeIncreases sets the increase of each hour, and removes the hours for which it is unknown.
func (f *hourFilter) computeIncreases(hasEndLabels bool) {
	var decreases dailyHistogram
	for index := 1; index < len(f.hours); index++ {
		if hour := f.hours[index]; f.totals[hour].counter.lastTotal < f.totals[f.hours[index-1]].counter.lastTotal {
			decreases[f.getHourOfDay(hour)]++
		}
	}
	resetHours := decreases.findUsualHours()
	// A few restarts at one time of day are no daily reset.
	if slices.Max(decreases[:]) < len(f.hours)/(4*HoursPerDay) {
		resetHours = nil
	}
	// totalBeforeDecrease is positive in the hour after an irregular decrease.
	var totalBeforeDecrease float64
	for index, hour := range f.hours {
		current, previous := &f.totals[hour].counter, f.totals[f.hours[max(0, index-1)]].counter
		isDecrease, isResetHour := current.lastTotal < previous.lastTotal, slices.Contains(resetHours, f.getHourOfDay(hour))
		switch current.increase = -1; {
		case current.maxTotal > current.lastTotal: // The reset is inside the hour.
		case isResetHour && (isDecrease || len(resetHours) == 1):
			// A counter that shows zero at the end of the hour may have been reset just then.
			if current.lastTotal > 0 || !hasEndLabels {
				current.increase = current.lastTotal
			}
		case totalBeforeDecrease > 0 && current.lastTotal >= totalBeforeDecrease: // The previous reading was wrong.
		case index > 0 && f.hours[index-1] == hour-1:
			current.increase = current.lastTotal - previous.lastTotal
		}
		if totalBeforeDecrease = 0; isDecrease && !isResetHour {
			totalBeforeDecrease = previous.lastTotal
		}
	}
	// The first reading is no damage.
	if len(f.hours) > 0 && f.totals[f.hours[0]].counter.increase < 0 {
		f.hours = f.hours[1:]
	}
	f.removeHours(causeUnknownIncrease, func(_ int64, total *hourTotal) bool { return total.counter.increase < 0 })
	f.removeHours(causeCountOutOfRange, func(_ int64, total *hourTotal) bool { return !(total.counter.increase <= maxCount) })
}
