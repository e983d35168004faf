package series

import "slices"

const (
	// minStuckHours is the number of equal consecutive readings at which a sensor is stuck.
	minStuckHours = HoursPerDay
	// minStuckQuietHours replaces it for counts of up to maxQuietCount, which a quiet stop repeats
	// for days.
	minStuckQuietHours, maxQuietCount = HoursPerWeek, 1
)

// CountStuckHours returns the number of equal readings at the end of s if the sensor is stuck, and
// otherwise zero.
func (s *Series) CountStuckHours() int {
	return (&Series{Counts: slices.Clone(s.Counts)}).RemoveStuckRuns()
}

// RemoveStuckPeriods turns the earlier periods in which the sensor was stuck into gaps, as a unit does,
// and returns the number of their readings.
func (s *Series) RemoveStuckPeriods() int {
	readingCount := s.CountReadings()
	s.RemoveStuckRuns()
	return readingCount - s.CountReadings()
}

// RemoveFinalStuckPeriod cuts off the readings that CountStuckHours counts, and returns their number. A
// series that has only one count of up to maxQuietCount stays, because the stop may be unused.
func (s *Series) RemoveFinalStuckPeriod() int {
	stuckCount, endIndex := s.CountStuckHours(), len(s.Counts)
	if stuckCount == s.CountReadings() && !slices.ContainsFunc(s.Counts, func(count float32) bool { return count > maxQuietCount }) {
		return 0
	}
	for remainingCount := stuckCount; remainingCount > 0; endIndex-- {
		if !IsGap(s.Counts[endIndex-1]) {
			remainingCount--
		}
	}
	if stuckCount > 0 {
		*s = *s.Slice(0, endIndex).TrimGaps()
	}
	return stuckCount
}

// RemoveStuckRuns turns each long run of equal readings into a gap, and returns the number of
// readings in such a run at the end of s. Gaps do not interrupt a run. Earlier runs of up to
// maxQuietCount stay, because the stop may have been closed.
func (s *Series) RemoveStuckRuns() (finalRunLength int) {
	startIndex, runLength := 0, 0
	for index, count := range s.Counts {
		switch {
		case IsGap(count):
		case runLength > 0 && count == s.Counts[startIndex]:
			runLength++
		default:
			if runLength >= minStuckHours && s.Counts[startIndex] > maxQuietCount {
				for ; startIndex < index; startIndex++ {
					s.Counts[startIndex] = Gap
				}
			}
			startIndex, runLength = index, 1
		}
	}
	if runLength >= minStuckQuietHours || runLength >= minStuckHours && s.Counts[startIndex] > maxQuietCount {
		return runLength
	}
	return 0
}
