package sensor

import (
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
