package unit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// runWithFakeClock runs the daemon in a synctest bubble, whose clock starts in 2000 and cannot
// be set back. Only code inside the bubble may close the channel of the daemon's context.
func (u *testUnit) runWithFakeClock(ctx context.Context, clockAdvance time.Duration) (err error) {
	u.config.FS = u.fs
	stopRequested := ctx.Done()
	synctest.Test(u.T, func(*testing.T) {
		time.Sleep(clockAdvance)
		var daemon *Daemon
		if daemon, err = New(u.config); err != nil {
			return
		}
		daemonContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		go func() {
			<-stopRequested
			cancel()
		}()
		err = daemon.Run(daemonContext)
	})
	return err
}

// The stores run outside the bubble, and their blocks are from 2027.
func TestUnitWithAWrongWallClockSavesUpdates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, clockAdvance := range map[string]time.Duration{"decades behind": 0, "decades ahead": 90 * year} {
		t.Run(name, func(t *testing.T) {
			u := newTestUnit(t, mockstore.Options{})
			stop := testutil.RunUntilCleanup(t, func(ctx context.Context) error { return u.runWithFakeClock(ctx, clockAdvance) })
			defer stop()
			u.waitForLog(`"update saved" round=1`)
			u.network.FinishRounds(1)
			u.waitForLog(`"update saved" round=2`)
		})
	}
}
