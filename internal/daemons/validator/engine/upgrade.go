package engine

import (
	"math"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// supportUpgrade submits this validator's support for a pending upgrade that the release can run.
func (e *Engine) supportUpgrade(now consensus.Instant) {
	upgrade := e.snapshot.Governance.Upgrade
	if upgrade.Version == 0 || upgrade.Version > protocol.LatestVersion || e.depotIndex < 0 ||
		upgrade.Supporters.Contains(e.depotIndex) || e.pool.proposalCounts[e.depotIndex] > 0 {
		return
	}
	signed := &protocol.SignedProposal{Proposal: protocol.Proposal{
		Version: e.snapshot.State.Version, Sequence: upgrade.Sequence, ExpiryRound: math.MaxUint64,
		Action: protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: uint8(e.depotIndex)}},
	}}
	signed.AddSignature(e.snapshot.NetworkID, e.config.Key)
	e.Submit(now, e.depotIndex, []protocol.Entry{{Proposal: signed}})
}
