package sensor

import "time"

// The limits on lines and records are in package csvtable. The size of a file has no limit.
const (
	// minYear and maxYear limit timestamps, and with them the length of a series.
	minYear, maxYear = 2000, 2099
	// maxServiceDayHours limits a time of day. Timetables count past 24:00 until service ends.
	maxServiceDayHours = 2 * HoursPerDay
	// A service day whose times wrap at midnight starts from minServiceStartHour, has a row from minWrappingHour and
	// then one before minServiceStartHour, and ends before maxWrappedHour.
	minServiceStartHour, minWrappingHour, maxWrappedHour = 3, 18, 5
	// maxCount limits a reading. A larger one is a sensor's error code or a wrong column.
	maxCount = 1e6
	// duplicateWindowRows is the least number of earlier rows with which a row is compared.
	duplicateWindowRows = 100_000
	// maxCategoryCount limits the values of the other columns that count as doors, routes or other categories.
	maxCategoryCount = 64
	// maxAmbiguousFraction is the share of rows with two interpretations, such as 1.234, that counts as
	// damage. Skipping more would remove the peak hours, so the file is refused.
	maxAmbiguousFraction = 0.01
	// A file is refused if one form error affects more than maxMisreadFraction of its rows, and at
	// least minMisreadRows.
	maxMisreadFraction, minMisreadRows = 0.1, 12
	// maxStatedOffsets allows for UTC, two seasons and a change of the time zone.
	maxStatedOffsets = 4
	// A regular series is rounded to the minute within maxJitterSeconds, and recognized as hourly
	// within maxJitterMinutes.
	maxJitterSeconds, maxJitterMinutes = 5, 10
	// maxGridDelayMinutes is the most by which the delays of the rows may vary, with intervals of ten minutes or more.
	maxGridDelayMinutes = 4
	// minRegularFraction is the share of rows that must follow a pattern, such as a fixed interval.
	minRegularFraction = 0.9
	// The fixed interval of a day is that of the intervalWindowDays before and after it, and a daily reset that of resetWindowDays.
	intervalWindowDays, resetWindowDays = 2, 7
	// minSparseOneFraction is the share of ones among the counts that shows omitted zeros. A quarter of it
	// suffices if the counts are below maxSparseMeanRatio of those in complete hours.
	minSparseOneFraction, maxSparseMeanRatio = 0.2, 0.8
	// minRepeatMajority is the ratio of equal to different repeats of rows, or the reverse, that decides what they are.
	minRepeatMajority = 2
	// minPassengerRepeatRatio is the number of equal repeats for each count other than 1 that shows a row for each passenger.
	minPassengerRepeatRatio = 3
	// minRunningTotalIncreases is the number of increases per decrease that marks a running total.
	minRunningTotalIncreases = 2 * HoursPerDay
	// A counter with a daily reset has minDailyResetFraction of its decreases at one time of day.
	minDailyResetFraction = 0.8
	// Unless the options declare it, it also needs minCounterIncreases or minCounterResets, and
	// minCounterHours above zero for each decrease.
	minCounterIncreases, minCounterResets, minCounterHours = 20, 3, 6
	// maxEndDelaySeconds is the time after the end of an interval by which a logger writes its timestamp.
	// maxLongEndDelaySeconds replaces it for intervals of five minutes or more.
	maxEndDelaySeconds, maxLongEndDelaySeconds = 30, 270
	// maxEndJitterSeconds is the change of that delay at which it still counts as constant.
	maxEndJitterSeconds = 45
	// A cluster of at least minNearClusterHours within maxNearClusterDistanceHours of the others has no wrong date.
	minNearClusterHours, maxNearClusterDistanceHours = 6, 2 * HoursPerWeek
	// maxClusterGapHours is the longest gap inside a cluster of hours.
	maxClusterGapHours = 2 * HoursPerDay
	// minOutlierDistanceHours is the distance from all other readings at which less than a day of
	// readings has a wrong date. It is below a year, so that it catches a mistyped year.
	minOutlierDistanceHours = 180 * HoursPerDay
	// A follower has a checksum for each checksumBlockSize bytes that it has read, and compares those at
	// the ends and up to maxCheckedBlockCount others at a time.
	checksumBlockSize, maxCheckedBlockCount = 256 << 10, 64

	// lockTimeout limits the wait for another unit that is writing the record of the device.
	lockTimeout, lockRetryInterval = 30 * time.Second, 10 * time.Millisecond
	// Two files of a device have the same readings if they have minComparedHours in common, among the
	// last maxComparedHours of one, and more than minEqualFraction of the nonempty ones are equal.
	minComparedHours, maxComparedHours, minEqualFraction = HoursPerDay, 2 * HoursPerWeek, 0.75
	// maxShiftHours is the largest distance at which a noisy count is looked for after the notation of the timestamps changed.
	// It is the largest difference of two time zones.
	maxShiftHours = 26
	// minUnchangedHours is the number of hours with passengers whose equal totals show that their rows have not moved.
	minUnchangedHours = 4
	// maxRevisionCount limits the corrections of a sensor's clock in one record, each of which adds an alias for every hour.
	maxRevisionCount = 16
	// maxHistoryHours limits the series of a unit, and with it the work of a round.
	maxHistoryHours = 53 * HoursPerWeek
	// maxSilentHours is the age of the latest reading at which a sensor is stale. It allows for a
	// weekend without service, or for daily exports of which one fails.
	maxSilentHours = 3 * HoursPerDay
	// An hour waits for a write of the file from maxEarlyWriteDuration before its end. After maxExportAge without
	// one, the modification time counts as wrong. That is below maxSilentHours, so that the wait makes no sensor stale.
	maxEarlyWriteDuration, maxExportAge = time.Minute, 2 * HoursPerDay * time.Hour
	// maxWriterClockLag is the most by which a modification time may precede the read before it, and count as slow.
	maxWriterClockLag = 15 * time.Minute
	// maxUnendedHours limits the hours at the end of a file that wait for the ending of its last line.
	maxUnendedHours = 6
	// A file that has lost rows of its latest hours is used once it is maxRewritePause old, or after maxRewriteDuration.
	maxRewritePause, maxRewriteDuration = time.Minute, 10 * time.Minute
	maxQuietCount                       = 1
)
