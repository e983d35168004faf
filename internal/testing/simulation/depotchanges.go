package simulation

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// runSeedWithDepotChanges is RunSeed for a network of 4 to 10 depots whose operators add and remove depots.
func runSeedWithDepotChanges(seed uint64, _ int) (Report, error) {
	w := newWorld(seed, getFixturesByDepotCount[protocol.MinDepotCount+seed%7]()[0])
	w.hasDepotChanges = true
	return runWorld(seed, w)
}

// isMember reports whether the key of n is in roster.
func (n *node) isMember(roster *protocol.Roster) bool {
	return roster[n.depotIndex].ValidatorKey == n.key.GetPublicKey()
}

// listByzantineMembers returns the slots that Byzantine depots have after snapshot. Only a change of depots can give
// the slot of a Byzantine depot to an honest one.
func (w *world) listByzantineMembers(snapshot *chain.Snapshot) protocol.DepotSet {
	if !w.hasDepotChanges {
		return w.listByzantineDepots()
	}
	return w.listMembers(snapshot.Roster, role.isByzantine)
}

func (w *world) listMembers(roster *protocol.Roster, isSelected func(role) bool) (depots protocol.DepotSet) {
	for _, n := range w.nodes {
		if isSelected(n.role) && n.isMember(roster) {
			depots = depots.Add(n.depotIndex)
		}
	}
	return depots
}

// getMaxFaultyCount returns the lowest f of the current committee and of the one that a known proposal may lead to.
func (w *world) getMaxFaultyCount() int {
	snapshot := w.checker.getSnapshot()
	depotCount := snapshot.GetCommittee().Len()
	if w.hasDepotChanges {
		depotCount = max(depotCount-1, protocol.MinDepotCount)
	}
	return (depotCount - 1) / 3
}

// advanceDepotChanges ends the round if that activates a change, sometimes cancels an addition, or else proposes the
// next change. Every committee has at most its own f faulty depots, and a joining one is among them whenever possible.
func (w *world) advanceDepotChanges() {
	snapshot := w.checker.getSnapshot()
	if change := snapshot.Governance.DepotChange; w.operators.pending != nil || len(w.operators.queue) > 0 {
		return
	} else if change != nil {
		if change.HasSupport(snapshot.Roster) {
			w.proposeAction(abandonRound)
		} else if change.JoiningDepot != nil && w.drawChance(0.1) {
			cancellation := protocol.Action{RemoveDepot: &protocol.RemoveDepot{Name: change.JoiningDepot.Name}}
			w.proposeAction(func(latest *chain.Snapshot) protocol.Action {
				if latest.Governance.DepotChange == nil {
					return abandonRound(latest)
				}
				return cancellation
			})
		}
		return
	}
	committee, faulty := snapshot.GetCommittee(), w.listMembers(snapshot.Roster, role.isFault)
	leaving := drawElement(w, slices.Collect(committee.All())...)
	if w.drawChance(0.5) && committee.Len() > protocol.MinDepotCount &&
		faulty.Remove(leaving).Len() <= (committee.Len()-2)/3 {
		removal := &protocol.RemoveDepot{Name: snapshot.Roster[leaving].Name, MayLowerFaultTolerance: true}
		w.proposeAction(func(*chain.Snapshot) protocol.Action { return protocol.Action{RemoveDepot: removal} })
	} else if committee.Len() < protocol.MaxDepotCount {
		w.addDepot(snapshot, faulty.Len() < committee.Len()/3)
	}
}

// addDepot proposes a depot. Its validator may never start, or may lack a signing record that no repair brings back.
// Neither uses a fault, so the change must wait.
func (w *world) addDepot(snapshot *chain.Snapshot, isByzantine bool) {
	name := fmt.Sprint("added-", len(w.nodes))
	operatorKey, key := testchain.DeriveKey(name, 0), testchain.DeriveKey(name, 1)
	depot := testchain.NewDepot(name, operatorKey, key, testchain.DeriveKey(name, 2))
	w.operators.addedKeys = append(w.operators.addedKeys, operatorKey)
	w.proposeAction(func(*chain.Snapshot) protocol.Action { return protocol.Action{AddDepot: &depot} })
	joining := w.addNode(slices.IndexFunc(snapshot.Roster[:], func(d protocol.Depot) bool { return d.Name == "" }), key)
	joining.clockOffset = w.finalClockOffset
	if isByzantine {
		joining.role = roleTwin
		w.addTwin(joining)
	} else if w.drawChance(0.15) {
		joining.role = roleDecommissioned
	} else if w.drawChance(0.4) {
		joining.disk = newEmptyDisk(w.fixture.Network)
	}
	w.scheduleEvent(w.drawDuration(2*viewTimeout), joining.startProcess)
}

// listBootstrapPeers returns the latest validators, as the operator of a node with an outdated roster configures them.
func (w *world) listBootstrapPeers() (peers []engine.Peer) {
	for _, key := range w.checker.getSnapshot().Validators.Keys.ListKeys() {
		peers = append(peers, engine.Peer{Key: key})
	}
	return peers
}
