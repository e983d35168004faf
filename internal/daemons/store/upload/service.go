// Package upload admits and receives the uploads of units, in verified segments or with HEAD and
// PATCH of tus 1.0 core.
//
// A request is checked in this order, and refused before its body is read: signatures,
// round and sample, request rate, ledger, stored blobs, offset and size, disk, reachable
// depots, turn. A complete blob, however it arrived, makes this store an
// entry store for it.
//
// A Service is safe for concurrent use.
package upload

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Service.
type Options struct {
	NetworkID protocol.Hash
	// StoreKey is the key to which an authorization must be bound.
	StoreKey   protocol.PublicKey
	Holder     *replication.Holder
	Replicator *replication.Replicator
	Blobs      *blobfiles.Store
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Service receives uploads.
type Service struct {
	options      Options
	requestCount *prometheus.CounterVec

	mutex sync.Mutex
	table *slotTable
}

// NewService returns a Service.
func NewService(options Options) *Service {
	return &Service{
		options: options,
		requestCount: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_store_upload_requests_total", Help: "Upload requests, by result: ok, disconnected or an error code.",
		}, []string{"result"}),
	}
}

// Request is a PUT, HEAD or PATCH request.
type Request struct {
	// Authorization is not yet verified.
	Authorization *protocol.UploadAuthorization
	// OnAuthenticated is called once the request is known to come from a sampled unit.
	OnAuthenticated func()
	// BlobSize is the declared size of the whole upload, or negative.
	BlobSize int64
	Sender   replication.Sender
	// HasSegments marks a PUT, of whose blob Witnesses hold a part.
	HasSegments bool
	Witnesses   protocol.DepotSet
	// Patch is nil unless the request is a PATCH.
	Patch *Patch
}

// Patch is data to append to an upload.
type Patch struct {
	// Offset is not negative.
	Offset int64
	// Size is the declared size of the body, or negative.
	Size int64
}

// Progress is the state of an upload. It is complete if Offset equals Size.
type Progress struct{ Offset, Size int }

// HandleRequest returns the progress after request. With an error, the progress is zero
// unless the request came as far as the partial upload.
func (s *Service) HandleRequest(ctx context.Context, request Request) (Progress, error) {
	progress, err := s.processRequest(ctx, request)
	result := protocol.ErrorCode("ok")
	if errors.Is(err, context.Canceled) {
		result = "disconnected"
	} else if err != nil {
		result = cmp.Or(protocol.GetErrorCode(err), protocol.CodeInternal)
	}
	s.requestCount.WithLabelValues(string(result)).Inc()
	return progress, err
}

func (s *Service) processRequest(ctx context.Context, request Request) (Progress, error) {
	if err := request.Authorization.Verify(s.options.NetworkID, s.options.StoreKey); err != nil {
		return Progress{}, err
	}
	envelope := &request.Authorization.Envelope
	round, err := s.options.Holder.CheckEnvelope(ctx, &envelope.Envelope)
	if err != nil {
		return Progress{}, err
	}
	slot, err := s.getSlot(round, envelope.Envelope.Unit)
	if err != nil {
		return Progress{}, err
	}
	request.OnAuthenticated()
	ctx, cancel := round.BindContext(ctx)
	defer cancel(nil)
	if err := slot.acquireOwnership(ctx, cancel); err != nil {
		return Progress{}, err
	}
	defer slot.releaseOwnership()
	operation := operation{Service: s, round: round, Request: request, slot: slot}
	offset, err := operation.executeRequest(ctx)
	return Progress{Offset: offset, Size: round.BlobSize}, err
}

// getSlot returns the slot of unit and charges one request to it.
func (s *Service) getSlot(round *replication.Round, unit protocol.PublicKey) (*slot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A round ends before the next one exists, so this also keeps the table from going back.
	if err := context.Cause(round.GetContext()); err != nil {
		return nil, err
	}
	if s.table == nil || s.table.round != round {
		table := &slotTable{round: round, slots: map[protocol.PublicKey]*slot{}}
		s.table = table
		context.AfterFunc(round.GetContext(), func() { s.closeTable(table) })
	}
	if s.table.slots[unit] == nil {
		s.table.slots[unit] = newSlot()
	}
	if !s.table.slots[unit].limiter.Allow() {
		return nil, protocol.Errorf(protocol.CodeRateLimited, "unit %s exceeds %d requests per second", unit, requestsPerSecond)
	}
	return s.table.slots[unit], nil
}

func (s *Service) closeTable(table *slotTable) {
	s.mutex.Lock() // After this, getSlot has seen the end of the round and adds no slot.
	if s.table == table {
		s.table = nil
	}
	s.mutex.Unlock()
	table.discardPartials()
}
