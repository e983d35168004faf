// Package hedge performs one transfer with sources of which some are slow, busy or hostile. It runs
// a flow.Race in real time.
//
// Run calls Plan.Try on its own goroutine for each source that it asks. Try sends a request, and calls
// Attempt.Activate once the source is ready. From then until it returns, no other Try is active, so they
// can share the state of the transfer. It reports progress, and is cancelled when a faster source
// replaces it.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

var (
	// ErrNotNeeded ends an attempt without a failure of its source, which may be asked again.
	ErrNotNeeded = errors.New("another source performs the transfer")
	// ErrOvertaken is the ErrNotNeeded of a source that was slower than one that was asked later, or
	// that was replaced while active.
	ErrOvertaken = fmt.Errorf("source was overtaken: %w", ErrNotNeeded)
	// ErrNoSource means that every source has had a failure that is not retryable.
	ErrNoSource = errors.New("no source is left")
)

// NoRetry is the delay of a source that must not be asked again.
const NoRetry = 1_000_000 * time.Hour

// Plan describes a transfer. Only Try is called concurrently.
type Plan[Source any] struct {
	Race *flow.Race
	// Sources is in order of preference.
	Sources []Source
	// GetGroup returns the depot of a source, or another number that only its operator's sources have.
	// A group has one request at a time, so many stores gain a hostile depot nothing.
	GetGroup func(Source) int
	// IsPreferred, unless nil, selects sources to ask before all others.
	IsPreferred func(Source) bool
	// Try returns nil when the transfer is complete.
	Try func(context.Context, Source, *Attempt) error
	// OnFailure returns when to ask a source again after its failure with failureIndex. Unless that
	// isRetryable, it happens only while another source, which may be hostile, prolongs the transfer.
	OnFailure func(source Source, failureIndex int, err error) (delay time.Duration, isRetryable bool)
}

type idleSource[Source any] struct {
	source       Source
	failureCount int
	retryTime    time.Time
	// isExhausted is set from a failure that is not retryable until the source is active again.
	isExhausted bool
}

// arbiter is the state that the attempts of one transfer share.
type arbiter struct {
	mutex   sync.Mutex
	changed notify.Signal
	race    *flow.Race
	// active is the last attempt that was activated, and may have ended.
	active *Attempt
	// attempts holds the running attempt of each group.
	attempts map[int]*Attempt
}

type runner[Source any] struct {
	arbiter
	plan         Plan[Source]
	goroutines   sync.WaitGroup
	idleSources  []idleSource[Source]
	askCount     int
	hasSucceeded bool
}

// Run returns nil after a successful Try, and otherwise ErrNoSource or the cause of ctx. It waits
// for all calls of Try.
func Run[Source any](ctx context.Context, plan Plan[Source]) error {
	r := &runner[Source]{arbiter: arbiter{race: plan.Race, attempts: map[int]*Attempt{}}, plan: plan}
	for _, source := range plan.Sources {
		r.idleSources = append(r.idleSources, idleSource[Source]{source: source})
	}
	defer r.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		changed := r.changed.Watch()
		delay, hasSucceeded, hasSources := r.askSources(ctx)
		switch {
		case hasSucceeded:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !hasSources:
			return ErrNoSource
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// askSources starts the attempts that are due, and returns the time until the next.
func (r *runner[Source]) askSources(ctx context.Context) (delay time.Duration, hasSucceeded, hasSources bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasSources = slices.ContainsFunc(r.idleSources, func(idle idleSource[Source]) bool { return !idle.isExhausted })
	for _, attempt := range r.attempts {
		hasSources = hasSources || !attempt.isExhausted
	}
	for delay <= 0 && hasSources && !r.hasSucceeded && ctx.Err() == nil {
		now := time.Now()
		index, retryDelay := r.selectSource(now)
		delay = max(retryDelay, r.race.GetAskTime().Sub(now))
		if delay <= 0 {
			r.startAttempt(ctx, r.removeSource(index))
		}
	}
	return delay, r.hasSucceeded, hasSources
}

// removeSource also moves the other sources of its group behind those of all other groups.
func (r *runner[Source]) removeSource(index int) idleSource[Source] {
	removed := r.idleSources[index]
	var others, siblings []idleSource[Source]
	for _, idle := range slices.Delete(r.idleSources, index, index+1) {
		if r.plan.GetGroup(idle.source) == r.plan.GetGroup(removed.source) {
			siblings = append(siblings, idle)
		} else {
			others = append(others, idle)
		}
	}
	r.idleSources = append(others, siblings...)
	return removed
}

// selectSource returns the index of the next source, or else the time until one may be asked.
func (r *runner[Source]) selectSource(now time.Time) (selectedIndex int, delay time.Duration) {
	delay = time.Hour
	for index, idle := range r.idleSources {
		switch {
		case r.attempts[r.plan.GetGroup(idle.source)] != nil:
		case idle.retryTime.After(now):
			delay = min(delay, idle.retryTime.Sub(now))
		case idle.retryTime.IsZero() && r.plan.IsPreferred != nil && r.plan.IsPreferred(idle.source):
			return index, 0
		case delay > 0:
			selectedIndex, delay = index, 0
		}
	}
	return selectedIndex, delay
}

func (r *runner[Source]) startAttempt(ctx context.Context, asked idleSource[Source]) {
	attempt := &Attempt{arbiter: &r.arbiter, group: r.plan.GetGroup(asked.source), askIndex: r.askCount, isExhausted: asked.isExhausted, ended: make(chan struct{})}
	r.askCount++
	attempt.ctx, attempt.cancel = context.WithCancelCause(ctx)
	r.attempts[attempt.group] = attempt
	r.race.RecordAsk(time.Now())
	r.goroutines.Go(func() {
		defer r.changed.Broadcast()
		err := r.plan.Try(attempt.ctx, asked.source, attempt)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		isFailure := err != nil && attempt.ctx.Err() == nil && !errors.Is(err, ErrNotNeeded)
		if err == nil {
			r.hasSucceeded = true
			attempt.cancelOtherAttempts() // A successor must not change the result.
		}
		attempt.endAttempt()
		delete(r.attempts, attempt.group)
		delay, isRetryable := time.Duration(0), !attempt.isExhausted
		if isFailure {
			delay, isRetryable = r.plan.OnFailure(asked.source, asked.failureCount, err)
			asked.failureCount++
		}
		asked.retryTime, asked.isExhausted = time.Now().Add(max(delay, minRetryDelay)), !isRetryable
		if attempt.isDeclined {
			// Otherwise a source that is timely for one instant would send its alternative behind all others.
			r.idleSources = slices.Insert(r.idleSources, 0, asked)
		} else {
			r.idleSources = append(r.idleSources, asked)
		}
	})
}

// minRetryDelay separates two requests to one source.
const minRetryDelay = 10 * time.Millisecond
