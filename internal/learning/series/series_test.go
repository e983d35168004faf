package series

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestHourWithoutAnyReadingIsOutsideService(t *testing.T) {
	timeSeries := &Series{Counts: make([]float32, 2*HoursPerWeek)}
	timeSeries.Counts[3], timeSeries.Counts[HoursPerWeek+3], timeSeries.Counts[HoursPerWeek+4] = Gap, Gap, Gap
	for offset := range HoursPerDay {
		testutil.RequireEqual(t, fmt.Sprint("hour ", offset), timeSeries.IsOutsideService(2*HoursPerWeek+offset), offset == 3)
	}
}

func TestIsWeekendMatchesCalendar(t *testing.T) {
	for hour := int64(syntheticStartHour); hour < syntheticStartHour+HoursPerWeek; hour++ {
		weekday := time.Unix(hour*SecondsPerHour, 0).UTC().Weekday()
		if expected := weekday == time.Saturday || weekday == time.Sunday; IsWeekend(hour) != expected {
			t.Errorf("IsWeekend(%s) is %v", FormatHour(hour), !expected)
		}
	}
}

func TestOneOutageInTheFirstWeeksIsNotOutsideService(t *testing.T) {
	const wednesday, saturday = 6 * HoursPerDay, 2 * HoursPerDay // Hour 0 is on a Thursday.
	for _, example := range []struct {
		hourCount, gapStart, gapLength int
		isClosed                       bool
	}{{13 * HoursPerDay, wednesday, HoursPerDay, false}, {30, 10, 6, false}, {9 * HoursPerDay, saturday, 2 * HoursPerDay, true}} {
		timeSeries := &Series{Counts: make([]float32, example.hourCount)}
		for offset := range example.gapLength {
			timeSeries.Counts[example.gapStart+offset] = Gap
		}
		for index := example.hourCount; index < example.hourCount+HoursPerDay; index++ {
			testutil.RequireEqual(t, fmt.Sprintf("hour %d of %+v", index, example), timeSeries.IsOutsideService(index), example.isClosed)
		}
	}
}

func TestTimeZonesFollowTheRulesOf2026(t *testing.T) {
	for name, expected := range map[string][]int32{
		"America/Vancouver": {-8, -7, -7}, "America/Edmonton": {-7, -6, -6}, "America/Winnipeg": {-6, -5, -5},
		"America/Havana": {-5, -4, -5}, "Africa/Casablanca": {1, 0, 0}, "America/Chicago": {-6, -6, -6},
	} {
		var actual []int32
		for year := 2025; year <= 2027; year++ {
			actual = append(actual, GetOffset(testutil.RequireValue(LoadLocation(name)), time.Date(year, 12, 7, 0, 0, 0, 0, time.UTC).Unix())/SecondsPerHour)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s has the offsets %v in December 2025 to 2027, expected %v", name, actual, expected)
		}
	}
}
