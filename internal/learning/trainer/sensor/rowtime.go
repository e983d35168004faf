package sensor

import (
	"cmp"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// unsetClockYear is the year that a board without a clock battery reports after booting.
const unsetClockYear = 1970

// parseRowTime returns the local time at which row counts.
func (r *rowReader) parseRowTime(row *csvtable.Row, identity uint64) (rowTime, cause) {
	parsed := r.parseWrittenTime(row)
	written := parsed.value
	switch year := time.Unix(written.localSeconds, 0).UTC().Year(); {
	case !parsed.isValid:
		return rowTime{}, causeInvalidTimestamp
	case year == unsetClockYear || year == unsetClockYear-1:
		return rowTime{}, causeUnsetClock
	case year < minYear || year > maxYear:
		return rowTime{}, causeYearOutOfRange
	}
	if written.isUnixTime && !selectCandidate(&r.conventions.unixTimeOrDate, row.Line, [2]candidate[bool]{{true, true}, {false, written.mayBeDateAndHour}}).value {
		return rowTime{}, causeInvalidTimestamp
	}
	written.restoreSeconds(&r.conventions.serialSeconds)
	exactSeconds := written.localSeconds
	written.localSeconds = r.roundSeconds(row.Line, exactSeconds)
	if written.localSeconds != exactSeconds && !written.isInstant && written.abbreviation == "" && r.zones.headerNotation == 0 && r.label.name != labelEnd {
		written.localSeconds = r.resolver.applyClockChange(written.localSeconds)
	}
	if r.serviceDay != nil {
		r.serviceDay.addTimestamp(&written, row, &r.conventions)
	}
	r.label.addTimestamp(&written, &r.conventions.midnight)
	result := rowTime{writtenSeconds: written.localSeconds, labelDelay: r.chooseLabelDelay(&written, row), hasTimeOfDay: written.hasTimeOfDay}
	if r.earliestSeconds = min(cmp.Or(r.earliestSeconds, written.localSeconds), written.localSeconds); written.isCoarse {
		r.coarseTimeCount++
	}
	result.notation, result.occurrences = r.zones.findNotation(&written)
	if !r.zones.applyZone(&written, result.labelDelay, identity) {
		return rowTime{}, causeSkippedTime
	} else if written.isInstant {
		r.instantCount++
	} else {
		r.localTimeCount++
	}
	var reason cause
	result.zonedTime, reason = r.resolveCountedTime(row.Line, written, result.labelDelay, identity)
	if resolver := &r.resolver; result.occurrences == 0 {
		if written.isInstant {
			resolver = &r.zones.header
		}
		result.occurrences = cmp.Or(resolver.occurrence, bothOccurrences)
	}
	return result, reason
}

// resolveCountedTime returns the time of the stop's clock that is delay seconds before written.
func (r *rowReader) resolveCountedTime(line int, written timestamp, delay int64, identity uint64) (zonedTime, cause) {
	if r.resolver.location != nil {
		resolved, isValid := r.resolver.resolveLabel(written, delay, identity)
		if !isValid {
			return zonedTime{}, causeSkippedTime
		}
		if written.isInstant && resolved.offsetSeconds != written.offsetSeconds && r.conversion.line == 0 &&
			getOffset(r.resolver.location, written.localSeconds-int64(written.offsetSeconds)) != written.offsetSeconds {
			r.conversion = offsetConversion{line, written.offsetSeconds, resolved.offsetSeconds}
		}
		return resolved, noCause
	}
	kinds := [2]candidate[struct{}]{{isValid: !written.isInstant}, {isValid: written.isInstant}}
	if !selectCandidate(&r.conventions.timeKind, line, kinds).isValid {
		return zonedTime{}, causeMixedTimeKinds
	}
	return zonedTime{written.localSeconds - delay, written.offsetSeconds}, noCause
}

// parseWrittenTime applies the conventions of the file to the date and time fields of row.
func (r *rowReader) parseWrittenTime(row *csvtable.Row) candidate[timestamp] {
	var fields [3]string
	for index, column := range [3]int{timestampColumn, dateColumn, timeColumn} {
		fields[index] = r.applyYearOrder(normalizeField(row.Fields[column]))
	}
	r.voteOnTimeOfDay(fields[0], fields[2])
	parseFields := func() [2]candidate[timestamp] {
		return r.parser.parseFields(fields[0], fields[1], fields[2], r.table.ColumnNames[timeColumn] != "")
	}
	dates := parseFields()
	isValid, isInstant := dates[0].isValid || dates[1].isValid, dates[0].value.isInstant || dates[1].value.isInstant
	// The search for a range would take most of the time of a large file with offsets.
	votes := &r.conventions.rangeOrOffset.votes
	hasOffsets := votes[0] == 0 && votes[1] >= minMisreadRows
	if isValid && isInstant && hasOffsets || isValid && !isInstant && !strings.ContainsAny(fields[2], "-–—o") {
		return selectCandidate(&r.conventions.dateOrder, row.Line, dates)
	}
	// The end of a range, as in 07:00-08:00, looks like an offset.
	var isRange bool
	for index, field := range fields {
		if withStart, hasRange := r.parser.cutTimeRange(field); hasRange {
			fields[index], isRange = withStart, true
		}
	}
	meaning := selectCandidate(&r.conventions.rangeOrOffset, row.Line, [2]candidate[bool]{{true, isRange}, {false, isValid && isInstant}})
	switch {
	case isValid && !isInstant && !isRange:
	case !meaning.isValid:
		return candidate[timestamp]{}
	case meaning.value:
		dates = parseFields()
	}
	written := selectCandidate(&r.conventions.dateOrder, row.Line, dates)
	written.value.isRangeStart = isRange && meaning.value
	return written
}

// applyYearOrder adds the century to text if it starts with a date such as 26/03/14 in a file that
// writes the year first. Between consecutive dates, the field that changes least is the year.
func (r *rowReader) applyYearOrder(text string) string {
	const dateLength, separators = len("26/03/14"), "/-."
	isSeparator := func(index int) bool { return index < len(text) && strings.IndexByte(separators, text[index]) >= 0 }
	r.hasNumericDates = r.hasNumericDates || (isSeparator(1) || isSeparator(2)) && (isSeparator(3) || isSeparator(4) || isSeparator(5))
	if len(text) < dateLength || !isSeparator(2) || text[5] != text[2] || len(text) > dateLength && !strings.Contains(" t,_", text[dateLength:dateLength+1]) {
		return text
	}
	order := &r.conventions.yearOrder
	if date, previous := text[:dateLength], r.previousShortDate; date != previous {
		r.previousShortDate = strings.Clone(date)
		if strings.HasSuffix(previous, date[6:]) {
			order.votes[0]++
		} else if strings.HasPrefix(previous, date[:6]) {
			order.votes[1]++
		}
	}
	if order.choice == secondInterpretation {
		return "20" + text
	}
	return text
}

// roundSeconds moves a time that is just before a minute to that minute, if most other rows are on
// theirs. Spreadsheets save 07:00 as 06:59:59.995, and loggers wake early.
func (r *rowReader) roundSeconds(line int, seconds int64) int64 {
	switch rounding := &r.conventions.rounding; {
	case seconds%60 < maxJitterSeconds:
		rounding.votes[1]++
	case seconds%60 < 60-maxJitterSeconds:
		rounding.votes[0]++
	default:
		return selectCandidate(rounding, line, [2]candidate[int64]{{seconds, true}, {seconds - seconds%60 + 60, true}}).value
	}
	return seconds
}

func (r *rowReader) readHeaderZone(getField func(column int) string) {
	text := cmp.Or(getField(timestampColumn), getField(dateColumn)+" "+getField(timeColumn))
	if r.conventions.timeOfDay.choice == secondInterpretation {
		text = getField(timestampColumn) + " " + getField(timeColumn)
	}
	r.zones.readHeader(text)
}

// voteOnTimeOfDay counts a row that has both a timestamp and a time.
func (r *rowReader) voteOnTimeOfDay(timestampText, timeText string) {
	if timestampText == "" || timeText == "" || !r.parser.parseTimeField(timeText).isValid {
		return
	}
	switch dates := r.parser.parseText(timestampText); {
	case dates[0].value.hasTimeOfDay || dates[1].value.hasTimeOfDay:
		r.conventions.timeOfDay.votes[0]++
	case dates[0].isValid || dates[1].isValid:
		r.conventions.timeOfDay.votes[1]++
	}
}
