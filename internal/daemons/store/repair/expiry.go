package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// getLatestRetention includes the blocks for which the disk has no space, and then also returns their result.
// Otherwise a full store could never store the retention proposal that frees it.
func (r *Repairer) getLatestRetention() (localledger.Retention, *localledger.UnstoredLedger) {
	if unstored := r.config.Ledger.GetUnstoredLedger(); unstored != nil {
		return unstored.Retained, unstored
	}
	return r.config.Ledger.GetRetention(), nil
}

// getDeletableRetention is getLatestRetention, except that it keeps the blobs from which n - f depots lack a model.
// Void rounds do not wait for that, because no model derives from their blobs.
func (r *Repairer) getDeletableRetention() (localledger.Retention, *localledger.UnstoredLedger) {
	retention, unstored := r.getLatestRetention()
	deletable := localledger.Retention{}
	for task, retained := range retention {
		retained.BlobsFrom = min(retained.BlobsFrom, r.attestedRounds.GetValue(task).Load()+1)
		deletable[task] = retained
	}
	return deletable, unstored
}

// getFirstBlobRound returns the first round of which a task retains blobs, or zero if retention is empty.
func getFirstBlobRound(retention localledger.Retention) uint64 {
	first := retention[protocol.DefaultTask].BlobsFrom
	for _, retained := range retention {
		first = min(first, retained.BlobsFrom)
	}
	return first
}

// deletionCursor lets each deletion visit only the rounds that have changed. The zero value visits all files.
type deletionCursor struct {
	// The rounds below prunedBelow hold no uncommitted blob, or get a job that deletes it.
	prunedBelow uint64
	// The content that expires under these has been deleted.
	blobs, models localledger.Retention
	keptModels    []protocol.RoundModel
	// initial is the retention at the start. The first check of a round deletes what one task has expired long before.
	initial localledger.Retention
}

// deleteContent runs beside the jobs, so that no repair delays a deletion. It writes nothing that it needs space for.
func (r *Repairer) deleteContent(ctx context.Context) {
	cursor := deletionCursor{initial: r.config.Ledger.GetRetention()}
	for ctx.Err() == nil {
		snapshot := r.config.Ledger.GetSnapshot()
		current := &snapshot.State.Round
		end := max(current.Number, 1)
		if current.Phase == protocol.PhaseAggregating {
			end++
		}
		if r.pruneRounds(ctx, max(cursor.prunedBelow, end-min(end, recentRoundCount)), end, nil) {
			cursor.prunedBelow = end
		}
		retention, _ := r.getLatestRetention()
		for task, retained := range retention {
			if attested := r.attestedRounds.GetValue(task); attested.Load()+1 < retained.BlobsFrom {
				attested.Store(max(attested.Load(), r.queryAttestedRound(ctx, task, retained.BlobsFrom-1)))
			}
		}
		r.deleteExpiredContent(ctx, &cursor)
		waitContext, cancel := context.WithTimeout(ctx, expiryInterval)
		_, _ = r.config.Ledger.WaitForSnapshot(waitContext, func(next *chain.Snapshot) bool { // A timeout is expected.
			return next.State.Round.Number != current.Number || next.State.Round.Phase != current.Phase
		})
		cancel()
	}
}

func (r *Repairer) deleteExpiredContent(ctx context.Context, cursor *deletionCursor) {
	deletable, unstored := r.getDeletableRetention()
	first := getFirstBlobRound(deletable)
	isDone := r.pruneRounds(ctx, getFirstBlobRound(cursor.blobs), first, deletable)
	for task, kept := range deletable {
		deleted, initial := cursor.blobs[task], cursor.initial[task].BlobsFrom
		start := max(deleted.BlobsFrom, first, initial-min(initial, maxVisitedRounds))
		isDone = r.pruneRounds(ctx, start, kept.BlobsFrom, deletable) && isDone
		isDone = r.pruneRounds(ctx, max(deleted.VoidBlobsFrom, kept.BlobsFrom), kept.VoidBlobsFrom, deletable) && isDone
	}
	if isDone {
		cursor.blobs = deletable
	}
	// A block that this store lacks may refer to an expired model file again.
	if r.config.Ledger.GetDB().GetGap() != nil || unstored == nil && r.config.Ledger.GetStatus().IsCatchingUp {
		return
	}
	keptModels := listKeptModels(r.config.Ledger.GetSnapshot())
	hashes, err := r.listExpiringModelFiles(cursor.models, deletable, unstored != nil)
	for _, former := range cursor.keptModels { // It may have outlasted its round as the release or the candidate.
		if !slices.Contains(keptModels, former) {
			hashes = append(hashes, former.Model.ListFiles()...)
		}
	}
	for _, hash := range hashes {
		err = errors.Join(err, r.deleteModelFileIfExpired(hash))
	}
	if r.logFailure(ctx, "expired model files were not deleted", err); !vfs.IsResourceError(err) {
		cursor.models, cursor.keptModels = deletable, keptModels
	}
}

// pruneRounds calls pruneRound for the rounds start to end-1, and reports false after a lack of resources. One
// undeletable file thus stops no cursor. Scrubbing repeats its deletion.
func (r *Repairer) pruneRounds(ctx context.Context, start, end uint64, deletable localledger.Retention) (isDone bool) {
	var rounds []uint64
	var err error
	if start = max(start, 1); start+recentRoundCount < end {
		rounds, err = r.config.Blobs.ListRounds()
	} else {
		for round := start; round < end; round++ {
			rounds = append(rounds, round)
		}
	}
	isDone = err == nil
	for _, round := range rounds {
		if start <= round && round < end && ctx.Err() == nil {
			err := r.pruneRound(round, deletable)
			r.logFailure(ctx, "obsolete blobs were not deleted", err, "round", round)
			isDone = isDone && !vfs.IsResourceError(err)
		}
	}
	return isDone
}

// pruneRound deletes the blobs that are uncommitted, or that expire under deletable. Only the durable manifests of all
// tasks decide what is uncommitted. It needs none if round has expired for every task.
func (r *Repairer) pruneRound(round uint64, deletable localledger.Retention) error {
	var manifests []*protocol.Manifest
	hasExpiredTask := !slices.ContainsFunc(r.config.Ledger.GetLatestSnapshot().ListTaskNames(),
		func(task protocol.TaskName) bool { return round >= deletable[task].BlobsFrom })
	if !hasExpiredTask {
		closed, err := r.config.Ledger.LoadClosedRound(round)
		if err != nil {
			return err
		}
		for _, task := range closed.Tasks {
			if summary := task.Summary; summary != nil && deletable[task.Name].HasExpiredBlobs(summary) {
				hasExpiredTask = hasExpiredTask || summary.Reason != protocol.ReasonSkipped
			} else if len(task.Manifest.Updates) > 0 {
				manifests = append(manifests, task.Manifest)
			}
		}
	}
	if hasExpiredTask && len(manifests) == 0 {
		r.metrics.expiredRounds.Inc()
		return r.config.Blobs.DeleteRound(round)
	}
	err := r.config.Blobs.PruneRound(round, manifests...)
	if err == nil && hasExpiredTask { // A compaction would copy the other blobs again for each task that expires.
		err = r.config.Blobs.FreeDeletedBlobs(round)
	}
	return err
}

// listExpiringModelFiles returns at least the files that expire under deletable and not under deleted.
func (r *Repairer) listExpiringModelFiles(deleted, deletable localledger.Retention, isUnstored bool,
) (hashes []protocol.Hash, _ error) {
	if maps.Equal(deleted, deletable) {
		return nil, nil
	}
	for task, kept := range deletable {
		// The base model of the round at end may expire before its result.
		start, end := min(deleted[task].BlobsFrom, deleted[task].ModelsFrom), min(kept.BlobsFrom, kept.ModelsFrom)
		for round := max(start, 1); round <= end && kept != deleted[task]; round++ {
			snapshot := r.config.Ledger.GetSnapshot().SelectTask(task)
			if isUnstored || snapshot == nil || start+maxVisitedRounds < end {
				return r.config.Models.ListFiles()
			}
			closed, err := r.config.Ledger.LoadTaskRounds(round, snapshot)
			if err != nil { // The retention is published before its view.
				return r.config.Models.ListFiles()
			}
			for _, file := range r.listModelFiles(closed) {
				hashes = append(hashes, file.modelFile)
			}
		}
	}
	return hashes, nil
}

// listModelFiles returns the results and base models of closed, whether or not they are retained.
func (r *Repairer) listModelFiles(closed *localledger.ClosedRound) []item {
	var content roundContent
	for _, task := range closed.Tasks {
		if r.addModelFiles(&content, task.Manifest.BaseModel, task.Schema); task.Summary != nil {
			r.addModelFiles(&content, task.Summary.Model, task.Schema)
		}
	}
	return content.items
}

// deleteModelFileIfExpired keeps what the stored or the unstored blocks use, and the base models of the rounds whose
// blobs are not deletable.
func (r *Repairer) deleteModelFileIfExpired(hash protocol.Hash) error {
	deletable, unstored := r.getDeletableRetention()
	status, err := r.applyModelRetention(hash, deletable)
	if err != nil || status != ModelExpired || unstored != nil && r.isKept(unstored.Snapshot, hash) {
		return err
	}
	firstRound := getFirstBlobRound(deletable)
	for _, kept := range deletable {
		firstRound = min(firstRound, kept.ModelsFrom)
	}
	for model, lastRound := range cmp.Or(unstored, &localledger.UnstoredLedger{}).ReusedModels {
		if containsFile(&model, hash) && lastRound >= firstRound {
			return nil
		}
	}
	return r.config.Models.DeleteFile(hash)
}
