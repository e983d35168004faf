//go:build !linux

package unit

import "time"

// measureSuspendedDuration returns zero, because units run only on Linux.
func measureSuspendedDuration() time.Duration { return 0 }
