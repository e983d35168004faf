package testchain

import (
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// selectFirst returns the members of committee with the lowest indexes. getCount gives their number.
func selectFirst(committee protocol.Committee, getCount func(protocol.Committee) int) (depots protocol.DepotSet) {
	for depotIndex := range committee.All() {
		if depots.Len() < getCount(committee) {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}

func selectQuorum(snapshot *chain.Snapshot) protocol.DepotSet {
	return selectFirst(snapshot.GetCommittee(), protocol.Committee.GetQuorum)
}

// DeriveDepot returns the depot with the keys derived from name, with which the ledger can then sign.
func (l *Ledger) DeriveDepot(name string) protocol.Depot {
	operatorKey, validatorKey, storeKey := DeriveKey(name, 0), DeriveKey(name, 1), DeriveKey(name, 2)
	l.AddKeys(operatorKey, validatorKey, storeKey)
	return NewDepot(name, operatorKey, validatorKey, storeKey)
}

// SignDepotAddition returns the proposal that adds the result of DeriveDepot.
func (l *Ledger) SignDepotAddition(name string) protocol.Entry {
	return l.SignProposal(protocol.Action{AddDepot: new(l.DeriveDepot(name))})
}

// SignDepotRemoval returns the proposal that removes the depot with name, also if that lowers f.
func (l *Ledger) SignDepotRemoval(name string) protocol.Entry {
	return l.SignProposal(protocol.Action{RemoveDepot: &protocol.RemoveDepot{Name: name, MayLowerFaultTolerance: true}})
}

// SignDepotChangeSupport returns the support of the validator with depotIndex for the pending change.
func (l *Ledger) SignDepotChangeSupport(depotIndex int) protocol.Entry {
	return l.SignProposal(protocol.Action{SupportDepotChange: &protocol.SupportUpgrade{DepotIndex: uint8(depotIndex)}})
}

// AppendDepotChange commits proposal, which adds or removes a depot, and then the support of all validators. The
// change takes effect when the next round opens without an overdue task.
func (l *Ledger) AppendDepotChange(proposal protocol.Entry) {
	var supports []protocol.Entry
	for depotIndex := range l.AppendNext(proposal).Snapshot.GetPeerRoster().All() {
		supports = append(supports, l.SignDepotChangeSupport(depotIndex))
	}
	l.AppendNext(supports...)
}
