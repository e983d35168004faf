package replication

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// The path of an offer, and the header that carries its protocol.SignedEnvelope.
const (
	PathReplicas   = httpapi.PathPeerPrefix + "replicas"
	HeaderEnvelope = "Fedledger-Envelope"
)

// Attestation is one depot's statement that it durably holds a blob with these norms.
type Attestation struct {
	_            struct{} `cbor:",toarray"`
	SquaredNorms []uint64
	// Signature covers protocol.BuildAttestationMessage.
	Signature protocol.Signature
}

// HolderOptions configures a Holder.
type HolderOptions struct {
	// Key is the store key of the depot.
	Key    *protocol.PrivateKey
	Ledger Ledger
	Blobs  *blobfiles.Store
	Logger *slog.Logger
}

// Holder stores and attests the blobs of the open round.
type Holder struct {
	options HolderOptions
	// offerCounts holds the number of running offers of each depot.
	offerCounts [protocol.DepotCount]atomic.Int64
	cleanups    sync.WaitGroup

	mutex     sync.Mutex
	round     *Round
	isStopped bool
}

// NewHolder returns a Holder. It needs Run to notice a cutoff promptly.
func NewHolder(options HolderOptions) *Holder { return &Holder{options: options} }

// IsCommitted reports whether the ledger holds envelope. It fails with
// protocol.CodeDuplicateUpdate if the ledger holds another envelope of that round and unit.
func (h *Holder) IsCommitted(envelope *protocol.Envelope) (bool, error) {
	committed := h.options.Ledger.FindUpdate(envelope.Round, envelope.Unit)
	if committed != nil && committed.Certificate.Envelope.Envelope != *envelope {
		return false, protocol.Errorf(protocol.CodeDuplicateUpdate, "another update of unit %s is committed in round %d",
			envelope.Unit, envelope.Round)
	}
	return committed != nil, nil
}

// CheckSpace fails with protocol.CodeDiskFull if the incoming blob is empty and its blob does not fit.
func (i *IncomingBlob) CheckSpace() error {
	if i.CountSegments() > 0 {
		return nil
	}
	return i.holder.options.Blobs.CheckSpace(i.round.BlobSize)
}

// AcceptOffer returns the attestation of the blob that the depot with depotIndex offers. It asks
// sender only for the segments that it lacks.
func (h *Holder) AcceptOffer(ctx context.Context, depotIndex int, signed *protocol.SignedEnvelope, sender Sender) (*Attestation, error) {
	snapshot, envelope := h.options.Ledger.GetSnapshot(), &signed.Envelope
	defer h.offerCounts[depotIndex].Add(-1)
	if limit := spareOfferCount + int64(snapshot.Config.Parameters.SampleSize); h.offerCounts[depotIndex].Add(1) > limit {
		return nil, protocol.Errorf(protocol.CodeRateLimited, "depot %d has more than %d concurrent offers", depotIndex, limit)
	}
	if err := signed.Verify(snapshot.NetworkID); err != nil {
		return nil, err
	}
	round, err := h.CheckEnvelope(ctx, envelope)
	if err != nil {
		return nil, err
	}
	incoming, err := h.OpenIncomingBlob(round, envelope)
	if err != nil {
		return nil, err
	}
	defer incoming.Close()
	if incoming.GetAttestation() == nil && h.options.Ledger.FindUpdate(envelope.Round, envelope.Unit) != nil {
		return nil, protocol.Errorf(protocol.CodeDuplicateUpdate, "update of unit %s is already committed", envelope.Unit)
	}
	if err := incoming.CheckSpace(); err != nil {
		return nil, err
	}
	ctx, cancel := round.BindContext(ctx)
	defer cancel(nil)
	if err := incoming.ReceiveSegments(ctx, sender, ctx.Err, func(ctx context.Context) { incoming.sendProofs(ctx, sender) }); err != nil {
		return nil, err
	}
	err = incoming.CheckCompletion()
	return incoming.GetAttestation(), err
}

// CheckCompletion fails with protocol.CodeTruncated unless the blob is attested.
func (i *IncomingBlob) CheckCompletion() error {
	i.mutex.Lock() // Another sender may be completing the blob.
	defer i.mutex.Unlock()
	if i.GetAttestation() == nil {
		return protocol.Errorf(protocol.CodeTruncated, "store has %d of %d segments", i.CountSegments(), protocol.CountSegments(i.round.BlobSize))
	}
	return nil
}

// sendProofs tells an entry store where to begin, and then signs for the segments that arrive.
func (i *IncomingBlob) sendProofs(ctx context.Context, sender Sender) {
	totalCount, firstIndex := protocol.CountSegments(i.round.BlobSize), i.CountSegments()
	for segmentCount := firstIndex; totalCount > 1; segmentCount = i.CountSegments() {
		progress := &httpapi.UploadProgress{SegmentCount: uint32(segmentCount)}
		if segmentCount > 0 && segmentCount < totalCount {
			progress.Proofs = append(progress.Proofs,
				protocol.SignProgress(i.round.snapshot.NetworkID, i.holder.options.Key, i.round.depotIndex, &i.envelope, segmentCount))
		}
		if sender.ReportProgress(progress); i.waitForProofTime(ctx, firstIndex, segmentCount) != nil {
			return
		}
	}
}

// waitForProofTime waits, like a delayed acknowledgement of TCP, until the unit has used its window or a
// segment has waited for maxProofDelay. A unit that may send all its segments needs no prompt proof.
func (i *IncomingBlob) waitForProofTime(ctx context.Context, firstIndex, provenCount int) error {
	if err := i.waitForSegments(ctx, provenCount+1); err != nil {
		return err
	}
	sendLimit := flow.GetSendLimit(firstIndex, provenCount)
	if sendLimit >= protocol.CountSegments(i.round.BlobSize) {
		return notify.WaitForDuration(ctx, maxProofDelay)
	}
	delayContext, cancel := context.WithTimeout(ctx, maxProofDelay)
	defer cancel()
	_ = i.waitForSegments(delayContext, sendLimit) // A timeout also ends the wait.
	return ctx.Err()
}

// waitForSegments waits until segmentCount segments have arrived, and is not woken by earlier ones.
func (i *IncomingBlob) waitForSegments(ctx context.Context, segmentCount int) error {
	return i.arrivals[segmentCount%len(i.arrivals)].WaitUntil(ctx, func() bool { return i.CountSegments() >= segmentCount })
}
