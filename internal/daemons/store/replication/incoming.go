package replication

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Sender is the request of a unit or store that uploads a blob. Reading it reads its body.
type Sender interface {
	io.Reader
	// Interrupt makes a blocked Read fail. It is called from another goroutine.
	Interrupt()
	// ReportProgress is transport.WriteProgress.
	ReportProgress(*httpapi.UploadProgress)
}

// IncomingBlob is one blob of the open round at this store. Every segment is verified, so all senders
// share it: each continues where another stopped, and none can damage it.
type IncomingBlob struct {
	holder   *Holder
	round    *Round
	envelope protocol.Envelope
	// userCount is guarded by the mutex of round.
	userCount int
	changed   notify.Signal
	// arrivals announces each segment count, modulo its length, and all of them at the attestation.
	arrivals [8]notify.Signal
	// state is replaced with the mutex held.
	state atomic.Pointer[incomingState]

	mutex sync.Mutex
	// partial and norms are nil unless some, but not all, segments have arrived.
	partial *blobfiles.Partial
	norms   *update.NormWriter
}

type incomingState struct {
	segmentCount int
	// chain covers fewer segments if the blob was found on the disk.
	chain protocol.SegmentChain
	// attestation is nil until the blob is durable, at attestationTime.
	attestation     *Attestation
	attestationTime time.Time
}

// OpenIncomingBlob returns the incoming blob of envelope, which has passed CheckEnvelope, and the caller closes
// it. It fails with protocol.CodeDuplicateUpdate if the store attested another envelope of the unit.
func (h *Holder) OpenIncomingBlob(round *Round, envelope *protocol.Envelope) (*IncomingBlob, error) {
	opened := &IncomingBlob{holder: h, round: round, envelope: *envelope}
	opened.discardSegments()
	opened, unused := round.registerIncomingBlob(opened)
	for _, other := range unused {
		other.releasePartial(true)
	}
	if err := opened.LoadStoredBlob(); err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// registerIncomingBlob returns the incoming blob with the envelope of created. It also removes the unused partial
// incoming blobs of other envelopes, with which a unit could fill the disk.
func (r *Round) registerIncomingBlob(created *IncomingBlob) (registered *IncomingBlob, unused []*IncomingBlob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	registered = created
	others := slices.DeleteFunc(r.incomingBlobs[created.envelope.Unit], func(other *IncomingBlob) bool {
		if other.envelope == created.envelope {
			registered = other
		} else if other.userCount == 0 && other.GetAttestation() == nil {
			unused = append(unused, other)
		}
		return other == registered || slices.Contains(unused, other)
	})
	r.incomingBlobs[created.envelope.Unit] = append(others, registered)
	registered.userCount++
	return registered, unused
}

// Close ends one use. The segments stay until the round ends, unless the unit has signed another
// envelope: each unit thus leaves at most one partial blob.
func (i *IncomingBlob) Close() {
	round, unit := i.round, i.envelope.Unit
	round.mutex.Lock()
	i.userCount--
	isUnused := i.userCount == 0
	isObsolete := isUnused && i.GetAttestation() == nil && len(round.incomingBlobs[unit]) > 1
	if isObsolete {
		round.incomingBlobs[unit] = slices.DeleteFunc(round.incomingBlobs[unit], func(other *IncomingBlob) bool { return other == i })
	}
	round.mutex.Unlock()
	if isUnused {
		i.releasePartial(isObsolete)
	}
}

// releasePartial closes the file, or deletes it if it isObsolete.
func (i *IncomingBlob) releasePartial(isObsolete bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.partial != nil && (isObsolete || i.round.ctx.Err() != nil || i.partial.Suspend() != nil) {
		i.discardSegments()
	}
}

func (i *IncomingBlob) discardSegments() {
	if i.partial != nil {
		i.partial.Discard()
		i.partial, i.norms = nil, nil
	}
	i.state.Store(&incomingState{chain: protocol.NewSegmentChain(i.envelope.Blob, i.round.BlobSize)})
}

// CountSegments returns the number of verified segments.
func (i *IncomingBlob) CountSegments() int { return i.state.Load().segmentCount }

// GetAttestation returns the own attestation, or nil until the blob is durable.
func (i *IncomingBlob) GetAttestation() *Attestation { return i.state.Load().attestation }

func (i *IncomingBlob) getKey() blobfiles.Key { return blobfiles.NewEnvelopeKey(&i.envelope) }

// LoadStoredBlob attests a blob that reached the disk before a restart, or not in segments. A file
// that is missing or corrupt is left for the next transfer to replace.
func (i *IncomingBlob) LoadStoredBlob() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	options := &i.holder.options
	if isClaimed, err := options.Blobs.CheckClaim(i.getKey()); err != nil || !isClaimed || i.GetAttestation() != nil {
		return err
	}
	norms := update.NewNormWriter(&i.round.snapshot.Config.Schema)
	if err := options.Blobs.CopyBlob(i.getKey(), i.round.BlobSize, norms); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Warn("stored blob is unusable", "round", i.round.Number, "unit", i.envelope.Unit, "error", err)
		}
		return nil
	}
	if err := options.Blobs.SyncBlob(i.getKey(), i.round.BlobSize); err != nil {
		return err
	}
	i.discardSegments()
	return i.signAttestation(norms)
}

// signAttestation is called only after the blob is verified and durable.
func (i *IncomingBlob) signAttestation(norms *update.NormWriter) error {
	squaredNorms, err := norms.GetSquaredNorms()
	if err != nil {
		return err
	}
	message := protocol.BuildAttestationMessage(i.round.snapshot.NetworkID, &i.envelope, squaredNorms)
	i.state.Store(&incomingState{
		segmentCount: protocol.CountSegments(i.round.BlobSize), chain: i.state.Load().chain, attestationTime: time.Now(),
		attestation: &Attestation{SquaredNorms: squaredNorms, Signature: i.holder.options.Key.Sign(message)},
	})
	i.changed.Broadcast()
	for index := range i.arrivals {
		i.arrivals[index].Broadcast()
	}
	return nil
}

// ReceiveSegments stores what sender sends, until its body or ctx ends. It calls waitForTurn before each
// segment, and meanwhile runs reportProgress.
func (i *IncomingBlob) ReceiveSegments(ctx context.Context, sender Sender, waitForTurn func() error, reportProgress func(context.Context)) error {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reportContext, stopReports := context.WithCancel(ctx)
	defer stopReports()
	reporter.Go(func() { reportProgress(reportContext) })
	defer context.AfterFunc(ctx, sender.Interrupt)()
	err := transport.ReadSegments(sender, i.round.BlobSize, func(segmentIndex int, frame []byte) error {
		if err := waitForTurn(); err != nil {
			return err
		}
		return i.addFrame(segmentIndex, frame)
	})
	if err != nil && protocol.GetErrorCode(context.Cause(ctx)) != "" {
		return context.Cause(ctx)
	}
	return err
}

func (i *IncomingBlob) addFrame(segmentIndex int, frame []byte) (err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if segmentCount := i.CountSegments(); segmentIndex < segmentCount {
		return nil
	} else if segmentIndex > segmentCount {
		return protocol.Errorf(protocol.CodeOffsetMismatch, "segment index is %d, expected at most %d", segmentIndex, segmentCount)
	}
	if i.partial == nil {
		if i.partial, err = i.holder.options.Blobs.CreatePartial(i.getKey(), i.round.BlobSize); err != nil {
			return err
		}
		i.norms = update.NewNormWriter(&i.round.snapshot.Config.Schema)
	}
	chain, err := i.partial.WriteFrame(frame, i.norms)
	if protocol.GetErrorCode(err) == protocol.CodeHashMismatch {
		return err
	}
	if err == nil {
		i.state.Store(&incomingState{segmentCount: chain.CountVerified(), chain: chain})
		i.arrivals[chain.CountVerified()%len(i.arrivals)].Broadcast()
		if i.changed.Broadcast(); chain.IsComplete() {
			err = i.commitPartial()
		}
	}
	if err != nil {
		i.discardSegments()
	}
	return err
}

func (i *IncomingBlob) commitPartial() error {
	if err := i.partial.Commit(); err != nil {
		return err
	}
	norms := i.norms
	i.partial, i.norms = nil, nil
	return i.signAttestation(norms)
}

// buildFrame returns the frame of a segment that has arrived.
func (i *IncomingBlob) buildFrame(buffer *[protocol.MaxSegmentFrameSize]byte, content io.ReaderAt, segmentIndex int) ([]byte, error) {
	state := i.state.Load()
	if segmentIndex >= state.chain.CountVerified() {
		return nil, errSegmentsLost
	}
	return state.chain.BuildFrame(buffer, content, segmentIndex)
}

var errSegmentsLost = errors.New("segments were discarded during their replication")

// openContent opens the segments that have arrived and all later ones.
func (i *IncomingBlob) openContent() (*blobfiles.Blob, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.partial != nil {
		return i.partial.OpenReader()
	}
	state := *i.state.Load()
	content, err := i.holder.options.Blobs.OpenBlob(i.getKey())
	if err != nil || state.chain.IsComplete() || state.attestation == nil {
		return content, err
	}
	if state.chain, err = protocol.ComputeSegmentChain(content, i.round.BlobSize); err != nil {
		return nil, errors.Join(err, content.Close())
	}
	i.state.Store(&state)
	return content, nil
}
