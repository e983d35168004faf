package consensus

import "github.com/ciderlane/fedledger/protocol"

// Receive verifies and stores a valid Message union from the authenticated validator
// with index sender. It ignores invalid content and repetitions, and signs nothing.
func (in *Instance) Receive(sender int, message *Message) {
	in.notePeerView(sender, message)
	switch {
	case message.Proposal != nil:
		in.receiveProposal(sender, message.Proposal)
	case message.Vote != nil:
		if message.Vote.Vote.Type != protocol.VoteProposal && in.isInWindow(message.Vote.Vote.View) &&
			in.isNewValidVote(sender, message.Vote) {
			in.addVote(sender, message.Vote)
		}
	case message.Certificate != nil:
		if vote := &message.Certificate.Vote; vote.Type != protocol.VoteTimeout || in.isInWindow(vote.View) {
			in.receiveCertificate(message.Certificate)
		}
	case message.BlockRequest != nil:
		if block := in.blocks[message.BlockRequest.Block]; block != nil && !in.timers.servedPeers.Contains(sender) {
			in.timers.servedPeers = in.timers.servedPeers.Add(sender)
			in.sendMessage(protocol.DepotSet(0).Add(sender), &Message{Block: block})
		}
	case message.Block != nil:
		if certificate := in.getDecisiveCertificate(); certificate != nil &&
			certificate.Vote.Block == message.Block.Header.ComputeHash() {
			// A block whose entries do not match is dropped, and another signer is asked.
			_ = in.addBlock(message.Block, true)
		}
	}
}

// notePeerView needs no verification, because it only selects the certificates that sender is sent.
func (in *Instance) notePeerView(sender int, message *Message) {
	if signed := message.GetSignedVote(); signed != nil && signed.Vote.Type != protocol.VoteCommit {
		in.peerViews[sender] = signed.Vote.View
	} else if message.Certificate != nil {
		in.peerViews[sender] = message.Certificate.Vote.View + 1
	}
}

func (in *Instance) isInWindow(view uint64) bool { return view <= in.view+MaxFutureViews }

func (in *Instance) isWellFormed(vote *protocol.Vote) bool {
	return vote.Height == in.height && vote.View > 0 &&
		vote.Type >= protocol.VoteProposal && vote.Type <= protocol.VoteTimeout &&
		(vote.Type == protocol.VoteTimeout) == (vote.Block == protocol.Hash{})
}

// isNewValidVote verifies a signature only if the vote is unknown or is the first proof
// that sender equivocated in its view.
func (in *Instance) isNewValidVote(sender int, signed *SignedVote) bool {
	vote := &signed.Vote
	if !in.isWellFormed(vote) {
		return false
	}
	if state := in.views[vote.View]; state != nil {
		previous := state.ballots[sender][vote.Type]
		if previous != nil && (previous.Vote == *vote || state.equivocators.Contains(sender)) {
			return false
		}
	}
	return in.config.Verifier.IsVoteValid(in.config.Validators[sender], signed)
}

// storeVote keeps the first verified vote of each type, and reports a conflict.
func (in *Instance) storeVote(sender int, signed *SignedVote) {
	state := in.getViewState(signed.Vote.View)
	senderBallot := &state.ballots[sender]
	if conflict := senderBallot.findConflict(&signed.Vote); conflict != nil && !state.equivocators.Contains(sender) {
		state.equivocators = state.equivocators.Add(sender)
		in.output.Equivocations = append(in.output.Equivocations, Equivocation{sender, *conflict, *signed})
	}
	if senderBallot[signed.Vote.Type] == nil {
		senderBallot[signed.Vote.Type] = signed
	}
}

// addVote stores a verified vote, and the certificate that it completes.
func (in *Instance) addVote(sender int, signed *SignedVote) {
	in.storeVote(sender, signed)
	vote := signed.Vote
	state := in.views[vote.View]
	voters := state.listVoters(vote)
	if state.certificates[vote.Type] != nil || voters.Len() < in.committee.GetQuorum() {
		return
	}
	certificate := &protocol.VoteCertificate{Vote: vote, Signatures: protocol.MultiSignature{Signers: voters}}
	for voter := range voters.All() {
		certificate.Signatures.Signatures = append(certificate.Signatures.Signatures, state.ballots[voter][vote.Type].Signature)
	}
	in.addCertificate(certificate)
}

func (s *viewState) listVoters(vote protocol.Vote) (voters protocol.DepotSet) {
	for depotIndex := range s.ballots {
		if signed := s.ballots[depotIndex][vote.Type]; signed != nil && signed.Vote == vote {
			voters = voters.Add(depotIndex)
		}
	}
	return voters
}

// receiveCertificate reports whether the vote of certificate is certified. It does not
// verify a second certificate for a vote.
func (in *Instance) receiveCertificate(certificate *protocol.VoteCertificate) bool {
	vote := &certificate.Vote
	if !in.isWellFormed(vote) || vote.Type == protocol.VoteProposal {
		return false
	}
	if known := in.findCertificate(vote.View, vote.Type); known != nil {
		return known.Vote == *vote
	}
	if !in.config.Verifier.IsCertificateValid(in.config.Validators, certificate) {
		return false
	}
	in.addCertificate(certificate)
	return true
}

// addCertificate records a verified certificate, and enters the view that it admits.
func (in *Instance) addCertificate(certificate *protocol.VoteCertificate) {
	vote := &certificate.Vote
	state := in.getViewState(vote.View)
	if state.certificates[vote.Type] != nil {
		return
	}
	state.certificates[vote.Type] = certificate
	for signerIndex, signed := range ExtractVotes(certificate) {
		in.storeVote(signerIndex, &signed)
	}
	in.appendRecord(&Message{Certificate: certificate})
	switch {
	case vote.Type == protocol.VoteCommit && in.commit == nil:
		in.commit = certificate
		in.sendMessage(in.peers, &Message{Certificate: certificate})
	case vote.Type == protocol.VotePrepare && vote.View > getPreparedView(in.prepared):
		in.prepared = certificate
		if vote.View >= in.view {
			in.leaveView(certificate)
		}
	}
	for in.findCertificate(in.view, protocol.VoteTimeout) != nil {
		in.leaveView(in.findCertificate(in.view, protocol.VoteTimeout))
	}
}

func (in *Instance) leaveView(certificate *protocol.VoteCertificate) {
	in.view = certificate.Vote.View + 1
	in.sendMessage(in.peers, &Message{Certificate: certificate})
}

// receiveProposal keeps the first proposal of a view. Its block is validated later, and
// only if this validator votes in that view or needs the block.
func (in *Instance) receiveProposal(sender int, proposal *Proposal) {
	vote := &proposal.Signed.Vote
	if vote.Type != protocol.VoteProposal || sender != in.computeLeader(vote.View) {
		return
	}
	// A valid justification moves this instance to the view of the proposal or beyond.
	isValid := in.receiveJustification(proposal) && proposal.Block.Header.ComputeHash() == vote.Block
	if !in.isInWindow(vote.View) || !in.isNewValidVote(sender, &proposal.Signed) {
		return
	}
	state := in.getViewState(vote.View)
	isFirst := state.proposal == nil && state.ballots[sender][protocol.VoteProposal] == nil
	in.storeVote(sender, &proposal.Signed)
	if isFirst && isValid {
		state.proposal = removeTimeouts(proposal)
	} else if isFirst {
		state.isProposalInvalid = true
	}
}

// receiveJustification reports whether the attachments prove that no other block was
// committed in an earlier view, and whether a new block names its leader as proposer.
func (in *Instance) receiveJustification(proposal *Proposal) bool {
	vote := &proposal.Signed.Vote
	preparedView := getPreparedView(proposal.Prepared)
	if preparedView >= vote.View ||
		uint64(len(proposal.Timeouts)) != countAttachedTimeouts(in.committee, vote.View-preparedView-1) {
		return false
	}
	if prepared := proposal.Prepared; prepared == nil {
		if int(proposal.Block.Header.Proposer) != in.computeLeader(vote.View) {
			return false
		}
	} else if prepared.Vote.Type != protocol.VotePrepare || prepared.Vote.Block != vote.Block || !in.receiveCertificate(prepared) {
		return false
	}
	firstAttachedView := vote.View - uint64(len(proposal.Timeouts))
	if firstAttachedView > preparedView+1 && !in.hasTimeouts(preparedView+1, firstAttachedView) {
		return false
	}
	for index, timeout := range proposal.Timeouts {
		if timeout.Vote.Type != protocol.VoteTimeout || timeout.Vote.View != firstAttachedView+uint64(index) ||
			!in.receiveCertificate(&timeout) {
			return false
		}
	}
	return true
}
