package governance

import (
	"cmp"
	"math/bits"

	"github.com/ciderlane/fedledger/protocol"
)

// GetPeerRoster returns the roster of the current round, and in it the depot that waits to join.
func (s *State) GetPeerRoster() *protocol.Roster {
	return s.Record.DepotChange.IncludeJoiningDepot(s.Current.Roster)
}

// addDepot assigns the lowest vacant slot. The name and keys of a leaving depot cancel its removal instead.
func (s *State) addDepot(depot *protocol.Depot) error {
	if pending := s.Record.DepotChange; pending != nil && pending.JoiningDepot == nil {
		leaving := s.Next.Roster[pending.DepotIndex]
		if leaving.Endpoints = depot.Endpoints; protocol.HashValue(&leaving) == protocol.HashValue(depot) {
			s.Record.DepotChange = nil
			return nil
		}
	}
	depotIndex := bits.TrailingZeros16(^uint16(s.GetCommittee()))
	if depotIndex == protocol.MaxDepotCount {
		return cmp.Or(s.checkPendingDepotChange(), protocol.Errorf(protocol.CodeInvalidValue,
			"the network already has %d depots, which is the limit", protocol.MaxDepotCount))
	}
	return cmp.Or(depot.Validate(), s.requestDepotChange(depotIndex, depot))
}

func (s *State) removeDepot(action *protocol.RemoveDepot) error {
	if pending := s.Record.DepotChange; pending != nil && pending.JoiningDepot != nil &&
		pending.JoiningDepot.Name == action.Name {
		s.Record.DepotChange = nil
		return nil
	}
	depotIndex, isFound := s.Next.Roster.FindName(action.Name)
	if !isFound {
		return protocol.Errorf(protocol.CodeInvalidValue, "no depot has the name %.64q", action.Name)
	} else if err := s.requestDepotChange(depotIndex, nil); err != nil {
		return err
	}
	current, next := s.GetCommittee(), s.Record.DepotChange.ApplyToRoster(s.Next.Roster).GetCommittee()
	if next.GetMaxFaultyCount() < current.GetMaxFaultyCount() && !action.MayLowerFaultTolerance {
		return protocol.Errorf(protocol.CodeInvalidValue,
			"removing depot %s lowers the number of tolerated faulty depots from %d to %d; "+
				"create the proposal with --lower-fault-tolerance",
			action.Name, current.GetMaxFaultyCount(), next.GetMaxFaultyCount())
	}
	return nil
}

func (s *State) requestDepotChange(depotIndex int, joiningDepot *protocol.Depot) error {
	if err := s.checkPendingDepotChange(); err != nil {
		return err
	}
	s.Record.DepotChange = &protocol.DepotChange{
		DepotIndex: uint8(depotIndex), JoiningDepot: joiningDepot, Sequence: s.Record.Sequence,
	}
	// Both are checked, because a replacement frees its name and keys only when the next round opens.
	return cmp.Or(s.GetPeerRoster().Validate(), s.Record.DepotChange.ApplyToRoster(s.Next.Roster).Validate())
}

func (s *State) checkPendingDepotChange() error {
	if pending := s.Record.DepotChange; pending != nil {
		return protocol.Errorf(protocol.CodeProposalOutOfOrder,
			"the change of depot %s by proposal %d has not taken effect, and only one can be pending",
			s.GetPeerRoster()[pending.DepotIndex].Name, pending.Sequence)
	}
	return nil
}

// setDepotChangeSupporters modifies s, whose Record is private.
func (s *State) setDepotChangeSupporters(supporters protocol.DepotSet) {
	s.Record.DepotChange = new(*s.Record.DepotChange)
	s.Record.DepotChange.Supporters = supporters
}

// advanceDepotChange returns the state from which the round after roundNumber opens. Its Next has the pending
// DepotChange if that takes effect. An overdue task postpones the change, because its manifest needs the old committee.
// Support lasts for one round, since a validator may have failed by the next opening.
func (s *State) advanceDepotChange(roundNumber uint64, hasOverdueTask bool) *State {
	advanced := s.SelectTask(0)
	advanced.Record = cloneRecord(s.Record)
	advanced.setDepotChangeSupporters(s.Record.DepotChange.Supporters &^ s.listRekeyedValidators())
	change := advanced.Record.DepotChange
	if hasOverdueTask || !change.HasSupport(s.Next.Roster) {
		advanced.setDepotChangeSupporters(0)
		return advanced
	}
	roster, config := change.ApplyToRoster(s.Next.Roster), *advanced.Next.Config
	config.Parameters.WriteQuorum = uint8(roster.GetCommittee().GetWriteQuorum())
	advanced.Next.Roster, advanced.Next.Config = roster, &config
	advanced.storeTask()
	record := advanced.Record
	record.DepotChange, record.DepotChangeRound, record.NextConfig = nil, roundNumber, protocol.HashValue(&config)
	return advanced
}

// listRekeyedValidators returns the slots whose validator key differs in the next round.
func (s *State) listRekeyedValidators() (rekeyed protocol.DepotSet) {
	for depotIndex := range s.Next.Roster {
		if s.Next.Roster[depotIndex].ValidatorKey != s.Current.Roster[depotIndex].ValidatorKey {
			rekeyed = rekeyed.Add(depotIndex)
		}
	}
	return rekeyed
}

// checkLoadedDepotChange checks the pending change of a restored state, which may be forged.
func (s *State) checkLoadedDepotChange() error {
	change := s.Record.DepotChange
	if change == nil {
		return nil
	} else if change.DepotIndex >= protocol.MaxDepotCount ||
		s.GetCommittee().Contains(int(change.DepotIndex)) != (change.JoiningDepot == nil) {
		return protocol.Errorf(protocol.CodeInvalidBlock, "pending depot change has the invalid depot_index %d",
			change.DepotIndex)
	}
	return change.ApplyToRoster(s.Current.Roster).Validate()
}
