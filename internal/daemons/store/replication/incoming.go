package replication

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// IncomingBlob is one blob of the open round at this store. Every segment is verified, so all senders
// share it: each continues where another stopped, and none can damage it.
type IncomingBlob struct {
	holder   *Holder
	round    *Round
	envelope protocol.Envelope
	// startTime is when the first segment arrived, and writeStarted is closed when the disk takes it.
	startTime    time.Time
	writeStarted chan struct{}
	// loaded is closed once a blob from before a restart has been looked up.
	loaded chan struct{}
	// segmentCount is chain.CountVerified, for use without the mutex.
	segmentCount atomic.Int64
	// done is closed once result is set. After a failure, the next sender gets a new IncomingBlob.
	done   chan struct{}
	result attestation

	mutex sync.Mutex
	chain protocol.SegmentChain
	// frames holds the verified segments until the blob is durable and none of jobCount jobs needs them.
	frames   []storedFrame
	jobCount int
	// isWriting keeps frames after the end of the round, until done is closed, because the disk reads their buffers.
	isWriting bool
}

// attestation is the statement of this depot that it durably holds a blob with these norms, unless err is set.
type attestation struct {
	squaredNorms []uint64
	signature    protocol.Signature
	err          error
}

// OpenIncomingBlob returns the incoming blob of envelope, which has passed CheckEnvelope. It fails with
// protocol.CodeDuplicateUpdate if the store has accepted another envelope of the unit, and with
// protocol.CodeDiskFull if a new blob does not fit.
func (h *Holder) OpenIncomingBlob(round *Round, envelope *protocol.Envelope) (*IncomingBlob, error) {
	isStored, err := h.options.Blobs.CheckClaim(blobfiles.NewEnvelopeKey(envelope))
	if err != nil {
		return nil, err
	}
	round.mutex.Lock()
	opened := round.incomingBlobs[envelope.Unit]
	isNew := opened == nil || opened.hasFailed()
	if isNew {
		opened = &IncomingBlob{
			holder: h, round: round, envelope: *envelope,
			loaded: make(chan struct{}), writeStarted: make(chan struct{}), done: make(chan struct{}),
			chain: protocol.NewSegmentChain(envelope.Blob, round.BlobSize),
		}
		round.incomingBlobs[envelope.Unit] = opened
	}
	round.mutex.Unlock()
	if opened.envelope != *envelope {
		return nil, protocol.Errorf(protocol.CodeDuplicateUpdate, "store has accepted another update of unit %s in round %d", envelope.Unit, envelope.Round)
	}
	if isNew {
		if isStored {
			opened.loadStoredBlob()
		}
		close(opened.loaded)
	}
	<-opened.loaded
	if opened.CountSegments() == 0 {
		return opened, h.options.Blobs.CheckSpace(round.BlobSize)
	}
	return opened, nil
}

// CountSegments returns the number of verified segments.
func (i *IncomingBlob) CountSegments() int { return int(i.segmentCount.Load()) }

// IsComplete reports whether all segments have arrived.
func (i *IncomingBlob) IsComplete() bool { return i.CountSegments() == i.round.SegmentCount }

func (i *IncomingBlob) isDone() bool { return notify.IsClosed(i.done) }

func (i *IncomingBlob) hasFailed() bool { return i.isDone() && i.result.err != nil }

// WaitUntilDurable returns the error of the disk, or the cause of ctx.
func (i *IncomingBlob) WaitUntilDurable(ctx context.Context) error {
	select {
	case <-i.done:
		return i.result.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (i *IncomingBlob) getKey() blobfiles.Key { return blobfiles.NewEnvelopeKey(&i.envelope) }

// loadStoredBlob attests a blob that reached the disk before a restart. One that is missing or corrupt
// is left for the next transfer to replace.
func (i *IncomingBlob) loadStoredBlob() {
	content := make([]byte, i.round.BlobSize)
	if err := i.holder.options.Blobs.ReadBlob(i.getKey(), content); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			i.holder.options.Logger.Warn("stored blob is unusable", "round", i.round.Number, "unit", i.envelope.Unit, "error", err)
		}
		return
	}
	chain, _ := protocol.ComputeSegmentChain(bytes.NewReader(content), len(content)) // It fails only with its reader.
	i.chain = chain
	i.segmentCount.Store(int64(chain.CountVerified()))
	i.finish(i.attestContent(content))
}

// addFrame verifies and keeps a segment that is new. If it was the last, the caller calls Holder.storeBlob.
func (i *IncomingBlob) addFrame(segmentIndex int, frame []byte) (isLast bool, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch segmentCount := i.chain.CountVerified(); {
	case i.round.ctx.Err() != nil:
		return false, context.Cause(i.round.ctx)
	case segmentIndex < segmentCount:
		return false, nil
	case segmentIndex > segmentCount:
		return false, protocol.Errorf(protocol.CodeOffsetMismatch, "segment index is %d, expected at most %d", segmentIndex, segmentCount)
	}
	chain := i.chain
	segment, _, err := chain.AddFrame(frame)
	if err != nil {
		return false, err
	}
	stored, err := i.holder.frames.addFrame(segment)
	if err != nil {
		return false, err
	}
	if segmentIndex == 0 {
		i.startTime = time.Now()
	}
	i.chain, i.frames = chain, append(i.frames, stored)
	i.segmentCount.Add(1)
	return chain.IsComplete(), nil
}

// writeContent makes the complete blob durable, unless enough other depots have done so.
func (i *IncomingBlob) writeContent() {
	i.mutex.Lock()
	frames := i.frames
	i.isWriting = true
	i.mutex.Unlock()
	i.finish(i.attestFrames(frames))
}

// attestFrames passes the buffers of frames to the disk without copying them.
func (i *IncomingBlob) attestFrames(frames []storedFrame) attestation {
	if err := i.holder.checkUncommitted(&i.envelope); err != nil {
		return attestation{err: err}
	}
	if len(frames) < i.round.SegmentCount {
		return attestation{err: context.Cause(i.round.ctx)}
	}
	parts := make([][]byte, 0, len(frames))
	for segmentIndex, stored := range slices.Backward(frames) {
		_, size := protocol.LocateSegment(i.round.BlobSize, segmentIndex)
		buffer := stored.buffer
		if buffer == nil {
			buffer = segmentBuffers.Get().(*segmentBuffer)
			defer segmentBuffers.Put(buffer)
			if err := stored.readSegment(buffer[:size]); err != nil {
				return attestation{err: err}
			}
		}
		parts = append(parts, buffer[:size])
	}
	return i.attestContent(parts...)
}

// attestContent makes the verified blob, the concatenation of parts, durable, and only then signs.
func (i *IncomingBlob) attestContent(parts ...[]byte) attestation {
	snapshot, options := i.round.snapshot, &i.holder.options
	normWriter := update.NewNormWriter(i.round.schema)
	for _, part := range parts {
		_, _ = normWriter.Write(part) // It fails only beyond the blob size.
	}
	squaredNorms, err := normWriter.GetSquaredNorms()
	if err == nil {
		err = options.Blobs.Put(i.round.ctx, i.getKey(), parts...)
	}
	if err != nil {
		if i.round.ctx.Err() != nil {
			err = context.Cause(i.round.ctx)
		} else if protocol.GetErrorCode(err) == "" {
			options.Logger.Error("blob was not stored", "round", i.round.Number, "unit", i.envelope.Unit, "error", err)
		}
		return attestation{err: err}
	}
	return attestation{squaredNorms: squaredNorms, signature: options.Key.Sign(protocol.BuildAttestationMessage(snapshot.NetworkID, &i.envelope, squaredNorms))}
}

func (i *IncomingBlob) finish(result attestation) {
	i.result = result
	close(i.done)
	i.addJobs(0)
}

// addJobs changes jobCount, and frees the frames once they are no longer needed.
func (i *IncomingBlob) addJobs(count int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.jobCount += count
	if i.jobCount == 0 && i.isDone() || i.round.ctx.Err() != nil && (i.isDone() || !i.isWriting) {
		i.holder.frames.removeFrames(i.frames...)
		i.frames = nil
	}
}

// readFrame fills the start of buffer with the frame of a segment that has arrived.
func (i *IncomingBlob) readFrame(buffer *frameBuffer, segmentIndex int) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.frames != nil {
		_, err := i.chain.BuildFrame(buffer, frameReader{i.frames, i.round.SegmentCount}, segmentIndex)
		return err
	}
	content, err := i.holder.options.Blobs.OpenBlob(i.getKey())
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = i.chain.BuildFrame(buffer, content, segmentIndex)
	return err
}
