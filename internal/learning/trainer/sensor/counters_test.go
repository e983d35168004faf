package sensor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

const exportHourCount = 10 * HoursPerDay

func getQuarterCount(quarterIndex int) int { return 1 + quarterIndex*quarterIndex%11 }

// export describes one way to write the counts of getQuarterCount.
type export struct {
	header string
	// quartersPerRow is 1 or 4.
	quartersPerRow          int
	hasEndLabels, hasHour24 bool
	isTotal, isResetEachDay bool
	// isResetBeforeReading writes 0 at midnight, instead of the total of the day.
	isResetBeforeReading bool
}

func (e export) formatFile() string {
	file, total := []byte(e.header+"\n"), 0
	if e.isTotal && !e.isResetEachDay {
		total = 900_000
	}
	for index := range 4 * exportHourCount {
		if total += getQuarterCount(index); (index+1)%e.quartersPerRow != 0 {
			continue
		}
		endTime, isMidnight := testStartTime.Add(time.Duration(index+1)*15*time.Minute), (index+1)%(4*HoursPerDay) == 0
		label := endTime.Format(time.DateTime)
		if !e.hasEndLabels {
			label = endTime.Add(-time.Duration(e.quartersPerRow) * 15 * time.Minute).Format(time.DateTime)
		} else if e.hasHour24 && isMidnight {
			label = endTime.Add(-time.Hour).Format(time.DateOnly) + " 24:00"
		}
		if isMidnight && e.isResetBeforeReading {
			total = 0
		}
		if file = fmt.Appendf(file, "%s,%d\n", label, total); !e.isTotal || isMidnight && e.isResetEachDay {
			total = 0
		}
	}
	return string(file)
}

func TestEndLabelsAndRunningTotalsGiveTheHourlyCounts(t *testing.T) {
	const header = "timestamp,boardings"
	increaseToEnd := Options{Aggregation: AggregationIncrease, IntervalLabel: labelEnd}
	for _, testCase := range []struct {
		export export
		// expectedError is that without options.
		expectedError    string
		options          Options
		expectedGapCount int
	}{
		{export{header: header}, "", Options{}, 0},
		{export{header: "Hour Ending,boardings", hasEndLabels: true, hasHour24: true}, "", Options{}, 0},
		{export{header: "Timestamp (end of interval),boardings", hasEndLabels: true}, "", Options{}, 0},
		{export{header: header, hasEndLabels: true}, "after midnight to midnight; set --interval-label", Options{IntervalLabel: labelEnd}, 0},
		{export{header: header, hasEndLabels: true, hasHour24: true}, "none starts with one; set --interval-label", Options{IntervalLabel: labelEnd}, 0},
		{export{header: "timestamp,count", hasEndLabels: true, isTotal: true}, "running total", increaseToEnd, 1},
		{export{header: "timestamp,count", isTotal: true, isResetEachDay: true}, "running total", Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, 0},
		{export{header: header, hasEndLabels: true, isTotal: true, isResetEachDay: true}, "running total", increaseToEnd, 0},
		{export{header: header, hasEndLabels: true, isTotal: true, isResetEachDay: true, isResetBeforeReading: true}, "running total", increaseToEnd, 11},
	} {
		for _, testCase.export.quartersPerRow = range []int{1, 4} {
			file := testCase.export.formatFile()
			if _, _, err := Read(strings.NewReader(file), Options{}); (err == nil) != (testCase.expectedError == "") || !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
				t.Errorf("%+v gives the error %v without options, expected %q", testCase.export, err, testCase.expectedError)
			}
			series, _, err := Read(strings.NewReader(file), testCase.options)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, fmt.Sprintf("gaps of %+v", testCase.export), exportHourCount-series.CountReadings(), testCase.expectedGapCount)
			for index, count := range series.Counts {
				quarterIndex, expected := 4*int(series.GetTime(index).Sub(testStartTime).Hours()), 0
				for offset := range 4 {
					expected += getQuarterCount(quarterIndex + offset)
				}
				if !IsGap(count) && count != float32(expected) {
					t.Fatalf("%+v gives %v at %v, expected %d", testCase.export, count, series.GetTime(index), expected)
				}
			}
		}
	}
}

func TestIrregularResetsAndMissingReadingsBecomeGaps(t *testing.T) {
	file := "timestamp,entries\n"
	for hour, total := range strings.Split("50000000,50000003,0,50000009,50000010,,50000020,50000022,4,9", ",") {
		file += fmt.Sprintf("2026-01-05 %02d:00,%s\n", hour, total)
	}
	series, _, err := Read(strings.NewReader(file), Options{Aggregation: AggregationIncrease, IntervalLabel: labelEnd})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "counts", fmt.Sprint(series.Counts), "[3 NaN NaN 1 NaN NaN 2 NaN 5]")
	if _, _, err := Read(strings.NewReader(file), Options{Aggregation: AggregationIncrease}); !strings.Contains(fmt.Sprint(err), "--interval-label") {
		t.Errorf("error without a label is %v, expected the name of the setting", err)
	}
}

func TestEndLabelsAtClockChanges(t *testing.T) {
	chicago := Options{TimeZone: "America/Chicago"}
	for _, label := range []string{"02:00", "03:00"} {
		checkRead(t, chicago, "end_time,ons\n2026-03-08 01:00,1\n2026-03-08 "+label+",2\n2026-03-08 04:00,3\n", "2026-03-08 00:00,1 | 2026-03-08 01:00,2 | 2026-03-08 03:00,3", 0)
	}
	checkRead(t, chicago, "end_time,ons\n2026-11-01 01:00,1\n2026-11-01 01:00,2\n2026-11-01 02:00,3\n", "2026-11-01 00:00,1 | 2026-11-01 01:00,2 | 2026-11-01 01:00,3", 0)
}

func TestGrowingFileMayEndAtMidnight(t *testing.T) {
	file := []byte("timestamp,count\n")
	for hour := 1; hour < 48; hour++ {
		file = fmt.Appendf(file, "%s,%d\n", newClock(hour, "").Now.Format(time.DateTime), getQuarterCount(hour))
	}
	source := newTestSource(t, file)
	testutil.RequireValue(source.LoadExactSeries(newClock(48, "UTC")))
	appendToFile(t, source.Path, []byte("2026-01-07 00:00:00,1\n"))
	testutil.RequireEqual(t, "readings", testutil.RequireValue(source.LoadExactSeries(newClock(49, "UTC"))).CountReadings(), 48)
}

func TestStopsAreNoRunningTotals(t *testing.T) {
	for stopIndex := range 100 {
		series := GenerateSeries(1, stopIndex)
		for hourCount := range series.Counts {
			if isRunningTotal(series.Slice(0, hourCount), AggregationSum) {
				t.Fatalf("%d hours of stop %d count as a running total", hourCount, stopIndex)
			}
		}
	}
}

func TestRunningTotalsOfRegularPatterns(t *testing.T) {
	for name, testCase := range map[string]struct {
		getCount func(day, hour int) int
		expected bool
	}{
		"sawtooth":                {func(_, hour int) int { return 10 + hour }, false},
		"square wave":             {func(_, hour int) int { return 5 * (hour / 12) }, false},
		"counter at a quiet stop": {func(day, hour int) int { return min(1, hour/(8+2*day)) }, true},
	} {
		series := &Series{}
		for index := range 5 * HoursPerDay {
			series.Counts = append(series.Counts, float32(testCase.getCount(index/HoursPerDay, index%HoursPerDay)))
		}
		series.Counts[30] = gap
		testutil.RequireEqual(t, name, isRunningTotal(series, AggregationMean), testCase.expected)
	}
}

func TestLateEndLabelsAndMidnightOfTheSameDate(t *testing.T) {
	checkFile(t, "date,end_time,ons\n2026-01-05,23:00:02,1\n2026-01-05,00:00,2\n2026-01-06,00:59:59,3\n", "2026-01-05 22:00,1 | 2026-01-05 23:00,2 | 2026-01-06 00:00,3")
}

func TestSubtotalCountsOnlyWithoutItsRows(t *testing.T) {
	checkFile(t, "time,fare,ons\n2026-01-05 07:00,Adult,4\n2026-01-05 07:00,Child,1\n2026-01-05 07:00,Total,5\n2026-01-05 08:00,Total,7\n", "2026-01-05 07:00,5 | 2026-01-05 08:00,7")
}

func TestSumsOfSeveralHoursAreRefused(t *testing.T) {
	file := "timestamp,entries\n"
	for hour := 3; hour < exportHourCount; hour += 4 {
		file += fmt.Sprintf("%s,%d\n", newClock(hour, "").Now.Format(time.DateTime), getQuarterCount(hour))
	}
	if _, _, err := Read(strings.NewReader(file), Options{}); !strings.Contains(fmt.Sprint(err), "rows are 4 hours apart") {
		t.Errorf("error is %v, expected the distance of the rows", err)
	}
}
