package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// RetryWhileUnavailable repeats operation, with a backoff, while it fails with ErrUnavailable. A
// single read fails at once if no source accepts a connection; this outlasts such an outage,
// also if up to two depots serve invalid data during it.
// When ctx ends first, the error matches its cause and describes the last failure.
func RetryWhileUnavailable(ctx context.Context, operation func() error) error {
	var lastErr error
	for failureCount := 0; ; failureCount++ {
		err := operation()
		if !isOutage(err) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if notify.WaitForDuration(ctx, computeBackoff(failureCount, maxBackoff)) != nil {
			return fmt.Errorf("%w; last failure: %w", context.Cause(ctx), lastErr)
		}
	}
}

// computeRetryDelay separates two requests to one source in an operation that has lasted duration.
// Thousands of units that kept asking each depot every second would fill a slow link with handshakes.
func computeRetryDelay(failureIndex int, duration time.Duration) time.Duration {
	return computeBackoff(failureIndex, max(maxBackoff, duration/retryDelayDivisor))
}

// computeBackoff returns a random pause that grows with attemptCount, up to limit.
func computeBackoff(attemptCount int, limit time.Duration) time.Duration {
	return flow.Backoff{Min: minBackoff, Max: limit}.DrawDelay(attemptCount)
}

// errInterrupted marks a response that began and then failed.
var errInterrupted = errors.New("response was interrupted")

func markInterrupted(err error) error { return fmt.Errorf("%w: %w", errInterrupted, err) }

// isRetryable reports whether a request that failed with err may succeed at the same source.
func isRetryable(err error) bool {
	return isTimeout(err) || errors.Is(err, errInterrupted) || errors.Is(err, ErrStale) || getResponseCode(err).IsRetryable()
}
