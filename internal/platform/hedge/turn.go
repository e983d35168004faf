package hedge

import (
	"context"
	"time"
)

// Turn is the right of one attempt to move bytes. It is safe for concurrent use.
type Turn struct {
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
	// isExhausted is that of the candidate.
	isExhausted bool
	// predecessors holds the earlier turns that may not have ended.
	predecessors []*Turn
}

// Take reports that the source is ready to move remainingSize bytes. It fails with ErrNotNeeded if
// the active source is fast enough, and otherwise cancels that one and waits for its end. It may be
// repeated after an interruption.
func (t *Turn) Take(remainingSize int) error {
	t.mutex.Lock()
	if !t.isAnswered && t.ctx.Err() == nil {
		if t.isAnswered = true; t.race.RecordGrant(time.Now(), t.group, remainingSize) {
			t.replaceActive()
		} else {
			t.isDeclined = true
			t.cancel(ErrNotNeeded)
		}
	}
	predecessors := t.predecessors
	t.mutex.Unlock()
	t.changed.Broadcast()
	for _, predecessor := range predecessors {
		<-predecessor.ended
	}
	return context.Cause(t.ctx)
}

// StoreResult ends a Plan.Try that needed no turn to obtain value. Unless err is set, the first such
// attempt assigns value to *result.
func StoreResult[T any](turn *Turn, result *T, value T, err error) error {
	if err != nil {
		return err
	} else if err = turn.Take(0); err == nil {
		*result = value
	}
	return err
}

// WaitForTakeover waits until Take would replace the active source, or this one is not needed. It
// suits a source that sends nothing meanwhile, and keeps its grant if the active one is hostile.
func (t *Turn) WaitForTakeover() error {
	for {
		changed := t.changed.Watch()
		t.mutex.Lock()
		delay, isAnswered := time.Until(t.race.GetTakeoverTime()), t.isAnswered
		t.mutex.Unlock()
		if delay <= 0 || isAnswered {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-t.ctx.Done():
			return context.Cause(t.ctx)
		}
	}
}

func (t *Turn) replaceActive() {
	if t.active != nil {
		t.active.cancel(ErrOvertaken)
		t.predecessors = append([]*Turn{t.active}, t.active.predecessors...)
	}
	t.active, t.isExhausted = t, false
}

// RecordProgress is flow.Race.RecordProgress.
func (t *Turn) RecordProgress(size int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active == t && t.ctx.Err() == nil && t.race.RecordProgress(time.Now(), size) {
		t.cancelOtherAttempts()
	}
}

// cancelOtherAttempts requires the mutex.
func (t *Turn) cancelOtherAttempts() {
	for _, other := range t.turns {
		if other.askIndex < t.askIndex {
			other.cancel(ErrOvertaken)
		} else if other != t {
			other.cancel(ErrNotNeeded)
		}
	}
}

// RecordCompletion is flow.Race.RecordCompletion.
func (t *Turn) RecordCompletion() {
	defer t.changed.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active == t && t.ctx.Err() == nil {
		t.race.RecordCompletion(time.Now())
	}
}

// Write counts data as progress, for io.TeeReader.
func (t *Turn) Write(data []byte) (int, error) {
	t.RecordProgress(len(data))
	return len(data), nil
}

// endAttempt requires the mutex.
func (t *Turn) endAttempt() {
	if t.cancel(ErrNotNeeded); !t.isAnswered {
		t.race.RecordRefusal()
	} else if t.active == t {
		t.race.RecordEnd(time.Now())
	}
	close(t.ended)
}
