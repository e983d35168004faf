//go:build external

package testutil

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// `make race` runs this first. Under the race detector of Go 1.26, it crashes without the overlay of tools/write_race_overlay.sh.
func TestDueTimersFireOnSeveralThreadsOfOneBubble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 20_000 {
					if firingTime := <-time.After(0); !firingTime.Equal(startTime) {
						t.Errorf("a timer of duration 0 fired at %v, expected %v", firingTime, startTime)
						return
					}
				}
			})
		}
		group.Wait()
	})
}
