package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// selectRounds returns the summaries that selection names and that remain to be audited.
func (a *auditor) selectRounds(ctx context.Context, summaries *summaryLog, selection *Options) ([]*protocol.Summary, error) {
	if view := a.source.view; summaries.count > math.MaxInt32 { // A position among them is an int.
		return nil, location{view.GetRound().Number, view.GetHeight()}.newFailure("state has %d summaries, limit is %d", summaries.count, math.MaxInt32)
	}
	available, err := a.listAvailableIndexes(ctx, summaries.count)
	if err != nil {
		return nil, err
	}
	indexes, err := findRange(ctx, summaries, available, selection)
	if err != nil {
		return nil, err
	}
	if selection.hasRange() {
		if err := checkCoverage(ctx, summaries, indexes, selection); err != nil {
			return nil, err
		}
	}
	if !a.options.hasSelection() {
		for _, index := range indexes {
			if a.progress.isUnaudited(index) {
				a.report.UnauditedCount++
			}
		}
		// Rounds that precede the stored checkpoint or are verified need no download.
		if a.options.IsArchive { // An archive's audit repeats its expired rounds, and so its verdict.
			a.report.ResumedCount = uint64(len(indexes))
			indexes = slices.DeleteFunc(indexes, a.progress.isVerified)
			a.report.ResumedCount -= uint64(len(indexes))
		} else {
			indexes = slices.DeleteFunc(indexes, a.progress.isCovered)
		}
	}
	selected, err := summaries.listSummaries(ctx, indexes)
	if err != nil {
		return nil, err
	}
	if a.source.archivedIndexes == nil {
		err = a.findKeptRounds(ctx, summaries, selected)
	} else if len(selected) > 0 && selected[0].Index == available[0].Start {
		_, err = summaries.getSummary(ctx, 0) // This checks the earlier pages, which a later rollback may need.
	}
	if err != nil {
		return nil, err
	}
	if selection.SampleSize > 0 {
		if selected, err = a.sampleRounds(selected); err != nil {
			return nil, err
		}
	}
	if a.options.isSingleRound() {
		return selected, nil
	}
	selectedCount := len(selected)
	selected = slices.DeleteFunc(selected, func(summary *protocol.Summary) bool {
		// The verdict of an earlier release stands for a round that can no longer be checked.
		return a.progress.isVerified(summary.Index) || a.progress.isRecomputed(summary.Index) && !a.mayBeKept(summary)
	})
	if a.options.hasSelection() {
		a.report.ResumedCount += uint64(selectedCount - len(selected))
	}
	return selected, nil
}

// listAvailableIndexes returns the indexes of the summaries that the source can provide.
func (a *auditor) listAvailableIndexes(ctx context.Context, summaryCount uint64) (indexSet, error) {
	if !a.options.IsArchive {
		return indexSet{{End: summaryCount}}, nil
	}
	index, err := fetchArchiveIndex(ctx, a.source, summaryCount)
	if err != nil {
		return nil, err
	}
	if len(index.Summaries) == 0 && summaryCount > 0 {
		return nil, fmt.Errorf("%w: the archive lists no round", client.ErrUnavailable)
	}
	a.isPartialArchive = !index.isWholeLedger(a.source.view.GetState())
	if a.source.writerTime = index.WriterTime; index.IsContinuous {
		a.source.isContinuous, a.source.archivedIndexes = true, index.Summaries
	}
	return index.Summaries, a.source.checkArchiveHead(ctx)
}

// isWholeLedger reports, after selectRounds, whether the audit covers every block up to the head, and
// only the content that the head retains. Any other audit needs the content of all its rounds.
func (a *auditor) isWholeLedger(selection *Options) bool {
	return !selection.hasSelection() && !a.isPartialArchive
}

// findRange returns the available indexes in the round and time range of selection, by binary search.
func findRange(ctx context.Context, summaries *summaryLog, available indexSet, selection *Options) ([]uint64, error) {
	var searchErr error
	getSummary := func(position int) (summary *protocol.Summary) {
		if searchErr == nil {
			summary, searchErr = summaries.getSummary(ctx, available.getIndex(position))
		}
		return cmp.Or(summary, &protocol.Summary{})
	}
	count := available.countIndexes()
	findFirst := func(isMatch func(*protocol.Summary) bool) int {
		return sort.Search(count, func(position int) bool { return isMatch(getSummary(position)) })
	}
	start, end := 0, count
	if selection.FirstRound != 0 {
		start = findFirst(func(summary *protocol.Summary) bool { return summary.Round >= selection.FirstRound })
	}
	if selection.LastRound != 0 {
		end = findFirst(func(summary *protocol.Summary) bool { return summary.FirstRound > selection.LastRound })
	}
	if !selection.StartTime.IsZero() {
		start = max(start, findWallTime(selection.StartTime, count, getSummary, findFirst))
	}
	if !selection.EndTime.IsZero() {
		end = min(end, findWallTime(selection.EndTime, count, getSummary, findFirst))
	}
	if searchErr != nil {
		return nil, searchErr
	}
	if end-start > maxSelectedRounds {
		return nil, fmt.Errorf("%w: the range has more than %d rounds; select a shorter one", ErrInvalidOptions, maxSelectedRounds)
	}
	return available.listIndexes(start, end), nil
}

// sampleRounds draws the sample from the summaries that have content to verify.
func (a *auditor) sampleRounds(summaries []*protocol.Summary) ([]*protocol.Summary, error) {
	summaries = slices.DeleteFunc(summaries, func(summary *protocol.Summary) bool {
		status := a.getPlannedStatus(summary)
		if status == ContentExpired && (a.options.hasRange() || a.isPartialArchive) {
			a.undrawnExpiredCount++
		}
		return status == ContentNone || status == ContentExpired
	})
	// Stores may keep rounds that the state counts as expired, or may have deleted them under an earlier retention.
	hasExpired := a.source.view.GetState().HasExpiredBlobs
	if !a.options.hasRange() && !a.isPartialArchive && !a.options.IsLedgerOnly &&
		slices.ContainsFunc(summaries, func(summary *protocol.Summary) bool { return summary.CommittedCount > 0 && !hasExpired(summary) }) {
		summaries = slices.DeleteFunc(summaries, hasExpired)
	}
	if len(summaries) == 0 && a.undrawnExpiredCount == 0 {
		return nil, errNoRound
	}
	a.report.SampleSeed = a.progress.chooseSampleSeed(a.options.SampleSeed)
	return drawSample(summaries, a.options.SampleSize, a.report.SampleSeed), nil
}

// drawSample returns the sampleSize summaries with the lowest scores under seed, in order.
// A score does not depend on the other summaries, so a resumed sample changes only by rounds
// that finished or expired in between.
func drawSample(summaries []*protocol.Summary, sampleSize int, seed uint64) []*protocol.Summary {
	scores := make(map[uint64]protocol.Hash, len(summaries))
	for _, summary := range summaries {
		scores[summary.Index] = protocol.HashValue([]uint64{seed, summary.Index})
	}
	slices.SortFunc(summaries, func(a, b *protocol.Summary) int { return scores[a.Index].Compare(scores[b.Index]) })
	sample := summaries[:min(sampleSize, len(summaries))]
	slices.SortFunc(sample, func(a, b *protocol.Summary) int { return cmp.Compare(a.Index, b.Index) })
	return sample
}

// getPlannedStatus returns the content status of summary if its audit succeeds.
func (a *auditor) getPlannedStatus(summary *protocol.Summary) ContentStatus {
	switch {
	case summary.Reason == protocol.ReasonSkipped:
		return ContentNone
	case a.options.IsLedgerOnly:
		return ContentNotChecked
	case !a.mayBeKept(summary):
		return ContentExpired
	default:
		return ContentVerified
	}
}
