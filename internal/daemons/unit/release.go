package unit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// copyDirectoryName holds the 8-bit copies of the released model and the candidate, by hash.
	copyDirectoryName = "copies"
	// maxInstallRounds limits the mean delay of a release under a long release_interval.
	maxInstallRounds = 18
)

func (t *task) getCopyName(hash protocol.Hash) string {
	return t.config.FS.PathJoin(copyDirectoryName, hash.String())
}

// loadCopy returns a decoded 8-bit copy. It downloads and keeps one that is missing or damaged, so
// a candidate costs no second download when it is released.
func (t *task) loadCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) (*tensor.Model, error) {
	view := t.client.GetView()
	if err := t.fetchFrozenBaseInBackground(schema.FrozenBase); err != nil {
		return nil, err
	}
	data, err := t.readOrDownloadCopy(file, schema)
	if err != nil {
		return nil, err
	}
	return t.decodeCopy(ctx, view, file.Hash, schema, data, func(exactFile client.ModelFile) ([]byte, error) {
		return t.downloadInBackground(exactFile, t.client.GetModel)
	})
}

func (t *task) readOrDownloadCopy(file client.ModelFile, schema *protocol.Schema) ([]byte, error) {
	if data := t.unsavedFiles[file.Hash]; data != nil {
		return data, nil
	}
	_, size, _ := aggregate.GetFileSizes(schema)
	name := t.getCopyName(file.Hash)
	data, err := t.files.readLimitedFile(name, int64(size))
	if protocol.HashBytes(data) == file.Hash {
		return data, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		t.reportDamage(errors.Join(fmt.Errorf("%s does not have the hash in its name", t.files.GetPath(name)), err))
	}
	if err := t.reserveBytes(size); err != nil {
		return nil, err
	}
	data, err = t.downloadInBackground(file, func(ctx context.Context, file client.ModelFile) ([]byte, error) {
		return t.copies.GetCopy(ctx, file, schema)
	})
	if err != nil {
		return nil, err
	}
	if t.client.GetView().GetState().Version != protocol.Version1 {
		if err := errors.Join(vfs.MakeDirectory(t.config.FS, t.files.GetPath(copyDirectoryName)), t.files.WriteFile(name, data)); err != nil {
			t.unsavedFiles[file.Hash] = data
			t.logger.Warn("saving a model copy failed", "error", err)
		}
	}
	return data, nil
}

// deleteUnusedCopies keeps only the copies that state names.
func (t *task) deleteUnusedCopies(state *protocol.Release) error {
	maps.DeleteFunc(t.unsavedFiles, func(hash protocol.Hash, _ []byte) bool {
		return hash != t.state.Model.FileHash && hash != t.state.NextModel.FileHash && !slices.ContainsFunc(state.ListModels(), func(model protocol.RoundModel) bool {
			return model.Model.Quantized == hash || model.Model.Model == hash
		})
	})
	path := t.files.GetPath(copyDirectoryName)
	names, err := t.config.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !slices.ContainsFunc(state.ListModels(), func(model protocol.RoundModel) bool { return model.Model.Quantized.String() == name }) {
			err = errors.Join(err, t.config.FS.Remove(t.config.FS.PathJoin(path, name)))
		}
	}
	return err
}

// waitForDownloadSlot reports whether the unit downloads model now, with remainingRounds left to
// do so. The downloads of a fleet then avoid the start of a round, which belongs to its sample.
func (t *task) waitForDownloadSlot(ctx context.Context, view *client.View, model *protocol.RoundModel, remainingRounds uint32) bool {
	hasStarted := t.partialDownload.HasContentOf(model.Model.Model) || t.partialDownload.HasContentOf(model.Model.Quantized)
	if !hasStarted && !t.isDownloadDue(model, remainingRounds) {
		return false
	} else if t.isSampled(ctx, view) {
		return true // The unit's upload has ended.
	}
	quarter := view.GetNetworkRound().GetDuration() / 4
	delay := t.client.GetTimeLeft() - 3*quarter
	if delay <= 0 { // The check-ins are already spread.
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, delay+rand.N(quarter+1))
	defer cancel()
	_, err := t.Daemon.client.WaitForRound(ctx, view.GetNetworkRound().Number)
	if err == nil {
		t.scheduleBackgroundWork(0)
	}
	return err != nil
}

// isDownloadDue applies release.IsDownloadDue. A task other than "default" computes the round once, from a countdown of
// one per round, so that it needs no view until then.
func (t *task) isDownloadDue(model *protocol.RoundModel, remainingRounds uint32) bool {
	if t.downloadRounds == nil {
		return release.IsDownloadDue(t.GetPublicKey(), model, remainingRounds)
	}
	round, isScheduled := t.downloadRounds[model.Model.Model]
	if !isScheduled {
		for round = t.getCurrentRound(); !release.IsDownloadDue(t.GetPublicKey(), model, remainingRounds); round++ {
			remainingRounds--
		}
		t.downloadRounds[model.Model.Model] = round
	}
	if round > t.getCurrentRound() {
		t.scheduleBackgroundWork(round)
	}
	return round <= t.getCurrentRound()
}

// waitForInstallSlot reports whether the unit replaces an intact model with the released one, whose
// file has hash, now.
func (t *task) waitForInstallSlot(ctx context.Context, view *client.View, hash protocol.Hash) bool {
	state := &view.GetState().Release
	isLocal := t.unsavedFiles[hash] != nil || !t.isModelExact() && t.hashFile(t.files.GetPath(t.getCopyName(hash))) == hash
	return isLocal || t.waitForDownloadSlot(ctx, view, &state.Released, min(state.DownloadRounds, maxInstallRounds))
}

// scoreCandidate prepares the score before the rounds that ask for it, so it costs no training time.
func (t *task) scoreCandidate(ctx context.Context, view *client.View) error {
	candidate := &view.GetState().Release.Candidate
	deleteErr := t.deleteUnusedCopies(&view.GetState().Release)
	file := client.GetCopyFile(candidate.Model)
	if !t.scorer.NeedsScore(view) || view.GetState().Units == t.refusingRegistry || !t.scoreRetry.isDue(view, file) ||
		!t.waitForDownloadSlot(ctx, view, &candidate.Model, candidate.DownloadRounds) {
		return deleteErr
	}
	defer debug.FreeOSMemory()
	err := t.downloadScoredModels(ctx, &view.GetState().Release)
	if err == nil {
		// A trainer that hangs in every evaluation would otherwise take the sampled rounds of the other tasks.
		if err = t.scorer.ComputeScore(ctx, view); err != nil && ctx.Err() == nil && len(t.runningTasks) > 1 {
			t.scoreRetry.scheduleRetry(view, file, true, maxInstallRetryRounds)
		}
	}
	if err == nil {
		t.state.Comparison.HasEvaluated, t.scoreRetry = true, installRetry{}
		t.logger.Info("candidate scored", "round", candidate.Model.Round)
	} else if errors.Is(err, trainer.ErrNoData) || errors.Is(err, errMonthlyLimit) {
		t.logger.Info("candidate not scored", "round", candidate.Model.Round, "cause", err)
		t.scheduleBackgroundWork(t.scoreRetry.dueRound)
		return deleteErr
	}
	return errors.Join(err, deleteErr)
}

// downloadScoredModels precedes the evaluations, which may outlast the time that downloads have.
func (t *task) downloadScoredModels(ctx context.Context, state *protocol.Release) error {
	for _, model := range []protocol.RoundModel{state.Candidate.Model, state.Released} {
		config, err := t.client.GetConfig(ctx, model.Config)
		if err == nil {
			_, err = t.loadCopy(ctx, client.GetCopyFile(model), &config.Schema)
		}
		if err != nil {
			return fmt.Errorf("download the model of round %d: %w", model.Round, err)
		}
	}
	return nil
}
