package sensor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestManyLostRowsOfManyDoorsGiveGaps(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 8, getInterval: getConstant(15), isLost: func(int, int, int) bool { return file.drawDamage() }})
	knownissue.ExpectFailure(t, "doors that lose over a twentieth of their rows count as routes that do not always run", func() error { return file.compareCounts(0) })
}

func TestRowsAtTheFormerTimesOfMovedRowsGetNoOtherRowsCount(t *testing.T) {
	testutil.RequireValue(checkMovedRows(t, newDrawCheck(), 1, 30, 4*397, -21*time.Hour))
	knownissue.ExpectFailure(t, "rows that take the times of a few moved rows get their noisy counts", func() error {
		_, err := checkMovedRows(t, newDisclosureCheck(), 1, 30, 4*397, -21*time.Hour)
		return err
	})
}

func TestRowsThatMovePastAllOthersGetNoSecondNoisyCount(t *testing.T) {
	stop, check := newProfileSensor(1, 12, 30), newDrawCheck()
	source := newTestSource(t, stop.formatFile(time.DateTime, 0))
	testutil.RequireValue(check(source, stop.getClock("America/Chicago"), 0))
	stop.times[100] = stop.endTime
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
	knownissue.ExpectFailure(t, "a row that moves past all later ones gets a second noisy count", func() error {
		_, err := check(restartSource(source, Options{}), stop.getClock("America/Chicago"), 0)
		return err
	})
}

func TestVaryingDelaysOfShortIntervalsKeepTheHoursWithoutARowType(t *testing.T) {
	file := newSparseFileWithDelays(1)
	knownissue.ExpectFailure(t, "late end labels of 5 minutes with varying delays and omitted zeros count as exact", func() error { return file.compareCounts(0) })
}

func TestOpenIntervalThatRecursWithoutAHeaderIsNoFurtherTrip(t *testing.T) {
	file := newIncrementalFile(15, HoursPerDay, false)
	knownissue.ExpectFailure(t, "the final count of an interval is added to its earlier count in the line above", func() error { return file.compareCounts(0.05) })
}

func TestRouteThatStartsAtDifferentTimesOnTheOnlyWeekendGivesCompleteSums(t *testing.T) {
	file := newWeekendRouteFile(15, [2]int{8, 9}, HoursPerDay)
	knownissue.ExpectFailure(t, "a route that starts at different times on Saturday and Sunday counts as a door that fails", func() error { return file.compareCounts(0) })
}

func TestStartLabelsOfStaggeredDoorsWithJitterKeepTheHours(t *testing.T) {
	for _, doorCount := range []int{2, 4} {
		file := newGeneratedFile(HoursPerWeek, 1, 0, 200)
		file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: doorCount, getInterval: getConstant(15),
			getDelaySeconds: func(door int) int { return 30*door + file.random.IntN(7) - 3 }})
		knownissue.ExpectFailure(t, "an early start label is not rounded unless most rows are on the minute", func() error { return file.compareCounts(0) })
	}
}

func TestLineThatIsTornInsideItsLastColumnGivesNoWrongCount(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 400)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 1, getInterval: getConstant(60)})
	const hour = 12
	file.lines[1+hour], file.mayBeGap[hour] = file.lines[1+hour][:len(file.lines[1+hour])-1], true
	knownissue.ExpectFailure(t, "a count that has lost its last digits is a valid count", func() error { return file.compareCounts(0) })
}

func TestRunningTotalThatWrapsGivesNoWrongCount(t *testing.T) {
	file, total := newGeneratedFile(3*HoursPerWeek, 1, 0, 0), 200
	file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, []string{"timestamp,entries"}
	for hour := range file.hourCount {
		if file.counts[hour] = 8; hour%HoursPerDay == 8 {
			file.counts[hour] = 72
		}
		total += file.counts[hour]
		file.addLine(hour, 0, total%256)
	}
	knownissue.ExpectFailure(t, "a counter that wraps at one time on most days counts as one that is reset", func() error { return file.compareCounts(0.1) })
}

func TestRowsThatMoveAndChangeTheirCountsGetNoSecondNoisyCount(t *testing.T) {
	stop, check := newProfileSensor(1, 12, 30), newDrawCheck()
	source := newTestSource(t, stop.formatFile(time.DateTime, 0))
	testutil.RequireValue(check(source, stop.getClock("America/Chicago"), 0))
	for index := len(stop.times) - 5; index < len(stop.times); index++ {
		stop.times[index] = stop.times[index].Add(3 * time.Hour)
	}
	stop.counts[len(stop.counts)-1]++
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
	knownissue.ExpectFailure(t, "a few rows that move and change their counts get a second noisy count", func() error {
		_, err := check(restartSource(source, Options{}), stop.getClock("America/Chicago"), 0)
		return err
	})
}

func TestLateRowsBesideDeletedOnesWithholdNoNewHours(t *testing.T) {
	withheldCount := 0
	for seed := range uint64(8) {
		all, source := newProfileSensor(2*seed+1, 25, 300), newTestSource(t, nil)
		for step, rowCount := range []int{552, 576, 600} {
			stop := simulatedSensor{times: slices.Clone(all.times[:rowCount]), counts: slices.Clone(all.counts[:rowCount]), endTime: all.times[rowCount-1]}
			for index := rowCount - 30; index < rowCount; index++ {
				stop.counts[index] /= 2
			}
			stop.times, stop.counts = slices.Delete(stop.times, 100, 100+10*step), slices.Delete(stop.counts, 100, 100+10*step)
			writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
			source = restartSource(source, Options{IntervalLabel: labelStart})
			withheldCount += len(stop.times) - testutil.RequireValue(source.LoadTrainingSeries(stop.getClock("America/Chicago"))).CountReadings()
		}
	}
	knownissue.ExpectFailure(t, "counts that were recorded before half of their rows arrived can fit a shift once other rows are deleted", func() error {
		if withheldCount > 0 {
			return fmt.Errorf("%d hours were withheld", withheldCount)
		}
		return nil
	})
}

func TestSubtotalBesideANameThatLooksLikeASummaryLabelIsIgnored(t *testing.T) {
	file := newFileWithSubtotals("All Day Passes", "All")
	knownissue.ExpectFailure(t, "a subtotal counts as a reading beside a category whose name is also a summary label", func() error { return file.compareCounts(0) })
}

func TestUnfinishedExportGivesNoLowCountsAtTheFirstTraining(t *testing.T) {
	expected := loadNoisyCounts(t, newTestSource(t, formatDoorExport(200, "ABC")), newClock(201, "UTC"))
	source := newTestSource(t, formatDoorExport(200, "A"))
	loadNoisyCounts(t, source, newClock(201, "UTC"))
	writeFile(t, source.Path, formatDoorExport(200, "ABC"))
	actual := loadNoisyCounts(t, source, newClock(201, "UTC"))
	knownissue.ExpectFailure(t, "without an earlier snapshot, the first door of an export counts as the whole stop", func() error {
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the first hour has the noisy count %v, expected %v", actual[0], expected[0])
		}
		return nil
	})
}

func TestLastLineWithoutAnEndingGivesNoLowCountInAnEarlierHour(t *testing.T) {
	file := buildFile(time.DateTime, 200, getRampCount)
	source := newTestSource(t, fmt.Appendf(file, "%s:00,7", formatTestTime(100, 10)))
	source.Options.RowType = rowTypeTrip
	count := testutil.RequireValue(source.LoadExactSeries(newClock(201, "UTC"))).Counts[100]
	knownissue.ExpectFailure(t, "a last line without an ending is missing from its hour, unless that is among the last six", func() error {
		if !IsGap(count) && count != 207 {
			return fmt.Errorf("count is %v, expected 207 or a gap", count)
		}
		return nil
	})
}
