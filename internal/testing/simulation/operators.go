package simulation

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxRotationCount leaves two honest genesis keys, so that no node needs bootstrap peers.
	maxRotationCount = 3
)

// actionBuilder returns an action for the latest snapshot.
type actionBuilder func(*chain.Snapshot) protocol.Action

// operators commit one proposal after another.
type operators struct {
	queue []actionBuilder
	// pending is the entry that is being submitted, or nil.
	pending       *protocol.Entry
	rotationCount int
	// addedKeys holds the operator keys of the depots that proposals add.
	addedKeys []*protocol.PrivateKey
}

// proposeAction submits the action, after the earlier ones, until it is committed or invalid.
func (w *world) proposeAction(buildAction actionBuilder) {
	state := &w.operators
	if state.queue = append(state.queue, buildAction); state.pending != nil || len(state.queue) > 1 {
		return
	}
	var checkedSnapshot *chain.Snapshot
	w.repeatEvent(viewTimeout/2, func() bool {
		snapshot := w.checker.getSnapshot()
		if state.pending == nil {
			state.pending, state.queue, checkedSnapshot = w.signProposal(state.queue[0](snapshot)), state.queue[1:], nil
		}
		if snapshot != checkedSnapshot && w.checker.chain.CheckEntry(state.pending, snapshot.Header.Time+1) != nil {
			state.pending = nil
			return len(state.queue) > 0
		}
		checkedSnapshot = snapshot
		drawElement(w, w.nodes...).submitEntry(*state.pending)
		return true
	})
}

func (w *world) signProposal(action protocol.Action) *protocol.Entry {
	snapshot := w.checker.getSnapshot()
	signed := &protocol.SignedProposal{Proposal: protocol.Proposal{
		Version: snapshot.State.Version, Sequence: snapshot.Governance.Sequence + 1, ExpiryRound: math.MaxUint32, Action: action,
	}}
	signed.Proposal.SetBase(snapshot.GetNextSettings().Config)
	operatorKeys := snapshot.Roster.GetOperatorKeys()
	for _, key := range slices.Concat(w.fixture.OperatorKeys, w.operators.addedKeys) {
		_, isMember := operatorKeys.FindDepot(key.GetPublicKey())
		if isMember && len(signed.Signatures) < snapshot.GetCommittee().GetQuorum() {
			signed.AddSignature(snapshot.NetworkID, key)
		}
	}
	return &protocol.Entry{Proposal: signed}
}

func abandonRound(snapshot *chain.Snapshot) protocol.Action {
	return protocol.Action{AbandonRound: &protocol.AbandonRound{Round: snapshot.State.Round.Number}}
}

// drawAction returns a random action that changes no key.
func (w *world) drawAction(snapshot *chain.Snapshot) protocol.Action {
	if snapshot.State.Version < protocol.LatestVersion && snapshot.Governance.Upgrade.Version == 0 && w.drawChance(0.7) {
		return protocol.Action{Upgrade: &protocol.Upgrade{Version: snapshot.State.Version + 1}}
	}
	parameters := snapshot.GetNextSettings().Config.Parameters
	parameters.ViewTimeout = protocol.NewMilliseconds(viewTimeout + w.drawDuration(viewTimeout/2))
	parameters.MinBlockInterval = protocol.NewMilliseconds(w.drawDuration(viewTimeout / 4))
	return drawElement(w,
		abandonRound(snapshot), abandonRound(snapshot),
		protocol.Action{ChangeParameters: &parameters},
		protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 100, ModelRounds: 100}},
		protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{drawElement(w, snapshot.Units.Active...).Key}}},
		protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: snapshot.State.TimeOffset + protocol.NewMilliseconds(w.drawDuration(roundPeriod))}},
	)
}

// rotateValidatorKey adds a stopped node with a new key for depotIndex, and proposes it. keyIndex
// selects the key.
func (w *world) rotateValidatorKey(depotIndex, keyIndex int) *node {
	key := testchain.DeriveKey("rotated validator", keyIndex)
	w.proposeAction(func(snapshot *chain.Snapshot) protocol.Action {
		depot := snapshot.Roster[depotIndex]
		depot.ValidatorKey, depot.VRFKey = key.GetPublicKey(), key.GetVRFKey()
		return protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}}
	})
	return w.addNode(depotIndex, key)
}

// rotateRandomKey gives any depot a new key. Its validator may lack a signing record.
func (w *world) rotateRandomKey() {
	if w.operators.rotationCount == maxRotationCount {
		return
	}
	w.operators.rotationCount++
	successor := w.rotateValidatorKey(w.random.IntN(w.fixture.CountDepots()), w.operators.rotationCount)
	if w.listByzantineDepots().Contains(successor.depotIndex) {
		successor.role = roleTwin
		w.addTwin(successor)
	} else if w.drawChance(0.2) {
		w.loseDisk(successor, newEmptyDisk(w.fixture.Network))
	}
	w.scheduleEvent(w.drawDuration(2*viewTimeout), successor.startProcess)
	if w.drawChance(0.7) {
		w.proposeAction(abandonRound)
	}
}

// isRetired reports whether the key of n is replaced, and no honest node can vote with it again.
func (w *world) isRetired(n *node) bool {
	key := n.key.GetPublicKey()
	for height, result := range w.checker.results[1:] {
		if w.checker.results[height].Snapshot.Validators.Keys[n.depotIndex] == key && result.Snapshot.Validators.Keys[n.depotIndex] != key {
			return !slices.ContainsFunc(w.nodes, func(other *node) bool {
				return !other.role.isByzantine() && other.getLastCompleteRecord().AbstainThrough < result.Snapshot.Header.Height
			})
		}
	}
	return false
}

// decommissionRetiredNodes stops honest retired validators permanently, or leaks their keys.
func (w *world) decommissionRetiredNodes() {
	for _, n := range w.nodes {
		if n.role != roleHonest || !w.isRetired(n) {
			continue
		}
		n.crashProcess()
		if n.role = roleDecommissioned; len(w.listNodes(roleLeaked)) < w.getMaxLeakedKeyCount() && w.drawChance(0.7) {
			n.role, n.attacker, n.isSeparated = roleLeaked, &attacker{node: n, attacks: attackNeverCommit}, true
			w.rewindNode(n, w.random.Uint64N(w.getHeight()))
		}
	}
}

// getLastCompleteRecord returns the signing record with which n may vote without a recovery.
func (n *node) getLastCompleteRecord() engine.SigningRecord {
	if !n.disk.signingRecord.IsComplete && n.lostDisk != nil {
		return n.lostDisk.signingRecord
	}
	return n.disk.signingRecord
}

// getMaxLeakedKeyCount keeps the leaked and the Byzantine keys of one validator set below a quorum.
func (w *world) getMaxLeakedKeyCount() int {
	return w.fixture.GetQuorum() - 1 - w.fixture.GetMaxFaultyCount()
}
