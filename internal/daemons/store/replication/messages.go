package replication

import (
	"encoding/binary"
	"io"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// PathReplicas is the path of the stream on which a store sends Messages and receives Reports.
const PathReplicas = httpapi.PathPeerPrefix + "replicas"

// MessageKind is the type of a Message.
type MessageKind uint8

// Kinds of messages. A holder ignores those for an offer that it has answered finally.
const (
	// MessageOffer opens an offer. Its payload is the protocol.SignedEnvelope.
	MessageOffer MessageKind = iota + 1
	// MessageSegment has the frame of the segment with SegmentIndex.
	MessageSegment
	// MessageQuery requests a Report.
	MessageQuery
	// MessageWithdrawal ends an offer. The holder keeps its segments.
	MessageWithdrawal
)

// Message is what an entry store sends to a holder, in one frame with this layout:
//
//	kind u8 | offer ID u32 | segment index u32 | payload
type Message struct {
	Kind                  MessageKind
	OfferID, SegmentIndex uint32
	Payload               []byte
}

const (
	messageHeaderSize = 9
	// MaxMessageSize limits the frame of a Message, without its length.
	MaxMessageSize = messageHeaderSize + protocol.MaxSegmentFrameSize
)

// AppendMessage appends the frame of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	return append(appendMessageHeader(buffer, message, len(message.Payload)), message.Payload...)
}

func appendMessageHeader(buffer []byte, message Message, payloadSize int) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(messageHeaderSize+payloadSize)), byte(message.Kind))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, message.OfferID), message.SegmentIndex)
}

// ReadMessage returns the next message of stream, whose payload is in buffer if that has MaxMessageSize bytes.
func ReadMessage(stream io.Reader, buffer []byte) (Message, error) {
	frame, err := protocol.ReadFrameInto(buffer, stream, MaxMessageSize)
	if err != nil {
		return Message{}, err
	}
	if len(frame) < messageHeaderSize || frame[0] < byte(MessageOffer) || frame[0] > byte(MessageWithdrawal) {
		return Message{}, protocol.Errorf(protocol.CodeMalformed, "message of %d bytes has no valid header", len(frame))
	}
	return Message{
		Kind: MessageKind(frame[0]), OfferID: binary.BigEndian.Uint32(frame[1:]), SegmentIndex: binary.BigEndian.Uint32(frame[5:]),
		Payload: frame[messageHeaderSize:],
	}, nil
}

// Report is what a holder sends about an offer, as one frame of its encoding. With Attestation or
// Refusal it ends the offer.
type Report struct {
	_                     struct{} `cbor:",toarray"`
	OfferID, SegmentCount uint32
	// Proof, unless nil, is the signature of a protocol.ProgressProof for SegmentCount.
	Proof *protocol.Signature
	// Attestation, unless nil, signs protocol.BuildAttestationMessage. The blob is then durable.
	Attestation *protocol.Signature
	Refusal     protocol.ErrorCode
}

// AppendReport appends the frame of report to buffer.
func AppendReport(buffer []byte, report *Report) []byte {
	return protocol.AppendFrame(buffer, protocol.Encode(report))
}

// ReadReport returns the next report of stream.
func ReadReport(stream io.Reader) (*Report, error) {
	frame, err := protocol.ReadFrame(stream, maxReportSize)
	if err != nil {
		return nil, err
	}
	return protocol.Decode[Report](frame)
}
