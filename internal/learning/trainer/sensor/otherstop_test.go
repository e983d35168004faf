package sensor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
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
	source := newTestSource(t, formatStops(200, map[string]int{"a": 1, "b": 1000}))
	loadNoisyCounts(t, restartSource(source, Options{Stop: "a"}), newClock(200, "UTC"))
	counts := loadNoisyCounts(t, restartSource(source, Options{Stop: "b"}), newClock(200, "UTC"))
	knownissue.ExpectFailure(t, "the rows of another stop count as a recount, and get the recorded noisy counts", func() error {
		if count := slices.Min(counts); count < 100 {
			return fmt.Errorf("an hour with over 1000 passengers has the noisy count %v", count)
		}
		return nil
	})
}

func TestRenamedOrRecountedStopKeepsItsNoisyCounts(t *testing.T) {
	for _, otherStops := range []map[string]int{{}, {"other": 50}} {
		source := newTestSource(t, nil)
		var expected []float32
		for _, step := range []struct {
			stop     string
			minCount int
		}{{"a", 1}, {"b", 1}, {"b", 300}, {"c", 300}, {"d", 320}} {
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
		loadNoisyCounts(t, source, newClock(200, "UTC"))
	}
	testutil.RequireEqual(t, "noisy counts", loadNoisyCounts(t, source, newClock(200, "UTC")), expected)
}

// Both targets have a record, as after an upgrade from release 0.3.0.
func TestLinkToARecountedFileWithItsOwnRecordGivesNoSecondNoisyCount(t *testing.T) {
	source := newTestSource(t, formatStops(200, map[string]int{"a": 100}))
	loadNoisyCounts(t, source, newClock(200, "UTC"))
	linked, target := joinOtherNetwork(t, source, 2, Options{}), filepath.Join(t.TempDir(), "export.csv")
	linked.Path = filepath.Join(t.TempDir(), "latest.csv")
	writeFile(t, target, formatStops(203, map[string]int{"a": 100}))
	testutil.RequireNoError(t, os.Symlink(target, linked.Path))
	expected := loadNoisyCounts(t, linked, newClock(203, "UTC"))
	writeFile(t, source.Path, formatStops(203, map[string]int{"a": 120}))
	testutil.RequireNoError(t, errors.Join(os.Remove(linked.Path), os.Symlink(source.Path, linked.Path)))
	source.Path = linked.Path
	actual := loadNoisyCounts(t, source, newClock(203, "UTC"))
	testutil.RequireEqual(t, "noisy counts of the common hours", actual[:200], expected[:200])
	knownissue.ExpectFailure(t, "the record of a link's previous target is not merged into one that the next target has", func() error {
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the last hours have the noisy counts %v and %v", expected[200:], actual[200:])
		}
		return nil
	})
}
