package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestColumnOfIntervalEndsKeepsTheNoisyCounts(t *testing.T) {
	for _, interval := range []time.Duration{time.Hour, 15 * time.Minute} {
		for _, columns := range [][2]string{{"interval_start", "interval_end"}, {"interval_end", "interval_start"}} {
			stop, file := newSimulatedSensor(1, interval, 5), []byte("interval_start,interval_end,boardings\n")
			stop.advanceHours(12 * HoursPerDay)
			for index, start := range stop.times {
				file = fmt.Appendf(file, "%s,%s,%d\n", start.Format(time.DateTime), start.Add(interval).Format(time.DateTime), stop.counts[index])
			}
			source, clock := newTestSource(t, file), stop.getClock("America/Chicago")
			expected := loadNoisyCounts(t, restartSource(source, Options{TimestampColumn: columns[0]}), clock)
			if actual := loadNoisyCounts(t, restartSource(source, Options{TimestampColumn: columns[1]}), clock); !hasEqualCounts(actual, expected) {
				t.Errorf("interval %v, columns %v: noisy counts are %.80s, expected %.80s", interval, columns, fmt.Sprint(actual), fmt.Sprint(expected))
			}
		}
	}
}

func TestVersion1RecordOfACopyIsMigratedSoThatItsUnitDrawsNoMore(t *testing.T) {
	source, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	exact, directory := testutil.RequireValue(source.LoadExactSeries(clock)), filepath.Join(source.DeviceDirectory, protocol.Hash{1}.String())
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	writeVersion1Record(t, directory, "UTC", true, exact.StartHour, exact.Counts)
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, noiseRecordFileNames[0]), filepath.Join(directory, "recent-totals.bin")))
	writeVersion1Record(t, directory, "UTC", true, exact.StartHour, privacy.NoiseKey{7}.AddNoise(exact).Counts)
	loadNoisyCounts(t, source, clock)
	const lastVersionByte = 39
	testutil.RequireEqual(t, "version", testutil.RequireValue(os.ReadFile(filepath.Join(directory, noiseRecordFileNames[0])))[lastVersionByte], noiseRecordVersion)
}

// drawPoisson returns a variate with the given mean.
func (f *generatedFile) drawPoisson(mean float64) (count int) {
	for product := f.random.Float64(); product > math.Exp(-mean); product *= f.random.Float64() {
		count++
	}
	return count
}

func TestExactEndLabelsOfShortIntervalsKeepTheirHours(t *testing.T) {
	for name, getInterval := range map[string]func(file *generatedFile, hour int) int{
		"four minutes":       func(*generatedFile, int) int { return 4 },
		"sparse minutes":     func(*generatedFile, int) int { return 1 },
		"shortened interval": func(file *generatedFile, hour int) int { return 15 - 14*(hour/(file.hourCount-10)) },
	} {
		t.Run(name, func(t *testing.T) {
			checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
				file.lines = []string{"interval_end,boardings"}
				for hour := range file.hourCount {
					file.mayBeGap[hour] = name == "shortened interval" && hour >= file.hourCount-4*HoursPerDay
					for interval, minute := getInterval(file, hour), 0; minute < 60; minute += interval {
						count := file.drawCount(hour)
						if name == "sparse minutes" {
							if count = file.drawPoisson(0.05); count == 0 {
								continue
							}
						}
						file.counts[hour] += count
						file.addLine(hour, minute+interval, count)
					}
				}
			})
		})
	}
}

func TestLinesThatOnlyResembleAHeaderAreSkipped(t *testing.T) {
	const header, first, second = "timestamp,boardings\n", "2026-03-14 07:00,1\n2026-03-14 08:00,2\n", "2026-03-14 09:00,3\n2026-03-14 10:00,4\n"
	for _, file := range []string{
		header + "local time,boardings\n" + first + second, header + "time,count\n" + first + second, header + first + "Metric,Boardings\n" + header + second,
		header + first + "timestamp,boar\n" + header + second, header + first + second + "Summary,Boardings\nTotal,10\n",
	} {
		if series, _, err := Read(strings.NewReader(file), Options{}); err != nil || !slices.Equal(series.Counts, []float32{1, 2, 3, 4}) {
			t.Errorf("%q: series is %v with error %v, expected four counts", file, series, err)
		}
	}
}

func TestTimetableWithSeveralHeadwaysIsComplete(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,boardings"}
		for hour := range max(file.hourCount, HoursPerWeek) {
			headway := []int{0, 15, 30, 30, 15, 60}[hour%HoursPerDay/4]
			for minute := 7; headway > 0 && minute < 60; minute += headway {
				count := file.drawCount(hour)
				file.counts[hour] += count
				file.addLine(hour, minute, count)
			}
		}
	})
}

func TestBusyFileMayOmitItsZeros(t *testing.T) {
	checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,boardings"}
		for hour := range file.hourCount {
			mean := 1.5 + 6*file.random.Float64()
			for minute := 0; minute < 60; minute += 5 {
				if count := file.drawPoisson(mean); count > 0 {
					file.counts[hour] += count
					file.addLine(hour, minute, count)
				}
			}
		}
	})
}

func TestRetriedRowsCountOnceWithAnyAggregationSetting(t *testing.T) {
	for _, aggregation := range []string{"", AggregationSum} {
		checkGeneratedFiles(t, []float64{0.02, 0.08, 0.3}, 0, func(file *generatedFile) {
			file.options.Aggregation, file.lines = aggregation, []string{"timestamp,boardings"}
			for index := range 12 * file.hourCount {
				count := file.drawCount(index / 12)
				file.counts[index/12] += count
				if file.addLine(0, 5*index, count); file.drawDamage() {
					file.addLine(0, 5*index, count)
				}
			}
		})
	}
}

func TestSumOfStaggeredDoorsThatLacksAnIntervalIsAGap(t *testing.T) {
	checkGeneratedFiles(t, []float64{0.05}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,door,boardings"}
		for hour := range file.hourCount {
			file.mayBeGap[hour] = file.drawDamage()
			for row := range 8 {
				count := file.drawCount(hour)
				if file.counts[hour] += count; row < 4 || !file.mayBeGap[hour] {
					file.addLine(hour, 15*(row/2)+row%2, row%2, count)
				}
			}
		}
	})
}

func TestBritishAbbreviationsInAHeaderMeanLocalTime(t *testing.T) {
	const file = "Timestamp (GMT/BST),count\n2026-07-01 07:00,1\n"
	checkRead(t, Options{TimeZone: "Europe/London"}, file, "2026-07-01 07:00,1", 0)
	checkRead(t, Options{}, file, "2026-07-01 07:00,1", 0)
	requireRefusal(t, Options{TimeZone: "Europe/Berlin"}, file, "several time zones")
}

func TestOverlappingExportsMayStartAnywhereAtAClockChange(t *testing.T) {
	startTime := time.Date(2026, 10, 29, 0, 0, 0, 0, testutil.RequireValue(LoadLocation("America/Chicago")))
	for delay, column := range []string{"interval_start", "interval_end"} {
		for restartIndex := 70; restartIndex < 77; restartIndex++ {
			file := column + ",boardings\n"
			for _, bounds := range [][2]int{{0, 100}, {restartIndex, 130}} {
				for index := bounds[0]; index < bounds[1]; index++ {
					file += fmt.Sprintf("%s,%d\n", startTime.Add(time.Duration(index+delay)*time.Hour).Format(time.DateTime), 1+index*37%101)
				}
			}
			series, _, err := Read(strings.NewReader(file), Options{TimeZone: "America/Chicago"})
			testutil.RequireNoError(t, err)
			for index, count := range series.Counts {
				if count != float32(1+index*37%101) && (!IsGap(count) || index < 72 || index > 74) {
					t.Errorf("%s, second export from hour %d: hour %d has the count %v", column, restartIndex, index, count)
				}
			}
		}
	}
}
