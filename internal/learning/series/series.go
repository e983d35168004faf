// Package series holds the hourly counts of one stop, the time zone rules that map them to the local clock, and a
// generator of synthetic stops. It reads no clock and no file, apart from the system's time zone database.
package series

import (
	"math"
	"strconv"
	"time"
)

// Calendar constants.
const (
	HoursPerDay    = 24
	HoursPerWeek   = 7 * HoursPerDay
	SecondsPerHour = 3600
	SecondsPerDay  = HoursPerDay * SecondsPerHour
)

// MaxHistoryHours limits the series of a unit, and with it the work of a round.
const MaxHistoryHours = 53 * HoursPerWeek

// Series holds the counts of one stop in consecutive elapsed hours. These are the hours of the
// local clock, each identified by the UTC hour in which it starts.
type Series struct {
	// StartHour is the UTC hour of Counts[0], counted from 1970-01-01 00:00.
	StartHour int64
	// Counts holds NaN for an hour without a reading. Only noisy counts can be negative.
	Counts []float32
	// Zone is empty for local times without a known zone, which then stand in for UTC.
	Zone Zone
}

// GetTime returns the local time at which the hour at index starts. index may be outside Counts.
func (s *Series) GetTime(index int) time.Time { return s.Zone.GetTime(s.StartHour + int64(index)) }

// GetLocalHour returns the hour of the local clock at index, counted from 1970-01-01 00:00.
func (s *Series) GetLocalHour(index int) int64 {
	return s.Zone.GetLocalHour(s.StartHour + int64(index))
}

// GetLagIndex returns the index lag hours before index, which may be negative. A lag of whole days
// keeps the time of day across a change of the clock.
func (s *Series) GetLagIndex(index, lag int) int {
	if lag%HoursPerDay != 0 {
		return index - lag
	}
	clockChange := int(s.GetLocalHour(index)-s.GetLocalHour(index-lag)) - lag
	return min(index-lag+clockChange, index-1)
}

// IsOutsideService reports whether s has no reading in the hour of the week of index, in the last nine weeks that
// cover it, which exclude those of an outage. One gap may be a fault. Without two, the same hour of the other
// weekdays or weekend days decides, and without two of those, that of all days.
func (s *Series) IsOutsideService(index int) bool {
	const maxPeriodCount = 9
	for _, step := range []struct {
		lag      int
		isAnyDay bool
	}{{HoursPerWeek, true}, {HoursPerDay, false}, {HoursPerDay, true}} {
		gapCount := 0
		for earlierIndex := index; earlierIndex >= 0 && gapCount < maxPeriodCount; earlierIndex = s.GetLagIndex(earlierIndex, step.lag) {
			isComparable := step.isAnyDay || IsWeekend(s.GetLocalHour(earlierIndex)) == IsWeekend(s.GetLocalHour(index))
			if earlierIndex < len(s.Counts) && isComparable && !s.isInOutage(earlierIndex) {
				if gapCount++; !IsGap(s.Counts[earlierIndex]) {
					return false
				}
			}
		}
		if gapCount >= 2 {
			return true
		}
	}
	return false
}

// isInOutage reports whether index is in a gap that no weekly schedule explains: one of a week or more.
func (s *Series) isInOutage(index int) bool {
	startIndex, endIndex := index, index
	for endIndex < len(s.Counts) && IsGap(s.Counts[endIndex]) {
		endIndex++
	}
	for endIndex > index && startIndex > 0 && IsGap(s.Counts[startIndex-1]) {
		startIndex--
	}
	return endIndex-startIndex >= HoursPerWeek
}

// Slice returns the hours from startIndex to before endIndex. It shares the counts of s.
func (s *Series) Slice(startIndex, endIndex int) *Series {
	return &Series{StartHour: s.StartHour + int64(startIndex), Counts: s.Counts[startIndex:endIndex:endIndex], Zone: s.Zone}
}

// TrimGaps returns s without the gaps at its start and end.
func (s *Series) TrimGaps() *Series {
	startIndex, endIndex := 0, len(s.Counts)
	for startIndex < endIndex && IsGap(s.Counts[startIndex]) {
		startIndex++
	}
	for startIndex < endIndex && IsGap(s.Counts[endIndex-1]) {
		endIndex--
	}
	return s.Slice(startIndex, endIndex)
}

// CountReadings returns the number of hours that are not gaps.
func (s *Series) CountReadings() (readingCount int) {
	for _, count := range s.Counts {
		if !IsGap(count) {
			readingCount++
		}
	}
	return readingCount
}

// Gap marks an hour without a reading. It is NaN, so only IsGap recognizes it.
var Gap = float32(math.NaN())

// IsGap reports whether count marks an hour without a reading.
func IsGap(count float32) bool { return math.IsNaN(float64(count)) }

// IsWeekend reports whether localHour is on a Saturday or a Sunday.
func IsWeekend(localHour int64) bool {
	weekday := time.Weekday((localHour/HoursPerDay + int64(time.Thursday)) % 7)
	return weekday == time.Saturday || weekday == time.Sunday
}

// FormatHour returns the start of localHour as "2006-01-02 15:04".
func FormatHour(localHour int64) string {
	return time.Unix(localHour*SecondsPerHour, 0).UTC().Format("2006-01-02 15:04")
}

// FormatCount returns the shortest decimal form of count, or "" for a gap.
func FormatCount(count float32) string {
	if IsGap(count) {
		return ""
	}
	return strconv.FormatFloat(float64(count), 'f', -1, 32)
}

// FormatCSV returns s as a sensor CSV file in local time, with a row for each hour. A negative
// noisy count becomes zero.
func (s *Series) FormatCSV() []byte {
	return s.formatColumn("count", func(count float32) float32 { return max(count, 0) })
}

// FormatLogCSV is FormatCSV with the column log_count, which is log(1 + count) and not clamped.
func (s *Series) FormatLogCSV() []byte {
	return s.formatColumn("log_count", func(count float32) float32 { return float32(math.Log1p(float64(count))) })
}

func (s *Series) formatColumn(name string, convertCount func(float32) float32) []byte {
	file := []byte("timestamp," + name + "\n")
	for index, count := range s.Counts {
		file = append(file, FormatHour(s.GetLocalHour(index))+","+FormatCount(convertCount(count))+"\n"...)
	}
	return file
}
