// Package upload checks the uploads of units, and passes them to package replication.
//
// A request is checked in this order, and refused before its body is read: signatures, round and
// sample, request rate, size, ledger, stored blobs, disk, bytes received, reachable depots. A
// complete blob, however it arrived, makes this store an entry store for it.
//
// A Service is safe for concurrent use.
package upload

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Service.
type Options struct {
	NetworkID protocol.Hash
	// StoreKey is the key to which an authorization must be bound.
	StoreKey   protocol.PublicKey
	Holder     *replication.Holder
	Replicator *replication.Replicator
	// OnDurations gets the durations of a unit that has completed its upload here, at most once per round.
	OnDurations func(*protocol.Envelope, httpapi.UnitDurations)
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Service receives uploads.
type Service struct {
	options      Options
	requestCount *prometheus.CounterVec

	mutex sync.Mutex
	// slots holds those of round. Only sampled units get one.
	round uint64
	slots map[protocol.PublicKey]*slot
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

// Request is one upload in segments.
type Request struct {
	// Authorization is not yet verified.
	Authorization *protocol.UploadAuthorization
	// OnAuthenticated is called once the request is known to come from a sampled unit.
	OnAuthenticated func()
	// BlobSize is the declared size of the whole upload, or negative.
	BlobSize int64
	Sender   replication.Sender
	// IsResumed is the claim of the unit that other depots hold a part of the blob.
	IsResumed bool
	// Durations is nil unless the unit has sent them.
	Durations *httpapi.UnitDurations
}

// HandleRequest returns nil once the blob is durable at this store, or its update committed.
func (s *Service) HandleRequest(ctx context.Context, request Request) error {
	err := s.processRequest(ctx, request)
	result := protocol.ErrorCode("ok")
	if errors.Is(err, context.Canceled) {
		result = "disconnected"
	} else if err != nil {
		result = cmp.Or(protocol.GetErrorCode(err), protocol.CodeInternal)
	}
	s.requestCount.WithLabelValues(string(result)).Inc()
	return err
}

func (s *Service) processRequest(ctx context.Context, request Request) error {
	if err := request.Authorization.Verify(s.options.NetworkID, s.options.StoreKey); err != nil {
		return err
	}
	envelope := &request.Authorization.Envelope.Envelope
	round, err := s.options.Holder.CheckEnvelope(ctx, envelope)
	if err != nil {
		return err
	}
	slot, err := s.getSlot(round, envelope.Unit)
	if err != nil {
		return err
	}
	request.OnAuthenticated()
	if request.BlobSize >= 0 && request.BlobSize != int64(round.BlobSize) {
		return protocol.Errorf(protocol.CodeSizeMismatch, "upload length is %d, expected %d", request.BlobSize, round.BlobSize)
	}
	ctx, cancel := round.BindContext(ctx)
	defer cancel(nil)
	if err := slot.acquireOwnership(ctx, cancel); err != nil {
		return err
	}
	defer slot.endOwnership()
	isCommitted, err := s.options.Holder.IsCommitted(envelope)
	if err != nil {
		return err
	} else if isCommitted {
		return declineSegments(ctx, round, request.Sender)
	}
	return s.receiveSegments(ctx, round, slot, request)
}

// declineSegments tells a unit that the store needs none.
func declineSegments(ctx context.Context, round *replication.Round, sender replication.Sender) error {
	defer context.AfterFunc(ctx, sender.Interrupt)()
	sender.ReportProgress(&httpapi.UploadProgress{SegmentCount: uint32(round.SegmentCount)})
	return httpserver.ReadSegments(sender, round.BlobSize, func(int, []byte) error { return nil })
}

func (s *Service) receiveSegments(ctx context.Context, round *replication.Round, slot *slot, request Request) error {
	signed, startTime := &request.Authorization.Envelope, time.Now()
	incoming, err := s.options.Holder.OpenIncomingBlob(round, &signed.Envelope)
	if err != nil {
		return err
	}
	if !incoming.IsComplete() {
		if limit := maxBlobsPerUnit * round.SegmentCount; slot.segmentCount >= limit {
			return protocol.Errorf(protocol.CodeRateLimited, "unit %s has sent %d segments in round %d, limit is %d", signed.Envelope.Unit, slot.segmentCount, round.Number, limit)
		}
		if err := s.options.Replicator.CheckQuorum(round); err != nil {
			return err
		}
	}
	upload := &replication.Upload{Envelope: signed, Incoming: incoming, Sender: request.Sender, IsResumed: request.IsResumed, IsRepeated: slot.wasAdmitted}
	err = s.options.Replicator.ReceiveUpload(ctx, upload)
	slot.segmentCount, slot.wasAdmitted = slot.segmentCount+upload.SegmentCount, slot.wasAdmitted || upload.WasAdmitted
	if durations := request.Durations; err == nil && durations != nil && upload.SegmentCount > 0 && !slot.hasDurations {
		durations.Upload, slot.hasDurations = durations.Upload+time.Since(startTime), true
		s.options.OnDurations(&signed.Envelope, *durations)
	}
	return err
}

// getSlot returns the slot of unit and charges one request to it.
func (s *Service) getSlot(round *replication.Round, unit protocol.PublicKey) (*slot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A round ends before the next one exists, so this also keeps the slots from going back.
	if err := context.Cause(round.GetContext()); err != nil {
		return nil, err
	}
	if s.round != round.Number {
		s.round, s.slots = round.Number, map[protocol.PublicKey]*slot{}
	}
	if s.slots[unit] == nil {
		s.slots[unit] = newSlot()
	}
	if !s.slots[unit].limiter.Allow() {
		return nil, protocol.Errorf(protocol.CodeRateLimited, "unit %s exceeds %d requests per second", unit, requestsPerSecond)
	}
	return s.slots[unit], nil
}
