package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"math"
	"slices"
)

// farShift is a move of rows that the near states of an alignment cannot show: by more than maxShiftHours, as after a
// correction of the sensor's date, or by hours and minutes.
type farShift struct {
	// seconds holds the whole hours, and is zero if there is no such move.
	seconds int64
	// factor is the ratio of the recorded counts to those of the rows.
	factor float64
	// isFractional tells that each hour now has rows of two entries.
	isFractional bool
}

// maxMeanCost is over two standard deviations above the mean cost of a week of counts at their own hours.
const maxMeanCost = 1.2

// findFarShift returns the shift that some of entries fit as closely as their own rows would, if they refute every near one.
func (a *alignment) findFarShift(entries []recordEntry) farShift {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry recordEntry) bool {
		start := a.getEntryStart(&entry)
		return entry.count <= -1 || start+secondsPerHour <= a.hours[0].middleSeconds || start > a.hours[len(a.hours)-1].middleSeconds
	})
	// The last rows have moved unless the clock was right again. If they are now in the future, the first ones show it.
	samples := listSamples(entries)
	if misfits := a.findWorstRun(entries); 2*len(misfits) < len(entries) {
		samples = append(samples, listSamples(misfits)...)
	}
	for _, sample := range samples {
		if shift := a.newShiftSearch(sample).findWholeShift(); shift.seconds != 0 && !a.isTargetExplained(entries, sample, shift) {
			return shift
		}
	}
	// Such a shift withholds all hours, so it needs a long sample that refutes its own hours throughout.
	sample := entries[max(0, len(entries)-2*HoursPerWeek):]
	if len(sample) >= HoursPerWeek/2 && 4*len(a.findWorstRun(sample)) >= 3*len(sample) {
		if shift := a.newShiftSearch(sample).findFractionalShift(); shift.seconds != 0 && !a.isTargetExplained(entries, sample, shift) {
			return shift
		}
	}
	return farShift{}
}

// isTargetExplained reports whether the hours to which shift moves sample fit their own entries. The counts of sample
// were then corrected, at a stop whose days are alike.
func (a *alignment) isTargetExplained(entries, sample []recordEntry, shift farShift) bool {
	isTarget := map[int64]bool{}
	for index := range sample {
		isTarget[a.getEntryStart(&sample[index])+shift.seconds] = true
	}
	targets := slices.DeleteFunc(slices.Clone(entries), func(entry recordEntry) bool { return !isTarget[a.getEntryStart(&entry)] })
	if 2*len(targets) < len(sample) {
		return false
	}
	search, maxCost := a.newShiftSearch(targets), maxMeanCost*float64(len(targets))
	return search.computeCost(search.computeHourLogs(1, 0), 0, maxEntryCost, maxCost) < maxCost
}

// listSamples returns runs of up to a week at both ends of entries.
func listSamples(entries []recordEntry) (samples [][]recordEntry) {
	for length := min(len(entries), HoursPerWeek); length >= minComparedHours; length /= 2 {
		samples = append(samples, entries[len(entries)-length:], entries[:length])
		if 3*length <= len(entries) { // Those at an end may span a change of the clock, or lack their rows.
			samples = append(samples, entries[len(entries)-2*length:][:length], entries[length:][:length])
		}
	}
	return samples
}

// findWorstRun returns the consecutive entries that refute their own hours most clearly, or none.
func (a *alignment) findWorstRun(entries []recordEntry) (worst []recordEntry) {
	firstIndex, excess, maxExcess := 0, 0.0, float64(minExclusionCost)
	for index := range entries {
		if hour := a.findHour(&entries[index], unexplainedState); hour != nil {
			excess += computeLogCost(math.Log1p(float64(entries[index].count)), math.Log1p(float64(a.series.Counts[hour.index])), privacy.NoiseScale) - unexplainedCost
		}
		if excess < 0 {
			firstIndex, excess = index+1, 0
		} else if excess > maxExcess {
			worst, maxExcess = entries[firstIndex:index+1], excess
		}
	}
	return worst
}

// shiftSearch compares a sample of entries with the hours at any shift.
type shiftSearch struct {
	// hourCounts holds NaN for an hour without a row. entryIndexes holds the index in it of each entry's own hour.
	hourCounts, entryLogs []float64
	entryIndexes          []int
	factors               []float64
	// constantCost is that of one count for all entries. Those of a dead sensor fit any other such period.
	constantCost float64
}

func (a *alignment) newShiftSearch(entries []recordEntry) *shiftSearch {
	lastStart := a.getEntryStart(&entries[len(entries)-1])
	getHourIndex := func(seconds int64) int { return int(math.Floor(float64(seconds-lastStart) / secondsPerHour)) }
	firstIndex := getHourIndex(a.hours[0].middleSeconds)
	factor, _ := a.estimateFactor(entries)
	s := &shiftSearch{factors: []float64{1, factor}, hourCounts: slices.Repeat([]float64{math.NaN()}, getHourIndex(a.hours[len(a.hours)-1].middleSeconds)+1-firstIndex)}
	for _, hour := range a.hours {
		s.hourCounts[getHourIndex(hour.middleSeconds)-firstIndex] = float64(a.series.Counts[hour.index])
	}
	for index := range entries {
		s.entryIndexes, s.entryLogs = append(s.entryIndexes, getHourIndex(a.getEntryStart(&entries[index]))-firstIndex), append(s.entryLogs, math.Log1p(float64(entries[index].count)))
	}
	medianLog := slices.Sorted(slices.Values(s.entryLogs))[len(entries)/2]
	for _, entryLog := range s.entryLogs {
		s.constantCost += computeLogCost(entryLog, medianLog, privacy.NoiseScale)
	}
	return s
}

// computeHourLogs returns the expected logarithm of an entry that has fraction of its rows in the next hour.
func (s *shiftSearch) computeHourLogs(factor, fraction float64) []float64 {
	hourLogs := make([]float64, len(s.hourCounts))
	for index, count := range s.hourCounts {
		if next := s.hourCounts[min(index+1, len(hourLogs)-1)]; !math.IsNaN(next) {
			count += fraction * (next - count)
		}
		hourLogs[index] = math.Log1p(factor * count)
	}
	return hourLogs
}

// computeCost stops at maxCost. An entry without a row costs missingCost.
func (s *shiftSearch) computeCost(hourLogs []float64, shiftHours int, missingCost, maxCost float64) (cost float64) {
	for index := 0; index < len(s.entryLogs) && cost < maxCost; index++ {
		if hourIndex := s.entryIndexes[index] + shiftHours; hourIndex >= 0 && hourIndex < len(hourLogs) && !math.IsNaN(hourLogs[hourIndex]) {
			cost += computeLogCost(s.entryLogs[index], hourLogs[hourIndex], privacy.NoiseScale)
		} else {
			cost += missingCost
		}
	}
	return cost
}

// findWholeShift returns a shift of over maxShiftHours. An entry without a row at its own time refutes nothing.
func (s *shiftSearch) findWholeShift() (best farShift) {
	nearCost, bestCost, lastIndex := s.constantCost, maxMeanCost*float64(len(s.entryLogs)), s.entryIndexes[len(s.entryIndexes)-1]
	for _, factor := range s.factors {
		hourLogs := s.computeHourLogs(factor, 0)
		nearCost = min(nearCost, s.computeCost(hourLogs, 0, 1, nearCost))
		for shiftHours := min(-lastIndex, -maxShiftHours); shiftHours <= max(len(hourLogs)-lastIndex, maxShiftHours); shiftHours++ {
			if max(shiftHours, -shiftHours) <= maxShiftHours {
				nearCost = min(nearCost, s.computeCost(hourLogs, shiftHours, missingRowCost, nearCost))
			} else if maxCost := min(bestCost, nearCost-shiftChangeCost); maxCost > 0 {
				if cost := s.computeCost(hourLogs, shiftHours, missingRowCost, maxCost); cost < maxCost {
					bestCost, best = cost, farShift{seconds: int64(shiftHours) * secondsPerHour, factor: factor}
				}
			}
		}
	}
	if bestCost > nearCost-shiftChangeCost {
		return farShift{}
	}
	return best
}

// findFractionalShift returns a shift of an hour or more that is no whole number of hours. It needs no close fit,
// because the hours do not tell how their rows divide, but a much closer one than a constant or their own hours.
func (s *shiftSearch) findFractionalShift() (best farShift) {
	const maxCostRatio, maxSearchedHours = 0.85, 2 * HoursPerWeek
	rivalCost, wholeCost, bestCost := s.constantCost, math.Inf(1), math.Inf(1)
	for _, fraction := range []float64{0, 0.25, 0.5, 0.75} {
		for _, factor := range s.factors {
			hourLogs := s.computeHourLogs(factor, fraction)
			for shiftHours := -maxSearchedHours; shiftHours <= maxSearchedHours; shiftHours++ {
				switch isOwn := shiftHours == 0 || shiftHours == -1 && fraction > 0; {
				case isOwn:
					rivalCost = min(rivalCost, s.computeCost(hourLogs, shiftHours, 1, rivalCost))
				case fraction == 0 && max(shiftHours, -shiftHours) <= maxShiftHours:
					wholeCost = min(wholeCost, s.computeCost(hourLogs, shiftHours, missingRowCost, wholeCost))
				case fraction > 0:
					maxCost := min(bestCost, maxCostRatio*rivalCost)
					if cost := s.computeCost(hourLogs, shiftHours, 2*missingRowCost, maxCost); cost < maxCost {
						bestCost, best = cost, farShift{int64(shiftHours) * secondsPerHour, factor, true}
					}
				}
			}
		}
	}
	// The near states of the alignment handle a whole shift that fits.
	if bestCost > min(maxCostRatio*rivalCost, rivalCost-shiftChangeCost, wholeCost) || wholeCost <= maxMeanCost*float64(len(s.entryLogs)) {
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
