package sensorfile

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// hasLocalTimes reports whether the UTC hours of the rows depend on the time zone.
func (r *reader) hasLocalTimes() bool {
	if r.location != nil {
		return r.history.localTimeCount >= r.history.instantCount
	}
	return r.conventions[timeKind].choice != secondInterpretation
}

func (h *hourTotal) getLocalHour(hour int64) int64 {
	return series.Zone{}.AppendOffset(hour, h.offsetSeconds).GetLocalHour(hour)
}

// buildSeries returns the hours up to maxHour that the rows of s give so far, or the error that refuses the file.
func (r *reader) buildSeries(s *stopRows, maxHour int64) (*series.Series, *Report, error) {
	report := &Report{
		aggregation: r.aggregation, countColumn: r.table.ColumnNames[countColumn], timeZone: r.TimeZone,
		hasEndLabels: r.label == labelEnd, skipped: s.skipped, conversion: r.conversion, gapCauses: map[int64]cause{},
	}
	hours := slices.Sorted(maps.Keys(s.hours))
	removeHours := func(reason cause, isRemoved func(hour int64) bool) {
		hours = slices.DeleteFunc(hours, func(hour int64) bool {
			if isRemoved(hour) {
				report.addGap(hour, s.hours[hour], reason)
			}
			return isRemoved(hour)
		})
	}
	removeHours(causeFutureTime, func(hour int64) bool { return hour > maxHour })
	firstHour, lastHour := s.findPlausibleRange(hours)
	removeHours(causeOutlierDate, func(hour int64) bool { return hour < firstHour || hour > lastHour })
	timeSeries := &series.Series{}
	if len(hours) > 0 {
		timeSeries = r.fillSeries(s, hours, report)
	}
	return timeSeries, report, r.checkFile(s, hours, timeSeries, report)
}

// fillSeries gives each of hours its exact count or a gap with a cause.
func (r *reader) fillSeries(s *stopRows, hours []int64, report *Report) *series.Series {
	firstHour, lastHour := hours[0], hours[len(hours)-1]
	timeSeries := &series.Series{
		StartHour: firstHour, Counts: slices.Repeat([]float32{series.Gap}, int(lastHour+1-firstHour)),
		Zone: series.NewZone(r.location, firstHour, lastHour+1),
	}
	var increases map[int64]float64
	if r.aggregation == aggregationIncrease {
		increases = s.computeIncreases(hours)
	}
	var unendedHour int64
	if r.isGrowing && s.hidesMissingRows() {
		unendedHour = r.findUnendedHour()
	}
	for index, hour := range hours {
		total := s.hours[hour]
		if r.location == nil && !r.hasLocalTimes() {
			timeSeries.Zone = timeSeries.Zone.AppendOffset(hour, total.offsetSeconds)
		}
		count, reason := s.computeCount(hour, increases)
		switch {
		case hour == unendedHour:
			report.gapCauses[hour] = causeUnendedLine
		// The open hour and the first reading of a running total are no damage.
		case reason == causeIncompleteHour && hour == lastHour,
			reason == causeUnknownIncrease && (index == 0 || hour == lastHour):
			report.gapCauses[hour] = reason
		case reason != noCause:
			report.addGap(hour, total, reason)
		default:
			timeSeries.Counts[hour-firstHour] = float32(count)
		}
		if r.MissingRow != missingRowZero || index == 0 || hour-hours[index-1] > maxZeroRunHours+1 {
			continue
		}
		for emptyHour := hours[index-1] + 1; emptyHour < hour; emptyHour++ {
			if fault := s.lineFaults[emptyHour]; fault != noCause {
				report.gapCauses[emptyHour] = fault
			} else if emptyHour != unendedHour {
				timeSeries.Counts[emptyHour-firstHour] = 0
			}
		}
	}
	return timeSeries.TrimGaps()
}

// computeCount returns the count of an hour with rows, or the cause of its gap.
func (s *stopRows) computeCount(hour int64, increases map[int64]float64) (float64, cause) {
	total := s.hours[hour]
	if reason := s.findFault(hour); reason != noCause {
		return 0, reason
	}
	count := total.total
	switch {
	case s.aggregation == aggregationIncrease:
		if count = increases[hour]; math.IsNaN(count) {
			return 0, causeUnknownIncrease
		}
	case s.aggregation == aggregationMean && s.kind == intervalRows:
		count /= float64(s.countIntervals() * max(1, len(s.expectedKeys)))
	case s.aggregation == aggregationMean:
		count /= float64(total.rowCount)
	case s.aggregation == "" && total.rowCount > 1:
		return 0, causeUnknownAggregation
	}
	if count > maxCount {
		return 0, causeCountOutOfRange
	}
	return max(count, 0), noCause // A replaced fraction can leave a rounding error below zero.
}

// isOrderReliable reports whether both occurrences of a repeated hour have all their rows. A lost or a retried row
// of one moves the later rows to the other. Only the end of the rows, or a pause over both, explains a missing one.
func (s *stopRows) isOrderReliable(repeatedHours [2]int64) bool {
	isPause := s.hours[repeatedHours[0]] == nil && s.hours[repeatedHours[1]] == nil && s.hours[repeatedHours[1]+1] == nil
	mayLackHour := isPause || s.latestHour <= repeatedHours[0]
	for _, hour := range repeatedHours {
		switch total := s.hours[hour]; {
		case s.lineFaults[hour] != noCause, total == nil && !mayLackHour:
			return false
		case total != nil && (total.faults != 0 || int(total.rowCount+total.missingCount) != s.countExpectedRows()):
			return false
		}
	}
	return s.repeated.unpairedLabelCounts[repeatedHours[0]] == 0 && !s.mayHaveCopiedHour(repeatedHours)
}

// mayHaveCopiedHour reports whether consecutive hours whose rows may have the same labels are equal, beside an hour
// without rows. One of them may then hold a copy of the other in place of its own missing rows.
func (s *stopRows) mayHaveCopiedHour(repeatedHours [2]int64) bool {
	return slices.ContainsFunc(repeatedHours[:], func(hour int64) bool {
		earlier, later := s.hours[hour-1], s.hours[hour]
		return earlier != nil && later != nil && earlier.repeatedHours == later.repeatedHours &&
			earlier.total == later.total && (s.hours[hour-2] == nil || s.hours[hour+1] == nil)
	})
}

// findFault returns the cause for which the rows of an hour give no count, or noCause.
func (s *stopRows) findFault(hour int64) cause {
	switch total := s.hours[hour]; {
	case s.lineFaults[hour] != noCause:
		return s.lineFaults[hour]
	case total.faults != 0:
		return cause(bits.TrailingZeros32(total.faults))
	case total.repeatedHours[0] != 0 && !s.isOrderReliable(total.repeatedHours):
		return causeRepeatedHour
	case total.rowCount == 0:
		return causeMissingCount
	case s.aggregation == aggregationIncrease: // Only the last reading matters.
		return noCause
	case total.missingCount > 0 && (s.aggregation != aggregationMean || s.kind == intervalRows):
		return causeMissingCount
	case int(total.rowCount) < s.countExpectedRows():
		return causeIncompleteHour
	case s.mayHaveDayTotal(hour):
		return causeDayTotal
	default:
		return noCause
	}
}

// mayHaveDayTotal reports whether an hour has rows without a time of day that nearly equal the sum of the other rows
// of their date, and no rows follow in the hour after midnight.
func (s *stopRows) mayHaveDayTotal(hour int64) bool {
	const maxLostFraction = 0.2
	total := s.hours[hour]
	if total.bareTotal == 0 || s.hours[hour+1] != nil && s.countExpectedRows() > 0 {
		return false
	}
	dayTotal := -total.bareTotal
	for distance := range int64(hoursPerDay) {
		if other := s.hours[hour+distance]; other != nil {
			dayTotal += other.total
		}
	}
	return math.Abs(dayTotal-total.bareTotal) <= maxLostFraction*total.bareTotal
}
