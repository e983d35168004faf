package sensorfile

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// The checks of this file look at all rows, but their only effect is to refuse the file. None changes a count.

// checkFile returns the first error that refuses the file. hours holds the ascending hours of s that have rows.
func (r *reader) checkFile(s *stopRows, hours []int64, timeSeries *series.Series, report *Report) error {
	for _, check := range []func() error{
		func() error { return r.zones.headerErr },
		func() error { return r.checkTimes(s, hours) },
		r.checkConventions,
		func() error { return r.checkLines(s) },
		func() error { return r.checkFaults(s, hours, report) },
		func() error { return r.checkSeries(timeSeries) },
		func() error { return r.checkMeaning(len(hours)) },
	} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// checkTimes refuses a reading of the timestamps that scatters or folds a regular series.
func (r *reader) checkTimes(s *stopRows, hours []int64) error {
	const hoursOfTwelveHourClock, noonAndOne = 1<<13 - 2, 1<<12 | 1<<1
	var days []int64
	for _, hour := range hours {
		days = append(days, s.hours[hour].getLocalHour(hour)/hoursPerDay)
	}
	days = slices.Compact(days)
	getDayOfMonth := func(day int64) int { return time.Unix(day*secondsPerDay, 0).UTC().Day() }
	hasScatteredDays := len(days) > 1 && len(hours) > 2*len(days) &&
		!slices.ContainsFunc(days, func(day int64) bool { return getDayOfMonth(day) != getDayOfMonth(days[0]) })
	switch history := &r.history; {
	case len(r.zones.offsets) > maxStatedOffsets:
		return fmt.Errorf("timestamps have more than %d different offsets, which may be the ends of ranges "+
			"longer than an hour; write a row for each hour, as YYYY-MM-DD hh:mm", maxStatedOffsets)
	case r.conventions[midnightDate].choice == secondInterpretation && !history.isInOrder():
		return errors.New("00:00 may be at the start or at the end of its date, and the rows are not in order of " +
			"time; sort them, or write the end of a date as 24:00")
	case history.hasNumericDates && hasScatteredDays && r.DateOrder == "":
		return newMissingKeyError("date_order", "days are whole months or years apart, so day and month may be swapped")
	case len(hours) >= hoursPerDay && history.instantCount == 0 && history.writtenHours&^hoursOfTwelveHourClock == 0 &&
		history.writtenHours&noonAndOne == noonAndOne:
		return errors.New("every hour is from 1 to 12, as with a 12-hour clock without AM and PM; write times from " +
			"00:00 to 23:59")
	default:
		return nil
	}
}

// checkConventions refuses a file whose lines leave a spelling open, or mostly contradict the one that decided it.
func (r *reader) checkConventions() error {
	for _, check := range []struct {
		index      int
		key, cause string
	}{
		{dateOrder, "date_order", "date may be day/month or month/day"},
		{yearOrder, "date_order", "date may start or end with its year"},
		{decimalSeparator, "decimal_separator", "count has a separator that may mark decimals or thousands"},
		{timeOfDayColumn, "date_column", "time of day may be in the timestamp column or in the time column"},
		{midnightDate, "service_day_start", "00:00 may be at the start or at the end of its date"},
	} {
		if c := &r.conventions[check.index]; c.isUnreliable(r.longRowCount + r.shortRowCount) {
			return newMissingKeyError(check.key, "line %d: %s, and the other lines do not decide it", c.ambiguousLine,
				check.cause)
		}
	}
	return nil
}

// checkLines refuses a file that is mostly unreadable, or of which a large part has a form that the parser does not
// know. The remaining rows would be a biased sample, such as only the mornings.
func (r *reader) checkLines(s *stopRows) error {
	if r.otherStopCount > 0 && s.lineCount == s.skipped[causeMalformedLine].count {
		return fmt.Errorf("no row has the stop %q; check %s and %s", r.Stop, formatSetting("stop"),
			formatSetting("stop_column"))
	}
	if s.untimedLine > 0 && !s.order.isInOrder() {
		return csvtable.NewLineError(s.untimedLine, "line has no readable time, and the rows are not in order of "+
			"time, so any hour may lack its count; sort the rows, or correct or remove the line")
	}
	unreadableCount, mainCause := 0, noCause
	for reason := range causeUnsetClock {
		if unreadableCount += s.skipped[reason].count; s.skipped[reason].count > s.skipped[mainCause].count {
			mainCause = reason
		}
	}
	if 2*unreadableCount <= s.lineCount {
		formCauses := []cause{causeInvalidTimestamp, causeMixedTimeKinds, causeYearOutOfRange, causeMalformedLine}
		index := slices.IndexFunc(formCauses, func(reason cause) bool {
			count := s.skipped[reason].count
			return count >= minMisreadCount && float64(count) > maxMisreadFraction*float64(s.lineCount)
		})
		if index < 0 {
			return nil
		}
		mainCause, unreadableCount = formCauses[index], s.skipped[formCauses[index]].count
	}
	return csvtable.NewLineError(s.skipped[mainCause].firstLine, "%s (%d of %d rows are unusable)",
		mainCause, unreadableCount, s.lineCount)
}

// checkFaults refuses a file whose rows contradict the declaration in many hours, or in most of the last day.
func (r *reader) checkFaults(s *stopRows, hours []int64, report *Report) error {
	for fault := causeSeveralStops; fault <= causeUnknownAggregation; fault++ {
		hourCount, recentCount, firstLine := 0, 0, 0
		for index, hour := range slices.Backward(hours) {
			if s.hours[hour].faults&(1<<fault) != 0 || report.gapCauses[hour] == fault {
				if hourCount, firstLine = hourCount+1, s.hours[hour].firstLine; index >= len(hours)-hoursPerDay {
					recentCount++
				}
			}
		}
		isFrequent := hourCount >= minMisreadCount && float64(hourCount) > maxMisreadFraction*float64(len(hours))
		if !isFrequent && 2*recentCount < min(max(1, len(hours)), hoursPerDay) ||
			fault == causeRepeatedRow && r.RepeatedRow == repeatedRowGap {
			continue
		}
		if 2*r.history.coarseTimeCount > s.lineCount &&
			(fault == causeRepeatedRow || r.Interval != "" && fault == causeSeveralTimes) {
			return errors.New("serial days have too few decimals to tell the rows apart; save them with five " +
				"decimals, or as YYYY-MM-DD hh:mm")
		}
		// A name such as "count" suits a flow too, so it implies a mean only for declared rows.
		if fault == causeSeveralTimes && r.Aggregation+r.Interval == "" && r.aggregation != aggregationSum &&
			r.aggregation != aggregationIncrease {
			fault = causeUnknownAggregation
		}
		return &MissingKeyError{causes[fault].key,
			fmt.Sprintf("line %d: %s (%d of %d hours)%s", firstLine, fault, hourCount, len(hours), proposalHint)}
	}
	return nil
}

// checkSeries refuses totals of a day or of several hours, running totals, and instants whose local time is unknown.
func (r *reader) checkSeries(timeSeries *series.Series) error {
	var hoursOfDay uint32
	var distanceCounts [hoursPerDay + 1]int
	offsets, previousIndex, readingCount := map[int64]bool{}, 0, timeSeries.CountReadings()
	for index, count := range timeSeries.Counts {
		if !series.IsGap(count) {
			hoursOfDay |= 1 << (timeSeries.GetLocalHour(index) % hoursPerDay)
			offsets[timeSeries.Zone.GetOffset(timeSeries.StartHour+int64(index))] = true
			if distance := index - previousIndex; distance <= hoursPerDay {
				distanceCounts[distance]++
			}
			previousIndex = index
		}
	}
	distance := max(1, slices.Index(distanceCounts[:], slices.Max(distanceCounts[:])))
	hasDistantRows := distance > 1 && hoursPerDay%distance == 0 && readingCount >= hoursPerDay &&
		2*distanceCounts[distance] > readingCount &&
		float64(distanceCounts[1]) <= maxMisreadFraction*float64(readingCount)
	switch {
	// The local time of London or Lisbon alternates between the offsets 0 and +01:00.
	case r.location == nil && !r.hasLocalTimes() && offsets[0] && !offsets[secondsPerHour]:
		return newMissingKeyError("time_zone",
			"timestamps are in UTC, and the stop's time zone, such as America/Chicago or UTC, is not set")
	case r.Aggregation == "" && r.aggregation != aggregationIncrease && isRunningTotal(timeSeries, r.aggregation):
		return newMissingKeyError("aggregation",
			"%s decreases rarely or only once a day, as a running total does", r.table.ColumnNames[countColumn])
	case r.history.writtenHours == 1 && len(timeSeries.Counts) > 2 &&
		(hoursOfDay&(hoursOfDay-1) == 0 || r.MissingRow == missingRowZero):
		return newMissingKeyError("time_column",
			"no timestamp has a time of day, and the file needs a reading for each hour")
	case hasDistantRows && r.Aggregation+r.Interval == "" && r.aggregation == aggregationSum && r.kind == intervalRows:
		return newMissingKeyError("aggregation", "rows are %d hours apart, so each may count several hours", distance)
	default:
		return nil
	}
}

// checkMeaning refuses a file with signs of end labels, service days or subtotals that nothing declares.
func (r *reader) checkMeaning(hourCount int) error {
	const labelCause = "timestamps may mark the start or the end of each interval, because "
	history := &r.history
	switch {
	case r.ServiceDayStart == "" && r.hasNightOfServiceDate():
		return newMissingKeyError("service_day_start",
			"line %d: a time before 05:00 may be on its service date, as with the start 00:00, or on the next day",
			history.nightLine)
	case r.summaryLine > 0:
		return newMissingKeyError("exclude", "line %d: a row with a label such as All may be a subtotal", r.summaryLine)
	case r.label != "" || hourCount == 0:
		return nil
	case r.aggregation == aggregationIncrease:
		return newMissingKeyError("interval_label",
			labelCause+"a running total may include the interval after its timestamp")
	case r.kind == tripRows || r.serviceDayStartSeconds > 0:
		return nil
	case history.hasDayEnd && history.hasFirstHour && !history.hasDayStart && !history.hasServiceDayTime:
		return newMissingKeyError("interval_label",
			labelCause+"days end with a row for midnight, and none starts with one")
	}
	// A growing file of start labels also ends at midnight once a day.
	r.hasEndedDuringDay = r.hasEndedDuringDay || history.latestSeconds%secondsPerDay >= 60
	if !r.hasEndedDuringDay && hourCount >= hoursPerDay &&
		history.earliestSeconds%secondsPerDay/60*60 == r.intervalSeconds {
		return newMissingKeyError("interval_label",
			labelCause+"the rows run from one interval after midnight to midnight")
	}
	return nil
}

// hasNightOfServiceDate reports whether a row may belong to the day after its service date. A file that writes
// times past 24:00 has no such row. One with a row per hour has none either, unless its dates wrap, or its service
// pauses after midnight.
func (r *reader) hasNightOfServiceDate() bool {
	names, hours := r.table.ColumnNames, r.history.writtenHours
	firstEmptyHour := bits.TrailingZeros32(^hours)
	hasPause := firstEmptyHour > 0 && firstEmptyHour*secondsPerHour <= maxNightSeconds && hours>>firstEmptyHour != 0
	isHourly := r.Interval == "" && r.countExpectedRows() == 1
	return names[timestampColumn] == "" && slices.Contains(serviceDateNames, names[dateColumn]) &&
		r.history.nightLine > 0 && !r.history.hasServiceDayTime && (!isHourly || hasPause || r.history.hasWrappingDate)
}

// dailyHistogram holds a number of events for each hour of the day.
type dailyHistogram [hoursPerDay]int

// isConcentrated reports whether most events are at one time of day. That is two hours for a clock that ignores
// daylight saving time.
func (d *dailyHistogram) isConcentrated() bool {
	const minFraction = 0.8
	totalCount, maxPairCount := 0, 0
	for hour, count := range d {
		totalCount, maxPairCount = totalCount+count, max(maxPairCount, count+d[(hour+1)%hoursPerDay])
	}
	return totalCount > 0 && float64(maxPairCount) >= minFraction*float64(totalCount)
}

// isRunningTotal reports whether timeSeries, read with aggregation, rises as no daily profile does.
func isRunningTotal(timeSeries *series.Series, aggregation string) bool {
	// A total without a daily reset has minIncreasesPerDecrease. One with it has minIncreaseCount or minResetCount,
	// and minHoursPerReset above zero.
	const minIncreasesPerDecrease, minIncreaseCount, minResetCount, minHoursPerReset = 2 * hoursPerDay, 20, 3, 6
	var increases, decreases dailyHistogram
	var increaseCount, decreaseCount, positiveCount, equalSlopeCount int
	previous, previousSlope := series.Gap, series.Gap
	for index, count := range timeSeries.Counts {
		if series.IsGap(count) {
			continue
		}
		slope, hourOfDay := count-previous, timeSeries.GetLocalHour(index)%hoursPerDay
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
	if increaseCount >= minIncreasesPerDecrease*(decreaseCount+1) {
		return !isRamp || aggregation == aggregationSum
	}
	return !isRamp && (increaseCount >= minIncreaseCount || decreaseCount >= minResetCount) &&
		positiveCount >= minHoursPerReset*decreaseCount && decreases.isConcentrated() && !increases.isConcentrated()
}
