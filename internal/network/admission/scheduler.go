// Package admission runs a flow.Admission in real time. It is the only queue in which the public work of a
// store waits for its start: handshakes, check-ins, reads, and the stages of a sampled unit's round.
package admission

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrRoundClosed is retryable, because a download of the next round may have arrived before CloseRound.
var ErrRoundClosed = protocol.Errorf(protocol.CodeOverloaded, "round closed before the store had room for the request")

// ErrAbandoned means that flow.AdmissionRequest.IsAbandoned has returned true.
var ErrAbandoned = fmt.Errorf("client closed the connection before its admission: %w", context.Canceled)

// ErrRefused means that a connection has waited for flow.RefusalDelay.
var ErrRefused = errors.New("connection timed out in the admission queue")

// noticeBatchesPerStart is measured in journal/admission-scheduler.md.
const noticeBatchesPerStart = 8

// Scheduler is safe for concurrent use. It has no goroutine or timer while no work arrives.
type Scheduler struct {
	waitForProcessor func() (creditCount int)
	noticeBatchCount atomic.Uint64

	mutex sync.Mutex
	state flow.Admission
	// hasTimer and isAwaitingCompletion are set while a call of advanceState is pending for that reason.
	hasTimer, isAwaitingCompletion bool
}

// NewScheduler returns an empty Scheduler. waitForProcessor is WaitForProcessor, or nil in virtual time,
// where computing takes no time.
func NewScheduler(waitForProcessor func() (creditCount int)) *Scheduler {
	s := &Scheduler{waitForProcessor: waitForProcessor}
	if waitForProcessor == nil {
		s.state.RecordCompletion(math.MaxInt)
		s.waitForProcessor = func() int { return math.MaxInt }
	}
	return s
}

// WaitForNotices is Wait for a batch of check-ins that have no connection. Its few callers wait one at a time,
// and so get at most one start for each completion. A start therefore covers noticeBatchesPerStart calls.
func (s *Scheduler) WaitForNotices(ctx context.Context) error {
	if s.noticeBatchCount.Add(1)%noticeBatchesPerStart != 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return s.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkNotice})
}

// Wait returns nil once request has started. It fails with ErrRoundClosed, ErrAbandoned, ErrRefused or the cause
// of ctx. It sets OnDecision.
func (s *Scheduler) Wait(ctx context.Context, request flow.AdmissionRequest) error {
	decided := make(chan flow.Decision, 1)
	request.OnDecision = func(decision flow.Decision) { decided <- decision }
	s.advanceState(func(now time.Time) { s.state.AddRequest(now, &request) })
	var decision flow.Decision
	select {
	case decision = <-decided:
	case <-ctx.Done():
		var wasWaiting bool
		if s.advanceState(func(time.Time) { wasWaiting = s.state.CancelRequest(&request) }); wasWaiting {
			return context.Cause(ctx)
		}
		decision = <-decided // The caller owns the resources that the request has taken.
	}
	return [...]error{
		flow.DecisionExpired: ErrRoundClosed, flow.DecisionAbandoned: ErrAbandoned, flow.DecisionRefused: ErrRefused,
	}[decision]
}

// CloseRound is flow.Admission.CloseRound.
func (s *Scheduler) CloseRound() { s.advanceState(func(time.Time) { s.state.CloseRound() }) }

// CountRequests is flow.Admission.CountRequests.
func (s *Scheduler) CountRequests(work flow.Work) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.CountRequests(work)
}

// HasExcessBacklog is flow.Admission.HasExcessBacklog.
func (s *Scheduler) HasExcessBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.HasExcessBacklog()
}

// GetDecisionCounts returns flow.Admission.DecisionCounts.
func (s *Scheduler) GetDecisionCounts() flow.DecisionCounts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.DecisionCounts
}

// advanceState applies change, starts the requests that are due, and arranges its own next call.
func (s *Scheduler) advanceState(change func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	change(now)
	switch wakeTime, needsCompletion := s.state.Advance(now); {
	case needsCompletion && !s.isAwaitingCompletion:
		s.isAwaitingCompletion = true
		go func() {
			creditCount := s.waitForProcessor()
			s.advanceState(func(time.Time) {
				s.isAwaitingCompletion = false
				s.state.RecordCompletion(creditCount)
			})
		}()
	case !wakeTime.IsZero() && !s.hasTimer:
		s.hasTimer = true
		time.AfterFunc(wakeTime.Sub(now), func() { s.advanceState(func(time.Time) { s.hasTimer = false }) })
	}
}
