package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/client"
)

var errNoRound = fmt.Errorf("%w: no finished round matches the selection", client.ErrUnavailable)

// checkCoverage fails unless indexes, the result of findRange, holds every round that the range of
// selection has or will have. A range without an end extends to the last round of the source.
func checkCoverage(ctx context.Context, summaries *summaryLog, indexes []uint64, selection *Options) error {
	if err := checkRangeHasEnded(summaries.source.view, selection); err != nil {
		return err
	}
	if len(indexes) == 0 {
		return errNoRound
	}
	// Only an archive omits summaries, and it has those next to its rounds.
	for position := 0; summaries.source.isArchive && position < len(indexes); position++ {
		index := indexes[position]
		summary, err := summaries.getSummary(ctx, index)
		if err != nil {
			return err
		}
		if index > 0 && (position == 0 || indexes[position-1] != index-1) && summary.FirstRound > selection.FirstRound {
			previous, err := summaries.getSummary(ctx, index-1)
			if err != nil {
				return err
			}
			if position > 0 || !previous.GetWallTime().ToTime().Before(selection.StartTime) {
				return newMissingRoundError(previous.Round)
			}
		}
		if position == len(indexes)-1 && index+1 < summaries.count && selection.hasEnd() && (selection.LastRound == 0 || summary.Round < selection.LastRound) {
			next, err := summaries.getSummary(ctx, index+1)
			if err != nil {
				return err
			}
			if selection.EndTime.IsZero() || next.GetWallTime().ToTime().Before(selection.EndTime) {
				return newMissingRoundError(next.FirstRound)
			}
		}
	}
	return nil
}

func newMissingRoundError(round uint64) error {
	return fmt.Errorf("%w: round %d is in the selected range, but the archive does not hold it", client.ErrUnavailable, round)
}

// checkRangeHasEnded fails if a round that finishes after view may belong to the range of selection.
func checkRangeHasEnded(view *client.View, selection *Options) error {
	headTime, openRound := view.GetWallTime().ToTime(), view.GetRound().Number
	switch {
	case selection.LastRound != 0 && selection.LastRound < openRound, !selection.EndTime.IsZero() && !headTime.Before(selection.EndTime):
		return nil
	case !selection.EndTime.IsZero():
		return fmt.Errorf("%w: the selected range ends at %s, but the ledger of the source ends at %s; select an earlier end, or none",
			client.ErrUnavailable, selection.EndTime.UTC().Format(time.RFC3339), headTime.UTC().Format(time.RFC3339))
	case selection.LastRound != 0:
		return fmt.Errorf("%w: round %d has not finished, or the source does not hold it", client.ErrUnavailable, max(openRound, selection.FirstRound))
	default:
		return nil
	}
}
