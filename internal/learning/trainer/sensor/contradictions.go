package sensor

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// checkSkippedShare refuses a file of which a large part has a form that the parser does not know.
// The remaining rows would be a biased sample, such as only the mornings.
func (r *rowReader) checkSkippedShare(skipped *skipCounts) error {
	for _, reason := range []cause{causeInvalidTimestamp, causeMixedTimeKinds, causeYearOutOfRange, causeMalformedLine} {
		if lines := skipped[reason]; lines.count >= minMisreadRows && float64(lines.count) > maxMisreadFraction*float64(r.rowCount) {
			return csvtable.NewLineError(lines.firstLine, "%s (%d of %d rows are unusable)", causeMessages[reason], lines.count, r.rowCount)
		}
	}
	return nil
}

// checkRegularity refuses a reading of the timestamps that scatters or folds a regular series.
func (r *rowReader) checkRegularity(filter *hourFilter) error {
	const hoursOfTwelveHourClock, noonAndOne = 1<<13 - 2, 1<<12 | 1<<1
	switch {
	case len(r.zones.offsets) > maxStatedOffsets:
		return fmt.Errorf("timestamps have more than %d different offsets, which may be the ends of ranges longer than an hour; write a row for each hour, as YYYY-MM-DD hh:mm", maxStatedOffsets)
	case r.hasNumericDates && filter.hasScatteredDays():
		return errors.New("days are whole months or years apart, so day, month and year may be in another order; write dates as YYYY-MM-DD")
	case 2*r.coarseTimeCount > r.rowCount && filter.isFrequent(filter.countHours(func(total *hourTotal) bool { return total.repeats.hasDifferentAdjacent })):
		return errors.New("serial days have too few decimals to tell the rows apart; save them with five decimals, or as YYYY-MM-DD hh:mm")
	case len(filter.hours) >= HoursPerDay && r.instantCount == 0 && r.label.writtenHours&^hoursOfTwelveHourClock == 0 && r.label.writtenHours&noonAndOne == noonAndOne:
		return errors.New("every hour is from 1 to 12, as with a 12-hour clock without AM and PM; write times from 00:00 to 23:59")
	case len(filter.hours) < HoursPerDay || r.hasTrips():
		return nil
	case filter.hasScatteredHours():
		return errors.New("hourly timestamps fall both before and after the full hour, so some hours would get two rows and others none; round them to the hour")
	default:
		return nil
	}
}

// hasScatteredDays reports whether several days have readings, all on the same day of their month.
func (f *hourFilter) hasScatteredDays() bool {
	var days []time.Time
	for _, hour := range f.hours {
		days = append(days, time.Unix(hour*secondsPerHour+int64(f.totals[hour].offsetSeconds), 0).UTC().Truncate(HoursPerDay*time.Hour))
	}
	days = slices.Compact(days)
	return len(days) > 1 && len(f.hours) > 2*len(days) && !slices.ContainsFunc(days, func(day time.Time) bool { return day.Day() != days[0].Day() })
}

// The minutes that are shortly after and shortly before a full hour.
const firstMinutes, lastMinutes uint64 = 1<<maxJitterMinutes - 1, (1<<maxJitterMinutes - 1) << (60 - maxJitterMinutes)

// findScatteredMinutes returns the minutes on the rarer side of the full hour, if the file has about
// one time an hour and that is near a full hour. hourCount is the number of hours with such a minute.
func (f *hourFilter) findScatteredMinutes() (minutes uint64, hourCount int) {
	countHours := func(required, allowed uint64) int {
		return f.countHours(func(total *hourTotal) bool {
			return total.countedMinutes&required != 0 && total.countedMinutes&^allowed == 0
		})
	}
	firstCount, lastCount := countHours(firstMinutes, firstMinutes), countHours(lastMinutes, lastMinutes)
	mergedCount := countHours(firstMinutes, firstMinutes|lastMinutes) - firstCount
	switch {
	case mergedCount == 0 || mergedCount >= 2*(firstCount+lastCount) || float64(firstCount+lastCount+mergedCount) < minRegularFraction*float64(len(f.hours)):
		return 0, 0
	case firstCount >= lastCount:
		return lastMinutes, lastCount + mergedCount
	default:
		return firstMinutes, firstCount + mergedCount
	}
}

// hasScatteredHours reports whether all rows are near a full hour, and many on each side of it.
func (f *hourFilter) hasScatteredHours() bool {
	_, hourCount := f.findScatteredMinutes()
	return float64(hourCount) > maxMisreadFraction*float64(len(f.hours))
}

// removeScatteredHours removes the hours that may have the row of a neighbor, if they are too few to refuse the file.
func (r *rowReader) removeScatteredHours(f *hourFilter) {
	if len(f.hours) >= HoursPerDay && !r.hasTrips() {
		minutes, _ := f.findScatteredMinutes()
		f.removeHours(causeScatteredTime, func(_ int64, total *hourTotal) bool { return total.countedMinutes&minutes != 0 })
	}
}

// removeMergedHours removes an hour that the clock repeats, if it may have the rows of both occurrences.
func (r *rowReader) removeMergedHours(f *hourFilter) {
	f.removeHours(causeMergedHours, func(hour int64, total *hourTotal) bool {
		// The end of the first occurrence has one of two labels, an hour apart, and not both.
		if other := total.otherWritten; total.isAtRepeatedTime && other != nil &&
			max(total.written.lastSeconds, other.lastSeconds)-min(total.written.firstSeconds, other.firstSeconds) >= secondsPerHour-maxEndDelaySeconds {
			return true
		}
		if total.written.occurrences == bothOccurrences || total.written.notation != 0 || total.rowCount < 2 {
			return false
		}
		// The other occurrence is the next hour or the previous one, and the hour after it has other rows.
		step := int64(1)
		if getOffset(r.resolver.location, (hour-1)*secondsPerHour) > total.offsetSeconds {
			step = -1
		}
		other, neighbor := f.totals[hour+step], f.totals[hour+2*step]
		return other == nil && neighbor != nil && total.rowCount > neighbor.rowCount
	})
}

// retryDetector compares the rows of the two occurrences of a local time that the clock repeats.
type retryDetector struct {
	rowHashes map[uint64]bool
	// endHash is that of the last row of the earlier occurrence, while the later one has only copies.
	latestHash, endHash uint64
}

// addRow reports whether the row with rowHash completes a copy of the last rows of the earlier occurrence.
func (d *retryDetector) addRow(rowHash uint64, startsHour bool) (isRetry bool) {
	if startsHour {
		d.endHash = d.latestHash
	}
	if !d.rowHashes[rowHash] {
		d.endHash = 0
	}
	if d.rowHashes == nil || len(d.rowHashes) >= duplicateWindowRows {
		d.rowHashes = map[uint64]bool{}
	}
	d.rowHashes[rowHash], d.latestHash = true, rowHash
	return rowHash == d.endHash
}

// removeMisorderedHours removes the hours that only the row order tells apart, if the file has no order, if they
// have other numbers of rows than all hours around them, or if one starts with a copy of the last rows of the other,
// among irregular times. A retried or a lost row has then moved the others.
func (f *hourFilter) removeMisorderedHours() {
	const radius = 3
	isSorted := f.isSorted()
	f.removeHours(causeMergedHours, func(hour int64, total *hourTotal) bool {
		if !total.isAtRepeatedTime {
			return false
		}
		repeatedCounts, otherCounts, otherHourCount := map[int]bool{}, map[int]bool{}, 0
		hasCopy, hasEqualTimes := false, true
		for distance := int64(-radius); distance <= radius; distance++ {
			other := f.totals[hour+distance]
			if other == nil {
				continue
			} else if other.isAtRepeatedTime {
				repeatedCounts[other.rowCount], hasCopy = true, hasCopy || other.mayBeRetry
			} else {
				otherCounts[other.rowCount], otherHourCount = true, otherHourCount+1
			}
			hasEqualTimes = hasEqualTimes && (other.minutes == total.minutes || max(distance, -distance) > 1 && other.minutes&^total.minutes == 0)
		}
		if otherHourCount >= radius && len(otherCounts) == 1 && !maps.Equal(repeatedCounts, otherCounts) {
			return true
		}
		isRegular := hasEqualTimes || len(otherCounts) == 1 && total.rowCount > 1
		return !isSorted || hasCopy && !isRegular
	})
}

// findRowDistance returns the hours between most consecutive readings, if each has one time and hardly
// any two are adjacent, and otherwise 1.
func (d *hourlyData) findRowDistance() int64 {
	var distanceCounts [HoursPerDay + 1]int
	for index := 1; index < len(d.hours); index++ {
		if distance := d.hours[index] - d.hours[index-1]; distance <= HoursPerDay && bits.OnesCount64(d.totals[d.hours[index]].minutes) == 1 {
			distanceCounts[distance]++
		}
	}
	distance := slices.Index(distanceCounts[:], slices.Max(distanceCounts[:]))
	if len(d.hours) < HoursPerDay || 2*distanceCounts[distance] <= len(d.hours) || HoursPerDay%distance != 0 || float64(distanceCounts[1]) > maxMisreadFraction*float64(len(d.hours)) {
		return 1
	}
	return int64(distance)
}
