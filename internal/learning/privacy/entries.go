package privacy

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// entryKind is stored in log files.
type entryKind uint8

const (
	// kindCount has the count of its hour.
	kindCount entryKind = iota
	// kindSkip excludes the hours up to its own from new draws, because another log may have their counts.
	kindSkip
	// kindStart does the same for the hours before the log began, unless the unit may use earlier hours.
	kindStart
)

// entry is one record of a log. It never changes, and neither does its position.
type entry struct {
	entryKey
	// isLocal tells that the file had local times, so that hour depended on the time zone.
	isLocal bool
	count   float32
}

// entryKey is unique within a log file.
type entryKey struct {
	// hour is a UTC hour, as in series.Series, and offsetMinutes was the offset of the local clock in it.
	hour          int32
	offsetMinutes int16
	kind          entryKind
}

// newEntry returns the entry of hour in the time zone of r.
func (r *Readings) newEntry(kind entryKind, hour int64, count float32) entry {
	return entry{entryKey{int32(hour), int16(r.Series.Zone.GetOffset(hour) / 60), kind}, r.HasLocalTimes, count}
}

// findHour returns the hour of r that has the rows of logged. That is the hour of logged, unless the time zone
// has changed: rows with local times then keep their local hour, which the new zone may skip.
func (r *Readings) findHour(logged entry) (hour int64, exists bool) {
	hour = int64(logged.hour)
	if !logged.isLocal && !r.HasLocalTimes {
		return hour, true
	}
	localHour := ((hour+1)*series.SecondsPerHour - 1 + 60*int64(logged.offsetMinutes)) / series.SecondsPerHour
	for range 2 { // The first step may cross a change of the clock.
		hour += localHour - r.Series.Zone.GetLocalHour(hour)
	}
	return hour, r.Series.Zone.GetLocalHour(hour) == localHour
}

// indexCounts returns the counts of entries by the hours of r. The first entry of an hour wins, so an appended
// one changes no count.
func (r *Readings) indexCounts(entries []entry) map[int64]float32 {
	counts := make(map[int64]float32, len(entries))
	for _, logged := range slices.Backward(entries) {
		if hour, exists := r.findHour(logged); exists && logged.kind == kindCount {
			counts[hour] = logged.count
		}
	}
	return counts
}

// noHour is below every hour.
const noHour = math.MinInt32

// findLastHours returns the last hour of r that has rows of an entry of one of kinds, and the last hour of such an
// entry as it was logged. Both are noHour if there is none.
//
// An entry that is far ahead of both now and the file's modification time was appended under a wrong clock. It
// closes nothing until its time comes, because it would block the log until then. Its hour keeps its count.
func (r *Readings) findLastHours(entries []entry, now time.Time, kinds ...entryKind) (rowHour, loggedHour int64) {
	rowHour, loggedHour = noHour, noHour
	wrongHour := selectLater(now, r.ModificationTime).Add(maxEntryLead).Unix() / series.SecondsPerHour
	for _, logged := range entries {
		if !slices.Contains(kinds, logged.kind) || int64(logged.hour) >= wrongHour {
			continue
		}
		hour, _ := r.findHour(logged)
		// After a change of the offset by part of an hour, the next hour may overlap that of the entry.
		changeMinutes := r.Series.Zone.GetOffset(hour)/60 - int64(logged.offsetMinutes)
		if changeMinutes%60 != 0 && (!logged.isLocal || !r.HasLocalTimes) {
			hour++
		}
		rowHour, loggedHour = max(rowHour, hour), max(loggedHour, int64(logged.hour))
	}
	return rowHour, loggedHour
}

// mergeEntries returns entries and then those of others whose keys are new.
func mergeEntries(entries, others []entry) []entry {
	isPresent := make(map[entryKey]bool, len(entries))
	for _, logged := range entries {
		isPresent[logged.entryKey] = true
	}
	entries = slices.Clip(entries)
	for _, logged := range others {
		if !isPresent[logged.entryKey] {
			entries, isPresent[logged.entryKey] = append(entries, logged), true
		}
	}
	return entries
}

// buildFingerprint returns the exact counts of r, by which a copy of its file is recognized. It keeps those of
// previous from before the first hour of r, so that this outlasts a rotation of the file, but not a recount.
func (r *Readings) buildFingerprint(previous []entry) (entries []entry) {
	for index, count := range r.Series.Counts {
		if !series.IsGap(count) {
			entries = append(entries, r.newEntry(kindCount, r.Series.StartHour+int64(index), count))
		}
	}
	if isComparable, isSame := compareCounts(r.indexCounts(entries), r.indexCounts(previous)); isSame || !isComparable {
		entries = append(slices.DeleteFunc(slices.Clone(previous), func(logged entry) bool {
			hour, _ := r.findHour(logged)
			return hour >= r.Series.StartHour
		}), entries...)
	}
	return entries[max(0, len(entries)-series.MaxHistoryHours):]
}

// compareCounts reports whether two series have enough common hours to compare, and whether they are then the same
// apart from corrections. It ignores the hours that are empty in both, because any two quiet stops have them.
func compareCounts(counts, otherCounts map[int64]float32) (isComparable, isSame bool) {
	var commonCount, busyCount, equalCount int
	for _, hour := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
		otherCount, isCommon := otherCounts[hour]
		if !isCommon || busyCount == maxComparedHours {
			continue
		}
		if commonCount++; counts[hour] > 0 || otherCount > 0 {
			if busyCount++; counts[hour] == otherCount {
				equalCount++
			}
		}
	}
	isComparable = commonCount >= minComparedHours
	return isComparable, isComparable && float64(equalCount) > minEqualFraction*float64(busyCount)
}

func hasSameCounts(counts, otherCounts map[int64]float32) bool {
	_, isSame := compareCounts(counts, otherCounts)
	return isSame
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
