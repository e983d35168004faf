package sensorfile

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// formatRows returns the rows of series on one line.
func formatRows(timeSeries *series.Series) string {
	return strings.Join(strings.Split(strings.TrimSpace(string(timeSeries.FormatCSV())), "\n")[1:], " | ")
}

var trips = Declaration{RowType: rowTypeTrip}

func checkFile(t *testing.T, file, expected string) { checkRead(t, Declaration{}, file, expected, 0) }

func checkRead(t *testing.T, declaration Declaration, file, expected string, expectedSkipCount int) {
	t.Helper()
	timeSeries, report, err := Read(strings.NewReader(file), declaration)
	if err != nil {
		t.Errorf("%q: %v", file, err)
	} else if actual := formatRows(timeSeries); actual != expected || report.CountSkippedLines() != expectedSkipCount {
		t.Errorf("%q gives %q (%s), expected %q and %d skipped lines", file, actual, report, expected, expectedSkipCount)
	}
}

func TestTimestampSpellings(t *testing.T) {
	for _, timestamp := range []string{
		"2026-03-14 15:00", "2026-03-14t15:09:26.535-03:00", "2026-03-14 15:00:00 +0100 CET", "2026-03-14 15:00 CDT", "2026-03-14 15",
		"2026/3/14 15:00", "14.03.2026 15:00", "14.3.26 15:00", "14/03/2026, 15:00", "3/14/2026 3:00 PM", "3/14/26 3:00:00\u202fpm",
		"14-Mar-26 15:00", "14 March 2026 15:00", "Mar 14, 2026 3:00 p.m.", "3/14/2026 3 PM", "202603141500", "46095.625", "46095,62499",
		"46095 15:00", "2026-03-13 39:10:00", "2026-03-14T15:00+05:45[Asia/Kathmandu]",
	} {
		checkFile(t, "timestamp;count\n"+timestamp+";4\n", "2026-03-14 15:00,4")
	}
	for _, timestamp := range []string{"2026-03-14", "3/14/2026 12:00 AM", "2026-03-13 24:00"} {
		checkFile(t, "timestamp;count\n"+timestamp+";4\n", "2026-03-14 00:00,4")
	}
}

func TestDateAndTimeColumns(t *testing.T) {
	for _, date := range []string{"2026-03-14", "20260314", "20260314.0", "03/14/2026 12:00:00 AM", "2026-03-14T00:00:00.000Z", "46095"} {
		for _, hour := range []string{"7", "07", "7.0", "7E+00", "７", "7h", "7 AM", "0730", "7:10:00", "07:00-07:59", "07:00 - 08:00", "7-8", "0.291667"} {
			checkFile(t, "Service Date,Hour,Ridership\n"+date+","+hour+",4\n", "2026-03-14 07:00,4")
		}
	}
	checkFile(t, "timestamp,hour,count\n2026-03-14,7,4\n", "2026-03-14 07:00,4")
	checkFile(t, "date,departure_time,ons\n20260314,23:50:00,1\n20260314,24:10:00,2\n20260315,0:20:00,3\n", "2026-03-14 23:00,1 | 2026-03-15 00:00,5")
}

func TestInstantsAreConvertedToTheTimeZone(t *testing.T) {
	for _, instant := range []string{
		"2026-03-14T15:00:00Z", "2026-03-14 15:00:00+00", "Sat, 14 Mar 2026 15:00:00 GMT", "20260314T150000Z", "2026-03-14 15:00 UTC",
		"1773500400", "1773500400.25", "1773500400000", "1773500400000000000",
	} {
		file := "timestamp;count\n" + instant + ";4\n"
		checkRead(t, Declaration{TimeZone: "America/Chicago"}, file, "2026-03-14 10:00,4", 0)
		if _, _, err := Read(strings.NewReader(file), Declaration{}); err == nil || !strings.Contains(err.Error(), "--time-zone (time_zone in unit.toml)") {
			t.Errorf("%s without a time zone gives the error %v, expected the name of the setting", instant, err)
		}
	}
	chicago := Declaration{TimeZone: "America/Chicago"}
	checkRead(t, chicago, "Timestamp (UTC),count\n2026-03-14 15:00,4\n", "2026-03-14 10:00,4", 0)
	checkRead(t, chicago, "time,count\n2026-03-14T16:00+01:00,4\n2026-03-14 11:00,5\n", "2026-03-14 10:00,4 | 2026-03-14 11:00,5", 0)
	// The hours of India start at minute 30 of UTC.
	checkRead(t, Declaration{TimeZone: "Asia/Kolkata", RowType: rowTypeTrip}, "time,entries\n2026-03-14T01:15Z,1\n2026-03-14T01:45Z,2\n2026-03-14T02:15Z,4\n", "2026-03-14 06:00,1 | 2026-03-14 07:00,6", 0)
}

func TestClockChanges(t *testing.T) {
	const autumn = "2026-10-25 01:00,1 | 2026-10-25 02:00,2 | 2026-10-25 02:00,4 | 2026-10-25 03:00,8"
	berlin := Declaration{TimeZone: "Europe/Berlin"}
	buildFile := func(rows ...string) string {
		return "time,entries,fare\n2026-10-25 " + strings.Join(rows, "\n2026-10-25 ")
	}
	withOffsets := buildFile("01:00+02:00,1", "02:00+02:00,2", "02:00+01:00,4", "03:00+01:00,8")
	checkFile(t, withOffsets, autumn)
	checkRead(t, berlin, withOffsets, autumn, 0)
	checkRead(t, berlin, buildFile("03:00,8", "02:00,4", "02:00,2", "01:00,1"), autumn, 0)
	// Only a fixed number of rows shows where the first occurrence ends.
	checkRead(t, Declaration{TimeZone: berlin.TimeZone, RowType: rowTypeTrip}, buildFile("01:00,1", "02:10,1", "02:50,1", "02:20,4", "03:00,8"),
		"2026-10-25 01:00,1 | 2026-10-25 02:00, | 2026-10-25 02:00, | 2026-10-25 03:00,8", 3)
	checkRead(t, Declaration{TimeZone: berlin.TimeZone, KeyColumns: []string{"fare"}, ExpectedKeys: []string{"adult", "child"}}, buildFile(
		"01:00,1,adult", "01:00,0,child", "02:00,1,adult", "02:00,1,child", "02:00,1,adult", "02:00,3,child", "03:00,8,adult", "03:00,0,child"), autumn, 0)
	checkRead(t, berlin, "time,count\n2026-03-29 01:00,1\n2026-03-29 02:00,0\n2026-03-29 03:00,2\n", "2026-03-29 01:00,1 | 2026-03-29 03:00,2", 1)
	checkFile(t, "time,count\n2026-03-29T00:00Z,1\n2026-03-29T02:00+01:00,2\n", "2026-03-29 00:00,1 | 2026-03-29 02:00,2")
}

func TestSeriesAgreesWithTheZoneDatabase(t *testing.T) {
	for _, name := range []string{"America/Chicago", "America/St_Johns", "Australia/Adelaide", "Asia/Kathmandu", "Pacific/Kiritimati"} {
		location, err := series.LoadLocation(name)
		testutil.RequireNoError(t, err)
		startTime, file := time.Date(2026, 1, 1, 0, 0, 0, 0, location), []byte("time,count\n")
		for index := range 365 * hoursPerDay {
			file = fmt.Appendf(file, "%s,%d\n", startTime.Add(time.Duration(index)*time.Hour).Format(time.DateTime), index)
		}
		timeSeries, _, err := Read(bytes.NewReader(file), Declaration{TimeZone: name})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hour count", len(timeSeries.Counts), 365*hoursPerDay)
		for index, count := range timeSeries.Counts {
			expected := startTime.Add(time.Duration(index) * time.Hour)
			if actual := timeSeries.GetTime(index); count != float32(index) || actual.Format(time.RFC3339) != expected.Format(time.RFC3339) {
				t.Fatalf("%s: index %d has count %v at %v, expected %v", name, index, count, actual, expected)
			}
			if lagTime := timeSeries.GetTime(timeSeries.GetLagIndex(index, hoursPerWeek)); expected.Hour() > 3 && !lagTime.Equal(expected.AddDate(0, 0, -7)) {
				t.Fatalf("%s: the week before %v is %v", name, expected, lagTime)
			}
		}
	}
}

func TestFlowsAddUpAndLevelsAverage(t *testing.T) {
	const rows = "\n2026-01-12 07:10,2\n2026-01-12 07:40,4\n"
	for column, expected := range map[string]string{"Boardings": "6", "ridership": "6", "ENTRIES": "6", "count": "3", "occupancy": "3", "Passenger Count": "3"} {
		checkRead(t, Declaration{Interval: "30m"}, "time,"+column+rows, "2026-01-12 07:00,"+expected, 0)
		checkRead(t, Declaration{Aggregation: "sum", Interval: "30m"}, "time,"+column+rows, "2026-01-12 07:00,6", 0)
		checkRead(t, Declaration{Aggregation: "mean"}, "time,"+column+rows, "2026-01-12 07:00,3", 0)
	}
	checkRead(t, Declaration{KeyColumns: []string{"fare"}, MissingRow: missingRowZero}, "time,fare,ridership\n2026-01-12 07:00,adult,5\n2026-01-12 07:00,child,5\n2026-01-12 07:00,adult,5\n", "2026-01-12 07:00,10", 1)
	checkFile(t, "time,entries,count\n2026-01-12 07:00,1,2\n", "2026-01-12 07:00,2")
}

func TestNamedColumnsAndStops(t *testing.T) {
	checkRead(t, Declaration{DateColumn: "Datum", TimeColumn: "Stunde", CountColumn: "Fahrgäste (aus)"},
		"timestamp;Datum;Stunde;Fahrgäste (ein);Fahrgäste (aus)\n2027-01-01 00:00;14.03.2026;7;1;2\n", "2026-03-14 07:00,2", 0)
	const file = "time,stop_id,boardings,pax\n2026-01-12 07:00,A,1,1\n2026-01-12 07:10,B,2,1\n2026-01-12 07:20,B,4,1\n"
	checkRead(t, Declaration{Stop: "B", RowType: rowTypeTrip}, file, "2026-01-12 07:00,6", 0)
	checkRead(t, Declaration{Stop: "*", RowType: rowTypeTrip}, file, "2026-01-12 07:00,7", 0)
	for expected, declaration := range map[string]Declaration{
		"several stops; set --stop":            {},
		`no row has the stop "C"`:              {Stop: "C"},
		"add up or average; set --aggregation": {Stop: "B", CountColumn: "pax"},
		"name other columns with":              {CountColumn: "people"},
		"expected start or end":                {IntervalLabel: "middle"},
		"expected sum, mean or increase":       {Aggregation: "max"},
		"expected an IANA name":                {TimeZone: "Local"},
	} {
		if _, _, err := Read(strings.NewReader(file), declaration); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestDamagedLineBecomesACountedGap(t *testing.T) {
	for _, line := range []string{
		"2026-01-12 08:00,-1", "2026-01-12 08:00,4294967295", "2026-01-12 08:00,ERR", "2026-01-12 08:00", "2026-01-12026-01-12 08:00,5",
		"2026-01-12 08:00,52026-01-12 08:30,5", "\x00\x002026-01-12 08:00,5", "2026-01-12 08:00,5\x00", `"2026-01-12 08`, "\xff\xfe\x01",
		"2036-02-07 06:00,5", "2026-01-21 08:00,5", "2000-01-01 00:01,5", "1970-01-01 00:01,5", "2106-02-07 06:28,5", "2026-01-12T08:00Z,5",
	} {
		checkRead(t, Declaration{}, "time,count\n2026-01-12 06:00,1\n2026-01-12 07:00,2\n"+line+"\n2026-01-12 09:00,3\n",
			"2026-01-12 06:00,1 | 2026-01-12 07:00,2 | 2026-01-12 08:00, | 2026-01-12 09:00,3", 1)
	}
}

func TestLastRowIsOutlierOnlyIfFarAway(t *testing.T) {
	for date, expectedSkipCount := range map[string]int{"2026-03-01": 0, "2027-01-26": 1} {
		_, report, err := Read(strings.NewReader(string(series.GenerateSeries(1, 1).FormatCSV())+date+" 07:00,5\n"), Declaration{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "skipped lines with "+date, report.CountSkippedLines(), expectedSkipCount)
	}
}

func TestHourThatLacksAnIntervalHasNoSum(t *testing.T) {
	file := "time,boardings\n"
	for quarter := range 4 * hoursPerDay {
		file += fmt.Sprintf("2026-01-12 %d:%02d,3\n", quarter/4, quarter%4*15)
	}
	timeSeries, _, err := Read(strings.NewReader(strings.Replace(file, "2026-01-12 1:15,3", "2026-0", 1)), declareInterval(15))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "rows", formatRows(timeSeries.Slice(0, 3)), "2026-01-12 00:00,12 | 2026-01-12 01:00, | 2026-01-12 02:00,12")
	timeSeries, _, err = Read(strings.NewReader("departure_"+strings.Replace(file, "2026-01-12 1:15,3", "", 1)), Declaration{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "hour with a canceled trip", timeSeries.Counts[1], 9)
	timeSeries, report, err := Read(strings.NewReader(file+"2026-01-13 0:00,3\n"), declareInterval(15))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "hours and skipped lines with an open last hour", [2]int{len(timeSeries.Counts), report.CountSkippedLines()}, [2]int{hoursPerDay, 0})
}

func TestCountSpellings(t *testing.T) {
	for _, count := range []string{"1234.5", "1234,5", "1.234,5", "1,234.50", "1\u00a0234,5", "1'234.5", "+1.2345E+03"} {
		checkFile(t, "timestamp;count\n2026-03-14 15:00;"+count, "2026-03-14 15:00,1234.5")
	}
}

func TestFiles(t *testing.T) {
	// Without a time zone, the hour that daylight saving time repeats has two rows.
	checkRead(t, Declaration{}, "time,count\n2026-10-25 01:00,1\n2026-10-25 02:00,2\n2026-10-25 02:00,4\n2026-10-25 03:00,8\n",
		"2026-10-25 01:00,1 | 2026-10-25 02:00, | 2026-10-25 03:00,8", 1)
	for file, expected := range map[string]string{
		"":                  "",
		"timestamp,count\n": "",
		// Separate date and time, descending order, a gap marker and a missing row.
		"Passengers;Time;Date\r\n3;10:00;01.02.2026\r\nN/A;09:00;01.02.2026\r\n1;07:00;01.02.2026\r\n": "2026-02-01 07:00,1 | 2026-02-01 08:00, | 2026-02-01 09:00, | 2026-02-01 10:00,3",
		// A later line decides the date order and the decimal separator.
		"time;count\n12/01/2026 23:00;1.500\n13/01/2026 00:00;2,5\n": "2026-01-12 23:00,1500 | 2026-01-13 00:00,2.5",
		"time;count\n01/12/2026 23:00;1.500\n01/13/2026 00:00;2.5\n": "2026-01-12 23:00,1.5 | 2026-01-13 00:00,2.5",
		"time,count\n2026-01-12 23:00,1.500\n":                       "2026-01-12 23:00,1.5",
		// A row of units and a total.
		"time,count\nlocal,people\n2026-01-12 07:00,2\nTotal,2\n": "2026-01-12 07:00,2",
	} {
		checkFile(t, file, expected)
	}
}

// Every data value below contains 77, which no message may contain.
var invalidRows = map[string]string{
	"01/02/2077 07:00;77":                         "line 2: date may be day/month or month/day",
	"2077-02-30 07:00;77":                         "line 2: timestamp is not a date",
	"2077-01-01 13:00 PM;77":                      "line 2: timestamp is not a date",
	"177;77":                                      "line 2: timestamp is not a date",
	"1877-01-01 07:00;77":                         "line 2: year is out of range",
	"2077-01-01;77\n2077-01-02;77":                "no timestamp has a time of day",
	"2077-01-01 07:00;77\n2077-01-01 08:00;1.770": "line 3: count has a separator that may mark decimals or thousands",
	"2077-01-01 07:00;77 people":                  "line 2: count is not a number",
	"2077-01-01 07:00;0x77":                       "line 2: count is not a number",
	"2077-01-01 07:00;-77":                        "line 2: count is out of range",
	"2077-01-01 07:00;77e9":                       "line 2: count is out of range",
	"2077-01-01 07:00;77;77":                      "line 2: line is torn",
	"2077-01-01 07:00;77\n2077-01-01 07:00;177\n2077-01-01 08:00;77\n2077-01-01 08:00;177": "line 2: timestamp repeats",
}

func TestErrorsNameFileLineAndCauseButNoValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stop.csv")
	for rows, expected := range invalidRows {
		if err := os.WriteFile(path, []byte("timestamp;count\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		_, _, err := ReadFile(path, Declaration{})
		if err == nil || !strings.HasPrefix(err.Error(), path+": "+expected) || strings.Contains(strings.TrimPrefix(err.Error(), path), "77") {
			t.Errorf("%q: error is %v, expected %q and no value", rows, err, expected)
		}
	}
}

func TestSyntheticSeriesIsSeededSkewedAndReadable(t *testing.T) {
	minTotal, maxTotal := float32(maxCount), float32(0)
	for stopIndex := range 100 {
		timeSeries := series.GenerateSeries(1, stopIndex)
		file := timeSeries.FormatCSV()
		if !bytes.Equal(file, series.GenerateSeries(1, stopIndex).FormatCSV()) || bytes.Equal(file, series.GenerateSeries(2, stopIndex).FormatCSV()) {
			t.Fatalf("stop %d is not a function of the seed", stopIndex)
		}
		parsed, _, err := Read(bytes.NewReader(file), Declaration{})
		if err != nil || len(parsed.Counts) < 2*hoursPerWeek || !strings.Contains(formatRows(timeSeries), formatRows(parsed)) {
			t.Fatalf("stop %d changes when it is written and read; error: %v", stopIndex, err)
		}
		var total float32
		for _, count := range timeSeries.Counts {
			if !series.IsGap(count) {
				total += count
			}
		}
		minTotal, maxTotal = min(minTotal, total), max(maxTotal, total)
	}
	if maxTotal < 30*minTotal {
		t.Errorf("totals range from %v to %v, expected a factor of at least 30", minTotal, maxTotal)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("date,time,count\n14/03/2026,3:00 PM,\"1,5\"\n", true)
	f.Add("time,entries\n2026-10-25 02:00,1\n2026-10-25 02:00,1\n1773500400,3\n", true)
	f.Add("Time (UTC-06:00),count\n26/03/02 11-12 PM,1\n26/03/03 07:00-08:00,1\n26/03/04 06:59:59.9 EDT,1\n", true)
	for padding := range 6 {
		f.Add("time,door,entries\n2026-10-25 02:00,a,1\n2026-10-25 02:15,All,1\n2026-10-25,Total,2"+strings.Repeat("\n", padding), true)
	}
	for rows := range invalidRows {
		f.Add("timestamp;count\n"+rows, false)
	}
	f.Fuzz(func(t *testing.T, file string, hasTimeZone bool) {
		declaration := []Declaration{{}, {IntervalLabel: labelEnd}, {Aggregation: aggregationIncrease, IntervalLabel: labelEnd}, trips,
			{Interval: "15m", KeyColumns: []string{"door"}, MissingRow: missingRowZero, RepeatedRow: repeatedRowLast, ServiceDayStart: "04:00"},
			{Aggregation: aggregationMean, Exclude: []string{"door=All"}}}[len(file)%6]
		declaration.TimeZone = map[bool]string{true: "Europe/Berlin"}[hasTimeZone]
		timeSeries, _, err := Read(strings.NewReader(file), declaration)
		if err != nil {
			return
		}
		if timeSeries.StartHour < 0 || len(timeSeries.Counts) > (maxYear-minYear+1)*366*hoursPerDay {
			t.Fatalf("series has %d hours from hour %d", len(timeSeries.Counts), timeSeries.StartHour)
		}
		for _, count := range timeSeries.Counts {
			if count < 0 || count > maxCount {
				t.Fatalf("accepted count %v", count)
			}
		}
	})
}

// heapSampler records the largest live heap at every megabyte that it delivers.
type heapSampler struct {
	*bytes.Reader
	unsampledSize int
	maxHeapSize   uint64
}

func measureLiveHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func (s *heapSampler) Read(buffer []byte) (int, error) {
	size, err := s.Reader.Read(buffer)
	if s.unsampledSize += size; s.unsampledSize >= 1<<20 || err != nil {
		s.unsampledSize, s.maxHeapSize = 0, max(s.maxHeapSize, measureLiveHeap())
	}
	return size, err
}

func appendMinuteRows(file []byte, startTime time.Time, rowCount int) []byte {
	for minute := range rowCount {
		file = fmt.Appendf(startTime.Add(time.Duration(minute)*time.Minute).AppendFormat(file, time.DateTime), ",%d\n", (int(startTime.Unix()/60)+minute)%97)
	}
	return file
}

func TestMemoryDoesNotGrowWithTheRowsOfALargeFile(t *testing.T) {
	const hourCount, maxHeapGrowth = 18_000, 10 << 20
	file := appendMinuteRows([]byte("timestamp,count\n"), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), hourCount*60)
	sampler, initialHeapSize := &heapSampler{Reader: bytes.NewReader(file)}, measureLiveHeap()
	timeSeries, _, err := Read(sampler, declareInterval(1))
	if err != nil || len(timeSeries.Counts) != hourCount {
		t.Fatalf("Read failed with %v, expected %d hours", err, hourCount)
	}
	if limit := initialHeapSize + maxHeapGrowth; sampler.maxHeapSize > limit {
		t.Fatalf("live heap grew from %d to %d bytes, limit is %d", initialHeapSize, sampler.maxHeapSize, limit)
	}
}

func TestFilesWithoutACountForEachTimeAreRefused(t *testing.T) {
	requireRefusal(t, Declaration{}, "date,0,1,2\n2026-01-05,4,5,6\n2026-01-06,7,8,9\n", "no header row")
	requireRefusal(t, Declaration{}, "date,0,1,2,boardings\n2026-01-05,4,5,6,15\n2026-01-06,7,8,9,24\n", "no timestamp has a time of day")
	requireRefusal(t, Declaration{}, "timestamp,card_id\n2026-01-05 07:01,17\n", "no header row")
}

func BenchmarkReadYearOfMinutes(b *testing.B) {
	file := []byte("timestamp,door,boardings\n")
	for index := range 2 * 365 * hoursPerDay * 60 {
		file = fmt.Appendf(file, "%s,d%d,%d\n", formatTestTime(0, index/2), index%2, index%7)
	}
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		_, _, err := Read(bytes.NewReader(file), declareDoors(1, 2))
		testutil.RequireNoError(b, err)
	}
}
