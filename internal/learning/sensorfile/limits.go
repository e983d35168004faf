package sensorfile

import (
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

const (
	hoursPerDay, hoursPerWeek     = series.HoursPerDay, series.HoursPerWeek
	secondsPerHour, secondsPerDay = series.SecondsPerHour, series.SecondsPerDay
)

// The limits on lines and records are in package csvtable. The size of a file has no limit.
const (
	// minYear and maxYear limit timestamps, and with them the length of a series.
	minYear, maxYear = 2000, 2099
	// maxServiceDayHours limits a time of day. Timetables count past 24:00 until service ends.
	maxServiceDayHours = 2 * hoursPerDay
	// maxCount limits a reading. A larger one is a sensor's error code or a wrong column.
	maxCount = 1e6
	// maxKeyCount limits the keys of a stop whose rows count intervals.
	maxKeyCount = 4096
	// recordWindowRows is the least number of earlier rows of a stop with which a row of an interval is compared.
	recordWindowRows = 100_000
	// maxSettleDelay stays below the age at which a unit reports a stale sensor.
	maxSettleDelay = 48 * time.Hour
	// maxZeroRunHours is the longest run of hours without rows that missing_row fills with zeros. A longer one
	// is an outage.
	maxZeroRunHours = hoursPerDay
	// maxZoneOffset is the largest distance of a local time from UTC.
	maxZoneOffset = 14 * time.Hour
	// A follower has a checksum for each checksumBlockSize bytes that it has read, and compares those at
	// the ends and up to maxCheckedBlockCount others at a time.
	checksumBlockSize, maxCheckedBlockCount = 256 << 10, 64
	// maxProfileRows limits the rows from which Propose derives a declaration.
	maxProfileRows = 50_000
)

// The tolerances of timestamps.
const (
	// An hourly start label may be maxJitterSeconds early. One within nearHourSeconds of a full hour is near it.
	maxJitterSeconds, nearHourSeconds = 5, 600
	// The end label of a row without an interval may be maxEndDelaySeconds late, and that of an interval of five
	// minutes or more at least maxLongEndDelaySeconds.
	maxEndDelaySeconds, maxLongEndDelaySeconds = 30, 270
)

// These thresholds only refuse a file. None of them selects a reading.
const (
	// maxAmbiguousFraction is the share of rows with two interpretations, such as 1.234, that counts as
	// damage. Skipping more would remove the peak hours.
	maxAmbiguousFraction = 0.01
	// One cause may affect maxMisreadFraction of the rows or hours, or fewer than minMisreadCount.
	maxMisreadFraction, minMisreadCount = 0.1, 12
	// maxStatedOffsets allows for UTC, two seasons and a change of the time zone.
	maxStatedOffsets = 4
)
