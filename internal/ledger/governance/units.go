package governance

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

const millisecondsPerDay = 24 * 60 * 60 * 1000

// FindUnit is UnitRegistry.FindUnit for the next round, except that waiting units count as active.
func (s *State) FindUnit(key protocol.PublicKey) (protocol.Unit, error) {
	unit, err := s.Next.Units.FindUnit(key)
	if protocol.GetErrorCode(err) != protocol.CodeUnknownUnit {
		return unit, err
	}
	if waiting, isWaiting := s.Record.FindWaitingUnit(key); isWaiting {
		return waiting.Unit, nil
	}
	return unit, err
}

// enrollUnits accepts active units from version 2, as revokeUnits accepts revoked ones. Otherwise one
// swap by a delegate would invalidate a batch that five operators have signed.
func (s *State) enrollUnits(context Context, units []protocol.Unit) error {
	for _, unit := range units {
		if err := unit.Validate(); err != nil {
			return err
		}
		if _, err := s.Next.Units.FindUnit(unit.Key); err == nil && context.Version == protocol.Version1 {
			return protocol.Errorf(protocol.CodeInvalidValue, "unit %s is already enrolled", unit.Key)
		}
	}
	batch, err := sortBatch(units)
	if err != nil {
		return err
	}
	s.Next.Units = &protocol.UnitRegistry{Active: insertUnits(s.Next.Units.Active, batch), Revoked: deleteUnits(s.Next.Units.Revoked, batch)}
	s.deleteWaitingUnits(batch)
	return s.checkUnitLimits(context.Version)
}

func (s *State) revokeUnits(context Context, keys []protocol.PublicKey) error {
	units := make([]protocol.Unit, len(keys))
	for index, key := range keys {
		var err error
		units[index], err = s.FindUnit(key)
		if err != nil && (context.Version == protocol.Version1 || protocol.GetErrorCode(err) != protocol.CodeRevokedUnit) {
			return err
		}
	}
	batch, err := sortBatch(units)
	if err != nil {
		return err
	}
	s.Next.Units = &protocol.UnitRegistry{Active: deleteUnits(s.Next.Units.Active, batch), Revoked: insertUnits(s.Next.Units.Revoked, batch)}
	s.deleteWaitingUnits(batch)
	return nil
}

// swapUnit requires an unused key, so that a delegate cannot undo a revocation.
func (s *State) swapUnit(context Context, delegate *protocol.Delegate, action *protocol.SwapUnit) error {
	if day := uint64(context.Time / millisecondsPerDay); day != delegate.Day {
		delegate.Day, delegate.SwapCount = day, 0
	}
	delegate.SwapCount++
	if delegate.SwapCount > delegate.SwapsPerDay {
		return protocol.Errorf(protocol.CodeRateLimited, "delegate %s has used its %d swaps of this UTC day", delegate.Key, delegate.SwapsPerDay)
	}
	oldUnit, err := s.FindUnit(action.OldKey)
	if err != nil {
		return err
	}
	if _, err := s.FindUnit(action.NewKey); protocol.GetErrorCode(err) != protocol.CodeUnknownUnit {
		return protocol.Errorf(protocol.CodeInvalidValue, "new key %s is already enrolled or revoked", action.NewKey)
	}
	if err := s.revokeUnits(context, []protocol.PublicKey{action.OldKey}); err != nil {
		return err
	}
	newUnit := protocol.Unit{Key: action.NewKey, Name: oldUnit.Name}
	if context.Version < protocol.Version3 {
		return s.enrollUnits(context, []protocol.Unit{newUnit})
	}
	if len(s.Record.WaitingUnits) >= protocol.MaxUnitsPerProposal {
		return protocol.Errorf(protocol.CodeRateLimited, "%d swapped units are already waiting to become active", len(s.Record.WaitingUnits))
	}
	roundCount := s.GetCommittee().GetSwapWaitingRounds() + context.ExtraSwapRounds
	waiting := protocol.WaitingUnit{Unit: newUnit, RemainingRounds: uint8(roundCount)}
	s.Record.WaitingUnits = append(s.Record.WaitingUnits, waiting)
	return s.checkUnitLimits(context.Version)
}

func (s *State) checkUnitLimits(version uint64) error {
	units, size := s.Next.Units, 0
	for _, list := range [][]protocol.Unit{units.Active, units.Revoked} {
		for index := range list {
			size += list[index].GetSize()
		}
	}
	for _, waiting := range s.Record.WaitingUnits {
		size += waiting.Unit.GetSize()
	}
	switch {
	case version < protocol.Version3 && len(units.Active)+len(units.Revoked) > protocol.MaxUnitCount:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network would have more than %d active and revoked units; protocol version 3 permits more", protocol.MaxUnitCount)
	case len(units.Active)+len(s.Record.WaitingUnits) > protocol.MaxUnitCount:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network would have more than %d active units", protocol.MaxUnitCount)
	case size > protocol.MaxRegistrySize:
		return protocol.Errorf(protocol.CodeInvalidValue, "the active and revoked units would take %d bytes, limit is %d", size, protocol.MaxRegistrySize)
	default:
		return nil
	}
}

// activateWaitingUnits modifies s, a private copy for the round that opens.
func (s *State) activateWaitingUnits() {
	var batch []protocol.Unit
	s.Record = cloneRecord(s.Record)
	for index := range s.Record.WaitingUnits {
		if waiting := &s.Record.WaitingUnits[index]; waiting.RemainingRounds > 0 {
			waiting.RemainingRounds--
		} else {
			batch = append(batch, waiting.Unit)
		}
	}
	if len(batch) > 0 {
		slices.SortFunc(batch, protocol.CompareUnits)
		s.deleteWaitingUnits(batch)
		s.Next.Units = &protocol.UnitRegistry{Active: insertUnits(s.Next.Units.Active, batch), Revoked: s.Next.Units.Revoked}
		s.Current.Units = s.Next.Units
	}
}

// deleteWaitingUnits deletes the keys of the sorted batch from the waiting units.
func (s *State) deleteWaitingUnits(batch []protocol.Unit) {
	s.Record.WaitingUnits = slices.DeleteFunc(s.Record.WaitingUnits, func(waiting protocol.WaitingUnit) bool {
		_, isInBatch := slices.BinarySearchFunc(batch, waiting.Unit, protocol.CompareUnits)
		return isInBatch
	})
}

// sortBatch checks the units of a proposal, and returns a copy in key order.
func sortBatch(units []protocol.Unit) ([]protocol.Unit, error) {
	if len(units) == 0 || len(units) > protocol.MaxUnitsPerProposal {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "batch has %d units, expected 1 to %d", len(units), protocol.MaxUnitsPerProposal)
	}
	batch := slices.SortedFunc(slices.Values(units), protocol.CompareUnits)
	for index := 1; index < len(batch); index++ {
		if batch[index].Key == batch[index-1].Key {
			return nil, protocol.Errorf(protocol.CodeInvalidValue, "unit %s occurs twice in the batch", batch[index].Key)
		}
	}
	return batch, nil
}

// insertUnits returns a copy of units in which batch replaces any units with its keys. Both are sorted.
func insertUnits(units, batch []protocol.Unit) []protocol.Unit {
	result := make([]protocol.Unit, 0, len(units)+len(batch))
	for _, unit := range batch {
		var before []protocol.Unit
		before, units = cutUnits(units, unit)
		result = append(append(result, before...), unit)
	}
	return append(result, units...)
}

// deleteUnits returns a copy of units without the keys of batch. Both are sorted.
func deleteUnits(units, batch []protocol.Unit) []protocol.Unit {
	result := make([]protocol.Unit, 0, len(units))
	for _, unit := range batch {
		var before []protocol.Unit
		before, units = cutUnits(units, unit)
		result = append(result, before...)
	}
	return append(result, units...)
}

// cutUnits returns the parts of the sorted units whose keys are less and greater than that of separator.
func cutUnits(units []protocol.Unit, separator protocol.Unit) (before, after []protocol.Unit) {
	index, isFound := slices.BinarySearchFunc(units, separator, protocol.CompareUnits)
	if isFound {
		return units[:index], units[index+1:]
	}
	return units[:index], units[index:]
}
