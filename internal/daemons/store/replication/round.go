// Package replication turns a received blob into an availability certificate.
//
// A Holder verifies, stores and attests blobs, whether they come from a unit or from
// another store. A Replicator offers the blobs of which this store is the entry store to
// other depots, collects their attestations, and submits the certificate.
//
// Stores keep streams to each other, over mutual TLS. An entry store sends Messages on them while the
// upload still arrives. The holder answers with Reports: signatures for the segments so far, which the
// entry store passes on to the unit, and after its fsync the attestation.
//
// Blobs and offers belong to the open round and are dropped at its cutoff. Exported types are safe
// for concurrent use.
package replication

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// Ledger is the store's view of the committed chain.
type Ledger interface {
	// GetSnapshot returns the latest state. Successive results never go backward.
	GetSnapshot() *chain.Snapshot
	// WaitForSnapshot returns the first current or later snapshot that satisfies isExpected.
	WaitForSnapshot(ctx context.Context, isExpected func(*chain.Snapshot) bool) (*chain.Snapshot, error)
	// FindUpdate returns the committed update of unit in the current round, or nil.
	FindUpdate(round uint64, unit protocol.PublicKey) *chain.Update
}

// Round holds what is fixed for one task while a round is open.
type Round struct {
	*sharedRound
	BlobSize, SegmentCount int

	schema *protocol.Schema
}

// sharedRound is the part of a Round that all tasks share. Their samples are disjoint.
type sharedRound struct {
	Number uint64
	// Quorum is the number of attestations in an availability certificate.
	Quorum int

	tasks      map[protocol.TaskName]*Round
	snapshot   *chain.Snapshot
	depotIndex int
	// ctx ends when the store applies the cutoff, or stops.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	// incomingBlobs holds that of the first envelope of each unit.
	incomingBlobs map[protocol.PublicKey]*IncomingBlob
}

func newRound(snapshot *chain.Snapshot, depotIndex int) *sharedRound {
	ctx, cancel := context.WithCancelCause(context.Background())
	shared := &sharedRound{
		Number: snapshot.State.Round.Number, Quorum: int(snapshot.Config.Parameters.WriteQuorum),
		snapshot: snapshot, depotIndex: depotIndex, ctx: ctx, cancel: cancel,
		tasks: map[protocol.TaskName]*Round{}, incomingBlobs: map[protocol.PublicKey]*IncomingBlob{},
	}
	for _, task := range snapshot.ListTasks() {
		schema := &task.Config.Schema
		shared.tasks[task.State.Task] = &Round{
			sharedRound: shared, BlobSize: schema.GetBlobSize(), SegmentCount: protocol.CountSegments(schema.GetBlobSize()), schema: schema,
		}
	}
	return shared
}

// countSampleSize returns the sum of the sample_size of the tasks that have not ended. It holds for
// the next round too, which a peer may see first.
func countSampleSize(snapshot *chain.Snapshot) (sampleSize int) {
	for _, task := range snapshot.ListTasks() {
		if !localledger.HasEnded(task) {
			sampleSize += int(task.Config.Parameters.SampleSize)
		}
	}
	return sampleSize
}

// discardFrames frees the segments after the round has ended.
func (r *sharedRound) discardFrames() {
	r.mutex.Lock()
	incomingBlobs := slices.Collect(maps.Values(r.incomingBlobs))
	r.mutex.Unlock()
	for _, incoming := range incomingBlobs {
		incoming.addJobs(0)
	}
}

// GetContext returns a context that ends with the round. Its cause is a *protocol.Error.
func (r *sharedRound) GetContext() context.Context { return r.ctx }

// BindContext returns a child of ctx that also ends with the round.
func (r *sharedRound) BindContext(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(r.ctx, func() { cancel(context.Cause(r.ctx)) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

var errStopping = protocol.Errorf(protocol.CodeOverloaded, "store is shutting down")

// Run ends each round at its cutoff, until ctx is done.
func (h *Holder) Run(ctx context.Context) error {
	defer h.tasks.Wait()
	for ctx.Err() == nil {
		snapshot, _ := h.getCurrentRound()
		observed := snapshot.State.Round
		// The only error is that of ctx.
		_, _ = h.options.Ledger.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { return snapshot.State.Round != observed })
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStopped = true
	h.endRound(errStopping)
	return nil
}

// getCurrentRound returns the latest snapshot and its open round. The round is nil if none
// is open, or if this store cannot attest in it.
func (h *Holder) getCurrentRound() (*chain.Snapshot, *sharedRound) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	snapshot := h.options.Ledger.GetSnapshot()
	if h.round != nil && snapshot.State.Round.IsClosed(h.round.Number) {
		h.endRound(protocol.Errorf(protocol.CodeRoundClosed, "round %d is closed", h.round.Number))
	}
	if h.round == nil && !h.isStopped && snapshot.State.Round.Phase == protocol.PhaseOpen {
		if depotIndex, isMember := snapshot.StoreKeys.FindDepot(h.options.Key.GetPublicKey()); isMember {
			h.round = newRound(snapshot, depotIndex)
			for _, limiter := range h.messageLimiters {
				limiter.SetLimit(rate.Limit(baseMessageRate + 2*countSampleSize(snapshot)))
			}
		}
	}
	return snapshot, h.round
}

func (h *Holder) endRound(cause error) {
	if h.round != nil {
		h.round.cancel(cause)
		h.tasks.Go(h.round.discardFrames)
		h.round = nil
	}
}

// CheckEnvelope returns the open round if envelope belongs to one of its sampled units, and
// a typed error otherwise. The caller has verified the signature.
func (h *Holder) CheckEnvelope(ctx context.Context, envelope *protocol.Envelope) (*Round, error) {
	snapshot, round := h.getCurrentRound()
	if envelope.Round > snapshot.State.Round.Number {
		ctx, cancel := context.WithTimeout(ctx, roundWaitTimeout)
		defer cancel()
		// After a timeout, the check below reports that the round is not open.
		_, _ = h.options.Ledger.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool {
			return envelope.Round <= snapshot.State.Round.Number
		})
		snapshot, round = h.getCurrentRound()
	}
	if err := snapshot.CheckEnvelope(envelope); err != nil {
		return nil, err
	}
	if round == nil {
		return nil, protocol.Errorf(protocol.CodeNotYetAvailable,
			"store is shutting down, or its key is not in the roster of round %d", envelope.Round)
	}
	return round.tasks[envelope.Task], nil
}
