package modelsync

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// storedModel is a model that was found on the disk. It follows round, whose summary is the last of
// the first summaryCount.
type storedModel struct {
	round, summaryCount uint64
	model               protocol.ModelHashes
}

// getStoredModel returns the newest recorded model, or nil if it is not on the disk.
func (s *Syncer) getStoredModel(task protocol.TaskName) *storedModel {
	if stored := s.storedModels.GetValue(task).Load(); stored != nil && s.config.Models.HasModel(stored.model) {
		return stored
	}
	return nil
}

// GetStoredRound returns a round of task whose model, or a later one, is on the disk, or else zero.
func (s *Syncer) GetStoredRound(task protocol.TaskName) uint64 {
	if stored := s.getStoredModel(task); stored != nil {
		return stored.round
	}
	return 0
}

// HasOnlyPreviousModel reports whether the newest stored model is the base model of the round before
// that of snapshot. Every store is briefly in this state when a round opens.
func (s *Syncer) HasOnlyPreviousModel(snapshot *chain.Snapshot) bool {
	stored, summaryCount := s.getStoredModel(snapshot.State.Task), snapshot.State.SummaryCount
	return stored != nil && stored.summaryCount < summaryCount && summaryCount <= stored.summaryCount+maxSummariesPerRound
}

// recordStoredModel ignores a lower round, because the work of a round may end after that of the next.
func (s *Syncer) recordStoredModel(task protocol.TaskName, found *storedModel) {
	s.storedModelMutex.Lock()
	defer s.storedModelMutex.Unlock()
	if stored := s.getStoredModel(task); stored == nil || stored.round <= found.round {
		s.storedModels.GetValue(task).Store(found)
	}
}

// findStoredModel records the newest intact model of the first summaryCount summaries. After a restart,
// a store without space for the current model must still attest the older ones, or nobody could
// delete their blobs.
func (s *Syncer) findStoredModel(ctx context.Context, task protocol.TaskName, summaryCount uint64) error {
	db, stored := s.config.Ledger.GetDB(), s.getStoredModel(task)
	var firstIndex uint64
	if gap := db.GetGap(); gap != nil {
		first, err := db.SelectTask(task).FindSummary(gap.SummariesFrom)
		if err != nil {
			return err
		}
		firstIndex = first.Index
	}
	if stored != nil {
		firstIndex = max(firstIndex, stored.summaryCount)
	}
	for end := summaryCount; end > firstIndex && ctx.Err() == nil; {
		start := end - min(end-firstIndex, summariesPerLoad)
		summaries, err := db.SelectTask(task).ListSummaries(start, end)
		if err != nil {
			return err
		}
		for _, summary := range slices.Backward(summaries) {
			if s.config.Models.HasModel(summary.Model) && s.hasIntactModel(summary.Model) {
				s.recordStoredModel(task, &storedModel{round: summary.Round, summaryCount: summary.Index + 1, model: summary.Model})
				return nil
			}
		}
		end = start
	}
	return nil
}
