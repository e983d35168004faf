package byzantine

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// hostileOffer is an offer with a behavior, at either end of its stream.
type hostileOffer struct {
	behavior  Behavior
	envelope  protocol.Envelope
	startTime time.Time
	// blob holds the segmentCount segments that a holder has kept from its real store.
	blob         []byte
	segmentCount int
}

// offerTable holds the hostile offers of one stream by their ID.
type offerTable struct{ offers sync.Map }

func (t *offerTable) findOffer(offerID uint32) *hostileOffer {
	found, _ := t.offers.Load(offerID)
	offer, _ := found.(*hostileOffer)
	return offer
}

// trackOffer returns the hostile offer of message, or nil. An offer gets its behavior from selectBehavior.
func (t *offerTable) trackOffer(message *replication.Message, selectBehavior func(*protocol.Envelope) Behavior) *hostileOffer {
	switch message.Kind {
	case replication.MessageOffer:
		if signed, err := protocol.Decode[protocol.SignedEnvelope](message.Payload); err == nil {
			if behavior := selectBehavior(&signed.Envelope); behavior != "" {
				t.offers.Store(message.OfferID, &hostileOffer{behavior: behavior, envelope: signed.Envelope, startTime: time.Now()})
			}
		}
	case replication.MessageWithdrawal:
		t.offers.Delete(message.OfferID)
	default:
	}
	return t.findOffer(message.OfferID)
}

// holderWriter gives the real store a holderStream.
type holderWriter struct {
	http.ResponseWriter
	store *store
	ctx   context.Context
}

func (w holderWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	return &holderStream{
		Conn: connection, store: w.store, ctx: w.ctx, buffer: make([]byte, replication.MaxMessageSize),
		writeLock: make(chan struct{}, 1),
	}, buffers, err
}

// holderStream is an inbound stream. Each offer on it gets the behavior of the time at which it arrives.
type holderStream struct {
	net.Conn
	offerTable
	store *store
	ctx   context.Context
	// writeLock keeps delayed reports from waiting for the mutex of the TLS connection, which would stop virtual time.
	writeLock chan struct{}
	// unread is the rest of the message that the real store is reading.
	buffer     []byte
	unread     bytes.Buffer
	isUpgraded bool
}

func (s *holderStream) Read(buffer []byte) (int, error) {
	for s.unread.Len() == 0 {
		message, err := replication.ReadMessage(s.Conn, s.buffer)
		if err != nil {
			return 0, err
		}
		offer := s.trackOffer(&message, func(*protocol.Envelope) Behavior {
			return s.store.selectBehavior(s.store.offerCount.Add(1),
				Discard, NeverAttest, AttestBarely, AttestSmallBarely, WrongNorms, SlowRead, Throttle, StallLate,
				EndlessQueue)
		})
		if offer == nil || s.applyBehavior(offer, &message) {
			s.unread.Reset()
			s.unread.Write(replication.AppendMessage(s.unread.AvailableBuffer(), message))
		}
	}
	return s.unread.Read(buffer)
}

// applyBehavior reports whether the real store gets message.
func (s *holderStream) applyBehavior(offer *hostileOffer, message *replication.Message) bool {
	if message.Kind == replication.MessageOffer {
		s.store.record(offer.behavior)
	}
	if message.Kind == replication.MessageSegment {
		offer.segmentCount = int(message.SegmentIndex) + 1
	}
	switch offer.behavior {
	case Throttle, AttestBarely, AttestSmallBarely:
		return true
	case SlowRead:
		return notify.WaitForDuration(s.ctx, computeDelay(len(message.Payload), slowChunkSize)) == nil
	case StallLate:
		return offer.segmentCount*protocol.SegmentSize <= s.store.getStallSize()
	case EndlessQueue:
	default:
		s.answerWithoutStoring(offer, message)
	}
	return false
}

// answerWithoutStoring signs for each segment, and unless the behavior is NeverAttest for the blob.
func (s *holderStream) answerWithoutStoring(offer *hostileOffer, message *replication.Message) {
	config := &s.store.config
	blobSize := config.Config.Schema.GetBlobSize()
	if message.Kind == replication.MessageSegment {
		if offer.blob == nil {
			offer.blob = make([]byte, blobSize)
		}
		offset, size := protocol.LocateSegment(blobSize, int(message.SegmentIndex))
		copy(offer.blob[offset:], message.Payload[len(message.Payload)-size:])
	}
	if message.Kind != replication.MessageQuery {
		return
	}
	proof := protocol.SignProgress(config.Network.ID, config.StoreKey, config.DepotIndex, &offer.envelope, offer.segmentCount)
	s.sendReport(&replication.Report{OfferID: message.OfferID, SegmentCount: proof.SegmentCount, Proof: &proof.Signature})
	if offer.segmentCount < protocol.CountSegments(blobSize) || offer.behavior == NeverAttest {
		return
	}
	squaredNorms, _ := update.ComputeSquaredNorms(&config.Config.Schema, offer.blob) // The blob has the size of the schema.
	if offer.behavior == WrongNorms && squaredNorms[0] > protocol.MaxSquaredNorm {
		squaredNorms[0] = protocol.MaxSquaredNorm
	} else if offer.behavior == WrongNorms {
		squaredNorms[0] = protocol.MaxSquaredNorm + 1
	}
	s.offers.Delete(message.OfferID)
	s.sendReport(&replication.Report{
		OfferID: message.OfferID, Attestation: new(config.StoreKey.Sign(protocol.BuildAttestationMessage(config.Network.ID, &offer.envelope, squaredNorms))),
	})
}

func (s *holderStream) sendReport(report *replication.Report) {
	s.writeLock <- struct{}{}
	defer func() { <-s.writeLock }()
	_, _ = s.Conn.Write(replication.AppendReport(nil, report)) // The next read fails as well.
}

// Write delays the reports of a throttled offer, and the attestation of AttestBarely.
// Taking its bytes at once costs the sender the most.
func (s *holderStream) Write(data []byte) (int, error) {
	if !s.isUpgraded || len(s.store.conditions.Load().Behaviors) == 0 {
		s.isUpgraded = true
		return s.Conn.Write(data)
	}
	for reports := bytes.NewReader(data); reports.Len() > 0; {
		report, err := replication.ReadReport(reports)
		if err != nil {
			return 0, err
		}
		offer, size := s.findOffer(report.OfferID), int(report.SegmentCount)*protocol.SegmentSize
		if report.Attestation != nil {
			size = s.store.config.Config.Schema.GetBlobSize()
		}
		if offer != nil && offer.behavior == Throttle {
			time.AfterFunc(computeDelay(size, s.store.getChunkSize(Throttle))-time.Since(offer.startTime), func() { s.sendReport(report) })
		} else if offer != nil && attestationDelays[offer.behavior] > 0 && report.Attestation != nil {
			time.AfterFunc(attestationDelays[offer.behavior], func() { s.sendReport(report) })
		} else {
			s.sendReport(report)
		}
	}
	return len(data), nil
}

// entryStream is an outbound stream to the depot with depotIndex.
type entryStream struct {
	io.ReadWriteCloser
	offerTable
	store      *store
	depotIndex int
	// unread is the rest of the report that the real store is reading.
	unread bytes.Buffer
}

// Write withholds an offer by sending it without its envelope, which the holder refuses.
func (s *entryStream) Write(data []byte) (int, error) {
	if len(s.store.conditions.Load().Behaviors) == 0 {
		return s.ReadWriteCloser.Write(data)
	}
	changed, buffer := make([]byte, 0, len(data)), make([]byte, replication.MaxMessageSize)
	for messages := bytes.NewReader(data); ; {
		message, err := replication.ReadMessage(messages, buffer)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		switch offer := s.trackOffer(&message, s.store.selectUploadBehavior); {
		case offer == nil:
		case offer.behavior == NeverForward, offer.behavior == WorstHolders && !s.store.chooseHolders(&offer.envelope).Contains(s.depotIndex):
			s.store.record(offer.behavior)
			message.Payload = nil
		case offer.behavior == WrongBytes && message.Kind == replication.MessageSegment:
			s.store.record(offer.behavior)
			message.Payload[len(message.Payload)-1] ^= 1
		}
		changed = replication.AppendMessage(changed, message)
	}
	_, err := s.ReadWriteCloser.Write(changed)
	return len(data), err
}

// Read turns the attestations of an offer with NeverCertify into refusals.
func (s *entryStream) Read(buffer []byte) (int, error) {
	if s.unread.Len() == 0 {
		frame, err := protocol.ReadFrame(s.ReadWriteCloser, replication.MaxMessageSize)
		if err != nil {
			return 0, err
		}
		if s.store.isEnabled(NeverCertify) {
			frame = s.withholdAttestation(frame)
		}
		s.unread.Write(protocol.AppendFrame(nil, frame))
	}
	return s.unread.Read(buffer)
}

func (s *entryStream) withholdAttestation(frame []byte) []byte {
	report, err := protocol.Decode[replication.Report](frame)
	if err != nil || report.Attestation == nil {
		return frame
	}
	if offer := s.findOffer(report.OfferID); offer == nil || offer.behavior != NeverCertify {
		return frame
	}
	s.store.record(NeverCertify)
	return protocol.Encode(&replication.Report{OfferID: report.OfferID, Refusal: protocol.CodeDuplicateUpdate})
}
