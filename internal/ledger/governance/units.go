package governance

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

const millisecondsPerDay = 24 * 60 * 60 * 1000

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
	revoked, active, err := moveUnits(units, s.Next.Units.Revoked, s.Next.Units.Active)
	s.Next.Units = &protocol.UnitRegistry{Active: active, Revoked: revoked}
	return err
}

func (s *State) revokeUnits(context Context, keys []protocol.PublicKey) error {
	units := make([]protocol.Unit, len(keys))
	for index, key := range keys {
		var err error
		units[index], err = s.Next.Units.FindUnit(key)
		if err != nil && (context.Version == protocol.Version1 || protocol.GetErrorCode(err) != protocol.CodeRevokedUnit) {
			return err
		}
	}
	active, revoked, err := moveUnits(units, s.Next.Units.Active, s.Next.Units.Revoked)
	s.Next.Units = &protocol.UnitRegistry{Active: active, Revoked: revoked}
	return err
}

// swapUnit requires an unused key, so that a delegate cannot undo a revocation.
func (s *State) swapUnit(context Context, delegate *protocol.Delegate, action *protocol.SwapUnit) error {
	if day := uint64(context.Time / millisecondsPerDay); day != delegate.Day {
		delegate.Day, delegate.SwapCount = day, 0
	}
	if delegate.SwapCount++; delegate.SwapCount > delegate.SwapsPerDay {
		return protocol.Errorf(protocol.CodeRateLimited, "delegate %s has used its %d swaps of this UTC day", delegate.Key, delegate.SwapsPerDay)
	}
	oldUnit, err := s.Next.Units.FindUnit(action.OldKey)
	if err != nil {
		return err
	}
	if _, err := s.Next.Units.FindUnit(action.NewKey); protocol.GetErrorCode(err) != protocol.CodeUnknownUnit {
		return protocol.Errorf(protocol.CodeInvalidValue, "new key %s is already enrolled or revoked", action.NewKey)
	}
	if err := s.revokeUnits(context, []protocol.PublicKey{action.OldKey}); err != nil {
		return err
	}
	return s.enrollUnits(context, []protocol.Unit{{Key: action.NewKey, Name: oldUnit.Name}})
}

// moveUnits returns copies of the sorted lists source, without batch, and destination,
// with batch.
func moveUnits(batch, source, destination []protocol.Unit) (newSource, newDestination []protocol.Unit, err error) {
	if len(batch) == 0 || len(batch) > protocol.MaxUnitsPerProposal {
		return nil, nil, protocol.Errorf(protocol.CodeInvalidValue, "batch has %d units, expected 1 to %d", len(batch), protocol.MaxUnitsPerProposal)
	}
	isInBatch := make(map[protocol.PublicKey]bool, len(batch))
	for _, unit := range batch {
		if isInBatch[unit.Key] {
			return nil, nil, protocol.Errorf(protocol.CodeInvalidValue, "unit %s occurs twice in the batch", unit.Key)
		}
		isInBatch[unit.Key] = true
	}
	removeBatch := func(units []protocol.Unit) []protocol.Unit {
		return slices.DeleteFunc(slices.Clone(units), func(unit protocol.Unit) bool { return isInBatch[unit.Key] })
	}
	newSource, newDestination = removeBatch(source), append(removeBatch(destination), batch...)
	if len(newSource)+len(newDestination) > protocol.MaxUnitCount {
		return nil, nil, protocol.Errorf(protocol.CodeInvalidValue, "the network would have more than %d units", protocol.MaxUnitCount)
	}
	slices.SortFunc(newDestination, protocol.CompareUnits)
	return newSource, newDestination, nil
}
