package sensor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// newIncrementalFile returns exports of periodHours, each of which ends with an open interval that the next one repeats.
func newIncrementalFile(interval, periodHours int, repeatsHeader bool) *generatedFile {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 50)
	file.lines = []string{"timestamp,boardings"}
	for minute := 0; minute < 60*file.hourCount; minute += interval {
		count := file.drawCount(minute / 60)
		if file.counts[minute/60] += count; minute%(60*periodHours) == 0 {
			if file.addLine(0, minute, count*2/3); repeatsHeader {
				file.lines = append(file.lines, file.lines[0])
			}
		}
		file.addLine(0, minute, count)
	}
	return file
}

func TestExportThatRepeatsTheOpenIntervalReplacesItsCount(t *testing.T) {
	for _, interval := range []int{15, 60} {
		for _, periodHours := range []int{1, 7, HoursPerDay} {
			if err := newIncrementalFile(interval, periodHours, true).compareCounts(0); err != nil {
				t.Errorf("%d minutes, an export each %d hours: %v", interval, periodHours, err)
			}
		}
	}
}

func TestHeaderOfAPageBetweenTwoTripsKeepsBoth(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		for row := range 2 * file.hourCount {
			if row%15 == 0 {
				file.lines = append(file.lines, "timestamp,boardings")
			}
			count := file.drawCount(row / 2)
			file.counts[row/2] += count
			file.addLine(row/2, 0, count)
		}
	})
}

func TestTotalsOfADayWithItsDateAreNoDamage(t *testing.T) {
	for _, format := range []string{"%s Total,,812", "%s,Total,812", "%s TOTAL,,812"} {
		file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
		file.lines = []string{"date,time,boardings"}
		for day := range file.hourCount / HoursPerDay {
			for minute := 6 * 60; minute < 22*60; minute += 6 + file.random.IntN(19) {
				count := file.drawCount(minute / 60)
				file.counts[day*HoursPerDay+minute/60] += count
				file.lines = append(file.lines, fmt.Sprint(strings.Replace(formatTestTime(day*HoursPerDay, minute), " ", ",", 1), ",", count))
			}
			file.lines = append(file.lines, fmt.Sprintf(format, testStartTime.AddDate(0, 0, day).Format(time.DateOnly)))
		}
		if err := file.compareCounts(0); err != nil {
			t.Errorf("%s: %v", format, err)
		}
	}
}

func TestMidnightAtTheEndOfItsDateStaysThereAfterALostRowAndInReverseOrder(t *testing.T) {
	for _, dateOffsetHours := range []int{0, 1} { // The date is that of the start or of the end of the hour.
		for _, isReversed := range []bool{false, true} {
			file := newGeneratedFile(2*HoursPerWeek, 1, 0, 200)
			for hour := range file.hourCount {
				if hour != 3*HoursPerDay+22 {
					file.counts[hour] = file.drawCount(hour)
					file.lines = append(file.lines, fmt.Sprintf("%s,%02d:00,%d", formatTestTime(hour+dateOffsetHours, 0)[:len(time.DateOnly)], (hour+1)%HoursPerDay, file.counts[hour]))
				}
			}
			if isReversed {
				slices.Reverse(file.lines)
			}
			file.lines = slices.Insert(file.lines, 0, "date,interval_end,boardings")
			t.Run(fmt.Sprint("date offset ", dateOffsetHours, " reversed ", isReversed), func(t *testing.T) { testutil.RequireNoError(t, file.compareCounts(0)) })
		}
	}
}
