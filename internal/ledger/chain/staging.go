package chain

import (
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// GetDelayed returns the change that State.Delay announces.
func (s *Snapshot) GetDelayed() governance.Delayed { return s.governed.GetDelayed() }

// CheckStaging returns a typed error unless proposal lacks only further signatures and attestations.
func (s *Snapshot) CheckStaging(proposal *protocol.SignedProposal) error {
	return s.governed.CheckStaging(s.newContext(&proposal.Proposal, s.Header.Time), proposal)
}

// CheckStagingSignatures is the part of CheckStaging that also holds after proposal has committed.
func (s *Snapshot) CheckStagingSignatures(proposal *protocol.SignedProposal) error {
	return s.governed.CheckSignatures(s.newContext(&proposal.Proposal, s.Header.Time), proposal,
		s.GetCommittee().GetWeakQuorum())
}

// ComputeLastValidRound returns an upper bound for the round in which proposal can commit. proposal has
// the operators' next sequence number, so no other change of the period and no abandonment can precede it.
func (s *Snapshot) ComputeLastValidRound(proposal *protocol.Proposal) uint64 {
	if proposal.ExpiryTime == 0 {
		return proposal.ExpiryRound
	}
	s = s.GetRoot()
	// One more round contains ExpiryTime, and min_round_duration can skip its number.
	const extraRoundCount = 2
	remainingTime := protocol.Milliseconds(max(proposal.ExpiryTime, s.State.Round.Deadline) - s.State.Round.Deadline)
	return min(proposal.ExpiryRound, s.State.Round.Number+uint64(remainingTime/s.governed.Next.Config.Parameters.RoundPeriod)+extraRoundCount)
}
