package sensor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// addServiceDays writes days that start at startHour, with times from 00:00 after midnight. isServed selects the hours of the day.
func (f *generatedFile) addServiceDays(header string, startHour, stepMinutes int, isServed func(hourOfDay int) bool) {
	for hour := startHour; hour < f.hourCount; hour++ {
		for minute := 0; minute < 60 && isServed(hour%HoursPerDay); minute += stepMinutes {
			rowTime, count := testStartTime.Add(time.Duration(60*hour+minute)*time.Minute), f.drawCount(hour)
			if f.counts[hour] += count; f.drawDamage() {
				f.mayBeGap[hour] = true
				continue
			}
			f.lines = append(f.lines, fmt.Sprintf("%s,%s,%d", rowTime.Add(-time.Duration(startHour)*time.Hour).Format(time.DateOnly), rowTime.Format("15:04"), count))
		}
	}
	f.lines = slices.Insert(f.lines, 0, header)
}

var servedHours = map[string]func(int) bool{
	"all day":         func(int) bool { return true },
	"from 5 to 2":     func(hour int) bool { return hour >= 5 || hour < 2 },
	"from 4 to 23:59": func(hour int) bool { return hour >= 4 },
}

func TestTimesThatWrapWithinAServiceDateBelongToTheNextDay(t *testing.T) {
	for name, isServed := range servedHours {
		for _, startHour := range []int{3, 4} {
			for _, stepMinutes := range []int{15, 60} {
				t.Run(fmt.Sprint(name, ", start ", startHour, ", step ", stepMinutes), func(t *testing.T) {
					checkGeneratedFiles(t, []float64{0, 0.01}, 0, func(file *generatedFile) {
						file.addServiceDays("service_date,time,boardings", startHour, stepMinutes, isServed)
					})
				})
			}
		}
	}
}

func TestCalendarDatesInAServiceDateColumnAreReadAsWritten(t *testing.T) {
	for orderName, reorderRows := range map[string]func(*generatedFile, []string) []string{
		"ascending":    func(_ *generatedFile, rows []string) []string { return rows },
		"newest first": func(_ *generatedFile, rows []string) []string { slices.Reverse(rows); return rows },
		"shuffled": func(file *generatedFile, rows []string) []string {
			file.random.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
			return rows
		},
		"first trips last": func(_ *generatedFile, rows []string) []string {
			return sortRowsOfEachDate(rows, func(hour string) bool { return hour == "04" })
		},
		"two directions": func(_ *generatedFile, rows []string) []string {
			return sortRowsOfEachDate(rows, func(hour string) bool { return hour < "05" || hour == "12" })
		},
		"first day exported twice": func(_ *generatedFile, rows []string) []string {
			dayLength := slices.IndexFunc(rows, func(row string) bool { return row[:len(time.DateOnly)] != rows[0][:len(time.DateOnly)] })
			return slices.Concat(rows[dayLength/2:dayLength], rows)
		},
	} {
		for name, isServed := range servedHours {
			t.Run(orderName+", "+name, func(t *testing.T) {
				checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
					file.addServiceDays("service_date,interval_start,boardings", 0, 60, isServed)
					file.lines = append(file.lines[:1:1], reorderRows(file, file.lines[1:])...)
				})
			})
		}
	}
}

// sortRowsOfEachDate moves the rows whose hour isLast behind the others of their date.
func sortRowsOfEachDate(rows []string, isLast func(hour string) bool) []string {
	getKey := func(row string) string {
		return fmt.Sprint(row[:len(time.DateOnly)], isLast(row[len(time.DateOnly)+1:][:2]))
	}
	slices.SortStableFunc(rows, func(a, b string) int { return strings.Compare(getKey(a), getKey(b)) })
	return rows
}

func TestTripsFromThreeToFiveBelongToTheNextDayOnlyIfTheyEndTheirServiceDate(t *testing.T) {
	for name, example := range map[string]struct {
		// Each direction runs from its first hour to lastHour, and then once more at finalHour unless that is zero.
		firstHours          []int
		lastHour, finalHour int
	}{
		"second direction after midnight": {[]int{5, 4}, 24, 0},
		"second direction after 02:00":    {[]int{5, 4}, 26, 0},
		"both directions after 03:00":     {[]int{5, 5}, 27, 0},
		"last trip after a pause":         {[]int{5}, 24, 27},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines = []string{"service_date,direction_id,departure_time,boardings"}
				for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
					for direction, firstHour := range example.firstHours {
						for hour := firstHour; hour <= max(example.lastHour, example.finalHour); hour++ {
							if hour <= example.lastHour || hour == example.finalHour {
								count := file.drawCount(hour)
								file.counts[dayStart+hour] += count
								file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:%d,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], direction, hour%HoursPerDay, 20+10*direction, count))
							}
						}
					}
				}
			})
		})
	}
}

func TestLastTripsOfSomeNightsBesideEarlyTripsOfASecondDirectionKeepTheirDays(t *testing.T) {
	file := newGeneratedFile(4*HoursPerWeek, 1, 0, 200)
	file.lines = []string{"service_date,direction_id,departure_time,boardings"}
	for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
		for direction, hours := range [][2]int{{5, 24}, {4, 24 + map[bool]int{true: 3}[dayStart%HoursPerWeek == 0]}} {
			for hour := hours[0]; hour <= hours[1]; hour++ {
				count := 1 + file.drawCount(hour)
				file.counts[dayStart+hour] += count
				file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:%d,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], direction, hour%HoursPerDay, 20+10*direction, count))
			}
		}
	}
	_, _, err := Read(strings.NewReader(strings.Join(file.lines, "\n")), file.options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestFirstAndLastTripsInOneHourGiveNoWrongCount(t *testing.T) {
	// The second direction starts at 04:40 each day, and ends at 04:20 once a week. The last date of the file has such a night.
	file := newGeneratedFile(2*HoursPerWeek+HoursPerDay, 1, 0, 200)
	file.lines = []string{"service_date,direction_id,departure_time,boardings"}
	for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
		hasLateEnd := dayStart%HoursPerWeek == 0
		file.mayBeGap[dayStart+4] = hasLateEnd || dayStart%HoursPerWeek == HoursPerDay
		file.mayBeGap[dayStart+HoursPerDay+4] = hasLateEnd
		for direction, minutes := range [][2]int{{5*60 + 20, 24*60 + 20}, {4*60 + 40, 24*60 + 40 + map[bool]int{true: 4*60 - 20}[hasLateEnd]}} {
			for minute := minutes[0]; minute <= minutes[1]; minute += 20 {
				count := 1 + file.drawCount(minute/60)
				file.counts[dayStart+minute/60] += count
				file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:%02d,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], direction, minute/60%HoursPerDay, minute%60, count))
			}
		}
	}
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestVaryingColumnDoesNotHideTheStartOfTheNextDirection(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.lines = []string{"service_date,direction_id,departure_time,boardings,vehicle"}
		for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
			for direction := range 2 {
				for minute := 5 * 60; minute < (5+HoursPerDay)*60; minute += 20 {
					count := file.drawCount(minute / 60)
					file.counts[dayStart+minute/60] += count
					file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:%02d,%d,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], direction, minute/60%HoursPerDay, minute%60, count, file.random.IntN(9)))
				}
			}
		}
	})
}

func TestServiceDayOfSeveralDoorsEndsWhereTheNextDoorStarts(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.lines = []string{"service_date,door,time,boardings"}
		for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
			for door := range 3 {
				for hour := 5; hour < 5+HoursPerDay; hour++ {
					count := file.drawCount(hour)
					file.counts[dayStart+hour] += count
					file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:00,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], door, hour%HoursPerDay, count))
				}
			}
		}
	})
}
