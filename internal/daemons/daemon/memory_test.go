package daemon

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestMemoryLimitFollowsLiveMemoryAndReturns(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	synctest.Test(t, func(t *testing.T) {
		const configuredLimit, liveSize = 256 << 20, 300 << 20
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go maintainHeadroom(ctx, configuredLimit)
		collectAndGetLimit := func() int64 {
			runtime.GC()
			time.Sleep(2 * headroomCheckInterval)
			return debug.SetMemoryLimit(-1)
		}
		live := make([]byte, liveSize)
		if limit, expected := collectAndGetLimit(), int64(liveSize+liveSize/headroomDivisor); limit < expected {
			t.Errorf("limit is %d with %d live bytes, expected at least %d", limit, liveSize, expected)
		}
		runtime.KeepAlive(live)
		if limit := collectAndGetLimit(); limit != configuredLimit {
			t.Errorf("limit is %d after the release, expected %d", limit, configuredLimit)
		}
	})
}

func TestLimitGarbageKeepsAnExistingLimitAndRemovesItsOwn(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	stop := LimitGarbage(1 << 40)
	LimitGarbage(1 << 41)()
	during := debug.SetMemoryLimit(-1)
	if stop(); during != 1<<40 || debug.SetMemoryLimit(-1) != math.MaxInt64 {
		t.Errorf("limit is %d and then %d, expected 2^40 and then none", during, debug.SetMemoryLimit(-1))
	}
}
