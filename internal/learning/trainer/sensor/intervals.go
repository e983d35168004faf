package sensor

import (
	"math"
	"math/bits"
	"slices"
)

// fixedIntervals holds the minutes between the rows of a regular file, in ascending order.
var fixedIntervals = [...]int{1, 2, 3, 4, 5, 6, 10, 12, 15, 20, 30}

// minJitterInterval is the shortest interval whose rows may be a minute early or late.
const minJitterInterval = 10

// delayedSteps holds the minutes by which the intervals with varying delays are divisible. shortDelayedSteps adds
// one that irregular rows could fit by chance.
var delayedSteps, shortDelayedSteps = []int{15, 12, 10}, []int{15, 12, 10, 5}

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

func findCommonInterval(spacings []rowSpacing) int {
	var sum rowSpacing
	for _, spacing := range spacings {
		sum.minutes |= spacing.minutes
		for distance, count := range spacing.distanceCounts {
			sum.distanceCounts[distance] += count
		}
	}
	return sum.findInterval()
}

// rowGrid describes the times of the rows of one hour.
type rowGrid struct {
	// minutes has a bit for each time with a row. Rows that are up to maxGridDelayMinutes late share one.
	minutes uint64
	// interval is the fixed interval in minutes, or 60.
	interval int
}

// rowGrids holds the rowGrid of each hour of an hourFilter.
type rowGrids map[int64]*rowGrid

func (g *rowGrid) countTimes() int {
	minutes := g.minutes
	if g.interval >= minJitterInterval {
		minutes &^= minutes << 1 // The doors of one interval may write in consecutive minutes.
	}
	return bits.OnesCount64(minutes)
}

func (g *rowGrid) countMissingIntervals() int { return max(0, 60/g.interval-g.countTimes()) }

// findEvenSpacing returns the distance between minutes, if they are evenly spaced in an hour, and otherwise zero.
func findEvenSpacing(minutes uint64) int {
	distance, minutes := 60/max(1, bits.OnesCount64(minutes)), minutes>>bits.TrailingZeros64(minutes)
	if minutes<<distance|1 != minutes|1<<60 {
		return 0
	}
	return distance
}

// findDelayWindow returns a step in minutes, and the minutes of an hour that hold nearly all rows of hours: the
// same up to maxGridDelayMinutes + 1 in each of one of steps. It returns zeros if there are none.
func (f *hourFilter) findDelayWindow(hours []int64, steps []int) (step int, window uint64) {
	const minFraction = 0.97
	var minuteCounts [60]int
	totalCount := 0
	for _, hour := range hours {
		for minutes := f.totals[hour].countedMinutes; minutes != 0; minutes &= minutes - 1 {
			minuteCounts[bits.TrailingZeros64(minutes)]++
			totalCount++
		}
	}
	for _, step := range steps {
		bestCount, maxDelay := 0, min(maxGridDelayMinutes, step-2)
		for firstMinute := range step - maxDelay {
			count, minutes := 0, uint64(0)
			for minute, minuteCount := range minuteCounts {
				if delay := minute%step - firstMinute; delay >= 0 && delay <= maxDelay {
					count, minutes = count+minuteCount, minutes|1<<minute
				}
			}
			if count > bestCount {
				bestCount, window = count, minutes
			}
		}
		if float64(bestCount) >= minFraction*float64(totalCount) {
			return step, window
		}
	}
	return 0, 0
}

// findGrids returns the times and the fixed interval of each of f.hours. The interval can change within a file.
// Rows may be up to maxGridDelayMinutes late in an interval that one of steps divides.
func (f *hourFilter) findGrids(steps []int) rowGrids {
	days := slices.Collect(slices.Chunk(f.hours, HoursPerDay))
	grids, spacings := make(rowGrids, len(f.hours)), make([]rowSpacing, len(days))
	getWindow := func(dayIndex int) (first, end int) {
		return max(0, dayIndex-intervalWindowDays), min(len(days), dayIndex+intervalWindowDays+1)
	}
	for dayIndex, hours := range days {
		first, end := getWindow(dayIndex)
		step, window := f.findDelayWindow(slices.Concat(days[first:end]...), steps)
		for _, hour := range hours {
			minutes := f.totals[hour].countedMinutes
			grids[hour] = &rowGrid{minutes: minutes &^ window}
			for late := minutes & window; late != 0; late &= late - 1 {
				grids[hour].minutes |= 1 << (bits.TrailingZeros64(late) / step * step)
			}
		}
	}
	var previousMinute int64
	for index, hour := range f.hours {
		spacing, minutes := &spacings[index/HoursPerDay], grids[hour].minutes
		for spacing.minutes |= minutes; minutes != 0; minutes &= minutes - 1 {
			minute := 60*hour + int64(bits.TrailingZeros64(minutes))
			if previousMinute/60 >= hour-1 {
				spacing.distanceCounts[minute-previousMinute]++
			}
			previousMinute = minute
		}
	}
	for dayIndex, hours := range days {
		first, end := getWindow(dayIndex)
		interval := findCommonInterval(spacings[first:end])
		// Around a change, two intervals can hide each other.
		for _, part := range [][]rowSpacing{spacings[dayIndex:end], spacings[first : dayIndex+1]} {
			if interval == 60 && len(part) > 1 {
				interval = findCommonInterval(part)
			}
		}
		for _, hour := range hours {
			grids[hour].interval = interval
		}
	}
	return grids
}

// applyHeadways lengthens the intervals where a timetable does: consecutive hours of the day have the
// same evenly spaced times on nearly all days of a kind.
func (f *hourFilter) applyHeadways(grids rowGrids) {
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
			localHour := Zone{}.AppendOffset(0, f.totals[hour].offsetSeconds).GetLocalHour(hour)
			return &slots[getDayKind(localHour)][(int(localHour%HoursPerDay)+HoursPerDay+step)%HoursPerDay]
		}
		for _, hour := range f.hours {
			current, minutes := findSlot(hour, 0), grids[hour].minutes
			if current.dayCount++; minutes&^current.minutes != 0 {
				current.minutes, current.fullCount = current.minutes|minutes, 0
			}
			if minutes == current.minutes {
				current.fullCount++
			}
		}
		getHeadway := func(s *slot) int {
			if s.dayCount < minDayCount || float64(s.fullCount) < minRegularFraction*float64(s.dayCount) {
				return 0
			}
			return findEvenSpacing(s.minutes)
		}
		for _, hour := range f.hours {
			if headway := getHeadway(findSlot(hour, 0)); headway > grids[hour].interval && (getHeadway(findSlot(hour, -1)) == headway || getHeadway(findSlot(hour, 1)) == headway) {
				grids[hour].interval = headway
			}
		}
	}
}

// applyIntervalChanges lengthens the intervals beside a change of the logger's interval. Most of many consecutive
// hours then have the same evenly spaced times, and the others have some of these.
func (f *hourFilter) applyIntervalChanges(grids rowGrids) {
	const minHourCount, maxDamagedRun = 12, 3
	for hours := f.hours; len(hours) > 0; {
		minutes, length, equalCount := grids[hours[0]].minutes, 0, 0
		for index := 0; index < min(len(hours), length+maxDamagedRun+1) && grids[hours[index]].minutes&^minutes == 0; index++ {
			if grids[hours[index]].minutes == minutes {
				length, equalCount = index+1, equalCount+1
			}
		}
		if interval := findEvenSpacing(minutes); equalCount >= minHourCount && f.hasUsualSums(grids, hours[:length], interval) {
			for _, hour := range hours[:length] {
				grids[hour].interval = max(grids[hour].interval, interval)
			}
		}
		hours = hours[length:]
	}
}

// hasUsualSums reports whether the sums of hours, whose rows are interval minutes apart, are nearer to those of
// complete hours on other days than to the share that lost rows would leave.
func (f *hourFilter) hasUsualSums(grids rowGrids, hours []int64, interval int) bool {
	shortInterval := interval
	for _, hour := range hours {
		shortInterval = min(shortInterval, grids[hour].interval)
	}
	var sum, otherSum float64
	for _, hour := range hours {
		for _, dayCount := range []int64{-7, 7, -1, 1, -2, 2, -3, 3} {
			other := hour + dayCount*HoursPerDay
			if grid := grids[other]; (other < hours[0] || other > hours[len(hours)-1]) && grid != nil && grid.countMissingIntervals() == 0 {
				sum, otherSum = sum+f.totals[hour].total, otherSum+f.totals[other].total
				break
			}
		}
	}
	return sum > otherSum*math.Sqrt(float64(shortInterval)/float64(max(1, interval)))
}
