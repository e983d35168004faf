package sensorfile

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	weekdayPattern = `(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?`
	// zonePattern captures Z or an abbreviation, and the sign, hours and minutes of an offset.
	zonePattern = ` ?(z|[a-z]{3,4})?(?: ?([+-])(\d\d?)(?::?(\d\d))?)?(?: [a-z]{3,4}| ?\[[\w/+-]+\])?$`
	// clockPattern captures hour, minute, second, A or P, and the groups of zonePattern.
	clockPattern = `(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,]\d+)?)? ?(?:([ap])\.? ?m\.?)?` + zonePattern
	// hourPattern has the groups of clockPattern for an hour with AM or PM.
	hourPattern = `(\d{1,2})()() ?([ap])\.? ?m\.?` + zonePattern
)

var (
	// timestampPatterns capture a date and the groups of clockPattern.
	timestampPatterns = []*regexp.Regexp{
		regexp.MustCompile(`^` + weekdayPattern + `(.+?)(?:t|,? |_)` + clockPattern),
		regexp.MustCompile(`^` + weekdayPattern + `(.+?),? ` + hourPattern),
		regexp.MustCompile(`^(20\d{6})t?(\d\d)(\d\d)(\d\d)?()` + zonePattern),
		regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[t ](\d\d)()()()` + zonePattern),
	}
	// timePatterns capture the groups of clockPattern in a text without a date.
	timePatterns = []*regexp.Regexp{
		regexp.MustCompile(`^` + clockPattern),
		regexp.MustCompile(`^` + hourPattern),
		regexp.MustCompile(`^(\d{1,2})(?: ?h(\d\d)?)?()()()()()()$`),
		regexp.MustCompile(`^(\d\d)(\d\d)()()()()()()$`),
	}
	dateSeparators = strings.NewReplacer("/", " ", "-", " ", ".", " ", ",", " ")

	// Layouts of dates whose separators are replaced by single spaces.
	unambiguousLayouts = []string{"2006 1 2", "2 Jan 2006", "2 Jan 06", "2 January 2006", "Jan 2 2006",
		"January 2 2006"}
	dayFirstLayouts   = []string{"2 1 2006", "2 1 06"}
	monthFirstLayouts = []string{"1 2 2006", "1 2 06"}
)

// timestamp is a time as a file states it. Its offset is zero unless isInstant.
type timestamp struct {
	zonedTime
	isInstant    bool
	hasTimeOfDay bool
	// isAfterMidnight tells that the time of day is 24:00 or later.
	isAfterMidnight bool
	// isRangeStart tells that the file states the end too, so that no interval label applies.
	isRangeStart bool
	// isCoarse marks a fraction of a day with at most two decimals.
	isCoarse bool
	// roundedSeconds is the exact value of a fraction of a day minus the minute in localSeconds.
	roundedSeconds int8
	// maxErrorSeconds is half of the last decimal of a fraction of a day.
	maxErrorSeconds int16
	// mayBeDateAndHour marks a Unix time whose digits are also a valid YYYYMMDDhh.
	isUnixTime, mayBeDateAndHour bool
	// abbreviation is that of a time zone, such as cst, or empty.
	abbreviation string
}

// timestampParser parses fields in lower case, with single spaces. It remembers dates and times of
// day, which recur in many rows.
type timestampParser struct {
	dateText     string
	dates        [2]parsedValue[timestamp]
	earlierDates map[string][2]parsedValue[timestamp]
	times        map[string]parsedValue[timestamp]
}

// parseTimestamp returns the value of text with the day first and with the month first.
func (p *timestampParser) parseTimestamp(text string) [2]parsedValue[timestamp] {
	if end := strings.IndexAny(text, " t"); end > 0 && text[:end] != p.dateText {
		if dates, isCached := p.earlierDates[text[:end]]; isCached {
			p.dateText, p.dates = text[:end], dates
		}
	}
	rest, hasSameDate := strings.CutPrefix(text, p.dateText)
	if hasSameDate && len(rest) > 1 && (rest[0] == ' ' || rest[0] == 't') && strings.Contains(rest, ":") {
		if timeOfDay := p.parseTime(rest[1:]); timeOfDay.isValid {
			return addTimeOfDay(p.dates, timeOfDay)
		}
	}
	for _, pattern := range timestampPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return addTimeOfDay(p.parseDates(match[1]), parseClockGroups(match[2:]))
		}
	}
	// Spreadsheets and databases omit the time of day at midnight.
	return p.parseDates(text)
}

func (p *timestampParser) parseDates(text string) [2]parsedValue[timestamp] {
	const maxCacheSize, maxCachedLength = 4096, 32
	if text == p.dateText {
		return p.dates
	}
	dates, isCached := p.earlierDates[text]
	if !isCached {
		dates = [2]parsedValue[timestamp]{parseDate(text, dayFirstLayouts), parseDate(text, monthFirstLayouts)}
		if p.earlierDates == nil || len(p.earlierDates) >= maxCacheSize {
			p.earlierDates = map[string][2]parsedValue[timestamp]{}
		}
		if len(text) <= maxCachedLength && (dates[0].isValid || dates[1].isValid) {
			p.earlierDates[strings.Clone(text)] = dates
		}
	}
	p.dateText, p.dates = text, dates
	return dates
}

// parseFields returns the value of the timestamp, date and time columns of a row. hasTimeColumn
// tells an empty timeText from a missing column.
func (p *timestampParser) parseFields(
	timestampText, dateText, timeText string, hasTimeColumn bool,
) [2]parsedValue[timestamp] {
	switch {
	case timestampText != "":
		alternatives := p.parseText(timestampText)
		timeOfDay := p.parseTimeField(timeText)
		if timeOfDay.isValid && !alternatives[0].value.hasTimeOfDay && !alternatives[1].value.hasTimeOfDay {
			return addTimeOfDay(alternatives, timeOfDay)
		}
		return alternatives
	case !hasTimeColumn:
		return p.parseText(dateText)
	case dateText != "":
		if timeOfDay := p.parseTimeField(timeText); timeOfDay.isValid {
			return addTimeOfDay(p.parseText(dateText), timeOfDay)
		}
	}
	return p.parseText(timeText)
}

// parseText is parseTimestamp with shortcuts for a repeated date and for a number.
func (p *timestampParser) parseText(text string) [2]parsedValue[timestamp] {
	if text == p.dateText {
		return p.dates
	}
	if numeric := parseNumericTimestamp(text); numeric.isValid {
		return [2]parsedValue[timestamp]{numeric, numeric}
	}
	return p.parseTimestamp(text)
}

// addTimeOfDay requires dates at midnight, which exports may write with a time and an offset.
func addTimeOfDay(dates [2]parsedValue[timestamp], timeOfDay parsedValue[timestamp]) (sums [2]parsedValue[timestamp]) {
	for index, date := range dates {
		if date.isValid && timeOfDay.isValid && date.value.localSeconds%secondsPerDay == 0 {
			sums[index] = timeOfDay
			sums[index].value.localSeconds += date.value.localSeconds
		}
	}
	return sums
}

// parseTimeField also accepts the fraction of a day that a spreadsheet stores.
func (p *timestampParser) parseTimeField(text string) parsedValue[timestamp] {
	if timeOfDay := p.parseTime(text); timeOfDay.isValid || text == "" {
		return timeOfDay
	}
	value := parseNumber(text)
	if value > 0 && value < 1 {
		return parsedValue[timestamp]{convertDays(value, text), true}
	}
	return p.parseTime(strconv.FormatFloat(value, 'f', -1, 64))
}

// parseNumber returns NaN unless text is a number with a decimal point or comma.
func parseNumber(text string) float64 {
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

// parseTime returns a time of day as a timestamp on 1970-01-01.
func (p *timestampParser) parseTime(text string) parsedValue[timestamp] {
	// Without their seconds, the times of a file fit into the cache.
	if len(text) < len("15:04:05") || text[2] != ':' || text[5] != ':' || text[6] < '0' || text[6] > '5' ||
		text[7] < '0' || text[7] > '9' {
		return p.parseCachedTime(text)
	}
	suffix := text[8:]
	if strings.HasPrefix(suffix, ".") || strings.HasPrefix(suffix, ",") {
		suffix = strings.TrimLeft(suffix[1:], "0123456789")
	}
	timeOfDay := p.parseCachedTime(text[:6] + "00" + suffix)
	if timeOfDay.isValid {
		timeOfDay.value.localSeconds += int64(10*(text[6]-'0') + text[7] - '0')
	}
	return timeOfDay
}

func (p *timestampParser) parseCachedTime(text string) parsedValue[timestamp] {
	const maxCacheSize = 2 * hoursPerDay * 60
	timeOfDay, isCached := p.times[text]
	if isCached {
		return timeOfDay
	}
	for _, pattern := range timePatterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			timeOfDay = parseClockGroups(match[1:])
			break
		}
	}
	if p.times == nil || len(p.times) > maxCacheSize {
		p.times = map[string]parsedValue[timestamp]{"": {}}
	}
	if timeOfDay.isValid {
		p.times[strings.Clone(text)] = timeOfDay
	}
	return timeOfDay
}

// parseClockGroups converts the groups of clockPattern. An empty number is zero.
func parseClockGroups(groups []string) parsedValue[timestamp] {
	parseGroup := func(index int) int {
		number, _ := strconv.Atoi("0" + groups[index])
		return number
	}
	hour, minute, second, meridiem := parseGroup(0), parseGroup(1), parseGroup(2), groups[3]
	abbreviation, sign, offsetHours, offsetMinutes := groups[4], groups[5], parseGroup(6), parseGroup(7)
	if hour >= maxServiceDayHours || minute > 59 || second > 59 || offsetHours > 14 || offsetMinutes > 59 ||
		(meridiem != "" && (hour < 1 || hour > 12)) {
		return parsedValue[timestamp]{}
	}
	switch meridiem {
	case "a":
		hour %= 12
	case "p":
		hour = hour%12 + 12
	}
	value := zonedTime{int64(hour*secondsPerHour + minute*60 + second),
		int32(offsetHours*secondsPerHour + offsetMinutes*60)}
	if sign == "-" {
		value.offsetSeconds = -value.offsetSeconds
	}
	// The offset of another abbreviation depends on the time zone of the stop.
	isInstant := sign != "" || abbreviation == "z" || abbreviation == "utc" || abbreviation == "gmt"
	return parsedValue[timestamp]{timestamp{zonedTime: value, isInstant: isInstant, hasTimeOfDay: true,
		isAfterMidnight: hour >= hoursPerDay, abbreviation: strings.Clone(abbreviation)}, true}
}

func parseDate(text string, numericLayouts []string) parsedValue[timestamp] {
	if strings.Contains(text, ".") {
		// No locale writes the month first with dots.
		numericLayouts = dayFirstLayouts
	}
	normalized := strings.Join(strings.Fields(dateSeparators.Replace(text)), " ")
	for _, layouts := range [][]string{unambiguousLayouts, numericLayouts} {
		for _, layout := range layouts {
			if date, err := time.Parse(layout, normalized); err == nil {
				return parsedValue[timestamp]{timestamp{zonedTime: zonedTime{localSeconds: date.Unix()}}, true}
			}
		}
	}
	return parseNumericTimestamp(text)
}

// convertDays returns the roundest minute that gives days with the decimals of text, because spreadsheets
// save few of them. If no minute does, even with truncated decimals, it also sets roundedSeconds.
func convertDays(days float64, text string) timestamp {
	const epsilon = 1e-3
	_, decimals, _ := strings.Cut(strings.Replace(text, ",", ".", 1), ".")
	minutes := days * hoursPerDay * 60
	rounded, maxError := math.Round(minutes), hoursPerDay*60/2/math.Pow10(max(2, len(decimals)))+epsilon
	for _, step := range []float64{60, 15, 5} {
		// A whole minute may be exact, with its trailing zeros removed.
		nearest := step * math.Round(minutes/step)
		if math.Abs(minutes-rounded) > epsilon && math.Abs(minutes-nearest) <= maxError {
			rounded = nearest
			break
		}
	}
	seconds := 60 * int64(rounded)
	written := timestamp{
		zonedTime: zonedTime{localSeconds: seconds}, hasTimeOfDay: seconds%secondsPerDay != 0 || days < 1,
		isCoarse: decimals != "" && len(decimals) <= 2, maxErrorSeconds: int16(60 * maxError),
	}
	if math.Abs(minutes-rounded) > 2*maxError {
		written.roundedSeconds = int8(math.Round(60 * (minutes - rounded)))
	}
	return written
}

// parseNumericTimestamp accepts YYYYMMDD, spreadsheet serial days, and Unix time in seconds to
// nanoseconds. Their ranges do not overlap.
func parseNumericTimestamp(text string) parsedValue[timestamp] {
	const serialDayOfUnixEpoch, endUnixSeconds = 25569, 4_102_444_800
	if strings.ContainsAny(text, ":-/") {
		return parsedValue[timestamp]{}
	}
	value := parseNumber(text)
	if value >= 2e7 && value < 2.1e7 {
		date, err := time.Parse("20060102", strconv.FormatFloat(value, 'f', -1, 64))
		return parsedValue[timestamp]{timestamp{zonedTime: zonedTime{localSeconds: date.Unix()}}, err == nil}
	}
	if value >= 36526 && value < 73051 {
		return parsedValue[timestamp]{convertDays(value-serialDayOfUnixEpoch, text), true}
	}
	for _, unitsPerSecond := range []float64{1, 1e3, 1e6, 1e9} {
		// A spreadsheet that shows 1.7735E+09 saves only those digits.
		seconds := value / unitsPerSecond
		if seconds >= 9e8 && seconds < endUnixSeconds && !strings.Contains(text, "e") {
			written := timestamp{zonedTime: zonedTime{localSeconds: int64(seconds)}, isInstant: true,
				hasTimeOfDay: true, isUnixTime: true}
			if len(text) == len("2006010215") && text[:2] == "20" {
				_, err := time.Parse("20060102", text[:8])
				written.mayBeDateAndHour = err == nil && text[8:] <= "24"
			}
			return parsedValue[timestamp]{written, true}
		}
	}
	return parsedValue[timestamp]{}
}
