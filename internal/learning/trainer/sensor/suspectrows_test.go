package sensor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLineThatIsTornInsideItsCountGivesNoWrongCount(t *testing.T) {
	checkGeneratedFiles(t, []float64{0.002, 0.02}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,boardings,battery_volts"}
		for index := range 4 * file.hourCount {
			hour, count := index/4, 10+file.drawCount(index/4)
			if file.counts[hour] += count; file.drawDamage() && !file.mayBeGap[hour-1] {
				file.mayBeGap[hour] = true
				file.addLine(0, 15*index, count/10)
			} else {
				file.addLine(0, 15*index, count, 12.5)
			}
		}
	})
}

func TestRowsThatOftenOmitTheirLastColumnAreComplete(t *testing.T) {
	checkGeneratedFiles(t, []float64{0.3, 0.95}, 0, func(file *generatedFile) {
		file.lines = []string{"timestamp,boardings,note"}
		for hour := range file.hourCount {
			file.counts[hour] = file.drawCount(hour)
			if file.addLine(hour, 0, file.counts[hour]); !file.drawDamage() {
				file.lines[hour+1] += ",checked"
			}
		}
	})
}

func TestCopiesWithAnotherRowNumberGiveNoWrongCount(t *testing.T) {
	for _, overlaps := range []bool{false, true} {
		checkGeneratedFiles(t, []float64{0.02}, 0, func(file *generatedFile) {
			file.lines = []string{"timestamp,boardings"}
			for index := range 4 * file.hourCount {
				count := file.drawCount(index / 4)
				file.counts[index/4] += count
				if file.addLine(0, 15*index, count); !overlaps && file.drawDamage() {
					file.mayBeGap[index/4] = true
					file.addLine(0, 15*index, count)
				} else if overlaps && index == 4*30-1 {
					file.lines = append(file.lines, file.lines[1+4*20:]...)
				}
				file.mayBeGap[index/4] = file.mayBeGap[index/4] || overlaps && index/4/10 == 2
			}
			for index := range file.lines {
				file.lines[index] += strings.Replace(fmt.Sprint(",", index), ",0", ",row", 1)
			}
		})
	}
}

func TestPassengersAndDoorsWithRowNumbersAddUp(t *testing.T) {
	for _, arePassengers := range []bool{false, true} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.lines = []string{"timestamp,row,boardings"}
			for index := range 3 * file.hourCount {
				count := map[bool]int{true: 1, false: file.drawCount(index / 3)}[arePassengers]
				file.counts[index/3] += count
				file.addLine(index/3, 0, index, count)
			}
		})
	}
}

func TestRecordNumbersDoNotHideTheDoorsOfLateEndLabels(t *testing.T) {
	for _, interval := range []int{5, 15, 60} {
		checkGeneratedFiles(t, []float64{0}, 0, func(file *generatedFile) {
			file.hourCount = min(max(file.hourCount, 100), 200)
			file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 2, getInterval: getConstant(interval), getDelaySeconds: func(door int) int { return 60 + 60*door }})
			for index := range file.lines {
				file.lines[index] += strings.Replace(fmt.Sprint(",", index), ",0", ",record_id", 1)
			}
		})
	}
}

func TestOverlappingExportsOfDoorsWithRowNumbersGiveNoWrongCount(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 3, getInterval: getConstant(15)})
	file.lines = slices.Concat(file.lines[:1+12*60], file.lines[1+12*50:])
	for index := range file.lines {
		file.lines[index] += strings.Replace(fmt.Sprint(",", index), ",0", ",row", 1)
	}
	testutil.RequireNoError(t, file.compareCounts(10.5/HoursPerWeek))
}

func TestPassengersWhoMostlyAlightAreNoCopies(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 0)
	file.lines = []string{"timestamp,event_id,boardings,alightings"}
	for index := range 10 * file.hourCount {
		isBoarding := map[bool]int{true: 1}[index%10 < 3]
		file.counts[index/10] += isBoarding
		file.addLine(index/10, 20-10*isBoarding, index, isBoarding, 1-isBoarding)
	}
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestRenumberedCopiesOfTheFirstRowsOfSeveralDoorsGiveNoWrongCount(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 2, getInterval: getConstant(60)})
	file.lines = append(file.lines, file.lines[1:11]...)
	for index := range file.lines {
		file.lines[index] += fmt.Sprint(",n", index)
	}
	testutil.RequireNoError(t, file.compareCounts(0.1))
}
