package sensor

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// newQuarterHourSensor returns hourCount hours of a stop with a daily profile, without a change of the clock.
func newQuarterHourSensor(seed uint64, hourCount int, peakCount float64) *simulatedSensor {
	stop, file := newSimulatedSensor(seed, 15*time.Minute, 0), newGeneratedFile(0, seed, 0, 0)
	stop.endTime = stop.endTime.AddDate(0, 1, 0)
	stop.advanceHours(hourCount)
	for index, rowTime := range stop.times {
		stop.counts[index] = file.drawPoisson(peakCount / 4 * (0.05 + math.Pow(math.Sin(math.Pi*float64(rowTime.Hour())/HoursPerDay), 4)))
	}
	return stop
}

// checkMovedRows trains on a file of 400 hours whose rows from firstRow are early by clockError. It then trains on the
// corrected file while that grows, and returns the share of its hours that have a noisy count.
func checkMovedRows(t *testing.T, check trainingCheck, seed uint64, peakCount float64, firstRow int, clockError time.Duration) (usedFraction float64, err error) {
	const recordedRowCount = 4 * 400
	all := newQuarterHourSensor(seed, 460, peakCount)
	source, wrongTimes := newTestSource(t, nil), slices.Clone(all.times)
	// The file has a gap before those rows, either at their wrong or at their correct times.
	for index := firstRow; index < len(all.times); index++ {
		all.times[index], wrongTimes[index] = all.times[index].Add(max(0, clockError)), wrongTimes[index].Add(max(0, -clockError))
	}
	for step, rowCount := range []int{recordedRowCount, recordedRowCount + []int{0, 4, 120}[seed%3], recordedRowCount + 140, len(all.times)} {
		stop := simulatedSensor{times: all.times[:rowCount], counts: all.counts[:rowCount]}
		if step == 0 {
			stop.times = wrongTimes[:rowCount]
		}
		stop.endTime = stop.times[rowCount-1]
		writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
		source = restartSource(source, Options{IntervalLabel: labelStart})
		if usedFraction, err = check(source, stop.getClock("America/Chicago"), 0); err != nil && !errors.Is(err, ErrWithheldHistory) {
			return 0, fmt.Errorf("step %d: %w", step, err)
		}
	}
	return usedFraction, nil
}

type trainingCheck = func(source *FileSource, clock trainer.Clock, firstRow int) (usedFraction float64, err error)

// newDrawCheck returns a check that fails only if a row enters a second new noisy count.
func newDrawCheck() trainingCheck {
	isUsed, isDisclosed := map[float32]bool{}, map[int]bool{}
	return func(source *FileSource, clock trainer.Clock, firstRow int) (float64, error) {
		noisy, err := source.LoadTrainingSeries(clock)
		if err != nil {
			return 0, err
		}
		for index, count := range noisy.Counts {
			if IsGap(count) || isUsed[count] {
				continue
			}
			isUsed[count] = true
			for _, row := range listRowsOfHour(source.follower.rows.hours, noisy.StartHour+int64(index), firstRow) {
				if isDisclosed[row] {
					return 0, fmt.Errorf("row %d has a second noisy count at %v", row, noisy.GetTime(index))
				}
				isDisclosed[row] = true
			}
		}
		return float64(noisy.CountReadings()) / float64(testutil.RequireValue(source.LoadExactSeries(clock)).CountReadings()), nil
	}
}

func newDisclosureCheck() trainingCheck {
	return (&disclosureChecker{map[float32][]int{}, map[int]bool{}}).checkTraining
}

func TestRowsThatMoveToHoursWithoutANoisyCountGetNoSecondOne(t *testing.T) {
	seed := uint64(0)
	for _, hourCount := range []int{1, 3, 20, 400} {
		for _, clockError := range []time.Duration{21 * time.Hour, -21 * time.Hour, 30*time.Hour + 15*time.Minute, 400*time.Hour + 30*time.Minute, -75 * time.Minute} {
			seed++
			if usedFraction, err := checkMovedRows(t, newDrawCheck(), seed, 30, 4*(400-hourCount), clockError); err != nil || hourCount < 400 && usedFraction < 0.85 {
				t.Errorf("%d hours by %v: error is %v, and %.2f of the hours have a noisy count", hourCount, clockError, err, usedFraction)
			}
		}
	}
}

func TestShiftOfAWholeFileByHoursAndMinutesGivesNoSecondNoisyCount(t *testing.T) {
	for seed := range uint64(3) {
		if _, err := checkMovedRows(t, newDisclosureCheck(), seed, 4, 0, 3*time.Hour+15*time.Minute); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestEditsThatMoveNoRowsWithholdNoHours(t *testing.T) {
	for name, edit := range map[string]func(stop *simulatedSensor, lastRow int){
		"rotation": func(stop *simulatedSensor, lastRow int) {
			stop.times, stop.counts = stop.times[lastRow-999:], stop.counts[lastRow-999:]
		},
		"revised counts": func(stop *simulatedSensor, lastRow int) {
			for index := lastRow - 150; index <= lastRow; index++ {
				stop.counts[index] += stop.random.IntN(3)
			}
		},
		"hourly means before the last 12 hours": func(stop *simulatedSensor, lastRow int) {
			for index := lastRow + 1 - 4*13; index >= 0; index -= 4 {
				stop.counts[index] = (stop.counts[index] + stop.counts[index+1] + stop.counts[index+2] + stop.counts[index+3]) / 4
				stop.times, stop.counts = slices.Delete(stop.times, index+1, index+4), slices.Delete(stop.counts, index+1, index+4)
			}
		},
		"late taps and a voided one": func(stop *simulatedSensor, lastRow int) {
			var times []time.Time
			for index, count := range stop.counts {
				if index > lastRow-4*48 {
					count /= 2
				} else if index == lastRow-4*100 {
					count--
				}
				for tap := range count + 2 {
					times = append(times, stop.times[index].Add(time.Duration(31*tap+7)*time.Second))
				}
			}
			stop.times, stop.counts = times, slices.Repeat([]int{1}, len(times))
		},
		"deleted old rows": func(stop *simulatedSensor, lastRow int) {
			stop.times, stop.counts = slices.Delete(stop.times, 400, lastRow-701), slices.Delete(stop.counts, 400, lastRow-701)
		},
	} {
		all, source := newQuarterHourSensor(1, 400, 30), newTestSource(t, nil)
		for rowCount := 4 * 300; rowCount < len(all.times); rowCount += 4 * 13 {
			stop := simulatedSensor{random: all.random, times: slices.Clone(all.times[:rowCount]), counts: slices.Clone(all.counts[:rowCount]), endTime: all.times[rowCount]}
			edit(&stop, rowCount-1)
			writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
			source = restartSource(source, Options{IntervalLabel: labelStart, RowType: rowTypeTrip})
			clock := stop.getClock("America/Chicago")
			testutil.RequireEqual(t, "hours with a noisy count after "+name, testutil.RequireValue(source.LoadTrainingSeries(clock)).CountReadings(),
				testutil.RequireValue(source.LoadExactSeries(clock)).CountReadings())
		}
	}
}

func TestCorrectionOfAFewRowsGivesNoSecondNoisyCount(t *testing.T) {
	stop, checker := newProfileSensor(1, 12, 30), disclosureChecker{map[float32][]int{}, map[int]bool{}}
	source := newTestSource(t, stop.formatFile(time.DateTime, 0))
	testutil.RequireValue(checker.checkTraining(source, stop.getClock("America/Chicago"), 0))
	for index := len(stop.times) - 3; index < len(stop.times); index++ {
		stop.times[index] = stop.times[index].Add(5 * time.Hour)
	}
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
	source = restartSource(source, Options{})
	testutil.RequireValue(checker.checkTraining(source, stop.getClock("America/Chicago"), 0))
}

func TestCorrectionOfTheLastDaysGivesNoSecondNoisyCount(t *testing.T) {
	testutil.RequireNoError(t, checkPartialCorrection(t, 655, 700, 48*time.Hour))
	testutil.RequireNoError(t, checkPartialCorrection(t, 500, 700, 9*time.Hour+15*time.Minute))
}

func TestRemovedOldTapsBesideLateOnesWithholdNoHours(t *testing.T) {
	for name, testCase := range map[string]struct {
		// A tenth of the taps is late by up to maxDelayHours.
		maxDelayHours float64
		isRemoved     func(hour, endHour int) bool
	}{
		"window":        {48, func(hour, endHour int) bool { return hour < endHour-10*HoursPerDay }},
		"deleted hours": {4, func(hour, endHour int) bool { return endHour > 330 && hour >= 100 && hour < 116 }},
	} {
		all, source := newQuarterHourSensor(1, 520, 60), newTestSource(t, nil)
		for endHour := 300; endHour < 520; endHour += HoursPerDay {
			stop, random := simulatedSensor{endTime: all.times[4*endHour]}, rand.New(rand.NewPCG(0, 1))
			for row, count := range all.counts[:4*endHour] {
				for tap := range count + 2 {
					draw, arrivalHour := random.Float64(), float64(row)/4+random.Float64()*testCase.maxDelayHours
					if isLate := draw < 0.1 && arrivalHour >= float64(endHour); !isLate && !testCase.isRemoved(row/4, endHour) {
						stop.times, stop.counts = append(stop.times, all.times[row].Add(time.Duration(23*tap+7)*time.Second)), append(stop.counts, 1)
					}
				}
			}
			writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
			source = restartSource(source, Options{IntervalLabel: labelStart, RowType: rowTypeTrip})
			clock := stop.getClock("America/Chicago")
			noisy, exact := testutil.RequireValue(source.LoadTrainingSeries(clock)), testutil.RequireValue(source.LoadExactSeries(clock))
			if withheldCount := exact.CountReadings() - noisy.CountReadings(); withheldCount > 0 {
				t.Errorf("%s: %d hours before hour %d are withheld", name, withheldCount, endHour)
				break
			}
		}
	}
}

func TestRowsWhoseWrongDateWasBeforeAllOthersGetNoSecondNoisyCount(t *testing.T) {
	const movedCount = 3 * HoursPerDay
	for _, firstRow := range []int{0, 150, 16*HoursPerDay - movedCount} {
		stop := newProfileSensor(1, 16, 30)
		wrong := simulatedSensor{times: slices.Clone(stop.times), counts: stop.counts}
		for index := firstRow; index < firstRow+movedCount; index++ {
			wrong.times[index] = wrong.times[index].AddDate(0, 0, -20)
		}
		wrong.endTime = slices.MaxFunc(wrong.times, time.Time.Compare)
		source, check := newTestSource(t, wrong.formatFile(time.DateTime, 0)), newDrawCheck()
		testutil.RequireEqual(t, "share of the hours with a noisy count", testutil.RequireValue(check(source, wrong.getClock("America/Chicago"), 0)), 1)
		writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
		testutil.RequireValue(check(restartSource(source, Options{}), stop.getClock("America/Chicago"), 0))
	}
}

func TestRowsThatMoveBeforeAFileWithZerosInTheirPlaceGetNoSecondNoisyCount(t *testing.T) {
	stop := newProfileSensor(1, 12, 300)
	source := newTestSource(t, stop.formatFile(time.DateTime, 12))
	loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
	copy(stop.counts[10:], stop.counts[12:18])
	clear(stop.counts[16:18])
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 10))
	testutil.RequireEqual(t, "hours with a noisy count", len(loadNoisyCounts(t, source, stop.getClock("America/Chicago"))), len(stop.times)-12)
}
