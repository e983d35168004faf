package sensor

import (
	"fmt"
	"math"
	"testing"
	"time"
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
			"for a day":  func(file *generatedFile, hour int) bool { return hour/HoursPerDay == file.hourCount/HoursPerDay/2 },
			"at the end": func(file *generatedFile, hour int) bool { return hour >= file.hourCount-30 },
			"at random":  func(file *generatedFile, _ int) bool { return file.random.Float64() < 0.03 },
		} {
			t.Run(fmt.Sprint(interval, " minutes ", name), func(t *testing.T) {
				checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
					file.hourCount = max(file.hourCount, HoursPerWeek)
					file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(interval),
						isLost: func(hour, _, door int) bool { return door == 0 && isLost(file, hour) }})
				})
			})
		}
	}
}

func TestRoutesThatDoNotAlwaysRunGiveCompleteSums(t *testing.T) {
	for name, isRunning := range map[string]func(file *generatedFile, hour, route int) bool{
		"not at night":     func(_ *generatedFile, hour, route int) bool { return route > 0 || hour%HoursPerDay > 5 },
		"not on weekends":  func(_ *generatedFile, hour, route int) bool { return route > 0 || hour%HoursPerWeek < 5*HoursPerDay },
		"until it ends":    func(file *generatedFile, hour, route int) bool { return route > 0 || 2*hour < file.hourCount },
		"any one of three": func(file *generatedFile, _, route int) bool { return route == 0 || file.random.IntN(2) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.hourCount, file.lines = max(file.hourCount, 4*HoursPerWeek), []string{"timestamp,route,boardings"}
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
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.options.Aggregation, file.lines = aggregation, []string{"timestamp,boardings"}
			for index := range 3 * file.hourCount {
				for passenger := range file.drawPoisson(0.4) {
					file.counts[index/3]++
					file.mayBeGap[index/3] = file.mayBeGap[index/3] || passenger > 0 && aggregation == ""
					file.addLine(0, 20*index+7, 1)
				}
			}
		})
	}
}
