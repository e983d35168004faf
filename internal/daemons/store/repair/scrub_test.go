package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestScrubbingKeepsItsRateWithFewWakeups(t *testing.T) {
	const totalSize, expectedDuration = 10*scrubBytesPerSecond + burstSize, 10 * time.Second
	for _, size := range []int{minFileCost, 42_000, 2_000_000, totalSize / 8} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := rate.NewLimiter(scrubBytesPerSecond, burstSize), time.Now()
			wakeTimes := map[time.Time]bool{}
			for range totalSize / size {
				waitForScrubBatch(t.Context(), limiter, size)
				testutil.RequireNoError(t, waitForRate(t.Context(), limiter, size))
				wakeTimes[time.Now()] = true
			}
			if duration := time.Since(startTime); (duration-expectedDuration).Abs() > 2*scrubBatchInterval || len(wakeTimes) > 100 {
				t.Errorf("files of %d bytes took %v and %d wakeups, expected %v and at most 100",
					size, duration, len(wakeTimes), expectedDuration)
			}
			startTime = time.Now()
			waitForScrubBatch(t.Context(), rate.NewLimiter(rate.Inf, 0), size)
			testutil.RequireEqual(t, "wait without a limit", time.Since(startTime), 0)
		})
	}
}
