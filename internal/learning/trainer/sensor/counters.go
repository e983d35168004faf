package sensor

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// counterReadings describes the readings of one running total in one hour.
type counterReadings struct {
	// stopHash is zero unless the rows of several stops are combined.
	stopHash                      uint64
	lastTotal, minTotal, maxTotal float64
	lastSecond                    int32
	// hasDecrease tells that a reading is below an earlier one of the hour.
	hasDecrease bool
}

func (h *hourTotal) addCounterReading(stopHash uint64, second int32, total float64) {
	index := slices.IndexFunc(h.counters, func(counter counterReadings) bool { return counter.stopHash == stopHash })
	if index < 0 {
		h.counters = append(h.counters, counterReadings{stopHash, total, total, total, second, false})
		return
	}
	c := &h.counters[index]
	c.minTotal, c.maxTotal = min(c.minTotal, total), max(c.maxTotal, total)
	if second >= c.lastSecond {
		c.hasDecrease, c.lastSecond, c.lastTotal = c.hasDecrease || total < c.lastTotal, second, total
	}
	c.hasDecrease = c.hasDecrease || c.maxTotal > c.lastTotal
}

// getLastCounterSecond returns the second up to which all counters of the hour have been read.
func (h *hourTotal) getLastCounterSecond() int32 {
	return slices.MinFunc(h.counters, func(a, b counterReadings) int { return cmp.Compare(a.lastSecond, b.lastSecond) }).lastSecond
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

// counterHour holds the readings of one running total in an hour, in relation to its previous readings.
type counterHour struct {
	*counterReadings
	hour          int64
	hourOfDay     int
	previousTotal float64
	// isAdjacent tells that previousTotal is that of the hour before, and followsRows is the result of followsReadings.
	isAdjacent, followsRows bool
	// isDailyReset tells that the total decreases at this time on most nearby days, and mayBeReset that it does on many.
	isDailyReset, mayBeReset bool
}

func (c *counterHour) isDecrease() bool { return c.minTotal < c.previousTotal }

// followsReadings reports whether the hour before hour was in service. Several hours of rows without a count are a closure.
func (f *hourFilter) followsReadings(hour int64) bool {
	previous, earlier := f.totals[hour-1], f.totals[hour-2]
	return previous != nil && (previous.rowCount > 0 || earlier != nil && earlier.rowCount > 0)
}

// computeIncreases returns the increase of each hour, and removes the hours for which it is unknown.
func (f *hourFilter) computeIncreases(hasEndLabels bool) (increases map[int64]float64, err error) {
	counters := map[uint64][]counterHour{}
	for _, hour := range f.hours {
		for index := range f.totals[hour].counters {
			current := counterHour{counterReadings: &f.totals[hour].counters[index], hour: hour, hourOfDay: f.getHourOfDay(hour), followsRows: f.followsReadings(hour)}
			earlier := counters[current.stopHash]
			if last := len(earlier) - 1; last >= 0 {
				current.previousTotal, current.isAdjacent = earlier[last].lastTotal, earlier[last].hour == hour-1
			}
			counters[current.stopHash] = append(earlier, current)
		}
	}
	increases = make(map[int64]float64, len(f.hours))
	for _, hours := range counters {
		findDailyResets(hours)
		decreaseCount := 0
		for index, increase := range computeCounterIncreases(hours, hasEndLabels) {
			if increases[hours[index].hour] += increase; hours[index].isDecrease() || hours[index].hasDecrease {
				decreaseCount++
			}
		}
		if decreaseCount >= minMisreadRows && 2*decreaseCount > len(hours) {
			err = errors.New("running total decreases in most hours, so the rows may be of several counters; keep those of one, or name the column that tells them apart with " + formatSetting("stop_column"))
		}
	}
	for _, hour := range f.hours {
		activeCount := 0
		for _, hours := range counters {
			if hours[0].hour <= hour && hour <= hours[len(hours)-1].hour+maxSilentHours {
				activeCount++
			}
		}
		if len(f.totals[hour].counters) < activeCount {
			increases[hour] = math.NaN()
		}
	}
	// The first reading is no damage.
	if len(f.hours) > 0 && math.IsNaN(increases[f.hours[0]]) {
		f.hours = f.hours[1:]
	}
	f.removeHours(causeUnknownIncrease, func(hour int64, _ *hourTotal) bool { return math.IsNaN(increases[hour]) })
	f.removeHours(causeCountOutOfRange, func(hour int64, _ *hourTotal) bool { return increases[hour] > maxCount })
	return increases, err
}

// findDailyResets compares each hour with the same time of the nearby days, because the time of the
// reset can change within a file. After a total of zero, a reset cannot show.
func findDailyResets(hours []counterHour) {
	var byHourOfDay [HoursPerDay][]*counterHour
	for index := range hours {
		byHourOfDay[hours[index].hourOfDay] = append(byHourOfDay[hours[index].hourOfDay], &hours[index])
	}
	for _, days := range byHourOfDay {
		for index, current := range days {
			nearbyDays, adjacentCount := days[max(0, index-resetWindowDays):min(len(days), index+resetWindowDays+1)], 0
			for _, day := range nearbyDays {
				if day.followsRows {
					adjacentCount++
				}
			}
			var positiveCount, decreaseCount, adjacentDecreaseCount int
			for _, day := range nearbyDays {
				// Unless this hour starts the service, a decrease after a gap may be the reset of an earlier hour.
				if !day.isAdjacent && adjacentCount > 0 {
					continue
				}
				if day.previousTotal > 0 {
					positiveCount++
				}
				if day.isDecrease() {
					if decreaseCount++; day.isAdjacent {
						adjacentDecreaseCount++
					}
				}
			}
			current.isDailyReset = decreaseCount >= 2 && 2*decreaseCount > positiveCount
			current.mayBeReset = current.isDailyReset || adjacentDecreaseCount > 0 && 4*adjacentDecreaseCount > positiveCount
		}
	}
}

// computeCounterIncreases returns NaN for an increase that is unknown.
func computeCounterIncreases(hours []counterHour, hasEndLabels bool) []float64 {
	increases := slices.Repeat([]float64{math.NaN()}, len(hours))
	// decreaseIndex is that of an irregular decrease since which the total has not changed, or -1.
	decreaseIndex := -1
	for index := range hours {
		current := &hours[index]
		isBesideDecrease := index > 0 && hours[index-1].isDecrease() || index+1 < len(hours) && hours[index+1].isDecrease()
		switch {
		case current.hasDecrease:
		case current.isDailyReset && (current.isDecrease() || current.previousTotal == 0):
			// A counter that shows zero at the end of the hour may have been reset just then. The first
			// reading may follow a day without a reset.
			isFirstKnown := index > 0 || hasUsualFirstTotal(hours)
			if isFirstKnown && (current.lastTotal > 0 || !hasEndLabels) {
				increases[index] = current.lastTotal
			}
		case current.isDecrease():
			// A total that returns to its earlier level had a wrong reading in between.
			if index > 1 && hours[index-1].previousTotal > 0 && current.lastTotal >= hours[index-1].previousTotal {
				increases[index-1] = math.NaN()
			}
		case decreaseIndex >= 0 && current.lastTotal >= hours[decreaseIndex].previousTotal:
			// The hours in between were empty, after a reset as well as during wrong readings, if it returns exactly.
			for ; decreaseIndex < index && current.lastTotal > hours[decreaseIndex].previousTotal; decreaseIndex++ {
				increases[decreaseIndex] = math.NaN()
			}
		case current.mayBeReset && current.previousTotal > 0 && !isBesideDecrease:
			// The reset was omitted, or the hour has more passengers than the day before.
		case current.isAdjacent:
			increases[index] = current.lastTotal - current.previousTotal
		}
		if current.isDecrease() && !current.isDailyReset {
			decreaseIndex = index
		} else if current.lastTotal != current.previousTotal {
			decreaseIndex = -1
		}
	}
	return increases
}

// hasUsualFirstTotal reports whether the first total is within twice the largest one after a later daily reset.
func hasUsualFirstTotal(hours []counterHour) bool {
	return hours[0].lastTotal == 0 || slices.ContainsFunc(hours, func(other counterHour) bool {
		return other.isDailyReset && other.isDecrease() && hours[0].lastTotal <= 2*other.lastTotal
	})
}
