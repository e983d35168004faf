package sensor

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// newCounterFile returns four days of a running total that is read every 15 minutes, and is reset at 03:00.
// formatTotal returns the count field of a reading, or nil to omit its row.
func newCounterFile(getCount func(hour int) int, formatTotal func(hour, minute, total int) any) *generatedFile {
	file, total := newGeneratedFile(4*HoursPerDay, 1, 0, 0), 0
	file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, []string{"timestamp,entries"}
	for index := range 4 * file.hourCount {
		hour, minute := index/4, index%4*15
		if hour%HoursPerDay == 3 && minute == 0 {
			total = 0
		}
		count := getCount(hour)
		file.counts[hour], total = file.counts[hour]+count, total+count
		if field := formatTotal(hour, minute, total); field != nil {
			file.addLine(hour, minute, field)
		}
	}
	return file
}

func TestRunningTotalNeedsOnlyTheLastReadingOfEachHour(t *testing.T) {
	file := newCounterFile(func(hour int) int { return hour % 3 }, func(hour, minute, total int) any {
		if minute == 15*(hour%3) || hour == 40 && minute == 45 {
			return "NA"
		}
		return total
	})
	file.mayBeGap[0], file.mayBeGap[40], file.mayBeGap[41] = true, true, true
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestHourAfterAnIncompleteResetIsNoReset(t *testing.T) {
	file := newCounterFile(getConstant(2), func(hour, minute, total int) any {
		if hour%HoursPerDay == 3 && minute == 45 {
			return nil
		}
		return total
	})
	for hour := range file.hourCount {
		file.mayBeGap[hour] = hour <= 5 || hour%HoursPerDay == 3 || hour%HoursPerDay == 4
	}
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestQuietCounterThatReturnsToItsTotalKeepsItsEmptyHours(t *testing.T) {
	// One day has too few decreases to show a daily reset.
	file := newCounterFile(func(hour int) int { return map[int]int{20: 1, 45: 1}[hour] }, func(hour, _, total int) any {
		if hour > 50 {
			return nil
		}
		return min(total, 1)
	})
	file.counts[20], file.counts[45] = 1, 1 // Each of these hours has one passenger, not one in each interval.
	for hour := 51; hour < file.hourCount; hour++ {
		delete(file.counts, hour)
	}
	testutil.RequireNoError(t, file.compareCounts(0.06))
}

func TestCounterThatWritesNAAtNightKeepsItsFirstHour(t *testing.T) {
	isClosed := func(hour int) bool { return hour%HoursPerDay < 5 }
	file := newCounterFile(func(hour int) int { return map[bool]int{false: 2}[isClosed(hour)] }, func(hour, _, total int) any {
		if isClosed(hour) {
			return "NA"
		}
		return total
	})
	for hour := range file.hourCount {
		file.mayBeGap[hour] = isClosed(hour)
	}
	testutil.RequireNoError(t, file.compareCounts(0))
}
