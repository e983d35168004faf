package upload

import (
	"context"

	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// operation is an authenticated request that owns the slot of its unit.
type operation struct {
	*Service
	Request
	round    *replication.Round
	slot     *slot
	incoming *replication.IncomingBlob
}

func (o *operation) getEnvelope() *protocol.Envelope { return &o.Authorization.Envelope.Envelope }

// executeRequest performs the request, and returns the offset of the upload.
func (o *operation) executeRequest(ctx context.Context) (offset int, err error) {
	// The slot table may have been cleaned up already.
	if err := context.Cause(o.round.GetContext()); err != nil {
		return 0, err
	}
	if err := o.checkSizes(); err != nil {
		return o.getOffset(), err
	}
	if isCommitted, err := o.options.Holder.IsCommitted(o.getEnvelope()); err != nil {
		return 0, err
	} else if isCommitted {
		o.slot.discardPartial()
		return o.round.BlobSize, o.declineSegments(ctx)
	}
	if o.incoming, err = o.options.Holder.OpenIncomingBlob(o.round, o.getEnvelope()); err != nil {
		return 0, err
	}
	defer o.incoming.Close()
	if o.HasSegments {
		return o.receiveSegments(ctx)
	}
	return o.executeTus(ctx)
}

func (o *operation) checkSizes() error {
	switch blobSize := int64(o.round.BlobSize); {
	case o.Patch != nil && max(o.Patch.Size, 0) > blobSize-o.Patch.Offset:
		return protocol.Errorf(protocol.CodeTooLarge, "request has %d bytes at offset %d, but a blob has %d bytes",
			o.Patch.Size, o.Patch.Offset, blobSize)
	case o.BlobSize >= 0 && o.BlobSize != blobSize:
		return protocol.Errorf(protocol.CodeSizeMismatch, "upload length is %d, expected %d", o.BlobSize, blobSize)
	default:
		return nil
	}
}

// declineSegments tells a unit that would send segments that the store needs none.
func (o *operation) declineSegments(ctx context.Context) error {
	if !o.HasSegments {
		return nil
	}
	defer context.AfterFunc(ctx, o.Sender.Interrupt)()
	o.Sender.ReportProgress(&httpapi.UploadProgress{SegmentCount: uint32(protocol.CountSegments(o.round.BlobSize))})
	return transport.ReadSegments(o.Sender, o.round.BlobSize, func(int, []byte) error { return nil })
}

// receiveSegments lets the unit wait for its turn for as long as it stays connected.
func (o *operation) receiveSegments(ctx context.Context) (offset int, err error) {
	if err := o.checkCapacity(); err != nil && o.incoming.GetAttestation() == nil {
		return 0, err
	}
	job, err := o.options.Replicator.OpenJob(&o.Authorization.Envelope, o.incoming, o.Witnesses, o.slot.wasGranted)
	if err != nil {
		return 0, err
	}
	defer o.releaseJob(job)
	acceptTurn := func() error { return job.AcceptTurn(ctx) }
	if err := o.incoming.ReceiveSegments(ctx, o.Sender, acceptTurn, func(ctx context.Context) { job.RelayProofs(ctx, o.Sender) }); err != nil {
		return 0, err
	}
	if err := o.incoming.CheckCompletion(); err != nil {
		return 0, err
	}
	return o.round.BlobSize, acceptTurn()
}

func (o *operation) releaseJob(job *replication.Job) {
	o.slot.wasGranted = job.Release() || o.slot.wasGranted
}
