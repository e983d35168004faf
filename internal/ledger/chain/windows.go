package chain

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// voidPage is an element of an immutable list of pages, newest first. The list is empty in
// version 1, whose windows therefore count all round numbers. It may end before the first page,
// but not within a window.
type voidPage struct {
	protocol.VoidRangePage
	previous *voidPage
}

// recordVoidRange adds the round numbers of a void summary to the pages.
func (b *blockBuilder) recordVoidRange(summary *protocol.Summary) {
	next := &b.next
	if summary.Outcome != protocol.OutcomeVoid || b.chain.snapshot.State.Version == protocol.Version1 {
		return
	}
	added := protocol.VoidRange{FirstRound: summary.FirstRound, LastRound: summary.Round, IsSkipped: summary.Reason == protocol.ReasonSkipped}
	added.HasUpdates = summary.Version >= protocol.Version3 && summary.IsCountedVoidRound()
	page := *cmp.Or(next.voidPages, &voidPage{})
	switch count := len(page.Ranges); {
	case count > 0 && canMergeRanges(page.Ranges[count-1], added):
		added.FirstRound, page.Ranges = page.Ranges[count-1].FirstRound, page.Ranges[:count-1]
	case count >= protocol.MaxVoidRangesPerPage:
		page = voidPage{protocol.VoidRangePage{Previous: next.State.VoidRanges}, next.voidPages}
	}
	page.Ranges = append(slices.Clip(page.Ranges), added)
	next.voidPages, next.State.VoidRanges = &page, b.addObject(&page.VoidRangePage)
}

func canMergeRanges(first, second protocol.VoidRange) bool {
	return first.LastRound+1 == second.FirstRound && first.IsSkipped == second.IsSkipped && first.HasUpdates == second.HasUpdates
}

// restoreVoidPages loads the pages that reach into a window.
func (s *Snapshot) restoreVoidPages(source ObjectSource) error {
	firstRound := min(s.State.BlobsRetainedFrom, s.State.ModelsRetainedFrom, s.State.Round.ReplayStart)
	for hash, link := s.State.VoidRanges, &s.voidPages; hash != (protocol.Hash{}); {
		page, err := LoadObject[protocol.VoidRangePage](source, hash)
		if err != nil {
			return err
		}
		*link = &voidPage{VoidRangePage: *page}
		if len(page.Ranges) == 0 || page.Ranges[0].FirstRound <= firstRound {
			break
		}
		hash, link = page.Previous, &(*link).previous
	}
	return nil
}

// advanceWindow returns the start of a window that covers length rounds before roundNumber and
// never moves back from previousStart. Skipped numbers never count, and other void rounds only
// if countsVoidRounds.
func (s *Snapshot) advanceWindow(previousStart, roundNumber, length uint64, countsVoidRounds bool) uint64 {
	start := roundNumber - min(roundNumber, length)
	for page := s.voidPages; page != nil && start > previousStart; page = page.previous {
		for _, void := range slices.Backward(page.Ranges) {
			if void.LastRound < start {
				return max(previousStart, start)
			}
			if void.IsSkipped || !countsVoidRounds {
				start -= min(start, void.LastRound-void.FirstRound+1)
			}
		}
	}
	return max(previousStart, start)
}

// findVoidStart returns the length-th latest void round that has updates, or 0 unless that is greater
// than State.BlobsRetainedFrom. An outage therefore adds at most one round. Version 2 also counts
// the rounds that opened and have no updates.
func (s *Snapshot) findVoidStart(length uint64) uint64 {
	for page := s.voidPages; page != nil; page = page.previous {
		for _, void := range slices.Backward(page.Ranges) {
			if void.LastRound <= s.State.BlobsRetainedFrom {
				return 0
			} else if void.IsSkipped || s.State.Version >= protocol.Version3 && !void.HasUpdates {
				continue
			}
			count := void.LastRound - max(void.FirstRound-1, s.State.BlobsRetainedFrom)
			if length <= count {
				return void.LastRound + 1 - length
			}
			length -= count
		}
	}
	return 0
}

// advanceRetention expires the rounds that the retention in force no longer covers.
func (b *blockBuilder) advanceRetention() {
	state := &b.next.State
	if length := state.Retention.BlobRounds; length != protocol.RetainForever {
		state.BlobsRetainedFrom = b.next.advanceWindow(state.BlobsRetainedFrom, state.Round.Number, length, false)
		state.VoidBlobsRetainedFrom = max(state.VoidBlobsRetainedFrom, b.next.findVoidStart(length))
	}
	if length := state.Retention.ModelRounds; length != protocol.RetainForever {
		state.ModelsRetainedFrom = b.next.advanceWindow(state.ModelsRetainedFrom, state.Round.Number, length, false)
	}
}

// scaleRetention keeps the duration of the retention when a round opens with another period.
// b.next.governed must be the builder's own copy.
func (b *blockBuilder) scaleRetention(previousPeriod protocol.Milliseconds) {
	state, period := &b.next.State, b.next.Config.Parameters.RoundPeriod
	referencePeriod := cmp.Or(state.RetentionPeriod, previousPeriod)
	if period == referencePeriod || state.Version == protocol.Version1 {
		return
	}
	state.Retention = round.ScaleRetention(state.Retention, referencePeriod, period)
	state.RetentionPeriod, b.next.governed.Retention = min(referencePeriod, period), state.Retention
}

// applyStateAction applies the effect that a valid action has on fields of the State that
// package governance does not hold.
func (b *blockBuilder) applyStateAction(action *protocol.Action) {
	if state := &b.next.State; action.SetRetention != nil && state.Version != protocol.Version1 {
		state.RetentionPeriod = b.next.governed.Next.Config.Parameters.RoundPeriod
	} else if action.SetTimeOffset != nil {
		state.TimeOffset = action.SetTimeOffset.Offset
	}
}

// CountAggregatedRounds returns how many finished rounds from firstRound, which is retained,
// count toward the retention.
func (s *Snapshot) CountAggregatedRounds(firstRound uint64) uint64 {
	count := s.State.Round.Number - firstRound
	for page := s.voidPages; page != nil; page = page.previous {
		for _, void := range slices.Backward(page.Ranges) {
			if void.LastRound < firstRound {
				return count
			}
			count -= void.LastRound + 1 - max(void.FirstRound, firstRound)
		}
	}
	return count
}
