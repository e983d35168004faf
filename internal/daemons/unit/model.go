package unit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// InstalledModel describes the file at Config.ModelPath.
type InstalledModel struct {
	// Source is the hash, on the ledger, of the model or of the 8-bit copy that was decoded.
	Source protocol.Hash `json:"source"`
	// FileHash is the SHA-256 of the file. It is zero in a record of release 0.1.0.
	FileHash protocol.Hash `json:"file_hash"`
	// Config is the hash of the model's configuration. It is zero in a record of release 0.1.0.
	Config protocol.Hash `json:"config,omitzero"`
	// FrozenBase is the hash of the base that the file names, or zero.
	FrozenBase protocol.Hash `json:"frozen_base,omitzero"`
	// Round is the round after which this was the model, as in "model get" and Config.PinnedRound.
	Round    uint64 `json:"round"`
	IsPinned bool   `json:"pinned"`
	// RefreshTime is the block time at which the daemon next compares it with the ledger.
	RefreshTime protocol.Timestamp `json:"refresh_time_ms"`
	// DeclinedRound is a later released round whose model is worse at this stop, or zero.
	DeclinedRound uint64 `json:"declined_round,omitzero"`
	// OverrideRound is that of the last state in which this was the released model.
	OverrideRound uint64 `json:"override_round,omitzero"`
	// LossRatio is the result of release.CompareLocally, or zero if no release has been compared.
	LossRatio float64 `json:"loss_ratio,omitzero"`
	// HasExactFrozenTensors is false in a record of a release before 0.3, which may have rounded them.
	HasExactFrozenTensors bool `json:"exact_frozen_tensors,omitzero"`
}

func (d *Daemon) isModelExact() bool { return d.config.IsModelExact || d.config.PinnedRound != nil }

// refreshModel installs the selected model if the installed one is due, damaged or another pin.
func (d *Daemon) refreshModel(ctx context.Context) error {
	view, pinnedRound := d.client.GetView(), d.config.PinnedRound
	fileHash := d.hashFile(d.config.ModelPath)
	if fileHash != (protocol.Hash{}) && fileHash == d.state.NextModel.FileHash {
		d.finishInstallation(ctx, view)
	}
	if d.state.Model == (InstalledModel{}) && fileHash != (protocol.Hash{}) {
		if kept := d.readKeptRecord(); kept.FileHash == fileHash {
			d.recordModel(kept)
		}
	}
	hasReleases := view.GetState().Version != protocol.Version1
	// The model of a removed pin is compared like any installed one, unless operators hold the release.
	release := &view.GetState().Release
	if pinnedRound == nil && hasReleases && d.state.Model.IsPinned && !release.IsHeld {
		d.restoreModelFromCopy()
		d.state.Model.IsPinned, fileHash = false, d.hashFile(d.config.ModelPath)
		d.backUpKeptModel()
		d.saveState()
	}
	recordedHash := d.state.Model.FileHash
	if err := d.followMissedOverride(ctx, view, fileHash == recordedHash); errors.Is(err, errInstallationNotDue) {
		return nil
	} else if err != nil {
		if fileHash != recordedHash {
			d.removeDamagedModel()
		}
		return err
	} else if d.state.Model.FileHash != recordedHash {
		fileHash = d.state.Model.FileHash
	}
	installed := d.state.Model
	isIntact := fileHash != protocol.Hash{} && fileHash == installed.FileHash
	isDamaged := !isIntact && installed.FileHash != protocol.Hash{}
	if isDamaged {
		d.reportDamage(fmt.Errorf("%s has hash %s, expected %s", d.config.ModelPath, fileHash, installed.FileHash))
	}
	if pinnedRound != nil {
		isIntact = isIntact && d.hashFile(d.files.GetPath(pinnedModelFileName)) == fileHash
	}
	isSelected := isIntact && installed.IsPinned == (pinnedRound != nil) && (pinnedRound == nil || installed.Round == *pinnedRound)
	if isSelected && (installed.IsPinned || !hasReleases && view.Head.Last.Header.Time < installed.RefreshTime) {
		return nil
	}
	file, err := d.selectModelFile(ctx, view)
	if err != nil {
		return err
	}
	// Operators override a unit's own comparison with a hold, or by releasing an earlier round.
	isDue := d.installRetry.isDue(view, file)
	isComparable := release.Released.Round > installed.Round && release.OverrideRound == installed.OverrideRound
	if isDamaged && pinnedRound == nil && !installed.IsPinned && file.Hash != installed.Source && (isComparable || file.Config != installed.Config) {
		if isSelected, err = d.restoreKeptModel(ctx, isComparable); err != nil {
			return err
		} else if isSelected {
			fileHash = installed.FileHash
		} else if fileHash != (protocol.Hash{}) {
			isDue = true
		}
	}
	if isSelected && !installed.HasExactFrozenTensors && !d.isModelExact() {
		config, err := d.client.GetConfig(ctx, file.Config)
		if err != nil {
			return err
		}
		isSelected = len(config.Schema.ListQuantizedFrozenTensors()) == 0
	}
	// The hash of a copy does not cover the frozen base.
	hasSameBase := d.isModelExact() || view.GetReleasedModel().Model.FrozenBase == installed.FrozenBase
	if isSelected && file.Hash == installed.Source && hasSameBase {
		d.recordModel(d.describeModel(ctx, view, file, fileHash, installed.LossRatio))
		d.state.Model.FrozenBase = installed.FrozenBase
		return nil
	}
	canDecline := isSelected && isComparable
	if !isDue || canDecline && installed.DeclinedRound == release.Released.Round {
		d.backUpKeptModel()
		return nil
	} else if isSelected && hasReleases && !d.waitForInstallSlot(ctx, view, file.Hash) {
		return nil
	}
	return d.replaceModel(ctx, view, file, canDecline)
}

// replaceModel installs file, unless the trainer cannot run it or, with canDecline, the comparison fails.
func (d *Daemon) replaceModel(ctx context.Context, view *client.View, file client.ModelFile, canDecline bool) error {
	model, err := d.downloadModel(ctx, view, file)
	if err != nil {
		return err
	}
	defer model.Close()
	lossRatio, isAccepted := min(d.state.Model.LossRatio, 1), true // The operators' choice is the new reference.
	err = d.checkInstallable(ctx, view, file, model)
	isArchitectureRefused := err != nil
	if err == nil && canDecline {
		lossRatio, isAccepted, err = d.compareRelease(ctx, view, model)
	}
	switch {
	case ctx.Err() != nil && (canDecline || err != nil): // An interrupted run of the trainer is repeated.
		return ctx.Err()
	case errors.Is(err, errCannotRun):
		d.installRetry.scheduleRetry(view, file, isArchitectureRefused, maxInstallRetryRounds)
		d.logger.Warn("model not installed", "source", file.Hash, "retry_round", d.installRetry.dueRound, "cause", err)
	case errors.Is(err, errNotCompared):
		d.installRetry.scheduleRetry(view, file, false, maxComparisonRetryRounds)
		d.state.Comparison.PostponedRounds += d.installRetry.intervalRounds
		d.logger.Warn("release postponed", "source", file.Hash, "retry_round", d.installRetry.dueRound, "cause", err)
	case err != nil:
		return err
	case !isAccepted:
		d.state.Model.DeclinedRound = view.GetReleasedModel().Round
		delete(d.unsavedFiles, file.Hash)
		d.logger.Info("release declined, because it is worse on this stop's held-out data", "round", d.state.Model.DeclinedRound, "installed_round", d.state.Model.Round)
	default:
		err = d.installModel(ctx, view, file, model, lossRatio)
		if err != nil && view.GetState().Version == protocol.Version1 { // Each attempt downloads another model.
			d.installRetry.scheduleRetry(view, file, true, maxInstallRetryRounds)
		}
		return err
	}
	d.backUpKeptModel()
	return nil
}

func (d *Daemon) selectModelFile(ctx context.Context, view *client.View) (client.ModelFile, error) {
	if d.config.PinnedRound != nil {
		model, err := d.client.GetRoundModel(ctx, *d.config.PinnedRound)
		return d.selectFileOf(model), err
	}
	return d.selectFileOf(view.GetReleasedModel()), nil
}

func (d *Daemon) selectFileOf(model protocol.RoundModel) client.ModelFile {
	if d.isModelExact() {
		return client.GetExactFile(model)
	}
	return client.GetCopyFile(model)
}

// downloadModel returns the model in file, which the caller closes.
func (d *Daemon) downloadModel(ctx context.Context, view *client.View, file client.ModelFile) (*tensor.Model, error) {
	config, err := d.client.GetConfig(ctx, file.Config)
	if err == nil {
		err = d.fetchFrozenBaseInBackground(config.Schema.FrozenBase)
	}
	if err != nil {
		return nil, err
	}
	for _, path := range []string{d.config.ModelPath, d.files.GetPath(pinnedModelFileName)} {
		if model := d.openIntactModel(path, file.Hash); model != nil {
			return model, nil
		}
	}
	if !d.isModelExact() {
		return d.loadCopy(ctx, file, &config.Schema)
	}
	if content := d.unsavedFiles[file.Hash]; content != nil {
		return d.prepareModel(tensor.OpenModel(bytes.NewReader(content)))
	}
	size, _, _ := aggregate.GetFileSizes(&config.Schema)
	if err := d.reserveBytes(size); err != nil {
		return nil, err
	}
	content, err := d.downloadInBackground(file, d.client.GetModel)
	if err != nil {
		return nil, err
	}
	if view.GetState().Version != protocol.Version1 || d.config.PinnedRound != nil {
		d.unsavedFiles[file.Hash] = content
	}
	return d.prepareModel(tensor.OpenModel(bytes.NewReader(content)))
}

func (d *Daemon) writeModelFile(model *tensor.Model, fileHash protocol.Hash) error {
	if err := d.makeModelDirectory(d.config.FS.PathDir(d.config.ModelPath)); err != nil {
		return err
	}
	if err := d.writeModel(d.config.ModelPath, model, fileHash); err != nil {
		return err
	}
	d.addPermissions(d.config.ModelPath, modelPermissions)
	return nil
}

// installModel saves the new record beside the old one before it replaces the file. After a failure or
// a power loss, one of them describes the file, so the next release is still compared.
func (d *Daemon) installModel(
	ctx context.Context, view *client.View, file client.ModelFile, model *tensor.Model, lossRatio float64,
) error {
	fileHash, err := hashModel(model)
	if err == nil && d.isModelExact() { // A model from a local file is read again after its verification.
		err = protocol.CheckHash("model", fileHash, file.Hash)
	}
	if err != nil {
		return err
	}
	d.state.NextModel = d.describeModel(ctx, view, file, fileHash, lossRatio)
	d.state.NextModel.FrozenBase = model.FrozenBase
	d.modelFileMutex.Lock()
	defer d.modelFileMutex.Unlock()
	if err := d.writeState(); err != nil {
		return err
	}
	if err := d.writeModelFile(model, fileHash); err != nil {
		return err
	}
	if d.config.PinnedRound != nil { // A pin can outlast the retention of its model at the stores.
		err = d.writeModel(d.files.GetPath(pinnedModelFileName), model, fileHash)
	}
	d.finishInstallation(ctx, view)
	return err
}

// finishInstallation records that ModelPath holds NextModel.
func (d *Daemon) finishInstallation(ctx context.Context, view *client.View) {
	d.recordModel(d.state.NextModel)
	d.state.NextModel, d.installRetry = InstalledModel{}, installRetry{}
	d.state.Comparison.endPostponement()
	d.updateTrainerSettings(ctx, view)
	d.saveState()
	d.removeFile(d.files.GetPath(keptModelFileName))
	d.removeFile(d.files.GetPath(keptRecordFileName))
	delete(d.unsavedFiles, d.state.Model.FileHash)
	d.logger.Info("model installed", "round", d.state.Model.Round, "source", d.state.Model.Source, "path", d.config.ModelPath)
}

func (d *Daemon) recordModel(model InstalledModel) {
	d.state.Model = model
	d.metrics.modelRound.Set(float64(model.Round))
}

func (d *Daemon) describeModel(ctx context.Context, view *client.View, file client.ModelFile, fileHash protocol.Hash, lossRatio float64) InstalledModel {
	round := view.GetReleasedModel().Round
	if d.config.PinnedRound != nil {
		round = *d.config.PinnedRound
	} else if view.GetState().Version != protocol.Version1 {
		round = file.Round
	} else if foundRound, hasRound, err := d.client.FindModelRound(ctx, view, view.GetReleasedModel()); hasRound {
		round = foundRound
	} else { // Only protocol version 1 installs a replacement before its first round ends.
		d.logger.Warn("pinned_round does not select the installed model by this number", "round", round, "error", err)
	}
	interval := d.config.ModelRefreshInterval
	interval -= rand.N(interval/refreshJitterDivisor + 1)
	return InstalledModel{
		Source: file.Hash, FileHash: fileHash, Config: file.Config, Round: round, IsPinned: d.config.PinnedRound != nil,
		RefreshTime: view.Head.Last.Header.Time.Add(protocol.NewMilliseconds(interval)), LossRatio: lossRatio,
		OverrideRound: view.GetState().Release.OverrideRound, HasExactFrozenTensors: true,
	}
}
