package sensorfile

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// cause is the reason for which a line gives no reading, or an hour no count.
type cause uint8

const (
	noCause cause = iota
	// These causes are signs of a form that the parser does not know.
	causeMalformedLine
	causeInvalidTimestamp
	causeMixedTimeKinds
	causeInvalidCount
	causeCountOutOfRange
	causeYearOutOfRange
	// These are damage.
	causeUnsetClock
	causeSkippedTime
	causeTornCount
	causeOutlierDate
	causeFutureTime
	// These contradict the declaration. An hour with several reports the first.
	causeSeveralStops
	causeUnexpectedKey
	causeSeveralTimes
	causeScatteredTime
	causeSeveralKeys
	causeRepeatedRow
	causeUnknownAggregation
	// These leave an hour without its exact count.
	causeDistantRepeat
	causeIncompleteHour
	causeMissingCount
	causeDamagedNeighbor
	causeUnendedLine
	causeRepeatedHour
	causeDayTotal
	causeUnknownIncrease
	causeDuplicateRow
	causeCount
)

// causes holds the message of each cause, and the key that can remove it.
var causes = [causeCount]struct{ message, key string }{
	noCause:            {message: "hour has no row"},
	causeMalformedLine: {message: "line is torn, or has NUL bytes, a stray quote or more fields than the header"},
	causeInvalidTimestamp: {message: "timestamp is not a date and time of day like those of the other lines; write " +
		"it as YYYY-MM-DD hh:mm"},
	causeMixedTimeKinds:  {"timestamps with and without an offset are mixed", "time_zone"},
	causeInvalidCount:    {message: "count is not a number with the separators of the other lines"},
	causeCountOutOfRange: {message: fmt.Sprintf("count is out of range, expected 0 to %d", int(maxCount))},
	causeYearOutOfRange:  {message: fmt.Sprintf("year is out of range, expected %d to %d", minYear, maxYear)},

	causeUnsetClock:  {message: "year is 1970, from a clock that was not set"},
	causeSkippedTime: {message: "local time does not exist in the time zone"},
	causeTornCount:   {message: "line lacks the columns after its count, so that may be torn"},
	causeOutlierDate: {message: "date is far from those of the other lines"},
	causeFutureTime:  {message: "timestamp is in the future; check the sensor's clock and the time zone"},

	causeSeveralStops:  {"hour has rows of several stops", "stop"},
	causeUnexpectedKey: {"hour has a row whose key is neither expected nor excluded", "expected_keys"},
	causeSeveralTimes: {"one interval has rows at several times, which are shorter intervals or, by row_type, " +
		"trips", "interval"},
	causeScatteredTime: {"hourly timestamps fall both before and after the full hour", "interval"},
	causeSeveralKeys:   {"rows of one time differ in another column, as doors and routes do", "key_columns"},
	causeRepeatedRow: {"timestamp repeats, in a row that may replace the earlier one or add to it",
		"repeated_row"},
	causeUnknownAggregation: {"hour has several rows, which may add up or average", "aggregation"},

	causeDistantRepeat: {message: fmt.Sprintf("row repeats the time of one that is over %d rows above it",
		recordWindowRows)},
	causeIncompleteHour:  {message: "a row of an interval or of an expected key is missing, so the hour is incomplete"},
	causeMissingCount:    {message: "a row of the hour has no count"},
	causeDamagedNeighbor: {message: "a damaged line may belong to the hour"},
	causeUnendedLine:     {message: "last line has no ending yet"},
	causeRepeatedHour: {message: "rows of the hour that the clock repeats cannot be told apart; write timestamps " +
		"with their offset"},
	causeDayTotal: {message: "row without a time of day may be the total of its day"},
	causeUnknownIncrease: {message: "running total lacks the last reading of this hour or of the one before, or " +
		"decreases without a counter_reset"},
	causeDuplicateRow: {message: "row is a duplicate"},
}

// String returns the message of c with its remedy.
func (c cause) String() string {
	if key := causes[c].key; key != "" {
		return causes[c].message + "; set " + formatSetting(key)
	}
	return causes[c].message
}

type skippedLines struct{ count, firstLine int }

// skipCounts holds the lines that gave no reading, by cause.
type skipCounts [causeCount]skippedLines

func (s *skipCounts) addLines(reason cause, firstLine, lineCount int) {
	s[reason] = skippedLines{s[reason].count + lineCount, min(cmp.Or(s[reason].firstLine, firstLine), firstLine)}
}

// Report tells how a file was read. It holds no value from the file.
type Report struct {
	// aggregation is empty if the column implies none, and timeZone if times are used as written.
	aggregation, countColumn, timeZone string
	hasEndLabels                       bool
	conversion                         offsetConversion
	skipped                            skipCounts
	// gapCauses holds the UTC hours that are gaps for another reason than a lack of rows.
	gapCauses map[int64]cause
}

// offsetConversion describes the first row whose stated offset differs from that of the time zone.
type offsetConversion struct {
	line                       int
	statedSeconds, zoneSeconds int32
}

// addGap records a gap, and counts the lines with a reading that it discards.
func (r *Report) addGap(hour int64, total *hourTotal, reason cause) {
	if r.gapCauses[hour] = reason; total.rowCount > 0 || total.faults != 0 {
		r.skipped.addLines(reason, total.firstLine, max(1, int(total.rowCount)))
	}
}

// DescribeGap returns the reason for which the UTC hour is a gap.
func (r *Report) DescribeGap(hour int64) string { return r.gapCauses[hour].String() }

// CountSkippedLines returns the number of lines that gave no reading, without explicit gaps.
func (r *Report) CountSkippedLines() (lineCount int) {
	for _, lines := range r.skipped {
		lineCount += lines.count
	}
	return lineCount
}

// HasSameInterpretation reports whether the two reports differ at most in line numbers and skipped lines.
func (r *Report) HasSameInterpretation(other *Report) bool {
	describe := func(report Report) string {
		report.skipped, report.conversion.line = skipCounts{}, min(report.conversion.line, 1)
		return report.String()
	}
	return describe(*r) == describe(*other)
}

// String returns the report on one line.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s of %s per hour", cmp.Or(r.aggregation, "one value"), cmp.Or(r.countColumn, "no column"))
	if r.timeZone == "" {
		text.WriteString(", times as written")
	} else {
		text.WriteString(", time zone " + r.timeZone)
	}
	if first := r.conversion; first.line > 0 {
		fmt.Fprintf(&text, ", converted from the offsets that the file states (first line %d: %s to %s)",
			first.line, formatOffset(first.statedSeconds), formatOffset(first.zoneSeconds))
	}
	if r.hasEndLabels {
		text.WriteString(", timestamps end their intervals")
	}
	for reason, lines := range r.skipped {
		if lines.count == 1 {
			fmt.Fprintf(&text, "; skipped 1 line (line %d: %s)", lines.firstLine, cause(reason))
		} else if lines.count > 1 {
			fmt.Fprintf(&text, "; skipped %d lines (first line %d: %s)", lines.count, lines.firstLine, cause(reason))
		}
	}
	return text.String()
}

func formatOffset(offsetSeconds int32) string {
	return time.Unix(0, 0).In(time.FixedZone("", int(offsetSeconds))).Format("UTC-07:00")
}
