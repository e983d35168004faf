// Package notify provides the waits of event-driven daemons, all of which end with
// their context. Everything is safe for concurrent use.
package notify

import (
	"context"
	"sync"
	"time"
)

// Signal wakes the goroutines that wait for a change of some state. The zero value is
// ready for use.
type Signal struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// Watch returns a channel that the next Broadcast closes. Call it before reading the
// state, so that no change is missed.
func (s *Signal) Watch() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Broadcast announces a change. Call it after changing the state.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// WaitUntil evaluates isSatisfied now and after each Broadcast until it returns true.
func (s *Signal) WaitUntil(ctx context.Context, isSatisfied func() bool) error {
	for {
		changed := s.Watch()
		if isSatisfied() {
			return nil
		}
		if err := WaitForChannel(ctx, changed); err != nil {
			return err
		}
	}
}

// WaitForChannel receives once from channel, or returns the error of ctx.
func WaitForChannel[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitForDuration sleeps for duration, or returns the error of ctx.
func WaitForDuration(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	return WaitForChannel(ctx, time.After(duration))
}

// IsClosed reports whether channel, to which nothing is sent, is closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Wake sends to channel unless its buffer is full, so that wakeups coalesce.
func Wake(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
