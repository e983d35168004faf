package sensor

// The limits on the size of a file are in package csvtable.
const (
	// minYear and maxYear limit timestamps, and with them the length of a series.
	minYear, maxYear = 2000, 2099
	// maxCount limits a reading. A larger one is a sensor's error code or a wrong column.
	maxCount = 1e6
	// minClockChangeHours is the shortest distance between two hours that may each hold
	// conflicting readings, as the hour does that repeats when daylight saving time ends.
	minClockChangeHours = 90 * HoursPerDay
)
