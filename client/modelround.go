package client

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// FindModelRound returns the round by which users select model, a result of view.GetTrainingModel
// or view.GetReleasedModel. That is model.Round, except in the round after a rollback or return,
// where it is the restored round. The model of a replacement has no round until one ends.
func (t *Task) FindModelRound(ctx context.Context, view *View, model protocol.RoundModel) (round uint64, hasRound bool, err error) {
	last, released := view.LastSummary, view.GetState().Release.Released
	switch {
	case last == nil || last.Model == model.Model:
		return model.Round, true, nil
	case released.Model == model.Model:
		return released.Round, true, nil
	}
	for last.Reason == protocol.ReasonSkipped && last.FirstRound > 1 {
		if last, err = t.GetSummary(ctx, last.FirstRound-1); err != nil {
			return 0, false, err
		}
	}
	proposals, err := t.listOwnProposals(ctx, last.OpenHeight-1, view.GetRound().OpenHeight)
	for _, proposal := range slices.Backward(proposals) {
		if proposal.TargetRound == nil {
			continue
		}
		if target, err := t.GetRoundModel(ctx, *proposal.TargetRound); err != nil || target.Model.Model == model.Model.Model {
			return target.Round, err == nil, err
		}
	}
	return 0, false, err
}
