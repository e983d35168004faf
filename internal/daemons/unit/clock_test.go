package unit

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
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
