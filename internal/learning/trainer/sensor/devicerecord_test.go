package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// joinOtherNetwork returns the source of a unit with its own key and directory on the device of source.
func joinOtherNetwork(t *testing.T, source *FileSource, keySeed byte, options Options) *FileSource {
	other := restartSource(source, options)
	other.Directory = t.TempDir()
	other.LoadKey = func() (*protocol.PrivateKey, error) { return protocol.NewPrivateKey([32]byte{keySeed}), nil }
	return other
}

func TestNetworksOnOneDeviceShareEachNoisyCount(t *testing.T) {
	for _, layout := range []string{time.DateTime, time.RFC3339} {
		first := newTestSource(t, buildFile(layout, 200, getRampCount))
		sources := []*FileSource{first}
		for index, options := range []Options{{}, {}, {Aggregation: AggregationMean}, {TimeZone: "America/Chicago"}, {CountColumn: "Boardings"}} {
			sources = append(sources, joinOtherNetwork(t, first, byte(2+index), options))
		}
		sources[1].Path = filepath.Join(t.TempDir(), "link.csv")
		testutil.RequireNoError(t, os.Symlink(first.Path, sources[1].Path))
		for index, options := range []Options{{}, {Aggregation: AggregationMean}, {TimeZone: "America/Chicago"}} {
			reader := joinOtherNetwork(t, first, byte(10+index), options)
			reader.Path = filepath.Join(t.TempDir(), "copy.csv")
			sources = append(sources, reader)
		}
		for hourCount := 200; hourCount < 204; hourCount++ {
			for _, source := range sources {
				writeFile(t, source.Path, buildFile(layout, hourCount, getRampCount))
			}
			counts := make([][]float32, len(sources))
			var group sync.WaitGroup
			for index, source := range sources {
				group.Go(func() { counts[index] = loadNoisyCounts(t, source, newClock(hourCount+20, "UTC")) })
			}
			group.Wait()
			for index := range counts {
				if len(counts[index]) != hourCount || !slices.Equal(counts[index], counts[0]) {
					t.Fatalf("layout %s: unit %d has the noisy counts %v, expected %v", layout, index, counts[index], counts[0])
				}
			}
		}
	}
}

func TestUnitWithoutEarlierHoursUsesThoseOfTheDevice(t *testing.T) {
	first, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	expected, second := loadNoisyCounts(t, first, clock), joinOtherNetwork(t, first, 2, Options{})
	second.MayUseEarlierHours = func(trainer.Clock) bool { return false }
	testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, second, clock), expected), true)
}

func TestRecordsFromBeforeTheDeviceRecordKeepTheirCounts(t *testing.T) {
	first, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(210, "UTC")
	second := joinOtherNetwork(t, first, 2, Options{})
	second.DeviceDirectory = t.TempDir()
	firstCounts, secondCounts := loadNoisyCounts(t, first, clock), loadNoisyCounts(t, second, clock)
	first.DeviceDirectory = t.TempDir()
	second.DeviceDirectory = first.DeviceDirectory
	testutil.RequireValue(first.LoadExactSeries(clock))
	third := joinOtherNetwork(t, first, 3, Options{})
	testutil.RequireEqual(t, "a new unit has the counts of the first", slices.Equal(loadNoisyCounts(t, third, clock), firstCounts), true)

	writeFile(t, first.Path, buildFile(time.DateTime, 210, getRampCount))
	extended := loadNoisyCounts(t, second, clock)
	testutil.RequireEqual(t, "the second unit keeps its counts", slices.Equal(extended[:200], secondCounts), true)
	testutil.RequireEqual(t, "only new hours are shared", slices.Equal(loadNoisyCounts(t, first, clock), append(firstCounts, extended[200:]...)), true)
}

func TestOtherColumnsAndStopsOfAFileHaveTheirOwnCounts(t *testing.T) {
	file := "timestamp,stop_id,boardings,exits\n"
	for index := range 200 {
		file += fmt.Sprintf("%[1]s,A,%[2]d,%[3]d\n%[1]s,B,%[4]d,0\n", newClock(index, "").Now.Format(time.DateTime), index%2+10, index%2+1000, index%2+100_000)
	}
	device := newTestSource(t, []byte(file))
	for expected, options := range map[float32]Options{10: {Stop: "A"}, 1000: {Stop: "A", CountColumn: "exits"}, 100_000: {Stop: "B"}} {
		if count := loadNoisyCounts(t, joinOtherNetwork(t, device, 2, options), newClock(200, "UTC"))[0]; count < expected/5 || count > 5*expected {
			t.Errorf("%+v: noisy count is %v, expected about %v", options, count, expected)
		}
	}
}

func TestEditedCopySharesTheNoiseAndOtherStopsDoNot(t *testing.T) {
	const hourCount = 3 * HoursPerWeek
	getCommuterCount := func(hourOfDay int) func(int) int {
		return func(hourIndex int) int { return max(0, 1-(hourIndex+HoursPerDay-hourOfDay)%HoursPerDay) }
	}
	for name, testCase := range map[string]struct {
		getFirstCount func(int) int
		secondFile    []byte
		isShared      bool
	}{
		"other timestamp layout": {getRampCount, buildFile(time.RFC3339, hourCount, getRampCount), true},
		"delayed copy":           {getRampCount, buildFile(time.DateTime, hourCount-2*HoursPerDay, getRampCount), true},
		"corrected hours":        {getRampCount, buildFile(time.DateTime, hourCount, func(index int) int { return index + max(0, 1-index%10) }), true},
		"copy of a quiet stop":   {getCommuterCount(7), buildFile(time.DateTime, hourCount, getCommuterCount(7)), true},
		"other quiet stop":       {getCommuterCount(7), buildFile(time.DateTime, hourCount, getCommuterCount(8)), false},
		"other busy stop":        {getRampCount, buildFile(time.DateTime, hourCount, func(index int) int { return index + index%2 }), false},
	} {
		first, clock := newTestSource(t, buildFile(time.DateTime, hourCount, testCase.getFirstCount)), newClock(hourCount, "UTC")
		expected, second := loadNoisyCounts(t, first, clock), joinOtherNetwork(t, first, 2, Options{})
		testutil.RequireNoError(t, os.Remove(first.Path))
		second.Path = filepath.Join(t.TempDir(), "second.csv")
		writeFile(t, second.Path, testCase.secondFile)
		for index, count := range loadNoisyCounts(t, second, clock) {
			if (count == expected[index]) != testCase.isShared {
				t.Fatalf("%s: hour %d has the noisy counts %v and %v", name, index, expected[index], count)
			}
		}
	}
}

func TestForecastOfANewUnitDoesNotReleaseEarlierHours(t *testing.T) {
	first := newTestSource(t, buildFile(time.DateTime, 200, getRampCount))
	loadNoisyCounts(t, first, newClock(200, "UTC"))
	writeFile(t, first.Path, buildFile(time.DateTime, 250, getRampCount))
	second, clock := joinOtherNetwork(t, first, 2, Options{}), newClock(250, "UTC")
	second.MayUseEarlierHours = func(trainer.Clock) bool { return false }
	testutil.RequireValue(second.LoadExactSeries(clock))
	testutil.RequireEqual(t, "noisy hours", len(loadNoisyCounts(t, second, clock)), 200)
}

func TestUnitDoesNotTrainWithoutTheDirectoryOfTheDevice(t *testing.T) {
	first, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	expected := loadNoisyCounts(t, first, clock)
	foreignDirectory := "/" // It belongs to root.
	if os.Geteuid() == 0 {
		foreignDirectory = t.TempDir()
		testutil.RequireNoError(t, os.Chown(foreignDirectory, 12345, 12345))
	}
	for _, directory := range []string{first.Path, foreignDirectory} {
		checker := restartSource(first, Options{})
		checker.IsReadOnly = true
		for _, source := range []*FileSource{restartSource(first, Options{}), joinOtherNetwork(t, first, 2, Options{}), checker} {
			var log strings.Builder
			source.DeviceDirectory, source.Logger = directory, slog.New(slog.NewTextHandler(&log, nil))
			testutil.RequireValue(source.LoadExactSeries(clock))
			_, err := source.LoadTrainingSeries(clock)
			if advice := "the owner of " + directory; err == nil || !strings.Contains(err.Error(), advice) || !strings.Contains(log.String(), advice) {
				t.Errorf("error is %v and the log is %q, expected %q in both", err, log.String(), advice)
			}
		}
	}
	testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, first, clock), expected), true)
}

func TestUnitsWithoutACommonDirectoryShareEachNoisyCount(t *testing.T) {
	first, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	second := joinOtherNetwork(t, first, 2, Options{})
	second.DeviceDirectory = t.TempDir()
	firstCounts, secondCounts := loadNoisyCounts(t, first, clock), loadNoisyCounts(t, second, clock)
	knownissue.ExpectFailure(t, "containers without a common noise mount draw their own noise", func() error {
		if !slices.Equal(firstCounts, secondCounts) {
			return errors.New("the two units have different noisy counts for the same hours")
		}
		return nil
	})
}

func TestCopyOfAQuietStopIsRecognizedAfterItsLabelWasCorrected(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(12 * HoursPerDay)
	for index := range stop.counts {
		stop.counts[index] %= 2
	}
	first, clock := newTestSource(t, stop.formatFile(time.DateTime, 0)), stop.getClock("America/Chicago")
	loadNoisyCounts(t, restartSource(first, Options{IntervalLabel: labelEnd}), clock)
	expected := loadNoisyCounts(t, restartSource(first, Options{IntervalLabel: labelStart}), clock)
	second := joinOtherNetwork(t, first, 2, Options{IntervalLabel: labelEnd})
	second.Path = filepath.Join(t.TempDir(), "copy.csv")
	writeFile(t, second.Path, stop.formatShiftedFile(time.DateTime, time.Hour))
	// The last hours, beside a possible change of the clock, may be withheld.
	if actual := loadNoisyCounts(t, second, clock); len(actual) < len(expected)-HoursPerDay || !hasEqualCounts(actual, expected[:len(actual)]) {
		t.Errorf("noisy counts are %v, expected %v", actual, expected)
	}
}

func TestCopyOfAFileWithVersion1RecordsIsRecognizedWithAnotherLabel(t *testing.T) {
	for _, interval := range []time.Duration{time.Hour, 15 * time.Minute} {
		for _, labels := range [][2]string{{labelStart, labelEnd}, {labelEnd, labelStart}} {
			stop := newSimulatedSensor(1, interval, 0)
			stop.advanceHours(12 * HoursPerDay)
			source, clock := newTestSource(t, stop.formatFile(time.DateTime, 0)), stop.getClock("America/Chicago")
			exact := testutil.RequireValue(restartSource(source, Options{IntervalLabel: labels[0]}).LoadExactSeries(clock))
			old, directory := privacy.NoiseKey{7}.AddNoise(exact), filepath.Join(source.DeviceDirectory, protocol.Hash{1}.String())
			testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
			writeVersion1Record(t, directory, clock.TimeZone, true, exact.StartHour, exact.Counts)
			testutil.RequireNoError(t, os.Rename(filepath.Join(directory, noiseRecordFileNames[0]), filepath.Join(directory, "recent-totals.bin")))
			writeVersion1Record(t, directory, clock.TimeZone, true, old.StartHour, old.Counts)
			newCounts := slices.DeleteFunc(loadNoisyCounts(t, restartSource(source, Options{IntervalLabel: labels[1]}), clock), func(count float32) bool {
				return IsGap(count) || slices.Contains(old.Counts, count)
			})
			// The unit of release 0.3.0 has not used the rows of an incomplete last hour.
			if len(newCounts) > 1 {
				t.Errorf("interval %v, labels %v: %d hours have a second noisy count", interval, labels, len(newCounts))
			}
		}
	}
}

// Release 0.3.0 compares the totals of version 1 with its own by UTC hour, as hasSameTotals does, and then opens the record beside them.
func TestUnitOfRelease030CanRecognizeACopyWithAnotherLabel(t *testing.T) {
	for _, interval := range []time.Duration{time.Hour, 15 * time.Minute} {
		stop := newSimulatedSensor(1, interval, 0)
		stop.advanceHours(12 * HoursPerDay)
		for label, oldLabel := range map[string]string{labelStart: labelEnd, labelEnd: labelStart} {
			source := restartSource(newTestSource(t, stop.formatFile(time.DateTime, 0)), Options{IntervalLabel: label})
			loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
			series, _, err := ReadFile(source.Path, Options{TimeZone: "America/Chicago", IntervalLabel: oldLabel})
			testutil.RequireNoError(t, err)
			oldTotals, isRefused := map[int64]float32{}, false
			for index, count := range series.Counts {
				oldTotals[series.StartHour+int64(index)] = count
			}
			for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", "recent-totals.bin"))) {
				record, totals := readVersion1Record(t, path), map[int64]float32{}
				for index, bits := range record.Counts {
					totals[record.StartHour+int64(index)] = math.Float32frombits(bits)
				}
				content := testutil.RequireValue(os.ReadFile(filepath.Join(filepath.Dir(path), noiseRecordFileNames[0])))
				isRefused = isRefused || hasSameTotals(oldTotals, totals) && binary.BigEndian.Uint64(content[len(protocol.Hash{}):]) == noiseRecordVersion
			}
			testutil.RequireEqual(t, fmt.Sprint("refusal with intervals of ", interval, " and the label ", oldLabel), isRefused, true)
		}
	}
}
