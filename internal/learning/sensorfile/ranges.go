package sensorfile

import (
	"fmt"
	"regexp"
	"strings"
)

const rangeEndPattern = `(\d{1,2}(?:[:h]?\d\d)?(?::\d\d)?h?) ?(?:([ap])\.? ?(?:m\.?)?)?`

// timeRangePattern captures the time and the A or P of both ends of a range such as 07:00-07:59 or 7-8 AM.
var timeRangePattern = regexp.MustCompile(`^` + rangeEndPattern + ` ?(?:-|–|—|to) ?` + rangeEndPattern + `$`)

// cutTimeRange replaces a range of up to an hour at the end of text with its start.
func (p *timestampParser) cutTimeRange(text string) (withStart string, isRange bool) {
	for index := 0; strings.ContainsAny(text[index:], "-–—o"); {
		if match := timeRangePattern.FindStringSubmatch(text[index:]); match != nil {
			start, isRange := p.findRangeStart(match[1], match[2], match[3], match[4])
			return text[:index] + start, isRange
		}
		separatorIndex := strings.IndexAny(text[index:], " t_")
		if separatorIndex < 0 {
			break
		}
		index += separatorIndex + 1
	}
	return "", false
}

// findRangeStart returns the start as hh:mm. A start without AM or PM takes the one that puts it
// shortly before the end, so 11-12 PM starts at 11 AM.
func (p *timestampParser) findRangeStart(
	startText, startMeridiem, endText, endMeridiem string,
) (start string, isRange bool) {
	listTimes := func(text, meridiem, otherMeridiem string) []parsedValue[timestamp] {
		switch {
		case meridiem != "":
			return []parsedValue[timestamp]{p.parseTime(text + meridiem + "m")}
		case otherMeridiem != "":
			return []parsedValue[timestamp]{p.parseTime(text + "am"), p.parseTime(text + "pm")}
		default:
			return []parsedValue[timestamp]{p.parseTime(text)}
		}
	}
	for _, first := range listTimes(startText, startMeridiem, endMeridiem) {
		for _, last := range listTimes(endText, endMeridiem, startMeridiem) {
			seconds := first.value.localSeconds
			duration := (last.value.localSeconds - seconds + 2*secondsPerDay) % secondsPerDay
			// The hour in which the clock changes is written as 01:00-03:00 or 01:00-01:00.
			isClockChange := seconds < 4*secondsPerHour && (duration == 0 || duration == 2*secondsPerHour)
			if first.isValid && last.isValid && (duration > 0 && duration <= secondsPerHour || isClockChange) {
				return fmt.Sprintf("%02d:%02d", seconds/secondsPerHour, seconds/60%60), true
			}
		}
	}
	return "", false
}
