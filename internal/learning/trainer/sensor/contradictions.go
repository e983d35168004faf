package sensor

import (
	"errors"
	"fmt"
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
	switch {
	case len(r.zones.offsets) > maxStatedOffsets:
		return fmt.Errorf("timestamps have more than %d different offsets, which may be the ends of ranges longer than an hour; write a row for each hour, as YYYY-MM-DD hh:mm", maxStatedOffsets)
	case r.hasNumericDates && filter.hasScatteredDays():
		return errors.New("days are whole months or years apart, so day, month and year may be in another order; write dates as YYYY-MM-DD")
	case len(filter.hours) < HoursPerDay || r.table.ColumnNames[tripColumn] != "":
		return nil
	case filter.hasScatteredHours():
		return errors.New("hourly timestamps fall both before and after the full hour, so some hours would get two rows and others none; round them to the hour")
	case filter.hasFoldedDays():
		return errors.New("every hour is from 1 to 12 and has conflicting rows, as with a 12-hour clock without AM and PM; write times from 00:00 to 23:59")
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

// hasScatteredHours reports whether all rows are near a full hour, and many on each side of it.
func (f *hourFilter) hasScatteredHours() bool {
	const earlyMinutes, lateMinutes = 1<<maxJitterMinutes - 1, (1<<maxJitterMinutes - 1) << (60 - maxJitterMinutes)
	countHours := func(required, allowed uint64) int {
		return f.countHours(func(total *hourTotal) bool { return total.minutes&required != 0 && total.minutes&^allowed == 0 })
	}
	earlyCount, lateCount := countHours(earlyMinutes, earlyMinutes), countHours(lateMinutes, lateMinutes)
	mergedCount := countHours(earlyMinutes, earlyMinutes|lateMinutes) - earlyCount
	return earlyCount > 0 && mergedCount > 0 && mergedCount < 2*(earlyCount+lateCount) &&
		float64(earlyCount+lateCount+mergedCount) >= minRegularFraction*float64(len(f.hours)) && float64(lateCount+mergedCount) > maxMisreadFraction*float64(len(f.hours))
}

// hasFoldedDays reports whether the afternoons appear to be written as mornings.
func (f *hourFilter) hasFoldedDays() bool {
	var hoursOfDay uint32
	for _, hour := range f.hours {
		hoursOfDay |= 1 << f.getHourOfDay(hour)
	}
	return hoursOfDay == 1<<13-2 && 4*f.countHours(func(total *hourTotal) bool { return total.hasConflict }) > len(f.hours)
}
