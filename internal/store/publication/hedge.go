package publication

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// attempt is one way to obtain a value. It returns soon after its context ends.
type attempt[T any] func(context.Context) (T, error)

// runHedged returns the first successful result of attempts. It starts them in order: one
// at once, another after each failure, and after hedgeTimer as many as needed for
// protocol.WeakQuorum to run, so that one of them does not depend on a faulty depot.
func runHedged[T any](ctx context.Context, hedgeTimer <-chan time.Time, attempts ...attempt[T]) (T, error) {
	type result struct {
		value T
		err   error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	results := make(chan result, len(attempts))
	concurrency, startedCount := 1, 0
	var errs []error
	for len(errs) < len(attempts) {
		for ; startedCount < min(len(attempts), len(errs)+concurrency); startedCount++ {
			run := attempts[startedCount]
			group.Go(func() {
				value, err := run(ctx)
				results <- result{value, err}
			})
		}
		select {
		case <-hedgeTimer:
			concurrency, hedgeTimer = protocol.WeakQuorum, nil // A closed channel stays ready.
		case result := <-results:
			if result.err == nil {
				return result.value, nil
			}
			errs = append(errs, result.err)
		}
	}
	var zero T
	return zero, errors.Join(append(errs, errors.New("no source is left"))...)
}

// retryUntilSuccess repeats operation, with growing delays, until it succeeds or ctx ends.
// It logs the failures whose number is a power of two from 8, about 3 s after the first.
func (p *Publisher) retryUntilSuccess(ctx context.Context, operationName string, operation func() error) error {
	delay := minRetryDelay
	for failureCount := 1; ; failureCount++ {
		err := operation()
		if err == nil {
			return nil
		}
		if err := notify.WaitForDuration(ctx, delay); err != nil {
			return err
		}
		if failureCount >= 8 && failureCount&(failureCount-1) == 0 {
			p.config.Logger.Warn("operation keeps failing", "operation", operationName, "failure_count", failureCount, "error", err)
		}
		delay = min(2*delay, maxRetryDelay)
	}
}
