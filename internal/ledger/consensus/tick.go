package consensus

import (
	"cmp"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Conditions holds the inputs of Tick that come from outside the instance.
type Conditions struct {
	Now Instant
	// CanSign is false while the restart rule forbids voting.
	CanSign bool
	// ProposeTime is the monotonic time from which a leader builds a new block.
	ProposeTime time.Duration
	// DueTime is the monotonic time from which the view timer runs.
	DueTime time.Duration
	// StaleLeaders holds the validators whose views time out at once.
	StaleLeaders protocol.DepotSet
	ShortTimer   ShortTimer
	// TransferTimes holds, for each validator, the time that the block which it is sending may need.
	TransferTimes [protocol.MaxDepotCount]time.Duration
}

// getTransferTime returns the time by which both timers of the current view are extended. The first
// views have none, so a hostile leader gains it only after an honest one has failed.
func (in *Instance) getTransferTime(conditions *Conditions) time.Duration {
	if in.view <= uint64(in.committee.GetMaxFaultyCount()) {
		return 0
	}
	return conditions.TransferTimes[in.GetLeader()]
}

// ShortTimer ends views before their view timer while clients wait for a block. It only adds
// timeout votes, which are always safe. The zero value disables it.
type ShortTimer struct {
	// StartTime is the monotonic time from which it runs. The proposal of a view restarts it once.
	StartTime time.Duration
	// Timeout doubles after every f views, so one that is too short
	// reaches the view timeout within a few views.
	Timeout time.Duration
	// SilenceTimeout replaces Timeout in views 2 to f until a part of the leader's proposal has arrived. The
	// certificate of the previous view starts that leader and this timer together, so no forwarded entry precedes it.
	SilenceTimeout time.Duration
	// ExemptLeaders get the whole view timeout.
	ExemptLeaders protocol.DepotSet
}

func (t *ShortTimer) computeTimeout(committee protocol.Committee, view uint64) time.Duration {
	return t.Timeout << min((view-1)/uint64(committee.GetMaxFaultyCount()), maxDoublings)
}

// timers holds monotonic times. None is persisted.
type timers struct {
	// view is the view to which viewStart and expiry belong.
	view      uint64
	viewStart time.Duration
	// expiry is the end of the view timer, or Never if it does not run.
	expiry time.Duration
	// slowViewCount counts the views that used at least half of their timer. Only those lengthen
	// the timeout, because validators whose clocks disagree pass many views without waiting.
	slowViewCount uint64
	resend        time.Duration
	// proposalTime is when the proposal of proposalView, the latest view with one, was first seen.
	proposalView uint64
	proposalTime time.Duration
	// blockRequest is the earliest time of the next request, and blockRequestCount
	// rotates the requests among the signers.
	blockRequest      time.Duration
	blockRequestCount int
	// servedPeers received a block since the last resend; each gets one per interval.
	servedPeers protocol.DepotSet
	wakeup      time.Duration
}

// Tick applies the rules until none applies. It returns the monotonic time of the next
// Tick that is needed if no message arrives and conditions do not change.
func (in *Instance) Tick(conditions Conditions) time.Duration {
	now := conditions.Now.Monotonic
	if in.isIdle() {
		in.timers.resend = now + in.config.RetryInterval
	}
	for view := uint64(0); view != in.view; {
		view = in.view
		in.timers.wakeup = Never
		if in.timers.view != view {
			if in.timers.view > 0 && now >= in.timers.expiry-in.GetTimeout()/2 {
				in.timers.slowViewCount++
				if in.timers.proposalView == in.timers.view {
					in.timers.slowViewCount += proposedViewWeight - 1
				}
			}
			in.timers.view, in.timers.viewStart, in.timers.expiry = view, now, Never
			in.timers.resend = now + in.config.RetryInterval
		}
		in.findCertifiedBlock()
		if conditions.CanSign && in.self >= 0 && in.commit == nil {
			in.applyVotingRules(&conditions)
		}
	}
	if in.commit != nil {
		in.findCertifiedBlock()
		in.requestMissingBlock(now)
	}
	if in.hasElapsed(now, in.timers.resend) {
		in.timers.resend, in.timers.servedPeers = now+in.config.RetryInterval, 0
		in.resendMessages()
	}
	if in.isIdle() {
		return in.timers.wakeup
	}
	return min(in.timers.wakeup, in.timers.resend)
}

// isIdle reports whether the instance has nothing to resend and has served no block.
func (in *Instance) isIdle() bool {
	return in.view == 1 && in.commit == nil && len(in.signer.ballots) == 0 && in.timers.servedPeers == 0
}

// hasElapsed reports whether now has reached deadline, and otherwise schedules a wakeup.
func (in *Instance) hasElapsed(now, deadline time.Duration) bool {
	if now < deadline {
		in.timers.wakeup = min(in.timers.wakeup, deadline)
	}
	return now >= deadline
}

// applyVotingRules returns early when one of its own votes changes the view.
func (in *Instance) applyVotingRules(conditions *Conditions) {
	view := in.view
	if in.prepared != nil {
		in.castVote(protocol.VoteCommit, in.prepared.Vote.View, in.prepared.Vote.Block)
	}
	if in.commit != nil {
		return
	}
	in.proposeBlock(conditions)
	if in.timers.proposalView != view && in.getViewState(view).proposal != nil {
		in.timers.proposalView, in.timers.proposalTime = view, conditions.Now.Monotonic
	}
	in.prepareProposal(conditions.Now, in.getTransferTime(conditions))
	if in.view == view {
		in.castTimeoutVotes(conditions)
	}
}

func (in *Instance) castVote(voteType protocol.VoteType, view uint64, blockHash protocol.Hash) {
	signed := in.signer.signVote(protocol.Vote{Type: voteType, Height: in.height, View: view, Block: blockHash})
	if signed == nil {
		return
	}
	message := &Message{Vote: signed}
	in.appendRecord(message)
	in.sendMessage(in.peers, message)
	in.addVote(in.self, signed)
}

// isAwaitingCommit reports whether the previous view has just prepared a block, whose
// commit certificate normally makes the current view unnecessary.
func (in *Instance) isAwaitingCommit(conditions *Conditions) bool {
	delay := in.config.RetryInterval
	if timer := &conditions.ShortTimer; timer.Timeout > 0 {
		delay = min(delay, timer.Timeout/2)
	}
	return in.prepared != nil && in.prepared.Vote.View+1 == in.view && !in.hasElapsed(conditions.Now.Monotonic, in.timers.viewStart+delay)
}

// GetProposalTime returns the monotonic time at which this validator saw the proposal of the view
// that committed. isKnown is false if it did not vote on that proposal.
func (in *Instance) GetProposalTime() (proposalTime time.Duration, isKnown bool) {
	return in.timers.proposalTime, in.commit != nil && in.commit.Vote.View == in.timers.proposalView
}

// HasPendingBlock reports whether a block is prepared, or proposed in the current view.
func (in *Instance) HasPendingBlock() bool {
	return in.prepared != nil || in.timers.proposalView == in.view
}

// computeShortExpiry returns the end of the short timer in the current view, or Never.
func (in *Instance) computeShortExpiry(conditions *Conditions) time.Duration {
	timer := &conditions.ShortTimer
	timeout := timer.computeTimeout(in.committee, in.view)
	if timeout == 0 || timeout >= in.config.ViewTimeout || in.GetTimeout() > in.config.ViewTimeout || timer.ExemptLeaders.Contains(in.GetLeader()) {
		return Never
	}
	startTime := max(in.timers.viewStart, timer.StartTime)
	if in.timers.proposalView == in.view { // The votes cross the same queues that have delayed the proposal.
		startTime = max(startTime, in.timers.proposalTime)
	} else if in.view > 1 && in.view <= uint64(in.committee.GetMaxFaultyCount()) && !in.HasPendingBlock() &&
		conditions.TransferTimes[in.GetLeader()] == 0 {
		timeout = cmp.Or(timer.SilenceTimeout, timeout)
	}
	return startTime + timeout
}

func (in *Instance) proposeBlock(conditions *Conditions) {
	now := conditions.Now
	if in.GetLeader() != in.self || in.signer.getVote(in.view, protocol.VoteProposal) != nil || in.isAwaitingCommit(conditions) {
		return
	}
	var block *protocol.Block
	if in.prepared != nil {
		block = in.blocks[in.prepared.Vote.Block]
		if block == nil {
			in.requestMissingBlock(now.Monotonic)
			return
		}
	} else if in.hasElapsed(now.Monotonic, conditions.ProposeTime) {
		block = in.config.Application.BuildBlock(max(in.config.Parent.Time+1, now.Wall), in.self)
	}
	if block == nil {
		return
	}
	blockHash := block.Header.ComputeHash()
	in.blocks[blockHash] = block
	signed := in.signer.signVote(protocol.Vote{Type: protocol.VoteProposal, Height: in.height, View: in.view, Block: blockHash})
	proposal := &Proposal{Signed: *signed, Block: *block, Prepared: in.prepared}
	in.getViewState(in.view).proposal = proposal
	in.appendRecord(&Message{Proposal: proposal})
	in.sendMessage(in.peers, &Message{Proposal: in.attachTimeouts(proposal)})
}

func (in *Instance) prepareProposal(now Instant, transferTime time.Duration) {
	state := in.getViewState(in.view)
	proposal := state.proposal
	if proposal == nil || in.signer.getVote(in.view, protocol.VotePrepare) != nil {
		return
	}
	isNewBlock := proposal.Prepared == nil
	if isNewBlock {
		validFrom, isTimely := in.checkBlockTime(proposal.Block.Header.Time, now, transferTime)
		if !isTimely {
			state.isProposalInvalid = true
			return
		}
		if !in.hasElapsed(now.Monotonic, validFrom) {
			return
		}
	}
	if in.addBlock(&proposal.Block, !isNewBlock) != nil {
		state.proposal, state.isProposalInvalid = nil, true
		return
	}
	if in.GetLeader() != in.self {
		// The received entries are unchecked if a block with this hash was known already.
		recorded := *proposal
		recorded.Block = *in.blocks[proposal.Signed.Vote.Block]
		in.appendRecord(&Message{Proposal: &recorded})
	}
	in.castVote(protocol.VotePrepare, in.view, proposal.Signed.Vote.Block)
}

// checkBlockTime returns the monotonic time from which blockTime is within the upper
// bound. isTimely is false if that is more than a view timeout away, or if blockTime is
// below the lower bound, which widens with the view and with transferTime.
func (in *Instance) checkBlockTime(blockTime protocol.Timestamp, now Instant, transferTime time.Duration) (validFrom time.Duration, isTimely bool) {
	// A slow leader's proposal is as old as the timeout that has adapted to it.
	timeout := max(in.config.ViewTimeout<<min((in.view-1)/viewsPerDoubling, maxDoublings), in.GetTimeout())
	maxAge := in.config.MaxClockSkew + protocol.NewMilliseconds(timeout)*protocol.Milliseconds(in.view)
	if blockTime < now.Wall.Add(-maxAge-protocol.NewMilliseconds(transferTime)) {
		return Never, false
	}
	if blockTime <= in.config.Parent.Time+1 {
		return now.Monotonic, true
	}
	validFrom = now.ToMonotonic(blockTime.Add(-in.config.MaxClockSkew))
	return validFrom, validFrom-now.Monotonic <= in.GetTimeout()
}

// GetTimeout returns the timeout of the current view.
func (in *Instance) GetTimeout() time.Duration {
	timeout := max(in.config.ViewTimeout, in.config.InitialTimeout) << min(in.timers.slowViewCount/viewsPerDoubling, maxDoublings)
	return min(timeout, in.config.ViewTimeout<<maxDoublings)
}

func (in *Instance) castTimeoutVotes(conditions *Conditions) {
	now, view := conditions.Now.Monotonic, in.view
	state := in.getViewState(view)
	if in.timers.expiry == Never && (state.proposal != nil || in.prepared != nil || in.hasElapsed(now, conditions.DueTime)) {
		in.timers.expiry = now + in.GetTimeout()
	}
	timeoutVoters := state.listVoters(protocol.Vote{Type: protocol.VoteTimeout, Height: in.height, View: view})
	expiry := min(in.timers.expiry, in.computeShortExpiry(conditions))
	if expiry != Never {
		expiry += in.getTransferTime(conditions)
	}
	hasFailed := state.isProposalInvalid || in.hasElapsed(now, expiry)
	if hasFailed && in.hasElapsed(now, in.timers.viewStart+in.computeViewPace()) || (timeoutVoters&in.peers).Len() >= in.committee.GetWeakQuorum() {
		in.castVote(protocol.VoteTimeout, view, protocol.Hash{})
	}
	// Consecutive stale leaders are skipped together, in one message delay.
	for skipped := view; skipped < view+uint64(in.committee.GetMaxFaultyCount()) && in.view == view &&
		conditions.StaleLeaders.Contains(in.computeLeader(skipped)) && !in.isAwaitingCommit(conditions); skipped++ {
		in.castVote(protocol.VoteTimeout, skipped, protocol.Hash{})
	}
}

// getDecisiveCertificate returns the certificate whose block may be needed, or nil.
func (in *Instance) getDecisiveCertificate() *protocol.VoteCertificate {
	if in.commit != nil {
		return in.commit
	}
	return in.prepared
}

// findCertifiedBlock validates a proposal that was certified without this validator.
func (in *Instance) findCertifiedBlock() {
	certificate := in.getDecisiveCertificate()
	if certificate == nil || in.blocks[certificate.Vote.Block] != nil {
		return
	}
	state := in.views[certificate.Vote.View]
	if state.proposal != nil && state.proposal.Signed.Vote.Block == certificate.Vote.Block && in.addBlock(&state.proposal.Block, true) != nil {
		state.proposal = nil
	}
}

// requestMissingBlock asks three signers at a time for the certified block, so that one is honest.
func (in *Instance) requestMissingBlock(now time.Duration) {
	certificate := in.getDecisiveCertificate()
	if in.blocks[certificate.Vote.Block] != nil || !in.hasElapsed(now, in.timers.blockRequest) {
		return
	}
	signers := certificate.Signatures.Signers & in.peers
	var recipients protocol.DepotSet
	for recipients.Len() < in.committee.GetWeakQuorum() {
		in.timers.blockRequestCount++
		recipients = recipients.Add(in.committee.GetSuccessor(in.self, uint64(in.timers.blockRequestCount))) & signers
	}
	in.sendMessage(recipients, &Message{BlockRequest: &BlockRequest{Height: in.height, Block: certificate.Vote.Block}})
	in.timers.blockRequest = now + in.config.RetryInterval
	in.timers.wakeup = min(in.timers.wakeup, in.timers.blockRequest)
}

// resendMessages repeats the justification of the view and the recorded votes that can
// still form a certificate. It never signs.
func (in *Instance) resendMessages() {
	if certificate := in.getDecisiveCertificate(); certificate != nil {
		in.sendMessage(in.peers, &Message{Certificate: certificate})
	}
	preparedView := getPreparedView(in.prepared)
	in.resendTimeouts(preparedView + 1)
	timeoutVote := in.signer.getVote(in.view, protocol.VoteTimeout)
	if own := in.signer.getVote(in.view, protocol.VoteProposal); own != nil && timeoutVote == nil {
		state := in.views[in.view]
		prepareVote := own.Vote
		prepareVote.Type = protocol.VotePrepare
		in.sendMessage(in.peers&^state.listVoters(prepareVote), &Message{Proposal: in.attachTimeouts(state.proposal)})
	}
	for _, signed := range []*SignedVote{
		in.signer.getVote(preparedView, protocol.VoteCommit), in.signer.getVote(in.view, protocol.VotePrepare), timeoutVote,
	} {
		if signed != nil {
			in.sendMessage(in.peers, &Message{Vote: signed})
		}
	}
}
