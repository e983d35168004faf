package ledgerdb

import (
	"cmp"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// openPebble is pebble.Open on fs, but fails if a write fails. pebble.Open would repeat its flush forever.
func openPebble(directory string, fs *failStopFS, options *pebble.Options) (*pebble.DB, error) {
	var isOpen atomic.Bool
	options.FS, options.EventListener.BackgroundError = fs, newBackgroundErrorListener(options.Logger)
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if _, isSystemError := errors.AsType[syscall.Errno](info.Err); isSystemError && !isOpen.Load() {
			fs.recordFailure(info.Err)
		}
	}
	store, err := pebble.Open(directory, options)
	isOpen.Store(true)
	if err == nil && fs.getFailure() == nil {
		return store, nil
	} else if err == nil {
		_ = store.Close() // The failed write is the cause.
	}
	return nil, cmp.Or(fs.getFailure(), err)
}

// newBackgroundErrorListener delays the next attempt of a flush or compaction, which Pebble would start at once.
func newBackgroundErrorListener(logger pebble.Logger) func(error) {
	var lastLogTime atomic.Pointer[time.Time]
	return func(err error) {
		if previous := lastLogTime.Load(); previous == nil || time.Since(*previous) >= backgroundErrorLogInterval {
			lastLogTime.Store(new(time.Now()))
			logger.Errorf("background error: %v", err)
		} else if isEnvironmentError(err) {
			time.Sleep(backgroundRetryDelay)
		}
	}
}
