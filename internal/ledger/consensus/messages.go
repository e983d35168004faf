package consensus

import (
	"iter"

	"github.com/ciderlane/fedledger/protocol"
)

// SignedVote is a vote with the signature of the validator that sent it.
type SignedVote struct {
	_         struct{} `cbor:",toarray"`
	Vote      protocol.Vote
	Signature protocol.Signature
}

// Proposal is the block that the leader offers in one view, with its justification.
type Proposal struct {
	_ struct{} `cbor:",toarray"`
	// Signed has type protocol.VoteProposal.
	Signed SignedVote
	Block  protocol.Block
	// Prepared is the prepare certificate of a re-proposed block, or nil for a new block.
	Prepared *protocol.VoteCertificate
	// Timeouts has one certificate for each view between Prepared and the proposal, in
	// ascending order, or the last of those if there are too many. It is empty in a record.
	Timeouts protocol.List[protocol.VoteCertificate]
}

// BlockRequest asks a signer of a certificate for the certified block.
type BlockRequest struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Block  protocol.Hash
}

// Message is a union: exactly one field is set. It is also the format of a record.
type Message struct {
	Proposal     *Proposal                 `cbor:"1,keyasint,omitempty"`
	Vote         *SignedVote               `cbor:"2,keyasint,omitempty"`
	Certificate  *protocol.VoteCertificate `cbor:"3,keyasint,omitempty"`
	BlockRequest *BlockRequest             `cbor:"4,keyasint,omitempty"`
	Block        *protocol.Block           `cbor:"5,keyasint,omitempty"`
}

// Validate checks that exactly one field is set.
func (m *Message) Validate() error {
	return protocol.CheckUnion("consensus message",
		m.Proposal != nil, m.Vote != nil, m.Certificate != nil, m.BlockRequest != nil, m.Block != nil)
}

// GetHeight returns the height to which a valid message belongs.
func (m *Message) GetHeight() uint64 {
	switch {
	case m.Certificate != nil:
		return m.Certificate.Vote.Height
	case m.BlockRequest != nil:
		return m.BlockRequest.Height
	case m.Block != nil:
		return m.Block.Header.Height
	default:
		return m.GetSignedVote().Vote.Height
	}
}

// GetSignedVote returns the statement that the sender signed, or nil.
func (m *Message) GetSignedVote() *SignedVote {
	if m.Proposal != nil {
		return &m.Proposal.Signed
	}
	return m.Vote
}

// ExtractVotes iterates over the signers of certificate and their votes.
func ExtractVotes(certificate *protocol.VoteCertificate) iter.Seq2[int, SignedVote] {
	return func(yield func(int, SignedVote) bool) {
		for depotIndex, signature := range certificate.Signatures.All() {
			if !yield(depotIndex, SignedVote{Vote: certificate.Vote, Signature: signature}) {
				return
			}
		}
	}
}

// Send is a message with its recipients.
type Send struct {
	To      protocol.DepotSet
	Message *Message
}

// Equivocation holds two validly signed votes that no honest validator signs together.
type Equivocation struct {
	DepotIndex    int
	First, Second SignedVote
}

// Output holds the effects of the calls since the previous TakeOutput.
type Output struct {
	// Records must be durable before any element of Sends leaves the process. They are
	// obsolete once the block of their height is durable.
	Records       []*Message
	Sends         []Send
	Equivocations []Equivocation
}
