package sensor

// serviceDateNames are the names of a date column whose day may end after midnight.
var serviceDateNames = []string{"service_date", "service_day", "operating_date"}

// serviceDayRun holds the local seconds of the latest consecutive rows that ascend within one written date.
type serviceDayRun struct {
	dayStart, firstSecond, previousSecond int64
	// hasWrapped tells that the rows have continued from the evening to the first hours of the same date.
	hasWrapped bool
	// latePause is the time from the last wrapped row before minServiceStartHour to the first one after it.
	latePause int64
}

// addTimestamp reads a time that wraps at midnight as one from 24:00, if that is the convention of the file. Each
// wrap votes for it. A date that starts with its first hours or continues after a wrap, and any other descent, votes against it.
// Wrapped rows from minServiceStartHour may start another route, so they also need lateWrapping, for which they vote
// if they end their date, or are nearer to the rows before them than to those after them.
func (s *serviceDayRun) addTimestamp(written *timestamp, wrapping, lateWrapping *convention) {
	if written.isAfterMidnight || written.isInstant {
		wrapping.votes[0]++
		return
	}
	second := written.localSeconds % secondsPerDay
	dayStart := written.localSeconds - second
	mayWrap := second < min(s.firstSecond, maxWrappedHour*secondsPerHour)
	hasLateRows := s.hasWrapped && s.previousSecond >= minServiceStartHour*secondsPerHour
	switch {
	case dayStart != s.dayStart:
		if hasLateRows {
			lateWrapping.votes[1]++
		}
		if *s = (serviceDayRun{dayStart: dayStart, firstSecond: second}); second < minServiceStartHour*secondsPerHour {
			wrapping.votes[0]++
		}
	case s.hasWrapped && !mayWrap: // The date continues, so its rows are in another order.
		if hasLateRows && s.latePause < second-s.previousSecond {
			lateWrapping.votes[1]++
		} else if hasLateRows {
			lateWrapping.votes[0]++
		}
		*s = serviceDayRun{dayStart: dayStart, firstSecond: second}
		wrapping.votes[0]++
	case s.hasWrapped:
		if !hasLateRows {
			s.latePause = second - s.previousSecond
		}
	case mayWrap && second < minServiceStartHour*secondsPerHour && s.previousSecond >= minWrappingHour*secondsPerHour:
		s.hasWrapped = true
		if wrapping.votes[1]++; wrapping.votes[1] == 1 { // A single wrap may be an export that repeats its first day.
			wrapping.votes[0]++
		}
	case second < s.previousSecond-secondsPerHour:
		s.firstSecond = second
		wrapping.votes[0]++
	}
	s.previousSecond = second
	if s.hasWrapped && wrapping.choice == secondInterpretation && (second < minServiceStartHour*secondsPerHour || lateWrapping.choice == secondInterpretation) {
		written.localSeconds, written.isAfterMidnight = written.localSeconds+secondsPerDay, true
	}
}
