package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMapKeepsOrderAndLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, delays := time.Now(), []time.Duration{3, 1, 1, 2}
		sleep := func(_ context.Context, delay time.Duration) (time.Duration, error) {
			time.Sleep(delay)
			return time.Since(startTime), nil
		}
		results, err := Map(t.Context(), delays, 2, sleep)
		if expected := []time.Duration{3, 1, 2, 4}; err != nil || !slices.Equal(results, expected) {
			t.Fatalf("end times are %v with error %v, expected %v", results, err, expected)
		}
	})
}

func TestForEachStopsAtFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := errors.New("job 1 failed")
		var startedCount atomic.Int32
		err := ForEach(t.Context(), 100, 3, func(ctx context.Context, index int) error {
			if startedCount.Add(1); index == 1 {
				time.Sleep(time.Second)
				return expected
			}
			if <-ctx.Done(); index == 0 {
				return nil // Its worker must not start another job.
			}
			return ctx.Err()
		})
		if !errors.Is(err, expected) || startedCount.Load() != 3 {
			t.Fatalf("error is %v after %d jobs, expected %v after 3", err, startedCount.Load(), expected)
		}
	})
}

func TestForEachLeavesCancellationToJob(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	expected := errors.New("classified cancellation")
	if err := ForEach(ctx, 2, 1, func(context.Context, int) error { return expected }); !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestStartTaskCancelsAndWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasReturned := false
		StartTask(t.Context(), func(ctx context.Context) {
			<-ctx.Done()
			time.Sleep(time.Second)
			hasReturned = true
		})()
		if !hasReturned {
			t.Fatal("stop returned before the task")
		}
	})
}
