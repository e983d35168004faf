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

// FindRetainedModel returns a round after which t had the version hashes. It searches the released, the training and
// the initial model, and then the summaries of view that the retention covers.
func (t *Task) FindRetainedModel(ctx context.Context, view *View, hashes protocol.ModelHashes,
) (model protocol.RoundModel, isFound bool, err error) {
	initial, err := t.getInitialModel(ctx)
	if err != nil {
		return model, false, err
	}
	for _, known := range []protocol.RoundModel{view.GetReleasedModel(), view.GetTrainingModel(), initial} {
		if known.Model == hashes {
			return known, true, nil
		}
	}
	err = t.visitSummariesFrom(ctx, view, view.GetState().ModelsRetainedFrom, func(summary *protocol.Summary) {
		if summary.Model == hashes {
			model, isFound = protocol.RoundModel{Round: summary.Round, Model: hashes, Config: summary.Config}, true
		}
	})
	return model, isFound && err == nil, err
}

// visitSummariesFrom passes the verified summaries of view that end at firstRound or later to visit, newest first.
func (t *Task) visitSummariesFrom(ctx context.Context, view *View, firstRound uint64, visit func(*protocol.Summary),
) error {
	last := view.LastSummary
	if last == nil || last.Round < firstRound {
		return nil
	}
	start := last.Index - min(last.Index, last.Round-firstRound) // Each summary covers at least one round number.
	return t.visitSummaries(ctx, t.sources.listForRead(), view.GetState(), start, []protocol.Summary{*last},
		&summaryRange{}, func(page []protocol.Summary) {
			for _, summary := range slices.Backward(page) {
				if summary.Round >= firstRound {
					visit(&summary)
				}
			}
		})
}
