package privacy

import (
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// Readings is the result of one read of a sensor file.
type Readings struct {
	// Series is exact. Its last hours may still be open. The receiver may change it.
	Series *series.Series
	// ModificationTime is that of the file before the read.
	ModificationTime time.Time
	// SettleDelay is the time after the end of an hour within which its rows arrive.
	SettleDelay time.Duration
	// ClockUncertainty is the largest distance of the times of Series from UTC. It is zero if the zone is known.
	ClockUncertainty time.Duration
	// HasLocalTimes tells that the UTC hours of the rows depend on the time zone.
	HasLocalTimes bool
	// HasOneRowPerHour tells that a row completes its hour.
	HasOneRowPerHour bool
	// CountColumn and Stop tell this series from others in the file.
	CountColumn, Stop string
	// Path and Report tell which file was read and how, for messages.
	Path   string
	Report fmt.Stringer

	// settledEnd is the result of findSettledEnd before the open hours were cut off.
	settledEnd time.Time
}

// cutAfter returns the hours that end by endTime.
func (r *Readings) cutAfter(endTime time.Time) *series.Series {
	endIndex := len(r.Series.Counts)
	for endIndex > 0 && r.Series.GetTime(endIndex).After(endTime) {
		endIndex--
	}
	return r.Series.Slice(0, endIndex).TrimGaps()
}

// findLastEndedHour returns the last hour that any unit can have logged by now. The file may end before now, and get
// the hours in between later.
func (r *Readings) findLastEndedHour(now time.Time) int64 {
	hour := now.Add(r.ClockUncertainty).Unix()/series.SecondsPerHour - 1
	return max(hour, r.Series.StartHour+int64(len(r.Series.Counts))-1)
}

// findLastActivity returns the start of the last hour with passengers that can have begun by now, or the zero time.
// The file was written after it, whatever its modification time says. A zero proves nothing, because an export may
// have zeros for the rest of the day.
func (r *Readings) findLastActivity(now time.Time) time.Time {
	for index := len(r.Series.Counts) - 1; index >= 0; index-- {
		startTime := r.Series.GetTime(index)
		if r.Series.Counts[index] > 0 && !startTime.After(now.Add(r.ClockUncertainty)) {
			return startTime
		}
	}
	return time.Time{}
}

// findSettledEnd returns the time by which an hour must have ended to enter the log. A logged count cannot be
// corrected, so this takes the earliest time that the clocks allow. A slow one then delays an hour only until a
// later one has passengers.
func (r *Readings) findSettledEnd(now time.Time) time.Time {
	age := max(0, now.Sub(r.ModificationTime))
	// The device's clock, which may have set the modification time, can be ahead of the ledger's.
	if time.Since(now) > maxClockDifference {
		age = max(age, time.Since(r.ModificationTime))
	}
	return selectLater(now.Add(-age).Add(-r.ClockUncertainty), r.findLastActivity(now)).Add(-r.SettleDelay)
}

// findCompleteEnd returns the time by which an hour must have ended to enter a forecast, if the file was written by
// writeTime. The next read corrects a count, so this takes the latest time that the clocks allow.
func (r *Readings) findCompleteEnd(now, writeTime time.Time) time.Time {
	if r.findLastActivity(now).After(writeTime.Add(r.ClockUncertainty)) {
		writeTime = now
	}
	endTime := writeTime.Add(r.ClockUncertainty)
	if settledTime := now.Add(r.ClockUncertainty - r.SettleDelay); settledTime.Before(endTime) {
		endTime = settledTime
	}
	// Without a time zone, only the next hour shows that an hour of several rows has ended.
	lastIndex := len(r.Series.Counts) - 1
	mayBeOpen := r.Series.GetTime(lastIndex + 1).After(now.Add(-r.ClockUncertainty))
	if lastStart := r.Series.GetTime(lastIndex); !r.HasOneRowPerHour && mayBeOpen && lastStart.Before(endTime) {
		return lastStart
	}
	return endTime
}

// writeObserver follows the modification time of a file.
type writeObserver struct {
	// The file had modificationTime at readTime, and an earlier one at minWriteTime.
	modificationTime, readTime, minWriteTime time.Time
}

// estimateWriteTime returns the time, up to now, for which the file can have readings. The clock that set
// modificationTime may be wrong, so this takes the latest of that time, the one that its age gives, and the last
// read before the change.
func (o *writeObserver) estimateWriteTime(modificationTime, now time.Time) time.Time {
	if !modificationTime.Equal(o.modificationTime) {
		o.modificationTime, o.minWriteTime = modificationTime, o.readTime
	}
	o.readTime = now
	age := min(time.Since(modificationTime), now.Sub(modificationTime))
	if age-maxWriterClockLag <= now.Sub(o.minWriteTime) {
		age = min(age, now.Sub(o.minWriteTime))
	}
	if age > maxExportAge+maxClockDifference {
		return now
	}
	return now.Add(-max(0, max(0, age)-maxClockDifference))
}

// findSensorFault describes why exact has no usable recent readings, or returns "". It also
// removes the earlier periods in which the sensor was stuck.
func findSensorFault(exact *series.Series, now time.Time) string {
	silentHours, stuckHours := int(now.Sub(exact.GetTime(len(exact.Counts))).Hours()), exact.RemoveStuckRuns()
	switch {
	case len(exact.Counts) == 0:
		return fmt.Sprintf("sensor is stale or new: no complete hour of the last %d weeks has a reading",
			series.MaxHistoryHours/series.HoursPerWeek)
	case silentHours >= maxSilentHours:
		return fmt.Sprintf("sensor is stale: its latest reading is %d hours old, and the limit is %d",
			silentHours, maxSilentHours)
	case stuckHours > 0:
		return fmt.Sprintf("sensor is stuck: its last %d hourly counts are equal", stuckHours)
	default:
		return ""
	}
}
