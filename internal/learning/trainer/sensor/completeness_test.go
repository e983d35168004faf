package sensor

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// loggerLayout describes a file with a row for each interval and door.
type loggerLayout struct {
	column      string
	doorCount   int
	omitsZeros  bool
	getInterval func(hour int) int
	// getDelaySeconds, getMean and isLost may be nil.
	getDelaySeconds func(door int) int
	getMean         func(hour int) float64
	isLost          func(hour, minute, door int) bool
}

func getConstant(value int) func(int) int { return func(int) int { return value } }

func (f *generatedFile) addLoggerRows(layout loggerLayout) {
	f.lines = []string{layout.column + ",door,boardings"}
	for hour := range f.hourCount {
		interval := layout.getInterval(hour)
		mean := f.meanCount * (0.1 + math.Sin(math.Pi*float64(hour%HoursPerDay)/HoursPerDay)) * float64(interval) / 60
		if layout.getMean != nil {
			mean = layout.getMean(hour)
		}
		for row := range 60 / interval * layout.doorCount {
			minute, door, count := row/layout.doorCount*interval, row%layout.doorCount, f.drawPoisson(mean)
			written := testStartTime.Add(time.Duration(60*hour+minute) * time.Minute)
			if layout.column == "interval_end" {
				written = written.Add(time.Duration(interval) * time.Minute)
			}
			if layout.getDelaySeconds != nil {
				written = written.Add(time.Duration(layout.getDelaySeconds(door)) * time.Second)
			}
			if f.counts[hour] += count; layout.isLost != nil && layout.isLost(hour, minute, door) {
				f.mayBeGap[hour] = true
			} else if count > 0 || !layout.omitsZeros {
				f.lines = append(f.lines, fmt.Sprintf("%s,door-%d,%d", written.Format(time.DateTime), door, count))
			}
		}
		if layout.omitsZeros && f.counts[hour] == 0 {
			delete(f.counts, hour)
		}
	}
}

func TestVaryingDelaysOfEndLabelsKeepTheHours(t *testing.T) {
	for _, interval := range []int{5, 6, 10, 12, 15, 20, 30, 60} {
		for _, doorCount := range []int{1, 3} {
			for _, isVarying := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d minutes, %d doors, varying %t", interval, doorCount, isVarying), func(t *testing.T) {
					checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
						file.hourCount = min(file.hourCount, 100)
						file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: doorCount, getInterval: getConstant(interval), getDelaySeconds: func(door int) int {
							return map[bool]int{false: 60 + 60*door, true: file.random.IntN(maxLongEndDelaySeconds)}[isVarying]
						}})
					})
				})
			}
		}
	}
}

func TestExactEndLabelsOfShortIntervalsWithSeveralDoorsKeepTheHours(t *testing.T) {
	for _, interval := range []int{2, 3, 4} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.hourCount = min(file.hourCount, 200)
			file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 2, getInterval: getConstant(interval)})
		})
	}
}

func TestSumOfLateRowsThatLacksAnIntervalIsAGap(t *testing.T) {
	for _, interval := range []int{10, 12, 15, 20, 30} {
		for _, column := range []string{"interval_start", "interval_end"} {
			checkGeneratedFiles(t, []float64{0.05, 0.2}, 0, func(file *generatedFile) {
				file.addLoggerRows(loggerLayout{column: column, doorCount: 1, getInterval: getConstant(interval), getMean: func(int) float64 { return file.meanCount / 4 },
					getDelaySeconds: func(int) int { return file.random.IntN(240) }, isLost: func(int, int, int) bool { return file.drawDamage() }})
			})
		}
	}
}

func TestSumThatLacksTheRowsOfADoorIsAGap(t *testing.T) {
	for _, interval := range []int{15, 60} {
		for name, isLost := range map[string]func(file *generatedFile, hour int) bool{
			"for a day": func(file *generatedFile, hour int) bool { return hour/HoursPerDay == file.hourCount/HoursPerDay/2 },
			"for two weeks": func(file *generatedFile, hour int) bool {
				return file.hourCount > 1000 && hour >= 400 && hour < 400+2*HoursPerWeek
			},
			"at the end": func(file *generatedFile, hour int) bool { return hour >= file.hourCount-30 },
			"at random":  func(file *generatedFile, _ int) bool { return file.random.Float64() < 0.03 },
		} {
			for _, minHourCount := range []int{HoursPerWeek, 2 * HoursPerWeek} {
				t.Run(fmt.Sprint(interval, " minutes ", name, " from ", minHourCount, " hours"), func(t *testing.T) {
					checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
						file.hourCount = max(file.hourCount, minHourCount)
						file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(interval),
							isLost: func(hour, _, door int) bool { return door == 0 && isLost(file, hour) }})
					})
				})
			}
		}
	}
}

func TestRoutesThatDoNotAlwaysRunGiveCompleteSums(t *testing.T) {
	for name, isRunning := range map[string]func(file *generatedFile, hour, route int) bool{
		"not at night":    func(_ *generatedFile, hour, route int) bool { return route > 0 || hour%HoursPerDay > 5 },
		"not on weekends": func(_ *generatedFile, hour, route int) bool { return route > 0 || hour%HoursPerWeek < 5*HoursPerDay },
		"until it ends":   func(file *generatedFile, hour, route int) bool { return route > 0 || 2*hour < file.hourCount },
		"until lately": func(file *generatedFile, hour, route int) bool {
			return route > 0 || hour < file.hourCount-5*HoursPerDay
		},
		"from the first week": func(_ *generatedFile, hour, route int) bool { return route > 0 || hour >= 6*HoursPerDay },
		"on two days":         func(_ *generatedFile, hour, route int) bool { return route > 0 || hour/HoursPerDay/2 == 4 },
		"any one of three":    func(file *generatedFile, _, route int) bool { return route == 0 || file.random.IntN(2) == 0 },
	} {
		for _, minHourCount := range []int{9 * HoursPerDay, 4 * HoursPerWeek} {
			t.Run(fmt.Sprint(name, " from ", minHourCount, " hours"), func(t *testing.T) {
				checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
					file.hourCount, file.lines = max(file.hourCount, minHourCount), []string{"timestamp,route,boardings"}
					for row := range 3 * file.hourCount {
						if hour, route := row/3, row%3; isRunning(file, hour, route) {
							count := file.drawCount(hour)
							file.counts[hour] += count
							file.addLine(hour, 0, route, count)
						}
					}
				})
			})
		}
	}
}

func TestHoursBesideAChangeOfTheIntervalAreComplete(t *testing.T) {
	for _, intervals := range [][2]int{{15, 60}, {60, 15}, {5, 15}, {30, 10}} {
		for _, laterHourCount := range []int{13, 48, 100} {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.hourCount = max(file.hourCount, HoursPerWeek)
				file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 1, getInterval: func(hour int) int { return intervals[min(1, hour/(file.hourCount-laterHourCount))] }})
			})
		}
	}
}

func TestDayThatLacksEverySecondRowIsNoChangeOfTheInterval(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.hourCount = max(file.hourCount, HoursPerWeek)
		file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 1, getInterval: getConstant(15),
			isLost: func(hour, minute, _ int) bool { return hour/HoursPerDay == 3 && minute%30 != 0 }})
	})
}

func TestOmittedZerosOfAnyDoorsAndProfileAreEmptyIntervals(t *testing.T) {
	for _, interval := range []int{5, 10, 15, 60} {
		for doorCount := 1; doorCount <= 3; doorCount++ {
			for _, mean := range []float64{0.5, 1.5, 3, 4} {
				for _, isFlat := range []bool{false, true} {
					file := newGeneratedFile(3*HoursPerWeek, 1, 0, mean*60/float64(interval))
					layout := loggerLayout{column: "timestamp", doorCount: doorCount, omitsZeros: true, getInterval: getConstant(interval)}
					if isFlat {
						layout.getMean = func(int) float64 { return mean }
					}
					file.addLoggerRows(layout)
					if err := file.compareCounts(0.03); err != nil {
						t.Errorf("%d minutes, %d doors, mean %v, flat %t: %v", interval, doorCount, mean, isFlat, err)
					}
				}
			}
		}
	}
}

func TestRowsOfSinglePassengersInOneMinuteAreNoCopies(t *testing.T) {
	for _, aggregation := range []string{"", AggregationSum} {
		for _, hasPair := range []bool{false, true} {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.options.Aggregation, file.lines = aggregation, []string{"timestamp,boardings"}
				for index := range 3 * file.hourCount {
					if hasPair && index == 100 {
						file.counts[index/3] += 2
						file.addLine(0, 20*index+8, 2)
					}
					for passenger := range file.drawPoisson(0.4) {
						file.counts[index/3]++
						file.mayBeGap[index/3] = file.mayBeGap[index/3] || passenger > 0 && aggregation == ""
						file.addLine(0, 20*index+7, 1)
					}
				}
			})
		}
	}
}

func TestRetriedOrShuffledRowsOfARepeatedHourGiveNoWrongCount(t *testing.T) {
	for _, interval := range []time.Duration{time.Hour, 15 * time.Minute} {
		for _, aggregation := range []string{AggregationSum, AggregationMean} {
			stop, rowsPerHour := newSimulatedSensor(1, interval, 0), int(time.Hour/interval)
			stop.advanceHours(15 * HoursPerDay)
			lines := strings.SplitAfter(string(stop.formatFile(time.DateTime, 0)), "\n")
			readLines := func(lines []string) *Series {
				series, _, err := Read(strings.NewReader(strings.Join(lines, "")), Options{TimeZone: "America/Chicago", Aggregation: aggregation})
				testutil.RequireNoError(t, err)
				return series
			}
			shuffled := slices.Clone(lines)
			stop.random.Shuffle(len(lines)-1, func(i, j int) { shuffled[i+1], shuffled[j+1] = shuffled[j+1], shuffled[i+1] })
			expected, files := readLines(lines), [][]string{shuffled}
			for line := 336 * rowsPerHour; line < 341*rowsPerHour; line++ {
				files = append(files, slices.Concat(lines[:line+1], lines[line:]))
			}
			for fileIndex, file := range files {
				actual := readLines(file)
				for index, count := range actual.Counts {
					if !IsGap(count) && count != expected.Counts[index] || actual.CountReadings() < len(expected.Counts)-2 {
						t.Fatalf("interval %v, %s, file %d: count at %v is %v, expected %v", interval, aggregation, fileIndex, actual.GetTime(index), count, expected.Counts[index])
					}
				}
			}
		}
	}
}

func TestDailyResetOfAQuietCounterWithManyGapsGivesNoWrongCount(t *testing.T) {
	for seed := range uint64(40) {
		file := newGeneratedFile(30*HoursPerDay, seed, 0.3, 0)
		file.options, file.lines = Options{Aggregation: AggregationIncrease, IntervalLabel: labelStart}, []string{"timestamp,entries"}
		total := 0
		for hour := range file.hourCount {
			file.counts[hour] = file.drawPoisson([]float64{0.15, 1}[min(1, hour%HoursPerDay/6)])
			if total = total*min(1, hour%HoursPerDay) + file.counts[hour]; !file.drawDamage() {
				file.addLine(hour, 0, total)
			}
		}
		if err := file.compareCounts(0.6); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestRowThatIsRoundedToAClockChangeKeepsItsHour(t *testing.T) {
	for _, weekCount := range []int{0, 18} {
		stop, options := newSimulatedSensor(1, 15*time.Minute, 0), Options{TimeZone: "America/Chicago"}
		stop.endTime = stop.endTime.AddDate(0, 0, 7*weekCount)
		stop.advanceHours(15 * HoursPerDay)
		expected, _, err := Read(bytes.NewReader(stop.formatFile(time.DateTime, 0)), options)
		testutil.RequireNoError(t, err)
		for index := 0; index < len(stop.times); index += 4 {
			stop.times[index] = stop.times[index].Add(-2 * time.Second)
		}
		actual, _, err := Read(bytes.NewReader(stop.formatFile(time.DateTime, 0)), options)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fmt.Sprint("equality of the counts after ", weekCount, " weeks"), slices.Equal(actual.Counts, expected.Counts), true)
	}
}

func TestSumThatLacksAnIntervalBesideAChangeOfTheIntervalIsAGap(t *testing.T) {
	for _, intervals := range [][2]int{{10, 30}, {15, 5}} {
		for changeHour := 200; changeHour < 224; changeHour += 3 {
			file := newGeneratedFile(2*HoursPerWeek, uint64(changeHour), 0.05, 200)
			file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 1, getInterval: func(hour int) int { return intervals[min(1, hour/changeHour)] },
				isLost: func(int, int, int) bool { return file.drawDamage() }})
			if err := file.compareCounts(0.1); err != nil {
				t.Errorf("intervals %v from hour %d: %v", intervals, changeHour, err)
			}
		}
	}
}

func TestFewZerosInAFileThatOmitsThemShowNoMissingDoor(t *testing.T) {
	for _, writesEmptyHours := range []bool{false, true} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.meanCount /= 4
			file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 4, omitsZeros: true, getInterval: getConstant(60), getMean: func(hour int) float64 {
				return []float64{0.5, 2, file.meanCount}[min(2, hour%HoursPerDay/4)]
			}})
			for hour := range file.hourCount {
				if _, hasRow := file.counts[hour]; !hasRow && writesEmptyHours || hour == 20 {
					file.counts[hour] += 0
					file.addLine(hour, 0, "none", 0)
				}
			}
		})
	}
}

func TestExactEndLabelsOfTimetabledRoutesKeepTheHours(t *testing.T) {
	for _, minutes := range [][]int{{3, 18, 27}, {2, 14, 21}, {4, 9, 17, 26}} {
		for _, hasRoutes := range []bool{false, true} {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines = []string{"interval_end,route,boardings"}
				for index := range 2 * file.hourCount * len(minutes) {
					halfHour, route, count := index/len(minutes), index%len(minutes), file.drawCount(12)
					file.counts[halfHour/2] += count
					file.addLine(0, 30*halfHour+minutes[route], map[bool]int{true: route}[hasRoutes], count)
				}
			})
		}
	}
}

func TestLateEndLabelsOfAFileThatOmitsZerosKeepTheHours(t *testing.T) {
	file := newGeneratedFile(3*HoursPerWeek, 1, 0, 8)
	file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 1, omitsZeros: true, getInterval: getConstant(6), getDelaySeconds: getConstant(120)})
	testutil.RequireNoError(t, file.compareCounts(0.01))
}

func TestReportNamesLateEndLabelsAndTheirRemedy(t *testing.T) {
	const rows = "2026-03-14 07:32,1,a\n2026-03-14 08:02,2,a\n2026-03-14 08:32,4,a\n2026-03-14 09:02,8,a\n"
	for column, isLate := range map[string]bool{"door": true, "trip_id": false} {
		series, report, err := Read(strings.NewReader("interval_end,boardings,"+column+"\n"+rows), Options{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "count of 07:00 with "+column, series.Counts[0], map[bool]float32{true: 3, false: 1}[isLate])
		testutil.RequireEqual(t, "remedy in "+report.String(), strings.Contains(report.String(), "4.5 minutes late"), isLate)
	}
}

func TestLostIntervalOfManyDoorsThatOmitZerosIsAGap(t *testing.T) {
	file, isLost := newGeneratedFile(3*HoursPerWeek, 1, 0.02, 0), false
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 8, omitsZeros: true, getInterval: getConstant(15), getMean: func(int) float64 { return 2 },
		isLost: func(_, _, door int) bool {
			if door == 0 {
				isLost = file.drawDamage()
			}
			return isLost
		}})
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestRetriedRowAmongIrregularRowsOfARepeatedHourCountsOnce(t *testing.T) {
	rows := []string{"00:10,5", "00:40,6", "01:10,7", "01:30,8", "01:20,9", "02:25,4", "03:05,3"}
	readCounts := func(rows []string) []float32 {
		series, _, err := Read(strings.NewReader("timestamp,boardings\n2026-11-01 "+strings.Join(rows, "\n2026-11-01 ")), Options{TimeZone: "America/Chicago"})
		testutil.RequireNoError(t, err)
		return series.Counts
	}
	expected := readCounts(rows)
	testutil.RequireEqual(t, "counts without the retry", fmt.Sprint(expected), "[11 15 9 4 3]")
	for _, retried := range [][2]int{{2, 3}, {2, 4}, {3, 4}, {4, 5}} {
		actual := readCounts(slices.Concat(rows[:retried[1]], rows[retried[0]:]))
		if !slices.EqualFunc(actual, expected, func(a, b float32) bool { return IsGap(a) || a == b }) {
			t.Errorf("retried rows %v: counts are %v, expected %v or gaps", retried, actual, expected)
		}
	}
}
