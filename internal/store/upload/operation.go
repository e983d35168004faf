package upload

import (
	"cmp"
	"context"

	"github.com/ciderlane/fedledger/internal/store/replication"
	"github.com/ciderlane/fedledger/protocol"
)

// operation is an authenticated request that owns the slot of its unit.
type operation struct {
	*Service
	round    *replication.Round
	envelope *protocol.SignedEnvelope
	slot     *slot
}

// execute applies patch, which may be nil, and returns the offset of the upload.
func (o *operation) execute(ctx context.Context, patch *Patch) (offset int, err error) {
	// The slot table may have been cleaned up already.
	if err := context.Cause(o.round.GetContext()); err != nil {
		return 0, err
	}
	if err := checkPatchSize(patch, int64(o.round.BlobSize)); err != nil {
		return o.getOffset(), err
	}
	if isComplete, err := o.completeFromStorage(); err != nil {
		return 0, err
	} else if isComplete {
		o.slot.discardIntake()
		return o.round.BlobSize, nil
	}
	if patch != nil && patch.Offset != int64(o.getOffset()) {
		return o.getOffset(), protocol.Errorf(protocol.CodeOffsetMismatch, "upload offset is %d, expected %d", patch.Offset, o.getOffset())
	}
	if err := o.checkCapacity(); err != nil || patch == nil {
		return o.getOffset(), err
	}
	return o.appendBody(ctx, patch.Body)
}

func (o *operation) getOffset() int { return o.slot.getOffset(&o.envelope.Envelope) }

func checkPatchSize(patch *Patch, blobSize int64) error {
	switch {
	case patch == nil:
		return nil
	case max(patch.Size, 0) > blobSize-patch.Offset:
		return protocol.Errorf(protocol.CodeTooLarge, "request has %d bytes at offset %d, but a blob has %d bytes",
			patch.Size, patch.Offset, blobSize)
	case patch.BlobSize >= 0 && patch.BlobSize != blobSize:
		return protocol.Errorf(protocol.CodeSizeMismatch, "upload length is %d, expected %d", patch.BlobSize, blobSize)
	default:
		return nil
	}
}

// completeFromStorage reports whether the store needs no bytes, because the update is
// committed or its blob is stored. In the second case it starts the replication.
func (o *operation) completeFromStorage() (bool, error) {
	if isCommitted, err := o.options.Holder.IsCommitted(&o.envelope.Envelope); isCommitted || err != nil {
		return isCommitted, err
	}
	attestation, err := o.options.Holder.FindAttestation(o.round, &o.envelope.Envelope)
	if attestation != nil {
		o.options.Replicator.Replicate(o.round, o.envelope, attestation)
	}
	return attestation != nil, err
}

// checkCapacity returns the error with which the store would refuse further bytes.
func (o *operation) checkCapacity() error {
	if limit := maxBlobsPerUnit * int64(o.round.BlobSize); o.slot.receivedBytes >= limit {
		return protocol.Errorf(protocol.CodeRateLimited, "unit %s has sent %d bytes in round %d, limit is %d",
			o.envelope.Envelope.Unit, o.slot.receivedBytes, o.round.Number, limit)
	}
	if o.getOffset() > 0 {
		return nil // Finishing an upload is cheaper than starting it at another depot.
	}
	if err := cmp.Or(o.options.Holder.CheckSpace(o.round), o.options.Replicator.CheckQuorum(o.round)); err != nil || o.slot.wasAdmitted {
		return err
	}
	return o.admission.checkQueue(o.round.BlobSize)
}

// appendBody waits for admission, receives body, and attests the blob if it is complete.
func (o *operation) appendBody(ctx context.Context, body replication.Body) (offset int, err error) {
	intake, err := o.openIntake()
	if err != nil {
		return 0, err
	}
	startOffset := intake.GetOffset()
	ticket := &ticket{isResumed: o.slot.wasAdmitted, blobSize: o.round.BlobSize, getProgress: func() float64 {
		return float64(intake.GetOffset()-startOffset) / float64(o.round.BlobSize)
	}}
	if err := o.admission.acquireTicket(ctx, ticket); err != nil {
		return o.suspendIntake(err)
	}
	// The ticket outlives the call of Replicate, so the blob always counts in one of them.
	defer o.admission.releaseTicket(ticket)
	if !o.slot.wasAdmitted { // Once per unit, which bounds the unverified bytes that it can send to peers.
		o.options.Replicator.StreamUpload(ctx, o.envelope, intake)
	}
	o.slot.wasAdmitted = true
	err = intake.Receive(ctx, body)
	o.slot.receivedBytes += int64(intake.GetOffset() - startOffset)
	if intake.GetOffset() < o.round.BlobSize || protocol.GetErrorCode(err) == protocol.CodeTooLarge {
		return o.suspendIntake(err)
	}
	o.slot.intake = nil
	attestation, err := intake.Attest()
	if err != nil {
		return 0, err
	}
	o.options.Replicator.Replicate(o.round, o.envelope, attestation)
	return o.round.BlobSize, nil
}

// openIntake returns the partial upload of the envelope, replacing that of another one.
func (o *operation) openIntake() (intake *replication.Intake, err error) {
	if o.getOffset() == 0 {
		o.slot.discardIntake()
		o.slot.intake, err = o.options.Holder.StartIntake(o.round, &o.envelope.Envelope)
	}
	return o.slot.intake, err
}

// suspendIntake keeps an incomplete upload for the next request, if it has usable bytes.
func (o *operation) suspendIntake(receiveErr error) (offset int, err error) {
	if err = o.slot.intake.Suspend(); err != nil || o.getOffset() == 0 {
		o.slot.discardIntake()
	}
	return o.getOffset(), cmp.Or(err, receiveErr)
}
