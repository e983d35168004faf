package sensorfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// formatHourlyFile returns hourCount rows from the local midnight of startDate, and the expected rows of their series.
func formatHourlyFile(header, startDate string, hourCount int, formatTime func(localTime time.Time, index int) string) (file, expected string) {
	startTime := testutil.RequireValue(time.Parse(time.DateOnly, startDate))
	var expectedRows []string
	file = header + ";boardings\n"
	for index := range hourCount {
		localTime, count := startTime.Add(time.Duration(index)*time.Hour), index*37%101
		file += fmt.Sprintf("%s;%d\n", formatTime(localTime, index), count)
		expectedRows = append(expectedRows, fmt.Sprintf("%s,%d", localTime.Format("2006-01-02 15:04"), count))
	}
	return file, strings.Join(expectedRows, " | ")
}

func newShiftedFormat(shift time.Duration, layout string) func(time.Time, int) string {
	return func(localTime time.Time, _ int) string { return localTime.Add(shift).Format(layout) }
}

func newRangeFormat(startLayout, endLayout string, duration time.Duration) func(time.Time, int) string {
	return func(localTime time.Time, _ int) string {
		return localTime.Format(startLayout) + localTime.Add(duration).Format(endLayout)
	}
}

func newJitterFormat(layout string, shifts ...time.Duration) func(time.Time, int) string {
	return func(localTime time.Time, index int) string {
		return localTime.Add(shifts[index%len(shifts)]).Format(layout)
	}
}

func TestRegularSeriesKeepsItsHoursInEveryNotation(t *testing.T) {
	for _, testCase := range []struct {
		header     string
		formatTime func(time.Time, int) string
	}{
		{"timestamp", newJitterFormat("2006-01-02 15:04:05.000", 0, -5*time.Millisecond, 0)},
		{"timestamp", newJitterFormat(time.DateTime, time.Second, -2*time.Second, -time.Second)},
		{"timestamp", newShiftedFormat(time.Hour-time.Millisecond, "2006-01-02 15:04:05.000")},
		{"timestamp", newJitterFormat(time.DateTime, 20*time.Minute, 2*time.Minute, 57*time.Minute)},
		{"Timestamp (GMT)", newShiftedFormat(5*time.Hour, time.DateTime)},
		{"Timestamp [Z]", newShiftedFormat(5*time.Hour, time.DateTime)},
		{"Timestamp (UTC-06:00)", newShiftedFormat(-time.Hour, time.DateTime)},
		{"Timestamp (GMT+5:30)", newShiftedFormat(630*time.Minute, time.DateTime)},
		{"Timestamp (Europe/Berlin)", newShiftedFormat(7*time.Hour, time.DateTime)},
		{"Timestamp (EDT)", newShiftedFormat(time.Hour, time.DateTime)},
		{"Timestamp (est.)", newShiftedFormat(0, time.DateTime)},
		{"Timestamp (local, UTC-6)", newShiftedFormat(0, time.DateTime)},
		{"Timestamp (CST)", newShiftedFormat(0, time.DateTime)},
		{"Timestamp (UTC-06:00) Central Time", newShiftedFormat(0, time.DateTime)},
		{"timestamp;boardings\nUTC-4", newShiftedFormat(time.Hour, time.DateTime)},
		{"date;Time (GMT)", newShiftedFormat(5*time.Hour, "2006-01-02;15:04")},
		{"timestamp", newShiftedFormat(time.Hour, time.DateTime+" EDT")},
		{"timestamp", newShiftedFormat(-time.Hour, time.DateTime+" CST")},
		{"timestamp", func(localTime time.Time, _ int) string { return localTime.Format("2006-01-02 15:04") + "-05:00" }},
		{"date;time", func(localTime time.Time, _ int) string { return localTime.Format("2006-01-02;15:04") + "-05:00" }},
		{"timestamp", newRangeFormat("2006-01-02 15:04", "-15:04", time.Hour)},
		{"timestamp", newRangeFormat("2006-01-02T15:04:05", " – 15:04:05", time.Hour-time.Second)},
		{"timestamp", newRangeFormat("2 Jan 2006 3:04", " to 3:04 PM", time.Hour)},
		{"date;time", newRangeFormat("2006-01-02;3", "-3 PM", time.Hour)},
		{"date;time", newRangeFormat("2006-01-02;3pm", "-3pm", time.Hour)},
		{"date;time", newRangeFormat("2006-01-02;1504", "-1504", 59*time.Minute)},
		{"date;hour_ending", newRangeFormat("2006-01-02;15:04", "-15:04", time.Hour)},
		{"timestamp", newShiftedFormat(0, "06/01/02 15:04")},
		{"timestamp", newShiftedFormat(0, "02/01/06 15:04")},
		{"timestamp", newShiftedFormat(0, "01/02/06 15:04")},
		{"date;time", newShiftedFormat(0, "06.01.02;15:04")},
	} {
		file, expected := formatHourlyFile(testCase.header, "2026-05-11", 4*hoursPerDay, testCase.formatTime)
		timeSeries, report, err := Read(strings.NewReader(file), Declaration{TimeZone: "America/Chicago"})
		if err != nil {
			t.Errorf("%.90q: %v", file, err)
		} else if actual := formatRows(timeSeries); actual != expected || report.CountSkippedLines() > 0 {
			t.Errorf("%.90q gives %.90q (%s), expected %.90q", file, actual, report, expected)
		}
	}
}

func TestReadingThatContradictsTheFileIsRefused(t *testing.T) {
	for expected, formatTime := range map[string]func(time.Time, int) string{
		"set --interval ":             newJitterFormat("2006-01-02 15:04", 0, -time.Minute, 0),
		"12-hour clock":               newShiftedFormat(0, "2006-01-02 3:04"),
		"whole months or years apart": newShiftedFormat(0, "01.02.2006 15:04"),
		"different offsets":           newRangeFormat("2006-01-02 15:04", "-15:04", 2*time.Hour),
		"16 of 96 rows are unusable": func(localTime time.Time, _ int) string {
			return strings.Replace(localTime.Format("2006-01-02 15:04"), " 2", " evening 2", 1)
		},
	} {
		file, _ := formatHourlyFile("timestamp", "2026-05-04", 4*hoursPerDay, formatTime)
		if _, _, err := Read(strings.NewReader(file), Declaration{TimeZone: "America/Chicago"}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.90q: error is %v, expected %q", file, err, expected)
		}
	}
}

func TestRangesAcrossAClockChange(t *testing.T) {
	chicago := Declaration{TimeZone: "America/Chicago"}
	checkRead(t, chicago, "time,count\n2026-03-08 01:00-03:00,1\n2026-03-08 03:00-04:00,2\n", "2026-03-08 01:00,1 | 2026-03-08 03:00,2", 0)
	checkRead(t, chicago, "time,count\n2026-11-01 01:00-01:00,1\n2026-11-01 01:00-02:00,2\n", "2026-11-01 01:00,1 | 2026-11-01 01:00,2", 0)
}

func TestEventJustBeforeTheHourStaysInIt(t *testing.T) {
	checkRead(t, trips, "time,taps\n2026-05-04 06:10:31,1\n2026-05-04 06:59:59.7,2\n2026-05-04 07:00:00,4\n2026-05-04 07:20:12,8\n", "2026-05-04 06:00,3 | 2026-05-04 07:00,12", 0)
}

func TestReportNamesAnOffsetThatDiffersFromTheTimeZone(t *testing.T) {
	for offset, expected := range map[string]string{
		"-07:00": "",
		"-08:00": ", converted from the offsets that the file states (first line 2: UTC-08:00 to UTC-07:00)",
	} {
		_, report, err := Read(strings.NewReader("timestamp,count\n2026-12-07T15:00:00"+offset+",4\n"), Declaration{TimeZone: "America/Vancouver"})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "report", report.String(), "mean of count per hour, time zone America/Vancouver"+expected)
	}
}
