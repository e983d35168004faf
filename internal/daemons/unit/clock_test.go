package unit

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The virtual clock starts in 2000, and the blocks are from 2027.
func TestUnitWithAWrongWallClockSavesUpdates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, clockAdvance := range map[string]time.Duration{"decades behind": 0, "decades ahead": 90 * year} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				time.Sleep(clockAdvance)
				u.startDaemon()
				u.waitForLog(`"update saved" round=1`)
				u.network.FinishRounds(1)
				u.waitForLog(`"update saved" round=2`)
			})
		})
	}
}

// requireForecastFrom expects that the forecast starts with the hour that contains now.
func (u *testUnit) requireForecastFrom(now time.Time) {
	u.Helper()
	testutil.RequireEqual(u.T, "first hour", u.waitForForecast("^ok,").Hours[0].Start, now.UTC().Truncate(time.Hour).Format(time.RFC3339))
}

func TestForecastAfterAStartDuringAStallFollowsTheOwnClock(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime().Add(5 * time.Hour)))
		u.config.Source = &laggingSource{}
		u.config.Trainer = crowding.NewTrainer(u.config.Source)
		u.startDaemon()
		time.Sleep(3 * time.Minute)
		u.requireForecastFrom(time.Now())
	})
}

func TestNewBlockCorrectsAClockThatIsAhead(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime().Add(5 * time.Hour)))
		u.config.Source = &laggingSource{}
		u.config.Trainer = crowding.NewTrainer(u.config.Source)
		u.startDaemon()
		u.waitForLog("round ended")
		u.appendBlockAfter(time.Second)
		time.Sleep(20 * time.Second)
		u.requireForecastFrom(testchain.StartTime.ToTime())
	})
}

func TestClockThatIsMinutesAheadEndsNoHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hourEnd := time.Now().Truncate(time.Hour).Add(time.Hour)
		time.Sleep(time.Until(hourEnd.Add(2 * time.Minute)))
		for verifiedTime, isUnverified := range map[time.Time]bool{hourEnd.Add(-8 * time.Minute): true, hourEnd.Add(time.Minute): false, {}: true} {
			d := task{Daemon: &Daemon{}}
			d.forecastSettings.Store(&trainerSettings{})
			d.ledgerTime.suspendedDuration = measureSuspendedDuration()
			d.ledgerTime.arrivalTime, d.ledgerTime.bounds.earliest = time.Now(), verifiedTime
			testutil.RequireEqual(t, "clock is unverified after a block of "+verifiedTime.String(), d.buildForecastRequest().Clock.IsUnverified, isUnverified)
		}
	})
}

// clockRecorder is a forecaster that records the clock of its last forecast.
type clockRecorder struct {
	countingTrainer
	clock atomic.Pointer[trainer.Clock]
}

func (*clockRecorder) CanPredict() bool { return true }

func (c *clockRecorder) Forecast(_ context.Context, request *trainer.Request, _ *series.Series, hourCount int) ([]float32, error) {
	c.clock.Store(&request.Clock)
	return make([]float32, hourCount), nil
}

func TestForecastIsRepeatedOnceTheClockIsVerified(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		recorder := &clockRecorder{}
		u.config.Source, u.config.Trainer = newHourlySource(time.Now(), "UTC", 3*series.HoursPerWeek, nil), recorder
		u.startDaemon()
		u.runUntil(0)
		u.stop()
		u.setFaults(refuseUntil(time.Now().Add(10 * time.Second)))
		u.startDaemon()
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "clock is unverified without a head", recorder.clock.Load().IsUnverified, true)
		time.Sleep(2 * time.Minute)
		testutil.RequireEqual(t, "clock is unverified after a head", recorder.clock.Load().IsUnverified, false)
	})
}

// The virtual clock starts in 2000, and the blocks are from 2027.
func TestStoredBlockCorrectsAClockThatIsBehindWithoutALink(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		recorder := &clockRecorder{}
		u.config.Source, u.config.Trainer = &laggingSource{}, recorder
		u.startDaemon()
		u.runUntil(1)
		u.stop()
		u.setFaults(mockstore.NeverRespond())
		u.startDaemon()
		time.Sleep(time.Second)
		u.requireForecastFrom(u.network.GetHead().Last.Header.Time.ToTime())
		testutil.RequireEqual(t, "clock is unverified without a head", recorder.clock.Load().IsUnverified, true)
	})
}

// simulateSuspension moves the past of l, as if the machine had been suspended for duration.
func simulateSuspension(l *ledgerTime, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.suspendedDuration, l.bounds = l.suspendedDuration-duration, timeBounds{earliest: l.bounds.earliest.Add(-duration), latest: l.bounds.latest.Add(-duration)}
}

func observeTwoHeads(l *ledgerTime) {
	for height := range uint64(2) {
		time.Sleep(time.Second)
		l.observeHead(&protocol.HeaderProof{Header: protocol.Header{Height: height, Time: protocol.NewTimestamp(time.Now())}})
	}
}

func TestSuspensionDoesNotMakeACorrectClockWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock ledgerTime
		observeTwoHeads(&clock)
		simulateSuspension(&clock, 30*time.Hour)
		testutil.RequireEqual(t, "error of the time", time.Since(clock.getCurrentTime()), 0)
	})
}

func TestSuspensionDoesNotMakeAWrongClockCorrect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, lead := range []time.Duration{-time.Hour, -5 * time.Minute, 5 * time.Minute, time.Hour} {
			var clock ledgerTime
			observeTwoHeads(&clock)
			simulateSuspension(&clock, 30*time.Hour)
			bounds := clock.getBounds()
			testutil.RequireEqual(t, "time for a clock that is ahead by "+lead.String(), bounds.selectTime(time.Now().Add(lead)), bounds.earliest)
		}
	})
}

func TestSuspensionAtTheMonthlyLimitDoesNotProlongThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := task{Daemon: &Daemon{}}
		observeTwoHeads(&d.ledgerTime)
		startTime := time.Now()
		time.AfterFunc(time.Hour, func() {
			d.ledgerTime.mutex.Lock()
			defer d.ledgerTime.mutex.Unlock()
			d.ledgerTime.suspendedDuration -= 30 * time.Hour
		})
		d.waitWhileBefore(t.Context(), startTime.Add(40*time.Hour))
		testutil.RequireEqual(t, "time awake", time.Since(startTime).Round(10*time.Minute), 10*time.Hour)
	})
}

func TestForwardStepOfTheWallClockIsNoSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 30 * time.Hour
		var clock ledgerTime
		observeTwoHeads(&clock)
		clock.bounds = timeBounds{earliest: clock.bounds.earliest.Add(-step), latest: clock.bounds.latest.Add(-step)}
		testutil.RequireEqual(t, "correction of the wall clock", time.Since(clock.getCurrentTime()).Round(time.Minute), step)
	})
}
