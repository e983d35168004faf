package sensor

import "slices"

// CountStuckHours returns the number of equal readings at the end of s if the sensor is stuck, and
// otherwise zero.
func (s *Series) CountStuckHours() int {
	return (&Series{Counts: slices.Clone(s.Counts)}).removeStuckRuns()
}

// RemoveStuckPeriods turns the earlier periods in which the sensor was stuck into gaps, as a unit does,
// and returns the number of their readings.
func (s *Series) RemoveStuckPeriods() int {
	readingCount := s.CountReadings()
	s.removeStuckRuns()
	return readingCount - s.CountReadings()
}

// RemoveFinalStuckPeriod cuts off the readings that would be such a period if another count followed,
// and returns their number.
func (s *Series) RemoveFinalStuckPeriod() int {
	extended := Series{Counts: append(slices.Clone(s.Counts), -1)}
	removedCount := extended.RemoveStuckPeriods()
	if removedCount > 0 {
		copy(s.Counts, extended.Counts)
		*s = *s.trimGaps()
	}
	return removedCount
}

// removeStuckRuns turns each long run of equal readings into a gap, and returns the number of
// readings in such a run at the end of s. Gaps do not interrupt a run. Earlier runs of up to
// maxQuietCount stay, because the stop may have been closed.
func (s *Series) removeStuckRuns() (finalRunLength int) {
	startIndex, runLength := 0, 0
	for index, count := range s.Counts {
		switch {
		case IsGap(count):
		case runLength > 0 && count == s.Counts[startIndex]:
			runLength++
		default:
			if runLength >= minStuckHours && s.Counts[startIndex] > maxQuietCount {
				for ; startIndex < index; startIndex++ {
					s.Counts[startIndex] = gap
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
