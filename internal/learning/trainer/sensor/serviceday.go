package sensor

import (
	"iter"
	"maps"
	"math"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// serviceDateNames are the names of a date column whose day may end after midnight.
var serviceDateNames = []string{"service_date", "service_day", "operating_date"}

// lateHourCount is the number of hours from minServiceStartHour that may end a service day or start one.
const lateHourCount = maxWrappedHour - minServiceStartHour

// serviceDayRun holds the local seconds of the latest consecutive rows that ascend within one written date.
type serviceDayRun struct {
	dayStart, firstSecond, previousSecond int64
	// constantFields holds the stop and the other fields that all rows have in common, by column.
	constantFields map[int]string
	// hasWrapped tells that the rows have continued from the evening to the first hours of the same date.
	hasWrapped bool
	late       lateRows
}

// listCategories yields the stop and the other fields of row.
func listCategories(row *csvtable.Row) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if yield(-1, row.Fields[stopColumn]) {
			row.ListOtherFields()(yield)
		}
	}
}

func newServiceDayRun(dayStart, firstSecond int64, row *csvtable.Row) serviceDayRun {
	return serviceDayRun{dayStart: dayStart, firstSecond: firstSecond, constantFields: maps.Collect(listCategories(row))}
}

// removeChangedFields reports whether row changes any of constantFields.
func (s *serviceDayRun) removeChangedFields(row *csvtable.Row) (hasChanged bool) {
	for column, field := range listCategories(row) {
		if constant, isConstant := s.constantFields[column]; isConstant && constant != field {
			delete(s.constantFields, column)
			hasChanged = true
		}
	}
	return hasChanged
}

// lateRows divides the wrapped rows from minServiceStartHour at their longest pause. Each set has a bit for each of their hours.
type lateRows struct {
	maxPause int64
	// nightHours have rows before the first pause of about that length, morningHours after the last one, and unclearHours between them.
	nightHours, unclearHours, morningHours uint
}

func (l *lateRows) addPause(pause int64) {
	const minPauseRatio = 1.5
	if float64(pause) > minPauseRatio*float64(l.maxPause) {
		*l = lateRows{maxPause: pause, nightHours: l.nightHours | l.unclearHours | l.morningHours}
	} else if minPauseRatio*float64(pause) >= float64(l.maxPause) {
		*l = lateRows{maxPause: max(pause, l.maxPause), nightHours: l.nightHours, unclearHours: l.unclearHours | l.morningHours}
	}
}

// serviceDays reads a time that wraps at midnight as one from 24:00, if that is the convention of the file.
type serviceDays struct {
	run serviceDayRun
	// conflictingHours holds the written hours that lack a late row or may have one of another day.
	conflictingHours map[int64]bool
}

// addTimestamp lets each wrap vote for that convention. A date that starts with its first hours or continues after a
// wrap, and any other descent, votes against it. Wrapped rows from minServiceStartHour may start another route, so
// they also need the lateWrapping of their hour.
func (d *serviceDays) addTimestamp(written *timestamp, row *csvtable.Row, c *conventions) {
	s, wrapping := &d.run, &c.wrapping
	if written.isAfterMidnight || written.isInstant {
		wrapping.votes[0]++
		return
	}
	second := written.localSeconds % secondsPerDay
	dayStart, isLate := written.localSeconds-second, second >= minServiceStartHour*secondsPerHour
	mayWrap := second < min(s.firstSecond, maxWrappedHour*secondsPerHour)
	// A descent or another route divides the rows more clearly than any pause.
	pause := second - s.previousSecond
	if s.removeChangedFields(row) || pause < 0 {
		pause = secondsPerDay
	}
	switch {
	case dayStart != s.dayStart:
		d.voteOnLateRows(math.MaxInt64, c)
		if *s = newServiceDayRun(dayStart, second, row); !isLate {
			wrapping.votes[0]++
		}
	case s.hasWrapped && !mayWrap: // The date continues, so its rows are in another order.
		d.voteOnLateRows(pause, c)
		*s = newServiceDayRun(dayStart, second, row)
		wrapping.votes[0]++
	case s.hasWrapped && isLate:
		s.late.addPause(pause)
		s.late.morningHours |= 1 << (second/secondsPerHour - minServiceStartHour)
	case s.hasWrapped:
	case mayWrap && !isLate && s.previousSecond >= minWrappingHour*secondsPerHour:
		s.hasWrapped = true
		if wrapping.votes[1]++; wrapping.votes[1] == 1 { // A single wrap may be an export that repeats its first day.
			wrapping.votes[0]++
		}
	case second < s.previousSecond-secondsPerHour:
		*s = newServiceDayRun(dayStart, second, row)
		wrapping.votes[0]++
	}
	s.previousSecond = second
	if s.hasWrapped && wrapping.choice == secondInterpretation && (!isLate || c.lateWrapping[second/secondsPerHour-minServiceStartHour].choice == secondInterpretation) {
		written.localSeconds, written.isAfterMidnight = written.localSeconds+secondsPerDay, true
	}
}

// voteOnLateRows takes the pause that ends the run.
func (d *serviceDays) voteOnLateRows(pause int64, c *conventions) {
	late := &d.run.late
	late.addPause(pause)
	for index := range c.lateWrapping {
		wrapping, bit := &c.lateWrapping[index], uint(1)<<index
		isConflicting := late.unclearHours&bit != 0
		for side, hours := range [2]uint{late.morningHours, late.nightHours} {
			if hours&bit != 0 {
				wrapping.votes[side]++
				isConflicting = isConflicting || wrapping.choice != firstInterpretation+interpretation(side)
			}
		}
		if isConflicting {
			d.markLateHour(d.conflictingHours, index)
		}
	}
}

// markLateHour adds to hours the two written hours that the late rows of the run at index may belong to.
func (d *serviceDays) markLateHour(hours map[int64]bool, index int) {
	hour := d.run.dayStart/secondsPerHour + minServiceStartHour + int64(index)
	hours[hour], hours[hour+HoursPerDay] = true, true
}

// removeConflictingHours removes the hours of the late rows whose neighbors contradict the convention of the file.
func (d *serviceDays) removeConflictingHours(f *hourFilter, c *conventions) {
	if d == nil || c.wrapping.choice != secondInterpretation {
		return
	}
	// The last rows of the file may end their date.
	hours, late := maps.Clone(d.conflictingHours), &d.run.late
	for index := range c.lateWrapping {
		if (late.nightHours|late.unclearHours|late.morningHours)&(1<<index) != 0 && c.lateWrapping[index].choice != secondInterpretation {
			d.markLateHour(hours, index)
		}
	}
	f.removeHours(causeUnknownServiceDay, func(_ int64, total *hourTotal) bool {
		return hours[total.written.writtenStart/secondsPerHour] || hours[(total.written.writtenStart+secondsPerHour-1)/secondsPerHour]
	})
}
