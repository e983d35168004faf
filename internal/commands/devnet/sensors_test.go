package devnet

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyGeneratedSensorFilesAreRenewed(t *testing.T) {
	l := &launcher{Options: Options{Directory: t.TempDir(), Settings: Settings{UnitProcessCount: 1}}}
	path, oldRows := filepath.Join(l.Directory, "unit-0", sensorFileName), series.GenerateSeries(fleetSeed, 0).FormatCSV()
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	generated := string(appendGeneratorComment(oldRows))
	for content, isRenewed := range map[string]bool{string(oldRows): true, generated: true, generated + "2026-02-01 07:00,1\n": false} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		l.renewSensorFiles()
		actual, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "file is renewed", !bytes.Equal(actual, []byte(content)), isRenewed)
	}
}

func TestRecordingFromOneOClockToMidnightIsReadable(t *testing.T) {
	l := &launcher{Options: Options{Directory: t.TempDir()}}
	recording := series.GenerateSeries(fleetSeed, 0).Slice(1, 1+20*series.HoursPerDay)
	for index := range recording.Counts {
		recording.Counts[index] = float32(index * 37 % 101)
	}
	testutil.RequireNoError(t, l.Settings.AddRecording(recording))
	testutil.RequireNoError(t, l.writeUnitFiles(0))
	timeSeries, _, err := sensorfile.ReadFile(l.getUnitFilePath(0, sensorFileName), sensorfile.Declaration{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "first hour of the week", timeSeries.StartHour%series.HoursPerWeek, recording.StartHour%series.HoursPerWeek)
	testutil.RequireEqual(t, "counts", fmt.Sprint(timeSeries.Counts), fmt.Sprint(recording.Counts[:len(timeSeries.Counts)]))
	// A later row would be in the future, of which the unit warns. The clock may pass an hour during the test.
	if age := time.Since(timeSeries.GetTime(len(timeSeries.Counts))); age < 0 || age > 2*time.Hour {
		t.Errorf("the last hour ended %v ago, expected the latest complete one", age)
	}
}

func TestRecentSeriesIsReadableAtEveryHourOfTheDay(t *testing.T) {
	for hour := range series.HoursPerDay {
		now := time.Date(2027, time.January, 9, hour, 30, 0, 0, time.UTC)
		timeSeries, _, err := sensorfile.Read(bytes.NewReader(series.GenerateRecentSeries(fleetSeed, 0, now).FormatCSV()), sensorfile.Declaration{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "end time", timeSeries.GetTime(len(timeSeries.Counts)).Unix(), now.Truncate(time.Hour).Unix())
	}
}
