package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/notify"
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

// pruneRounds deletes uncommitted blobs. Only a durable manifest, which lists all committed
// updates of its round, decides what is uncommitted.
func (r *Repairer) pruneRounds(ctx context.Context) {
	pruneRound := func(content *roundContent) error { return r.config.Blobs.PruneRound(content.manifest) }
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
	r.runOnLifecycleChange(ctx, func(*chain.Snapshot) bool {
		retained := r.config.Mirror.GetRetainedRounds()
		var blobErr error
		if r.getBlobsDeletedBelow() < retained.BlobsFrom {
			end := min(retained.BlobsFrom, r.queryAttestedRound(ctx, retained.BlobsFrom-1)+1)
			blobErr = r.advanceCursor(ctx, &r.progress.BlobsDeletedBelow, end, func(content *roundContent) error {
				r.metrics.expiredRounds.Inc()
				return r.config.Blobs.DeleteRound(content.summary.Round)
			})
		}
		if errors.Is(blobErr, ledgerdb.ErrIncomplete) { // Models wait, because a missing block may refer to them.
			r.logFailure(ctx, "expired blobs were not deleted", r.deleteExpiredRounds(ctx, retained.BlobsFrom))
			return false
		}
		blobsDeletedBelow := r.getBlobsDeletedBelow()
		modelErr := r.advanceCursor(ctx, &r.progress.ModelsDeletedBelow, min(retained.ModelsFrom, blobsDeletedBelow), r.deleteExpiredModelFiles)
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

// expireAheadOfLedger deletes the blobs that have expired in blocks for which the disk has no
// space. Otherwise a full store could never store the retention proposal that frees it.
func (r *Repairer) expireAheadOfLedger(ctx context.Context) {
	for notify.WaitForDuration(ctx, expiryRetryInterval) == nil {
		if retained := r.config.Mirror.GetUnstoredRetainedRounds(); retained != nil {
			r.deleteExpiredVoidRounds(ctx, *retained)
			r.logFailure(ctx, "expired blobs were not deleted", r.deleteExpiredRounds(ctx, retained.BlobsFrom))
		}
	}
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

func (r *Repairer) deleteExpiredModelFiles(content *roundContent) error {
	for _, file := range content.listModelFiles() {
		if err := r.deleteModelFileIfExpired(file.Hash); err != nil {
			return err
		}
	}
	return nil
}

// deleteModelFileIfExpired also follows each download, during which the cursor may have passed the file.
func (r *Repairer) deleteModelFileIfExpired(hash protocol.Hash) error {
	if status, err := r.GetModelStatus(hash); err != nil || status != ModelExpired {
		return err
	}
	return r.config.Models.DeleteFile(hash)
}

// ModelStatus tells whether a store keeps a model file.
type ModelStatus int

// Statuses of a model file.
const (
	// ModelUnknown means that this store's ledger does not refer to the file.
	ModelUnknown ModelStatus = iota
	ModelRetained
	ModelExpired
)

// GetModelStatus applies the retention rules to the model file with hash.
func (r *Repairer) GetModelStatus(hash protocol.Hash) (ModelStatus, error) {
	retained := r.config.Mirror.GetRetainedRounds()
	// The snapshot precedes the index. A pending model that it lacks has already opened its round,
	// and the index then has it.
	snapshot, db := r.config.Mirror.GetSnapshot(), r.config.Mirror.GetDB()
	if containsFile(&snapshot.State.Round.BaseModel, hash) || containsFile(snapshot.PendingModel, hash) ||
		r.isPinned(snapshot, hash) {
		return ModelRetained, nil
	}
	for _, model := range snapshot.ListReleaseModels() {
		if containsFile(&model.Model, hash) {
			return ModelRetained, nil
		}
	}
	// lastRound has the file as its base model or its result.
	lastRound, isFound, err := db.GetModelRound(hash)
	retainedFrom := retained.ModelsFrom
	switch {
	case errors.Is(err, ledgerdb.ErrIncomplete):
		return ModelRetained, nil
	case err != nil || !isFound:
		return ModelUnknown, err
	case retainedFrom == 0 || lastRound > retainedFrom || lastRound >= min(r.getBlobsDeletedBelow(), retained.BlobsFrom):
		return ModelRetained, nil
	case lastRound < retainedFrom:
		return ModelExpired, nil
	}
	summary, err := db.FindSummary(lastRound)
	if err != nil || containsFile(&summary.Model, hash) {
		return ModelRetained, err
	}
	return ModelExpired, nil
}

// isPinned reports whether the file belongs to the model of a proposal that can commit after snapshot.
func (r *Repairer) isPinned(snapshot *chain.Snapshot, hash protocol.Hash) bool {
	return slices.ContainsFunc(r.config.Models.ListPins(snapshot.Governance.Sequence, snapshot.State.Round.Number),
		func(pin modelfiles.Pin) bool { return containsFile(&pin.Model, hash) })
}

func containsFile(model *protocol.ModelHashes, hash protocol.Hash) bool {
	return model != nil && slices.Contains([]protocol.Hash{model.Model, model.Quantized, model.Optimizer}, hash)
}
