package sensor

import (
	"fmt"
	"math/bits"
	"regexp"
)

var (
	startLabelPattern = regexp.MustCompile(`(?i)start|begin`)
	// endLabelPattern matches "hour_ending", "PeriodEnd" and "PERIODEND", but not "calendar_date".
	endLabelPattern = regexp.MustCompile(`(?i:(?:^|[^a-z]|interval|period|hour|time)end|ending|until)|[a-z]End`)
)

// intervalLabel tells whether the timestamps of a file start or end the intervals of their rows.
type intervalLabel struct {
	// name is labelStart or labelEnd. If it is empty, the file is read as with labelStart unless it
	// shows signs of labelEnd.
	name string
	// The times of day that occur: 00:00, 24:00, and any after 00:00 up to 01:00, or after 24:00.
	hasDayStart, hasDayEnd, hasFirstHour, hasServiceDayTime bool
	// hasEndedDuringDay tells that a growing file does not consist of whole days.
	hasEndedDuringDay bool
	// writtenHours has a bit for each hour of the day in a timestamp.
	writtenHours uint32
	// previousSeconds is the local time of the latest row that is not at midnight.
	previousSeconds int64
	// midnightSeconds is the written time of a row of 00:00 that follows it, or zero.
	midnightSeconds int64
}

// chooseIntervalLabel returns the label that the name of a column states, or "".
func chooseIntervalLabel(name string) string {
	switch {
	case startLabelPattern.MatchString(name):
		return labelStart
	case endLabelPattern.MatchString(name):
		return labelEnd
	default:
		return ""
	}
}

// addTimestamp records the time of day of written. With labelEnd, it moves a 00:00 that follows the
// last hour of its own date to the next date, and any other 00:00 too if that is the convention of the file.
func (l *intervalLabel) addTimestamp(written *timestamp, midnight *convention) {
	if written.isRangeStart && l.name == labelEnd {
		return
	}
	second := written.localSeconds % secondsPerDay
	isMidnight := second == 0 && !written.isAfterMidnight
	if l.name == labelEnd {
		l.voteOnMidnight(written.localSeconds, isMidnight, midnight)
	}
	if l.writtenHours |= 1 << (second / secondsPerHour); second != 0 {
		l.previousSeconds = written.localSeconds
	}
	switch {
	case second == 0 && !l.hasDayStart && (l.previousSeconds-written.localSeconds)/secondsPerHour == HoursPerDay-1:
		if l.hasDayEnd = true; l.name == labelEnd {
			written.localSeconds += secondsPerDay
		}
	case written.isAfterMidnight && second == 0:
		l.hasDayEnd = true
	case written.isAfterMidnight:
		l.hasServiceDayTime = true
	case second == 0:
		// The previous row must be nearer to the end of this date than to another midnight, or later in this date.
		distance := l.previousSeconds - written.localSeconds
		if l.hasDayStart = true; l.name == labelEnd && (l.previousSeconds == 0 || distance > secondsPerHour && 2*distance <= 3*secondsPerDay) {
			if midnight.ambiguousCount++; midnight.choice == secondInterpretation {
				written.localSeconds += secondsPerDay
			}
		}
	case second <= secondsPerHour:
		l.hasFirstHour = true
	}
}

func isWithinAnHour(seconds, otherSeconds int64) bool {
	return max(seconds-otherSeconds, otherSeconds-seconds) <= secondsPerHour
}

// voteOnMidnight lets the rows before and after each run of 00:00 vote for the end of the date that they are beside.
func (l *intervalLabel) voteOnMidnight(seconds int64, isMidnight bool, midnight *convention) {
	var dayStart, neighborSeconds int64
	switch {
	case isMidnight && l.midnightSeconds == 0:
		dayStart, neighborSeconds, l.midnightSeconds = seconds, l.previousSeconds, seconds
	case !isMidnight && l.midnightSeconds != 0:
		dayStart, neighborSeconds, l.midnightSeconds = l.midnightSeconds, seconds, 0
	default:
		return
	}
	// In a file that is sorted by date and door, each door but the first also follows the end of its date.
	const startWeight, endWeight = 32, 2
	switch {
	case isWithinAnHour(neighborSeconds, dayStart):
		midnight.votes[0] += startWeight
	// In a file that is sorted by the time of day, the neighbor is a late label of the next midnight.
	case isWithinAnHour(neighborSeconds, dayStart+secondsPerDay) && neighborSeconds%secondsPerDay > maxLongEndDelaySeconds:
		midnight.votes[1] += endWeight
	default:
		midnight.votes[0]++
	}
}

// checkAmbiguity refuses a file without a label, if labelStart would be a guess. firstMinute is the
// minute of the day of its earliest row if filter lacks that, and otherwise negative.
func (l *intervalLabel) checkAmbiguity(filter *hourFilter, aggregation string, firstMinute int) error {
	if l.name != "" || len(filter.hours) == 0 {
		return nil
	}
	firstHour, lastHour := filter.hours[0], filter.hours[len(filter.hours)-1]
	l.hasEndedDuringDay = l.hasEndedDuringDay || filter.getHourOfDay(lastHour) != 0 || filter.totals[lastHour].minutes != 1
	if firstMinute < 0 {
		firstMinute = 60*filter.getHourOfDay(firstHour) + bits.TrailingZeros64(filter.totals[firstHour].minutes)
	}
	var cause string
	switch {
	case aggregation == AggregationIncrease:
		cause = "a running total may include the interval after its timestamp"
	case l.hasDayEnd && l.hasFirstHour && !l.hasDayStart && !l.hasServiceDayTime:
		cause = "days end with a row for midnight, and none starts with one"
	case !l.hasEndedDuringDay && len(filter.hours) >= HoursPerDay && firstMinute == 60/bits.OnesCount64(filter.totals[filter.hours[1]].minutes):
		cause = "the rows run from one interval after midnight to midnight"
	default:
		return nil
	}
	return fmt.Errorf("timestamps may mark the start or the end of each interval, because %s; set %s to start or end", cause, formatSetting("interval_label"))
}

func (f *hourFilter) getHourOfDay(hour int64) int {
	return int(Zone{}.AppendOffset(0, f.totals[hour].offsetSeconds).GetLocalHour(hour) % HoursPerDay)
}
