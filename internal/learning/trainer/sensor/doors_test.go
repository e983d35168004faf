package sensor

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestStaggeredDoorsWithJitterKeepTheHours(t *testing.T) {
	for _, doorCount := range []int{2, 4} {
		file := newGeneratedFile(HoursPerWeek, 1, 0, 200)
		file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: doorCount, getInterval: getConstant(15),
			getDelaySeconds: func(door int) int { return 30*door + file.random.IntN(7) - 3 }})
		if err := file.compareCounts(0); err != nil {
			t.Errorf("%d doors: %v", doorCount, err)
		}
	}
}

func TestEventsBesideHeartbeatsAreNotRounded(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 0)
	file.lines = []string{"timestamp,boardings"}
	for index := range 4 * file.hourCount {
		file.counts[index/4] += 3
		file.addLine(0, 15*index, 0)
		for _, event := range [][2]int{{3, 17}, {8, 41}, {14, 57}} {
			file.lines = append(file.lines, fmt.Sprintf("%s:%d,1", formatTestTime(0, 15*index+event[0]), event[1]))
		}
	}
	file.options.RowType = rowTypeTrip
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestLostRowsOfManyDoorsGiveGaps(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.03, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 8, getInterval: getConstant(15), isLost: func(int, int, int) bool { return file.drawDamage() }})
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestOutagesAroundTheOnlyWeekendAreGaps(t *testing.T) {
	const saturday = 5 * HoursPerDay
	for _, outage := range [][2]int{{-6, 58}, {-6, 48}, {0, 58}, {24, 28}, {26, 27}} {
		file := newGeneratedFile(11*HoursPerDay, 1, 0, 200)
		file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(15),
			isLost: func(hour, _, door int) bool {
				return door == 0 && hour >= saturday+outage[0] && hour < saturday+outage[1]
			}})
		if err := file.compareCounts(0); err != nil {
			t.Errorf("outage of the hours %v from Saturday: %v", outage, err)
		}
	}
}

// newWeekendRouteFile returns 11 days of two routes. One runs from 05:00 on weekdays, and from startHours to endHour on the weekend.
func newWeekendRouteFile(interval int, startHours [2]int, endHour int) *generatedFile {
	file := newGeneratedFile(11*HoursPerDay, 1, 0, 50)
	file.lines = []string{"timestamp,route,boardings"}
	for hour := range file.hourCount {
		isRunning := hour%HoursPerDay >= 5
		if day := hour / HoursPerDay; day == 5 || day == 6 {
			isRunning = hour%HoursPerDay >= startHours[day-5] && hour%HoursPerDay < endHour
		}
		for row := range 2 * 60 / interval {
			if count := file.drawCount(hour); row%2 == 0 || isRunning {
				file.counts[hour] += count
				file.addLine(hour, row/2*interval, row%2, count)
			}
		}
	}
	return file
}

func TestRouteWithShorterServiceOnTheOnlyWeekendGivesCompleteSums(t *testing.T) {
	for _, interval := range []int{15, 60} {
		for _, endHour := range []int{20, HoursPerDay} {
			if err := newWeekendRouteFile(interval, [2]int{8, 8}, endHour).compareCounts(0); err != nil {
				t.Errorf("%d minutes, until %d:00: %v", interval, endHour, err)
			}
		}
	}
}
