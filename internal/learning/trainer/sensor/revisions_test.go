package sensor

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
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
	knownissue.ExpectFailure(t, "a correction of the sensor's clock by more than 26 hours misplaces noisy counts", func() error {
		return checkClockErrors(t, newSimulatedSensor(1, time.Hour, 0), time.DateTime, -48*time.Hour, 0)
	})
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
