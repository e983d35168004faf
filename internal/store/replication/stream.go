package replication

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// streamKey identifies a stream in Replicator.streams.
type streamKey struct {
	envelope protocol.Envelope
	peer     peers.Peer
}

// stream is an offer that starts while its upload is still arriving. It withholds the last
// byte until a transfer adopts it, so a peer never completes a blob that failed its hash here.
// It runs on an idle link, and is neither paced nor compressed.
type stream struct {
	ctx    context.Context
	cancel context.CancelFunc
	// adopted is closed by the transfer, and ended after response and err are set.
	adopted, ended chan struct{}
	response       []byte
	err            error
}

// streamBody reads the file of a running intake.
type streamBody struct {
	vfs.File
	stream *stream
	intake *Intake
	offset int
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	for {
		endOffset := min(b.intake.GetOffset(), b.intake.round.BlobSize-1)
		if b.offset >= endOffset {
			select {
			case <-b.stream.adopted:
				endOffset = b.offset + len(buffer)
			case <-time.After(streamPollInterval):
				continue
			case <-b.stream.ctx.Done():
				return 0, b.stream.ctx.Err()
			}
		}
		size, err := b.ReadAt(buffer[:min(len(buffer), endOffset-b.offset)], int64(b.offset))
		b.offset += size
		return size, err
	}
}

// StreamUpload starts the streams of intake shortly before its last byte is expected. It does
// not block. intake is empty, and ctx ends with the request that fills it.
func (r *Replicator) StreamUpload(ctx context.Context, envelope *protocol.SignedEnvelope, intake *Intake) {
	if intake.round.BlobSize <= copyBufferSize {
		return // The intake writes such a blob at once.
	}
	go func() {
		startTime, offset, expectedDuration := time.Now(), 0, time.Duration(0)
		for notify.WaitForDuration(ctx, streamCheckInterval) == nil {
			if latestOffset := intake.GetOffset(); latestOffset > offset {
				offset = latestOffset
				expectedDuration = time.Duration(float64(time.Since(startTime)) * float64(intake.round.BlobSize) / float64(offset))
			}
			if offset > 0 && time.Since(startTime) >= max(minStreamedDuration, expectedDuration-streamLeadTime) {
				r.startStreams(&job{round: intake.round, envelope: *envelope}, intake)
				return
			}
		}
	}()
}

// startStreams streams to the stores that the scheduler would choose for expected. A busy link
// gets no stream, because it would only delay the transfers of verified blobs.
func (r *Replicator) startStreams(expected *job, intake *Intake) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isBusy := time.Since(r.busyTime) < streamIdleDelay || r.streamCount >= maxStreams
	if isBusy || r.isStopped || r.round == expected.round && r.startedUnits[expected.envelope.Envelope.Unit] {
		return
	}
	candidates := r.scheduler.rankCandidates(time.Now(), expected, r.options.Peers.GetLiveDepots())
	for _, candidate := range candidates[:min(expected.round.Quorum-1, len(candidates))] {
		r.startStream(candidate.link.peer, &expected.envelope, intake)
	}
}

// startStream requires the mutex.
func (r *Replicator) startStream(peer peers.Peer, envelope *protocol.SignedEnvelope, intake *Intake) {
	key, started := streamKey{envelope: envelope.Envelope, peer: peer}, &stream{adopted: make(chan struct{}), ended: make(chan struct{})}
	started.ctx, started.cancel = context.WithCancel(intake.round.ctx)
	r.streams.Store(key, started)
	r.streamCount++
	time.AfterFunc(streamTimeout, func() {
		if r.streams.CompareAndDelete(key, started) {
			started.cancel()
			r.countOutcome(peer, outcomeAbandoned)
		}
	})
	r.requests.Go(func() {
		started.response, started.err = r.sendStream(started, peer, envelope, intake)
		started.cancel()
		close(started.ended)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.streamCount--
	})
}

func (r *Replicator) sendStream(sent *stream, peer peers.Peer, envelope *protocol.SignedEnvelope, intake *Intake) ([]byte, error) {
	file, err := intake.partial.OpenReader()
	if err != nil {
		return nil, err
	}
	request := newOfferRequest(intake.round, envelope, &streamBody{File: file, stream: sent, intake: intake})
	return r.options.Peers.Fetch(sent.ctx, peer, peers.Bulk, request, maxAttestationSize)
}

// performTransfer completes the stream of the same blob and peer, or else sends an offer.
func (r *Replicator) performTransfer(ctx context.Context, started *transfer) (protocol.Signature, outcome) {
	if value, isFound := r.streams.LoadAndDelete(streamKey{envelope: started.job.envelope.Envelope, peer: started.link.peer}); isFound {
		adopted := value.(*stream)
		defer context.AfterFunc(ctx, adopted.cancel)()
		close(adopted.adopted)
		if <-adopted.ended; adopted.err == nil {
			if signature, err := verifyAttestation(started.job, started.link.peer.DepotIndex, adopted.response); err == nil {
				return signature, outcomeAttested
			}
		}
	}
	return r.sendOffer(ctx, started)
}
