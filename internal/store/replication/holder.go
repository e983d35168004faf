package replication

import (
	"context"
	"encoding/base64"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The path of an offer, and the header that carries its envelope.
const (
	PathReplicas   = httpapi.PathPeerPrefix + "replicas"
	HeaderEnvelope = "Fedledger-Envelope"
)

// FormatEnvelope returns the value of HeaderEnvelope.
func FormatEnvelope(envelope *protocol.SignedEnvelope) string {
	return base64.RawURLEncoding.EncodeToString(protocol.Encode(envelope))
}

// ParseEnvelope decodes the value of HeaderEnvelope without verifying it.
func ParseEnvelope(value string) (*protocol.SignedEnvelope, error) {
	data, err := base64.RawURLEncoding.DecodeString(value)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, "header %s must be unpadded base64url", HeaderEnvelope)
	}
	return protocol.Decode[protocol.SignedEnvelope](data)
}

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
	offerCounts [protocol.DepotCount]atomic.Int32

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

// CheckSpace fails with protocol.CodeDiskFull unless another blob of round fits.
func (h *Holder) CheckSpace(round *Round) error { return h.options.Blobs.CheckSpace(round.BlobSize) }

// FindAttestation returns the own attestation of envelope, or nil if the store needs the
// blob. It fails with protocol.CodeDuplicateUpdate if it attested another envelope.
func (h *Holder) FindAttestation(round *Round, envelope *protocol.Envelope) (*Attestation, error) {
	if attestation, isFound := round.attestations.Load(*envelope); isFound {
		return attestation.(*Attestation), nil
	}
	isClaimed, err := h.options.Blobs.CheckClaim(blobfiles.NewEnvelopeKey(envelope))
	if err != nil || !isClaimed {
		return nil, err
	}
	return h.attestStoredBlob(round, envelope)
}

// attestStoredBlob attests a blob that was stored before a restart. It returns nil if the
// file is missing or corrupt, so that the next transfer replaces it.
func (h *Holder) attestStoredBlob(round *Round, envelope *protocol.Envelope) (*Attestation, error) {
	norms := update.NewNormWriter(&round.snapshot.Config.Schema)
	key := blobfiles.NewEnvelopeKey(envelope)
	if err := h.options.Blobs.CopyBlob(key, round.BlobSize, norms); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			h.options.Logger.Warn("stored blob is unusable", "round", round.Number, "unit", envelope.Unit, "error", err)
		}
		return nil, nil
	}
	if err := h.options.Blobs.SyncBlob(key, round.BlobSize); err != nil {
		return nil, err
	}
	return h.signAttestation(round, envelope, norms)
}

// signAttestation is called only after the blob of envelope is verified and durable.
func (h *Holder) signAttestation(round *Round, envelope *protocol.Envelope, norms *update.NormWriter) (*Attestation, error) {
	squaredNorms, err := norms.GetSquaredNorms()
	if err != nil {
		return nil, err
	}
	message := protocol.BuildAttestationMessage(round.snapshot.NetworkID, envelope, squaredNorms)
	attestation := &Attestation{SquaredNorms: squaredNorms, Signature: h.options.Key.Sign(message)}
	round.attestations.Store(*envelope, attestation)
	return attestation, nil
}

// Offer is a request of another store to hold a blob.
type Offer struct {
	// DepotIndex is the authenticated sender.
	DepotIndex int
	Envelope   *protocol.SignedEnvelope
	// Encoding is the Content-Encoding of Body: empty or EncodingHuffman.
	Encoding string
	// Size is the declared size of Body.
	Size int64
	Body Body
}

// AcceptOffer returns the attestation of the offered blob. It reads the body only if it
// accepts the offer and lacks the blob.
func (h *Holder) AcceptOffer(ctx context.Context, offer Offer) (*Attestation, error) {
	offerCount := &h.offerCounts[offer.DepotIndex]
	defer offerCount.Add(-1)
	if offerCount.Add(1) > maxOffersPerDepot {
		return nil, protocol.Errorf(protocol.CodeRateLimited, "depot %d has more than %d concurrent offers", offer.DepotIndex, maxOffersPerDepot)
	}
	if err := offer.Envelope.Verify(h.options.Ledger.GetSnapshot().NetworkID); err != nil {
		return nil, err
	}
	envelope := &offer.Envelope.Envelope
	round, err := h.CheckEnvelope(ctx, envelope)
	if err != nil {
		return nil, err
	}
	blob, err := offer.OpenBlob(round.BlobSize)
	if err != nil {
		return nil, err
	}
	if attestation, err := h.FindAttestation(round, envelope); attestation != nil || err != nil {
		return attestation, err
	}
	if h.options.Ledger.FindUpdate(envelope.Round, envelope.Unit) != nil {
		return nil, protocol.Errorf(protocol.CodeDuplicateUpdate, "update of unit %s is already committed", envelope.Unit)
	}
	return h.receiveOffer(ctx, round, offer, blob)
}

func (h *Holder) receiveOffer(ctx context.Context, round *Round, offer Offer, blob Body) (*Attestation, error) {
	intake, err := h.StartIntake(round, &offer.Envelope.Envelope)
	if err != nil {
		return nil, err
	}
	defer intake.Discard()
	ctx, cancel := round.BindContext(ctx)
	defer cancel(nil)
	if err := intake.Receive(ctx, blob); err != nil {
		return nil, err
	}
	return intake.Attest()
}
