package privacy

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestFaultySensorGivesNoDataWithItsCause(t *testing.T) {
	getRampCount := func(index int) int { return index }
	for expected, test := range map[string]struct {
		hourCount, nowIndex int
		getCount            func(int) int
	}{
		"sensor is stale: its latest reading is 72 hours old": {200, 272, getRampCount},
		"no complete hour of the last 53 weeks":               {200, -10, getRampCount},
		"sensor is stuck: its last 24 hourly counts":          {200, 200, func(index int) int { return min(index, 176) }},
		"sensor is stuck: its last 168 hourly counts":         {200, 200, func(index int) int { return max(32-index, 0) }},
		"167 complete hours have a reading":                   {167, 170, getRampCount},
	} {
		unit := newUnit(newFile(0, 0))
		for index := range test.hourCount {
			unit.file.counts[index] = float32(test.getCount(index))
		}
		if _, err := unit.loadCounts(newClock(test.nowIndex)); !errors.Is(err, trainer.ErrNoData) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrNoData with %q", err, expected)
		}
		unit.file = newFile(MinTrainingHours, 1)
		requireRange(t, unit.requireCounts(t, MinTrainingHours), 0, MinTrainingHours)
	}
}

// The file has passengers up to hour 199, and then zeros for the rest of the day.
func TestHourEntersTheLogOnceItHasSettledAndTheFileWasWritten(t *testing.T) {
	const minute, year = time.Minute, 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		// The times are relative to the end of hour 199.
		ledgerTime, deviceTime, modificationTime, settleDelay time.Duration
		loggedCount, exactCount                               int
	}{
		"open hour":                     {-minute, -minute, -2 * minute, 0, 199, 199},
		"export of the open hour":       {30 * minute, 30 * minute, -55 * minute, 0, 199, 199},
		"write just before the end":     {minute, minute, -time.Second, 0, 199, 200},
		"write after the end":           {minute, minute, time.Second, 0, 200, 200},
		"within the delay":              {5 * minute, 5 * minute, minute, 10 * minute, 199, 199},
		"no write after the delay":      {20 * minute, 20 * minute, minute, 10 * minute, 199, 200},
		"write after the delay":         {20 * minute, 20 * minute, 11 * minute, 10 * minute, 200, 200},
		"zeros after the export":        {600 * minute, 600 * minute, minute, 0, 200, 200},
		"device's clock is ahead":       {30 * minute, year + 30*minute, year - 55*minute, 0, 199, 200},
		"device's clock is behind":      {30 * minute, 30*minute - year, minute - year, 0, 199, 200},
		"modification time is in 2000":  {30 * minute, 30 * minute, -25 * year, 0, 199, 200},
		"writer's clock is slow":        {minute, minute, -3 * minute, 0, 199, 199},
		"writer's clock is ahead":       {-minute, -minute, year, 0, 199, 199},
		"ledger's time is hours ahead":  {600 * minute, -30 * minute, -40 * minute, 0, 199, 209},
		"ledger's time is hours behind": {-600 * minute, minute, time.Second, 0, 190, 190},
	} {
		synctest.Test(t, func(t *testing.T) {
			unit, endTime := newUnit(newFile(200, 1)), getTime(200)
			for index := 200; index < 216; index++ {
				unit.file.counts[index] = 0
			}
			time.Sleep(time.Until(endTime.Add(test.deviceTime)))
			unit.file.modificationTime, unit.file.settleDelay = endTime.Add(test.modificationTime), test.settleDelay
			clock := trainer.Clock{Now: endTime.Add(test.ledgerTime)}
			exact, counts := testutil.RequireValue(unit.newSource().LoadExactSeries(clock)), testutil.RequireValue(unit.loadCounts(clock))
			if len(counts) != test.loggedCount || len(exact.Counts) != test.exactCount {
				t.Errorf("%s: %d hours are logged and %d complete, expected %d and %d", name, len(counts), len(exact.Counts), test.loggedCount, test.exactCount)
			}
		})
	}
}

func TestSlowModificationTimeHidesNoHourAfterAnObservedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unit := newUnit(newFile(199, 1))
		source := unit.newSource()
		time.Sleep(time.Until(getTime(200).Add(-10 * time.Second)))
		for _, expected := range []int{199, 200} {
			unit.file.setCounts(0, expected, 1)
			unit.file.modificationTime = time.Now().Add(-3 * time.Minute)
			exact := testutil.RequireValue(source.LoadExactSeries(trainer.Clock{Now: time.Now()}))
			testutil.RequireEqual(t, "complete hours", len(exact.Counts), expected)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestUnverifiedClockAppendsNothing(t *testing.T) {
	unit := newUnit(newFile(220, 10))
	expected := unit.requireCounts(t, 200)
	counts, err := unit.loadCounts(trainer.Clock{Now: getTime(220), IsUnverified: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "noisy counts", counts, expected)
}

func TestWrongTimestampDoesNotBlockTheLog(t *testing.T) {
	for _, wrongIndex := range []int{201, 230, 9000} {
		unit := newUnit(newFile(200, 10))
		unit.file.counts[wrongIndex] = 5
		unit.requireCounts(t, 200)
		unit.file.setCounts(200, 210, 10)
		requireRange(t, unit.requireCounts(t, 210), 0, 210)
	}
}

// One wrong time server can give the ledger and the sensor the same error.
func TestEntriesOfAWrongClockBlockTheLogForAtMostADayAndKeepTheirCounts(t *testing.T) {
	for _, errorHours := range []int{20, 100, 5000} {
		t.Run(fmt.Sprint(errorHours, " hours"), func(t *testing.T) {
			unit := newUnit(newFile(200, 10))
			trainAt := func(hourIndex int) map[int]float32 {
				unit.file.modificationTime = getTime(hourIndex)
				return unit.requireCounts(t, hourIndex)
			}
			trainAt(200)
			wrongIndex := 200 + errorHours
			unit.file.setCounts(wrongIndex, wrongIndex+2, 10)
			expected := trainAt(wrongIndex + 2)
			unit.keySeed++
			var counts map[int]float32
			for _, hourIndex := range []int{210, wrongIndex - 26, wrongIndex + 10} {
				unit.file.setCounts(200, hourIndex+1, 10)
				counts = trainAt(max(210, hourIndex))
			}
			requireSubset(t, counts, expected)
			if gapCount := wrongIndex + 10 - len(counts); gapCount > 26 {
				t.Errorf("%d hours are gaps, expected at most 26", gapCount)
			}
		})
	}
}
