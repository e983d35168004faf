package upload

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/protocol"
)

// slot is the upload state of one unit in one round. One request owns it at a time.
type slot struct {
	limiter *rate.Limiter
	// ownership holds an element while a request owns the slot.
	ownership chan struct{}

	mutex sync.Mutex
	// cancelLatest ends the latest request that owns the slot or waits for it.
	cancelLatest context.CancelCauseFunc

	// The fields below belong to the owner. The unit has sent segmentCount segments.
	segmentCount int
	wasAdmitted  bool
	// hasDurations is true once Options.OnDurations has been called.
	hasDurations bool
}

func newSlot() *slot {
	return &slot{limiter: rate.NewLimiter(requestsPerSecond, requestBurst), ownership: make(chan struct{}, 1)}
}

var errDisplaced = protocol.Errorf(protocol.CodeTruncated, "request was displaced by a later one of the same unit")

// acquireOwnership displaces the earlier request of the unit and waits until it has returned. A unit
// retries only after it has given up on a connection, which the store may not notice for a
// long time. cancel cancels ctx.
func (s *slot) acquireOwnership(ctx context.Context, cancel context.CancelCauseFunc) error {
	s.mutex.Lock()
	if s.cancelLatest != nil {
		s.cancelLatest(errDisplaced)
	}
	s.cancelLatest = cancel
	s.mutex.Unlock()
	select {
	case s.ownership <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *slot) endOwnership() { <-s.ownership }
