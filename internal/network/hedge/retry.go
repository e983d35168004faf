package hedge

import (
	"context"
	"log/slog"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// RetryBackoff separates the attempts of an operation between depots.
var RetryBackoff = flow.Backoff{Min: 25 * time.Millisecond, Max: time.Second}

// RetryUntilSuccess repeats operation, with growing delays, until it succeeds or ctx ends.
// It logs the failures whose number is a power of two from 8, about 3 s after the first.
func RetryUntilSuccess(ctx context.Context, logger *slog.Logger, operationName string, operation func() error) error {
	for failureCount := 1; ; failureCount++ {
		err := operation()
		if err == nil {
			return nil
		}
		if err := notify.WaitForDuration(ctx, RetryBackoff.GetDelay(failureCount-1)); err != nil {
			return err
		}
		if failureCount >= 8 && failureCount&(failureCount-1) == 0 {
			logger.Warn("operation keeps failing", "operation", operationName, "failure_count", failureCount, "error", err)
		}
	}
}
