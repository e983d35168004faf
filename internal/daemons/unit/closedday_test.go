package unit

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// One day without readings may be an outage, after which the stop needs its forecast.
func TestStopHasNoCountOnADayOnWhichItHasClosedTwice(t *testing.T) {
	for dayCount, expectsCount := range map[int]bool{13: true, 15: false} {
		t.Run(fmt.Sprint(dayCount, " days"), func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				time.Sleep(time.Until(testchain.StartTime.ToTime()))
				const closedIndex = 4
				isClosed := func(age int) bool { return (age-1)%series.HoursPerWeek >= 6*series.HoursPerDay }
				u.startForecasts(newHourlySource(time.Now(), "UTC", dayCount*series.HoursPerDay, isClosed))
				hasCount := u.waitForForecast("^ok,").Hours[closedIndex].Count != nil
				testutil.RequireEqual(t, "presence of a count on the closed day", hasCount, expectsCount)
			})
		})
	}
}
