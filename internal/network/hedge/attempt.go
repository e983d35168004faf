package hedge

import (
	"context"
	"time"
)

// Attempt is one request to a source. It may move bytes only while it is active. It is safe for concurrent use.
type Attempt struct {
	*arbiter
	group  int
	ctx    context.Context
	cancel context.CancelCauseFunc
	// askIndex counts the earlier requests of the transfer.
	askIndex int
	// ended is closed when Plan.Try has returned.
	ended chan struct{}
	// isAnswered is set once the race no longer counts the request as waiting.
	isAnswered bool
	// isDeclined is set if the source was ready while the active one was timely.
	isDeclined bool
	// isExhausted is that of the idleSource.
	isExhausted bool
	// predecessors holds the earlier attempts that may not have ended.
	predecessors []*Attempt
}

// Activate reports that the source is ready to move remainingSize bytes. It fails with ErrNotNeeded if
// the active source is fast enough, and otherwise cancels that one and waits for its end. It may be
// repeated after an interruption.
func (a *Attempt) Activate(remainingSize int) error {
	a.mutex.Lock()
	if !a.isAnswered && a.ctx.Err() == nil {
		a.isAnswered = true
		if a.race.RecordGrant(time.Now(), a.group, remainingSize) {
			a.replaceActive()
		} else {
			a.isDeclined = true
			a.cancel(ErrNotNeeded)
		}
	}
	predecessors := a.predecessors
	a.mutex.Unlock()
	a.changed.Broadcast()
	for _, predecessor := range predecessors {
		<-predecessor.ended
	}
	return context.Cause(a.ctx)
}

// StoreResult ends a Plan.Try that needed no activation to obtain value. Unless err is set, the first such
// attempt assigns value to *result.
func StoreResult[T any](attempt *Attempt, result *T, value T, err error) error {
	if err != nil {
		return err
	} else if err = attempt.Activate(0); err == nil {
		*result = value
	}
	return err
}

// GetTakeoverDelay returns for how long another source is active and timely without further progress.
func (a *Attempt) GetTakeoverDelay() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isAnswered {
		return 0
	}
	return time.Until(a.race.GetTakeoverTime())
}

// WaitForTakeover waits until Activate would replace the active source, or this one is not needed. It
// suits a source that sends nothing meanwhile, and keeps its grant if the active one is hostile.
func (a *Attempt) WaitForTakeover() error {
	for {
		changed := a.changed.Watch()
		delay := a.GetTakeoverDelay()
		if delay <= 0 {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
}

func (a *Attempt) replaceActive() {
	if a.active != nil {
		a.active.cancel(ErrOvertaken)
		a.predecessors = append([]*Attempt{a.active}, a.active.predecessors...)
	}
	a.active, a.isExhausted = a, false
}

// RecordProgress is flow.Race.RecordProgress.
func (a *Attempt) RecordProgress(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.active == a && a.ctx.Err() == nil && a.race.RecordProgress(time.Now(), size) {
		a.cancelOtherAttempts()
	}
}

// cancelOtherAttempts requires the mutex.
func (a *Attempt) cancelOtherAttempts() {
	for _, other := range a.attempts {
		if other.askIndex < a.askIndex {
			other.cancel(ErrOvertaken)
		} else if other != a {
			other.cancel(ErrNotNeeded)
		}
	}
}

// RecordCompletion is flow.Race.RecordCompletion.
func (a *Attempt) RecordCompletion() {
	defer a.changed.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.active == a && a.ctx.Err() == nil {
		a.race.RecordCompletion(time.Now())
	}
}

// Write counts data as progress, for io.TeeReader.
func (a *Attempt) Write(data []byte) (int, error) {
	a.RecordProgress(len(data))
	return len(data), nil
}

// endAttempt requires the mutex.
func (a *Attempt) endAttempt() {
	a.cancel(ErrNotNeeded)
	if !a.isAnswered {
		a.race.RecordRefusal()
	} else if a.active == a {
		a.race.RecordEnd(time.Now())
	}
	close(a.ended)
}
