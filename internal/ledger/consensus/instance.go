// Package consensus decides the block of one height: PBFT's three phases with the view
// change of Simplex. docs/consensus.md states the rules.
//
// An Instance has no goroutines, clock or I/O, and is not safe for concurrent use.
// Receive only stores what it has verified; Tick applies the rules to the stored state:
//
//	instance.Receive(sender, message)
//	wakeup := instance.Tick(conditions)
//	output := instance.TakeOutput() // fsync output.Records, then transmit output.Sends
//	if committed := instance.GetCommitted(); committed != nil { ... }
//
// After a restart, pass the records of the height to Restore, in order.
package consensus

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Never is the monotonic time of an event that is not scheduled.
const Never time.Duration = math.MaxInt64

// Instant is a reading of both clocks. Timers use only the monotonic one.
type Instant struct {
	Monotonic time.Duration
	Wall      protocol.Timestamp
}

// ToMonotonic returns the monotonic time at which the wall clock reaches timestamp. The
// result is limited to one day around the instant, so that it cannot overflow.
func (i Instant) ToMonotonic(timestamp protocol.Timestamp) time.Duration {
	const day = 24 * 60 * 60 * 1000
	return i.Monotonic + protocol.Milliseconds(min(max(timestamp, i.Wall-day), i.Wall+day)-i.Wall).ToDuration()
}

// Application builds and validates the blocks of one height.
type Application interface {
	// BuildBlock returns a valid new block, or nil if it would activate an unsupported protocol version.
	BuildBlock(blockTime protocol.Timestamp, proposer int) *protocol.Block
	// ValidateBlock checks block against the chain, without a clock. If isCertified is
	// true, a quorum has prepared its header, so entry signatures need no check.
	ValidateBlock(block *protocol.Block, isCertified bool) error
}

// Config holds the values that are fixed for one height.
type Config struct {
	Verifier    Verifier
	Application Application
	// Key need not be one of Validators; the instance then only follows certificates.
	Key        *protocol.PrivateKey
	Validators *protocol.DepotKeys
	// Parent is the header of the last committed block.
	Parent *protocol.Header
	// ViewTimeout is the shortest timeout of a view. InitialTimeout, unless shorter, is that of the first views.
	ViewTimeout, InitialTimeout time.Duration
	// RetryInterval is the time after which a stalled instance resends its messages, and
	// for which a leader waits for the commit of a prepared block.
	RetryInterval time.Duration
	MaxClockSkew  protocol.Milliseconds
}

// viewState holds the verified messages of one view.
type viewState struct {
	ballots [protocol.MaxDepotCount]ballot
	// certificates is indexed by vote type.
	certificates [protocol.VoteTimeout + 1]*protocol.VoteCertificate
	// proposal is the leader's first proposal, unless that is known to be invalid.
	proposal          *Proposal
	isProposalInvalid bool
	equivocators      protocol.DepotSet
}

// Instance is the state machine of one height.
type Instance struct {
	committee protocol.Committee
	config    Config
	height    uint64
	// self is the index of config.Key in config.Validators, or -1.
	self   int
	peers  protocol.DepotSet
	signer signer

	views map[uint64]*viewState
	// view is the lowest view above prepared that has no timeout certificate, so the
	// instance always holds the justification of its view.
	view uint64
	// prepared is the prepare certificate with the highest view, or nil.
	prepared *protocol.VoteCertificate
	// commit is a commit certificate of any view, or nil.
	commit *protocol.VoteCertificate
	// blocks holds validated blocks. A hash covers only the header, so a block enters
	// only after its entries were checked.
	blocks map[protocol.Hash]*protocol.Block

	// peerViews holds the view that the latest vote or certificate of each peer suggests.
	peerViews [protocol.MaxDepotCount]uint64

	timers timers
	output Output
}

// NewInstance returns the instance for the height after config.Parent, in view 1.
func NewInstance(config Config) *Instance {
	instance := &Instance{
		config:    config,
		height:    config.Parent.Height + 1,
		committee: config.Validators.GetCommittee(),
		peers:     config.Validators.GetCommittee().GetMembers(),
		signer:    signer{verifier: config.Verifier, key: config.Key, ballots: map[uint64]ballot{}},
		views:     map[uint64]*viewState{},
		view:      1,
		blocks:    map[protocol.Hash]*protocol.Block{},
	}
	var isMember bool
	instance.self, isMember = config.Validators.FindDepot(config.Key.GetPublicKey())
	if isMember {
		instance.peers = instance.peers.Remove(instance.self)
	}
	return instance
}

// Restore applies one record of this height. It must precede Receive and Tick.
func (in *Instance) Restore(record *Message) error {
	if err := record.Validate(); err != nil {
		return err
	}
	signed := record.GetSignedVote()
	switch {
	case record.Certificate != nil && in.isWellFormed(&record.Certificate.Vote):
		in.addCertificate(record.Certificate)
	case record.Block != nil && in.commit != nil:
		return in.addBlock(record.Block, true)
	case signed != nil && in.isWellFormed(&signed.Vote):
		if in.self >= 0 && in.signer.restoreVote(signed) {
			in.addVote(in.self, signed)
		}
	default:
		return fmt.Errorf("record of height %d is not a proposal, vote, certificate or committed block of height %d", record.GetHeight(), in.height)
	}
	if proposal := record.Proposal; proposal != nil {
		if err := in.addBlock(&proposal.Block, true); err != nil {
			return fmt.Errorf("recorded proposal of view %d: %w", signed.Vote.View, err)
		}
		in.getViewState(signed.Vote.View).proposal = removeTimeouts(proposal)
	}
	in.output.Records = nil
	return nil
}

// GetView returns the current view.
func (in *Instance) GetView() uint64 { return in.view }

// GetLeader returns the depot index of the leader of the current view.
func (in *Instance) GetLeader() int { return in.computeLeader(in.view) }

func (in *Instance) computeLeader(view uint64) int {
	return in.committee.GetSuccessor(int(in.config.Parent.Proposer), view)
}

// GetCommitted returns the decided block, or nil.
func (in *Instance) GetCommitted() *protocol.CommittedBlock {
	if in.commit == nil || in.blocks[in.commit.Vote.Block] == nil {
		return nil
	}
	return &protocol.CommittedBlock{Block: *in.blocks[in.commit.Vote.Block], Certificate: *in.commit}
}

// TakeOutput returns and clears the accumulated effects.
func (in *Instance) TakeOutput() Output {
	output := in.output
	in.output = Output{}
	return output
}

// HasSigned reports whether this validator has a record of signing vote.
func (in *Instance) HasSigned(vote *protocol.Vote) bool {
	if !in.isWellFormed(vote) {
		return false
	}
	signed := in.signer.getVote(vote.View, vote.Type)
	return signed != nil && signed.Vote == *vote
}

// ListVotes returns the verified votes of depotIndex, in ascending order of view.
func (in *Instance) ListVotes(depotIndex int) []SignedVote {
	var votes []SignedVote
	for _, view := range slices.Sorted(maps.Keys(in.views)) {
		for _, signed := range in.views[view].ballots[depotIndex] {
			if signed != nil {
				votes = append(votes, *signed)
			}
		}
	}
	return votes
}

func (in *Instance) getViewState(view uint64) *viewState {
	state := in.views[view]
	if state == nil {
		state = &viewState{}
		in.views[view] = state
	}
	return state
}

// findCertificate returns the certificate of voteType in view, or nil.
func (in *Instance) findCertificate(view uint64, voteType protocol.VoteType) *protocol.VoteCertificate {
	if state := in.views[view]; state != nil {
		return state.certificates[voteType]
	}
	return nil
}

// getPreparedView returns the view of certificate, or 0 if it is nil.
func getPreparedView(certificate *protocol.VoteCertificate) uint64 {
	if certificate == nil {
		return 0
	}
	return certificate.Vote.View
}

func (in *Instance) addBlock(block *protocol.Block, isCertified bool) error {
	blockHash := block.Header.ComputeHash()
	if in.blocks[blockHash] != nil {
		return nil
	}
	if err := in.config.Application.ValidateBlock(block, isCertified); err != nil {
		return err
	}
	in.blocks[blockHash] = block
	return nil
}

func (in *Instance) appendRecord(record *Message) {
	in.output.Records = append(in.output.Records, record)
}

func (in *Instance) sendMessage(to protocol.DepotSet, message *Message) {
	if to != 0 {
		in.output.Sends = append(in.output.Sends, Send{To: to, Message: message})
	}
}
