package chain

import (
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// CheckStaging returns a typed error unless proposal lacks only further signatures and attestations.
func (s *Snapshot) CheckStaging(proposal *protocol.SignedProposal) error {
	return s.governed.CheckStaging(governance.NewContext(s.NetworkID, &s.State, s.Header.Time), proposal)
}

// CheckStagingSignatures is the part of CheckStaging that also holds after proposal has committed.
func (s *Snapshot) CheckStagingSignatures(proposal *protocol.SignedProposal) error {
	return s.governed.CheckSignatures(governance.NewContext(s.NetworkID, &s.State, s.Header.Time), proposal, protocol.WeakQuorum)
}
