package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// attackSet is a bit set of attacks.
type attackSet uint32

const (
	// attackEquivocate proposes a different block to some peers.
	attackEquivocate attackSet = 1 << iota
	// attackIgnorePrepared proposes a new block in place of a re-proposal.
	attackIgnorePrepared
	// attackSignEverything sends prepare, commit and timeout votes for every block it sees.
	attackSignEverything
	// attackCensor ignores all entries.
	attackCensor
	// attackProposeLate delays proposals until about the timeout.
	attackProposeLate
	// attackShiftTime proposes times before and after the bounds.
	attackShiftTime
	// attackForgeEntry proposes an entry with an invalid signature.
	attackForgeEntry
	// attackWithhold sends only heartbeats to most peers.
	attackWithhold
	// attackLieAboutState claims false heights and stale peers.
	attackLieAboutState
	// attackCorrupt changes the content of blocks, certificates and checkpoints.
	attackCorrupt
	// attackReplay repeats old messages and sends votes for future heights and views.
	attackReplay
	// attackNeverCommit drops commit votes and certificates. It also restricts a leaked key, with which
	// a third hostile signer could complete the certificate of an abandoned view.
	attackNeverCommit
)

// attacker rewrites the traffic of a node that runs the real engine.
type attacker struct {
	node    *node
	attacks attackSet
	// history holds the consensus messages for attackReplay.
	history []*engine.Message
}

func (a *attacker) hasAttack(attack attackSet) bool { return a.attacks&attack != 0 }

// observeMessage reports whether the engine receives message.
func (a *attacker) observeMessage(message *engine.Message) bool {
	if message.Consensus != nil && message.Consensus.Proposal != nil {
		a.signAllVotes(message.Consensus.Proposal.Signed.Vote)
	}
	if a.hasAttack(attackNeverCommit) && getVoteType(message) == protocol.VoteCommit {
		return false
	}
	return len(message.Entries) == 0 || !a.hasAttack(attackCensor)
}

func (a *attacker) signVote(vote protocol.Vote) *consensus.SignedVote {
	return &consensus.SignedVote{Vote: vote, Signature: hashScheme{}.Sign(a.node.key, vote.BuildMessage(a.node.world.fixture.Network.ID))}
}

// sendToRandomPeers sends message to each peer with probability 2/3.
func (a *attacker) sendToRandomPeers(message *engine.Message) {
	w := a.node.world
	for _, recipient := range w.nodes {
		if w.drawChance(2.0 / 3) {
			w.sendMessage(a.node, recipient.key.GetPublicKey(), message, 0)
		}
	}
}

func (a *attacker) signAllVotes(vote protocol.Vote) {
	if !a.hasAttack(attackSignEverything) {
		return
	}
	for vote.Type = protocol.VotePrepare; vote.Type <= protocol.VoteTimeout; vote.Type++ {
		if vote.Type == protocol.VoteTimeout {
			vote.Block = protocol.Hash{}
		}
		a.sendToRandomPeers(&engine.Message{Consensus: &consensus.Message{Vote: a.signVote(vote)}})
	}
}

func (a *attacker) rewriteSend(send engine.Send) {
	if a.hasAttack(attackNeverCommit) && getVoteType(send.Message) == protocol.VoteCommit {
		return
	}
	w, variants, delay := a.node.world, []*engine.Message{send.Message}, time.Duration(0)
	if getVoteType(send.Message) == protocol.VoteProposal {
		variants = a.buildProposals(send.Message.Consensus.Proposal)
		if a.hasAttack(attackProposeLate) {
			delay = viewTimeout*9/10 + w.drawDuration(viewTimeout/5)
		}
	}
	for _, recipient := range send.To {
		message := drawElement(w, variants...)
		if a.hasAttack(attackWithhold) && message.Heartbeat == nil && w.drawChance(0.7) {
			continue
		}
		if a.hasAttack(attackLieAboutState) {
			message = a.falsifyState(*message)
		}
		if a.hasAttack(attackCorrupt) && w.drawChance(0.5) {
			message = corruptMessage(w, *message)
		}
		w.sendMessage(a.node, recipient, message, delay)
	}
	if a.hasAttack(attackReplay) && send.Message.Consensus != nil {
		a.history = append(a.history, send.Message)
		a.sendToRandomPeers(drawElement(w, a.history...))
		vote := protocol.Vote{Type: protocol.VoteTimeout, Height: a.node.disk.getHeight() + w.random.Uint64N(4), View: w.random.Uint64N(40)}
		a.sendToRandomPeers(&engine.Message{Consensus: &consensus.Message{Vote: a.signVote(vote)}})
	}
}

// buildProposals returns the proposals from which each peer gets one.
func (a *attacker) buildProposals(original *consensus.Proposal) (variants []*engine.Message) {
	w, vote := a.node.world, original.Signed.Vote
	proposals := []*consensus.Proposal{original}
	isReplaced := a.hasAttack(attackShiftTime|attackForgeEntry) || a.hasAttack(attackIgnorePrepared) && original.Prepared != nil
	if (isReplaced || a.hasAttack(attackEquivocate)) && a.node.disk.getHeight()+1 == vote.Height {
		if isReplaced {
			proposals = nil
		}
		block := a.buildBlock()
		vote.Block = block.Header.ComputeHash()
		proposal := &consensus.Proposal{Signed: *a.signVote(vote), Block: *block, Timeouts: original.Timeouts}
		if w.drawChance(0.3) {
			proposal.Prepared = original.Prepared
		}
		proposals = append(proposals, proposal)
	}
	for _, proposal := range proposals {
		a.signAllVotes(proposal.Signed.Vote)
		variants = append(variants, &engine.Message{Consensus: &consensus.Message{Proposal: proposal}})
	}
	return variants
}

func (a *attacker) buildBlock() *protocol.Block {
	n, w := a.node, a.node.world
	blockTime := n.readClocks().Wall
	if a.hasAttack(attackShiftTime) {
		shift := drawElement(w, maxClockSkew, 3*maxClockSkew, time.Hour)
		blockTime = blockTime.Add(protocol.NewMilliseconds(drawElement(w, shift, -shift)))
	}
	loaded, _ := n.disk.LoadChain() // A simulated disk cannot fail.
	var entries []protocol.Entry
	if entry := w.buildEntry(loaded.GetSnapshot()); entry.Update != nil {
		if a.hasAttack(attackForgeEntry) {
			entry.Update.Envelope.Signature = forgedSignature
		}
		entries = append(entries, entry)
	}
	return loaded.Build(entries, blockTime, n.depotIndex, n.key).Block
}

func (a *attacker) falsifyState(message engine.Message) *engine.Message {
	height := drawElement(a.node.world, 0, a.node.disk.getHeight()+2, math.MaxUint64)
	switch {
	case message.Heartbeat != nil:
		message.Heartbeat = &engine.Heartbeat{Height: height, IsVoting: true, Stale: a.node.world.fixture.Network.Genesis.Depots.GetCommittee().GetMembers()}
	case message.RestartResponse != nil:
		forged := consensus.SignedVote{Vote: protocol.Vote{Type: protocol.VoteTimeout, Height: math.MaxUint64, View: 1}}
		message.RestartResponse = &engine.RestartResponse{
			Nonce: message.RestartResponse.Nonce, HasIntactRecord: true,
			Commit: protocol.VoteCertificate{Vote: protocol.Vote{Height: height}}, Votes: []consensus.SignedVote{forged},
		}
	}
	return &message
}

// corruptMessage returns a copy of message in which signatures no longer cover the content.
func corruptMessage(w *world, message engine.Message) *engine.Message {
	addEntry := func(block protocol.Block) protocol.Block {
		block.Entries = append(slices.Clone(block.Entries), w.buildEntry(w.checker.getSnapshot()))
		return block
	}
	switch {
	case len(message.Blocks) > 0:
		message.Blocks = slices.Clone(message.Blocks)
		block := &message.Blocks[w.random.IntN(len(message.Blocks))]
		*block = slices.Clone(*block)
		(*block)[w.random.IntN(len(*block))] ^= 1
	case message.Checkpoint != nil:
		signed := *message.Checkpoint
		signed.Checkpoint.Size = drawElement(w, 0, 1, signed.Checkpoint.Size-1, signed.Checkpoint.Size+1, math.MaxUint64)
		message.Checkpoint = &signed
	case message.Consensus == nil:
	case message.Consensus.Certificate != nil:
		certificate := *message.Consensus.Certificate
		certificate.Vote.Type = drawElement(w, protocol.VotePrepare, protocol.VoteCommit)
		certificate.Vote.View += w.random.Uint64N(2)
		message.Consensus = &consensus.Message{Certificate: &certificate}
	case message.Consensus.Block != nil:
		message.Consensus = &consensus.Message{Block: new(addEntry(*message.Consensus.Block))}
	case message.Consensus.Proposal != nil:
		proposal := *message.Consensus.Proposal
		proposal.Block = addEntry(proposal.Block)
		message.Consensus = &consensus.Message{Proposal: &proposal}
	}
	return &message
}
