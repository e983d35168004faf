package sensor

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// formatShiftedFile returns the file of a sensor whose clock is ahead by clockError.
func (s *simulatedSensor) formatShiftedFile(layout string, clockError time.Duration) []byte {
	shifted := *s
	shifted.times = nil
	for _, rowTime := range s.times {
		shifted.times = append(shifted.times, rowTime.Add(clockError))
	}
	return shifted.formatFile(layout, 0)
}

// checkClockErrors rewrites the file with each clock error, and then appends two days of rows, in small steps.
func checkClockErrors(t *testing.T, stop *simulatedSensor, layout string, clockErrors ...time.Duration) error {
	stop.endTime = stop.endTime.AddDate(0, 1, 0)
	stop.advanceHours(12 * HoursPerDay)
	source, checker := newTestSource(t, nil), disclosureChecker{map[float32][]int{}, map[int]bool{}}
	for _, clockError := range clockErrors {
		for _, hourCount := range []int{0, 1, 1, 7, 13, 26} {
			stop.advanceHours(hourCount)
			writeFile(t, source.Path, stop.formatShiftedFile(layout, clockError))
			source = restartSource(source, Options{IntervalLabel: labelStart})
			clock := stop.getClock("America/Chicago")
			clock.Now = clock.Now.Add(clockError)
			if usedFraction, err := checker.checkTraining(source, clock, 0); err != nil || usedFraction < 0.9 {
				return fmt.Errorf("clock error %v: error is %w, and %.2f of the hours have a noisy count", clockError, err, usedFraction)
			}
		}
	}
	return nil
}

func TestCorrectionOfTheSensorClockKeepsEachNoisyCountAtItsRows(t *testing.T) {
	for index, layout := range testLayouts {
		for _, hourCount := range []time.Duration{-9, 1, 24} {
			t.Run(fmt.Sprintf("%s by %d hours", layout, hourCount), func(t *testing.T) {
				t.Parallel()
				stop := newSimulatedSensor(uint64(index), []time.Duration{time.Hour, 15 * time.Minute}[index%2], 5*(index/2))
				testutil.RequireNoError(t, checkClockErrors(t, stop, layout, hourCount*time.Hour, 0, hourCount*time.Hour))
			})
		}
	}
}

func TestCorrectionOfTheSensorClockByDaysKeepsEachNoisyCountAtItsRows(t *testing.T) {
	testutil.RequireNoError(t, checkClockErrors(t, newSimulatedSensor(1, time.Hour, 0), time.DateTime, -48*time.Hour, 0))
}

// newProfileSensor returns a stop whose days differ only by the randomness of its passengers.
func newProfileSensor(seed uint64, dayCount int, peakCount float64) *simulatedSensor {
	stop, file := newSimulatedSensor(seed, time.Hour, 0), newGeneratedFile(0, seed, 0, 0)
	stop.endTime = stop.endTime.AddDate(0, int(seed%2), 0)
	stop.advanceHours(dayCount * HoursPerDay)
	for index, rowTime := range stop.times {
		stop.counts[index] = file.drawPoisson(peakCount * (0.03 + math.Pow(math.Sin(math.Pi*float64(rowTime.Hour())/HoursPerDay), 4)))
	}
	return stop
}

func TestSequencesOfLargeClockCorrectionsGiveNoSecondNoisyCount(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			stop, checker := newProfileSensor(seed, 80, []float64{4, 30, 200}[seed%3]), disclosureChecker{map[float32][]int{}, map[int]bool{}}
			source, all, rowCount := newTestSource(t, nil), *stop, 30*HoursPerDay
			clockErrors := []time.Duration{0, []time.Duration{27, 48, -27, 61, 168, -50, 24 * 14, 100}[seed/2%8] * time.Hour}
			for step := range 4 {
				clockError := clockErrors[(step+int(seed/16))%2]
				for _, addedCount := range []int{0, 1, 2 + stop.random.IntN(60)} {
					rowCount += addedCount
					stop.times, stop.counts, stop.endTime = all.times[:rowCount], all.counts[:rowCount], all.times[rowCount]
					writeFile(t, source.Path, stop.formatShiftedFile(testLayouts[seed/6%4], clockError))
					source = restartSource(source, Options{IntervalLabel: labelStart})
					// Hours within the shift of a change of the clock, which the even seeds have, are withheld.
					usedFraction, err := checker.checkTraining(source, stop.getClock("America/Chicago"), 0)
					if err != nil && !errors.Is(err, ErrWithheldHistory) || seed%2 == 1 && usedFraction < 0.85-math.Abs(clockErrors[1].Hours())/float64(rowCount) {
						t.Fatalf("step %d, clock error %v: error is %v, and %.2f of the hours have a noisy count", step, clockError, err, usedFraction)
					}
				}
			}
		})
	}
}

func TestCorrectionOfTheCountsIsNoCorrectionOfTheClock(t *testing.T) {
	for seed := range uint64(12) {
		stop, other := newProfileSensor(seed, 60, []float64{2, 30, 200}[seed%3]), newProfileSensor(seed+100, 60, []float64{2, 30, 200, 260}[seed%4])
		if seed%2 == 0 { // The sensor was dead twice, and its last days are filled in later.
			clear(stop.counts[200:300])
			clear(other.counts[200:300])
			clear(stop.counts[len(stop.counts)-90:])
		}
		source := newTestSource(t, stop.formatFile(time.DateTime, 0))
		expected := loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
		writeFile(t, source.Path, other.formatFile(time.DateTime, 0))
		if actual := loadNoisyCounts(t, restartSource(source, Options{}), stop.getClock("America/Chicago")); fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("seed %d: the noisy counts have changed", seed)
		}
	}
}

func TestUncorrectedCopySharesTheNoisyCountsOfACorrectedFile(t *testing.T) {
	stop, checker := newSimulatedSensor(1, time.Hour, 0), disclosureChecker{map[float32][]int{}, map[int]bool{}}
	stop.endTime = stop.endTime.AddDate(0, 1, 0)
	stop.advanceHours(12 * HoursPerDay)
	corrected := newTestSource(t, nil)
	uncorrected := joinOtherNetwork(t, corrected, 2, Options{})
	uncorrected.Path = filepath.Join(t.TempDir(), "copy.csv")
	for step := range 20 {
		stop.advanceHours(7)
		source, clockError := uncorrected, -9*time.Hour
		if step%2 == 1 {
			source, clockError = corrected, 0
		}
		writeFile(t, source.Path, stop.formatShiftedFile(time.DateTime, clockError))
		if usedFraction, err := checker.checkTraining(source, stop.getClock("America/Chicago"), 0); err != nil || usedFraction < 0.85 {
			t.Fatalf("step %d: error is %v, and %.2f of the hours have a noisy count", step, err, usedFraction)
		}
	}
	record := testutil.RequireValue(openRecord(corrected.FS, corrected.Directory, noiseRecordFileNames))
	testutil.RequireEqual(t, "latest revision", slices.MaxFunc(record.entries, func(a, b recordEntry) int { return a.compare(b.hourKey) }).notation.getRevision(), notationRevision)
}

func TestClockCorrectionsAndAnotherAggregationKeepEachNoisyCountAtItsRows(t *testing.T) {
	type step struct {
		clockError  time.Duration
		aggregation string
	}
	for _, steps := range [][]step{
		{{0, AggregationSum}, {2 * time.Hour, AggregationSum}, {0, AggregationSum}, {0, AggregationMean}},
		{{2 * time.Hour, AggregationSum}, {2 * time.Hour, AggregationMean}, {0, AggregationMean}},
	} {
		stop, checker := newSimulatedSensor(1, 15*time.Minute, 0), disclosureChecker{map[float32][]int{}, map[int]bool{}}
		stop.endTime = stop.endTime.AddDate(0, 1, 0)
		stop.advanceHours(12 * HoursPerDay)
		source := newTestSource(t, nil)
		for index, step := range steps {
			writeFile(t, source.Path, stop.formatShiftedFile(time.DateTime, step.clockError))
			source = restartSource(source, Options{Aggregation: step.aggregation})
			if usedFraction, err := checker.checkTraining(source, stop.getClock("America/Chicago"), 0); err != nil || usedFraction < 0.85 {
				t.Fatalf("step %d of %v: error is %v, and %.2f of the hours have a noisy count", index, steps, err, usedFraction)
			}
		}
	}
}

func TestCorrectedDaysOfAVeryRegularStopKeepTheirNoisyCounts(t *testing.T) {
	stop := newProfileSensor(34, 20, 1000)
	source := newTestSource(t, stop.formatFile(time.DateTime, 0))
	expected := loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
	copy(stop.counts[len(stop.counts)-60:], newProfileSensor(1034, 20, 250).counts[len(stop.counts)-60:])
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
	actual := loadNoisyCounts(t, restartSource(source, Options{}), stop.getClock("America/Chicago"))
	testutil.RequireEqual(t, "equality of the noisy counts", fmt.Sprint(actual) == fmt.Sprint(expected), true)
}

// checkPartialCorrection corrects the hours from firstHour to endHour of 700, whose clock was behind by clockError.
func checkPartialCorrection(t *testing.T, firstHour, endHour int, clockError time.Duration) error {
	for seed := range uint64(3) {
		all, file := newSimulatedSensor(seed, 15*time.Minute, 0), newGeneratedFile(0, seed, 0, 0)
		all.endTime = all.endTime.AddDate(0, 1, 0)
		all.advanceHours(700)
		// The sensor was off for the time that its clock lost.
		corrected, wrong := simulatedSensor{endTime: all.endTime}, simulatedSensor{}
		for index, rowTime := range all.times {
			if hour := index / 4; hour >= firstHour || hour < firstHour-int(clockError.Hours()) {
				count := file.drawPoisson(0.5 + 7*math.Pow(math.Sin(math.Pi*float64(rowTime.Hour())/HoursPerDay), 4))
				corrected.times, corrected.counts = append(corrected.times, rowTime), append(corrected.counts, count)
				if hour >= firstHour && hour < endHour {
					rowTime = rowTime.Add(-clockError)
				}
				wrong.times, wrong.counts = append(wrong.times, rowTime), corrected.counts
			}
		}
		source, checker := newTestSource(t, nil), disclosureChecker{map[float32][]int{}, map[int]bool{}}
		for step, stop := range []*simulatedSensor{&wrong, &corrected, &corrected} {
			writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
			source = restartSource(source, Options{IntervalLabel: labelStart})
			if _, err := checker.checkTraining(source, corrected.getClock("America/Chicago"), 0); step == 0 {
				testutil.RequireNoError(t, err)
			} else if err != nil && !errors.Is(err, ErrWithheldHistory) {
				return fmt.Errorf("hours %d to %d by %v, seed %d, step %d: %w", firstHour, endHour, clockError, seed, step, err)
			}
		}
	}
	return nil
}

func TestPartialAndFractionalCorrectionsGiveNoSecondNoisyCount(t *testing.T) {
	for _, clockError := range []time.Duration{48*time.Hour + 15*time.Minute, 48*time.Hour + 30*time.Minute, 9*time.Hour + 15*time.Minute} {
		testutil.RequireNoError(t, checkPartialCorrection(t, 0, 700, clockError))
	}
	testutil.RequireNoError(t, checkPartialCorrection(t, 300, 450, 48*time.Hour))
}

func TestDeletedRowsOfARegularStopWithholdNoNewHours(t *testing.T) {
	for _, deletedCount := range []int{48, 200} {
		all := newProfileSensor(1, 40, 400)
		stop := simulatedSensor{times: all.times[:900], counts: all.counts[:900], endTime: all.times[900]}
		source := newTestSource(t, stop.formatFile(time.DateTime, 0))
		loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
		all.times, all.counts = slices.Delete(all.times, 300, 300+deletedCount), slices.Delete(all.counts, 300, 300+deletedCount)
		writeFile(t, source.Path, all.formatFile(time.DateTime, 0))
		noisy := testutil.RequireValue(restartSource(source, Options{}).LoadTrainingSeries(all.getClock("America/Chicago")))
		testutil.RequireEqual(t, "hours with a noisy count", noisy.CountReadings(), len(all.times))
	}
}
