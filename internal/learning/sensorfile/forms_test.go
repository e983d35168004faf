package sensorfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func requireRefusal(t *testing.T, declaration Declaration, file, expected string) {
	t.Helper()
	if _, _, err := Read(strings.NewReader(file), declaration); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("%.90q: error is %v, expected %q", file, err, expected)
	}
}

func TestHeaderNamesAnyZone(t *testing.T) {
	chicago := Declaration{TimeZone: "America/Chicago"}
	for header, shift := range map[string]time.Duration{
		"Date/Time (Europe/Berlin)": 7, "Timestamp (US/Pacific)": -2, "Timestamp (Etc/GMT+6)": -1, "Timestamp (EST5EDT)": 1, "Date/Time (CST/CDT)": 0,
		"Timestamp [America/Port-au-Prince]": 1, "Timestamp (America/Argentina/Buenos_Aires)": 2,
	} {
		file, expected := formatHourlyFile(header, "2026-05-11", 2*hoursPerDay, newShiftedFormat(shift*time.Hour, time.DateTime))
		checkRead(t, Declaration{TimeZone: chicago.TimeZone, IntervalLabel: labelStart}, file, expected, 0)
	}
	requireRefusal(t, chicago, "Time (America/New York),count\n2026-05-11 07:00,1\n", "unknown time zone")
	requireRefusal(t, chicago, "Time (EST/EDT),count\n2026-05-11 07:00,1\n", "several time zones")
}

func TestSerialDaysWithFewDecimalsKeepTheirHours(t *testing.T) {
	const firstSerialDay = 46027
	generate := func(interval, decimalCount int) func(*generatedFile) {
		return func(file *generatedFile) {
			file.lines, file.declaration = []string{"timestamp,boardings"}, declareInterval(interval)
			for minute := 0; minute < 60*file.hourCount; minute += interval {
				count := file.drawCount(minute / 60)
				file.counts[minute/60] += count
				file.lines = append(file.lines, fmt.Sprintf("%.*f,%d", decimalCount, firstSerialDay+float64(minute)/(60*hoursPerDay), count))
			}
		}
	}
	for _, form := range [][2]int{{60, 2}, {30, 2}, {15, 2}, {60, 3}, {5, 3}, {15, 5}} {
		checkGeneratedFiles(t, []float64{0}, 0, generate(form[0], form[1]))
	}
	for _, form := range [][2]int{{60, 1}, {10, 2}} {
		file := newGeneratedFile(200, 0, 0, 50)
		generate(form[0], form[1])(file)
		requireRefusal(t, file.declaration, strings.Join(file.lines, "\n"), "too few decimals")
	}
}

func TestLateEndLabelsStayWithTheirIntervals(t *testing.T) {
	for _, interval := range []int{60, 15} {
		for _, delayRange := range [][2]int{{20, 40}, {45, 50}, {100, 130}} {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines, file.declaration = []string{"interval_end,boardings"}, declareInterval(interval)
				for minute := 0; minute < 60*file.hourCount; minute += interval {
					count, delay := file.drawCount(minute/60), delayRange[0]+file.random.IntN(delayRange[1]-delayRange[0])
					file.counts[minute/60] += count
					file.lines = append(file.lines, fmt.Sprintf("%s,%d", testStartTime.Add(time.Duration(60*(minute+interval)+delay)*time.Second).Format(time.DateTime), count))
				}
			})
		}
	}
}

func TestRareRowsBeforeTheFullHourGiveGaps(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,boardings"}
		for hour := range file.hourCount {
			minute := 0
			if file.counts[hour] = file.drawCount(hour); hour%40 == 20 {
				minute, file.mayBeGap[hour-1], file.mayBeGap[hour] = -7, true, true
			}
			file.addLine(hour, minute, file.counts[hour])
		}
	})
}

// formatServiceFile returns two weeks with a row every step hours, from firstHour to lastHour of each day.
func formatServiceFile(firstHour, lastHour, step int, formatRow func(rowTime time.Time, count int) string) string {
	file := "timestamp,boardings\n"
	for hour := range 2 * hoursPerWeek {
		if hourOfDay := hour % hoursPerDay; hourOfDay >= firstHour && hourOfDay <= lastHour && (hourOfDay-firstHour)%step == 0 {
			file += formatRow(getTestTime(hour), 1+hour*37%101) + "\n"
		}
	}
	return file
}

func TestAmbiguousFormsAreRefusedWithAnyHoursOfService(t *testing.T) {
	newFormat := func(layout string) func(time.Time, int) string {
		return func(rowTime time.Time, count int) string { return fmt.Sprint(rowTime.Format(layout), ",", count) }
	}
	for _, service := range [][2]int{{0, 23}, {6, 19}, {7, 17}, {5, 22}} {
		requireRefusal(t, Declaration{}, formatServiceFile(service[0], service[1], 1, newFormat("2006-01-02 03:04")), "12-hour clock")
		for _, step := range []int{2, 3} {
			requireRefusal(t, Declaration{}, formatServiceFile(service[0], service[1], step, newFormat(time.DateTime)), fmt.Sprint("rows are ", step, " hours apart"))
		}
		requireRefusal(t, Declaration{}, formatServiceFile(service[0], service[1], 1, func(rowTime time.Time, count int) string {
			return strings.Replace(fmt.Sprintf("%s,%d.%03d", rowTime.Format(time.DateTime), count/50, 100+count), ",0.", ",", 1)
		}), "may mark decimals or thousands")
	}
}

func TestRepeatedHourIsSeparatedInEveryLayout(t *testing.T) {
	startTime := time.Date(2026, 10, 30, 0, 0, 0, 0, testutil.RequireValue(series.LoadLocation("America/Chicago")))
	const hourCount = 4 * hoursPerDay
	for name, formatLabel := range map[string]func(start time.Time, interval time.Duration) string{
		"interval_start": func(start time.Time, _ time.Duration) string { return start.Format(time.DateTime) },
		"interval_end":   func(start time.Time, interval time.Duration) string { return start.Add(interval).Format(time.DateTime) },
		"hour_ending": func(start time.Time, interval time.Duration) string {
			return testutil.RequireValue(time.Parse(time.DateTime, start.Format(time.DateTime))).Add(interval).Format(time.DateTime)
		},
	} {
		for variant := range 16 {
			interval, doorCount, hasRecordNumbers, isDescending := []time.Duration{time.Hour, 15 * time.Minute}[variant&1], 1+variant>>1&1, variant&4 != 0, variant&8 != 0
			expected := make([]float32, hourCount)
			var lines []string
			for index := range int(hourCount*time.Hour/interval) * doorCount {
				offset, count, record := time.Duration(index/doorCount)*interval, 1+index*37%101, 0
				if expected[offset/time.Hour] += float32(count); hasRecordNumbers {
					record = index
				}
				lines = append(lines, fmt.Sprint(formatLabel(startTime.Add(offset), interval), ",", record, ",", index%doorCount, ",", count))
			}
			if isDescending {
				slices.Reverse(lines)
			}
			declaration := declareInterval(int(interval.Minutes()))
			if declaration.TimeZone = "America/Chicago"; doorCount > 1 {
				declaration.KeyColumns, declaration.ExpectedKeys = []string{"door"}, []string{"0", "1"}
			}
			timeSeries, report, err := Read(strings.NewReader(name+",record,door,boardings\n"+strings.Join(lines, "\n")), declaration)
			if err != nil || !slices.Equal(timeSeries.Counts, expected) {
				t.Errorf("%s, variant %04b: error is %v, or the counts differ (%v)", name, variant, err, report)
			}
		}
	}
}

func TestLaterHeaderMayReorderTheColumns(t *testing.T) {
	const first = "timestamp,boardings,alightings,door\n2026-03-14 07:00,1,10,a\n2026-03-14 08:00,2,20,a\n"
	const expected = "2026-03-14 07:00,1 | 2026-03-14 08:00,2 | 2026-03-14 09:00,3"
	checkRead(t, Declaration{}, first+"timestamp,alightings,boardings,door\n2026-03-14 09:00,30,3,a\n", expected, 0)
	checkRead(t, Declaration{}, first+"\ufeffDoor;Alightings;Timestamp;Boardings\na;10;2026-03-14 07:00;1\na;30;2026-03-14 09:00;3\n", expected, 1)
	for _, header := range []string{"timestamp,alightings", "timestamp,occupancy,alightings,door", "Timestamp (UTC),boardings,alightings,door"} {
		requireRefusal(t, Declaration{}, first+header+"\n2026-03-14 09:00,30\n", "line 4: header has other columns")
	}
}

func TestCountersThatNoColumnSeparatesAreRefused(t *testing.T) {
	file := "timestamp,door,entries\n"
	for hour := range 100 {
		file += fmt.Sprintf("%[1]s:00,a,%[2]d\n%[1]s:10,b,%[3]d\n", formatTestTime(hour, 0), 7*hour, 5000+3*hour)
	}
	requireRefusal(t, Declaration{Aggregation: aggregationIncrease, IntervalLabel: labelStart}, file, "fedledger sensor init")
}

func TestDatesThatAreSortedAsTextKeepTheirLastDays(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		for hour := range file.hourCount {
			if rowTime := getTestTime(hour); !series.IsWeekend(rowTime.Unix()/secondsPerHour) && rowTime.Hour() >= 5 && file.hourCount > 2*hoursPerWeek {
				file.counts[hour] = file.drawCount(hour)
				file.lines = append(file.lines, fmt.Sprint(rowTime.Format("1/2/2006 15:04"), ",", file.counts[hour]))
			}
		}
		slices.Sort(file.lines)
		file.lines = append([]string{"timestamp,boardings"}, file.lines...)
	})
}

func TestUnixTimeIsAcceptedUpTo2099(t *testing.T) {
	for _, startDate := range []string{"2033-06-03", "2034-01-01", "2099-12-01"} {
		file, expected := formatHourlyFile("timestamp", startDate, hoursPerWeek, func(rowTime time.Time, _ int) string { return fmt.Sprint(rowTime.Unix()) })
		checkRead(t, Declaration{TimeZone: "UTC"}, file, expected, 0)
	}
	file, _ := formatHourlyFile("timestamp", "2026-05-11", hoursPerWeek, newShiftedFormat(0, "2006010215"))
	requireRefusal(t, Declaration{TimeZone: "UTC"}, file, "timestamp is not a date")
}
