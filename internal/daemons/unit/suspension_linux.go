package unit

import (
	"time"

	"golang.org/x/sys/unix"
)

// measureSuspendedDuration returns the time for which the machine has been suspended since it booted.
func measureSuspendedDuration() time.Duration {
	// A delay between the two readings can only lower the result.
	var duration time.Duration
	for range 3 {
		var boot, monotonic unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) == nil && unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) == nil {
			duration = max(duration, time.Duration(boot.Nano()-monotonic.Nano()))
		}
	}
	return duration
}
