package audit

import (
	"context"
	"sync"
)

// download is a request that runs ahead of its consumer. A bounded queue of downloads keeps
// their order and limits their memory.
type download[T any] struct {
	// isDone is closed once value and err are set.
	isDone chan struct{}
	value  T
	err    error
}

// startDownload waits for space in queue and then runs fetch in group, unless ctx ends first.
func startDownload[T any](ctx context.Context, group *sync.WaitGroup, queue chan<- *download[T], fetch func() (T, error)) {
	started := &download[T]{isDone: make(chan struct{})}
	select {
	case queue <- started:
		group.Go(func() {
			defer close(started.isDone)
			started.value, started.err = fetch()
		})
	case <-ctx.Done():
	}
}

// receiveDownload returns the result of the next download in queue.
func receiveDownload[T any](ctx context.Context, queue <-chan *download[T]) (value T, err error) {
	select {
	case next := <-queue:
		return next.waitForResult(ctx)
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

func (d *download[T]) waitForResult(ctx context.Context) (value T, err error) {
	select {
	case <-d.isDone:
		return d.value, d.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}
