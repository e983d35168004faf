package replication

import (
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// inboundStream is the holder's end of a stream.
type inboundStream struct {
	holder *Holder
	stream io.ReadWriteCloser
	// The entry store has authenticated with key, that of the depot with depotIndex.
	depotIndex int
	key        protocol.PublicKey
	waits      sync.WaitGroup

	mutex  sync.Mutex
	offers map[uint32]*inboundOffer
	// unsent holds the reports that have arisen during the current write, if isWriting.
	unsent    []byte
	isWriting bool
}

type inboundOffer struct {
	incoming *IncomingBlob
	cancel   context.CancelCauseFunc
	// provenCount is that of the latest proof, and reportedCount that of the latest report.
	provenCount, reportedCount int
}

// ServeStream stores and attests what the depot with depotIndex and key offers, until stream fails or
// key is retired.
func (h *Holder) ServeStream(ctx context.Context, depotIndex int, key protocol.PublicKey, stream io.ReadWriteCloser) {
	defer h.streamCounts[depotIndex].Add(-1)
	if h.streamCounts[depotIndex].Add(1) > 2*maxStreamsPerStore*protocol.MaxStoresPerDepot { // Half of them may be lost connections.
		return
	}
	s := &inboundStream{holder: h, stream: stream, depotIndex: depotIndex, key: key, offers: map[uint32]*inboundOffer{}}
	defer s.waits.Wait()
	defer stream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.waits.Go(func() {
		// The only error is that of ctx.
		_, _ = h.options.Ledger.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { return snapshot.StoreKeys[depotIndex] != key })
		_ = stream.Close()
	})
	for buffer, followsSegment := make([]byte, MaxMessageSize), false; ; {
		message, err := ReadMessage(stream, buffer)
		isFullSegment := len(message.Payload) >= protocol.SegmentSize
		if err == nil && !isFullSegment && !followsSegment {
			err = h.messageLimiters[depotIndex].Wait(ctx)
		}
		followsSegment = isFullSegment
		if err != nil {
			h.options.Logger.Debug("replica stream ended", "depot", depotIndex, "error", err)
			return
		}
		if err := s.handleMessage(ctx, message); err != nil {
			s.sendRefusal(message.OfferID, err)
		}
	}
}

// handleMessage returns the error that ends the offer of message.
func (s *inboundStream) handleMessage(ctx context.Context, message Message) error {
	s.mutex.Lock()
	offer := s.offers[message.OfferID]
	s.mutex.Unlock()
	if offer == nil {
		if message.Kind != MessageOffer {
			return nil
		}
		return s.openOffer(ctx, message)
	}
	switch message.Kind {
	case MessageSegment:
		isLast, err := offer.incoming.addFrame(int(message.SegmentIndex), message.Payload)
		if isLast {
			s.sendReport(offer.buildReport(message.OfferID)) // From here to the attestation, the entry store measures the disk.
			s.holder.storeBlob(offer.incoming)
		} else if err != nil {
			s.closeOffer(message.OfferID, offer)
		}
		return err
	case MessageQuery:
		if offer.reportedCount < offer.incoming.round.SegmentCount { // The last segment has its own report.
			s.sendReport(offer.buildReport(message.OfferID))
		}
	default:
		s.closeOffer(message.OfferID, offer)
	}
	return nil
}

func (s *inboundStream) openOffer(ctx context.Context, message Message) error {
	h, snapshot := s.holder, s.holder.options.Ledger.GetSnapshot()
	signed, err := protocol.Decode[protocol.SignedEnvelope](message.Payload)
	if err != nil {
		return err
	}
	if limit := spareOfferCount + int64(countSampleSize(snapshot)); h.offerCounts[s.depotIndex].Load() >= limit {
		return protocol.Errorf(protocol.CodeRateLimited, "depot %d has more than %d open offers", s.depotIndex, limit)
	}
	if err := signed.Verify(snapshot.NetworkID); err != nil {
		return err
	}
	envelope := &signed.Envelope
	round, err := h.CheckEnvelope(ctx, envelope)
	if err != nil {
		return err
	}
	if round.snapshot.StoreKeys[s.depotIndex] != s.key {
		return protocol.Errorf(protocol.CodeForbidden, "store key of depot %d was retired", s.depotIndex)
	}
	incoming, err := h.OpenIncomingBlob(round, envelope)
	if err != nil {
		return err
	}
	if err := h.checkUncommitted(envelope); err != nil && !incoming.IsComplete() {
		return err
	}
	offer := &inboundOffer{incoming: incoming}
	ctx, offer.cancel = round.BindContext(ctx)
	h.offerCounts[s.depotIndex].Add(1)
	s.mutex.Lock()
	s.offers[message.OfferID] = offer
	s.mutex.Unlock()
	s.waits.Go(func() { s.reportOutcome(ctx, message.OfferID, offer) })
	return nil
}

// reportOutcome reports nothing after the cutoff, which the entry store is about to see as well.
func (s *inboundStream) reportOutcome(ctx context.Context, offerID uint32, offer *inboundOffer) {
	defer s.closeOffer(offerID, offer)
	if err := offer.incoming.WaitUntilDurable(ctx); err == nil {
		s.sendReport(&Report{OfferID: offerID, Attestation: &offer.incoming.result.signature})
	} else if ctx.Err() == nil && offer.incoming.round.ctx.Err() == nil {
		s.sendRefusal(offerID, err)
	}
}

func (s *inboundStream) closeOffer(offerID uint32, offer *inboundOffer) {
	offer.cancel(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.offers[offerID] == offer {
		delete(s.offers, offerID)
		s.holder.offerCounts[s.depotIndex].Add(-1)
	}
}

// buildReport signs for the segments that are new since the previous report, while the unit has more to send.
func (o *inboundOffer) buildReport(offerID uint32) *Report {
	i, segmentCount := o.incoming, o.incoming.CountSegments()
	report := &Report{OfferID: offerID, SegmentCount: uint32(segmentCount)}
	if o.reportedCount = segmentCount; segmentCount > o.provenCount && segmentCount < i.round.SegmentCount {
		proof := protocol.SignProgress(i.round.snapshot.NetworkID, i.holder.options.Key, i.round.depotIndex, &i.envelope, segmentCount)
		report.Proof, o.provenCount = &proof.Signature, segmentCount
	}
	return report
}

func (s *inboundStream) sendRefusal(offerID uint32, err error) {
	s.sendReport(&Report{OfferID: offerID, Refusal: cmp.Or(protocol.GetErrorCode(err), protocol.CodeInternal)})
}

// sendReport joins the reports that arise during a write, such as the attestations of one fsync.
func (s *inboundStream) sendReport(report *Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent = AppendReport(s.unsent, report)
	if len(s.unsent) > maxUnsentReportsSize {
		_ = s.stream.Close() // That ends ServeStream.
	}
	for !s.isWriting && len(s.unsent) > 0 {
		batch := s.unsent
		s.unsent, s.isWriting = nil, true
		s.mutex.Unlock()
		if _, err := s.stream.Write(batch); err != nil {
			_ = s.stream.Close()
		}
		s.mutex.Lock()
		s.isWriting = false
	}
}
