package release

import (
	"math"
	"slices"
)

// ModelChange says that training continued after Round from the model of BaseRound. A rollback or a
// return has an earlier BaseRound, and a replacement has Round itself. BaseRound is no skipped number: those
// have the model of the round before them, without the change of that round.
type ModelChange struct{ Round, BaseRound uint64 }

// FindDiscardingEvent returns a copy of the element of events, which are oldest first, because of which the
// current model does not descend from round, or nil. It follows the model's ancestry, as a rollback can
// undo another. getChange returns only Round, and false, for an event that keeps the model.
func FindDiscardingEvent[Event any](events []Event, round uint64, getChange func(Event) (ModelChange, bool)) *Event {
	var ancestorRound uint64 = math.MaxUint64
	for _, event := range slices.Backward(events) {
		change, isChange := getChange(event)
		if change.Round < round {
			break
		}
		if isChange && change.Round < ancestorRound {
			ancestorRound = change.BaseRound
		}
		if ancestorRound < round {
			return new(event)
		}
	}
	return nil
}
