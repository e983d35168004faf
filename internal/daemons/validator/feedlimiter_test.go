package validator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The durations are those of a simulated clock.
func TestFeedLimiterSlowsOnlyRepeatedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastHeight, blockSize = ledgersync.MinSkippedBlockCount, 2 << 10
		limiter := newFeedLimiter()
		measureReplay := func() time.Duration {
			startTime := time.Now()
			for height := uint64(1); height <= lastHeight; height++ {
				time.Sleep(limiter.getDelay())
				limiter.recordBlock(height, lastHeight, blockSize, 1)
			}
			return time.Since(startTime).Truncate(time.Second)
		}
		// 16 MiB at 2 MiB/s and at 8 KiB/s, each after its burst.
		testutil.RequireEqual(t, "first replay", measureReplay(), (16<<20-feedBurstSize)/feedBytesPerSecond*time.Second)
		testutil.RequireEqual(t, "second replay", measureReplay(), 1535*time.Second)
	})
}
