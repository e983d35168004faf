package sensorfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// generateHourlyRows writes one row per hour, whose time fields formatFields returns for the start of that hour.
func generateHourlyRows(header string, declaration Declaration, formatFields func(start time.Time) string) func(*generatedFile) {
	return func(file *generatedFile) {
		file.lines, file.declaration = []string{header + ",boardings"}, declaration
		for hour := range file.hourCount {
			file.counts[hour] = file.drawCount(hour)
			file.lines = append(file.lines, fmt.Sprint(formatFields(testStartTime.Add(time.Duration(hour)*time.Hour)), ",", file.counts[hour]))
		}
	}
}

func TestEndLabelIsFoundInANameWithoutASeparator(t *testing.T) {
	for _, name := range []string{"intervalend", "PERIODEND", "ENDTIME", "hourending"} {
		checkGeneratedFiles(t, []float64{0}, 0, generateHourlyRows("date,"+name, Declaration{}, func(start time.Time) string {
			return start.Add(time.Hour).Format("2006-01-02,15:04")
		}))
	}
}

func TestHeaderOfTheTimeColumnAppliesOnlyIfTheTimestampsAreDates(t *testing.T) {
	const utcOffset = 9 * time.Hour
	tokyo := Declaration{TimeZone: "Asia/Tokyo"}
	for name, generate := range map[string]func(*generatedFile){
		"dates and end labels": generateHourlyRows("timestamp,hour_ending", Declaration{}, func(start time.Time) string {
			return fmt.Sprint(start.Format(time.DateOnly), ",", start.Hour()+1)
		}),
		"dates that end with 00:00": generateHourlyRows("timestamp,hour_ending", Declaration{}, func(start time.Time) string {
			return start.Format("2006-01-02,") + start.Add(time.Hour).Format("15:04")
		}),
		"dates and late end labels": generateHourlyRows("timestamp,interval_end", Declaration{}, func(start time.Time) string {
			return start.Add(time.Hour + 110*time.Second).Format("2006-01-02,15:04:05")
		}),
		"dates and UTC": generateHourlyRows("datetime,Time (UTC)", tokyo, func(start time.Time) string {
			return start.Add(-utcOffset).Format("2006-01-02,15:04")
		}),
		"timestamps and end labels": generateHourlyRows("timestamp,hour_ending", Declaration{}, func(start time.Time) string {
			return fmt.Sprint(start.Format(time.DateTime), ",", start.Hour()+1)
		}),
		"timestamps and UTC": generateHourlyRows("timestamp,Time (UTC)", tokyo, func(start time.Time) string {
			return start.Format(time.DateTime) + start.Add(-utcOffset).Format(",15:04")
		}),
	} {
		t.Run(name, func(t *testing.T) { checkGeneratedFiles(t, []float64{0}, 0, generate) })
	}
}

func TestHeaderOfTheTimeColumnAppliesToEachStop(t *testing.T) {
	readStops := func(dateName string) (allSeries []*series.Series) {
		file := dateName + ",interval_end (UTC),stop_id,boardings\n"
		for hour := range 3 * hoursPerDay {
			for stop := range 2 {
				file += fmt.Sprintf("%s,%d,%d\n", testStartTime.Add(time.Duration(hour)*time.Hour+110*time.Second).Format("2006-01-02,15:04:05"), stop, 1+(7*hour+stop)%11)
			}
		}
		path := filepath.Join(t.TempDir(), "stops.csv")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(file), 0o600))
		for _, stop := range testutil.RequireValue(ReadStops(path, Declaration{TimeZone: "Asia/Tokyo"})) {
			allSeries = append(allSeries, stop.Series)
		}
		return allSeries
	}
	if actual, expected := readStops("timestamp"), readStops("date"); len(actual) != 2 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the series of %d stops with the column timestamp differ from those with the column date", len(actual))
	}
}

func TestSerialDaysWithManyDecimalsKeepTheirSeconds(t *testing.T) {
	const firstSerialDay, tripsPerHour = 46027, 6
	for name, form := range map[string]struct {
		header     string
		formatTime func(seconds int) string
	}{
		"10 decimals": {"timestamp", func(seconds int) string { return fmt.Sprintf("%.10f", firstSerialDay+float64(seconds)/secondsPerDay) }},
		"6 decimals":  {"timestamp", func(seconds int) string { return fmt.Sprintf("%.6f", firstSerialDay+float64(seconds)/secondsPerDay) }},
		"fractions": {"date,time", func(seconds int) string {
			return fmt.Sprintf("%d,%.9f", firstSerialDay+seconds/secondsPerDay, float64(seconds%secondsPerDay)/secondsPerDay)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines = []string{form.header + ",trip_id,boardings"}
				for hour := range file.hourCount {
					for _, second := range slices.Sorted(slices.Values(file.random.Perm(secondsPerHour)[:tripsPerHour])) {
						count := file.drawCount(hour)
						file.counts[hour] += count
						file.lines = append(file.lines, fmt.Sprintf("%s,%d,%d", form.formatTime(hour*secondsPerHour+second), len(file.lines), count))
					}
				}
			})
		})
	}
}

func TestTruncatedSerialDaysKeepTheirMinutes(t *testing.T) {
	for _, text := range []string{"46027.0416", "46027.04166", "46027.0416666", "46027.0416666642"} {
		if actual := parseNumericTimestamp(text).value.localSeconds % secondsPerDay; actual != secondsPerHour {
			t.Errorf("%s is second %d of its day, expected %d", text, actual, secondsPerHour)
		}
	}
}

func TestInexactSerialDaysOfIntervalsKeepTheirMinutes(t *testing.T) {
	const firstSerialDay = 46027
	for name, form := range map[string]struct {
		intervalMinutes int
		getErrorSeconds func(file *generatedFile, rowIndex int) float64
	}{
		"short fill step":   {60, func(_ *generatedFile, rowIndex int) float64 { return -0.00576 * float64(rowIndex) }},
		"jitter of hours":   {60, func(file *generatedFile, _ int) float64 { return 50*file.random.Float64() - 25 }},
		"jitter of minutes": {6, func(file *generatedFile, _ int) float64 { return 20*file.random.Float64() - 10 }},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines, file.declaration = []string{"timestamp,boardings"}, declareInterval(form.intervalMinutes)
				for minute := 0; minute < 60*file.hourCount; minute += form.intervalMinutes {
					count, seconds := file.drawCount(minute/60), float64(60*minute)+form.getErrorSeconds(file, len(file.lines))
					file.counts[minute/60] += count
					file.lines = append(file.lines, fmt.Sprintf("%.8f,%d", firstSerialDay+seconds/secondsPerDay, count))
				}
			})
		})
	}
}

func TestSerialMidnightIgnoresAnEndLabelBesideIt(t *testing.T) {
	const firstSerialDay = 46027
	generateFile := func(header string) *generatedFile {
		file := newGeneratedFile(hoursPerWeek, 1, 0, 200)
		generateHourlyRows(header, Declaration{}, func(start time.Time) string {
			return fmt.Sprint(firstSerialDay+start.Sub(testStartTime).Hours()/hoursPerDay, ",", start.Hour()+1)
		})(file)
		return file
	}
	testutil.RequireNoError(t, generateFile("timestamp,other").compareCounts(0))
	testutil.RequireNoError(t, generateFile("timestamp,hour_ending").compareCounts(0))
}
