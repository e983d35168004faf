package simulation

import (
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// linkFilter reports whether message is lost on the way from sender to recipient.
type linkFilter func(sender, recipient *node, message *engine.Message) bool

// networkConditions applies to the messages sent while it is in force.
type networkConditions struct {
	// A delay is uniform between minDelay and maxDelay, which reorders messages.
	minDelay, maxDelay time.Duration
	lossRate           float64
	duplicationRate    float64
	// isBlocked may be nil.
	isBlocked linkFilter
}

func newReliableConditions() networkConditions {
	return networkConditions{minDelay: time.Millisecond, maxDelay: 5 * time.Millisecond}
}

// sendMessage sends to every node that has the key, after extraDelay.
func (w *world) sendMessage(sender *node, recipientKey protocol.PublicKey, message *engine.Message, extraDelay time.Duration) {
	conditions := &w.conditions
	if !sender.peers[recipientKey] {
		return
	}
	for _, recipient := range w.nodes {
		if recipient.key.GetPublicKey() != recipientKey || w.drawChance(conditions.lossRate) ||
			conditions.isBlocked != nil && conditions.isBlocked(sender, recipient, message) {
			continue
		}
		wasSeparated := recipient.isSeparated
		deliverMessage := func() {
			if recipient.isSeparated == wasSeparated {
				recipient.receiveMessage(sender.key.GetPublicKey(), message)
			}
		}
		w.scheduleEvent(extraDelay+conditions.minDelay+w.drawDuration(conditions.maxDelay-conditions.minDelay), deliverMessage)
		if w.drawChance(conditions.duplicationRate) {
			w.scheduleEvent(extraDelay+conditions.maxDelay+w.drawDuration(viewTimeout), deliverMessage)
		}
	}
}

// getVoteType returns the type of the proposal, vote or certificate in message, or 0.
func getVoteType(message *engine.Message) protocol.VoteType {
	switch {
	case message.Consensus == nil:
		return 0
	case message.Consensus.Certificate != nil:
		return message.Consensus.Certificate.Vote.Type
	case message.Consensus.GetSignedVote() != nil:
		return message.Consensus.GetSignedVote().Vote.Type
	default:
		return 0
	}
}

// drawConditions returns a random mixture of delay, loss, duplication and one filter.
func (w *world) drawConditions() networkConditions {
	conditions := networkConditions{
		maxDelay:        drawElement(w, 2*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond, viewTimeout/3, 2*viewTimeout),
		lossRate:        drawElement(w, 0, 0, 0.05, 0.3),
		duplicationRate: drawElement(w, 0, 0, 0.1, 1),
	}
	// Bit i of side stands for node i.
	side := w.random.Uint64()
	isInSide := func(n *node) bool { return side>>n.index&1 == 1 }
	voteType := drawElement(w, protocol.VoteProposal, protocol.VotePrepare, protocol.VoteCommit, protocol.VoteTimeout)
	witness := drawElement(w, w.nodes...)
	conditions.isBlocked = drawElement[linkFilter](w,
		nil,
		// A partition, and a one-way partition.
		func(sender, recipient *node, _ *engine.Message) bool { return isInSide(sender) != isInSide(recipient) },
		func(sender, recipient *node, _ *engine.Message) bool { return isInSide(sender) && !isInSide(recipient) },
		// One side misses a phase.
		func(_, recipient *node, message *engine.Message) bool {
			return isInSide(recipient) && getVoteType(message) == voteType
		},
		// Only the witness learns of a commit, so the others must decide the same block again.
		func(sender, recipient *node, message *engine.Message) bool {
			return recipient != witness && getVoteType(message) == protocol.VoteCommit || sender == witness && len(message.Blocks) > 0
		},
		// Only one side learns of a prepare certificate, and nobody of a commit.
		func(_, recipient *node, message *engine.Message) bool {
			return getVoteType(message) == protocol.VoteCommit || isInSide(recipient) && getVoteType(message) == protocol.VotePrepare
		},
	)
	return conditions
}
