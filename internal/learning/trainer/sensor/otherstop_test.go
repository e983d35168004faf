package sensor

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// formatStops returns hourCount hours of each of stops. The counts of a stop are from its value up.
func formatStops(hourCount int, stops map[string]int) []byte {
	file := []byte("timestamp,stop_id,boardings\n")
	for hour := range hourCount {
		for stop, minCount := range stops {
			file = fmt.Appendf(file, "%s,%s,%d\n", formatTestTime(hour, 0), stop, minCount+hour*hour%17)
		}
	}
	return file
}

func TestUnitAtAnotherStopGetsNoCountOfThePreviousOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		before, after map[string]int
		isNewUnit     bool
	}{
		"corrected setting": {map[string]int{"a": 1, "b": 1000}, map[string]int{"a": 1, "b": 1000}, false},
		"moved unit":        {map[string]int{"a": 1}, map[string]int{"b": 1000}, false},
		"reused device":     {map[string]int{"a": 1}, map[string]int{"b": 1000}, true},
	} {
		source := restartSource(newTestSource(t, formatStops(200, testCase.before)), Options{Stop: "a"})
		loadNoisyCounts(t, source, newClock(200, "UTC"))
		source = restartSource(source, Options{Stop: "b"})
		if source.MayUseEarlierHours = func(trainer.Clock) bool { return false }; testCase.isNewUnit {
			source.Directory = t.TempDir()
		}
		writeFile(t, source.Path, formatStops(200, testCase.after))
		for range 2 {
			if _, err := source.LoadTrainingSeries(newClock(200, "UTC")); !errors.Is(err, ErrWithheldHistory) {
				t.Fatalf("%s: error is %v, expected ErrWithheldHistory", name, err)
			}
		}
		writeFile(t, source.Path, formatStops(400, testCase.after))
		if counts := loadNoisyCounts(t, source, newClock(400, "UTC")); len(counts) != 200 || slices.Min(counts) < 100 {
			t.Errorf("%s: %d hours have noisy counts from %v, expected the last 200 of the new stop", name, len(counts), slices.Min(counts))
		}
	}
}

func TestRenamedOrRecountedStopKeepsItsNoisyCounts(t *testing.T) {
	for _, otherStops := range []map[string]int{{}, {"other": 50}} {
		source := newTestSource(t, nil)
		var expected []float32
		for _, step := range []struct {
			stop     string
			minCount int
		}{{"a", 1}, {"b", 1}, {"b", 300}, {"c", 300}} {
			stops := map[string]int{step.stop: step.minCount}
			for stop, minCount := range otherStops {
				stops[stop] = minCount
			}
			writeFile(t, source.Path, formatStops(200, stops))
			counts := loadNoisyCounts(t, restartSource(source, Options{Stop: step.stop}), newClock(200, "UTC"))
			if expected == nil {
				expected = counts
			}
			testutil.RequireEqual(t, fmt.Sprint("noisy counts at step ", step), counts, expected)
		}
	}
}

func TestLinkToTheLatestExportKeepsOneRecord(t *testing.T) {
	source := newTestSource(t, nil)
	var expected []float32
	for index := range 4 {
		// The third export is a recount, and so no copy of the others.
		target := filepath.Join(t.TempDir(), "export.csv")
		writeFile(t, target, buildFile(time.DateTime, 200+index, func(hour int) int { return hour*hour%17 + 20*(index/2) }))
		testutil.RequireNoError(t, errors.Join(os.Remove(source.Path), os.Symlink(target, source.Path)))
		counts := loadNoisyCounts(t, joinOtherNetwork(t, source, byte(index), Options{}), newClock(200+index, "UTC"))[:200]
		if expected == nil {
			expected = counts
		}
		testutil.RequireEqual(t, "record files", len(testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", noiseRecordFileNames[0])))), 2)
		testutil.RequireEqual(t, "noisy counts", counts, expected)
	}
}

func TestStopGetsItsNoisyCountsBackAfterTheFileOfAnotherOne(t *testing.T) {
	source := newTestSource(t, formatStops(200, map[string]int{"a": 1}))
	expected := loadNoisyCounts(t, source, newClock(200, "UTC"))
	// With another key, a second draw gives other values.
	source.LoadKey = joinOtherNetwork(t, source, 2, Options{}).LoadKey
	for _, stops := range []map[string]int{{"b": 1000}, {"a": 1}} {
		writeFile(t, source.Path, formatStops(200, stops))
		if _, err := source.LoadTrainingSeries(newClock(200, "UTC")); !errors.Is(err, errOtherStop) {
			t.Fatalf("error is %v, expected errOtherStop", err)
		}
	}
	testutil.RequireEqual(t, "noisy counts", loadNoisyCounts(t, source, newClock(200, "UTC")), expected)
}

func TestStopThatIsRenamedAndRecountedGetsNoSecondNoisyCount(t *testing.T) {
	for _, otherStops := range []map[string]int{{}, {"other": 50}} {
		writeStop := func(source *FileSource, hourCount int, stop string, minCount int) {
			stops := maps.Clone(otherStops)
			stops[stop] = minCount
			writeFile(t, source.Path, formatStops(hourCount, stops))
		}
		source := restartSource(newTestSource(t, nil), Options{Stop: "a"})
		writeStop(source, 200, "a", 100)
		loadNoisyCounts(t, source, newClock(200, "UTC"))
		source = restartSource(source, Options{Stop: "b"})
		writeStop(source, 400, "b", 105)
		if _, err := source.LoadTrainingSeries(newClock(400, "UTC")); !errors.Is(err, errOtherStop) {
			t.Fatalf("error is %v, expected errOtherStop", err)
		}
		// Both may use earlier hours.
		for _, unit := range []*FileSource{joinOtherNetwork(t, source, 2, source.Options), source} {
			series := testutil.RequireValue(unit.LoadTrainingSeries(newClock(400, "UTC")))
			testutil.RequireEqual(t, "first hour with a noisy count", series.StartHour, testStartTime.Unix()/secondsPerHour+200)
		}
	}
}
