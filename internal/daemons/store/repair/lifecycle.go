package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
}

func getLifecycleKey(snapshot *chain.Snapshot) lifecycleKey {
	state := &snapshot.State
	return lifecycleKey{state.Round.Number, state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom, state.ModelsRetainedFrom, state.Round.Phase}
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

// advanceCursor visits the rounds from *cursor to end-1, all of which have a summary, and
// moves the cursor past each round for which visit succeeds. cursor points into r.progress.
func (r *Repairer) advanceCursor(ctx context.Context, cursor *uint64, end uint64, visit func(*roundContent) error) error {
	var round uint64
	r.accessProgress(func(*progress) { round = *cursor })
	for round = max(round, 1); round < end && ctx.Err() == nil; {
		content, err := r.loadRound(round)
		if err == nil {
			err = visit(content)
		}
		if err != nil {
			return err
		}
		round = min(content.summary.Round+1, end)
		r.accessProgress(func(*progress) { *cursor = round })
	}
	return ctx.Err()
}

// skipPermanentErrors returns a visitor that logs the errors of deleteFiles, unless they are a lack of
// resources. One undeletable file then does not stop a cursor, and scrubbing repeats the deletion.
func (r *Repairer) skipPermanentErrors(ctx context.Context, message string, deleteFiles func(*roundContent) error) func(*roundContent) error {
	return func(content *roundContent) error {
		err := deleteFiles(content)
		if vfs.IsResourceError(err) {
			return err
		}
		r.logFailure(ctx, message, err, "round", content.summary.Round)
		return nil
	}
}

// pruneRounds deletes uncommitted blobs. Only a durable manifest, which lists all committed
// updates of its round, decides what is uncommitted.
func (r *Repairer) pruneRounds(ctx context.Context) {
	pruneRound := r.skipPermanentErrors(ctx, "uncommitted blobs were not deleted", func(content *roundContent) error {
		return r.config.Blobs.PruneRound(content.manifest)
	})
	r.runOnLifecycleChange(ctx, func(snapshot *chain.Snapshot) bool {
		err := r.advanceCursor(ctx, &r.progress.PrunedBelow, snapshot.State.Round.Number, pruneRound)
		isAtGap := errors.Is(err, ledgerdb.ErrIncomplete)
		if isAtGap { // The cursor waits for the older blocks, but new rounds need not.
			err = r.advanceCursor(ctx, new(max(snapshot.State.Round.Number, 1)-1), snapshot.State.Round.Number, pruneRound)
		}
		if err == nil && snapshot.Manifest != nil {
			if err = r.config.Blobs.PruneRound(snapshot.Manifest); err == nil && !isAtGap {
				r.accessProgress(func(state *progress) { state.PrunedBelow = max(state.PrunedBelow, snapshot.Manifest.Round+1) })
			}
		}
		r.logFailure(ctx, "uncommitted blobs were not deleted", err)
		return err == nil
	})
}

// expireContent deletes expired blobs and model files. It writes nothing, so it works on a
// full disk.
func (r *Repairer) expireContent(ctx context.Context) {
	deleteBlobs := r.skipPermanentErrors(ctx, "expired blobs were not deleted", func(content *roundContent) error {
		r.metrics.expiredRounds.Inc()
		return r.config.Blobs.DeleteRound(content.summary.Round)
	})
	deleteModels := r.skipPermanentErrors(ctx, "expired model files were not deleted", func(content *roundContent) error {
		return r.deleteExpiredModelFiles(&content.summary.Model, &content.manifest.BaseModel)
	})
	var keptModels []protocol.RoundModel
	r.runOnLifecycleChange(ctx, func(snapshot *chain.Snapshot) bool {
		for _, kept := range keptModels { // The cursor may have passed a model while it was released or the candidate.
			for _, hash := range listFileHashes(&kept.Model) {
				r.logFailure(ctx, "expired model file was not deleted", r.deleteLeftoverModelFile(hash), "hash", hash)
			}
		}
		keptModels = listKeptModels(snapshot)
		retained := r.config.Mirror.GetRetainedRounds()
		var blobErr error
		if r.getBlobsDeletedBelow() < retained.BlobsFrom {
			end := min(retained.BlobsFrom, r.queryAttestedRound(ctx, retained.BlobsFrom-1)+1)
			blobErr = r.advanceCursor(ctx, &r.progress.BlobsDeletedBelow, end, deleteBlobs)
		}
		if errors.Is(blobErr, ledgerdb.ErrIncomplete) { // Models wait, because a missing block may refer to them.
			r.logFailure(ctx, "expired blobs were not deleted", r.deleteExpiredRounds(ctx, retained.BlobsFrom))
			return false
		}
		blobsDeletedBelow := r.getBlobsDeletedBelow()
		modelErr := r.advanceCursor(ctx, &r.progress.ModelsDeletedBelow, min(retained.ModelsFrom, blobsDeletedBelow), deleteModels)
		err := errors.Join(blobErr, modelErr)
		r.logFailure(ctx, "expired content was not deleted", err)
		return err == nil && max(blobsDeletedBelow, 1) >= retained.BlobsFrom
	})
}

// expireVoidRounds deletes the void rounds that expire before the aggregated ones around them.
func (r *Repairer) expireVoidRounds(ctx context.Context) {
	r.runOnLifecycleChange(ctx, func(*chain.Snapshot) bool {
		return r.deleteExpiredVoidRounds(ctx, r.config.Mirror.GetRetainedRounds())
	})
}

// deleteExpiredVoidRounds waits for no attestation, because no model derives from these blobs.
func (r *Repairer) deleteExpiredVoidRounds(ctx context.Context, retained mirror.RetainedRounds) (isDone bool) {
	if retained.VoidBlobsFrom <= retained.BlobsFrom {
		return true
	}
	rounds, err := r.config.Blobs.ListRounds()
	end := min(retained.VoidBlobsFrom, r.config.Mirror.GetSnapshot().State.Round.Number)
	for _, round := range rounds {
		if round < retained.BlobsFrom || round >= end {
			continue
		}
		summary, roundErr := r.config.Mirror.GetDB().FindSummary(round)
		if roundErr == nil && retained.HasExpiredBlobs(summary) {
			roundErr = r.config.Blobs.DeleteRound(round)
		}
		err = cmp.Or(err, roundErr)
	}
	r.logFailure(ctx, "expired blobs of void rounds were not deleted", err)
	return err == nil
}

// expireAheadOfLedger deletes the content that has expired in blocks for which the disk has no
// space. Otherwise a full store could never store the retention proposal that frees it.
func (r *Repairer) expireAheadOfLedger(ctx context.Context) {
	// The model files have been searched with these first retained rounds.
	var searchedModelsFrom, searchedBlobsFrom uint64
	for notify.WaitForDuration(ctx, expiryRetryInterval) == nil {
		unstored := r.config.Mirror.GetUnstoredLedger()
		if unstored == nil {
			searchedModelsFrom, searchedBlobsFrom = 0, 0
			continue
		}
		retained := unstored.Retained
		r.deleteExpiredVoidRounds(ctx, retained)
		r.logFailure(ctx, "expired blobs were not deleted", r.deleteExpiredRounds(ctx, retained.BlobsFrom))
		if retained.ModelsFrom == 0 || retained.BlobsFrom == 0 || retained.ModelsFrom == searchedModelsFrom && retained.BlobsFrom == searchedBlobsFrom {
			continue
		}
		blobsFrom := min(retained.BlobsFrom, r.queryAttestedRound(ctx, retained.BlobsFrom-1)+1)
		if retained.ModelsFrom != searchedModelsFrom || blobsFrom > searchedBlobsFrom {
			searchedModelsFrom, searchedBlobsFrom = retained.ModelsFrom, blobsFrom
			r.logFailure(ctx, "expired model files were not deleted", r.deleteModelFilesAheadOfLedger(unstored, blobsFrom))
		}
	}
}

// deleteModelFilesAheadOfLedger keeps what the stored or the unstored blocks use, and the base models of
// the rounds from blobsFrom.
func (r *Repairer) deleteModelFilesAheadOfLedger(unstored *mirror.UnstoredLedger, blobsFrom uint64) error {
	modelsFrom := unstored.Retained.ModelsFrom
	hashes, lastErr := r.config.Models.ListFiles()
	for _, hash := range hashes {
		isNeeded := r.isKept(unstored.Snapshot, hash)
		for model, lastRound := range unstored.ReusedModels {
			isNeeded = isNeeded || containsFile(&model, hash) && lastRound >= min(modelsFrom, blobsFrom)
		}
		status, err := r.applyModelRetention(hash, modelsFrom, blobsFrom)
		if err == nil && status == ModelExpired && !isNeeded {
			err = r.config.Models.DeleteFile(hash)
		}
		lastErr = cmp.Or(err, lastErr)
	}
	return lastErr
}

// deleteExpiredRounds applies the rule of expireContent to the round directories.
func (r *Repairer) deleteExpiredRounds(ctx context.Context, retainedFrom uint64) error {
	rounds, err := r.config.Blobs.ListRounds()
	rounds = slices.DeleteFunc(rounds, func(round uint64) bool { return round >= retainedFrom })
	if err != nil || len(rounds) == 0 {
		return err
	}
	attestedRound := r.queryAttestedRound(ctx, slices.Max(rounds))
	for _, round := range rounds {
		if round <= attestedRound {
			err = errors.Join(err, r.config.Blobs.DeleteRound(round))
		}
	}
	return err
}

func (r *Repairer) getBlobsDeletedBelow() (round uint64) {
	r.accessProgress(func(state *progress) { round = state.BlobsDeletedBelow })
	return round
}

func (r *Repairer) deleteExpiredModelFiles(models ...*protocol.ModelHashes) (err error) {
	for _, model := range models {
		for _, hash := range listFileHashes(model) {
			err = errors.Join(err, r.deleteModelFileIfExpired(hash))
		}
	}
	return err
}

// deleteModelFileIfExpired also follows each download, during which the cursor may have passed the file.
func (r *Repairer) deleteModelFileIfExpired(hash protocol.Hash) error {
	if status, err := r.GetModelStatus(hash); err != nil || status != ModelExpired {
		return err
	}
	return r.config.Models.DeleteFile(hash)
}
