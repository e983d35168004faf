package upload

import (
	"cmp"
	"context"
	"io"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/protocol"
)

var errOverloaded = protocol.Errorf(protocol.CodeOverloaded, "store has a replication backlog; try another depot")

func (o *operation) getOffset() int { return o.slot.getOffset(o.getEnvelope()) }

// executeTus performs a HEAD or PATCH. Its bytes are unverified until the last, so they stay in a
// file of their own and are replicated afterwards.
func (o *operation) executeTus(ctx context.Context) (offset int, err error) {
	isStored := o.incoming.GetAttestation() != nil
	if !isStored && o.Patch != nil && o.Patch.Offset != int64(o.getOffset()) {
		return o.getOffset(), protocol.Errorf(protocol.CodeOffsetMismatch, "upload offset is %d, expected %d", o.Patch.Offset, o.getOffset())
	}
	if err := o.checkCapacity(); !isStored && (err != nil || o.Patch == nil) {
		return o.getOffset(), err
	}
	job, err := o.options.Replicator.OpenJob(&o.Authorization.Envelope, o.incoming, 0, o.slot.wasGranted)
	if err != nil {
		return o.getOffset(), err
	}
	defer o.releaseJob(job)
	if job.AcceptInAdvance(); isStored {
		o.slot.discardPartial()
		return o.round.BlobSize, nil
	}
	return o.appendBody(ctx, job)
}

// checkCapacity returns the error with which the store would refuse further bytes.
func (o *operation) checkCapacity() error {
	if limit := maxBlobsPerUnit * int64(o.round.BlobSize); o.slot.receivedBytes >= limit {
		return protocol.Errorf(protocol.CodeRateLimited, "unit %s has sent %d bytes in round %d, limit is %d",
			o.getEnvelope().Unit, o.slot.receivedBytes, o.round.Number, limit)
	}
	if o.getOffset() > 0 {
		return nil // Finishing an upload is cheaper than starting it at another depot.
	}
	return cmp.Or(o.incoming.CheckSpace(), o.options.Replicator.CheckQuorum(o.round))
}

// appendBody waits for the turn of a new upload, receives the body, and attests a complete blob.
func (o *operation) appendBody(ctx context.Context, job *replication.Job) (offset int, err error) {
	if o.getOffset() == 0 {
		waitContext, cancel := context.WithTimeoutCause(ctx, tusQueueTimeout, errOverloaded)
		defer cancel()
		if err := job.AcceptTurn(waitContext); err != nil {
			return 0, err
		}
		o.slot.discardPartial()
		if o.slot.partial, err = o.options.Blobs.CreatePartial(blobfiles.NewEnvelopeKey(o.getEnvelope()), o.round.BlobSize); err != nil {
			return 0, err
		}
		o.slot.envelope = *o.getEnvelope()
	}
	defer context.AfterFunc(ctx, o.Sender.Interrupt)()
	size, err := io.Copy(o.slot.partial, o.Sender)
	o.slot.offset, o.slot.receivedBytes = o.slot.offset+int(size), o.slot.receivedBytes+size
	if err != nil && protocol.GetErrorCode(context.Cause(ctx)) != "" {
		err = context.Cause(ctx)
	} else if err != nil && protocol.GetErrorCode(err) == "" {
		err = protocol.Errorf(protocol.CodeTruncated, "body ended at offset %d of %d: %v", o.slot.offset, o.round.BlobSize, err)
	}
	if o.slot.offset < o.round.BlobSize || protocol.GetErrorCode(err) == protocol.CodeTooLarge {
		// Suspend also returns the error of a failed write.
		if suspendErr := o.slot.partial.Suspend(); suspendErr != nil || o.slot.offset == 0 {
			o.slot.discardPartial()
			err = cmp.Or(suspendErr, err)
		}
		return o.getOffset(), err
	}
	defer o.slot.discardPartial()
	if err := o.slot.partial.Commit(); err != nil {
		return 0, err
	}
	return o.round.BlobSize, cmp.Or(o.incoming.LoadStoredBlob(), o.incoming.CheckCompletion())
}
