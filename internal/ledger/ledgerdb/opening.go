package ledgerdb

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// errOpeningFailed is never damage: the abandoned call may still write to the directory, so no other database may take its path.
var errOpeningFailed = errors.New("write failed")

// opening is one call of pebble.Open. That call does not return if its flush fails, as on a full disk:
// it repeats the flush forever, or calls Fatalf on another goroutine.
type opening struct {
	pebbleLogger
	// results receives the outcome of the call or its first failure, whichever is earlier.
	results chan openResult
	// isNew is true if the database did not exist. It has nothing to flush, so only the call itself can fail.
	isNew bool

	mutex sync.Mutex
	// hasResult is true once results was written, and isOpen if that was a success.
	hasResult, isOpen bool
	// lastErrorTime is that of the last failure in the background that was logged.
	lastErrorTime time.Time
}

type openResult struct {
	store *pebble.DB
	err   error
}

// openPebble is pebble.Open, but returns the failures that it does not. The abandoned call then keeps
// the directory locked until its flush succeeds, or after Fatalf until the process ends.
func openPebble(directory string, options *pebble.Options, logger *slog.Logger) (*pebble.DB, error) {
	call := &opening{pebbleLogger: pebbleLogger{logger}, results: make(chan openResult, 1)}
	if description, err := pebble.Peek(directory, options.FS); errors.Is(err, fs.ErrNotExist) || err == nil && !description.Exists {
		call.isNew = true
	}
	options.Logger, options.EventListener.BackgroundError = call, call.reportBackgroundError
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if _, isSystemError := errors.AsType[syscall.Errno](info.Err); isSystemError {
			call.setResult(openResult{err: fmt.Errorf("%w: %w", errOpeningFailed, info.Err)})
		}
	}
	go func() {
		store, err := pebble.Open(directory, options)
		if !call.setResult(openResult{store, err}) && err == nil {
			_ = store.Close() // The caller has received an earlier error.
		}
	}()
	result := <-call.results
	return result.store, result.err
}

// setResult reports whether result is the first.
func (o *opening) setResult(result openResult) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.hasResult {
		return false
	}
	o.hasResult, o.isOpen = true, result.err == nil
	o.results <- result
	return true
}

// reportBackgroundError delays the next attempt of a flush or compaction, which Pebble would start at once.
func (o *opening) reportBackgroundError(err error) {
	o.mutex.Lock()
	isRepetition := time.Since(o.lastErrorTime) < backgroundErrorLogInterval
	if !isRepetition {
		o.lastErrorTime = time.Now()
	}
	o.mutex.Unlock()
	if !isRepetition {
		o.Errorf("background error: %v", err)
	} else if isEnvironmentError(err) {
		time.Sleep(backgroundRetryDelay)
	}
}

// Fatalf implements pebble.Logger. It never returns.
func (o *opening) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("%w: %s", errOpeningFailed, fmt.Sprintf(format, arguments...))
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err = fmt.Errorf("%w: %w", errOpeningFailed, cause)
		}
	}
	o.setResult(openResult{err: err})
	o.mutex.Lock()
	isOpen := o.isOpen
	o.mutex.Unlock()
	if isOpen {
		o.pebbleLogger.Fatalf(format, arguments...)
	}
	if o.isNew {
		runtime.Goexit() // The deferred calls of pebble.Open release the directory.
	}
	select {}
}
