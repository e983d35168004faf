package consensus

import "github.com/ciderlane/fedledger/protocol"

// ballot holds the votes of one validator in one view, indexed by vote type.
type ballot [protocol.VoteTimeout + 1]*SignedVote

// findConflict returns the vote in b that an honest validator never signs together with
// vote: another block for the same type, or a timeout vote and a commit vote.
func (b *ballot) findConflict(vote *protocol.Vote) *SignedVote {
	if previous := b[vote.Type]; previous != nil && previous.Vote != *vote {
		return previous
	}
	switch vote.Type {
	case protocol.VoteCommit:
		return b[protocol.VoteTimeout]
	case protocol.VoteTimeout:
		return b[protocol.VoteCommit]
	default:
		return nil
	}
}

// signer is the only component that signs proposals and votes. It covers one height.
type signer struct {
	verifier Verifier
	key      *protocol.PrivateKey
	ballots  map[uint64]ballot
}

// signVote returns nil if vote is already signed or conflicts with a signed vote. The
// caller records the result before it sends it.
func (s *signer) signVote(vote protocol.Vote) *SignedVote {
	viewBallot := s.ballots[vote.View]
	if viewBallot[vote.Type] != nil || viewBallot.findConflict(&vote) != nil {
		return nil
	}
	signed := &SignedVote{Vote: vote, Signature: s.verifier.Scheme.Sign(s.key, vote.BuildMessage(s.verifier.NetworkID))}
	s.addVote(signed)
	return signed
}

// restoreVote adds a recorded vote. It returns false for the vote of another key, which
// is that of a leader or of this depot before a key rotation.
func (s *signer) restoreVote(signed *SignedVote) bool {
	if !s.verifier.IsVoteValid(s.key.GetPublicKey(), signed) {
		return false
	}
	s.addVote(signed)
	return true
}

func (s *signer) addVote(signed *SignedVote) {
	viewBallot := s.ballots[signed.Vote.View]
	viewBallot[signed.Vote.Type] = signed
	s.ballots[signed.Vote.View] = viewBallot
}

// getVote returns the signed vote of voteType in view, or nil.
func (s *signer) getVote(view uint64, voteType protocol.VoteType) *SignedVote {
	return s.ballots[view][voteType]
}
