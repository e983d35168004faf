package sensorfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func declareDoors(minutes, doorCount int) Declaration {
	return export{minutes: minutes, doorCount: doorCount}.buildDeclarationWithoutZone()
}

func (e export) buildDeclarationWithoutZone() Declaration {
	declaration := e.buildDeclaration()
	declaration.TimeZone = ""
	return declaration
}

func requireMissingKey(t *testing.T, err error, key string) {
	t.Helper()
	if missing, isMissing := errors.AsType[*MissingKeyError](err); !isMissing || missing.Key != key || !strings.Contains(err.Error(), key) {
		t.Errorf("error is %v, expected the missing key %s", err, key)
	}
}

// buildDayFile returns header and the rows on 2026-01-05, each of which starts with its time of day.
func buildDayFile(header string, rows ...string) string {
	return header + "\n2026-01-05 " + strings.Join(rows, "\n2026-01-05 ") + "\n"
}

func TestRefusalNamesTheKeyThatGivesTheCounts(t *testing.T) {
	const plain, doors = "timestamp,boardings", "timestamp,door,boardings"
	for _, testCase := range []struct {
		file, key       string
		known, declared Declaration
		expected        string
	}{
		{buildDayFile(plain, "07:00,1", "07:30,2"), "interval", Declaration{}, Declaration{Interval: "30m"}, "[3]"},
		{buildDayFile(plain, "07:00,1", "07:15,2", "07:30,4", "07:45,8"), "interval", Declaration{Interval: "30m"}, Declaration{Interval: "15m"}, "[15]"},
		{buildDayFile(plain, "07:01,1", "07:58,2", "08:59,4"), "interval", Declaration{}, Declaration{Interval: "1h"}, "[1 2 4]"},
		{buildDayFile("timestamp,count", "07:00,1", "07:20,2"), "aggregation", Declaration{}, Declaration{Aggregation: "mean"}, "[1.5]"},
		{buildDayFile(doors, "07:00,a,2", "07:00,b,2"), "key_columns", Declaration{}, Declaration{KeyColumns: []string{"Door"}, MissingRow: "zero"}, "[4]"},
		{buildDayFile(doors, "07:00,a,1", "07:00,Ｂ,2"), "expected_keys", Declaration{KeyColumns: []string{"door"}}, Declaration{ExpectedKeys: []string{"A", "b"}}, "[3]"},
		{buildDayFile(doors, "07:00,a,1", "07:00,b,2"), "expected_keys", Declaration{KeyColumns: []string{"door"}, ExpectedKeys: []string{"a"}}, Declaration{Exclude: []string{"door=b"}}, "[1]"},
		{buildDayFile(plain, "07:00,1", "07:00,2"), "repeated_row", Declaration{}, Declaration{RepeatedRow: "last"}, "[2]"},
		{buildDayFile(plain, "07:03,1", "07:03,1"), "repeated_row", trips, Declaration{RepeatedRow: "sum"}, "[2]"},
		{buildDayFile(doors, "07:03,a,1", "07:00,Both,1"), "exclude", trips, Declaration{Exclude: []string{"none"}}, "[2]"},
		{buildDayFile(plain, "07:00,5", "08:00,9"), "interval_label", Declaration{Aggregation: "increase"}, Declaration{IntervalLabel: "end"}, "[4]"},
		{"service_date,time,ons\n2026-01-05,00:00,2\n2026-01-05,23:00,1\n", "service_day_start", Declaration{}, Declaration{ServiceDayStart: "03:00"}, "[1 2]"},
		{"time,ons\n01/02/2026 23:00,1\n01/03/2026 00:00,2\n", "date_order", Declaration{}, Declaration{DateOrder: "mdy"}, "[1 2]"},
		{buildDayFile(plain, "07:00,950", "08:00,1.050"), "decimal_separator", Declaration{}, Declaration{DecimalSeparator: ","}, "[950 1050]"},
		{"time,ons\n2026-01-05T07:00Z,1\n", "time_zone", Declaration{}, Declaration{TimeZone: "UTC"}, "[1]"},
	} {
		_, _, err := Read(strings.NewReader(testCase.file), testCase.known)
		requireMissingKey(t, err, testCase.key)
		declaration, _ := testCase.known.Override(testCase.declared)
		if actual, _, err := Read(strings.NewReader(testCase.file), declaration); err != nil || fmt.Sprint(actual.Counts) != testCase.expected {
			t.Errorf("%q gives %v with error %v, expected %s", testCase.file, actual, err, testCase.expected)
		}
	}
}

func TestInvalidDeclarationNamesItsKey(t *testing.T) {
	for expected, declaration := range map[string]Declaration{
		`interval is "7m"`: {Interval: "7m"}, `interval is "0s"`: {Interval: "0s"}, `interval is "2h"`: {Interval: "2h"},
		`settle_delay is "-1h"`: {SettleDelay: "-1h"}, `service_day_start is "4"`: {ServiceDayStart: "4"}, `exclude has "All"`: {Exclude: []string{"All"}},
		"expected a full hour": {CounterReset: "03:30"}, "key_columns is empty": {ExpectedKeys: []string{"a"}}, "row_type is trip": {Interval: "5m", RowType: "trip"},
		`no column "gate"`: {KeyColumns: []string{"gate"}}, "running totals": {Aggregation: "increase", MissingRow: "zero"}, "counter_reset applies": {CounterReset: "03:00"},
	} {
		requireRefusal(t, declaration, buildDayFile("timestamp,door,boardings", "07:00,a,1"), expected)
	}
}

// A later line can refuse a file, but not give the earlier lines another reading.
func TestLinesThatContradictTheDateOrderNeverReverseIt(t *testing.T) {
	file := "time,ons\n12/01/2026 23:00,1\n13/01/2026 00:00,2\n01/14/2026 01:00,3\n"
	checkRead(t, Declaration{}, file, "2026-01-12 23:00,1 | 2026-01-13 00:00,2", 1)
	_, _, err := Read(strings.NewReader(file+"01/14/2026 02:00,4\n"), Declaration{})
	requireMissingKey(t, err, "date_order")
}

func TestChangeOfTheFormatIsRefusedWithinADay(t *testing.T) {
	file := newGeneratedFile(10*hoursPerWeek, 1, 0, 50)
	generateHourlyRows("timestamp", Declaration{}, func(start time.Time) string { return start.Format(time.DateTime) })(file)
	for hour := file.hourCount; hour < file.hourCount+12; hour++ {
		testutil.RequireNoError(t, file.compareCounts(0))
		file.addLine(hour, 0, 1)
		file.addLine(hour, 30, 2)
	}
	requireMissingKey(t, file.compareCounts(0), "interval")
}

// generateDoorRows writes the 15-minute rows of the doors for which hasRow is true.
func generateDoorRows(doors []string, hasRow func(file *generatedFile, hour, door int) bool) func(*generatedFile) {
	return func(file *generatedFile) {
		file.lines = []string{"timestamp,door,boardings"}
		file.declaration = Declaration{Interval: "15m", KeyColumns: []string{"door"}, ExpectedKeys: doors}
		for index := range 4 * file.hourCount * len(doors) {
			hour, minute, door := index/(4*len(doors)), index/len(doors)%4*15, index%len(doors)
			if count := file.drawCount(hour); hasRow(file, hour, door) {
				file.counts[hour] += count
				file.addLine(hour, minute, doors[door], count)
			}
		}
	}
}

func TestManyLostRowsOfManyDoorsGiveGaps(t *testing.T) {
	checkGeneratedFiles(t, []float64{0.01, 0.1}, 0, generateDoorRows(strings.Split("abcdefgh", ""), func(file *generatedFile, hour, _ int) bool {
		if isLost := file.drawDamage(); isLost {
			file.counts[hour], file.mayBeGap[hour] = file.counts[hour]+1, true
			return false
		}
		return true
	}))
}

func TestRouteThatStartsAtDifferentTimesOnTheOnlyWeekendGivesCompleteSums(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		generateDoorRows([]string{"1", "2"}, func(_ *generatedFile, hour, route int) bool {
			return route == 0 || hour%hoursPerDay >= 3+hour/hoursPerDay%7
		})(file)
		file.declaration.ExpectedKeys, file.declaration.MissingRow = nil, missingRowZero
	})
}

func TestSubtotalBesideANameThatLooksLikeASummaryLabelIsIgnored(t *testing.T) {
	file := buildDayFile("timestamp,fare,boardings", "07:00,Single,1", "07:00,All Day Passes,2", "07:00,All,3", "07:00,Total,3")
	declaration := Declaration{KeyColumns: []string{"fare"}, MissingRow: missingRowZero}
	requireRefusal(t, declaration, file, "--exclude")
	declaration.Exclude = []string{"fare=All"}
	checkRead(t, declaration, file, "2026-01-05 07:00,3", 0)
}

func TestOpenIntervalThatRecursWithoutAHeaderIsNoFurtherTrip(t *testing.T) {
	for _, repeatedRow := range []string{"", repeatedRowLast} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.lines, file.declaration = []string{"timestamp,boardings"}, Declaration{Interval: "15m", RepeatedRow: repeatedRow}
			for index := range 4 * file.hourCount {
				hour, count := index/4, file.drawCount(index/4)
				if file.counts[hour] += count; index%(4*hoursPerDay) == 50 {
					file.mayBeGap[hour] = repeatedRow == ""
					file.addLine(hour, index%4*15, count/2)
				}
				file.addLine(hour, index%4*15, count)
			}
		})
	}
}

func TestDelayedAndEarlyLabelsKeepTheirHours(t *testing.T) {
	for _, e := range []export{{minutes: 5, hasEndLabels: true, omitsZeros: true, doorCount: 1}, {minutes: 6, hasEndLabels: true, doorCount: 3}, {minutes: 15, doorCount: 4}} {
		e.hasJitter, e.start, e.hourCount = true, testStartTime, hoursPerWeek
		header, rows, counts := e.generateRows(newGeneratedFile(0, 1, 0, 0).random)
		actual, _, err := Read(strings.NewReader(joinRows(header, rows)), e.buildDeclarationWithoutZone())
		testutil.RequireNoError(t, err)
		// Hours without passengers at the ends of a file that omits zeros have no row.
		gapCount := testutil.RequireValue(e.compareSeries(actual, counts, map[int]bool{0: e.omitsZeros}))
		testutil.RequireEqual(t, fmt.Sprintf("gaps of %+v", e), gapCount, 0)
	}
}

func TestHourlyRowsOfAServiceDateNeedADeclarationOnlyIfTheyWrapOrPause(t *testing.T) {
	generateFile := func(dayStart time.Duration, isInService func(hour int) bool) *generatedFile {
		file := newGeneratedFile(hoursPerWeek, 1, 0, 50)
		generateHourlyRows("service_date,hour", Declaration{}, func(start time.Time) string {
			return fmt.Sprint(start.Add(-dayStart).Format("2006-01-02,"), start.Hour())
		})(file)
		for hour := file.hourCount - 1; hour >= 0; hour-- {
			if file.mayBeGap[hour] = !isInService(hour % hoursPerDay); file.mayBeGap[hour] {
				file.lines = slices.Delete(file.lines, hour+1, hour+2)
			}
		}
		return file
	}
	isAlways := func(int) bool { return true }
	testutil.RequireNoError(t, generateFile(0, isAlways).compareCounts(0))
	testutil.RequireNoError(t, generateFile(0, func(hour int) bool { return hour >= 4 }).compareCounts(0))
	wrapping, pausing := generateFile(4*time.Hour, isAlways), generateFile(4*time.Hour, func(hour int) bool { return hour != 3 })
	requireMissingKey(t, wrapping.compareCounts(0), "service_day_start")
	slices.Reverse(wrapping.lines[1:])
	requireMissingKey(t, wrapping.compareCounts(0), "service_day_start")
	slices.Sort(pausing.lines[1:])
	requireMissingKey(t, pausing.compareCounts(0), "service_day_start")
}

func TestSortedTimesOfAServiceDateBelongToTheNextDay(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		generateHourlyRows("service_date,time", Declaration{ServiceDayStart: "04:00"}, func(start time.Time) string {
			return start.Add(-4*time.Hour).Format("2006-01-02,") + start.Format("15:04")
		})(file)
		slices.Sort(file.lines[1:])
	})
}

// The declaration cannot detect a count that has lost digits in the last column of a line with an ending.
func TestLineThatIsTornInsideItsCountShowsOnlyBeforeAnotherColumn(t *testing.T) {
	checkRead(t, Declaration{}, buildDayFile("timestamp,boardings,status", "07:00,41,ok", "08:00,4", "09:00,17,ok", "10:00,2"),
		"2026-01-05 07:00,41 | 2026-01-05 08:00, | 2026-01-05 09:00,17", 2)
	checkFile(t, buildDayFile("timestamp,boardings,note", "07:00,41", "08:00,4,rain", "09:00,17"), "2026-01-05 07:00,41 | 2026-01-05 08:00,4 | 2026-01-05 09:00,17")
}

func TestOmittedZerosFillNoOutage(t *testing.T) {
	file := "timestamp,boardings\n" + formatTestTime(2, 0) + ",1\n" + formatTestTime(27, 0) + ",2\n" + formatTestTime(53, 0) + ",3\n"
	actual, report, err := Read(strings.NewReader(file), Declaration{MissingRow: missingRowZero})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "counts", fmt.Sprint(actual.Counts), "[1 "+strings.Repeat("0 ", 24)+"2 "+strings.Repeat("NaN ", 25)+"3]")
	testutil.RequireEqual(t, "reason", report.DescribeGap(actual.StartHour+30), "hour has no row")
}

func TestTotalsAreNoCounts(t *testing.T) {
	for _, firstHour := range []int{0, 5} {
		for _, format := range []string{"%s,Total,%d", "%s,,%d", "%s 23:59,Grand Total,%d", "%s Total,,%d"} {
			for _, isTotalFirst := range []bool{false, true} {
				checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
					file.lines = []string{"timestamp,route,boardings"}
					for day := range file.hourCount / hoursPerDay {
						total, index := 0, len(file.lines)
						for hour := day*hoursPerDay + firstHour; hour < (day+1)*hoursPerDay; hour++ {
							file.counts[hour] = file.drawCount(hour)
							total += file.counts[hour]
							file.addLine(hour, 0, 12, file.counts[hour])
						}
						if !isTotalFirst {
							index = len(file.lines)
						}
						file.lines = slices.Insert(file.lines, index, fmt.Sprintf(format, getTestTime(day*hoursPerDay).Format(time.DateOnly), total))
					}
				})
			}
		}
	}
	checkFile(t, buildDayFile("timestamp,direction,boardings", "07:00,Total,1", "08:00,Total,2"), "2026-01-05 07:00,1 | 2026-01-05 08:00,2")
	checkGeneratedFiles(t, []float64{0}, 0, generateHourlyRows("timestamp", Declaration{}, func(start time.Time) string {
		return strings.TrimSuffix(start.Format(time.DateTime), " 00:00:00")
	}))
}

func TestRepeatBeyondTheWindowIsNeverAdded(t *testing.T) {
	file := appendMinuteRows([]byte("timestamp,boardings\n"), testStartTime, 60*(2*recordWindowRows/60+2))
	actual, _, err := Read(strings.NewReader(string(appendMinuteRows(file, getTestTime(1), 1))), declareInterval(1))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "gaps", len(actual.Counts)-actual.CountReadings(), 1)
}

func TestDamagedLineAmongTripsOfSeveralStopsGivesEachAGap(t *testing.T) {
	path := newTestFollower(t, buildDayFile("timestamp,stop_id,boardings",
		"06:10,A,1", "06:20,B,2", "07:10,A,3", "07:20,B,4", "07:", "07:40,B,5", "07:50,A,6", "08:10,A,7", "08:20,B,8"), trips).Path
	stops := testutil.RequireValue(ReadStops(path, trips))
	testutil.RequireEqual(t, "counts", fmt.Sprint(stops[0].Series.Counts, stops[1].Series.Counts), "[1 NaN 7] [2 NaN 8]")
}

func TestTripThatIsTornBeforeItsStopGivesAGap(t *testing.T) {
	checkRead(t, Declaration{RowType: rowTypeTrip, Stop: "A"},
		buildDayFile("timestamp,boardings,stop_id", "06:10,1,A", "07:10,2,A", "07:20,3", "07:30,4,A", "07:40,5,B", "08:10,6,A"),
		"2026-01-05 06:00,1 | 2026-01-05 07:00, | 2026-01-05 08:00,6", 3)
}
