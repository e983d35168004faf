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

func (d *Daemon) getCopyName(hash protocol.Hash) string {
	return d.config.FS.PathJoin(copyDirectoryName, hash.String())
}

// loadCopy returns a decoded 8-bit copy. It downloads and keeps one that is missing or damaged, so
// a candidate costs no second download when it is released.
func (d *Daemon) loadCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) (*tensor.Model, error) {
	view := d.client.GetView()
	if err := d.fetchFrozenBaseInBackground(schema.FrozenBase); err != nil {
		return nil, err
	}
	data, err := d.readOrDownloadCopy(file, schema)
	if err != nil {
		return nil, err
	}
	return d.decodeCopy(ctx, view, file.Hash, schema, data, func(exactFile client.ModelFile) ([]byte, error) {
		return d.downloadInBackground(exactFile, d.client.GetModel)
	})
}

func (d *Daemon) readOrDownloadCopy(file client.ModelFile, schema *protocol.Schema) ([]byte, error) {
	if data := d.unsavedFiles[file.Hash]; data != nil {
		return data, nil
	}
	_, size, _ := aggregate.GetFileSizes(schema)
	name := d.getCopyName(file.Hash)
	data, err := d.files.readLimitedFile(name, int64(size))
	if protocol.HashBytes(data) == file.Hash {
		return data, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.reportDamage(errors.Join(fmt.Errorf("%s does not have the hash in its name", d.files.GetPath(name)), err))
	}
	if err := d.reserveBytes(size); err != nil {
		return nil, err
	}
	data, err = d.downloadInBackground(file, func(ctx context.Context, file client.ModelFile) ([]byte, error) {
		return d.copies.GetCopy(ctx, file, schema)
	})
	if err != nil {
		return nil, err
	}
	if d.client.GetView().GetState().Version != protocol.Version1 {
		if err := errors.Join(vfs.MakeDirectory(d.config.FS, d.files.GetPath(copyDirectoryName)), d.files.WriteFile(name, data)); err != nil {
			d.unsavedFiles[file.Hash] = data
			d.logger.Warn("saving a model copy failed", "error", err)
		}
	}
	return data, nil
}

// deleteUnusedCopies keeps only the copies that state names.
func (d *Daemon) deleteUnusedCopies(state *protocol.Release) error {
	maps.DeleteFunc(d.unsavedFiles, func(hash protocol.Hash, _ []byte) bool {
		return hash != d.state.Model.FileHash && hash != d.state.NextModel.FileHash && !slices.ContainsFunc(state.ListModels(), func(model protocol.RoundModel) bool {
			return model.Model.Quantized == hash || model.Model.Model == hash
		})
	})
	path := d.files.GetPath(copyDirectoryName)
	names, err := d.config.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !slices.ContainsFunc(state.ListModels(), func(model protocol.RoundModel) bool { return model.Model.Quantized.String() == name }) {
			err = errors.Join(err, d.config.FS.Remove(d.config.FS.PathJoin(path, name)))
		}
	}
	return err
}

// waitForDownloadSlot reports whether the unit downloads model now, with remainingRounds left to
// do so. The downloads of a fleet then avoid the start of a round, which belongs to its sample.
func (d *Daemon) waitForDownloadSlot(ctx context.Context, view *client.View, model *protocol.RoundModel, remainingRounds uint32) bool {
	hasStarted := d.partialDownload.HasContentOf(model.Model.Model) || d.partialDownload.HasContentOf(model.Model.Quantized)
	if !hasStarted && !release.IsDownloadDue(d.GetPublicKey(), model, remainingRounds) {
		return false
	} else if view.GetRound().IsSampled(d.GetPublicKey()) {
		return true // The unit's upload has ended.
	}
	quarter := view.GetRound().GetDuration() / 4
	delay := d.client.GetTimeLeft() - 3*quarter
	if delay <= 0 { // The check-ins are already spread.
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, delay+rand.N(quarter+1))
	defer cancel()
	_, err := d.client.WaitForRound(ctx, view.GetRound().Number)
	return err != nil
}

// waitForInstallSlot reports whether the unit replaces an intact model with the released one, whose
// file has hash, now.
func (d *Daemon) waitForInstallSlot(ctx context.Context, view *client.View, hash protocol.Hash) bool {
	state := &view.GetState().Release
	isLocal := d.unsavedFiles[hash] != nil || !d.isModelExact() && d.hashFile(d.files.GetPath(d.getCopyName(hash))) == hash
	return isLocal || d.waitForDownloadSlot(ctx, view, &state.Released, min(state.DownloadRounds, maxInstallRounds))
}

// scoreCandidate prepares the score before the rounds that ask for it, so it costs no training time.
func (d *Daemon) scoreCandidate(ctx context.Context) error {
	view := d.client.GetView()
	candidate := &view.GetState().Release.Candidate
	deleteErr := d.deleteUnusedCopies(&view.GetState().Release)
	if !d.scorer.NeedsScore(view) || view.GetState().Units == d.refusingRegistry || !d.waitForDownloadSlot(ctx, view, &candidate.Model, candidate.DownloadRounds) {
		return deleteErr
	}
	defer debug.FreeOSMemory()
	err := d.downloadScoredModels(ctx, &view.GetState().Release)
	if err == nil {
		err = d.scorer.ComputeScore(ctx, view)
	}
	if err == nil {
		d.state.Comparison.HasEvaluated = true
		d.logger.Info("candidate scored", "round", candidate.Model.Round)
	} else if errors.Is(err, trainer.ErrNoData) || errors.Is(err, errMonthlyLimit) {
		d.logger.Info("candidate not scored", "round", candidate.Model.Round, "cause", err)
		return deleteErr
	}
	return errors.Join(err, deleteErr)
}

// downloadScoredModels precedes the evaluations, which may outlast the time that downloads have.
func (d *Daemon) downloadScoredModels(ctx context.Context, state *protocol.Release) error {
	for _, model := range []protocol.RoundModel{state.Candidate.Model, state.Released} {
		config, err := d.client.GetConfig(ctx, model.Config)
		if err == nil {
			_, err = d.loadCopy(ctx, client.GetCopyFile(model), &config.Schema)
		}
		if err != nil {
			return fmt.Errorf("download the model of round %d: %w", model.Round, err)
		}
	}
	return nil
}
