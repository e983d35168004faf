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
	action := protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: uint8(e.depotIndex)}}
	e.Submit(now, e.depotIndex, e.signSupport(upgrade.Sequence, math.MaxUint64, action))
}

// supportDepotChange repeats this validator's support for a pending change of the committee, while it could vote and
// a store of its depot follows it. A joining validator proposes no block, so all peers get the entry. Entries wait for
// no write, hence hasDurableRecord: a power loss must not restart the recovery of a validator that the quorum needs.
func (e *Engine) supportDepotChange(now consensus.Instant) {
	change, round := e.snapshot.Governance.DepotChange, e.snapshot.State.Round.Number
	if change == nil || e.peerIndex < 0 || change.Supporters.Contains(e.peerIndex) || !e.restart.hasDurableRecord ||
		e.getRestartMode() != ModeVoting || !e.config.HasOwnStore() ||
		round == e.supportRound && !e.hasElapsed(e.supportTime) { // A round may be shorter than the retry interval.
		return
	}
	e.supportRound, e.supportTime = round, e.now.Monotonic+e.getRetryInterval()
	action := protocol.Action{SupportDepotChange: &protocol.SupportUpgrade{DepotIndex: uint8(e.peerIndex)}}
	entries := e.signSupport(change.Sequence, round, action) // No later round can replay it.
	e.Submit(now, e.peerIndex, entries)
	e.broadcastMessage(&Message{Entries: entries})
}

func (e *Engine) signSupport(sequence, expiryRound uint64, action protocol.Action) []protocol.Entry {
	signed := &protocol.SignedProposal{Proposal: protocol.Proposal{
		Version: e.snapshot.State.Version, Sequence: sequence, ExpiryRound: expiryRound, Action: action,
	}}
	signed.AddSignature(e.snapshot.NetworkID, e.config.Key)
	return []protocol.Entry{{Proposal: signed}}
}
