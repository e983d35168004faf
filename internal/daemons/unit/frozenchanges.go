package unit

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// frozenChanges lists the rounds after which the frozen tensors of the training model may have changed.
// A replacement can change them by less than the 8-bit copy resolves, and a rollback can undo that.
type frozenChanges struct {
	// Rounds ascends. Nothing is known about the models up to its first element. It is never modified in place.
	Rounds []uint64 `json:"rounds"`
	// Height and Governance are those of the view up to which Rounds is complete.
	Height     uint64        `json:"height"`
	Governance protocol.Hash `json:"governance"`
}

// findFrozenChange returns the last round before round after which the frozen tensors may have changed, or
// false if that is unknown. Models with equal results have equal frozen tensors.
func (d *Daemon) findFrozenChange(ctx context.Context, view *client.View, round uint64) (changeRound uint64, isKnown bool) {
	state, changes := view.GetState(), &d.state.Frozen
	if state.Version != protocol.Version1 && state.Release.ReplacedRound == 0 {
		return 0, true
	}
	if changes.Rounds == nil {
		*changes = frozenChanges{Rounds: []uint64{state.Round.Number - 1}, Height: state.Round.OpenHeight}
	}
	rounds := slices.Clone(changes.Rounds)
	if changes.Governance != state.Governance && changes.Height < view.GetHeight() {
		records, err := d.client.ListProposals(ctx, changes.Height, view.GetHeight())
		if err != nil {
			return 0, false
		}
		for _, record := range records {
			if record.Action == "roll_back_model" || record.Action == "replace_model" {
				rounds = append(rounds, record.Round)
			}
		}
	}
	if changes.Height <= view.GetHeight() {
		changes.Height, changes.Governance = view.GetHeight(), state.Governance
	}
	// A return continues from the released model, which may precede a change.
	if state.Release.ReturnedRound > rounds[0] {
		rounds = append(rounds, state.Release.ReturnedRound)
	}
	slices.Sort(rounds)
	rounds = slices.Compact(rounds)
	changes.Rounds = rounds[max(0, len(rounds)-maxFrozenChangeCount):]
	index, _ := slices.BinarySearch(changes.Rounds, round)
	if index == 0 {
		return 0, false
	}
	return changes.Rounds[index-1], true
}
