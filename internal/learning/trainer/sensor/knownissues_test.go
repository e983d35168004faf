package sensor

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// requireRemedyByTripColumn expects that file is read correctly only if its second column is named trip_id.
func requireRemedyByTripColumn(t *testing.T, title, timeColumn string, file *generatedFile) {
	rows := file.lines
	file.lines = append([]string{timeColumn + ",trip_id,boardings"}, rows...)
	testutil.RequireNoError(t, file.compareCounts(0))
	file.lines[0] = timeColumn + ",route,boardings"
	knownissue.ExpectFailure(t, title, func() error { return file.compareCounts(0) })
}

func TestRoutesThatResembleLateDoorsKeepTheHours(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
	for index := range 4 * file.hourCount {
		route, count := index%2, file.drawCount(12)
		file.counts[index/4] += count
		file.addLine(0, 30*(index/2)+1+2*route, route, count)
	}
	requireRemedyByTripColumn(t, "exact end labels of routes in the first minutes of each interval count as late ones", "interval_end", file)
}

func TestDelayedBusesThatSometimesPassGiveCompleteSums(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 20)
	for index := range 4 * file.hourCount {
		if count := 10 + file.drawCount(12); !file.drawDamage() {
			file.counts[index/4] += count
			file.addLine(0, 15*index+file.random.IntN(5), 7, count)
		}
	}
	requireRemedyByTripColumn(t, "rows per bus on a regular headway count as a logger that loses rows", "timestamp", file)
}

func TestRetriedRowAmongIrregularRowsOfARepeatedHourCountsOnce(t *testing.T) {
	const before, retried = "timestamp,boardings\n2026-11-01 00:10,5\n2026-11-01 00:40,6\n", "2026-11-01 01:10,7\n"
	const after = "2026-11-01 01:30,8\n2026-11-01 01:20,9\n2026-11-01 02:25,4\n2026-11-01 03:05,3\n"
	readCounts := func(file string) []float32 {
		series, _, err := Read(strings.NewReader(file), Options{TimeZone: "America/Chicago"})
		testutil.RequireNoError(t, err)
		return series.Counts
	}
	expected, actual := readCounts(before+retried+after), readCounts(before+retried+retried+after)
	testutil.RequireEqual(t, "counts without the retry", fmt.Sprint(expected), "[11 15 9 4 3]")
	knownissue.ExpectFailure(t, "a retried row among irregular ones starts the second occurrence of a repeated hour", func() error {
		if !slices.EqualFunc(actual, expected, func(a, b float32) bool { return IsGap(a) || a == b }) {
			return fmt.Errorf("counts are %v, expected %v or gaps", actual, expected)
		}
		return nil
	})
}

// Release 0.3.0 compares the totals of version 1 with its own by UTC hour, as hasSameTotals does.
func TestUnitOfRelease030CanRecognizeACopyWithAnotherLabel(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(12 * HoursPerDay)
	readTotals := func(label string) map[int64]float32 {
		source := restartSource(newTestSource(t, stop.formatFile(time.DateTime, 0)), Options{IntervalLabel: label})
		loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
		record, totals := readVersion1Record(t, testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", "recent-totals.bin")))[0]), map[int64]float32{}
		for index, bits := range record.Counts {
			totals[record.StartHour+int64(index)] = math.Float32frombits(bits)
		}
		return totals
	}
	upgraded, old := readTotals(labelStart), readTotals(labelEnd)
	testutil.RequireEqual(t, "recognition with the same label", hasSameTotals(upgraded, readTotals(labelStart)), true)
	knownissue.ExpectFailure(t, "a new unit of release 0.3.0 draws its own noise for a copy that it reads with another label", func() error {
		if !hasSameTotals(upgraded, old) {
			return errors.New("the totals of version 1 differ between the labels")
		}
		return nil
	})
}
