// Package notice defines the messages by which a unit follows the ledger without a connection. It performs no I/O.
//
// A Request asks a store for one of three things:
//
//   - a Part of a Notice, which is the store's head with the proofs that it extends logs that the unit knows.
//     Validators have signed it, so anyone may deliver it. It is compressed against the unit's own head, and
//     fits one datagram unless the unit has been away.
//   - an Attestation, in which the store key says which log the store has now. It covers the nonce of the request,
//     so it replaces a TLS connection to a pinned key.
//   - an Invitation, for which a sampled unit waits in the store's queue without a connection. Its nonce is one of
//     the unit's Tokens.
//
// Requests are padded, and a store never sends more bytes than it has received. No response parses as a request,
// so a spoofed address cannot make two stores answer each other. docs/protocol.md specifies the bytes.
package notice

import (
	"bytes"

	"github.com/ciderlane/fedledger/protocol"
)

// Kind selects the response to a Request. A change of the format needs a new kind.
type Kind uint8

// Kinds of requests.
const (
	KindNotice      Kind = 1
	KindAttestation Kind = 2
	// KindInvitation waits for the opening. KindEarlyInvitation also offers a connection before it.
	// KindRenewedInvitation queues a unit again that the store has invited before.
	KindInvitation        Kind = 3
	KindEarlyInvitation   Kind = 4
	KindRenewedInvitation Kind = 5
)

// datagramSizes holds the size to which each kind is padded. It covers all responses to the request.
var datagramSizes = map[Kind]int{
	KindNotice: MaxDatagramSize, KindAttestation: AttestationDatagramSize,
	KindInvitation: invitationDatagramSize, KindEarlyInvitation: invitationDatagramSize,
	KindRenewedInvitation: invitationDatagramSize,
}

// Nonce is random and differs in each exchange, unless it is a token.
type Nonce [16]byte

// Request has a zero Query and position unless its Kind is KindNotice.
type Request struct {
	_     struct{} `cbor:",toarray"`
	Kind  Kind
	Nonce Nonce
	Query Query
	// HeadSize and Offset continue the notice of an earlier Part. They are zero for the latest head.
	HeadSize uint64
	Offset   uint16
	// Sequence and Tag are zero, unless Tokens.NewRequest has set them.
	Sequence uint16
	Tag      Tag
}

// Query determines the notice of a head. It does not identify a unit.
type Query struct {
	_ struct{} `cbor:",toarray"`
	// BaseSize is the size of the client's head, and BaseDigest the digest of its Dictionary.
	BaseSize   uint64
	BaseDigest [8]byte
	// KnownSizes holds the sizes of the logs that the head should provably extend.
	KnownSizes []uint64
}

// Validate checks the limits of r.
func (r *Request) Validate() error {
	if datagramSizes[r.Kind] == 0 {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "notice request has kind %d, expected 1 to 5", r.Kind)
	}
	if count := len(r.Query.KnownSizes); count > MaxKnownSizes {
		return protocol.Errorf(protocol.CodeTooLarge, "notice request has %d sizes, limit is %d", count, MaxKnownSizes)
	}
	return nil
}

// FormatDatagram returns r as a frame, padded with zeros to the size of the largest response.
func (r *Request) FormatDatagram() []byte {
	size := datagramSizes[r.Kind]
	return protocol.AppendFrame(make([]byte, 0, size), protocol.Encode(r))[:size]
}

// ParseDatagram accepts only a datagram that is large enough for any response to its request.
func ParseDatagram(datagram []byte) (*Request, error) {
	frame, err := protocol.ReadFrame(bytes.NewReader(datagram), AttestationDatagramSize)
	if err != nil {
		return nil, err
	}
	request, err := protocol.Decode[Request](frame)
	if err != nil {
		return nil, err
	}
	if size := len(datagram); size < datagramSizes[request.Kind] {
		return nil, protocol.Errorf(protocol.CodeTruncated, "request of kind %d has only %d bytes", request.Kind, size)
	}
	return request, request.Validate()
}

// Part is a range of the compressed notice of the head of HeadSize.
type Part struct {
	_                 struct{} `cbor:",toarray"`
	Nonce             Nonce
	HeadSize          uint64
	TotalSize, Offset uint16
	Data              []byte
}

// FormatPart returns the encoded Part of compressed from offset, in at most maxSize bytes.
func FormatPart(nonce Nonce, headSize uint64, compressed []byte, offset uint16, maxSize int) []byte {
	data := compressed[min(int(offset), len(compressed)):]
	return protocol.Encode(&Part{
		Nonce: nonce, HeadSize: headSize, TotalSize: uint16(len(compressed)), Offset: offset,
		Data: data[:min(len(data), maxSize-maxPartOverhead)],
	})
}

// IsResponseTo reports whether datagram begins like a response with nonce. Only someone who has seen
// the request can produce that, so a client ignores all other datagrams.
func IsResponseTo(datagram []byte, nonce Nonce) bool {
	const nonceOffset = 2 // The headers of the array and of the byte string.
	return len(datagram) > nonceOffset && bytes.HasPrefix(datagram[nonceOffset:], nonce[:])
}
