// Package tiles runs the tiles of package aggregate on several cores.
package tiles

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
)

// maxWorkerCount limits the goroutines of one pass, each with about 1 MB of buffers. The sequential
// hash of the model file takes about a tenth of the work, so more of them gain nothing.
const maxWorkerCount = 12

// NewScheduler returns a scheduler that starts no tile after ctx has ended, and then fails with its
// cause. It is safe for concurrent use, and returns only after all its goroutines have.
func NewScheduler(ctx context.Context) aggregate.Scheduler {
	return func(tileCount int, newWorker func() []aggregate.Stage) error {
		workers := make([][]aggregate.Stage, min(tileCount, runtime.GOMAXPROCS(0), maxWorkerCount))
		for index := range workers {
			workers[index] = newWorker()
		}
		// A tile takes a token from its channel before each ordered stage, and its predecessor supplies that
		// token after the same stage. Tiles start in order, so the lowest unfinished one never waits.
		turns := make([]chan struct{}, tileCount+1)
		for index := 1; index <= tileCount; index++ {
			turns[index] = make(chan struct{}, len(workers[0]))
		}
		turns[0] = make(chan struct{})
		close(turns[0])
		var startedCount atomic.Int64
		group, ctx := errgroup.WithContext(ctx)
		for _, stages := range workers {
			group.Go(func() error {
				for {
					tileIndex := int(startedCount.Add(1) - 1)
					if tileIndex >= tileCount {
						return nil
					}
					if err := processTile(ctx, stages, tileIndex, turns[tileIndex], turns[tileIndex+1]); err != nil {
						return err
					}
				}
			})
		}
		return group.Wait()
	}
}

func processTile(ctx context.Context, stages []aggregate.Stage, tileIndex int, turn, nextTurn chan struct{}) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := stages[0](tileIndex); err != nil {
		return err
	}
	for _, stage := range stages[1:] {
		select {
		case <-turn:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := stage(tileIndex); err != nil {
			return err
		}
		nextTurn <- struct{}{}
	}
	return nil
}
