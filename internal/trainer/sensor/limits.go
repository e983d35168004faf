package sensor

const (
	// maxFileSize limits a CSV file. A year of readings once a minute has about 12 MiB.
	maxFileSize = 32 << 20
	// maxHeaderLine is the last line on which the header may be, below titles and comments.
	maxHeaderLine = 50
	// maxLineSize limits a line, and with it the number of fields of a record.
	maxLineSize = 64 << 10
	// minYear and maxYear limit timestamps, and with them the length of a series.
	minYear, maxYear = 2000, 2099
	// maxCount limits a reading. A larger one is a sensor's error code or a wrong column.
	maxCount = 1e6
	// minClockChangeHours is the shortest distance between two hours that may each hold
	// conflicting readings, as the hour does that repeats when daylight saving time ends.
	minClockChangeHours = 90 * HoursPerDay
)
