package sensor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// generatedFile is a file whose counts are known.
type generatedFile struct {
	random    *rand.Rand
	hourCount int
	// damageRate is the probability of the damage that the generator tests.
	damageRate float64
	// meanCount is the mean of drawCount at noon.
	meanCount float64
	options   Options
	lines     []string
	// counts holds the count of each hour from testStartTime.
	counts map[int]int
	// mayBeGap holds the hours that damage may affect.
	mayBeGap map[int]bool
}

func newGeneratedFile(hourCount int, seed uint64, damageRate, meanCount float64) *generatedFile {
	random := rand.New(rand.NewPCG(uint64(hourCount), seed))
	return &generatedFile{random: random, hourCount: hourCount, damageRate: damageRate, meanCount: meanCount, counts: map[int]int{}, mayBeGap: map[int]bool{}}
}

func (f *generatedFile) drawCount(hour int) int {
	return int(f.meanCount * (0.1 + math.Sin(math.Pi*float64(hour%HoursPerDay)/HoursPerDay)) * 2 * f.random.Float64())
}

func (f *generatedFile) drawDamage() bool { return f.random.Float64() < f.damageRate }

func formatTestTime(hour, minute int) string {
	return testStartTime.Add(time.Duration(60*hour+minute) * time.Minute).Format("2006-01-02 15:04")
}

func (f *generatedFile) addLine(hour, minute int, fields ...any) {
	line := formatTestTime(hour, minute)
	for _, field := range fields {
		line += fmt.Sprint(",", field)
	}
	f.lines = append(f.lines, line)
}

// checkGeneratedFiles reads files of many lengths, damage rates and volumes. No count may be wrong, and
// beside the hours in mayBeGap at most maxGapFraction may be missing.
func checkGeneratedFiles(t *testing.T, damageRates []float64, maxGapFraction float64, generate func(*generatedFile)) {
	t.Helper()
	for _, hourCount := range []int{50, 170, 190, 504, 1700} {
		for rateIndex, damageRate := range damageRates {
			for _, meanCount := range []float64{8, 200} {
				file := newGeneratedFile(hourCount, uint64(rateIndex), damageRate, meanCount)
				generate(file)
				if err := file.compareCounts(maxGapFraction); err != nil {
					t.Errorf("%d hours, damage rate %v, mean count %v: %v", hourCount, damageRate, meanCount, err)
				}
			}
		}
	}
}

func (f *generatedFile) compareCounts(maxGapFraction float64) error {
	series, report, err := Read(strings.NewReader(strings.Join(f.lines, "\n")), f.options)
	if err != nil {
		return err
	}
	isRead, gapCount := map[int]bool{}, 0
	for index, count := range series.Counts {
		hour := int(series.GetLocalHour(index) - testStartTime.Unix()/secondsPerHour)
		if expected, hasCount := f.counts[hour]; !IsGap(count) && (!hasCount || count != float32(expected)) {
			return fmt.Errorf("hour %d has the count %v, expected %d (%s)", hour, count, expected, report)
		}
		isRead[hour] = !IsGap(count)
	}
	for hour := range f.counts {
		if !isRead[hour] && !f.mayBeGap[hour] {
			gapCount++
		}
	}
	if float64(gapCount) > maxGapFraction*float64(len(f.counts)) {
		return fmt.Errorf("%d of %d undamaged hours are gaps (%s)", gapCount, len(f.counts), report)
	}
	return nil
}

func TestRunningTotalWithAnyResetsGivesNoWrongCount(t *testing.T) {
	isNever := func(*generatedFile, int) bool { return false }
	isAlways := func(int) bool { return true }
	isDaytime := func(hour int) bool { return hour%HoursPerDay >= 7 && hour%HoursPerDay <= 18 }
	for name, testCase := range map[string]struct {
		isInService func(hour int) bool
		// A restart loses half of the passengers of its hour.
		isReset, isRestart func(file *generatedFile, hour int) bool
	}{
		"one restart":     {isAlways, isNever, func(_ *generatedFile, hour int) bool { return hour == 38 }},
		"random restarts": {isAlways, isNever, func(file *generatedFile, _ int) bool { return file.random.Float64() < file.damageRate/10 }},
		"weekly reset":    {isDaytime, func(_ *generatedFile, hour int) bool { return hour%HoursPerWeek == 7 }, isNever},
		"omitted resets":  {isAlways, func(file *generatedFile, hour int) bool { return hour%HoursPerDay == 0 && !file.drawDamage() }, isNever},
		"nightly reset":   {isDaytime, func(file *generatedFile, hour int) bool { return hour%HoursPerDay == 7 && !file.drawDamage() }, isNever},
		"reset that ends": {isAlways, func(file *generatedFile, hour int) bool { return hour%HoursPerDay == 3 && 2*hour < file.hourCount }, isNever},
		"reset that moves": {isAlways, func(file *generatedFile, hour int) bool {
			return hour%HoursPerDay == 3+2*hour/file.hourCount
		}, isNever},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0, 0.05, 0.3}, 0.1, func(file *generatedFile) {
				file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, []string{"timestamp,entries"}
				total := 100_000
				for hour := range file.hourCount {
					if !testCase.isInService(hour) {
						continue
					}
					count := file.drawCount(hour)
					if file.counts[hour], file.mayBeGap[hour] = count, !testCase.isInService(hour-1); testCase.isReset(file, hour) {
						total = 0
					} else if testCase.isRestart(file, hour) && total > 10*int(file.meanCount) {
						total, file.mayBeGap[hour] = -count/2, true
					}
					total += count
					file.addLine(hour, 0, total)
				}
			})
		})
	}
}

func TestWrongReadingsOfARunningTotalBecomeGaps(t *testing.T) {
	for _, wrongTotals := range [][]int{{0}, {0, 0, 0}, {900_000}} {
		checkGeneratedFiles(t, []float64{0}, 0.12, func(file *generatedFile) {
			file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, []string{"timestamp,entries"}
			total := 5000
			for hour := range file.hourCount {
				file.counts[hour] = file.drawCount(hour)
				if total += file.counts[hour]; hour >= 30 && hour < 30+len(wrongTotals) {
					file.addLine(hour, 0, wrongTotals[hour-30])
				} else {
					file.addLine(hour, 0, total)
				}
			}
		})
	}
}

func TestRunningTotalsOfAllStopsAddUp(t *testing.T) {
	checkGeneratedFiles(t, []float64{0, 0.1}, 0.02, func(file *generatedFile) {
		file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart, Stop: allStops}, []string{"timestamp,stop_id,entries"}
		totals := []int{0, 500_000}
		for hour := range file.hourCount {
			for stop := range totals {
				count := file.drawCount(hour)
				if totals[stop], file.counts[hour] = totals[stop]+count, file.counts[hour]+count; hour > 0 && file.drawDamage() {
					file.mayBeGap[hour], file.mayBeGap[hour+1] = true, true
				} else {
					file.lines = append(file.lines, fmt.Sprintf("%s:%d0,%d,%d", formatTestTime(hour, 0), stop, stop, totals[stop]))
				}
			}
		}
	})
}

func TestOverlappingExportsCountOnceWithTheirCorrections(t *testing.T) {
	for _, tripCount := range []int{1, 3} {
		checkGeneratedFiles(t, []float64{0, 0.01, 0.05, 0.15}, 0, func(file *generatedFile) {
			file.lines = []string{"timestamp,boardings"}
			trips := map[int][]int{}
			for endHour := HoursPerDay; endHour < file.hourCount+HoursPerDay; endHour += HoursPerDay {
				for hour := max(0, endHour-2*HoursPerDay); hour < min(endHour, file.hourCount); hour++ {
					for len(trips[hour]) < tripCount {
						trips[hour] = append(trips[hour], file.drawCount(hour))
					}
					if hour < endHour-HoursPerDay && file.drawDamage() {
						trips[hour][0]++
						file.mayBeGap[hour] = tripCount > 1
					}
					file.counts[hour] = 0
					for _, count := range trips[hour] {
						file.counts[hour] += count
						file.addLine(hour, 0, count)
					}
				}
			}
		})
	}
}

func TestTripsAddUpInAnyRowOrder(t *testing.T) {
	for _, order := range []string{"time", "route", "random"} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			for route := range 3 {
				for hour := range file.hourCount {
					count := file.drawCount(hour) + route
					file.counts[hour] += count
					file.addLine(hour, 0, count)
				}
			}
			switch order {
			case "time":
				slices.Sort(file.lines)
			case "random":
				file.random.Shuffle(len(file.lines), func(i, j int) { file.lines[i], file.lines[j] = file.lines[j], file.lines[i] })
			}
			file.lines = append([]string{"timestamp,boardings"}, file.lines...)
		})
	}
}

func TestRepeatsThatMayBeCopiesOrTripsAreRefused(t *testing.T) {
	export := func(getCount func(hour int) int) string {
		return formatTrips(200, func(hour int) []int { return []int{getCount(hour)} })
	}
	file := export(func(hour int) int { return 5 + hour%7 }) + export(func(hour int) int { return 5 + hour%7 + hour%2 })
	if _, _, err := Read(strings.NewReader(file), Options{}); !strings.Contains(fmt.Sprint(err), "copies, corrections or other trips") {
		t.Errorf("error is %v, expected the ambiguous repeats", err)
	}
}

func TestSumThatLacksAnIntervalIsAGapAtAnyDamageRate(t *testing.T) {
	for _, interval := range []int{5, 15, 30} {
		for _, firstMinute := range []int{0, 1} {
			checkGeneratedFiles(t, []float64{0, 0.02, 0.1, 0.3}, 0, func(file *generatedFile) {
				file.lines = []string{"timestamp,boardings"}
				for hour := range file.hourCount {
					for minute := firstMinute; minute < 60; minute += interval {
						count := 1 + file.drawCount(hour)
						if file.meanCount < 10 {
							count--
						}
						if file.counts[hour] += count; file.drawDamage() {
							file.mayBeGap[hour] = true
						} else {
							file.addLine(hour, minute, count)
						}
					}
				}
			})
		}
	}
}

func TestSumsOfIrregularRowsAreComplete(t *testing.T) {
	for name, listRows := range map[string]func(file *generatedFile, hour int) map[int]int{
		"omitted zeros": func(file *generatedFile, _ int) map[int]int {
			counts := map[int]int{}
			for range file.random.IntN(9) {
				counts[15*file.random.IntN(4)]++
			}
			return counts
		},
		"random minutes": func(file *generatedFile, hour int) map[int]int {
			counts := map[int]int{}
			for range 1 + file.random.IntN(30) {
				counts[file.random.IntN(60)] = file.drawCount(hour)
			}
			return counts
		},
		"timetable": func(file *generatedFile, hour int) map[int]int {
			return map[int]int{10: file.drawCount(hour), 30: file.drawCount(hour)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				for hour := range file.hourCount {
					for minute, count := range listRows(file, hour) {
						file.counts[hour] += count
						file.addLine(hour, minute, count)
					}
				}
				slices.Sort(file.lines)
				file.lines = append([]string{"timestamp,boardings"}, file.lines...)
			})
		})
	}
}

func TestSumThatLacksADoorIsAGap(t *testing.T) {
	for name, damageLine := range map[string]func(line string) string{
		"gap marker":           func(line string) string { return line[:strings.LastIndex(line, ",")] + ",NA" },
		"empty count":          func(line string) string { return line[:strings.LastIndex(line, ",")+1] },
		"torn after the time":  func(line string) string { return line[:strings.Index(line, ",")+2] },
		"torn inside the time": func(line string) string { return line[:7] },
		"NUL bytes":            func(line string) string { return "\x00" + line },
	} {
		for _, isSortedByDoor := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				checkGeneratedFiles(t, []float64{0.01, 0.05}, 0.005, func(file *generatedFile) {
					file.lines = []string{"timestamp,door,boardings"}
					for index := range 2 * file.hourCount {
						hour, door := index/2, index%2
						if isSortedByDoor {
							hour, door = index%file.hourCount, index/file.hourCount
						}
						count := file.drawCount(hour)
						file.counts[hour] += count
						if file.addLine(hour, 0, []string{"front", "rear"}[door], count); file.drawDamage() {
							file.lines[index+1], file.mayBeGap[hour] = damageLine(file.lines[index+1]), true
						}
					}
				})
			})
		}
	}
}

func TestTotalsAreNoCounts(t *testing.T) {
	for _, aggregation := range []string{AggregationSum, AggregationMean} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.options.Aggregation, file.lines = aggregation, []string{"timestamp,route,boardings"}
			for hour := range file.hourCount {
				if hour%HoursPerDay >= 5 {
					file.counts[hour] = file.drawCount(hour)
					file.addLine(hour, 0, 12, file.counts[hour])
				}
				if hour%HoursPerDay >= 5 && aggregation == AggregationMean {
					file.addLine(hour, 0, "Total", 999)
				} else if hour%HoursPerDay == 23 {
					file.lines = append(file.lines, formatTestTime(hour, 0)[:len(time.DateOnly)]+",Total,9999")
				}
			}
		})
	}
}
