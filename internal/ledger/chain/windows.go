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
func (b *blockBuilder) recordVoidRange(task *task, summary *protocol.Summary) {
	if summary.Outcome != protocol.OutcomeVoid || b.chain.snapshot.State.Version == protocol.Version1 {
		return
	}
	added := protocol.VoidRange{FirstRound: summary.FirstRound, LastRound: summary.Round, IsSkipped: summary.Reason == protocol.ReasonSkipped}
	added.HasUpdates = summary.Version >= protocol.Version3 && summary.IsCountedVoidRound()
	page := *cmp.Or(task.voidPages, &voidPage{})
	switch count := len(page.Ranges); {
	case count > 0 && canMergeRanges(page.Ranges[count-1], added):
		added.FirstRound, page.Ranges = page.Ranges[count-1].FirstRound, page.Ranges[:count-1]
	case count >= protocol.MaxVoidRangesPerPage:
		page = voidPage{protocol.VoidRangePage{Previous: task.state.VoidRanges}, task.voidPages}
	}
	page.Ranges = append(slices.Clip(page.Ranges), added)
	task.voidPages, task.state.VoidRanges = &page, b.addObject(&page.VoidRangePage)
}

func canMergeRanges(first, second protocol.VoidRange) bool {
	return first.LastRound+1 == second.FirstRound && first.IsSkipped == second.IsSkipped && first.HasUpdates == second.HasUpdates
}

// restoreVoidPages loads the pages that reach into a window.
func (t *task) restoreVoidPages(source ObjectSource) error {
	firstRound := min(t.state.BlobsRetainedFrom, t.state.ModelsRetainedFrom, t.state.Round.ReplayStart)
	for hash, link := t.state.VoidRanges, &t.voidPages; hash != (protocol.Hash{}); {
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
func (t *task) advanceWindow(previousStart, roundNumber, length uint64, countsVoidRounds bool) uint64 {
	start := roundNumber - min(roundNumber, length)
	for page := t.voidPages; page != nil && start > previousStart; page = page.previous {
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
func (t *task) findVoidStart(length, version uint64) uint64 {
	for page := t.voidPages; page != nil; page = page.previous {
		for _, void := range slices.Backward(page.Ranges) {
			if void.LastRound <= t.state.BlobsRetainedFrom {
				return 0
			} else if void.IsSkipped || version >= protocol.Version3 && !void.HasUpdates {
				continue
			}
			count := void.LastRound - max(void.FirstRound-1, t.state.BlobsRetainedFrom)
			if length <= count {
				return void.LastRound + 1 - length
			}
			length -= count
		}
	}
	return 0
}

// advanceRetention expires the rounds of the task with index that its retention no longer covers. An ended task
// has no further rounds, so the numbers of the network count instead.
func (b *blockBuilder) advanceRetention(index int) {
	task, retention := b.editTask(index), b.next.governed.GetTask(index).Retention
	state, roundNumber := &task.state, task.state.Round.Number
	if b.next.hasEnded(index) {
		roundNumber = b.next.State.Round.Number
	}
	advance := func(start, length uint64) uint64 {
		return min(state.Round.Number, task.advanceWindow(start, roundNumber, length, false))
	}
	if length := retention.BlobRounds; length != protocol.RetainForever {
		state.BlobsRetainedFrom = advance(state.BlobsRetainedFrom, length)
		state.VoidBlobsRetainedFrom = max(state.VoidBlobsRetainedFrom, task.findVoidStart(length, b.next.State.Version))
	}
	if length := retention.ModelRounds; length != protocol.RetainForever {
		state.ModelsRetainedFrom = advance(state.ModelsRetainedFrom, length)
	}
}

// scaleRetention keeps the duration of the retention when the task with index opens a round with another period.
func (b *blockBuilder) scaleRetention(index int, previousPeriod protocol.Milliseconds) {
	state, governed := &b.editTask(index).state, b.next.governed.GetTask(index)
	referencePeriod, period := cmp.Or(state.RetentionPeriod, previousPeriod), governed.Config.Parameters.RoundPeriod
	if period == referencePeriod || b.next.State.Version == protocol.Version1 {
		return
	}
	state.RetentionPeriod = min(referencePeriod, period)
	b.next.setGovernance(b.next.governed.WithRetention(index,
		round.ScaleRetention(governed.Retention, referencePeriod, period)))
}

// CountAggregatedRounds returns how many finished rounds from firstRound, which is retained,
// count toward the retention.
func (s *Snapshot) CountAggregatedRounds(firstRound uint64) uint64 {
	task := s.tasks[s.taskIndex]
	count := task.state.Round.Number - firstRound
	for page := task.voidPages; page != nil; page = page.previous {
		for _, void := range slices.Backward(page.Ranges) {
			if void.LastRound < firstRound {
				return count
			}
			count -= void.LastRound + 1 - max(void.FirstRound, firstRound)
		}
	}
	return count
}
