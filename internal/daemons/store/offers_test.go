package store_test

import (
	"io"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// offerSender is a stream of depot 6 to one store.
type offerSender struct {
	stream      io.ReadWriteCloser
	lastOfferID uint32
}

func (c *testCluster) newOfferSender(node *teststores.Node) *offerSender {
	client := httpclient.New(c.Stack, httpclient.Options{Key: c.StoreKeys[6]})
	stream := testutil.RequireValue(client.OpenStream(c.t.Context(), c.getTarget(node), replication.PathReplicas))
	c.t.Cleanup(func() { _ = stream.Close() })
	return &offerSender{stream: stream}
}

// sendFrames offers envelope with frames, and returns the first final report, or without needsAttestation
// the first one. A refusal is an error.
func (s *offerSender) sendFrames(envelope *protocol.SignedEnvelope, frames [][]byte, needsAttestation bool) (*replication.Report, error) {
	s.lastOfferID++
	messages := []replication.Message{{Kind: replication.MessageOffer, Payload: protocol.Encode(envelope)}}
	for segmentIndex, frame := range frames {
		messages = append(messages, replication.Message{Kind: replication.MessageSegment, SegmentIndex: uint32(segmentIndex), Payload: frame})
	}
	for _, message := range append(messages, replication.Message{Kind: replication.MessageQuery}) {
		message.OfferID = s.lastOfferID
		if _, err := s.stream.Write(replication.AppendMessage(nil, message)); err != nil {
			return nil, err
		}
	}
	for {
		report, err := replication.ReadReport(s.stream)
		switch {
		case err != nil:
			return nil, err
		case report.OfferID != s.lastOfferID:
		case report.Refusal != "":
			return nil, protocol.Errorf(report.Refusal, "offer was refused")
		case report.Attestation != nil || !needsAttestation:
			return report, nil
		}
	}
}

func (s *offerSender) sendOffer(envelope *protocol.SignedEnvelope, blob []byte) error {
	_, err := s.sendFrames(envelope, testupload.BuildFrames(blob), true)
	return err
}

// hostileHolder replaces the holder's end of each stream.
type hostileHolder func(request *http.Request, stream io.ReadWriteCloser)

func (h hostileHolder) wrapHandler(next http.Handler) http.Handler {
	return httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		if request.URL.Path != replication.PathReplicas {
			next.ServeHTTP(writer, request)
			return nil
		}
		return httpserver.ServeStream(writer, request, func(stream io.ReadWriteCloser) { h(request, stream) })
	})
}

// answerQueries returns a holder that acknowledges all segments, and sends each report after change.
func answerQueries(change func(*protocol.Envelope, *replication.Report)) hostileHolder {
	return func(_ *http.Request, stream io.ReadWriteCloser) {
		envelopes, segmentCounts := map[uint32]*protocol.Envelope{}, map[uint32]uint32{}
		for message, err := replication.ReadMessage(stream, nil); err == nil; message, err = replication.ReadMessage(stream, nil) {
			switch message.Kind {
			case replication.MessageOffer:
				envelopes[message.OfferID] = &testutil.RequireValue(protocol.Decode[protocol.SignedEnvelope](message.Payload)).Envelope
			case replication.MessageSegment:
				segmentCounts[message.OfferID] = message.SegmentIndex + 1
			case replication.MessageQuery:
				report := &replication.Report{OfferID: message.OfferID, SegmentCount: segmentCounts[message.OfferID]}
				change(envelopes[message.OfferID], report)
				_, _ = stream.Write(replication.AppendReport(nil, report))
			default:
			}
		}
	}
}
