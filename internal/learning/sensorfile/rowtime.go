package sensorfile

import (
	"cmp"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

const (
	// unsetClockYear is the year that a board without a clock battery reports after booting.
	unsetClockYear = 1970
	// maxNightSeconds is the time of day before which a row of a service date may belong to the next day.
	maxNightSeconds = 5 * secondsPerHour
)

// timeHistory holds what the earlier rows leave for the conventions of timestamps and for checkTimes.
type timeHistory struct {
	// previousSeconds is the written time of the previous row, and the next two the extremes of all rows on the
	// stop's clock.
	previousSeconds, earliestSeconds, latestSeconds int64
	// previousShortDate is the latest date with three fields of two digits.
	previousShortDate string
	// previousTimeText is the time field of the latest row whose timestamp field is only a date.
	previousTimeText string
	// rowOrder covers the rows with end labels.
	rowOrder
	// timeTextLength is the total length of the time fields of the latest row with a readable time.
	timeTextLength int
	// earlyHourCount counts the changes of the time to one in the last seconds of an hour.
	earlyHourCount int
	// midHourCount counts the hourly rows that are near no full hour.
	midHourCount int
	// bareDay and midnightDay are the latest days with a row that has no time of day, and with one of 00:00.
	bareDay, midnightDay int64
	// writtenHours has a bit for each hour of the day in a timestamp.
	writtenHours uint32
	// The times of day that occur: 00:00 at the start of a date, midnight at its end, a time after 00:00 up to
	// 01:00, and one after 24:00.
	hasDayStart, hasDayEnd, hasFirstHour, hasServiceDayTime bool
	// hasNumericDates tells that a date starts with a number of one or two digits.
	hasNumericDates bool
	// hasWrappingDate tells that the rows of a date pass from its evening to its first hours.
	hasWrappingDate bool
	// nightLine is the first line with a time before maxNightSeconds, or zero.
	nightLine                                     int
	coarseTimeCount, instantCount, localTimeCount int
}

// parseRowTime returns the time that row states.
func (r *reader) parseRowTime(row *csvtable.Row) (timestamp, cause) {
	parsed := r.parseTimeFields(row)
	written := parsed.value
	mayBeDate := [2]parsedValue[bool]{{true, true}, {false, written.mayBeDateAndHour}}
	switch year := time.Unix(written.localSeconds, 0).UTC().Year(); {
	case !parsed.isValid:
		return written, causeInvalidTimestamp
	case year == unsetClockYear || year == unsetClockYear-1:
		return written, causeUnsetClock
	case year < minYear || year > maxYear:
		return written, causeYearOutOfRange
	case written.isUnixTime && !selectParsedValue(&r.conventions[unixTimeOrDate], row.Line, mayBeDate).value:
		return written, causeInvalidTimestamp
	}
	// A fraction of a day is rounded to the minute, but a trip has seconds, and an interval a known start.
	if r.kind == tripRows && written.roundedSeconds != 0 {
		written.localSeconds, written.hasTimeOfDay = written.localSeconds+int64(written.roundedSeconds), true
	}
	nearest := (written.localSeconds + r.intervalSeconds/2) / r.intervalSeconds * r.intervalSeconds
	if r.Interval != "" &&
		max(nearest-written.localSeconds, written.localSeconds-nearest) <= int64(written.maxErrorSeconds) {
		written.localSeconds = nearest
	}
	return written, noCause
}

// parseTimeFields applies the conventions of the file to the date and time fields of row.
func (r *reader) parseTimeFields(row *csvtable.Row) parsedValue[timestamp] {
	var fields [3]string
	for index, column := range [3]int{timestampColumn, dateColumn, timeColumn} {
		fields[index] = r.applyYearOrder(row.Line, normalizeField(row.Fields[column]))
	}
	if !r.usesTimeColumn(row.Line, fields[0], fields[2]) {
		fields[2] = ""
	}
	parseFields := func() [2]parsedValue[timestamp] {
		return r.parser.parseFields(fields[0], fields[1], fields[2], r.table.ColumnNames[timeColumn] != "")
	}
	dates := parseFields()
	isValid, isInstant := dates[0].isValid || dates[1].isValid, dates[0].value.isInstant || dates[1].value.isInstant
	// The search for a range would take most of the time of a large file with offsets.
	votes := &r.conventions[rangeOrOffset].votes
	hasOffsets := votes[0] == 0 && votes[1] >= minMisreadCount
	if isValid && isInstant && hasOffsets || isValid && !isInstant && !strings.ContainsAny(fields[2], "-–—o") {
		return selectParsedValue(&r.conventions[dateOrder], row.Line, dates)
	}
	// The end of a range, as in 07:00-08:00, looks like an offset.
	var isRange bool
	for index, field := range fields {
		if withStart, hasRange := r.parser.cutTimeRange(field); hasRange {
			fields[index], isRange = withStart, true
		}
	}
	meanings := [2]parsedValue[bool]{{true, isRange}, {false, isValid && isInstant}}
	meaning := selectParsedValue(&r.conventions[rangeOrOffset], row.Line, meanings)
	switch {
	case isValid && !isInstant && !isRange:
	case !meaning.isValid:
		return parsedValue[timestamp]{}
	case meaning.value:
		dates = parseFields()
	}
	written := selectParsedValue(&r.conventions[dateOrder], row.Line, dates)
	written.value.isRangeStart = isRange && meaning.value
	return written
}

// applyYearOrder adds the century to text if it starts with a date such as 26/03/14 in a file that
// writes the year first. Between consecutive dates, the field that stays is the year.
func (r *reader) applyYearOrder(line int, text string) string {
	const dateLength, separators = len("26/03/14"), "/-."
	isSeparator := func(index int) bool { return index < len(text) && strings.IndexByte(separators, text[index]) >= 0 }
	if (isSeparator(1) || isSeparator(2)) && (isSeparator(3) || isSeparator(4) || isSeparator(5)) {
		r.history.hasNumericDates = true
	}
	if len(text) < dateLength || !isSeparator(2) || text[5] != text[2] ||
		len(text) > dateLength && !strings.Contains(" t,_", text[dateLength:dateLength+1]) {
		return text
	}
	order := &r.conventions[yearOrder]
	if date, previous := text[:dateLength], r.history.previousShortDate; date != previous {
		r.history.previousShortDate = strings.Clone(date)
		if strings.HasSuffix(previous, date[6:]) {
			order.addVote(firstInterpretation)
		} else if strings.HasPrefix(previous, date[:6]) {
			order.addVote(secondInterpretation)
		}
	}
	if order.useChoice(line) == secondInterpretation {
		return "20" + text
	}
	return text
}

// usesTimeColumn reports whether the time field of a line applies. Beside timestamps that omit only 00:00, it does not.
func (r *reader) usesTimeColumn(line int, timestampText, timeText string) bool {
	if timestampText == "" || r.table.ColumnNames[timeColumn] == "" {
		return true
	}
	// The choice also selects the header that states the label and the zone, so each such line depends on it.
	column, dates := &r.conventions[timeOfDayColumn], r.parser.parseText(timestampText)
	column.useChoice(line)
	if dates[0].value.hasTimeOfDay || dates[1].value.hasTimeOfDay {
		column.addVote(firstInterpretation)
	} else if previous := r.history.previousTimeText; (dates[0].isValid || dates[1].isValid) &&
		timeText != previous && r.parser.parseTimeField(timeText).isValid {
		if r.history.previousTimeText = strings.Clone(timeText); previous != "" {
			column.addVote(secondInterpretation)
		}
	}
	return column.choice == secondInterpretation
}

// getTimeHeader returns the fields of a header or a row of units that describe the time of day.
func (r *reader) getTimeHeader(getField func(column int) string) (zoneText, labelText string) {
	timestampText, dateText, timeText := getField(timestampColumn), getField(dateColumn), getField(timeColumn)
	switch {
	case timestampText == "":
		return dateText + " " + timeText, cmp.Or(timeText, dateText)
	case r.conventions[timeOfDayColumn].choice == secondInterpretation:
		return timestampText + " " + timeText, timestampText + " " + timeText
	default:
		return timestampText, timestampText
	}
}

// isDayTotal reports whether a row without a time of day stands for its day. It stands for 00:00, as some programs
// write that, unless a day has both.
func (r *reader) isDayTotal(line int, written *timestamp) bool {
	history, bare, day := &r.history, &r.conventions[bareDate], written.localSeconds/secondsPerDay
	if !written.hasTimeOfDay {
		history.bareDay = day
	} else if written.localSeconds%secondsPerDay == 0 && !written.isAfterMidnight {
		history.midnightDay = day
	}
	if history.bareDay == day && history.midnightDay == day {
		bare.addVote(secondInterpretation)
	}
	return !written.hasTimeOfDay && bare.useChoice(line) == secondInterpretation
}

// chooseShift returns the seconds from written to a time inside the interval that its row counts. isCertain is false
// for an hourly row that may belong to either side of a full hour.
func (r *reader) chooseShift(line int, written *timestamp) (shift int64, isCertain bool) {
	hasEndLabel, interval := r.label == labelEnd, r.intervalSeconds
	switch {
	case written.isRangeStart || r.kind == tripRows && !hasEndLabel:
		return 0, true
	case r.kind != intervalRows && hasEndLabel:
		return -maxEndDelaySeconds, true
	case r.Interval != "" && hasEndLabel:
		return -max(1, interval/6, min(maxLongEndDelaySeconds, interval*9/10)), true
	case r.Interval != "":
		return interval / 6, true
	case hasEndLabel:
		shift = -maxLongEndDelaySeconds
	}
	side := &r.conventions[hourSide]
	switch second := (written.localSeconds + shift) % secondsPerHour; {
	case second >= secondsPerHour-maxJitterSeconds && !hasEndLabel:
		// Spreadsheets save 07:00 as 06:59:59.995, and some exports label each hour with its last second.
		if written.localSeconds != r.history.previousSeconds {
			if r.history.earlyHourCount++; r.history.earlyHourCount == minMisreadCount {
				side.addVote(secondInterpretation)
			}
		}
		if side.useChoice(line) == firstInterpretation {
			return maxJitterSeconds, true
		}
		isCertain = side.isDecided
	case second < nearHourSeconds:
		side.addVote(firstInterpretation)
		isCertain = side.choice == firstInterpretation
	case second >= secondsPerHour-nearHourSeconds:
		side.addVote(secondInterpretation)
		isCertain = side.choice == secondInterpretation
	default:
		r.history.midHourCount++
		isCertain = true
	}
	// Where the rows above are at any minute of their hours, neither side of the full hour is special.
	isSpread := float64(r.history.midHourCount) > maxMisreadFraction*float64(r.longRowCount+r.shortRowCount)
	return shift, isCertain || isSpread || r.kind == sampleRows
}

// applyDayStart moves written to the next day if it is in the night after its date, and records its time of day.
func (r *reader) applyDayStart(line int, written *timestamp, shift int64) {
	history, seconds := &r.history, written.localSeconds
	second, previous := seconds%secondsPerDay, history.previousSeconds
	history.previousSeconds, history.writtenHours = seconds, history.writtenHours|1<<(second/secondsPerHour)
	endsDate := (previous-seconds)/secondsPerHour == hoursPerDay-1
	switch {
	case written.isAfterMidnight && second > 0:
		history.hasServiceDayTime = true
	case second == 0 && (written.isAfterMidnight || endsDate && !history.hasDayStart):
		history.hasDayEnd = true
	case second == 0:
		history.hasDayStart = true
	case second <= secondsPerHour:
		history.hasFirstHour = true
	}
	if written.isAfterMidnight {
		history.previousSeconds = 0 // Its date is no evidence of midnightDate.
		return
	} else if second < maxNightSeconds {
		history.nightLine = cmp.Or(history.nightLine, line)
	}
	// A file that starts with its newest row passes from 00:00 to 23:00.
	if previous/secondsPerDay == seconds/secondsPerDay &&
		(second < maxNightSeconds && previous-seconds > secondsPerDay/2 ||
			seconds-previous >= secondsPerDay-secondsPerHour) {
		history.hasWrappingDate = true
	}
	if r.serviceDayStartSeconds > 0 {
		if second+shift < r.serviceDayStartSeconds {
			written.localSeconds += secondsPerDay
		}
	} else if shift < 0 && r.isAtEndOfDate(line, seconds, previous, -shift) {
		written.localSeconds += secondsPerDay
	}
}

// isAtEndOfDate reports whether the end label at seconds is a midnight, up to maxDelay late, that has the date of the
// day that it ends. The row beside a midnight decides that, by being near the start or near the end of its date.
// It shows nothing if the rows above are not in order of time.
func (r *reader) isAtEndOfDate(line int, seconds, previous, maxDelay int64) bool {
	date, isMidnight := &r.conventions[midnightDate], seconds%secondsPerDay < maxDelay
	midnight, neighbor := seconds, previous
	if !isMidnight {
		midnight, neighbor = previous, seconds
	}
	if previous != 0 && midnight%secondsPerDay >= maxDelay {
		r.history.countStep(seconds-previous, secondsPerHour+maxDelay)
	} else if previous != 0 && neighbor%secondsPerDay >= maxDelay && r.history.isInOrder() {
		switch distance := neighbor - midnight; {
		case max(distance, -distance) <= secondsPerHour+maxDelay:
			date.addVote(firstInterpretation)
		case max(distance-secondsPerDay, secondsPerDay-distance) <= secondsPerHour+maxDelay:
			date.addVote(secondInterpretation)
		}
	}
	return isMidnight && date.useChoice(line) == secondInterpretation
}

// rowOrder counts the changes of the time between consecutive rows, and those of over an hour forward and backward.
type rowOrder struct {
	stepCount  int
	jumpCounts [2]int
}

// countStep records the distance between the times of consecutive rows.
func (h *rowOrder) countStep(distance, maxRegularDistance int64) {
	if distance != 0 {
		h.stepCount++
	}
	if distance > maxRegularDistance {
		h.jumpCounts[0]++
	} else if distance < -maxRegularDistance {
		h.jumpCounts[1]++
	}
}

// isInOrder reports whether the rows so far ascend or descend, apart from rare jumps such as to the next door. Rows
// that are shuffled, or sorted as text with AM and PM, jump in each direction in about half of their steps.
func (h *rowOrder) isInOrder() bool { return 5*min(h.jumpCounts[0], h.jumpCounts[1]) <= h.stepCount }
