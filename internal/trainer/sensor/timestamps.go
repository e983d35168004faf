package sensor

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/csvtable"
)

// unsetClockYear is the year that a board without a clock battery reports after booting.
const unsetClockYear = 1970

var (
	// timestampPattern splits a timestamp into date, hour, minute, second and AM or PM. It
	// drops a weekday, fractional seconds and a time zone.
	timestampPattern = regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(.+?)(?:t|,? |_)` +
		`(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,]\d+)?)? ?([ap]m)?(?: ?(?:z|[a-z]{3,4}|(?:utc|gmt)?[+-]\d\d(?::?\d\d)?)){0,2}$`)
	compactTimestampPattern = regexp.MustCompile(`^(\d{8})T?(\d\d)(\d\d)(\d\d)?()Z?$`)
	dateSeparators          = strings.NewReplacer("/", " ", "-", " ", ".", " ", ",", " ")

	// Layouts of dates whose separators are replaced by single spaces.
	unambiguousLayouts = []string{"2006 1 2", "20060102", "2 Jan 2006", "2 Jan 06", "2 January 2006", "Jan 2 2006", "January 2 2006"}
	dayFirstLayouts    = []string{"2 1 2006", "2 1 06"}
	monthFirstLayouts  = []string{"1 2 2006", "1 2 06"}
)

func newTimestampParser(numericLayouts []string) fieldParser[int64] {
	return func(current row) (int64, error) {
		timestamp, isValid := parseTimestamp(current.timestamp, numericLayouts)
		if !isValid {
			return 0, csvtable.NewLineError(current.line,
				"timestamp is not a date and time of day, or has day and month in another order than the lines above; write it as YYYY-MM-DD hh:mm")
		}
		if year := timestamp.Year(); year != unsetClockYear && (year < minYear || year > maxYear) {
			return 0, csvtable.NewLineError(current.line, "year is out of range, expected %d to %d", minYear, maxYear)
		}
		return timestamp.Unix(), nil
	}
}

func parseTimestamp(text string, numericLayouts []string) (time.Time, bool) {
	match := timestampPattern.FindStringSubmatch(text)
	if match == nil {
		match = compactTimestampPattern.FindStringSubmatch(text)
	}
	if match == nil {
		// Spreadsheets and databases omit the time of day at midnight.
		return parseDate(text, numericLayouts)
	}
	date, isValidDate := parseDate(match[1], numericLayouts)
	timeOfDay, isValidTime := parseTimeOfDay(match[2], match[3], match[4], strings.ToLower(match[5]))
	return date.Add(timeOfDay), isValidDate && isValidTime
}

func parseDate(text string, numericLayouts []string) (time.Time, bool) {
	if strings.Contains(text, ".") {
		// No locale writes the month first with dots.
		numericLayouts = dayFirstLayouts
	}
	normalized := strings.Join(strings.Fields(dateSeparators.Replace(text)), " ")
	for _, layouts := range [][]string{unambiguousLayouts, numericLayouts} {
		for _, layout := range layouts {
			if date, err := time.Parse(layout, normalized); err == nil {
				return date, true
			}
		}
	}
	return parseNumericTimestamp(text)
}

// parseTimeOfDay takes strings of at most two digits; an empty one is zero.
func parseTimeOfDay(hourDigits, minuteDigits, secondDigits, meridiem string) (time.Duration, bool) {
	hour, _ := strconv.Atoi(hourDigits)
	minute, _ := strconv.Atoi(minuteDigits)
	second, _ := strconv.Atoi(secondDigits)
	if minute > 59 || second > 59 || (meridiem != "" && (hour < 1 || hour > 12)) {
		return 0, false
	}
	switch meridiem {
	case "am":
		hour %= 12
	case "pm":
		hour = hour%12 + 12
	}
	timeOfDay := time.Duration(hour*secondsPerHour+minute*60+second) * time.Second
	return timeOfDay, timeOfDay <= HoursPerDay*time.Hour
}

// parseNumericTimestamp accepts spreadsheet serial days, Unix seconds and Unix
// milliseconds. Their ranges do not overlap for the years minYear to maxYear.
func parseNumericTimestamp(text string) (time.Time, bool) {
	const serialDayOfUnixEpoch, minutesPerDay = 25569, HoursPerDay * 60
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	switch {
	case err != nil:
		return time.Time{}, false
	case value >= 36526 && value < 73051:
		// A serial day is rounded to the minute because it is saved with few decimals.
		return time.Unix(60*int64(math.Round((value-serialDayOfUnixEpoch)*minutesPerDay)), 0).UTC(), true
	case value >= 9e8 && value < 2e9:
		return time.Unix(int64(value), 0).UTC(), true
	case value >= 9e11 && value < 2e12:
		return time.UnixMilli(int64(value)).UTC(), true
	default:
		return time.Time{}, false
	}
}
