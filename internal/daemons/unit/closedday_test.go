package unit

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
)

func TestNewStopHasNoCountOnItsClosedDay(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		const closedIndex = 4
		isClosed := func(age int) bool { return age > 6*series.HoursPerDay && age <= series.HoursPerWeek }
		u.startForecasts(newHourlySource(time.Now(), "UTC", 13*series.HoursPerDay, isClosed))
		count := u.waitForForecast("^ok,").Hours[closedIndex].Count
		knownissue.ExpectFailure(t, "a stop that closes on one day of the week has counts for it until its second week", func() error {
			if count != nil {
				return fmt.Errorf("the forecast has %v passengers for an hour of the closed day", *count)
			}
			return nil
		})
	})
}
