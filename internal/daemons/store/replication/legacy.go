package replication

import (
	"context"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// HeaderEnvelope holds the protocol.SignedEnvelope of a PUT of PathReplicas, with which release 0.2 offers a blob.
const HeaderEnvelope = "Fedledger-Envelope"

// LegacyAttestation is the response to that request.
type LegacyAttestation struct {
	_            struct{} `cbor:",toarray"`
	SquaredNorms []uint64
	Signature    protocol.Signature
}

// AcceptLegacyOffer stores and attests the blob of such a request. During an upgrade, neither release may have a
// write quorum alone. Release 0.2 accepts no streams, so units then fail over to its stores, which reach all depots.
func (h *Holder) AcceptLegacyOffer(ctx context.Context, depotIndex int, signed *protocol.SignedEnvelope, sender Sender) (*LegacyAttestation, error) {
	snapshot := h.options.Ledger.GetSnapshot()
	if snapshot.State.Version > protocol.Version2 {
		return nil, protocol.Errorf(protocol.CodeUnsupportedVersion, "protocol version is %d, which release 0.2 cannot run", snapshot.State.Version)
	}
	defer h.offerCounts[depotIndex].Add(-1)
	if limit := spareOfferCount + int64(snapshot.Config.Parameters.SampleSize); h.offerCounts[depotIndex].Add(1) > limit {
		return nil, protocol.Errorf(protocol.CodeRateLimited, "depot %d has more than %d open offers", depotIndex, limit)
	}
	if err := h.messageLimiters[depotIndex].Wait(ctx); err != nil {
		return nil, err
	}
	if err := signed.Verify(snapshot.NetworkID); err != nil {
		return nil, err
	}
	round, err := h.CheckEnvelope(ctx, &signed.Envelope)
	if err != nil {
		return nil, err
	}
	incoming, err := h.OpenIncomingBlob(round, &signed.Envelope)
	if err != nil {
		return nil, err
	}
	if err := h.checkUncommitted(&signed.Envelope); err != nil && !incoming.IsComplete() {
		return nil, err
	}
	ctx, cancel := round.BindContext(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, sender.Interrupt)()
	sender.ReportProgress(&httpapi.UploadProgress{SegmentCount: uint32(incoming.CountSegments())})
	err = transport.ReadSegments(sender, round.BlobSize, func(segmentIndex int, frame []byte) error {
		isLast, err := incoming.addFrame(segmentIndex, frame)
		if isLast {
			h.storeBlob(incoming)
		}
		return err
	})
	if err == nil && !incoming.IsComplete() {
		err = protocol.Errorf(protocol.CodeTruncated, "store has %d of %d segments", incoming.CountSegments(), round.SegmentCount)
	}
	if err == nil {
		err = incoming.WaitUntilDurable(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &LegacyAttestation{SquaredNorms: incoming.result.squaredNorms, Signature: incoming.result.signature}, nil
}
