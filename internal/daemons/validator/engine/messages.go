package engine

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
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

	// decodedBlocks is the result of DecodeBlocks, or nil.
	decodedBlocks []*protocol.CommittedBlock
}

// Kind names the field of a Message, or of its consensus message, that is set.
type Kind int

// Kinds. Those that may be large come first, in descending order of urgency.
const (
	KindProposal Kind = iota
	KindBlock
	KindBlocks
	KindEntries
	KindVote
	KindCertificate
	KindBlockRequest
	KindHeartbeat
	KindSyncRequest
	KindCheckpointRequest
	KindCheckpoint
	KindRestartRequest
	KindRestartResponse
	kindCount

	// BulkKindCount is the number of kinds that hold blocks or entries.
	BulkKindCount = KindEntries + 1
)

// GetKind returns the kind of a valid message.
func (m *Message) GetKind() Kind {
	switch inner := m.Consensus; {
	case inner != nil && inner.Proposal != nil:
		return KindProposal
	case inner != nil && inner.Block != nil:
		return KindBlock
	case inner != nil && inner.Vote != nil:
		return KindVote
	case inner != nil && inner.Certificate != nil:
		return KindCertificate
	case inner != nil:
		return KindBlockRequest
	case len(m.Blocks) > 0:
		return KindBlocks
	case m.Heartbeat != nil:
		return KindHeartbeat
	case m.SyncRequest > 0:
		return KindSyncRequest
	case m.CheckpointRequest > 0:
		return KindCheckpointRequest
	case m.Checkpoint != nil:
		return KindCheckpoint
	case m.RestartRequest != nil:
		return KindRestartRequest
	case m.RestartResponse != nil:
		return KindRestartResponse
	default:
		return KindEntries
	}
}

// GetLastHeight returns the greatest height for which the recipient can use the blocks of m,
// or 0 if m has none.
func (m *Message) GetLastHeight() uint64 {
	switch m.GetKind() {
	case KindProposal, KindBlock:
		return m.Consensus.GetHeight()
	case KindBlocks:
		height, _ := peekHeight(m.Blocks[len(m.Blocks)-1]) // It is 0 for a malformed block.
		return height
	default:
		return 0
	}
}

// GetSenderHeight returns the committed height that a heartbeat or checkpoint claims, or 0.
func (m *Message) GetSenderHeight() uint64 {
	switch {
	case m.Heartbeat != nil:
		return m.Heartbeat.Height
	case m.Checkpoint != nil:
		return max(m.Checkpoint.Checkpoint.Size, 1) - 1
	default:
		return 0
	}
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

// DecodeMessage parses a message from a peer and checks its size and shape. The entries of a
// block then match its header, so only a block with a genuine header can cost the engine time.
func DecodeMessage(data []byte) (*Message, error) {
	if maxSize := getMaxSize(data); len(data) > maxSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "peer message has %d bytes, limit is %d", len(data), maxSize)
	}
	message, err := protocol.Decode[Message](data)
	if err != nil {
		return nil, err
	}
	if err := message.Validate(); err != nil {
		return nil, err
	}
	return message, nil
}

// getMaxSize returns the size limit of an encoded message without decoding it. A union starts
// with the header of a map of one pair, and then its key.
func getMaxSize(data []byte) int {
	for _, bulkPrefix := range []string{"\xa1\x01\xa1\x01", "\xa1\x01\xa1\x05", "\xa1\x03", "\xa1\x05"} {
		if bytes.HasPrefix(data, []byte(bulkPrefix)) {
			return MaxMessageSize
		}
	}
	return maxControlMessageSize
}

// Validate is the check of DecodeMessage.
func (m *Message) Validate() error {
	if err := protocol.CheckUnion("peer message", m.Consensus != nil, m.Heartbeat != nil, len(m.Entries) > 0,
		m.SyncRequest > 0, len(m.Blocks) > 0, m.CheckpointRequest > 0, m.Checkpoint != nil,
		m.RestartRequest != nil, m.RestartResponse != nil); err != nil {
		return err
	}
	if len(m.Entries) > maxForwardedEntries || len(m.Blocks) > maxSyncBlockCount {
		return protocol.Errorf(protocol.CodeTooLarge, "peer message has %d entries and %d blocks, limits are %d and %d",
			len(m.Entries), len(m.Blocks), maxForwardedEntries, maxSyncBlockCount)
	}
	switch inner := m.Consensus; {
	case inner == nil:
		return nil
	case inner.Validate() != nil:
		return inner.Validate()
	case inner.Proposal != nil:
		return checkEntries(&inner.Proposal.Block)
	case inner.Block != nil:
		return checkEntries(inner.Block)
	default:
		return nil
	}
}

// checkEntries checks that the entries of block are well formed, and those of its header.
func checkEntries(block *protocol.Block) error {
	if len(block.Entries) > protocol.MaxBlockEntries {
		return protocol.Errorf(protocol.CodeTooLarge, "block has %d entries, limit is %d", len(block.Entries), protocol.MaxBlockEntries)
	}
	var tree checkpoint.MemoryLog
	for index := range block.Entries {
		if err := block.Entries[index].Validate(); err != nil {
			return err
		}
		tree.Append(block.Entries[index].ComputeHash())
	}
	if root := tree.GetCheckpoint().Root; root != block.Header.EntriesRoot {
		return protocol.Errorf(protocol.CodeInvalidBlock, "entries have root %s, but the header names %s", root, block.Header.EntriesRoot)
	}
	return nil
}

// peekHeight returns the height of an encoded protocol.CommittedBlock without reading its entries.
func peekHeight(data []byte) (uint64, error) {
	// The prefix opens the arrays of the committed block, the block and the header.
	fields, hasPrefix := bytes.CutPrefix(data, []byte("\x82\x82\x8c"))
	var version, height uint64
	fields, versionErr := cbor.UnmarshalFirst(fields, &version)
	if _, heightErr := cbor.UnmarshalFirst(fields, &height); !hasPrefix || versionErr != nil || heightErr != nil {
		return 0, protocol.Errorf(protocol.CodeMalformed, "block does not start with a header")
	}
	return height, nil
}

// DecodeBlocks decodes the elements of Blocks above height, so that the engine need not. It skips
// the others unread, and stops at the first malformed one.
func (m *Message) DecodeBlocks(height uint64) (err error) {
	m.decodedBlocks, err = decodeBlocks(m.Blocks, height)
	return err
}

// decodeBlocks returns a non-nil slice, which holds the blocks before the first error.
func decodeBlocks(encodedBlocks [][]byte, height uint64) ([]*protocol.CommittedBlock, error) {
	blocks := []*protocol.CommittedBlock{}
	for _, data := range encodedBlocks {
		blockHeight, err := peekHeight(data)
		if err != nil {
			return blocks, err
		} else if blockHeight <= height {
			continue
		}
		committed, err := protocol.Decode[protocol.CommittedBlock](data)
		if err == nil {
			err = checkEntries(&committed.Block)
		}
		if err != nil {
			return blocks, err
		}
		blocks, height = append(blocks, committed), blockHeight
	}
	return blocks, nil
}
