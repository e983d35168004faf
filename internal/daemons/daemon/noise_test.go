package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// sensorStartTime is a week before the clocks of Chicago are set back.
var sensorStartTime = time.Date(2025, 10, 26, 0, 0, 0, 0, time.UTC)

// writeSensorFile writes hourCount rows of a stop in Chicago, whose counts are from minCount up.
func writeSensorFile(t *testing.T, path, layout string, hourCount, minCount int) {
	file, location := []byte("interval_start,boardings\n"), testutil.RequireValue(series.LoadLocation("America/Chicago"))
	for index := range hourCount {
		file = fmt.Appendf(file, "%s,%d\n", sensorStartTime.Add(time.Duration(index)*time.Hour).In(location).Format(layout), minCount+index*index%17)
	}
	testutil.RequireNoError(t, os.WriteFile(path, file, 0o600))
}

// newSensorUnit returns the settings of a unit with a new key.
func newSensorUnit(t *testing.T, dataFile string) *config.Unit {
	settings := config.NewUnit()
	settings.DataFile, settings.DataDirectory, settings.TrainOnEarlierReadings = dataFile, t.TempDir(), true
	testutil.RequireValue(keyfile.ReadOrGenerate(filepath.Join(settings.DataDirectory, unit.KeyFileName)))
	return settings
}

// loadNoisyCounts returns the counts without gaps, at a time by which 400 rows have ended in any zone.
func loadNoisyCounts(t *testing.T, settings *config.Unit, timeZone string) []float32 {
	t.Helper()
	source := NewSensorSource(settings, &protocol.Genesis{}, vfs.Default, slog.New(slog.DiscardHandler))
	noisy, err := source.LoadTrainingSeries(trainer.Clock{Now: sensorStartTime.Add(430 * time.Hour), TimeZone: timeZone})
	testutil.RequireNoError(t, err)
	return slices.DeleteFunc(noisy.Counts, series.IsGap)
}

func TestChangeOfTheTimeZoneGivesNoRowASecondNoisyCount(t *testing.T) {
	timeZones := []string{"", "America/Chicago", "America/Bogota", "Europe/Berlin", "Asia/Kolkata"}
	for _, layout := range []string{time.DateTime, time.RFC3339} {
		for _, firstZone := range timeZones {
			for _, secondZone := range timeZones {
				// A row with an offset starts no hour of Kolkata.
				if layout == time.RFC3339 && (firstZone == "Asia/Kolkata" || secondZone == "Asia/Kolkata") {
					continue
				}
				t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
				path := filepath.Join(t.TempDir(), "stop.csv")
				writeSensorFile(t, path, layout, 400, 10)
				first := loadNoisyCounts(t, newSensorUnit(t, path), firstZone)
				second := loadNoisyCounts(t, newSensorUnit(t, path), secondZone)
				// The rows at the changes of the clock in Chicago and in Berlin are ambiguous in other zones.
				common := slices.DeleteFunc(slices.Clone(first), func(count float32) bool { return !slices.Contains(second, count) })
				if !slices.Equal(second, common) || len(second) < 397 {
					t.Errorf("layout %q from %q to %q: %d of %d noisy counts are earlier ones in their order, expected all and at least 397",
						layout, firstZone, secondZone, len(common), len(second))
				}
			}
		}
	}
}

func TestLinkToARecountedFileWithItsOwnRecordGivesNoSecondNoisyCount(t *testing.T) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	directory := t.TempDir()
	direct, linked := newSensorUnit(t, filepath.Join(directory, "a.csv")), newSensorUnit(t, filepath.Join(directory, "latest.csv"))
	writeSensorFile(t, direct.DataFile, time.RFC3339, 397, 100)
	earlier := loadNoisyCounts(t, direct, "UTC")
	writeSensorFile(t, filepath.Join(directory, "b.csv"), time.RFC3339, 400, 100)
	testutil.RequireNoError(t, os.Symlink("b.csv", linked.DataFile))
	expected := loadNoisyCounts(t, linked, "UTC")
	testutil.RequireEqual(t, "noisy counts of the common hours", expected[:397], earlier)
	writeSensorFile(t, direct.DataFile, time.RFC3339, 400, 120)
	testutil.RequireNoError(t, errors.Join(os.Remove(linked.DataFile), os.Symlink("a.csv", linked.DataFile)))
	direct.DataFile = linked.DataFile
	testutil.RequireEqual(t, "noisy counts", loadNoisyCounts(t, direct, "UTC"), expected)
}

func TestSensorIDJoinsFilesButNotStopsOrColumns(t *testing.T) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	var allCounts [][]float32
	for index, declaration := range []sensorfile.Declaration{{Stop: "A"}, {Stop: "A"}, {Stop: "B"}, {Stop: "A", CountColumn: "exits", Aggregation: "sum"}} {
		file, settings := "interval_start,stop_id,boardings,exits\n", newSensorUnit(t, filepath.Join(t.TempDir(), "stops.csv"))
		for hour := range 400 {
			timestamp, count := sensorStartTime.Add(time.Duration(hour)*time.Hour).Format(time.DateTime), hour%5+index
			file += fmt.Sprintf("%[1]s,A,%[2]d,%[3]d\n%[1]s,B,%[4]d,0\n", timestamp, count, count+1000, count+100_000)
		}
		testutil.RequireNoError(t, os.WriteFile(settings.DataFile, []byte(file), 0o600))
		settings.SensorID, settings.Declaration = "counter 7", declaration
		allCounts = append(allCounts, loadNoisyCounts(t, settings, "UTC"))
	}
	testutil.RequireEqual(t, "noisy counts of another export", allCounts[1], allCounts[0])
	if otherStop, exits := slices.Min(allCounts[2]), slices.Min(allCounts[3]); otherStop < 2000 || exits < 20 || exits > 2000 {
		t.Errorf("the lowest noisy counts are %v and %v, expected below 100000 and 1000 by the noise", otherStop, exits)
	}
}

func TestUnitWithoutATimeZoneLogsAnHourOnceALaterOneHasPassengers(t *testing.T) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	var log strings.Builder
	settings := newSensorUnit(t, filepath.Join(t.TempDir(), "stop.csv"))
	writeSensorFile(t, settings.DataFile, time.DateTime, 430, 10)
	source := NewSensorSource(settings, &protocol.Genesis{}, vfs.Default, slog.New(slog.NewTextHandler(&log, nil)))
	clock := trainer.Clock{Now: sensorStartTime.Add(430 * time.Hour)}
	exact, noisy := testutil.RequireValue(source.LoadExactSeries(clock)), testutil.RequireValue(source.LoadTrainingSeries(clock))
	testutil.RequireEqual(t, "logged hours", len(noisy.Counts), len(exact.Counts)-1)
	testutil.RequireEqual(t, "reports in the log", strings.Count(log.String(), "sensor file read"), 1)
}
