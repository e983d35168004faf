package sensorfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

var runningTotals = Declaration{Aggregation: aggregationIncrease, IntervalLabel: labelStart}

func TestRunningTotalWithAnyResetsGivesNoWrongCount(t *testing.T) {
	isNever := func(*generatedFile, int) bool { return false }
	isAlways := func(int) bool { return true }
	isDaytime := func(hour int) bool { return hour%hoursPerDay >= 7 && hour%hoursPerDay <= 18 }
	for name, testCase := range map[string]struct {
		counterReset string
		isInService  func(hour int) bool
		// A restart loses half of the passengers of its hour.
		isReset, isRestart func(file *generatedFile, hour int) bool
	}{
		"one restart":      {"", isAlways, isNever, func(_ *generatedFile, hour int) bool { return hour == 38 }},
		"random restarts":  {"", isAlways, isNever, func(file *generatedFile, _ int) bool { return file.random.Float64() < file.damageRate/10 }},
		"weekly reset":     {"", isDaytime, func(_ *generatedFile, hour int) bool { return hour%hoursPerWeek == 7 }, isNever},
		"omitted resets":   {"00:00", isAlways, func(file *generatedFile, hour int) bool { return hour%hoursPerDay == 0 && !file.drawDamage() }, isNever},
		"nightly reset":    {"07:00", isDaytime, func(file *generatedFile, hour int) bool { return hour%hoursPerDay == 7 && !file.drawDamage() }, isNever},
		"reset that ends":  {"03:00", isAlways, func(file *generatedFile, hour int) bool { return hour%hoursPerDay == 3 && 2*hour < file.hourCount }, isNever},
		"reset that moves": {"03:00", isAlways, func(file *generatedFile, hour int) bool { return hour%hoursPerDay == 3+2*hour/file.hourCount }, isNever},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0, 0.05, 0.3}, 0.1, func(file *generatedFile) {
				file.declaration, file.lines = runningTotals, []string{"timestamp,entries"}
				file.declaration.CounterReset = testCase.counterReset
				total := 100_000
				for hour := range file.hourCount {
					if !testCase.isInService(hour) {
						continue
					}
					count := file.drawCount(hour)
					if file.counts[hour], file.mayBeGap[hour] = count, !testCase.isInService(hour-1); testCase.isReset(file, hour) {
						total = 0
					} else if testCase.isRestart(file, hour) && total > 10*int(file.meanCount) {
						total, file.mayBeGap[hour] = -count/2, true
					}
					total += count
					file.addLine(hour, 0, total)
				}
			})
		})
	}
}

func TestWrongReadingsOfARunningTotalBecomeGaps(t *testing.T) {
	for _, wrongTotals := range [][]int{{0}, {0, 0, 0}, {900_000}} {
		checkGeneratedFiles(t, []float64{0}, 0.12, func(file *generatedFile) {
			file.declaration, file.lines = runningTotals, []string{"timestamp,entries"}
			total := 5000
			for hour := range file.hourCount {
				file.counts[hour] = file.drawCount(hour)
				if total += file.counts[hour]; hour >= 30 && hour < 30+len(wrongTotals) {
					file.addLine(hour, 0, wrongTotals[hour-30])
				} else {
					file.addLine(hour, 0, total)
				}
			}
		})
	}
}

func TestRunningTotalsOfAllStopsAddUp(t *testing.T) {
	checkGeneratedFiles(t, []float64{0, 0.1}, 0.02, func(file *generatedFile) {
		file.declaration, file.lines = runningTotals, []string{"timestamp,stop_id,entries"}
		file.declaration.Stop, file.declaration.ExpectedKeys = allStops, []string{"0", "1"}
		totals := []int{0, 500_000}
		for hour := range file.hourCount {
			for stop := range totals {
				count := file.drawCount(hour)
				if totals[stop], file.counts[hour] = totals[stop]+count, file.counts[hour]+count; hour > 0 && file.drawDamage() {
					file.mayBeGap[hour], file.mayBeGap[hour+1] = true, true
				} else {
					file.lines = append(file.lines, fmt.Sprintf("%s:%d0,%d,%d", formatTestTime(hour, 0), stop, stop, totals[stop]))
				}
			}
		}
	})
}

func TestRunningTotalThatWrapsGivesNoWrongCount(t *testing.T) {
	file, total := newGeneratedFile(3*hoursPerWeek, 1, 0, 0), 200
	file.declaration, file.lines = runningTotals, []string{"timestamp,entries"}
	for hour := range file.hourCount {
		if file.counts[hour] = 8; hour%hoursPerDay == 8 {
			file.counts[hour] = 72
		}
		total += file.counts[hour]
		file.addLine(hour, 0, total%256)
	}
	testutil.RequireNoError(t, file.compareCounts(0.1))
}

func TestIrregularResetsAndMissingReadingsBecomeGaps(t *testing.T) {
	file := "timestamp,entries\n"
	for hour, total := range strings.Split("50000000,50000003,0,50000009,50000010,,50000020,50000022,4,9", ",") {
		file += fmt.Sprintf("2026-01-05 %02d:00,%s\n", hour, total)
	}
	actual, _, err := Read(strings.NewReader(file), runningTotals)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "counts", fmt.Sprint(actual.Counts), "[3 NaN NaN 1 NaN NaN 2 NaN 5]")
}

func TestRunningTotalNeedsOnlyTheLastReadingOfEachHour(t *testing.T) {
	declaration, _ := runningTotals.Override(declareInterval(30))
	checkRead(t, declaration, buildDayFile("timestamp,entries", "06:30,10", "07:00,NA", "07:30,15", "08:30,22", "09:00,24", "10:00,30", "10:30,31", "11:30,40"),
		"2026-01-05 07:00,5 | 2026-01-05 08:00,7 | 2026-01-05 09:00, | 2026-01-05 10:00, | 2026-01-05 11:00,9", 3)
}

func TestUndeclaredRunningTotalIsRefused(t *testing.T) {
	for _, resetHours := range []int{hoursPerDay, 1000} {
		file, total := newGeneratedFile(hoursPerWeek, 1, 0, 50), 0
		file.lines = []string{"timestamp,boardings"}
		for hour := range file.hourCount {
			total = total*min(1, hour%resetHours) + file.drawCount(hour)
			file.addLine(hour, 0, total)
		}
		requireMissingKey(t, file.compareCounts(0), "aggregation")
	}
}

func TestEndLabelsAtClockChanges(t *testing.T) {
	chicago := Declaration{TimeZone: "America/Chicago"}
	for _, label := range []string{"02:00", "03:00"} {
		checkRead(t, chicago, "end_time,ons\n2026-03-08 01:00,1\n2026-03-08 "+label+",2\n2026-03-08 04:00,3\n",
			"2026-03-08 00:00,1 | 2026-03-08 01:00,2 | 2026-03-08 03:00,3", 0)
	}
	for _, label := range []string{"01:00", "02:00"} {
		checkRead(t, chicago, "end_time,ons\n2026-11-01 01:00,1\n2026-11-01 "+label+",2\n2026-11-01 02:00,3\n2026-11-01 03:00,4\n",
			"2026-11-01 00:00,1 | 2026-11-01 01:00,2 | 2026-11-01 01:00,3 | 2026-11-01 02:00,4", 0)
	}
}
