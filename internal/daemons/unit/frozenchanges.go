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
	// Round is that of the same view. ForcedModel is its released model, unless that is known to be an ancestor of
	// the training model. Only a return to another model can change the frozen tensors.
	Round       uint64        `json:"round"`
	ForcedModel protocol.Hash `json:"forced_model,omitzero"`
	// ForcedRound is the last round in which operators are known to have forced a release.
	ForcedRound uint64 `json:"forced_round,omitzero"`
	// HasDelay tells that the view announces a replacement, whose round no proposal will name.
	HasDelay bool `json:"delay,omitzero"`
}

// mayHaveMissedReturn reports whether training may have returned to a forced release since c.Round without a
// trace in state.
func (c *frozenChanges) mayHaveMissedReturn(state *protocol.State) bool {
	if state.Round.Number <= c.Round+1 {
		return false
	}
	return c.ForcedRound >= c.Round || c.ForcedModel != protocol.Hash{} &&
		(c.ForcedModel != state.Release.Released.Model.Model || state.Round.Number-c.Round >= minReturnVisibleRounds)
}

// findFrozenChange returns the last round before round after which the frozen tensors may have changed, or
// false if that is unknown. Models with equal results have equal frozen tensors.
func (t *task) findFrozenChange(ctx context.Context, view *client.View, round uint64) (changeRound uint64, isKnown bool) {
	state, changes := view.GetState(), &t.state.Frozen
	if state.Version != protocol.Version1 && state.Release.ReplacedRound == 0 {
		return 0, true
	}
	if changes.Rounds == nil {
		*changes = frozenChanges{Rounds: []uint64{state.Round.Number - 1}, Height: state.Round.OpenHeight,
			Round: state.Round.Number, ForcedModel: state.Release.Released.Model.Model,
			HasDelay: state.Delay.HasReplacement()}
	}
	rounds := slices.Clone(changes.Rounds)
	if changes.Governance != state.Governance && changes.Height < view.GetHeight() {
		records, err := t.client.ListProposals(ctx, changes.Height, view.GetHeight())
		if err != nil {
			return 0, false
		}
		for _, record := range records {
			if record.Task != t.name {
				continue
			}
			switch record.Action {
			case "roll_back_model", "replace_model":
				if record.DelayRounds > 0 {
					changes.HasDelay = true
				} else {
					rounds = append(rounds, record.Round)
				}
			case "force_release":
				changes.ForcedRound = record.Round
			}
		}
	}
	if changes.Height <= view.GetHeight() {
		if replacedRound := state.Release.ReplacedRound; changes.mayHaveMissedReturn(state) {
			rounds = []uint64{state.Round.Number - 1}
		} else if changes.HasDelay && replacedRound > changes.Round { // It may hide an earlier delayed one.
			rounds = slices.DeleteFunc(rounds, func(round uint64) bool { return round < replacedRound })
			rounds = slices.Insert(rounds, 0, replacedRound-1)
		}
		changes.HasDelay = state.Delay.HasReplacement()
		if released := state.Release.Released.Model.Model; changes.ForcedRound >= changes.Round {
			changes.ForcedModel = released
		} else if changes.ForcedModel != released {
			changes.ForcedModel = protocol.Hash{}
		}
		changes.Height, changes.Governance, changes.Round = view.GetHeight(), state.Governance, state.Round.Number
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
