package daemon

import (
	"context"
	"runtime/debug"
	"runtime/metrics"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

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
