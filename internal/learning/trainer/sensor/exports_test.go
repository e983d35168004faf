package sensor

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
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

func TestExportThatRepeatsTheOpenIntervalGivesNoWrongCount(t *testing.T) {
	for _, interval := range []int{15, 60} {
		for _, periodHours := range []int{7, HoursPerDay} {
			if err := newIncrementalFile(interval, periodHours, true).compareCounts(1.05 / float64(periodHours)); err != nil {
				t.Errorf("%d minutes, an export each %d hours: %v", interval, periodHours, err)
			}
		}
		if err := newIncrementalFile(interval, 1, true).compareCounts(0); err == nil || !strings.Contains(err.Error(), "final count or its rest") {
			t.Errorf("%d minutes, an export each hour: error is %v, expected a refusal", interval, err)
		}
	}
}

func TestExportsThatDivideAnIntervalAddUp(t *testing.T) {
	// A rest that is never the smaller part needs the setting.
	for firstPercent, aggregation := range map[int]string{67: "", 20: AggregationSum} {
		file := newGeneratedFile(2*HoursPerWeek, 1, 0, 50)
		file.options.Aggregation, file.lines = aggregation, []string{"timestamp,boardings"}
		for hour := range file.hourCount {
			file.counts[hour] = file.drawCount(hour)
			first := file.counts[hour] * firstPercent / 100
			file.addLine(hour, 0, first)
			file.lines = append(file.lines, file.lines[0])
			file.addLine(hour, 0, file.counts[hour]-first)
		}
		testutil.RequireNoError(t, file.compareCounts(0))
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

// addDailyTrips appends the rows of the buses of each day, between the lines that wrapDay returns for their total.
func (f *generatedFile) addDailyTrips(firstHour int, wrapDay func(date string, total int) (above, below []string)) {
	for day := range f.hourCount / HoursPerDay {
		startIndex, total := len(f.lines), 0
		for minute := 60 * firstHour; minute < 22*60; minute += 6 + f.random.IntN(19) {
			count := f.drawCount(minute / 60)
			f.counts[day*HoursPerDay+minute/60], total = f.counts[day*HoursPerDay+minute/60]+count, total+count
			f.addLine(day*HoursPerDay, minute, count)
		}
		above, below := wrapDay(testStartTime.AddDate(0, 0, day).Format(time.DateOnly), total)
		f.lines = append(slices.Insert(f.lines, startIndex, above...), below...)
	}
}

func TestTitlesAndUnitsOfAppendedExportsAreNoDamage(t *testing.T) {
	for _, text := range []string{"Passenger report\nMain Street, DATE\ntimestamp,boardings", "sep=,\ntimestamp,boardings", "timestamp,boardings\nlocal time,persons"} {
		file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
		file.addDailyTrips(6, func(date string, _ int) (above, below []string) {
			return []string{strings.Replace(text, "DATE", date, 1)}, nil
		})
		if err := file.compareCounts(0); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestTornLineAboveTheTitlesOfAnExportIsDamage(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
	file.addDailyTrips(6, func(date string, _ int) (above, below []string) {
		return []string{"Passenger report", "timestamp,boardings"}, []string{date + " 2"}
	})
	_, report, err := Read(strings.NewReader(strings.Join(file.lines, "\n")), Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "malformed lines", report.skipped[causeMalformedLine].count, 14)
}

func TestTotalUnderABareDateIsNoReadingOfMidnight(t *testing.T) {
	for _, firstHour := range []int{0, 6} {
		for _, isAbove := range []bool{false, true} {
			file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
			file.lines = []string{"timestamp,boardings"}
			file.addDailyTrips(firstHour, func(date string, total int) (above, below []string) {
				if below = []string{fmt.Sprint(date, ",", total)}; isAbove {
					return below, nil
				}
				return nil, below
			})
			if err := file.compareCounts(0); err != nil {
				t.Errorf("service from %d:00, total above %t: %v", firstHour, isAbove, err)
			}
		}
	}
}

func TestBareDateInPlaceOfMidnightIsAReading(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(60)})
		file.lines = []string{strings.ReplaceAll(strings.Join(file.lines, "\n"), " 00:00:00", "")}
	})
}

// newFileWithSubtotals returns the rows of two doors, and their sums under label. The second door has secondName.
func newFileWithSubtotals(secondName, label string) *generatedFile {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 50)
	file.lines = []string{"timestamp,door,boardings"}
	for hour := range file.hourCount {
		first, second := file.drawCount(hour), file.drawCount(hour)
		file.counts[hour] = first + second
		file.addLine(hour, 0, "front", first)
		file.addLine(hour, 0, secondName, second)
		file.addLine(hour, 0, label, first+second)
	}
	return file
}

func TestFormsOfTheWordTotalMarkSubtotals(t *testing.T) {
	for _, label := range []string{"Totals", "Total:", "Sub-total", "Total doors", "Door Total", "GRAND TOTAL"} {
		if err := newFileWithSubtotals("Total Wine side", label).compareCounts(0); err != nil {
			t.Errorf("%s: %v", label, err)
		}
	}
}

func TestHourThatAnExportWroteBeforeItsEndWaitsForTheNextExport(t *testing.T) {
	for _, testCase := range []struct {
		// writeTime is from the end of the last hour. The file ends with zeroCount zeros.
		writeTime                time.Duration
		zeroCount, openHourCount int
	}{
		{-55 * time.Minute, 0, 1}, {-175 * time.Minute, 2, 3}, {-5 * time.Second, 0, 0}, {time.Minute, 0, 0},
		// These modification times are wrong.
		{-5 * time.Hour, 0, 0}, {-100 * time.Hour, 110, 0},
	} {
		stop := newProfileSensor(1, 12, 400)
		clear(stop.counts[len(stop.counts)-testCase.zeroCount:])
		for _, isClockRight := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				source, clock := newTestSource(t, stop.formatFile(time.DateTime, 0)), trainer.Clock{Now: stop.endTime.Add(time.Minute), TimeZone: "America/Chicago"}
				if isClockRight { // The virtual clock starts in 2000.
					time.Sleep(time.Until(clock.Now))
				}
				modificationTime := time.Now().Add(testCase.writeTime - time.Minute)
				testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
				series := testutil.RequireValue(source.LoadTrainingSeries(clock))
				testutil.RequireEqual(t, fmt.Sprint("hours after a write at ", testCase.writeTime), series.CountReadings(), len(stop.times)-testCase.openHourCount)
			})
		}
	}
}

func TestRowsAboveTheFirstHeaderAreNoTitles(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(60)})
	file.options.RowType, file.lines[25], file.mayBeGap[12] = rowTypeTrip, file.lines[25][:strings.LastIndex(file.lines[25], ",")+1], true
	file.lines = slices.Insert(file.lines, 0, file.lines[1], file.lines[25])
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestWriteThatTheUnitObservesEndsAnHourDespiteASlowModificationTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop, source := newProfileSensor(1, 12, 400), newTestSource(t, nil)
		time.Sleep(time.Until(stop.endTime.Add(-20 * time.Second)))
		for _, rowCount := range []int{len(stop.times) - 1, len(stop.times)} {
			writeFile(t, source.Path, (&simulatedSensor{times: stop.times[:rowCount], counts: stop.counts}).formatFile(time.DateTime, 0))
			modificationTime := time.Now().Add(-10 * time.Minute)
			testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
			series := testutil.RequireValue(source.LoadExactSeries(trainer.Clock{Now: time.Now(), TimeZone: "America/Chicago"}))
			testutil.RequireEqual(t, "hours", series.CountReadings(), rowCount)
			time.Sleep(30 * time.Second)
		}
	})
}

func TestLateCopyOfAnExportEndsNoHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop, source := newProfileSensor(1, 12, 400), newTestSource(t, nil)
		time.Sleep(time.Until(stop.endTime.Add(time.Minute)))
		for _, rowCount := range []int{len(stop.times) - 1, len(stop.times)} {
			writeFile(t, source.Path, (&simulatedSensor{times: stop.times[:rowCount], counts: stop.counts}).formatFile(time.DateTime, 0))
			modificationTime := stop.times[rowCount-1].Add(5 * time.Minute)
			testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
			series := testutil.RequireValue(source.LoadTrainingSeries(trainer.Clock{Now: time.Now(), TimeZone: "America/Chicago"}))
			testutil.RequireEqual(t, "hours", series.CountReadings(), rowCount-1)
			time.Sleep(30 * time.Second)
		}
	})
}

func TestLateLabelsOfOtherMidnightsDoNotMoveAnExactOne(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 200)
	rowCount := 0
	file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 1, getInterval: getConstant(60), getDelaySeconds: func(int) int {
		rowCount++
		return (rowCount - 1) / HoursPerDay % 2 // Each second day is late.
	}})
	const timeIndex = len("2006-01-02 ")
	slices.SortStableFunc(file.lines[1:], func(a, b string) int { return strings.Compare(a[timeIndex:][:2], b[timeIndex:][:2]) })
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestSubtotalWithoutTheWordTotalIsIgnored(t *testing.T) {
	file := newFileWithSubtotals("rear", "All")
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestRowsWithASummaryLabelAreSubtotalsOnlyIfTheyAddUp(t *testing.T) {
	for _, route := range []string{"7", "All"} {
		for _, isSubtotal := range []bool{false, true} {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines = []string{"timestamp,route,door,boardings"}
				for hour := range file.hourCount {
					first, second, third := file.drawCount(hour), file.drawCount(hour), file.drawCount(hour)
					if file.counts[hour] = first + second + third; isSubtotal {
						file.counts[hour], third = first+second, first+second
					}
					file.addLine(hour, 0, route, "Both doors", third)
					file.addLine(hour, 0, route, "front", first)
					file.addLine(hour, 0, route, "Allen Street", second)
				}
			})
		}
	}
}

func TestOneLowerFinalCountDoesNotMakeRepeatedOpenIntervalsAddUp(t *testing.T) {
	file := newIncrementalFile(60, 12, true)
	file.addLine(file.hourCount, 0, 10)
	file.lines = append(file.lines, file.lines[0])
	file.addLine(file.hourCount, 0, 9)
	file.counts[file.hourCount] = 9
	testutil.RequireNoError(t, file.compareCounts(0.1))
}

func TestRestThatEqualsTheFirstPartOfItsIntervalGivesNoWrongCount(t *testing.T) {
	file := newIncrementalFile(60, 12, true)
	file.addLine(file.hourCount, 0, 10)
	file.lines = append(file.lines, file.lines[0])
	file.addLine(file.hourCount, 0, 10)
	file.counts[file.hourCount] = 20
	testutil.RequireNoError(t, file.compareCounts(0.1))
}

func TestNameThatStartsLikeASummaryLabelIsACategory(t *testing.T) {
	for _, name := range []string{"All Day Pass", "All Night", "Combined ticket"} {
		if err := newFileWithSubtotals(name, "All").compareCounts(0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSubtotalThatDoesNotAddUpGivesAGap(t *testing.T) {
	file := newFileWithSubtotals("rear", "All")
	for hour := file.hourCount; hour < file.hourCount+HoursPerDay; hour++ {
		file.addLine(hour, 0, "front", 10+hour%5)
		file.addLine(hour, 0, "rear", 7)
		file.addLine(hour, 0, "Combined", 3)
		file.counts[hour], file.mayBeGap[hour] = 20+hour%5, true
	}
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestSummaryLabelMayNameAnyPlural(t *testing.T) {
	for _, label := range []string{"All fares", "All fare types", "ALL_MODES", "Both entrances", "Sum of doors"} {
		if err := newFileWithSubtotals("rear", label).compareCounts(0); err != nil {
			t.Errorf("%s: %v", label, err)
		}
	}
}
