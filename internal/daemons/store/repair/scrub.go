package repair

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// scrubContent verifies all retained content, pass after pass. A restart resumes the pass.
func (r *Repairer) scrubContent(ctx context.Context) {
	for notify.WaitForDuration(ctx, r.getProbeInterval()) == nil {
		state, scrubbedBases := &r.config.Mirror.GetSnapshot().State, map[protocol.Hash]bool{}
		r.accessProgress(func(saved *progress) { saved.ScrubRound = max(saved.ScrubRound, r.getFirstRetainedRound()) })
		err := r.advanceCursor(ctx, &r.progress.ScrubRound, state.Round.Number, r.config.Mirror.LoadClosedRound, func(content *mirror.ClosedRound) error {
			r.logFailure(ctx, "scrubbing left a damaged file", r.scrubRound(ctx, content, scrubbedBases), "round",
				content.Last)
			return ctx.Err()
		})
		if err == nil {
			r.accessProgress(func(saved *progress) { saved.ScrubRound = 1 })
			r.metrics.scrubbingPasses.Inc()
			err = r.deleteLeftoverFiles()
		}
		r.logFailure(ctx, "scrubbing pass failed", err)
	}
}

// scrubRound replaces corrupt files, leaves missing ones to a check, and compacts the packs. It
// returns the last error.
func (r *Repairer) scrubRound(
	ctx context.Context, content *mirror.ClosedRound, scrubbedBases map[protocol.Hash]bool,
) (lastErr error) {
	for _, file := range listModelFiles(content) {
		lastErr = cmp.Or(r.scrubModelFile(ctx, file, scrubbedBases), lastErr)
	}
	var buffer []byte
	for _, blob := range r.listRetainedBlobs(content) {
		if !r.config.Blobs.Has(blob.key) {
			continue
		}
		buffer = slices.Grow(buffer[:0], blob.size)[:blob.size]
		if err := r.waitForQuota(ctx, r.scrubLimiter, len(buffer)); err != nil {
			return err
		}
		if err := r.verifyOrFetchBlob(ctx, blob.key, blob.holders, buffer); err != nil {
			lastErr = err
		}
	}
	if layout := r.getPlacement(); layout != nil {
		r.coverFullSiblings(ctx, layout, content.Last)
		if plan, err := r.planRepair(layout, content); err != nil || plan.getShortfall() != (shortfall{}) {
			r.requestCheck(content.Last)
		}
	}
	lastErr = cmp.Or(r.pruneRound(content, r.getDeletedRetention()), lastErr)
	waitForQuota := func(size int) error { return r.waitForQuota(ctx, r.scrubLimiter, size) }
	return cmp.Or(r.config.Blobs.CompactRound(ctx, content.Last, waitForQuota), lastErr)
}

// scrubModelFile skips the frozen bases in scrubbedBases, to which it adds, so that a pass reads each once.
func (r *Repairer) scrubModelFile(
	ctx context.Context, file modelsync.ModelFile, scrubbedBases map[protocol.Hash]bool,
) error {
	// The round may be retained only for another task.
	if scrubbedBases[file.Hash] || !r.config.Models.HasFile(file.Hash) {
		return nil
	}
	if file.IsFrozenBase {
		scrubbedBases[file.Hash] = true
	}
	if err := r.waitForQuota(ctx, r.scrubLimiter, file.Size); err != nil {
		return err
	}
	// A read error may be transient, and this copy may be the last, so it is never deleted.
	switch _, err := r.config.Models.VerifyFile(file.Hash); {
	case err == nil || errors.Is(err, fs.ErrNotExist):
		return nil
	case vfs.IsResourceError(err):
		return err
	default:
		return errors.Join(err, r.config.ModelSyncer.ReplaceModelFile(ctx, file))
	}
}

// deleteLeftoverFiles deletes what the cursors cannot know about: model files that the ledger
// never referred to, and expired content whose deletion has failed, or was undone by a power loss.
func (r *Repairer) deleteLeftoverFiles() error {
	hashes, err := r.config.Models.ListFiles()
	errs := []error{err, r.deleteExpiredRounds(r.getDeletedRetention())}
	for _, hash := range hashes {
		errs = append(errs, r.deleteLeftoverModelFile(hash))
	}
	// The lifetime ends in block time, because a block that this store lacks may refer to a newer file.
	// The age includes a step of the clock that the mirror ignores, as that of the files does.
	ledgerTime := protocol.NewTimestamp(r.config.Now()).Add(r.config.Mirror.GetLatestSnapshot().State.TimeOffset)
	blockAge := max(ledgerTime.ToTime().Sub(r.config.Mirror.GetSnapshot().Header.Time.ToTime()), 0)
	errs = append(errs, r.config.Models.DeleteUnreferencedFiles(unreferencedModelLifetime+blockAge, r.isModelFileNeeded))
	return errors.Join(errs...)
}

// deleteLeftoverModelFile deletes an expired file that the cursor has passed, unless a block that this
// store lacks, or the summary of the running aggregation, may refer to it again.
func (r *Repairer) deleteLeftoverModelFile(hash protocol.Hash) error {
	if r.config.Mirror.GetStatus().IsCatchingUp || mirror.HasUnrecordedManifest(r.config.Mirror.GetSnapshot()) {
		return nil
	}
	return r.deleteModelFileIfExpired(hash)
}

// isModelFileNeeded holds for every file during an aggregation, so that not even a jump of the
// clock deletes a model between its attestation and its summary.
func (r *Repairer) isModelFileNeeded(hash protocol.Hash) bool {
	if mirror.HasUnrecordedManifest(r.config.Mirror.GetSnapshot()) {
		return true
	}
	status, err := r.GetModelStatus(hash)
	return err != nil || status == ModelRetained
}
