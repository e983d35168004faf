package sensor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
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
		for hourCount := 200; hourCount < 204; hourCount++ {
			writeFile(t, first.Path, buildFile(layout, hourCount, getRampCount))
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

func TestOnlyAUnitWithARecordTrainsWithoutThatOfTheDevice(t *testing.T) {
	first, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	expected := loadNoisyCounts(t, first, clock)
	first.DeviceDirectory = first.Path
	testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, first, clock), expected), true)
	if _, err := joinOtherNetwork(t, first, 2, Options{}).LoadTrainingSeries(clock); err == nil || !strings.Contains(err.Error(), "XDG_STATE_HOME") {
		t.Errorf("error is %v, expected the name of the variable", err)
	}
}
