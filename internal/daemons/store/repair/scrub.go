package repair

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// scrubContent verifies the kept models and at most maxVisitedRounds rounds per interval, so its cost does not grow
// with the history. A pass goes from the newest round back, and a restart resumes it.
func (r *Repairer) scrubContent(ctx context.Context) {
	var cursor uint64
	for notify.WaitForDuration(ctx, r.getProbeInterval()) == nil {
		snapshot, first := r.config.Ledger.GetSnapshot(), r.getFirstRetainedRound()
		verifiedFiles := map[contentID]bool{}
		kept, err := r.loadKeptModels(snapshot, func(protocol.ModelHashes) bool { return false })
		if err == nil {
			err = r.scrubItems(ctx, r.scrubLimiter, kept.items, verifiedFiles)
		}
		r.logFailure(ctx, "model in use was not verified", err)
		r.openRound.mutex.Lock()
		r.openRound.round = 0 // Another program may have deleted its files.
		r.openRound.mutex.Unlock()
		end := snapshot.State.Round.Number
		r.accessQueue(func(*queue) { cursor = min(cmp.Or(r.progress.ScrubBelow, end), end) })
		for count := 0; cursor > first && count < maxVisitedRounds; count++ {
			deletable, _ := r.getDeletableRetention()
			closed, err := r.loadClosedRound(cursor-1, deletable)
			if cursor--; err == nil {
				cursor, err = closed.First, r.scrubRound(ctx, r.listContent(closed, deletable), verifiedFiles)
			}
			if ctx.Err() != nil {
				return
			}
			r.logFailure(ctx, "scrubbing left a damaged file", err, "round", cursor)
			r.accessQueue(func(*queue) { r.progress.ScrubBelow = cursor })
		}
		if cursor <= first {
			r.accessQueue(func(*queue) { r.progress.ScrubBelow = 0 })
			r.metrics.scrubbingPasses.Inc()
			r.logFailure(ctx, "leftover files were not deleted", r.deleteLeftoverFiles(ctx))
		}
	}
}

// scrubRound leaves missing and corrupt files to a job, and compacts the packs.
func (r *Repairer) scrubRound(ctx context.Context, content *roundContent, verifiedFiles map[contentID]bool) error {
	err := r.scrubItems(ctx, r.scrubLimiter, content.items, verifiedFiles)
	r.updateQueue(func(q *queue) { q.getState(content.round) })
	return cmp.Or(err, r.config.Blobs.CompactRound(ctx, content.round, func(size int) error {
		return r.waitForQuota(ctx, r.scrubLimiter, size)
	}))
}

// waitForScrubBatch lets limiter accumulate the quota of many files if it lacks that for size bytes. The wakeup of an
// idle process costs more CPU time than the verification of a small blob.
func waitForScrubBatch(ctx context.Context, limiter *rate.Limiter, size int) {
	if limiter.Limit() != rate.Inf && limiter.Tokens() < float64(max(size, minFileCost)) {
		_ = notify.WaitForDuration(ctx, scrubBatchInterval) // The next wait reports the end of ctx.
	}
}

// scrubItems returns the last error. It skips the model files in verifiedFiles, to which it adds.
func (r *Repairer) scrubItems(ctx context.Context, limiter *rate.Limiter, items []item,
	verifiedFiles map[contentID]bool,
) (lastErr error) {
	var buffer []byte
	for _, next := range items {
		if next.isExpired || verifiedFiles[next.contentID] || !r.hasContent(next.contentID) {
			continue
		}
		waitForScrubBatch(ctx, limiter, next.size)
		if err := r.waitForQuota(ctx, limiter, next.size); err != nil {
			return err
		}
		if next.isBlob() {
			buffer = slices.Grow(buffer[:0], next.size)[:next.size]
			if err := r.verifyBlob(next, buffer); vfs.IsResourceError(err) { // It logs a corruption.
				lastErr = err
			}
			continue
		}
		// VerifyFile deletes a corrupt file. A read error may be transient, and this copy may be the last.
		verifiedFiles[next.contentID] = true
		if _, err := r.config.Models.VerifyFile(next.modelFile); vfs.IsResourceError(err) {
			lastErr = err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			lastErr = errors.Join(err, r.config.ModelSyncer.ReplaceModelFile(ctx, next.getModelFile()))
		}
	}
	return lastErr
}

// deleteLeftoverFiles deletes model files that the ledger never referred to, and expired content whose deletion has
// failed, or was undone by a power loss.
func (r *Repairer) deleteLeftoverFiles(ctx context.Context) error {
	deletable, _ := r.getDeletableRetention()
	snapshot := r.config.Ledger.GetSnapshot()
	end := max(getFirstBlobRound(deletable), min(r.getFirstRetainedRound(), snapshot.State.Round.Number))
	r.pruneRounds(ctx, 1, end, deletable)
	hashes, err := r.config.Models.ListFiles()
	for _, hash := range hashes {
		// A block that this store lacks, or the summary of the running aggregation, may refer to the file again.
		isAggregating := r.config.Ledger.GetSnapshot().State.Round.Phase == protocol.PhaseAggregating
		if !isAggregating && !r.config.Ledger.GetStatus().IsCatchingUp {
			err = errors.Join(err, r.deleteModelFileIfExpired(hash))
		}
	}
	// The lifetime ends in block time, because a block that this store lacks may refer to a newer file, as may the
	// summary of a manifest. The age includes a step of the clock that the local ledger ignores, as that of the files does.
	endTime := snapshot.Header.Time
	for _, task := range snapshot.ListTasks() {
		if task.Manifest != nil {
			endTime = min(endTime, task.Manifest.CutoffTime)
		}
	}
	ledgerTime := protocol.NewTimestamp(r.config.Now()).Add(r.config.Ledger.GetLatestSnapshot().State.TimeOffset)
	minAge := unreferencedModelLifetime + max(ledgerTime.ToTime().Sub(endTime.ToTime()), 0)
	return errors.Join(err, r.config.Models.DeleteUnreferencedFiles(minAge, func(hash protocol.Hash) bool {
		status, err := r.applyModelRetention(hash, deletable)
		return err != nil || status != ModelUnknown
	}))
}
