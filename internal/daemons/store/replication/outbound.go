package replication

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// outboundStream is the entry store's end of a stream. The mutex of the replicator guards it.
type outboundStream struct {
	replicator *Replicator
	peer       peers.Peer
	close      context.CancelFunc
	changed    notify.Signal
	// offers holds those that the holder has not answered finally, and queue those with a message to send.
	offers      map[uint32]*outboundOffer
	queue       []*outboundOffer
	lastOfferID uint32
	// withdrawals holds the messages that end offers.
	withdrawals []byte
	// reportTime is when the latest report arrived, or none was due.
	reportTime time.Time
	// reportCredit is the number of reports that the writes so far can still cause.
	reportCredit int
}

// outboundOffer is the offer of a job to one store.
type outboundOffer struct {
	job              *Job
	stream           *outboundStream
	id               uint32
	isSent, isQueued bool
}

// selectStream returns the stream to peer that has the fewest offers, and opens one if all have any.
// It requires the mutex.
func (r *Replicator) selectStream(peer peers.Peer) *outboundStream {
	streams := r.streams[peer]
	if len(streams) > 0 {
		selected := slices.MinFunc(streams, func(a, b *outboundStream) int { return len(a.offers) - len(b.offers) })
		if len(selected.offers) == 0 || len(streams) == maxStreamsPerStore {
			return selected
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	opened := &outboundStream{replicator: r, peer: peer, close: cancel, offers: map[uint32]*outboundOffer{}, reportTime: time.Now()}
	r.streams[peer] = append(streams, opened)
	r.tasks.Go(func() { opened.run(ctx) })
	return opened
}

// run ends the offers of the stream when it fails.
func (s *outboundStream) run(ctx context.Context) {
	r := s.replicator
	stream, err := r.options.Peers.OpenStream(ctx, s.peer, PathReplicas)
	if err == nil {
		r.tasks.Go(func() {
			defer stream.Close()
			s.writeMessages(ctx, stream)
		})
		stop := context.AfterFunc(ctx, func() { _ = stream.Close() }) // It interrupts a blocked write.
		defer stop()
		err = s.readReports(stream)
		_ = stream.Close()
	}
	s.close()
	r.options.Logger.Debug("replica stream ended", "depot", s.peer.DepotIndex, "store", s.peer.Name, "error", err)
	r.updateScheduler(func(now time.Time) {
		r.streams[s.peer] = slices.DeleteFunc(r.streams[s.peer], func(other *outboundStream) bool { return other == s })
		if len(r.streams[s.peer]) == 0 {
			delete(r.streams, s.peer)
		}
		for _, offer := range s.offers {
			r.endOffer(now, offer, flow.OutcomeFailed, nil)
		}
	})
}

var errUnrequestedReport = errors.New("holder sent a report that no message requested")

func (s *outboundStream) readReports(stream io.Reader) error {
	for {
		report, err := ReadReport(stream)
		if err != nil {
			return err
		}
		s.replicator.updateScheduler(func(now time.Time) {
			s.reportCredit--
			if s.reportCredit < 0 {
				err = errUnrequestedReport
			} else if offer := s.offers[report.OfferID]; offer != nil {
				s.reportTime = now
				s.replicator.handleReport(now, offer, report)
			}
		})
		if err != nil {
			return err
		}
	}
}

var writeBuffers = sync.Pool{New: func() any { return new([transport.MaxStreamWriteSize]byte) }}

// writeMessages returns when ctx ends or a write fails.
func (s *outboundStream) writeMessages(ctx context.Context, stream io.Writer) {
	for {
		var next pendingWrite
		if s.changed.WaitUntil(ctx, func() bool { return s.takeWrite(&next) }) != nil {
			return
		}
		if next.endIndex > next.startIndex && next.job.transfer.WaitForWrite(ctx, next.getSize()) != nil {
			return
		}
		buffer := writeBuffers.Get().(*[transport.MaxStreamWriteSize]byte)
		messages := next.appendMessages(buffer[:0])
		timeout := time.AfterFunc(streamWriteTimeout, s.close)
		_, err := stream.Write(messages)
		timeout.Stop()
		writeBuffers.Put(buffer)
		if err != nil {
			return
		}
	}
}

// pendingWrite is the content of one write: control messages, and then a range of segments of job.
type pendingWrite struct {
	messages             []byte
	job                  *Job
	offerID              uint32
	startIndex, endIndex int
}

// getSize requires segments. It counts a short one as such, or the pacer would overestimate the link by up to half.
func (w *pendingWrite) getSize() int {
	return len(w.messages) + protocol.SumFrameRange(w.job.incoming.round.BlobSize, w.startIndex, w.endIndex)
}

// takeWrite reports whether the stream has anything to send.
func (s *outboundStream) takeWrite(next *pendingWrite) bool {
	r, depotIndex := s.replicator, s.peer.DepotIndex
	maxCount := min(max(1, int(r.options.Pacer.GetCapacity()*maxWriteDuration.Seconds())/protocol.SegmentSize), transport.MaxStreamWriteSize/MaxMessageSize-1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := min(len(s.withdrawals), protocol.SegmentSize/2/(4+messageHeaderSize)*(4+messageHeaderSize))
	next.messages, s.withdrawals = s.withdrawals[:size:size], s.withdrawals[size:]
	for len(s.queue) > 0 && next.job == nil {
		offer := s.queue[0]
		s.queue[0], s.queue, offer.isQueued = nil, s.queue[1:], false
		if s.offers[offer.id] != offer {
			continue
		}
		startIndex, endIndex := offer.job.state.TakeSegments(depotIndex, maxCount)
		if !offer.isSent {
			next.messages = AppendMessage(next.messages, Message{Kind: MessageOffer, OfferID: offer.id, Payload: offer.job.encodedEnvelope})
		} else if startIndex == endIndex {
			continue
		}
		next.job, next.offerID, next.startIndex, next.endIndex, offer.isSent = offer.job, offer.id, startIndex, endIndex, true
		s.reportCredit += maxReportsPerWrite
		if offer.job.state.HasUnsentSegments(depotIndex) {
			offer.enqueue()
		}
	}
	return next.job != nil || len(next.messages) > 0
}

// appendMessages omits the segments that are no longer readable. Their job is ending.
func (w *pendingWrite) appendMessages(buffer []byte) []byte {
	buffer = append(buffer, w.messages...)
	if w.job == nil {
		return buffer
	}
	for segmentIndex := w.startIndex; segmentIndex < w.endIndex; segmentIndex++ {
		frameSize := protocol.GetFrameSize(w.job.incoming.round.BlobSize, segmentIndex)
		extended := appendMessageHeader(buffer, Message{Kind: MessageSegment, OfferID: w.offerID, SegmentIndex: uint32(segmentIndex)}, frameSize)
		if w.job.incoming.readFrame((*frameBuffer)(extended[len(extended):cap(extended)]), segmentIndex) != nil {
			w.job.abort()
			break
		}
		buffer = extended[:len(extended)+frameSize]
	}
	return AppendMessage(buffer, Message{Kind: MessageQuery, OfferID: w.offerID})
}

// The remaining methods require the mutex.

func (s *outboundStream) addOffer(job *Job) *outboundOffer {
	if len(s.offers) == 0 {
		s.reportTime = time.Now()
	}
	s.lastOfferID++
	added := &outboundOffer{job: job, stream: s, id: s.lastOfferID}
	s.offers[added.id] = added
	return added
}

func (o *outboundOffer) enqueue() {
	if !o.isQueued {
		o.isQueued, o.stream.queue = true, append(o.stream.queue, o)
		o.stream.changed.Broadcast()
	}
}

// withdraw ends the offer, unless the holder has.
func (o *outboundOffer) withdraw() {
	if s := o.stream; s.offers[o.id] == o {
		delete(s.offers, o.id)
		s.withdrawals = AppendMessage(s.withdrawals, Message{Kind: MessageWithdrawal, OfferID: o.id})
		s.changed.Broadcast()
	}
}

// closeIfStalled replaces a connection that may be lost, also if no other depot could take its replicas.
func (s *outboundStream) closeIfStalled(now time.Time) {
	isReportDue := false
	for _, offer := range s.offers {
		isReportDue = isReportDue || offer.job.state.IsReportDue(s.peer.DepotIndex)
	}
	if !isReportDue {
		s.reportTime = now
	}
	if now.Sub(s.reportTime) > streamStallTimeout || !s.replicator.options.Peers.IsLive(s.peer) {
		s.close()
	}
}
