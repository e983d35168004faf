package privacy

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The device directory is deleted while two units run. Only the first has logged the hours from 200 to 300.
func TestLostDeviceDirectoryGivesNoSecondCountWhileAUnitRuns(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		first := newUnit(newFile(200, 10))
		second := first.addUnit(2)
		firstSource, secondSource := first.newSource(), second.newSource()
		for _, source := range []*LogSource{firstSource, secondSource} {
			testutil.RequireValue(source.LoadExactSeries(newClock(200)))
			testutil.RequireValue(source.LoadTrainingSeries(newClock(200)))
		}
		first.file.setCounts(200, 300, 10)
		expected := testutil.RequireValue(firstSource.LoadTrainingSeries(newClock(300)))
		testutil.RequireNoError(t, first.fs.RemoveAll(first.deviceDirectory))
		if isRestarted {
			// The new process restores its older copy, and cannot tell the loss. The other unit's next forecast does.
			secondSource = second.newSource()
			testutil.RequireValue(secondSource.LoadExactSeries(newClock(300)))
			testutil.RequireValue(firstSource.LoadExactSeries(newClock(300)))
		}
		actual := testutil.RequireValue(secondSource.LoadTrainingSeries(newClock(300)))
		if !slices.Equal(actual.Counts, expected.Counts[:len(actual.Counts)]) {
			t.Errorf("the second unit (restarted: %t) has other noisy counts than the first", isRestarted)
		}
		first.file.setCounts(300, 310, 10)
		counts := first.requireCounts(t, 310)
		requireRange(t, counts, 0, 310)
		testutil.RequireEqual(t, "counts of the second unit", second.requireCounts(t, 310), counts)
	}
}

func TestMigrationDeletesTheExactCountsOfEarlierReleases(t *testing.T) {
	const directory = "testdata/release-0.4.0/first-zone/"
	for sensorID, expected := range map[string][]string{
		"stop.csv": {backupFileName, logFileName, copyFileName, "readings.bin"},
		// A unit that has yet to migrate may read the original, and totals.bin is the only fingerprint of that.
		"copy.csv": {backupFileName, logFileName, copyFileName, "totals.bin"},
	} {
		unit := newUnit(newFile(0, 0))
		unit.offsetHours, unit.file.counts = -5, readColumn(directory+"sensor.csv")
		unit.writeFile(t, unit.getDevicePath(logFileName), readTestFile(directory+logFileName))
		for _, name := range []string{"totals", "recent-totals", "rows"} {
			unit.writeFile(t, unit.getDevicePath(name+".bin"), readTestFile(directory+"totals.bin"))
			unit.writeFile(t, unit.getDevicePath(name+".backup.bin"), readTestFile(directory+"totals.bin"))
		}
		logDirectory := unit.fs.PathDir(unit.getDevicePath(logFileName))
		otherLabelName := protocol.HashBytes([]byte(unit.fs.PathBase(logDirectory))).String()
		otherLabelPath := unit.fs.PathJoin(unit.deviceDirectory, otherLabelName, "recent-totals.bin")
		unit.writeFile(t, otherLabelPath, readTestFile(directory+"totals.bin"))
		unit.sensorID = sensorID
		for range 2 {
			requireLogCounts(t, unit.requireCounts(t, 230), directory+"log-counts.csv")
		}
		if _, err := unit.fs.Stat(otherLabelPath); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("stat of the totals of the other label gives %v, expected fs.ErrNotExist", err)
		}
		fileNames := testutil.RequireValue(unit.fs.List(logDirectory))
		testutil.RequireEqual(t, "files after a training on "+sensorID, slices.Sorted(slices.Values(fileNames)), expected)
	}
}
