// Package sensor reads hourly passenger counts from CSV files and generates synthetic
// ones. docs/training.md describes the accepted files.
//
// Errors name the file, the line and the cause, but never a value from the file, because
// logs may leave the unit. All functions are safe for concurrent use.
package sensor

import (
	"math"
	"strconv"
	"time"
)

// Calendar constants.
const (
	HoursPerDay    = 24
	HoursPerWeek   = 7 * HoursPerDay
	secondsPerHour = 3600
)

// Series holds the counts of one stop in consecutive hours of its local wall clock.
type Series struct {
	// StartHour is the hour of Counts[0], counted from 1970-01-01 00:00.
	StartHour int64
	// Counts holds non-negative values, and NaN for an hour without a reading.
	Counts []float32
}

// IsGap reports whether count marks an hour without a reading.
func IsGap(count float32) bool { return math.IsNaN(float64(count)) }

// IsWeekend reports whether hour is on a Saturday or a Sunday.
func IsWeekend(hour int64) bool {
	weekday := time.Weekday((hour/HoursPerDay + int64(time.Thursday)) % 7)
	return weekday == time.Saturday || weekday == time.Sunday
}

// FormatHour returns the start of hour as "2006-01-02 15:04".
func FormatHour(hour int64) string {
	return time.Unix(hour*secondsPerHour, 0).UTC().Format("2006-01-02 15:04")
}

// FormatCount returns the shortest decimal form of count, or "" for a gap.
func FormatCount(count float32) string {
	if IsGap(count) {
		return ""
	}
	return strconv.FormatFloat(float64(count), 'f', -1, 32)
}

// FormatCSV returns s as a sensor CSV file.
func (s *Series) FormatCSV() []byte {
	file := []byte("timestamp,count\n")
	for index, count := range s.Counts {
		file = append(file, FormatHour(s.StartHour+int64(index))+","+FormatCount(count)+"\n"...)
	}
	return file
}
