package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// modelChange is a rollback, a replacement or a return that was committed at height.
type modelChange struct {
	release.ModelChange
	height      uint64
	description string
}

// findDiscardingChange returns the rollback or return that has discarded the training of the round of
// summary, or nil. It reads every later summary.
func (t *Task) findDiscardingChange(ctx context.Context, summary *protocol.Summary) (*modelChange, error) {
	view := t.GetView()
	changes, skipped, err := t.listReturns(ctx, view.GetState(), summary.Index)
	if err != nil {
		return nil, err
	}
	records, err := t.listOwnProposals(ctx, summary.OpenHeight, view.GetHeight())
	for _, record := range records {
		change := modelChange{release.ModelChange{Round: record.Round, BaseRound: record.Round}, record.Height, ""}
		if record.Action == "roll_back_model" {
			change.BaseRound = *record.TargetRound
			change.description = fmt.Sprintf("operators rolled back to the model of round %d in round %d", change.BaseRound, change.Round)
		}
		if record.Action == "roll_back_model" || record.Action == "replace_model" && record.DelayRounds == 0 {
			changes = append(changes, change)
		}
	}
	for index := range changes {
		for _, numbers := range skipped {
			if base := &changes[index].BaseRound; numbers.FirstRound <= *base && *base <= numbers.Round {
				*base = numbers.FirstRound - 1
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b modelChange) int { return cmp.Compare(a.height, b.height) })
	return release.FindDiscardingEvent(changes, summary.Round, func(change modelChange) (release.ModelChange, bool) { return change.ModelChange, true }), err
}

// listReturns returns the returns and the skipped ranges in the summaries from index start to the last one of state.
func (c *Client) listReturns(ctx context.Context, state *protocol.State, start uint64) (changes []modelChange, skipped []protocol.Summary, _ error) {
	err := c.visitSummaries(ctx, c.sources.listForRead(), state, start, nil, &summaryRange{}, func(page []protocol.Summary) {
		for _, summary := range page {
			if summary.Reason == protocol.ReasonSkipped {
				skipped = append(skipped, summary)
			} else if decision := summary.Decision; decision.Effect == protocol.EffectReturned {
				changes = append(changes, modelChange{
					release.ModelChange{Round: summary.Round, BaseRound: decision.BaselineRound}, summary.Height,
					fmt.Sprintf("training returned to the released model of round %d in round %d", decision.BaselineRound, summary.Round),
				})
			}
		}
	})
	return changes, skipped, err
}
