package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// lifecycleKey holds the parts of a snapshot on which deletions depend.
type lifecycleKey struct {
	round, blobsRetainedFrom, voidBlobsRetainedFrom, modelsRetainedFrom uint64
	phase                                                               protocol.Phase
	taskStates                                                          protocol.Hash
}

func getLifecycleKey(snapshot *chain.Snapshot) lifecycleKey {
	state := &snapshot.State
	return lifecycleKey{state.Round.Number, state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom, state.ModelsRetainedFrom, state.Round.Phase, state.Tasks.States}
}

// runOnLifecycleChange runs step whenever the lifecycleKey changes, and repeats it until it
// reports that it is done.
func (r *Repairer) runOnLifecycleChange(ctx context.Context, step func(*chain.Snapshot) (isDone bool)) {
	for ctx.Err() == nil {
		snapshot := r.config.Mirror.GetSnapshot()
		if step(snapshot) {
			_, _ = r.config.Mirror.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { // Fails only with ctx.
				return getLifecycleKey(next) != getLifecycleKey(snapshot)
			})
		} else {
			_ = notify.WaitForDuration(ctx, expiryRetryInterval) // Fails only with ctx.
		}
	}
}

// advanceCursor visits the results of load for the rounds from *cursor to end-1, and moves the cursor past
// each round for which visit succeeds. cursor points into r.progress.
func (r *Repairer) advanceCursor(ctx context.Context, cursor *uint64, end uint64,
	load func(round uint64) (*mirror.ClosedRound, error), visit func(*mirror.ClosedRound) error,
) error {
	var round uint64
	r.accessProgress(func(*progress) { round = *cursor })
	for round = max(round, 1); round < end && ctx.Err() == nil; {
		content, err := load(round)
		if err == nil {
			err = visit(content)
		}
		if err != nil {
			return err
		}
		round = min(content.Last+1, end)
		r.accessProgress(func(*progress) { *cursor = round })
	}
	return ctx.Err()
}

// skipPermanentErrors returns a visitor that logs the errors of deleteFiles, unless they are a lack of resources or
// of older blocks. One undeletable file then does not stop a cursor, and scrubbing repeats the deletion.
func (r *Repairer) skipPermanentErrors(ctx context.Context, message string, deleteFiles func(*mirror.ClosedRound) error,
) func(*mirror.ClosedRound) error {
	return func(content *mirror.ClosedRound) error {
		err := deleteFiles(content)
		if vfs.IsResourceError(err) || errors.Is(err, ledgerdb.ErrIncomplete) {
			return err
		}
		r.logFailure(ctx, message, err, "round", content.Last)
		return nil
	}
}

// pruneRound deletes the blobs that are uncommitted, or that expire under deletable. Only the durable manifests
// of all tasks, which content must hold, decide what is uncommitted.
func (r *Repairer) pruneRound(content *mirror.ClosedRound, deletable mirror.Retention) error {
	var retained []*protocol.Manifest
	var hasExpiredTask bool
	for _, task := range content.Tasks {
		if task.Summary != nil && task.Summary.Reason != protocol.ReasonSkipped && deletable[task.Name].HasExpiredBlobs(task.Summary) {
			hasExpiredTask = true
		} else if len(task.Manifest.Updates) > 0 {
			retained = append(retained, task.Manifest)
		}
	}
	if hasExpiredTask && len(retained) == 0 {
		return r.config.Blobs.DeleteRound(content.Last)
	}
	err := r.config.Blobs.PruneRound(content.Last, retained...)
	if err == nil && hasExpiredTask { // A compaction would copy the other blobs again for each task that expires.
		err = r.config.Blobs.FreeDeletedBlobs(content.Last)
	}
	return err
}

// deleteExpiredBlobs is pruneRound, and needs no manifest if round has expired for every task.
func (r *Repairer) deleteExpiredBlobs(round uint64, deletable mirror.Retention) error {
	if !slices.ContainsFunc(r.config.Mirror.GetLatestSnapshot().ListTaskNames(), func(task protocol.TaskName) bool {
		return round >= deletable[task].BlobsFrom
	}) {
		return r.config.Blobs.DeleteRound(round)
	}
	content, err := r.config.Mirror.LoadClosedRound(round)
	if err != nil {
		return err
	}
	return r.pruneRound(content, deletable)
}

// pruneRounds deletes uncommitted blobs.
func (r *Repairer) pruneRounds(ctx context.Context) {
	load := r.config.Mirror.LoadClosedRound
	pruneRound := r.skipPermanentErrors(ctx, "uncommitted blobs were not deleted", func(content *mirror.ClosedRound) error {
		return r.pruneRound(content, nil)
	})
	r.runOnLifecycleChange(ctx, func(snapshot *chain.Snapshot) bool {
		current := &snapshot.State.Round
		end := current.Number
		if current.Phase == protocol.PhaseAggregating {
			end++
		}
		err := r.advanceCursor(ctx, &r.progress.PrunedBelow, end, load, pruneRound)
		if errors.Is(err, ledgerdb.ErrIncomplete) { // The cursor waits for the older blocks, but new rounds need not.
			err = r.advanceCursor(ctx, new(max(current.Number, 1)-1), end, load, pruneRound)
		}
		r.logFailure(ctx, "uncommitted blobs were not deleted", err)
		return err == nil
	})
}

// getDeletedRetention returns the retention of the stored ledger, with the blobs that are not deleted yet.
func (r *Repairer) getDeletedRetention() mirror.Retention {
	retention := maps.Clone(r.config.Mirror.GetRetention())
	for task, retained := range retention {
		retained.BlobsFrom = min(retained.BlobsFrom, r.getBlobsDeletedBelow(task))
		retention[task] = retained
	}
	return retention
}

// queryDeletable returns retention, with the blobs of each task from which five depots lack a model.
func (r *Repairer) queryDeletable(ctx context.Context, retention mirror.Retention) mirror.Retention {
	deletable := maps.Clone(retention)
	for task, retained := range retention {
		if deletedBelow := r.getBlobsDeletedBelow(task); deletedBelow < retained.BlobsFrom {
			retained.BlobsFrom = min(retained.BlobsFrom, max(deletedBelow, r.queryAttestedRound(ctx, task, retained.BlobsFrom-1)+1))
			deletable[task] = retained
		}
	}
	return deletable
}

// expireContent deletes expired blobs and model files. It writes nothing, so it works on a
// full disk.
func (r *Repairer) expireContent(ctx context.Context) {
	var keptModels []protocol.RoundModel
	r.runOnLifecycleChange(ctx, func(snapshot *chain.Snapshot) (isDone bool) {
		for _, kept := range keptModels { // The cursor may have passed a model while it was released or the candidate.
			for _, hash := range kept.Model.ListFiles() {
				r.logFailure(ctx, "expired model file was not deleted", r.deleteLeftoverModelFile(hash), "hash", hash)
			}
		}
		keptModels, isDone = listKeptModels(snapshot), true
		retention := r.config.Mirror.GetRetention()
		deletable := r.queryDeletable(ctx, retention)
		for _, task := range snapshot.ListTaskNames() {
			err := r.expireTaskContent(ctx, task, deletable)
			if errors.Is(err, ledgerdb.ErrIncomplete) { // Models wait, because a missing block may refer to them.
				r.logFailure(ctx, "expired blobs were not deleted", r.deleteExpiredRounds(deletable))
				return false
			}
			r.logFailure(ctx, "expired content was not deleted", err, "task", task)
			isDone = isDone && err == nil && deletable[task] == retention[task]
		}
		return isDone
	})
}

// expireTaskContent advances the cursors of task.
func (r *Repairer) expireTaskContent(ctx context.Context, task protocol.TaskName, deletable mirror.Retention) error {
	var blobCursor, modelCursor *uint64
	r.accessProgress(func(state *progress) { blobCursor, modelCursor = state.getDeletionCursors(task) })
	load := func(round uint64) (*mirror.ClosedRound, error) {
		return r.config.Mirror.LoadTaskRounds(round, r.config.Mirror.GetSnapshot().SelectTask(task))
	}
	deleteBlobs := r.skipPermanentErrors(ctx, "expired blobs were not deleted", func(content *mirror.ClosedRound) error {
		if content.Tasks[0].Summary.Reason == protocol.ReasonSkipped {
			return nil
		}
		r.metrics.expiredRounds.Inc()
		return r.deleteExpiredBlobs(content.Last, deletable)
	})
	deleteModels := r.skipPermanentErrors(ctx, "expired model files were not deleted", func(content *mirror.ClosedRound) (err error) {
		for _, file := range listModelFiles(content) {
			err = errors.Join(err, r.deleteModelFileIfExpired(file.Hash))
		}
		return err
	})
	summaryEnd := r.config.Mirror.GetSnapshot().SelectTask(task).State.Round.Number
	err := r.advanceCursor(ctx, blobCursor, min(deletable[task].BlobsFrom, summaryEnd), load, deleteBlobs)
	if errors.Is(err, ledgerdb.ErrIncomplete) {
		return err
	}
	err = errors.Join(err, r.advanceCursor(ctx, modelCursor, min(deletable[task].ModelsFrom, r.getBlobsDeletedBelow(task)), load, deleteModels))
	if err == nil && summaryEnd < deletable[task].BlobsFrom { // The retention was published before its view.
		err = ledgerdb.ErrIncomplete
	}
	return err
}

// expireVoidRounds deletes the void rounds that expire before the aggregated ones around them.
func (r *Repairer) expireVoidRounds(ctx context.Context) {
	r.runOnLifecycleChange(ctx, func(*chain.Snapshot) bool {
		return r.deleteExpiredVoidRounds(ctx, r.config.Mirror.GetRetention())
	})
}

// deleteExpiredVoidRounds waits for no attestation, because no model derives from these blobs.
func (r *Repairer) deleteExpiredVoidRounds(ctx context.Context, retention mirror.Retention) (isDone bool) {
	deletable := r.getDeletedRetention()
	for task, deleted := range deletable {
		deleted.VoidBlobsFrom = retention[task].VoidBlobsFrom
		deletable[task] = deleted
	}
	listRounds := sync.OnceValues(r.config.Blobs.ListRounds)
	var errs []error
	for _, task := range r.config.Mirror.GetSnapshot().ListTasks() {
		retained := retention[task.State.Task]
		if retained.VoidBlobsFrom <= retained.BlobsFrom {
			continue
		}
		rounds, err := listRounds()
		errs = append(errs, err)
		for _, round := range rounds {
			if round < retained.BlobsFrom || round >= min(retained.VoidBlobsFrom, task.State.Round.Number) {
				continue
			}
			summary, err := r.config.Mirror.GetDB().SelectTask(task.State.Task).FindSummary(round)
			if err == nil && summary.Reason != protocol.ReasonSkipped && retained.HasExpiredBlobs(summary) {
				err = r.deleteExpiredBlobs(round, deletable)
			}
			errs = append(errs, err)
		}
	}
	r.logFailure(ctx, "expired blobs of void rounds were not deleted", cmp.Or(errs...))
	return cmp.Or(errs...) == nil
}

// expireAheadOfLedger deletes the content that has expired in blocks for which the disk has no
// space. Otherwise a full store could never store the retention proposal that frees it.
func (r *Repairer) expireAheadOfLedger(ctx context.Context) {
	// All content that expires under deleted has been searched.
	var deleted mirror.Retention
	for notify.WaitForDuration(ctx, expiryRetryInterval) == nil {
		unstored := r.config.Mirror.GetUnstoredLedger()
		if unstored == nil {
			deleted = nil
			continue
		}
		r.deleteExpiredVoidRounds(ctx, unstored.Retained)
		if maps.Equal(deleted, unstored.Retained) {
			continue
		}
		if deletable := r.queryDeletable(ctx, unstored.Retained); !maps.Equal(deleted, deletable) {
			err := errors.Join(r.deleteExpiredRounds(deletable), r.deleteModelFilesAheadOfLedger(unstored, deletable))
			if r.logFailure(ctx, "expired content was not deleted", err); err == nil {
				deleted = deletable
			}
		}
	}
}

// deleteModelFilesAheadOfLedger keeps what the stored or the unstored blocks use, and the base models of
// the rounds whose blobs deletable retains.
func (r *Repairer) deleteModelFilesAheadOfLedger(unstored *mirror.UnstoredLedger, deletable mirror.Retention) error {
	firstRound := uint64(math.MaxUint64)
	for _, retained := range deletable {
		firstRound = min(firstRound, retained.ModelsFrom, retained.BlobsFrom)
	}
	hashes, lastErr := r.config.Models.ListFiles()
	for _, hash := range hashes {
		isNeeded := r.isKept(unstored.Snapshot, hash)
		for model, lastRound := range unstored.ReusedModels {
			isNeeded = isNeeded || containsFile(&model, hash) && lastRound >= firstRound
		}
		status, err := r.applyModelRetention(hash, deletable)
		if err == nil && status == ModelExpired && !isNeeded {
			err = r.config.Models.DeleteFile(hash)
		}
		lastErr = cmp.Or(err, lastErr)
	}
	return lastErr
}

// deleteExpiredRounds applies deleteExpiredBlobs to the round directories.
func (r *Repairer) deleteExpiredRounds(deletable mirror.Retention) error {
	var end uint64
	for _, retained := range deletable {
		end = max(end, retained.BlobsFrom)
	}
	rounds, err := r.config.Blobs.ListRounds()
	for _, round := range rounds {
		if round < end {
			err = cmp.Or(r.deleteExpiredBlobs(round, deletable), err)
		}
	}
	return err
}

func (r *Repairer) getBlobsDeletedBelow(task protocol.TaskName) (round uint64) {
	r.accessProgress(func(state *progress) {
		cursor, _ := state.getDeletionCursors(task)
		round = *cursor
	})
	return round
}

// deleteModelFileIfExpired also follows each download, during which the cursor may have passed the file.
func (r *Repairer) deleteModelFileIfExpired(hash protocol.Hash) error {
	if status, err := r.GetModelStatus(hash); err != nil || status != ModelExpired {
		return err
	}
	return r.config.Models.DeleteFile(hash)
}
