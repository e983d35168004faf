package replication

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// stream is one offer of a job to one store. It implements transport.SegmentSource.
type stream struct {
	*Job
	peer  peers.Peer
	abort context.CancelFunc
	// needsOffset delays the first segment until the first report of the peer.
	needsOffset bool
	// answered is closed at the first report of the peer, and heldCount is its latest.
	answered   chan struct{}
	answerOnce sync.Once
	heldCount  atomic.Int64
	// nextIndex belongs to WaitForFrame.
	nextIndex int

	// content is nil after the request, which the HTTP client may still read.
	contentMutex sync.Mutex
	content      *blobfiles.Blob
}

// addStream requires the mutex of the replicator.
func (j *Job) addStream(peer peers.Peer, abort context.CancelFunc) *stream {
	added := &stream{Job: j, peer: peer, abort: abort, answered: make(chan struct{}), needsOffset: !j.emptyDepots.Contains(peer.DepotIndex)}
	j.streams[peer.DepotIndex], j.emptyDepots = added, j.emptyDepots.Remove(peer.DepotIndex)
	return added
}

func (s *stream) RecordProgress(progress *httpapi.UploadProgress) error {
	depotIndex := s.peer.DepotIndex
	heldCount := int(min(progress.SegmentCount, uint32(protocol.CountSegments(s.state.BlobSize))))
	s.replicator.updateScheduler(func(now time.Time) {
		if s.streams[depotIndex] != s {
			return
		}
		s.state.RecordAck(now, depotIndex, heldCount)
		isProgress := heldCount > s.relayedCounts[depotIndex] // A hostile holder must not fill the link of the unit.
		if isProgress && len(progress.Proofs) == 1 && int(progress.Proofs[0].DepotIndex) == depotIndex {
			s.newProofs = slices.DeleteFunc(s.newProofs, func(older protocol.ProgressProof) bool { return int(older.DepotIndex) == depotIndex })
			s.newProofs, s.relayedCounts[depotIndex] = append(s.newProofs, progress.Proofs[0]), heldCount
			s.proofAdded.Broadcast()
		}
	})
	s.heldCount.Store(max(s.heldCount.Load(), int64(heldCount)))
	s.answerOnce.Do(func() { close(s.answered) })
	return nil
}

func (s *stream) WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (int, []byte, error) {
	if err := s.waitForSegment(ctx); err != nil {
		return 0, nil, err
	}
	if err := s.transfer.WaitForWrite(ctx, protocol.GetFrameSize(s.state.BlobSize, s.nextIndex)); err != nil {
		return 0, nil, err
	}
	s.contentMutex.Lock()
	defer s.contentMutex.Unlock()
	if s.content == nil {
		return 0, nil, io.ErrClosedPipe
	}
	s.replicator.updateScheduler(func(now time.Time) { s.state.RecordSend(now, s.peer.DepotIndex) })
	s.nextIndex++
	frame, err := s.incoming.buildFrame(buffer, s.content, s.nextIndex-1)
	return s.nextIndex - 1, frame, err
}

// waitForSegment waits until this store has the first segment that the peer lacks.
func (s *stream) waitForSegment(ctx context.Context) error {
	totalCount := protocol.CountSegments(s.state.BlobSize)
	if totalCount > 1 && s.needsOffset { // One segment costs less than the round trip.
		if err := notify.WaitForChannel(ctx, s.answered); err != nil {
			return err
		}
	}
	for {
		changed := s.incoming.changed.Watch()
		s.nextIndex = max(s.nextIndex, int(s.heldCount.Load()))
		if s.nextIndex == totalCount || s.ctx.Err() != nil && s.incoming.GetAttestation() != nil {
			return io.EOF
		} else if s.nextIndex < s.incoming.CountSegments() {
			return nil
		}
		select {
		case <-changed:
		case <-s.ctx.Done():
			return io.EOF
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendOffer performs the request. The signature is valid for flow.OutcomeAttested only.
func (s *stream) sendOffer(ctx context.Context) (protocol.Signature, flow.Outcome) {
	options, envelope := &s.replicator.options, &s.envelope.Envelope
	response, err := s.requestAttestation(ctx)
	if code := protocol.GetErrorCode(err); code == protocol.CodeDuplicateUpdate || code == protocol.CodeRoundClosed {
		return protocol.Signature{}, flow.OutcomeRefused
	}
	if err == nil { // A holder can be faster than the own disk.
		err = s.incoming.changed.WaitUntil(s.ctx, func() bool { return s.incoming.GetAttestation() != nil })
	}
	if err != nil {
		options.Logger.DebugContext(ctx, "offer failed", "depot", s.peer.DepotIndex, "unit", envelope.Unit, "error", err)
		return protocol.Signature{}, flow.OutcomeFailed
	}
	snapshot, squaredNorms := s.incoming.round.snapshot, s.incoming.GetAttestation().SquaredNorms
	attestation, err := protocol.Decode[Attestation](response)
	if err != nil || !snapshot.StoreKeys[s.peer.DepotIndex].VerifyWithTable(protocol.BuildAttestationMessage(snapshot.NetworkID, envelope, squaredNorms), attestation.Signature) {
		options.Logger.Warn("depot sent an invalid attestation", "depot", s.peer.DepotIndex, "unit", envelope.Unit, "expected_squared_norms", squaredNorms)
		return protocol.Signature{}, flow.OutcomeInvalid
	}
	return attestation.Signature, flow.OutcomeAttested
}

func (s *stream) requestAttestation(ctx context.Context) (_ []byte, err error) {
	if s.content, err = s.incoming.openContent(); err != nil {
		return nil, err
	}
	defer func() {
		s.contentMutex.Lock()
		defer s.contentMutex.Unlock()
		_ = s.content.Close() // It was only read.
		s.content = nil
	}()
	request := transport.NewSegmentRequest(ctx, PathReplicas, http.Header{HeaderEnvelope: {httpapi.FormatHeaderValue(s.envelope)}}, s.state.BlobSize, s)
	return s.replicator.options.Peers.Fetch(ctx, s.peer, peers.Stream, request, maxAttestationSize)
}
