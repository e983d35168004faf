package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

var errPollRenewed = errors.New("long poll is replaced by one on a new connection")

// openRequests holds the unanswered receipt requests of a submission, oldest first. The connection to a
// store that has lost power stays silent until the TCP keepalive, so they are renewed in turn.
type openRequests struct {
	mutex    sync.Mutex
	requests []*openRequest
}

type openRequest struct {
	store     source
	cancel    context.CancelCauseFunc
	startTime time.Time
}

// runRequest calls send until it has ended for another reason than a renewal.
func (r *openRequests) runRequest(ctx context.Context, store source, send func(context.Context) error) error {
	for {
		requestContext, cancel := context.WithCancelCause(ctx)
		request := &openRequest{store: store, cancel: cancel, startTime: time.Now()}
		r.mutex.Lock()
		r.requests = append(r.requests, request)
		r.mutex.Unlock()
		err := send(requestContext)
		cancel(nil)
		r.mutex.Lock()
		r.requests = slices.DeleteFunc(r.requests, func(other *openRequest) bool { return other == request })
		r.mutex.Unlock()
		if err == nil || !errors.Is(context.Cause(requestContext), errPollRenewed) {
			return err
		}
	}
}

// renewOldest renews the oldest requests of three depots, of which one is honest.
func (r *openRequests) renewOldest(committee protocol.Committee) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var renewed []source
	for _, request := range r.requests {
		isOld := time.Since(request.startTime) >= idleConnectionTimeout/2
		if isOld && len(renewed) < committee.GetWeakQuorum() && !slices.ContainsFunc(renewed, request.store.hasGroupOf) {
			renewed = append(renewed, request.store)
			request.cancel(errPollRenewed)
		}
	}
}

// renewReceiptPolls runs until the submission ends. The interval is long, because each renewal costs a
// handshake at a store that may only be busy.
func (s *submission) renewReceiptPolls() {
	for notify.WaitForDuration(s.ctx, idleConnectionTimeout) == nil {
		s.openRequests.renewOldest(s.client.GetCommittee())
	}
}
