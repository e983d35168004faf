package consensus

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// A view is justified by a timeout certificate for every view since the last prepared one. The functions of
// this file keep messages and records from growing with that number.

// removeTimeouts returns a copy of proposal for storage. The certificates are stored once, with their views.
func removeTimeouts(proposal *Proposal) *Proposal {
	stored := *proposal
	stored.Timeouts = nil
	return &stored
}

func countAttachedTimeouts(committee protocol.Committee, failedViewCount uint64) uint64 {
	if failedViewCount > uint64(maxAttachedSignatures/committee.GetQuorum()) {
		return MaxFutureViews
	}
	return failedViewCount
}

// attachTimeouts returns a copy of this validator's proposal for its peers.
func (in *Instance) attachTimeouts(proposal *Proposal) *Proposal {
	sent, endView := removeTimeouts(proposal), proposal.Signed.Vote.View
	attachedCount := countAttachedTimeouts(in.committee, endView-getPreparedView(proposal.Prepared)-1)
	for view := endView - attachedCount; view < endView; view++ {
		sent.Timeouts = append(sent.Timeouts, *in.findCertificate(view, protocol.VoteTimeout))
	}
	return sent
}

// hasTimeouts reports whether every view from startView, below endView, has a timeout certificate.
func (in *Instance) hasTimeouts(startView, endView uint64) bool {
	if startView > getPreparedView(in.prepared) {
		startView = max(startView, in.view) // The definition of in.view covers the views below it.
	}
	for view := startView; view < endView; view++ {
		if in.findCertificate(view, protocol.VoteTimeout) == nil {
			return false
		}
	}
	return true
}

// resendTimeouts repeats the certificates from startView. If there are many, each peer gets those that
// follow its own view, and then the last one, which tells it this validator's view.
func (in *Instance) resendTimeouts(startView uint64) {
	sendRange := func(recipients protocol.DepotSet, firstView, endView uint64) {
		for view := firstView; view < endView; view++ {
			in.sendMessage(recipients, &Message{Certificate: in.findCertificate(view, protocol.VoteTimeout)})
		}
	}
	if in.view-startView <= MaxFutureViews {
		sendRange(in.peers, startView, in.view)
		return
	}
	faultyCount := uint64(in.committee.GetMaxFaultyCount())
	for depotIndex := range in.peers.All() {
		// A vote that skips stale leaders may be ahead of its sender's view.
		firstView := max(startView+faultyCount, min(in.peerViews[depotIndex], in.view)) - faultyCount
		sendRange(protocol.DepotSet(0).Add(depotIndex), firstView, min(firstView+MaxFutureViews, in.view-1))
	}
	sendRange(in.peers, in.view-1, in.view)
}

// computeViewPace returns the least duration of the current view.
func (in *Instance) computeViewPace() time.Duration {
	step := max(in.config.ViewTimeout/4, 1)
	return step * time.Duration(min(max(in.view, MaxUnpacedViews)-MaxUnpacedViews, uint64(maxViewPace/step)))
}
