package sensor

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

// formatRows returns the rows of series on one line.
func formatRows(series *Series) string {
	return strings.Join(strings.Split(strings.TrimSpace(string(series.FormatCSV())), "\n")[1:], " | ")
}

func checkFile(t *testing.T, file, expected string) {
	t.Helper()
	series, err := Read(strings.NewReader(file))
	if err != nil {
		t.Errorf("%q: %v", file, err)
	} else if actual := formatRows(series); actual != expected {
		t.Errorf("%q gives %q, expected %q", file, actual, expected)
	}
}

func TestTimestampSpellings(t *testing.T) {
	for _, timestamp := range []string{
		"2026-03-14 15:00", "2026-03-14T15:09:26Z", "2026-03-14t15:09:26.535-03:00", "2026-03-14 15:00:00 +0100 CET",
		"2026/3/14 15:00", "14.03.2026 15:00", "14.3.26 15:00", "14/03/2026, 15:00", "3/14/2026 3:00 PM", "3/14/26 3:00:00\u202fpm",
		"14-Mar-26 15:00", "14 March 2026 15:00", "Mar 14, 2026 3:00 PM", "Sat, 14 Mar 2026 15:00:00 GMT", "20260314T150000Z",
		"202603141500", "1773500400", "1773500400000", "46095.625", "46095,62499", "46095 15:00",
	} {
		checkFile(t, "timestamp;count\n"+timestamp+";4\n", "2026-03-14 15:00,4")
	}
	for _, timestamp := range []string{"2026-03-14", "3/14/2026 12:00 AM", "2026-03-13 24:00"} {
		checkFile(t, "timestamp;count\n"+timestamp+";4\n", "2026-03-14 00:00,4")
	}
}

func TestCountSpellings(t *testing.T) {
	for _, count := range []string{"1234.5", "1234,5", "1.234,5", "1,234.50", "1\u00a0234,5", "1'234.5", "+1.2345E+03"} {
		checkFile(t, "timestamp;count\n2026-03-14 15:00;"+count, "2026-03-14 15:00,1234.5")
	}
}

func TestFiles(t *testing.T) {
	for file, expected := range map[string]string{
		"":                  "",
		"timestamp,count\n": "",
		// Separate date and time, descending order, a gap marker and a missing row.
		"Passengers;Time;Date\r\n3;10:00;01.02.2026\r\nN/A;09:00;01.02.2026\r\n1;07:00;01.02.2026\r\n": "2026-02-01 07:00,1 | 2026-02-01 08:00, | 2026-02-01 09:00, | 2026-02-01 10:00,3",
		// A later line decides the date order and the decimal separator.
		"time;count\n12/01/2026 23:00;1.500\n13/01/2026 00:00;2,5\n": "2026-01-12 23:00,1500 | 2026-01-13 00:00,2.5",
		"time;count\n01/12/2026 23:00;1.500\n01/13/2026 00:00;2.5\n": "2026-01-12 23:00,1.5 | 2026-01-13 00:00,2.5",
		"time,count\n2026-01-12 23:00,1.500\n":                       "2026-01-12 23:00,1.5",
		// A duplicate row counts once in the mean of its hour.
		"time,count\n2026-01-12 07:00,2\n2026-01-12 07:30,4\n2026-01-12 07:00,2\n": "2026-01-12 07:00,3",
		// The end of daylight saving time repeats an hour.
		"time,count\n2026-10-25T02:00+02:00,2\n2026-10-25T02:00+01:00,4\n": "2026-10-25 02:00,3",
		// A row of units and a total.
		"time,count\nlocal,people\n2026-01-12 07:00,2\nTotal,2\n": "2026-01-12 07:00,2",
		// The clock is not set after a reboot.
		"time,count\n2026-01-12 07:00,2\n1970-01-01 00:01,9\n": "2026-01-12 07:00,2",
	} {
		checkFile(t, file, expected)
	}
}

// Every data value below contains 77, which no message may contain.
var invalidRows = map[string]string{
	"01/02/2077 07:00;77":                                "line 2: date may be day/month or month/day",
	"13/01/2077 07:00;77\n01/14/2077 07:00;77":           "line 3: timestamp is not a date",
	"2077-02-30 07:00;77":                                "line 2: timestamp is not a date",
	"2077-01-01 13:00 PM;77":                             "line 2: timestamp is not a date",
	"2077-01-01 07:00;77\nTotal;77\n2077-01-01 08:00;77": "line 3: timestamp is not a date",
	"177;77":                       "line 2: timestamp is not a date",
	"1877-01-01 07:00;77":          "line 2: year is out of range",
	"2077-01-01;77\n2077-01-02;77": "line 2: no timestamp has a time of day",
	"2077-01-01 07:00;77\n2077-01-01 08:00;1.770":  "line 3: count has a separator that may mark decimals or thousands",
	"2077-01-01 07:00;7.77\n2077-01-01 08:00;7,77": "line 3: count is not a number",
	"2077-01-01 07:00;77 people":                   "line 2: count is not a number",
	"2077-01-01 07:00;0x77":                        "line 2: count is not a number",
	"2077-01-01 07:00;-77":                         "line 2: count is out of range",
	"2077-01-01 07:00;77e9":                        "line 2: count is out of range",
	"2077-01-01 07:00;77;77":                       "line 2: row has 3 fields",
	"2077-01-01 07:00;77\n2077-01-01 07:00;177\n2077-01-01 08:00;77\n2077-01-01 08:00;177": "line 5: timestamp repeats line 4",
}

func TestErrorsNameFileLineAndCauseButNoValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stop.csv")
	for rows, expected := range invalidRows {
		if err := os.WriteFile(path, []byte("timestamp;count\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := ReadFile(path)
		if err == nil || !strings.HasPrefix(err.Error(), path+": "+expected) || strings.Contains(strings.TrimPrefix(err.Error(), path), "77") {
			t.Errorf("%q: error is %v, expected %q and no value", rows, err, expected)
		}
	}
}

func TestSyntheticSeriesIsSeededSkewedAndReadable(t *testing.T) {
	minTotal, maxTotal := float32(maxCount), float32(0)
	for stopIndex := range 100 {
		series := GenerateSeries(1, stopIndex)
		file := series.FormatCSV()
		if !bytes.Equal(file, GenerateSeries(1, stopIndex).FormatCSV()) || bytes.Equal(file, GenerateSeries(2, stopIndex).FormatCSV()) {
			t.Fatalf("stop %d is not a function of the seed", stopIndex)
		}
		parsed, err := Read(bytes.NewReader(file))
		if err != nil || len(parsed.Counts) < 2*HoursPerWeek || !strings.Contains(formatRows(series), formatRows(parsed)) {
			t.Fatalf("stop %d changes when it is written and read; error: %v", stopIndex, err)
		}
		var total float32
		for _, count := range series.Counts {
			if !IsGap(count) {
				total += count
			}
		}
		minTotal, maxTotal = min(minTotal, total), max(maxTotal, total)
	}
	if maxTotal < 30*minTotal {
		t.Errorf("totals range from %v to %v, expected a factor of at least 30", minTotal, maxTotal)
	}
}

func TestIsWeekendMatchesCalendar(t *testing.T) {
	for hour := int64(syntheticStartHour); hour < syntheticStartHour+HoursPerWeek; hour++ {
		weekday := time.Unix(hour*secondsPerHour, 0).UTC().Weekday()
		if expected := weekday == time.Saturday || weekday == time.Sunday; IsWeekend(hour) != expected {
			t.Errorf("IsWeekend(%s) is %v", FormatHour(hour), !expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("date,time,count\n14/03/2026,3:00 PM,\"1,5\"\n")
	for rows := range invalidRows {
		f.Add("timestamp;count\n" + rows)
	}
	f.Fuzz(func(t *testing.T, file string) {
		series, err := Read(strings.NewReader(file))
		if err != nil {
			return
		}
		if series.StartHour < 0 || len(series.Counts) > (maxYear-minYear+1)*366*HoursPerDay {
			t.Fatalf("series has %d hours from hour %d", len(series.Counts), series.StartHour)
		}
		for _, count := range series.Counts {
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

func TestReadKeepsFewerBytesThanTheTextOfARow(t *testing.T) {
	const hourCount, rowCount, maxBytesPerRow = 2000, 2000 * 60, 18
	file, startTime := []byte("timestamp,count\n"), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for minute := range rowCount {
		file = append(startTime.Add(time.Duration(minute)*time.Minute).AppendFormat(file, time.DateTime), ",12\n"...)
	}
	sampler, initialHeapSize := &heapSampler{Reader: bytes.NewReader(file)}, measureLiveHeap()
	series, err := Read(sampler)
	if err != nil || len(series.Counts) != hourCount {
		t.Fatalf("Read failed with %v, expected %d hours", err, hourCount)
	}
	if limit := initialHeapSize + rowCount*maxBytesPerRow; sampler.maxHeapSize > limit {
		t.Fatalf("live heap grew from %d to %d bytes, limit is %d", initialHeapSize, sampler.maxHeapSize, limit)
	}
}
