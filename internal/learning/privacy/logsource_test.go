package privacy

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLogIsOnlyAppendedTo(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	expected, previous := unit.requireCounts(t, 200), unit.readFile(unit.getDevicePath(logFileName))
	unit.file.setCounts(0, 203, 50)
	counts, data := unit.requireCounts(t, 203), unit.readFile(unit.getDevicePath(logFileName))
	requireSubset(t, counts, expected)
	requireRange(t, counts, 0, 203)
	testutil.RequireEqual(t, "previous bytes", data[:len(previous)], previous)
	testutil.RequireEqual(t, "appended bytes", len(data)-len(previous), 3*recordSize)
}

func TestNoHourGetsASecondNoisyCount(t *testing.T) {
	removeFiles := func(paths ...func(*testUnit) string) func(*testUnit) {
		return func(u *testUnit) {
			for _, getPath := range paths {
				testutil.RequireNoError(t, u.fs.RemoveAll(getPath(u)))
			}
		}
	}
	getDeviceDirectory := func(u *testUnit) string { return u.deviceDirectory }
	for name, change := range map[string]func(*testUnit){
		"restart":             func(*testUnit) {},
		"western time zone":   func(u *testUnit) { u.offsetHours = -6 },
		"eastern time zone":   func(u *testUnit) { u.offsetHours = 9 },
		"lost data directory": removeFiles(func(u *testUnit) string { return u.directory }),
		"lost device":         removeFiles(getDeviceDirectory),
		"only the first copy": removeFiles(getDeviceDirectory, func(u *testUnit) string { return u.getPath(backupFileName) }),
		"only the backup":     removeFiles(getDeviceDirectory, func(u *testUnit) string { return u.getPath(logFileName) }),
	} {
		t.Run(name, func(t *testing.T) {
			unit := newUnit(newFile(200, 10))
			expected := unit.requireCounts(t, 220)
			change(unit)
			unit.keySeed++
			unit.file.setCounts(0, 200, 30)
			testutil.RequireEqual(t, "noisy counts", unit.requireCounts(t, 220), expected)
		})
	}
}

func TestHourBelowTheLastEntryIsNotDrawn(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	unit.file.deleteHours(20, 30)
	expected := unit.requireCounts(t, 200)
	unit.file.setCounts(20, 30, 10)
	testutil.RequireEqual(t, "noisy counts", unit.requireCounts(t, 200), expected)
}

func TestLoggedHourWithoutAReadingIsAGap(t *testing.T) {
	unit := newUnit(newFile(400, 10))
	unit.requireCounts(t, 400)
	unit.file.deleteHours(0, 100)
	for index := 100; index < 130; index++ { // The sensor was stuck.
		unit.file.counts[index] = 77
	}
	requireRange(t, unit.requireCounts(t, 400), 130, 400)
}

func TestLateRowsBesideDeletedOnesWithholdNoNewHours(t *testing.T) {
	unit := newUnit(newFile(0, 0))
	for step, hourCount := range []int{552, 576, 600} {
		unit.file.setCounts(0, hourCount, 300)
		unit.file.setCounts(hourCount-30, hourCount, 150)
		unit.file.deleteHours(100, 100+10*step)
		testutil.RequireEqual(t, "noisy hours", len(unit.requireCounts(t, hourCount)), len(unit.file.counts))
	}
}

// A file cannot tell moved rows from recounted hours, so the guarantee is one of hours.
func TestRewriteThatMovesReadingsChangesNoLoggedHour(t *testing.T) {
	for _, shift := range []int{-21, -1, 1, 3} {
		unit := newUnit(newFile(200, 10))
		expected, moved := unit.requireCounts(t, 200), map[int]float32{}
		for index, count := range unit.file.counts {
			moved[index+shift] = count
		}
		unit.file.counts = moved
		counts := unit.requireCounts(t, 210)
		requireRange(t, counts, max(0, shift), 200+shift)
		maps.DeleteFunc(counts, func(index int, _ float32) bool { return index >= 200 })
		requireSubset(t, expected, counts)
	}
}

func TestUnitAtAnotherStopGetsNoCountOfThePreviousOne(t *testing.T) {
	for name, rename := range map[string]func(*testUnit, string){
		"stop":      func(u *testUnit, name string) { u.file.stop = name },
		"sensor_id": func(u *testUnit, name string) { u.sensorID = name },
	} {
		t.Run(name, func(t *testing.T) {
			unit := newUnit(newFile(200, 1))
			rename(unit, "a")
			first, firstFile := unit.requireCounts(t, 200), unit.file
			unit.file = newFile(400, 1000)
			rename(unit, "b")
			unit.requireWithheldHistory(t, 300)
			second := unit.requireCounts(t, 400)
			requireRange(t, second, 200, 400)
			if count := slices.Min(slices.Collect(maps.Values(second))); count < 100 {
				t.Errorf("an hour with over 1000 passengers has the noisy count %v", count)
			}
			unit.file, unit.keySeed = firstFile, 2
			rename(unit, "a")
			testutil.RequireEqual(t, "noisy counts of the first stop", unit.requireCounts(t, 200), first)
		})
	}
}

func TestRenamedOrRecountedStopKeepsItsNoisyCounts(t *testing.T) {
	unit := newUnit(newFile(200, 1))
	expected := unit.requireCounts(t, 200)
	for _, step := range []struct {
		sensorID, stop string
		minCount       float32
	}{{"x", "a", 1}, {"x", "b", 1}, {"x", "b", 300}, {"y", "c", 300}, {"y", "c", 320}} {
		unit.file, unit.keySeed = newFile(200, step.minCount), unit.keySeed+1
		unit.sensorID, unit.file.stop = step.sensorID, step.stop
		testutil.RequireEqual(t, fmt.Sprint("noisy counts at step ", step), unit.requireCounts(t, 200), expected)
	}
}

func TestFileThatIsMovedAndRecountedGetsNoSecondNoisyCount(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	unit.requireCounts(t, 200)
	unit.file.setCounts(0, 205, 10)
	unit.addUnit(2).requireCounts(t, 205)
	unit.file, unit.sensorID = newFile(400, 12), "moved.csv"
	requireRange(t, unit.requireCounts(t, 400), 205, 400)
}

func TestCopiedLogServesAnotherPathWithItsSensorID(t *testing.T) {
	old := newUnit(newFile(200, 10))
	expected, unit := old.requireCounts(t, 200), old.addUnit(2)
	unit.fs, unit.sensorID = crashfs.New(), "other.csv"
	unit.writeFile(t, unit.getPath(logFileName), old.readFile(old.getPath(logFileName)))
	unit.requireWithheldHistory(t, 200)
	unit.sensorID = old.sensorID
	testutil.RequireEqual(t, "noisy counts", unit.requireCounts(t, 200), expected)
}

func TestExchangedFilesKeepTheirLogs(t *testing.T) {
	first := newUnit(newFile(200, 1))
	second := first.addUnit(2)
	second.file, second.sensorID = newFile(200, 1000), "other.csv"
	firstCounts, secondCounts := first.requireCounts(t, 200), second.requireCounts(t, 200)
	for range 2 {
		first.file, second.file, firstCounts, secondCounts = second.file, first.file, secondCounts, firstCounts
		testutil.RequireEqual(t, "noisy counts of the first unit", first.requireCounts(t, 200), firstCounts)
		testutil.RequireEqual(t, "noisy counts of the second unit", second.requireCounts(t, 200), secondCounts)
	}
}

func TestEditedCopySharesTheNoiseAndOtherStopsDoNot(t *testing.T) {
	const hourCount = 3 * series.HoursPerWeek
	buildFile := func(hourCount int, getCount func(int) int) *testFile {
		file := newFile(0, 0)
		for index := range hourCount {
			file.counts[index] = float32(getCount(index))
		}
		return file
	}
	getRampCount := func(index int) int { return index }
	getCommuterCount := func(hourOfDay int) func(int) int {
		return func(index int) int { return max(0, 1-(index+24-hourOfDay)%24) }
	}
	for name, test := range map[string]struct {
		getFirstCount           func(int) int
		secondFile              *testFile
		sharedCount, drawnCount int
	}{
		"delayed copy":         {getRampCount, buildFile(hourCount-48, getRampCount), hourCount - 48, 0},
		"corrected hours":      {getRampCount, buildFile(hourCount, func(index int) int { return index + max(0, 1-index%12) }), hourCount * 11 / 12, 0},
		"copy of a quiet stop": {getCommuterCount(7), buildFile(hourCount, getCommuterCount(7)), hourCount, 0},
		"other quiet stop":     {getCommuterCount(7), buildFile(hourCount, getCommuterCount(8)), 0, hourCount},
		"other busy stop":      {getRampCount, buildFile(hourCount, func(index int) int { return index + index%2 }), 0, hourCount},
	} {
		first := newUnit(buildFile(hourCount, test.getFirstCount))
		expected, second := first.requireCounts(t, hourCount), first.addUnit(2)
		second.file, second.sensorID = test.secondFile, "second.csv"
		hourCounts := map[bool]int{}
		for index, count := range second.requireCounts(t, hourCount) {
			hourCounts[count == expected[index]]++
		}
		testutil.RequireEqual(t, name+": shared and drawn hours", []int{hourCounts[true], hourCounts[false]}, []int{test.sharedCount, test.drawnCount})
	}
}

func TestCopyIsRecognizedAfterTheOriginalWasRotated(t *testing.T) {
	first := newUnit(newFile(300, 10))
	expected, second := first.requireCounts(t, 300), first.addUnit(2)
	second.file, second.sensorID = first.file.copyFile(), "copy.csv"
	first.file.deleteHours(0, 298)
	if _, err := first.loadCounts(newClock(300)); !errors.Is(err, trainer.ErrNoData) {
		t.Fatalf("error is %v, expected ErrNoData", err)
	}
	testutil.RequireEqual(t, "noisy counts", second.requireCounts(t, 300), expected)
}

func TestCopyThatBecomesAnotherStopGetsItsOwnCounts(t *testing.T) {
	first := newUnit(newFile(400, 1))
	second := first.addUnit(2)
	second.file, second.sensorID = first.file.copyFile(), "clone.csv"
	var counts map[int]float32
	for hourCount := 400; hourCount <= 520; hourCount += 4 {
		first.file.setCounts(400, hourCount, 1)
		second.file.setCounts(400, hourCount, 1000)
		first.requireCounts(t, hourCount)
		counts = second.requireCounts(t, hourCount)
	}
	maps.DeleteFunc(counts, func(index int, count float32) bool { return index < 400 })
	requireRange(t, counts, 400+maxComparedHours/4, 520)
	if count := slices.Min(slices.Collect(maps.Values(counts))); count < 100 {
		t.Errorf("an hour with over 1000 passengers has the noisy count %v", count)
	}
}

func TestConcurrentUnitsShareEachNoisyCount(t *testing.T) {
	first := newUnit(newFile(0, 0))
	first.fs, first.deviceDirectory = vfs.Default, t.TempDir()
	var units []*testUnit
	for index := range 6 {
		unit := first.addUnit(byte(index))
		unit.directory, unit.sensorID = t.TempDir(), fmt.Sprint("copy ", index/3)
		units = append(units, unit)
	}
	for hourCount := 200; hourCount < 204; hourCount++ {
		first.file.setCounts(0, hourCount, 10)
		counts, errs := make([]map[int]float32, len(units)), make([]error, len(units))
		var group sync.WaitGroup
		for index, unit := range units {
			group.Go(func() { counts[index], errs[index] = unit.loadCounts(newClock(hourCount)) })
		}
		group.Wait()
		testutil.RequireNoError(t, errors.Join(errs...))
		for index := range counts {
			requireRange(t, counts[index], 0, hourCount)
			testutil.RequireEqual(t, "noisy counts", counts[index], counts[0])
		}
	}
}

// Units without a common directory have nothing in common that is secret, so each draws its own counts.
func TestUnitsThatGetACommonDirectoryKeepTheirCountsAndShareNewOnes(t *testing.T) {
	first := newUnit(newFile(200, 10))
	second := first.addUnit(2)
	second.deviceDirectory = "/container"
	firstCounts, secondCounts := first.requireCounts(t, 200), second.requireCounts(t, 200)
	second.deviceDirectory = first.deviceDirectory
	first.file.setCounts(200, 210, 10)
	extended := second.requireCounts(t, 210)
	requireSubset(t, extended, secondCounts)
	for index := 200; index < 210; index++ {
		firstCounts[index] = extended[index]
	}
	testutil.RequireEqual(t, "noisy counts of the first unit", first.requireCounts(t, 210), firstCounts)
}

// Such a unit cannot be told from a first one, so it may use earlier hours.
func TestUnitThatKeepsOnlyItsKeyDrawsTheSameCountsForUnchangedHours(t *testing.T) {
	file := newFile(200, 10)
	expected := newUnit(file).requireCounts(t, 200)
	file.counts[100]++
	delete(expected, 100)
	requireSubset(t, newUnit(file).requireCounts(t, 200), expected)
}

func TestStartRestoresTheLogOfTheDevice(t *testing.T) {
	first := newUnit(newFile(200, 10))
	expected := first.requireCounts(t, 200)
	testutil.RequireNoError(t, first.fs.RemoveAll(first.deviceDirectory))
	first.file.setCounts(200, 250, 10)
	testutil.RequireValue(first.newSource().LoadExactSeries(newClock(250)))
	second := first.addUnit(2)
	second.isCheck = true
	testutil.RequireEqual(t, "noisy counts", second.requireCounts(t, 250), expected)
}

func TestReplacedUnitDrawsNoNoiseForEarlierHours(t *testing.T) {
	old := newUnit(newFile(200, 10))
	oldCounts := old.requireCounts(t, 200)
	startReplacement := func(hourIndex int) *testUnit {
		unit := old.addUnit(2)
		unit.fs, unit.isLate = crashfs.New(), true
		unit.requireWithheldHistory(t, hourIndex)
		return unit
	}
	withLog, permitted := startReplacement(200), startReplacement(200)
	withLog.writeFile(t, withLog.getPath(logFileName), old.readFile(old.getPath(logFileName)))
	testutil.RequireEqual(t, "noisy counts with a copied log", withLog.requireCounts(t, 200), oldCounts)
	permitted.isLate = false
	requireRange(t, permitted.requireCounts(t, 200), 0, 200)

	// The hours from 200 to 250 are filled in later.
	sameZone, otherZone := startReplacement(250), startReplacement(250)
	old.file.setCounts(200, 450, 10)
	otherZone.offsetHours = -6
	requireRange(t, sameZone.requireCounts(t, 460), 250, 450)
	requireRange(t, otherZone.requireCounts(t, 460), 250, 450)
}

func TestLateUnitUsesTheLogOfTheDevice(t *testing.T) {
	first := newUnit(newFile(200, 10))
	expected, second := first.requireCounts(t, 200), first.addUnit(2)
	second.isLate = true
	testutil.RequireEqual(t, "noisy counts", second.requireCounts(t, 200), expected)
}

func TestCorrectionBeforeTheFirstTrainingTakesEffect(t *testing.T) {
	unit := newUnit(newFile(MinTrainingHours-1, 1))
	if _, err := unit.loadCounts(newClock(200)); !errors.Is(err, trainer.ErrNoData) || HasUsedNoise(unit.fs, unit.directory) {
		t.Fatalf("error is %v, expected ErrNoData and no marker", err)
	}
	unit.file = newFile(200, 1000)
	if count := unit.requireCounts(t, 200)[0]; count < 100 || !HasUsedNoise(unit.fs, unit.directory) {
		t.Errorf("noisy count is %v, expected about 1000 and a marker", count)
	}
}

func TestCheckChangesNothingAndGivesATrainerOnlyLoggedCounts(t *testing.T) {
	unit := newUnit(newFile(210, 10))
	checker := *unit
	checker.isCheck = true
	if _, err := checker.loadCounts(newClock(210)); !errors.Is(err, ErrUnloggedHistory) {
		t.Errorf("error is %v, expected ErrUnloggedHistory", err)
	}
	source := checker.newSource()
	source.UsesOnlyLog = false
	testutil.RequireEqual(t, "noisy hours", testutil.RequireValue(source.LoadTrainingSeries(newClock(210))).CountReadings(), 210)
	names := append(testutil.RequireValue(unit.fs.List(unit.directory)), testutil.RequireValue(unit.fs.List(unit.deviceDirectory))...)
	testutil.RequireEqual(t, "files", names, []string{"lock"})
	expected := unit.requireCounts(t, 200)
	testutil.RequireEqual(t, "noisy counts", checker.requireCounts(t, 210), expected)
}

// After each prefix of the writes, one unit reads the log, the power fails, and another reads a recounted file.
func TestCountIsDurableBeforeAnyUnitReadsIt(t *testing.T) {
	for _, isCheck := range []bool{false, true} {
		for writeCount, err := 0, error(syscall.ENOSPC); err != nil; writeCount++ {
			writer := newUnit(newFile(200, 10))
			disk, reader, successor := writer.fs.(*crashfs.FS), writer.addUnit(2), writer.addUnit(3)
			writer.requireCounts(t, 200)
			writer.file.setCounts(200, 205, 10)
			writer.fs = failWritesAfter(disk, writeCount)
			var seen map[int]float32
			if seen, err = writer.loadCounts(newClock(205)); err != nil {
				reader.isCheck = isCheck
				seen = reader.requireCounts(t, 205)
			}
			successor.fs = crashfs.Crash(disk)
			successor.file.setCounts(200, 205, 11)
			requireSubset(t, successor.requireCounts(t, 205), seen)
		}
	}
}

// failWritesAfter fails every write and sync after the first successCount, as a full disk or a kill does.
func failWritesAfter(disk vfs.FS, successCount int) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			if successCount--; successCount < 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
}

func TestUnreadableLogIsNotTakenForAMissingOne(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	expected, disk := unit.requireCounts(t, 200), unit.fs
	unit = unit.addUnit(2)
	for _, prefix := range []string{logFileName, "noisy-hours"} {
		unit.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasPrefix(operation.Path, unit.getDevicePath(prefix)) {
				return &os.PathError{Op: "open", Path: operation.Path, Err: syscall.EIO}
			}
			return nil
		}))
		if counts, err := unit.loadCounts(newClock(200)); prefix == logFileName {
			testutil.RequireEqual(t, "noisy counts from the other copy", counts, expected)
		} else if !errors.Is(err, syscall.EIO) {
			t.Errorf("error is %v, expected EIO", err)
		}
	}
}

func TestUnitDoesNotTrainWithoutTheDirectoryOfTheDevice(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	unit.fs, unit.directory, unit.deviceDirectory = vfs.Default, t.TempDir(), t.TempDir()
	unit.requireCounts(t, 200)
	foreignDirectory := "/" // It belongs to root.
	if os.Geteuid() == 0 {
		foreignDirectory = t.TempDir()
		testutil.RequireNoError(t, os.Chown(foreignDirectory, 12345, 12345))
	}
	filePath := filepath.Join(unit.directory, logFileName)
	for directory, advice := range map[string]string{
		filePath: "the owner of " + filePath, foreignDirectory: "the owner of " + foreignDirectory, "s3://bucket/noise": "only a local path",
	} {
		for _, unit.isCheck = range []bool{false, true} {
			var log strings.Builder
			source := unit.newSource()
			source.DeviceDirectory, source.Logger = directory, slog.New(slog.NewTextHandler(&log, nil))
			testutil.RequireValue(source.LoadExactSeries(newClock(200)))
			if _, err := source.LoadTrainingSeries(newClock(200)); !strings.Contains(fmt.Sprint(err), advice) || !strings.Contains(log.String(), advice) {
				t.Errorf("error is %v and the log is %q, expected %q in both", err, log.String(), advice)
			}
		}
	}
}

func BenchmarkLoadOfAYear(b *testing.B) {
	for _, stopCount := range []int{1, 20} {
		first := newUnit(nil)
		first.fs, first.deviceDirectory = vfs.Default, b.TempDir()
		var source *LogSource
		for index := range stopCount {
			unit := first.addUnit(byte(index))
			unit.file, unit.directory, unit.sensorID = newFile(series.MaxHistoryHours, float32(index)), b.TempDir(), fmt.Sprint(index)
			source = unit.newSource()
			testutil.RequireValue(source.LoadTrainingSeries(newClock(series.MaxHistoryHours)))
		}
		b.Run(fmt.Sprint("stops=", stopCount), func(b *testing.B) {
			for b.Loop() {
				testutil.RequireValue(source.LoadTrainingSeries(newClock(series.MaxHistoryHours)))
			}
		})
	}
}

// The second unit's log is ahead when the first reads the recount.
func TestRecountOfTwoCopiesGivesNoSecondNoisyCount(t *testing.T) {
	for _, rotatedCount := range []int{0, 200} {
		first := newUnit(newFile(400, 10))
		second := first.addUnit(2)
		second.file, second.sensorID = first.file.copyFile(), "copy.csv"
		seenCounts := map[int]float32{}
		trainUnit := func(unit *testUnit, hourCount int, minCount float32) {
			first.file.setCounts(rotatedCount*min(1, len(seenCounts)), hourCount, minCount)
			second.file.setCounts(0, hourCount, minCount)
			for index, count := range unit.requireCounts(t, hourCount) {
				if seen, isSeen := seenCounts[index]; isSeen && seen != count {
					t.Fatalf("hour %d has the noisy counts %v and %v", index, seen, count)
				}
				seenCounts[index] = count
			}
			first.file.deleteHours(0, rotatedCount)
		}
		trainUnit(first, 400, 10)
		trainUnit(second, 405, 10)
		trainUnit(first, 405, 11)
		trainUnit(second.addUnit(3), 410, 11)
		trainUnit(first, 415, 11)
		trainUnit(second, 415, 11)
	}
}

func TestNewEntryAfterAChangeOfTheZoneOverlapsNoEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		isLocal                      bool
		loggedMinutes, offsetMinutes int16
		expectedHour                 int64
	}{
		"local times move west":             {true, 0, -360, 106},
		"local times move east":             {true, 0, 120, 100},
		"instants keep their hours":         {false, 0, -360, 100},
		"instants leave a half-hour zone":   {false, 330, 0, 101},
		"local times leave a half-hour one": {true, 330, 0, 106},
	} {
		zone := series.Zone{}.AppendOffset(0, 60*int32(test.offsetMinutes))
		log := &unitLog{
			readings: &Readings{Series: &series.Series{Zone: zone}, HasLocalTimes: test.isLocal}, now: getTime(0),
			entries: []entry{{entryKey{100, test.loggedMinutes, kindCount}, test.isLocal, 5}},
		}
		testutil.RequireEqual(t, name+": last closed hour", log.findLastHour(kindCount), test.expectedHour)
	}
}
