// Package replication turns a received blob into an availability certificate.
//
// A Holder verifies, stores and attests blobs, whether they come from a unit or from
// another store. A Replicator offers the blobs of which this store is the entry store to
// other depots, collects their attestations, and submits the certificate.
//
// An offer is one request over mutual TLS:
//
//	PUT /v1/peer/replicas
//	Fedledger-Envelope: <unpadded base64url of the protocol.SignedEnvelope>
//	Expect: 100-continue
//
// The request body is the blob, possibly in EncodingHuffman, and the response body an
// Attestation. A store that holds the blob, or refuses it, responds without reading the body.
// On an idle link, an offer starts as a stream, shortly before its upload ends.
//
// All state belongs to the open round and is dropped at its cutoff. Exported types are safe
// for concurrent use, except Intake.
package replication

import (
	"context"
	"sync"

	"github.com/ciderlane/fedledger/internal/chain"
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

// Round holds what is fixed while one round is open.
type Round struct {
	Number   uint64
	BlobSize int
	// Quorum is the number of attestations in an availability certificate.
	Quorum int

	snapshot   *chain.Snapshot
	depotIndex int
	// ctx ends when the store applies the cutoff, or stops.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// attestations maps a protocol.Envelope to the own *Attestation.
	attestations sync.Map
}

func newRound(snapshot *chain.Snapshot, depotIndex int) *Round {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Round{
		Number:   snapshot.State.Round.Number,
		BlobSize: snapshot.Config.Schema.GetBlobSize(),
		Quorum:   int(snapshot.Config.Parameters.WriteQuorum),
		snapshot: snapshot, depotIndex: depotIndex, ctx: ctx, cancel: cancel,
	}
}

// GetContext returns a context that ends with the round. Its cause is a *protocol.Error.
func (r *Round) GetContext() context.Context { return r.ctx }

// BindContext returns a child of ctx that also ends with the round.
func (r *Round) BindContext(ctx context.Context) (context.Context, context.CancelCauseFunc) {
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
func (h *Holder) getCurrentRound() (*chain.Snapshot, *Round) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	snapshot := h.options.Ledger.GetSnapshot()
	if h.round != nil && snapshot.State.Round.IsClosed(h.round.Number) {
		h.endRound(protocol.Errorf(protocol.CodeRoundClosed, "round %d is closed", h.round.Number))
	}
	if h.round == nil && !h.isStopped && snapshot.State.Round.Phase == protocol.PhaseOpen {
		if depotIndex, isMember := snapshot.StoreKeys.FindDepot(h.options.Key.GetPublicKey()); isMember {
			h.round = newRound(snapshot, depotIndex)
		}
	}
	return snapshot, h.round
}

func (h *Holder) endRound(cause error) {
	if h.round != nil {
		h.round.cancel(cause)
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
	return round, nil
}
