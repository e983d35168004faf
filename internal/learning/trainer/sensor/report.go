package sensor

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// cause is the reason for which a line gives no reading.
type cause uint8

const (
	noCause cause = iota
	causeMalformedLine
	causeInvalidTimestamp
	causeMixedTimeKinds
	causeInvalidCount
	causeCountOutOfRange
	causeSeveralStops
	causeRepeatedTimestamp
	causeAmbiguousRepeat
	causeRenumberedCopy
	causeUnknownAggregation
	causeYearOutOfRange
	// The causes from here on are no sign that a file is misread.
	causeUnsetClock
	causeSkippedTime
	causeOutlierDate
	causeFutureTime
	causeIncompleteHour
	causeTornCount
	causeScatteredTime
	causeMergedHours
	causeUnknownServiceDay
	causeWrongSubtotal
	causeUnknownIncrease
	causeDuplicateRow
	causeCount
)

var causeMessages = [causeCount]string{
	causeMalformedLine:      "line is torn, or has NUL bytes, a stray quote or more fields than the header",
	causeInvalidTimestamp:   "timestamp is not a date and time of day like those of the other lines; write it as YYYY-MM-DD hh:mm",
	causeMixedTimeKinds:     "timestamps with and without an offset are mixed; set " + formatSetting("time_zone"),
	causeInvalidCount:       "count is not a number with the separators of the other lines",
	causeCountOutOfRange:    fmt.Sprintf("count is out of range, expected 0 to %d", int(maxCount)),
	causeSeveralStops:       "hour has rows of several stops; select one with " + formatSetting("stop"),
	causeRepeatedTimestamp:  "timestamp repeats with another count; keep the rows of one stop, or set " + formatSetting("aggregation"),
	causeAmbiguousRepeat:    "rows repeat with equal and with other counts, which may be copies, corrections or other trips; remove the copies, or add a column that tells the rows apart",
	causeRenumberedCopy:     "rows repeat a time and its count, and differ only in a column such as a row number, so they may be copies; remove the copies or that column",
	causeTornCount:          "a line of the hour lacks the columns after its count, so that may be torn",
	causeUnknownAggregation: "hour has several rows, which may add up or average; set " + formatSetting("aggregation"),
	causeYearOutOfRange:     fmt.Sprintf("year is out of range, expected %d to %d", minYear, maxYear),
	causeUnsetClock:         "year is 1970, from a clock that was not set",
	causeSkippedTime:        "local time does not exist in the time zone",
	causeOutlierDate:        "date is far from those of the other lines",
	causeFutureTime:         "timestamp is in the future; check the sensor's clock and the time zone",
	causeIncompleteHour:     "another reading of the hour is missing, so its sum is unknown; if the rows are trips, set " + formatSetting("row_type"),
	causeScatteredTime:      "hourly timestamp is on the other side of the full hour than most, so its hour is unknown; round it to the hour",
	causeMergedHours:        "rows of the hour that the clock repeats cannot be told apart; write timestamps with their offset",
	causeUnknownServiceDay:  "rows from 03:00 to 04:59 may end their service date or start it; write times after midnight from 24:00",
	causeWrongSubtotal:      "rows with a label such as All add up to the others in most hours, but not in this one; remove the subtotals",
	causeUnknownIncrease:    "running total was reset or has no reading an hour earlier, so its increase is unknown",
	causeDuplicateRow:       "row is a duplicate",
}

type skippedLines struct{ count, firstLine int }

// skipCounts holds the lines that gave no reading, by cause.
type skipCounts [causeCount]skippedLines

func (s *skipCounts) addLines(reason cause, firstLine, lineCount int) {
	s[reason] = skippedLines{count: s[reason].count + lineCount, firstLine: min(cmp.Or(s[reason].firstLine, firstLine), firstLine)}
}

// Report tells how a file was read.
type Report struct {
	// Aggregation is empty if the column implies none, and no hour needed one.
	Aggregation string
	CountColumn string
	// TimeZone is empty if times are used as written.
	TimeZone string
	// HasEndLabels tells that each timestamp is the end of its interval.
	HasEndLabels bool
	// hasLateLabels tells that rows in the first minutes of an hour count for the hour before it.
	hasLateLabels bool
	skipped       skipCounts
	conversion    offsetConversion
}

// offsetConversion describes the first row whose stated offset differs from that of the time zone.
type offsetConversion struct {
	line                       int
	statedSeconds, zoneSeconds int32
}

func formatOffset(offsetSeconds int32) string {
	return time.Unix(0, 0).In(time.FixedZone("", int(offsetSeconds))).Format("UTC-07:00")
}

// CountSkippedLines returns the number of lines that gave no reading, without explicit gaps.
func (r *Report) CountSkippedLines() (lineCount int) {
	for _, lines := range r.skipped {
		lineCount += lines.count
	}
	return lineCount
}

// HasSameInterpretation reports whether the two reports differ at most in line numbers and skipped lines.
func (r *Report) HasSameInterpretation(other *Report) bool {
	aligned := *r
	aligned.skipped, aligned.conversion.line = other.skipped, other.conversion.line
	return aligned == *other
}

// String returns the report on one line.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s of %s per hour", cmp.Or(r.Aggregation, "one value"), cmp.Or(r.CountColumn, "no column"))
	if r.TimeZone == "" {
		text.WriteString(", times as written")
	} else {
		text.WriteString(", time zone " + r.TimeZone)
	}
	if first := r.conversion; first.line > 0 {
		fmt.Fprintf(&text, ", converted from the offsets that the file states (first line %d: %s to %s)", first.line, formatOffset(first.statedSeconds), formatOffset(first.zoneSeconds))
	}
	if r.HasEndLabels {
		text.WriteString(", timestamps end their intervals")
	}
	if r.hasLateLabels {
		text.WriteString(" up to 4.5 minutes late (if they are exact times of trips, set " + formatSetting("row_type") + ")")
	}
	for reason, lines := range r.skipped {
		if lines.count == 1 {
			fmt.Fprintf(&text, "; skipped 1 line (line %d: %s)", lines.firstLine, causeMessages[reason])
		} else if lines.count > 1 {
			fmt.Fprintf(&text, "; skipped %d lines (first line %d: %s)", lines.count, lines.firstLine, causeMessages[reason])
		}
	}
	return text.String()
}
