package sensor

import (
	"errors"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestNoisyCountsStayAtTheirRowsIfTheNotationChangesInAWrongZone(t *testing.T) {
	for name, testCase := range map[string]struct {
		interval time.Duration
		// hourCount is the length of the file at the change of the notation. The clock is set back after 338 hours.
		hourCount           int
		wrongZone, newLabel string
	}{
		"across a clock change": {time.Hour, 340, "America/Bogota", labelStart},
		"with another label":    {15 * time.Minute, 12 * HoursPerDay, "Europe/Berlin", labelEnd},
		"beyond 14 hours":       {time.Hour, 12 * HoursPerDay, "Pacific/Auckland", labelStart},
	} {
		t.Run(name, func(t *testing.T) {
			checkNotationChange := func(timeZone string) error {
				stop, checker := newSimulatedSensor(1, testCase.interval, 0), disclosureChecker{map[float32][]int{}, map[int]bool{}}
				stop.advanceHours(testCase.hourCount)
				source := newTestSource(t, stop.formatFile(time.RFC3339, 0))
				source.Options.IntervalLabel = labelStart
				_, err := checker.checkTraining(source, stop.getClock(timeZone), 0)
				testutil.RequireNoError(t, err)

				stop.advanceHours(HoursPerDay)
				writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
				source = restartSource(source, Options{IntervalLabel: testCase.newLabel})
				if _, err = source.LoadTrainingSeries(stop.getClock(timeZone)); errors.Is(err, trainer.ErrNoData) {
					return nil // Withheld hours are not misplaced.
				}
				testutil.RequireNoError(t, err)
				_, err = checker.checkTraining(source, stop.getClock(timeZone), 0)
				return err
			}
			testutil.RequireNoError(t, checkNotationChange("America/Chicago"))
			testutil.RequireNoError(t, checkNotationChange(testCase.wrongZone))
		})
	}
}
