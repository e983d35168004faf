package engine

import (
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Message is the union of the messages between validators: exactly one field is set.
type Message struct {
	Consensus *consensus.Message `cbor:"1,keyasint,omitempty"`
	Heartbeat *Heartbeat         `cbor:"2,keyasint,omitempty"`
	// Entries holds pending entries for the leader.
	Entries protocol.List[protocol.Entry] `cbor:"3,keyasint,omitempty"`
	// SyncRequest is the first height, at least 1, of the blocks that the sender lacks.
	SyncRequest uint64 `cbor:"4,keyasint,omitempty"`
	// Blocks holds consecutive encoded protocol.CommittedBlock values.
	Blocks [][]byte `cbor:"5,keyasint,omitempty"`
	// CheckpointRequest is a log size, at least 2, whose signatures the sender lacks.
	CheckpointRequest uint64 `cbor:"6,keyasint,omitempty"`
	// Checkpoint holds the signature of the sender or those of a quorum.
	Checkpoint      *protocol.SignedCheckpoint `cbor:"7,keyasint,omitempty"`
	RestartRequest  *Nonce                     `cbor:"8,keyasint,omitempty"`
	RestartResponse *RestartResponse           `cbor:"9,keyasint,omitempty"`
}

// Heartbeat is a validator's unverified description of itself.
type Heartbeat struct {
	_ struct{} `cbor:",toarray"`
	// Height is the height of the last committed block.
	Height   uint64
	IsVoting bool
	// Stale holds the validators that the sender would skip as leaders.
	Stale protocol.DepotSet
}

// Nonce identifies one start of a validator.
type Nonce [16]byte

// RestartResponse tells a starting validator what a peer knows about it.
type RestartResponse struct {
	_     struct{} `cbor:",toarray"`
	Nonce Nonce
	// Commit is the certificate of the peer's last block. It is zero at height 0.
	Commit protocol.VoteCertificate
	// HasIntactRecord is false while the peer recovers from an old or empty disk itself.
	HasIntactRecord bool
	// Votes holds the latest proposals and votes signed by the starting validator.
	Votes []consensus.SignedVote
}

// DecodeMessage parses a message from a peer and checks its size and shape.
func DecodeMessage(data []byte) (*Message, error) {
	if len(data) > MaxMessageSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "peer message has %d bytes, limit is %d", len(data), MaxMessageSize)
	}
	message, err := protocol.Decode[Message](data)
	if err != nil {
		return nil, err
	}
	if err := message.validate(); err != nil {
		return nil, err
	}
	if !message.isBulk() && len(data) > maxControlMessageSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "control message has %d bytes, limit is %d", len(data), maxControlMessageSize)
	}
	return message, nil
}

func (m *Message) validate() error {
	if err := protocol.CheckUnion("peer message", m.Consensus != nil, m.Heartbeat != nil, len(m.Entries) > 0,
		m.SyncRequest > 0, len(m.Blocks) > 0, m.CheckpointRequest > 0, m.Checkpoint != nil,
		m.RestartRequest != nil, m.RestartResponse != nil); err != nil {
		return err
	}
	if len(m.Entries) > maxForwardedEntries || len(m.Blocks) > maxSyncBlockCount {
		return protocol.Errorf(protocol.CodeTooLarge, "peer message has %d entries and %d blocks, limits are %d and %d",
			len(m.Entries), len(m.Blocks), maxForwardedEntries, maxSyncBlockCount)
	}
	if m.Consensus != nil {
		return m.Consensus.Validate()
	}
	return nil
}

func (m *Message) isBulk() bool {
	return len(m.Entries) > 0 || len(m.Blocks) > 0 ||
		m.Consensus != nil && (m.Consensus.Proposal != nil || m.Consensus.Block != nil)
}
