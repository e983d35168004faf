// Package parallel runs jobs on goroutines that do not outlive their caller.
package parallel

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ForEach calls runJob for the indexes below jobCount, in ascending order and at most limit at a time. The first
// error cancels the context of the running jobs, prevents further ones, and is the result. Only runJob reports the
// end of ctx, so that it can classify that error.
func ForEach(ctx context.Context, jobCount, limit int, runJob func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(limit, jobCount) {
		group.Go(func() error {
			for index := int(startedCount.Add(1) - 1); index < jobCount; index = int(startedCount.Add(1) - 1) {
				if err := runJob(ctx, index); err != nil {
					startedCount.Store(int64(jobCount))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Map is ForEach for the elements of inputs, and returns their results in the same order, also after an error.
func Map[In, Out any](ctx context.Context, inputs []In, limit int, runJob func(context.Context, In) (Out, error),
) ([]Out, error) {
	results := make([]Out, len(inputs))
	return results, ForEach(ctx, len(inputs), limit, func(ctx context.Context, index int) (err error) {
		results[index], err = runJob(ctx, inputs[index])
		return err
	})
}

// StartTask calls runTask on a new goroutine. stop cancels its context, and waits until it has returned.
func StartTask(ctx context.Context, runTask func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() { runTask(ctx) })
	return func() {
		cancel()
		task.Wait()
	}
}
