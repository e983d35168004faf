package sensor

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestCopyWithANewModificationTimeEndsNoHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop := newProfileSensor(1, 12, 400)
		time.Sleep(time.Until(stop.endTime.Add(time.Minute)))
		countHours := func(modificationTime time.Time) int {
			source := newTestSource(t, stop.formatFile(time.DateTime, 0))
			testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
			return testutil.RequireValue(source.LoadTrainingSeries(trainer.Clock{Now: time.Now(), TimeZone: "America/Chicago"})).CountReadings()
		}
		expected, actual := countHours(stop.times[len(stop.times)-1].Add(5*time.Minute)), countHours(time.Now())
		testutil.RequireEqual(t, "complete hours of the export", expected, len(stop.times)-1)
		knownissue.ExpectFailure(t, "a copy with a new modification time ends the open hour of an export", func() error {
			if actual != expected {
				return fmt.Errorf("training uses %d hours of the copy, expected %d", actual, expected)
			}
			return nil
		})
	})
}

func TestSortedTimesOfAServiceDateBelongToTheNextDay(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 200)
	file.addServiceDays("service_date,time,boardings", 3, 60, func(int) bool { return true })
	testutil.RequireNoError(t, file.compareCounts(0))
	slices.Sort(file.lines[1:])
	knownissue.ExpectFailure(t, "times after midnight count a day early in a file that is sorted by service date and time", func() error { return file.compareCounts(0) })
}

func TestSlowModificationTimeHidesNoHourAtAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop := newProfileSensor(1, 12, 400)
		time.Sleep(time.Until(stop.endTime.Add(5 * time.Second)))
		source, modificationTime := newTestSource(t, stop.formatFile(time.DateTime, 0)), time.Now().Add(-3*time.Minute)
		testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
		series := testutil.RequireValue(source.LoadExactSeries(trainer.Clock{Now: time.Now(), TimeZone: "America/Chicago"}))
		knownissue.ExpectFailure(t, "after a start, the last hour of a file with a slow modification time waits for the next write", func() error {
			if hourCount := series.CountReadings(); hourCount != len(stop.times) {
				return fmt.Errorf("the series has %d hours, expected %d", hourCount, len(stop.times))
			}
			return nil
		})
	})
}
