package ledgerdb

import (
	"cmp"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// openPebble is pebble.Open on fs, but fails if a write fails. pebble.Open would repeat its flush forever.
func openPebble(directory string, fs *failStopFS, options *pebble.Options) (*pebble.DB, error) {
	var isOpen atomic.Bool
	logs := &logRetainingFS{FS: fs}
	options.FS, options.EventListener.BackgroundError = logs, newBackgroundErrorListener(options.Logger)
	options.EventListener.WALCreated = func(info pebble.WALCreateInfo) {
		if info.Err == nil {
			logs.removeRetainedLogs()
		}
	}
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

// logRetainingFS defers the deletion of write-ahead logs until the next one is durable. pebble.Open starts it
// earlier, and checkFiles takes a database without a log for damaged.
type logRetainingFS struct {
	vfs.FS
	mutex         sync.Mutex
	hasNewLog     bool
	retainedPaths []string
}

func (f *logRetainingFS) Remove(path string) error {
	f.mutex.Lock()
	isRetained := !f.hasNewLog && strings.HasSuffix(path, ".log")
	if isRetained {
		f.retainedPaths = append(f.retainedPaths, path)
	}
	f.mutex.Unlock()
	if isRetained {
		return nil
	}
	return f.FS.Remove(path)
}

func (f *logRetainingFS) removeRetainedLogs() {
	f.mutex.Lock()
	paths := f.retainedPaths
	f.hasNewLog, f.retainedPaths = true, nil
	f.mutex.Unlock()
	for _, path := range paths {
		_ = f.FS.Remove(path) // The next opening deletes a log that remains.
	}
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
