package byzantine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

type sendFunc = func(protocol.PublicKey, *engine.Message)

// validator is the Interceptor of a Node. Only the engine's goroutine uses the fields that
// are not atomic.
type validator struct {
	*Node
	// proposalCount counts the own proposals, of which lastProposal is the latest.
	proposalCount atomic.Uint64
	lastProposal  protocol.Vote
	// firstFaultyCount is proposalCount at the first proposal with a behavior, and sendCount counts
	// the copies of that proposal.
	firstFaultyCount, sendCount uint64
	// lastHeader is that of the latest proposal, sent or received.
	lastHeader protocol.Header
	// lastUpdate is a valid certificate, from which floods derive invalid ones.
	lastUpdate *protocol.AvailabilityCertificate
	// hasAdmittedUpdate lets one update per heartbeat pass, so that a censor still proposes.
	hasAdmittedUpdate bool
	floodTimes        map[protocol.PublicKey]time.Time
}

func newValidator(node *Node) *validator {
	return &validator{Node: node, floodTimes: map[protocol.PublicKey]time.Time{}}
}

func (v *validator) getKey() *protocol.PrivateKey { return v.config.ValidatorKeys[v.config.DepotIndex] }

func (v *validator) signVote(vote protocol.Vote) *consensus.SignedVote {
	return &consensus.SignedVote{Vote: vote, Signature: v.getKey().Sign(vote.BuildMessage(v.config.Network.ID))}
}

func (v *validator) buildVoteMessage(vote protocol.Vote) *engine.Message {
	return &engine.Message{Consensus: &consensus.Message{Vote: v.signVote(vote)}}
}

// getTimeShift alternates between nearly the latest and nearly the earliest block time that
// honest validators accept.
func (v *validator) getTimeShift() time.Duration {
	if !v.config.IsValidator || !v.isEnabled(ShiftTime) {
		return 0
	}
	parameters := &v.config.Config.Parameters
	shift := parameters.MaxClockSkew.ToDuration() + parameters.ViewTimeout.ToDuration()/2
	if v.proposalCount.Load()%2 == 1 {
		return -shift
	}
	return shift
}

// isEquivocationTarget reports whether recipient is one of the two honest validators that get the other
// variant of each statement. The remaining three form a quorum with two colluders.
func (v *validator) isEquivocationTarget(recipient protocol.PublicKey) bool {
	honestDepots := slices.Collect((v.getCommittee().GetMembers() &^ v.conditions.Load().Colluders).All())
	return slices.ContainsFunc(honestDepots[:min(len(honestDepots), v.getCommittee().GetMaxFaultyCount())], func(depotIndex int) bool {
		return v.config.Depots[depotIndex].ValidatorKey == recipient
	})
}

// buildConflictingHeader returns a second header for the same entries. It is valid unless the
// block opens or closes a round.
func buildConflictingHeader(header protocol.Header) protocol.Header {
	header.Time++
	return header
}

// InterceptReceive implements validator.Interceptor.
func (v *validator) InterceptReceive(_ protocol.PublicKey, message *engine.Message) *engine.Message {
	if message.Consensus != nil && message.Consensus.Proposal != nil {
		v.lastHeader = message.Consensus.Proposal.Block.Header
	}
	if len(message.Entries) == 0 {
		return message
	}
	if update := message.Entries[0].Update; update != nil {
		v.lastUpdate = update
	}
	if !v.isEnabled(Censor) {
		return message
	}
	v.record(Censor)
	if v.hasAdmittedUpdate || message.Entries[0].Update == nil {
		return nil
	}
	v.hasAdmittedUpdate = true
	return &engine.Message{Entries: message.Entries[:1]}
}

// InterceptSend implements validator.Interceptor.
func (v *validator) InterceptSend(recipient protocol.PublicKey, message *engine.Message, send sendFunc) {
	switch {
	case message.Consensus != nil && message.Consensus.Proposal != nil:
		v.sendProposal(recipient, message, send)
	case message.Consensus != nil:
		v.sendStatement(recipient, message, message.Consensus.GetHeight(), send)
	case message.Checkpoint != nil:
		v.sendStatement(recipient, message, message.Checkpoint.Checkpoint.Size-1, send)
	case message.Heartbeat != nil:
		v.hasAdmittedUpdate = false
		if send(recipient, message); v.isEnabled(FloodPeers) {
			v.floodPeer(recipient, message.Heartbeat.Height, send)
		}
	default:
		send(recipient, message)
	}
}

func (v *validator) sendProposal(recipient protocol.PublicKey, message *engine.Message, send sendFunc) {
	proposal := message.Consensus.Proposal
	if proposal.Signed.Vote != v.lastProposal {
		v.lastProposal, v.lastHeader = proposal.Signed.Vote, proposal.Block.Header
		v.proposalCount.Add(1)
		if v.isEnabled(ShiftTime) {
			v.record(ShiftTime)
		}
	}
	switch behavior := v.selectProposalBehavior(recipient); {
	case behavior == WithholdProposals:
		v.record(behavior)
	case behavior == DelayProposals:
		v.record(behavior)
		delay := proposalDelayFraction * float64(v.config.Config.Parameters.ViewTimeout.ToDuration())
		time.AfterFunc(time.Duration(delay), func() { send(recipient, message) })
	case behavior == Equivocate && v.isEquivocationTarget(recipient):
		v.record(behavior)
		conflicting, vote := *proposal, proposal.Signed.Vote
		conflicting.Block.Header = buildConflictingHeader(proposal.Block.Header)
		vote.Block = conflicting.Block.Header.ComputeHash()
		conflicting.Signed = *v.signVote(vote)
		send(recipient, &engine.Message{Consensus: &consensus.Message{Proposal: &conflicting}})
	default:
		send(recipient, message)
	}
}

// selectProposalBehavior rotates through the enabled behaviors by proposal. The first proposal
// divides them among its recipients instead, because a leader that was late gets few further turns.
func (v *validator) selectProposalBehavior(recipient protocol.PublicKey) Behavior {
	count := v.proposalCount.Load()
	behavior := v.selectBehavior(count+uint64(v.config.DepotIndex), Equivocate, DelayProposals, WithholdProposals)
	if behavior != "" && v.firstFaultyCount == 0 {
		v.firstFaultyCount = count
	}
	switch {
	case count != v.firstFaultyCount:
		return behavior
	case v.isEnabled(Equivocate) && v.isEquivocationTarget(recipient):
		return Equivocate
	}
	v.sendCount++
	return v.selectBehavior(v.sendCount, DelayProposals, WithholdProposals)
}

// sendStatement sends a vote, certificate, block or checkpoint signature of height.
func (v *validator) sendStatement(recipient protocol.PublicKey, message *engine.Message, height uint64, send sendFunc) {
	switch behavior := v.selectBehavior(height, Equivocate, WithholdVotes); {
	case behavior == WithholdVotes:
		v.record(behavior)
		return
	case behavior != Equivocate || !v.isEquivocationTarget(recipient):
	case message.Checkpoint != nil:
		conflicting := protocol.Checkpoint{Size: height + 1, Root: protocol.HashValue(height)}
		signature := v.getKey().Sign(conflicting.BuildMessage(v.config.Network.ID))
		send(recipient, &engine.Message{Checkpoint: &protocol.SignedCheckpoint{
			Checkpoint: conflicting, Signatures: protocol.MultiSignature{}.Add(v.config.DepotIndex, signature),
		}})
	case message.Consensus.Vote != nil && message.Consensus.Vote.Vote.Type != protocol.VoteTimeout:
		vote, header := message.Consensus.Vote.Vote, buildConflictingHeader(v.lastHeader)
		vote.Block = header.ComputeHash()
		send(recipient, v.buildVoteMessage(vote))
		send(recipient, v.buildVoteMessage(protocol.Vote{Type: protocol.VoteTimeout, Height: vote.Height, View: vote.View}))
	}
	send(recipient, message)
}

// floodPeer sends the messages that cost recipient the most to verify, store or answer.
func (v *validator) floodPeer(recipient protocol.PublicKey, height uint64, send sendFunc) {
	v.record(FloodPeers)
	interval := v.config.Config.Parameters.ViewTimeout.ToDuration() / 8
	intervalCount := min(max(time.Since(v.floodTimes[recipient]).Round(interval)/interval, 1), maxFloodIntervalCount)
	v.floodTimes[recipient] = time.Now()
	for index := range floodBurstLength * uint64(intervalCount) {
		vote := protocol.Vote{Type: protocol.VotePrepare, Height: height + 1 + index%2, View: 1 + index, Block: protocol.HashValue(index)}
		certificate := &protocol.VoteCertificate{Vote: vote, Signatures: v.forgeQuorum(vote.BuildMessage(v.config.Network.ID))}
		for _, message := range []*engine.Message{
			v.buildVoteMessage(vote),
			{Consensus: &consensus.Message{Certificate: certificate}},
			{SyncRequest: 1},
			{CheckpointRequest: 2 + index},
			{RestartRequest: &engine.Nonce{byte(index)}},
		} {
			send(recipient, message)
		}
		if v.lastUpdate != nil {
			forged := *v.lastUpdate
			forged.Envelope.Envelope.Unit = protocol.PublicKey(protocol.HashValue([]uint64{height, index}))
			send(recipient, &engine.Message{Entries: []protocol.Entry{{Update: &forged}}})
		}
	}
}

// forgeQuorum returns the signatures of the colluding validators on message, and repeats one
// of them for other depots until there are five.
func (n *Node) forgeQuorum(message []byte) (signatures protocol.MultiSignature) {
	var signature protocol.Signature
	for depotIndex := range n.conditions.Load().Colluders.All() {
		signature = n.config.ValidatorKeys[depotIndex].Sign(message)
		signatures = signatures.Add(depotIndex, signature)
	}
	for depotIndex := range n.getCommittee().All() {
		if signatures.Signers.Len() < n.getCommittee().GetQuorum() {
			signatures = signatures.Add(depotIndex, signature)
		}
	}
	return signatures
}
