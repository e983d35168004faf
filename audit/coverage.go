package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/ciderlane/fedledger/client"
)

var errNoRound = fmt.Errorf("%w: no finished round matches the selection", client.ErrUnavailable)

// checkCoverage fails unless indexes, the result of findRange, holds every round that the range of
// selection has or will have. A range without an end extends to the last round of the source.
func checkCoverage(ctx context.Context, summaries *summaryLog, indexes []uint64, selection *Options) error {
	source := summaries.source
	lastRound, err := max(selection.FirstRound, selection.LastRound), error(nil)
	if len(indexes) == 0 && !source.isArchive {
		lastRound = math.MaxUint64 // Only a later round could match.
	}
	switch {
	case source.hasTaskEnded():
		err = source.checkTaskHasRound(lastRound)
	case len(indexes) == 0:
		err = checkRangeHasEnded(source.view, selection)
	default:
		err = cmp.Or(checkRangeHasEnded(source.view, selection), checkHeadTime(source, selection))
	}
	if err != nil || len(indexes) == 0 {
		return cmp.Or(err, errNoRound)
	}
	// Only an archive omits summaries, and it has those next to its rounds.
	for position := 0; source.isArchive && position < len(indexes); position++ {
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
			earliest := next
			if !selection.EndTime.IsZero() {
				if earliest, err = summaries.findEarliestSummary(ctx, next); err != nil {
					return err
				}
			}
			if selection.EndTime.IsZero() || earliest.GetWallTime().ToTime().Before(selection.EndTime) {
				return newMissingRoundError(next.FirstRound)
			}
		}
	}
	return nil
}

func (s *source) hasTaskEnded() bool { return s.getTaskSpec().HasEnded(s.view.GetState()) }

// checkTaskHasRound fails with ErrInvalidOptions if the task was removed before round, because no retry can succeed.
func (s *source) checkTaskHasRound(round uint64) error {
	if err := s.getTaskSpec().CheckRound(s.view.GetState(), round); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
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

// checkHeadTime fails if the head, whose wall time has reached the end of selection, may be older than that.
func checkHeadTime(source *source, selection *Options) error {
	endTime := selection.EndTime
	if endTime.IsZero() || selection.LastRound != 0 && selection.LastRound < source.view.GetRound().Number {
		return nil
	}
	headTime, clockName, clockTime := source.view.GetWallTime().ToTime(), "this computer", source.viewTime
	// The age of an archived head is unknown if its time is wrong.
	hasUnknownAge := source.isArchive && source.writerTime == 0 && headTime.After(clockTime.Add(maxArchivedHeadLead))
	if !hasUnknownAge && !source.getHeadTime().Before(endTime) {
		return nil
	}
	if source.writerTime != 0 {
		clockName, clockTime = "the archive's writer", source.writerTime.ToTime()
	}
	return fmt.Errorf("%w: the selected range ends at %s and may have later rounds, because the last block has the time %s, but the clock of %s was at %s",
		client.ErrUnavailable, endTime.UTC().Format(time.RFC3339), headTime.UTC().Format(time.RFC3339), clockName, clockTime.UTC().Format(time.RFC3339))
}
