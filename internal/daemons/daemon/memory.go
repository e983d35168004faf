package daemon

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
)

// LimitGarbage keeps the memory of a command near its live memory once that exceeds softLimit bytes, until
// stop is called. The collector would otherwise let it double. It leaves an existing limit as it is.
func LimitGarbage(softLimit int64) (stop func()) {
	if debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return func() {}
	}
	debug.SetMemoryLimit(softLimit)
	stopTask := parallel.StartTask(context.Background(), func(ctx context.Context) { maintainHeadroom(ctx, softLimit) })
	return func() {
		stopTask()
		debug.SetMemoryLimit(math.MaxInt64)
	}
}

// maintainHeadroom raises the memory limit above configuredLimit while the live memory approaches
// it, until ctx is done. The collector would otherwise use half of all cores and free nothing.
func maintainHeadroom(ctx context.Context, configuredLimit int64) {
	for currentLimit := configuredLimit; notify.WaitForDuration(ctx, headroomCheckInterval) == nil; {
		liveSize := measureLiveMemory()
		if limit := max(configuredLimit, liveSize+liveSize/headroomDivisor); limit != currentLimit {
			debug.SetMemoryLimit(limit) // It stops all goroutines.
			currentLimit = limit
		}
	}
}

// measureLiveMemory returns the bytes that count against the limit directly after a collection.
func measureLiveMemory() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	size := samples[0].Value.Uint64() + samples[1].Value.Uint64()
	for _, sample := range samples[2:] {
		size -= sample.Value.Uint64()
	}
	return int64(size)
}
