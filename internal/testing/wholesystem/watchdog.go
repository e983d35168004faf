package wholesystem

import (
	"fmt"
	"os"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"
)

// watchVirtualClock prints the goroutines that wait for a mutex once tickCount has stood still for a minute.
// Such a wait is not durable, so it stops the virtual clock for good if the holder waits for that clock.
// So does a loop that never blocks, which the stacks of SIGQUIT show. The test then fails at its timeout; a
// machine that is only slow fails nothing.
func watchVirtualClock(name string, tickCount *atomic.Int64) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for previousCount, changeTime := int64(0), time.Now(); time.Since(changeTime) < time.Minute; {
			if count := tickCount.Load(); count != previousCount {
				previousCount, changeTime = count, time.Now()
			}
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
		}
		var profile strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A strings.Builder never fails.
		fmt.Fprintf(os.Stderr, "the virtual clock of %s stood still for a minute; goroutines in mutex waits:\n", name)
		for stack := range strings.SplitSeq(profile.String(), "\n\n") {
			if strings.Contains(stack, "Mutex).Lock") || strings.Contains(stack, "Mutex).RLock") {
				fmt.Fprintf(os.Stderr, "%s\n\n", stack)
			}
		}
	}()
	return func() { close(stopped) }
}
