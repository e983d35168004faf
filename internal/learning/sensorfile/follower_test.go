package sensorfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func newTestFollower(t *testing.T, file string, declaration Declaration) *Follower {
	t.Helper()
	follower := &Follower{Path: filepath.Join(t.TempDir(), "stop.csv"), Declaration: declaration}
	testutil.RequireNoError(t, os.WriteFile(follower.Path, []byte(file), 0o600))
	return follower
}

func appendToFile(t *testing.T, path, text string) {
	t.Helper()
	file := testutil.RequireValue(os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0))
	testutil.RequireValue(file.WriteString(text))
	testutil.RequireNoError(t, file.Close())
}

func readCounts(follower *Follower, hour int) []float32 {
	return testutil.RequireValue(follower.Read(getTestTime(hour), "UTC")).Series.Counts
}

func TestFollowerReadsEachRowOnceItIsComplete(t *testing.T) {
	for _, ending := range []string{"\n", "\r", "\r\n", "\r\r\n"} {
		follower := newTestFollower(t, "timestamp,note,boardings"+ending, Declaration{})
		for hour, note := range []string{"", `"a` + ending + `b"`, `"` + ending + ending + `"`, "c"} {
			for _, character := range fmt.Sprint(formatTestTime(hour, 0), ",", note, ",", 10+hour, ending) {
				readCounts(follower, 10)
				appendToFile(t, follower.Path, string(character))
			}
			content := testutil.RequireValue(follower.Read(getTestTime(10), "UTC"))
			if expected := []float32{10, 11, 12, 13}[:hour+1]; !slices.Equal(content.Series.Counts, expected) || content.Report.CountSkippedLines() > 0 {
				t.Fatalf("ending %q: counts are %v (%s), expected %v", ending, content.Series.Counts, content.Report, expected)
			}
		}
		appendToFile(t, follower.Path, `"2026-01-05 04`+ending+formatTestTime(5, 0)+",,15"+ending)
		testutil.RequireEqual(t, "counts after a torn quote", fmt.Sprint(readCounts(follower, 10)), "[10 11 12 13 NaN 15]")
	}
}

func TestFollowerFindsAnEditInTheMiddleBesideAnAppend(t *testing.T) {
	const hourCount = 1000
	file := appendMinuteRows([]byte("timestamp,boardings\n"), testStartTime, 60*hourCount)
	follower := newTestFollower(t, string(file), declareInterval(1))
	expected := readCounts(follower, hourCount+1)[hourCount/2]
	index := bytes.Index(file, []byte(formatTestTime(hourCount/2, 0)))
	index += bytes.Index(file[index:], []byte("0\n"))
	file[index] = '7'
	testutil.RequireNoError(t, os.WriteFile(follower.Path, appendMinuteRows(file, getTestTime(hourCount), 60), 0o600))
	testutil.RequireEqual(t, "edited count", readCounts(follower, hourCount+1)[hourCount/2], expected+7)
}

func TestLongFileIsAcceptedAtAnyTimeOfDay(t *testing.T) {
	const lastHour = 60 * hoursPerWeek
	file := []byte("timestamp,count\n")
	for hour := range lastHour + 1 {
		file = fmt.Appendf(file, "%s,%d\n", formatTestTime(hour, 0), hour*37%101)
	}
	follower := newTestFollower(t, string(file), Declaration{})
	testutil.RequireEqual(t, "hour count", len(readCounts(follower, lastHour+1)), series.MaxHistoryHours)
	testutil.RequireEqual(t, "hour count a day later", len(readCounts(follower, lastHour+25)), series.MaxHistoryHours-24)
	follower = newTestFollower(t, strings.Replace(string(file), formatTestTime(0, 0)+",0\n", "", 1), Declaration{})
	_, err := follower.Read(getTestTime(lastHour+5), "UTC")
	requireMissingKey(t, err, "interval_label")
}

func TestLastLineWithoutAnEndingGivesNoLowCountInAnEarlierHour(t *testing.T) {
	rows := "timestamp,boardings\n"
	for hour := range 4 {
		rows += fmt.Sprintf("%s,%d\n", formatTestTime(hour, 20), 10-3*hour)
	}
	follower := newTestFollower(t, rows+formatTestTime(1, 10)+",7", trips)
	testutil.RequireEqual(t, "counts before the ending", fmt.Sprint(readCounts(follower, 9)), "[10 NaN 4 1]")
	appendToFile(t, follower.Path, "\n2026-01-05 0")
	testutil.RequireEqual(t, "counts before the next time", fmt.Sprint(readCounts(follower, 9)), "[10 NaN 4 1]")
	appendToFile(t, follower.Path, "4:10,2\n")
	testutil.RequireEqual(t, "counts", fmt.Sprint(readCounts(follower, 9)), "[10 14 4 1 2]")
}

func TestUnfinishedExportThatIsSortedByDoorGivesNoLowCounts(t *testing.T) {
	follower := newTestFollower(t, "timestamp,door,boardings\n", declareDoors(60, 2))
	for door, expected := range []string{"[]", "[3 5 7]"} {
		for hour := range 3 {
			appendToFile(t, follower.Path, fmt.Sprintf("%s,d%d,%d\n", formatTestTime(hour, 0), door, 1+hour+door))
		}
		testutil.RequireEqual(t, "counts", fmt.Sprint(readCounts(follower, 9)), expected)
	}
}

func TestSnapshotDescribesTheFile(t *testing.T) {
	follower := newTestFollower(t, "timestamp,stop_id,Boardings\n2026-01-05 07:00,A,1\n2026-01-05 20:00,A,2\n", Declaration{SettleDelay: "90m"})
	testutil.RequireNoError(t, os.Chtimes(follower.Path, getTestTime(3), getTestTime(3)))
	// A local time without a zone may be 14 hours ahead of UTC.
	for zone, expected := range map[string]string{"": "2 14h0m0s", "UTC": "1 0s"} {
		content := testutil.RequireValue(follower.Read(getTestTime(9), zone))
		testutil.RequireEqual(t, "readings and uncertainty", fmt.Sprint(content.Series.CountReadings(), content.ClockUncertainty), expected)
		testutil.RequireEqual(t, "modification time", content.ModificationTime.UTC(), getTestTime(3))
		content.Series, content.Report, content.ModificationTime, content.ClockUncertainty = nil, nil, time.Time{}, 0
		testutil.RequireEqual(t, "snapshot", *content,
			Content{SettleDelay: 90 * time.Minute, Stop: "A", CountColumn: "Boardings", HasLocalTimes: true, HasOneRowPerHour: true})
	}
	testutil.RequireNoError(t, os.Remove(follower.Path))
	if _, err := follower.Read(getTestTime(9), ""); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected fs.ErrNotExist", err)
	}
}
