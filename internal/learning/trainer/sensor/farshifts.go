package sensor

import (
	"math"
	"slices"
)

// farShift is a move of rows by more than maxShiftHours, as after a correction of the sensor's date.
type farShift struct {
	// seconds is zero if there is none.
	seconds int64
	// factor is the ratio of the recorded counts to those of the rows.
	factor float64
}

// findFarShift returns the shift that some of entries fit as closely as their own rows would, if they refute every
// near one. A clock stays wrong until it is corrected, so the last entries have moved if any have. If their rows
// have moved into the future, the first entries show it.
func (a *alignment) findFarShift(entries []recordEntry) farShift {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry recordEntry) bool {
		start := a.getEntryStart(&entry)
		return entry.count <= -1 || start+secondsPerHour <= a.hours[0].middleSeconds || start > a.hours[len(a.hours)-1].middleSeconds
	})
	var samples [][]recordEntry
	for length := min(len(entries), HoursPerWeek); length >= minComparedHours; length /= 2 {
		samples = append(samples, entries[len(entries)-length:], entries[:length])
		if 3*length <= len(entries) { // Those at an end may span a change of the clock, or lack their rows.
			samples = append(samples, entries[len(entries)-2*length:][:length], entries[length:][:length])
		}
	}
	for _, sample := range samples {
		factor, _ := a.estimateFactor(sample)
		if shift := a.fitFarShift(sample, []float64{1, factor}); shift.seconds != 0 {
			return shift
		}
	}
	return farShift{}
}

// fitFarShift returns the result of findFarShift for one sample of consecutive entries.
func (a *alignment) fitFarShift(entries []recordEntry, factors []float64) (best farShift) {
	// maxMeanCost is over two standard deviations above the mean cost of a week of counts at their own hours.
	const maxMeanCost = 1.2
	lastStart := a.getEntryStart(&entries[len(entries)-1])
	getHourIndex := func(seconds int64) int { return int(math.Floor(float64(seconds-lastStart) / secondsPerHour)) }
	firstIndex, lastIndex := getHourIndex(a.hours[0].middleSeconds), getHourIndex(a.hours[len(a.hours)-1].middleSeconds)
	entryIndexes, entryLogs := make([]int, len(entries)), make([]float64, len(entries))
	for index := range entries {
		entryIndexes[index], entryLogs[index] = getHourIndex(a.getEntryStart(&entries[index]))-firstIndex, math.Log1p(float64(entries[index].count))
	}
	// A constant count, as of a dead sensor, fits any other such period.
	medianLog, nearCost := slices.Sorted(slices.Values(entryLogs))[len(entries)/2], 0.0
	for _, entryLog := range entryLogs {
		nearCost += computeLogCost(entryLog, medianLog, NoiseScale)
	}
	bestCost := maxMeanCost * float64(len(entries))
	for _, factor := range factors {
		hourLogs := slices.Repeat([]float64{math.NaN()}, lastIndex+1-firstIndex)
		for _, hour := range a.hours {
			hourLogs[getHourIndex(hour.middleSeconds)-firstIndex] = math.Log1p(factor * float64(a.series.Counts[hour.index]))
		}
		// computeCost stops at maxCost. An entry without a row costs missingCost.
		computeCost := func(shiftHours int, missingCost, maxCost float64) (cost float64) {
			for index := 0; index < len(entries) && cost < maxCost; index++ {
				if hourIndex := entryIndexes[index] + shiftHours; hourIndex >= 0 && hourIndex < len(hourLogs) && !math.IsNaN(hourLogs[hourIndex]) {
					cost += computeLogCost(entryLogs[index], hourLogs[hourIndex], NoiseScale)
				} else {
					cost += missingCost
				}
			}
			return cost
		}
		// Hours without rows refute nothing.
		nearCost = min(nearCost, computeCost(0, 1, nearCost))
		for shiftHours := min(firstIndex, -maxShiftHours); shiftHours <= max(lastIndex, maxShiftHours); shiftHours++ {
			if max(shiftHours, -shiftHours) <= maxShiftHours {
				nearCost = min(nearCost, computeCost(shiftHours, missingRowCost, nearCost))
			} else if maxCost := min(bestCost, nearCost-shiftChangeCost); maxCost > 0 {
				if cost := computeCost(shiftHours, missingRowCost, maxCost); cost < maxCost {
					bestCost, best = cost, farShift{int64(shiftHours) * secondsPerHour, factor}
				}
			}
		}
	}
	if bestCost > nearCost-shiftChangeCost {
		return farShift{}
	}
	return best
}

// withholdMovedHours withholds the open hours that may have the rows of an entry, at its own time or at farShift.
// The record keeps that decision, because a rotation of the file removes its evidence.
func (a *alignment) withholdMovedHours() {
	const marginSeconds = 2 * secondsPerHour // The shift varies by an hour across a change of the clock.
	isRecorded := map[int]bool{}
	for index := range a.entries {
		entry := &a.entries[index]
		for _, startSeconds := range []int64{a.getEntryStart(entry), a.getEntryStart(entry) + a.farShift.seconds} {
			for _, hour := range a.listHours(startSeconds-marginSeconds, startSeconds+secondsPerHour+marginSeconds) {
				if a.isOpen(&hour, entry) && !isRecorded[hour.index] {
					a.counts[hour.index], isRecorded[hour.index] = withheld, true
					a.newEntries = append(a.newEntries, recordEntry{a.rows[hour.index].hourIdentity, withheld, true})
				}
			}
		}
	}
}
