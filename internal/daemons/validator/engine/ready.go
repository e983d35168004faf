package engine

import (
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Storage reads what the writes of earlier Ready values have made durable, also during a write. Old blocks may be
// absent or damaged, so a failed read on behalf of a peer only leaves that peer without an answer.
type Storage interface {
	checkpoint.HashReader
	// LoadChain returns the chain after the last block.
	LoadChain() (*chain.Chain, error)
	// GetEncodedBlock returns the encoded protocol.CommittedBlock of height.
	GetEncodedBlock(height uint64) ([]byte, error)
	GetObject(hash protocol.Hash) ([]byte, error)
	GetValidatorHistory() checkpoint.ValidatorHistory
	// GetCheckpoint returns the largest checkpoint, or nil.
	GetCheckpoint() *protocol.SignedCheckpoint
}

// Commit is a decided block with its certificate.
type Commit struct {
	Result      *chain.Result
	Certificate *protocol.VoteCertificate
}

// Send is a message with its recipients. Delivery is best effort.
type Send struct {
	To      []protocol.PublicKey
	Message *Message
}

// VoteChange is one atomic write to the vote log.
type VoteChange struct {
	_             struct{} `cbor:",toarray"`
	SigningRecord SigningRecord
	// Records follow the stored ones, or replace them if AbstainThrough or IsComplete changes. They are the
	// consensus records of height AbstainThrough + 1, after the commit certificate and the block of the height before.
	Records [][]byte
}

// Ready holds the effects of one Step. The caller passes it to a WriteQueue, and transmits Sends or publishes
// anything only once that completes it. If a write fails, the caller must discard the engine.
type Ready struct {
	// Commits and Checkpoint are one atomic write to Storage. Checkpoint may be nil, and is nil without Commits.
	Commits    []Commit
	Checkpoint *protocol.SignedCheckpoint
	// SigningRecord, unless nil, and Records form a VoteChange.
	SigningRecord *SigningRecord
	Records       [][]byte
	// hasVote is true if the step has signed a proposal or a vote.
	hasVote bool

	Sends []Send
	// Peers replaces the list of peers unless it is nil.
	Peers         []Peer
	Equivocations []consensus.Equivocation
	Status        Status
	// Wakeup is the monotonic time at which Step must run even without input.
	Wakeup time.Duration
}

// Mode tells whether a validator votes, or why it does not.
type Mode string

// Modes.
const (
	// ModeStarting waits for four peers and catches up with them.
	ModeStarting Mode = "starting"
	// ModeRecovering has an old or empty disk, and waits for five peers with intact records.
	ModeRecovering Mode = "recovering"
	// ModeAbstaining passes the heights at which it may have voted before it lost its disk
	// or its ledger.
	ModeAbstaining Mode = "abstaining"
	// ModeObserving has a key that is retired or not yet in the validator set.
	ModeObserving Mode = "observing"
	ModeVoting    Mode = "voting"
)

// Status describes an engine after a Step.
type Status struct {
	Mode Mode
	// Height is the height of the last committed block; View and Leader belong to the next.
	Height uint64
	View   uint64
	Leader int
	// PeerCount is the number of other validators.
	PeerCount int
	// LivePeerCount is the number of other validators that vote and are not stale.
	LivePeerCount int
	// ReachedPeerCount is the number of those peers that do not find this validator stale.
	ReachedPeerCount  int
	PendingEntryCount int
	CheckpointSize    uint64
	// IsReady is true if this validator votes, and forms a quorum with the peers that it reaches.
	IsReady bool
	// IgnoredClockStep is the result of GetIgnoredClockStep.
	IgnoredClockStep protocol.Milliseconds
}
