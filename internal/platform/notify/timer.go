package notify

import (
	"context"
	"sync"
	"time"
)

// timerStepCount is the number of consecutive intervals in which an ActiveTimer measures its timeout.
const timerStepCount = 4

// ActiveTimer is a timeout for another party, which a suspension of this process does not exhaust.
//
// The monotonic clock runs while a process is stopped or its virtual machine is descheduled, so a
// time.Timer would then expire before the response that is already in the socket has been read. An
// ActiveTimer starts each step only when it has seen the previous one end, so a suspension of any
// length consumes one step. See journal/flaky-tests.md.
type ActiveTimer struct {
	onExpiry func()

	mutex sync.Mutex
	timer *time.Timer
	// stepEndTime is zero while the timer is stopped.
	stepEndTime time.Time
	// remainingDuration and remainingStepCount exclude the current step.
	remainingDuration  time.Duration
	remainingStepCount int
}

// StartActiveTimer calls onExpiry on its own goroutine after timeout.
func StartActiveTimer(timeout time.Duration, onExpiry func()) *ActiveTimer {
	t := &ActiveTimer{onExpiry: onExpiry}
	t.Reset(timeout)
	return t
}

// Reset starts the timer again, also after Stop or its expiry.
func (t *ActiveTimer) Reset(timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainingDuration, t.remainingStepCount = timeout, timerStepCount
	t.startStep()
}

// Stop prevents the expiry, unless that has already happened.
func (t *ActiveTimer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stepEndTime = time.Time{}
	t.timer.Stop()
}

func (t *ActiveTimer) startStep() {
	duration := t.remainingDuration / time.Duration(t.remainingStepCount)
	t.remainingDuration, t.remainingStepCount = t.remainingDuration-duration, t.remainingStepCount-1
	if t.stepEndTime = time.Now().Add(duration); t.timer == nil {
		t.timer = time.AfterFunc(duration, t.endStep)
	} else {
		t.timer.Reset(duration)
	}
}

func (t *ActiveTimer) endStep() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.stepEndTime.IsZero() || time.Now().Before(t.stepEndTime): // Stop or Reset took the mutex first.
	case t.remainingStepCount > 0:
		t.startStep()
	default:
		t.stepEndTime = time.Time{}
		go t.onExpiry()
	}
}

// WithActiveTimeout returns a context that an ActiveTimer cancels with the cause
// context.DeadlineExceeded. It adds no deadline, and its Err is context.Canceled.
func WithActiveTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := StartActiveTimer(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
