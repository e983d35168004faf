package sensor

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLateRowsOfTheLastDayWithholdNoNewHours(t *testing.T) {
	withheldCount := 0
	for seed := range uint64(8) {
		all, source := newProfileSensor(2*seed+1, 25, 300), newTestSource(t, nil)
		for _, rowCount := range []int{552, 576, 600} {
			stop := simulatedSensor{times: all.times[:rowCount], counts: slices.Clone(all.counts[:rowCount]), endTime: all.times[rowCount-1]}
			for index := rowCount - 30; index < rowCount; index++ {
				stop.counts[index] /= 2
			}
			writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
			source = restartSource(source, Options{IntervalLabel: labelStart})
			withheldCount += rowCount - testutil.RequireValue(source.LoadTrainingSeries(stop.getClock("America/Chicago"))).CountReadings()
		}
	}
	testutil.RequireEqual(t, "hours without a noisy count", withheldCount, 0)
}

func TestRevisedCountsAndAShiftOfMinutesKeepTheRecordedHours(t *testing.T) {
	lostCount := 0
	for seed := range uint64(20) {
		stop, source := newQuarterHourSensor(seed, 600, 300), newTestSource(t, nil)
		for step := range 3 {
			if step == 1 {
				for index := 4 * 400; index < 4*448; index++ {
					stop.counts[index] *= 3
				}
			}
			writeFile(t, source.Path, stop.formatShiftedFile(time.DateTime, time.Minute-time.Duration(step/2)*2*time.Minute))
			source = restartSource(source, Options{IntervalLabel: labelStart, RowType: rowTypeTrip})
			lostCount += max(0, 590-testutil.RequireValue(source.LoadTrainingSeries(stop.getClock("America/Chicago"))).CountReadings())
		}
	}
	testutil.RequireEqual(t, "hours without a noisy count", lostCount, 0)
}

func TestOnlyEditsInPlaceRuleOutAShift(t *testing.T) {
	const firstHour, endHour = 200, 248
	// Each edit changes the rows of two days, and returns the sums that replace those of hour.
	for name, testCase := range map[string]struct {
		edit            func(earlier rowSnapshot, hour int64) rowSum
		isEditedInPlace bool
	}{
		"late rows":           {func(s rowSnapshot, hour int64) rowSum { return rowSum{8, 2*s[hour].total + 1} }, true},
		"lower counts":        {func(s rowSnapshot, hour int64) rowSum { return rowSum{4, s[hour].total / 3} }, true},
		"removed rows":        {func(s rowSnapshot, hour int64) rowSum { return rowSum{2, s[hour].total / 2} }, false},
		"zeros":               {func(rowSnapshot, int64) rowSum { return rowSum{4, 0} }, false},
		"revised and shifted": {func(s rowSnapshot, hour int64) rowSum { return rowSum{4, s[hour-5].total + 1} }, false},
	} {
		earlier := newProfileSnapshot(endHour)
		later := maps.Clone(earlier)
		for hour := int64(firstHour); hour < endHour; hour++ {
			later[hour] = testCase.edit(earlier, hour)
		}
		testutil.RequireEqual(t, name, earlier.isEditedInPlace(later, 0), testCase.isEditedInPlace)
	}
}

func newProfileSnapshot(hourCount int) rowSnapshot {
	snapshot := rowSnapshot{}
	for hour, count := range newProfileSensor(1, 20, 300).counts[:hourCount] {
		snapshot[int64(hour)] = rowSum{4, float32(count)}
	}
	return snapshot
}

// The hours that the rows have left only grow, as they would with late rows.
func TestRowsThatMoveFromHoursWhichGetHigherCountsGetNoSecondNoisyCount(t *testing.T) {
	const recordedCount, movedCount = 20 * HoursPerDay, 3 * HoursPerDay
	all, source := newProfileSensor(1, 20+movedCount/HoursPerDay, 300), newTestSource(t, nil)
	for index := recordedCount; index < len(all.counts); index++ {
		all.counts[index] /= 3
	}
	wrong := simulatedSensor{times: all.times[:recordedCount], counts: slices.Concat(all.counts[:recordedCount-movedCount], all.counts[recordedCount:])}
	writeFile(t, source.Path, wrong.formatFile(time.DateTime, 0))
	wrong.endTime = all.times[recordedCount]
	recorded := testutil.RequireValue(source.LoadTrainingSeries(wrong.getClock("America/Chicago"))).Counts
	writeFile(t, source.Path, all.formatFile(time.DateTime, 0))
	noisy := testutil.RequireValue(restartSource(source, Options{}).LoadTrainingSeries(all.getClock("America/Chicago")))
	for index, count := range noisy.Counts {
		if !IsGap(count) && !slices.Contains(recorded, count) && index >= recordedCount {
			t.Fatalf("the moved row at %v has a second noisy count", noisy.GetTime(index))
		}
	}
}

func TestEntriesOfAnotherRecordAreComparedWithUnchangedRows(t *testing.T) {
	stop := newProfileSensor(1, 20, 300)
	earlierUnit := newTestSource(t, stop.formatShiftedFile(time.DateTime, -9*time.Hour))
	testutil.RequireValue(earlierUnit.LoadTrainingSeries(stop.getClock("America/Chicago")))
	source := newTestSource(t, stop.formatFile(time.DateTime, len(stop.times)-200))
	testutil.RequireValue(source.LoadTrainingSeries(stop.getClock("America/Chicago")))
	data := testutil.RequireValue(source.loadCompleteHours(stop.getClock("America/Chicago")))
	record := testutil.RequireValue(openRecord(source.FS, source.Directory, noiseRecordFileNames))
	for _, expected := range []bool{true, false} {
		testutil.RequireNoError(t, source.shareRecord(record, data, func(snapshot *noiseRecord) error {
			testutil.RequireEqual(t, "result of hasUnmovedRows", record.hasUnmovedRows(snapshot, data), expected)
			return nil
		}))
		record.addEntries(testutil.RequireValue(openRecord(earlierUnit.FS, earlierUnit.Directory, noiseRecordFileNames)).entries)
	}
}

// A correction of the clock may first remove its rows or write zeros, and add them at their new times later.
func TestNoisyCountsWhoseRowsAreMissingAreCounted(t *testing.T) {
	snapshot, record := newProfileSnapshot(100), noiseRecord{}
	for hour, sum := range snapshot {
		record.addEntries([]recordEntry{newWrittenEntry(0, hour, sum.total)})
	}
	testutil.RequireEqual(t, "entries without rows", record.countEntriesWithoutRows(snapshot, 0, 0), 0)
	delete(snapshot, 12)
	delete(snapshot, 36)
	snapshot[60] = rowSum{4, 0}
	testutil.RequireEqual(t, "entries without rows after a rotation and two edits", record.countEntriesWithoutRows(snapshot, 0, 24), 2)
}
