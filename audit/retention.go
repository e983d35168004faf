package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// findKeptRounds sets a.firstKeptRound for an audit of selected. The state counts the void rounds
// of protocol version 1 toward the retention, but stores do not, so they may keep more.
func (a *auditor) findKeptRounds(ctx context.Context, summaries *summaryLog, selected []*protocol.Summary) error {
	state := a.source.view.GetState()
	a.firstKeptRound, a.firstKeptVoidRound = state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom
	position := slices.IndexFunc(selected, func(summary *protocol.Summary) bool {
		return summary.Version == protocol.Version1 && summary.Round < state.BlobsRetainedFrom
	})
	if position < 0 {
		return nil
	}
	var firstRound, aggregatedCount, voidCount uint64
	for index := summaries.count - 1; index > selected[position].Index && firstRound == 0; index-- {
		summary, err := summaries.getSummary(ctx, index)
		if a.options.IsArchive && errors.Is(err, client.ErrUnavailable) {
			return nil // An export that holds such content also holds these summaries.
		} else if err != nil {
			return err
		}
		if summary.Outcome == protocol.OutcomeAggregated {
			if aggregatedCount++; aggregatedCount == state.Retention.BlobRounds {
				firstRound = summary.Round
			}
		} else if summary.Reason != protocol.ReasonSkipped {
			if voidCount++; voidCount == state.Retention.BlobRounds {
				a.firstKeptVoidRound = max(a.firstKeptVoidRound, min(summary.Round, state.BlobsRetainedFrom))
			}
		}
	}
	a.firstKeptRound = min(firstRound, state.BlobsRetainedFrom)
	return nil
}
