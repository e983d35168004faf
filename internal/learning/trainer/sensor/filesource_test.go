package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var testStartTime = time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC)

func newTestSource(t testing.TB, file []byte) *FileSource {
	directory := t.TempDir()
	source := &FileSource{
		Path: filepath.Join(directory, "stop.csv"), FS: vfs.Default, Directory: directory, DeviceDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		Options:            Options{Aggregation: AggregationSum}, // The ramps of the tests are no running totals.
		MayUseEarlierHours: func(trainer.Clock) bool { return true },
		LoadKey:            func() (*protocol.PrivateKey, error) { return protocol.NewPrivateKey([32]byte{1}), nil },
	}
	writeFile(t, source.Path, file)
	return source
}

// restartSource returns a source that has only the files of source.
func restartSource(source *FileSource, options Options) *FileSource {
	options.Aggregation = cmp.Or(options.Aggregation, source.Options.Aggregation)
	return &FileSource{Path: source.Path, Options: options, FS: source.FS, Directory: source.Directory, DeviceDirectory: source.DeviceDirectory, Logger: source.Logger, LoadKey: source.LoadKey, MayUseEarlierHours: source.MayUseEarlierHours}
}

func writeFile(t testing.TB, path string, content []byte) {
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

func appendToFile(t testing.TB, path string, content []byte) {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	_, err = file.Write(content)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
}

func newClock(hourIndex int, timeZone string) trainer.Clock {
	return trainer.Clock{Now: testStartTime.Add(time.Duration(hourIndex) * time.Hour), TimeZone: timeZone}
}

// buildFile returns hourCount hours from testStartTime, with two rows in each.
func buildFile(layout string, hourCount int, getCount func(hourIndex int) int) []byte {
	file := []byte("timestamp,boardings\n")
	for index := range 2 * hourCount {
		file = fmt.Appendf(file, "%s,%d\n", testStartTime.Add(time.Duration(index)*30*time.Minute).Format(layout), getCount(index/2))
	}
	return file
}

func getRampCount(hourIndex int) int { return hourIndex }

func loadNoisyCounts(t *testing.T, source *FileSource, clock trainer.Clock) []float32 {
	t.Helper()
	series, err := source.LoadTrainingSeries(clock)
	testutil.RequireNoError(t, err)
	return series.Counts
}

func TestSourceReadsOnlyAppendedLinesAndOnlyCompleteHours(t *testing.T) {
	var log bytes.Buffer
	source := newTestSource(t, buildFile(time.DateTime, 3, getRampCount))
	source.Logger = slog.New(slog.NewTextHandler(&log, nil))
	var firstReader *rowReader
	for _, step := range []struct {
		appended  string
		hourIndex int
		expected  string
	}{
		{"", 2, "[0 2]"},
		{"", 3, "[0 2 4]"},
		{"\x00\x00\n2026-01-05 03:00:00,10\n2026-01-05 03:30:00,1", 4, "[0 2 4]"},
		{"5\n2026-01-05 09:00:00,7\n", 4, "[0 2 4 25]"},
	} {
		if step.appended != "" {
			appendToFile(t, source.Path, []byte(step.appended))
		}
		series, err := source.LoadExactSeries(newClock(step.hourIndex, "UTC"))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "counts", fmt.Sprint(series.Counts), step.expected)
		if firstReader == nil {
			firstReader = source.follower.rows
		}
	}
	if source.follower.rows != firstReader || !strings.Contains(log.String(), "skipped_lines=2") {
		t.Errorf("the file was read again, or the log lacks 2 skipped lines: %s", &log)
	}
	writeFile(t, source.Path, buildFile(time.DateTime, 8, func(hourIndex int) int { return 9 - hourIndex }))
	series, err := source.LoadExactSeries(newClock(2, "UTC"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "counts of the rewritten file", fmt.Sprint(series.Counts), "[18 16]")
}

func TestFaultySensorGivesNoDataWithItsCause(t *testing.T) {
	for expected, testCase := range map[string]struct {
		hourCount, nowIndex int
		getCount            func(int) int
	}{
		"sensor is stale: its latest reading is 72 hours old": {200, 272, getRampCount},
		"no complete hour of the last 53 weeks":               {200, 20_000, getRampCount},
		"sensor is stuck: its last 24 hourly counts":          {200, 200, func(index int) int { return min(index, 176) }},
		"sensor is stuck: its last 168 hourly counts":         {200, 200, func(index int) int { return max(32-index, 0) }},
		"167 complete hours have a reading":                   {167, 170, getRampCount},
		"timestamp is in the future":                          {200, -10, getRampCount},
	} {
		source := newTestSource(t, buildFile(time.DateTime, testCase.hourCount, testCase.getCount))
		if _, err := source.LoadTrainingSeries(newClock(testCase.nowIndex, "UTC")); !errors.Is(err, trainer.ErrNoData) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrNoData with %q", err, expected)
		}
		writeFile(t, source.Path, buildFile(time.DateTime, privacy.MinTrainingHours, getRampCount))
		testutil.RequireEqual(t, "hours after the repair", len(loadNoisyCounts(t, source, newClock(privacy.MinTrainingHours, "UTC"))), privacy.MinTrainingHours)
	}
}

func TestEarlierStuckPeriodBecomesAGap(t *testing.T) {
	source := newTestSource(t, buildFile(time.DateTime, 50, func(index int) int { return min(index, 10) + max(index-39, 0) }))
	series, err := source.LoadExactSeries(newClock(50, "UTC"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "readings", series.CountReadings(), 20)
}

func TestNoHourGetsASecondNoisyCount(t *testing.T) {
	const hourCount = 200
	changeCounts := func(t *testing.T, source *FileSource) {
		writeFile(t, source.Path, buildFile(time.RFC3339, hourCount, func(index int) int { return 3 * index }))
	}
	type change struct {
		options     Options
		changeFiles func(*testing.T, *FileSource)
	}
	changes := map[string]change{
		"restart":           {},
		"aggregation":       {options: Options{Aggregation: AggregationMean}},
		"western time zone": {options: Options{TimeZone: "America/Chicago"}},
		"eastern time zone": {options: Options{TimeZone: "Asia/Tokyo", Aggregation: AggregationMean}},
		"rewritten file":    {changeFiles: changeCounts},
		"lost state": {changeFiles: func(t *testing.T, source *FileSource) {
			source.Directory, source.DeviceDirectory = t.TempDir(), t.TempDir()
		}},
	}
	for _, name := range noiseRecordFileNames {
		changes["rewritten file and damaged "+name] = change{changeFiles: func(t *testing.T, source *FileSource) {
			changeCounts(t, source)
			source.DeviceDirectory = t.TempDir()
			appendToFile(t, filepath.Join(source.Directory, name), []byte{0})
		}}
	}
	for name, change := range changes {
		for _, layout := range []string{time.DateTime, time.RFC3339} {
			source, clock := newTestSource(t, buildFile(layout, hourCount, getRampCount)), newClock(hourCount+20, "UTC")
			expected := loadNoisyCounts(t, source, clock)
			if change.changeFiles != nil {
				change.changeFiles(t, source)
			}
			if actual := loadNoisyCounts(t, restartSource(source, change.options), clock); len(expected) != hourCount || !slices.Equal(actual, expected) {
				t.Errorf("%s with layout %s: noisy counts are %v, expected %v", name, layout, actual, expected)
			}
		}
	}
}

// In a zone with a half-hour offset, instants form other hours, each of which overlaps two old ones.
func TestHalfHourZoneDrawsNoNoiseForOldRows(t *testing.T) {
	for _, layout := range []string{time.DateTime, time.RFC3339} {
		for _, timeZones := range [][2]string{{"UTC", "Asia/Kolkata"}, {"Asia/Kolkata", "UTC"}} {
			source := newTestSource(t, buildFile(layout, 200, getRampCount))
			earlier := loadNoisyCounts(t, source, newClock(220, timeZones[0]))
			for index, count := range loadNoisyCounts(t, source, newClock(220, timeZones[1])) {
				if !slices.Contains(earlier, count) {
					t.Errorf("layout %s, time zones %v: index %d has a new noisy count", layout, timeZones, index)
				}
			}
		}
	}
}

func TestReplacedUnitDrawsNoNoiseForEarlierHours(t *testing.T) {
	const oldHourCount = 200
	old := newTestSource(t, buildFile(time.DateTime, oldHourCount, getRampCount))
	oldCounts := loadNoisyCounts(t, old, newClock(oldHourCount, "UTC"))
	startReplacement := func() *FileSource {
		source := restartSource(old, Options{})
		source.Directory, source.DeviceDirectory, source.MayUseEarlierHours = t.TempDir(), t.TempDir(), func(trainer.Clock) bool { return false }
		source.LoadKey = func() (*protocol.PrivateKey, error) { return protocol.NewPrivateKey([32]byte{2}), nil }
		if _, err := source.LoadTrainingSeries(newClock(oldHourCount, "UTC")); !errors.Is(err, ErrWithheldHistory) || !errors.Is(err, trainer.ErrNoData) {
			t.Fatalf("error is %v, expected ErrWithheldHistory and ErrNoData", err)
		}
		return source
	}
	withRecord := startReplacement()
	record := testutil.RequireValue(os.ReadFile(filepath.Join(old.Directory, noiseRecordFileNames[0])))
	writeFile(t, filepath.Join(withRecord.Directory, noiseRecordFileNames[0]), record)
	testutil.RequireEqual(t, "a copied record gives its counts", slices.Equal(loadNoisyCounts(t, withRecord, newClock(oldHourCount, "UTC")), oldCounts), true)

	sameZone, otherZone := startReplacement(), startReplacement()
	writeFile(t, old.Path, buildFile(time.DateTime, 400, getRampCount))
	testutil.RequireEqual(t, "noisy hours", len(loadNoisyCounts(t, sameZone, newClock(410, "UTC"))), 200)
	series := testutil.RequireValue(otherZone.LoadTrainingSeries(newClock(410, "America/Chicago")))
	testutil.RequireEqual(t, "noisy hours in another zone", len(series.Counts), 200)
	testutil.RequireEqual(t, "first of them", series.GetLocalHour(0), testStartTime.Unix()/secondsPerHour+oldHourCount)
}

func TestForgottenHoursAreNotUsedAgain(t *testing.T) {
	var record noiseRecord
	for _, count := range []int{5, 6} {
		rows := testutil.RequireValue(newRowReader(bytes.NewReader(buildFile(time.DateTime, maxHistoryHours+10, func(int) int { return count })), Options{}, false))
		testutil.RequireNoError(t, rows.readRows())
		series := record.drawMissingCounts(record.lookUpCounts(testutil.RequireValue(rows.buildHourlyData(math.MaxInt64))), privacy.NoiseKey{})
		testutil.RequireEqual(t, "first hour is a gap", IsGap(series.Counts[0]), count == 6)
		testutil.RequireEqual(t, "recorded hours", len(record.entries), maxHistoryHours)
	}
}

func TestNoiseIsWithheldIfItCannotBeRecorded(t *testing.T) {
	source := newTestSource(t, buildFile(time.DateTime, 200, getRampCount))
	source.Directory = filepath.Join(source.Directory, "missing")
	if _, err := source.LoadTrainingSeries(newClock(200, "UTC")); err == nil || !strings.Contains(err.Error(), "record the noisy counts") {
		t.Errorf("error is %v, expected a failure to record", err)
	}
}

func BenchmarkFileOfYears(b *testing.B) {
	for _, yearCount := range []int{1, 10} {
		hourCount := yearCount * 365 * HoursPerDay
		source := newTestSource(b, appendMinuteRows([]byte("timestamp,boardings\n"), testStartTime, hourCount*60))
		b.Run(fmt.Sprintf("years=%d/start", yearCount), func(b *testing.B) {
			for b.Loop() {
				source = restartSource(source, Options{})
				_, err := source.LoadExactSeries(newClock(hourCount, "UTC"))
				testutil.RequireNoError(b, err)
			}
		})
		b.Run(fmt.Sprintf("years=%d/round", yearCount), func(b *testing.B) {
			for b.Loop() {
				appendToFile(b, source.Path, appendMinuteRows(nil, newClock(hourCount, "").Now, 60))
				hourCount++
				_, err := source.LoadExactSeries(newClock(hourCount, "UTC"))
				testutil.RequireNoError(b, err)
			}
		})
	}
}
