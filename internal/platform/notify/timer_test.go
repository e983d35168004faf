package notify

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestActiveTimerExpiresAtItsTimeoutUnlessStoppedOrReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second + 3 // No multiple of timerStepCount.
		startTime, expiries := time.Now(), make(chan time.Duration, 2)
		timer := StartActiveTimer(timeout, func() { expiries <- time.Since(startTime) })
		time.Sleep(timeout / timerStepCount) // Reset races with the end of a step.
		timer.Reset(timeout)
		testutil.RequireEqual(t, "time of the expiry", <-expiries, timeout/timerStepCount+timeout)

		timer.Reset(timeout)
		time.Sleep(timeout - 1)
		timer.Stop()
		time.Sleep(time.Hour)
		testutil.RequireEqual(t, "number of expiries after Stop", len(expiries), 0)
	})
}

func TestSuspensionConsumesOneStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, expiries := time.Now(), make(chan time.Duration)
		timer := StartActiveTimer(4*time.Second, func() { expiries <- time.Since(startTime) })
		timer.timer.Reset(time.Hour) // The runtime ends the first step only when the process resumes.
		testutil.RequireEqual(t, "time of the expiry", <-expiries, time.Hour+3*time.Second)
	})
}

func TestActiveTimeoutIsTheCauseOfItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := WithActiveTimeout(t.Context(), time.Minute)
		defer cancel()
		<-ctx.Done()
		testutil.RequireEqual(t, "time of the expiry", time.Since(startTime), time.Minute)
		testutil.RequireEqual(t, "cause", context.Cause(ctx), context.DeadlineExceeded)
	})
}
