package chain

import (
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/protocol"
)

// CheckStaging returns a typed error unless proposal lacks only further signatures and attestations.
func (s *Snapshot) CheckStaging(proposal *protocol.SignedProposal) error {
	return s.governed.CheckStaging(governance.NewContext(s.NetworkID, &s.State, s.Header.Time), proposal)
}
