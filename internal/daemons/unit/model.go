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

func (t *task) isModelExact() bool { return t.config.IsModelExact || t.config.PinnedRound != nil }

// refreshModel installs the selected model if the installed one is due, damaged or another pin.
func (t *task) refreshModel(ctx context.Context, view *client.View) error {
	if t.config.ModelPath == "" {
		return nil
	}
	pinnedRound := t.config.PinnedRound
	fileHash := t.hashFile(t.config.ModelPath)
	if fileHash != (protocol.Hash{}) && fileHash == t.state.NextModel.FileHash {
		t.finishInstallation(ctx, view)
	}
	if t.state.Model == (InstalledModel{}) && fileHash != (protocol.Hash{}) {
		if kept := t.readKeptRecord(); kept.FileHash == fileHash {
			t.recordModel(kept)
		}
	}
	hasReleases := view.GetState().Version != protocol.Version1
	// The model of a removed pin is compared like any installed one, unless operators hold the release.
	release := &view.GetState().Release
	if pinnedRound == nil && hasReleases && t.state.Model.IsPinned && !release.IsHeld {
		t.restoreModelFromCopy()
		t.state.Model.IsPinned, fileHash = false, t.hashFile(t.config.ModelPath)
		t.backUpKeptModel()
		t.saveState()
	}
	recordedHash := t.state.Model.FileHash
	if err := t.followMissedOverride(ctx, view, fileHash == recordedHash); errors.Is(err, errInstallationNotDue) {
		return nil
	} else if err != nil {
		if fileHash != recordedHash {
			t.removeDamagedModel()
		}
		return err
	} else if t.state.Model.FileHash != recordedHash {
		fileHash = t.state.Model.FileHash
	}
	installed := t.state.Model
	isIntact := fileHash != protocol.Hash{} && fileHash == installed.FileHash
	isDamaged := !isIntact && installed.FileHash != protocol.Hash{}
	if isDamaged {
		t.reportDamage(fmt.Errorf("%s has hash %s, expected %s", t.config.ModelPath, fileHash, installed.FileHash))
	}
	if pinnedRound != nil {
		isIntact = isIntact && t.hashFile(t.files.GetPath(pinnedModelFileName)) == fileHash
	}
	isSelected := isIntact && installed.IsPinned == (pinnedRound != nil) && (pinnedRound == nil || installed.Round == *pinnedRound)
	if isSelected && (installed.IsPinned || !hasReleases && view.Head.Last.Header.Time < installed.RefreshTime) {
		return nil
	}
	file, err := t.selectModelFile(ctx, view)
	if err != nil {
		return err
	}
	// Operators override a unit's own comparison with a hold, or by releasing an earlier round.
	isDue := t.installRetry.isDue(view, file)
	isComparable := release.Released.Round > installed.Round && release.OverrideRound == installed.OverrideRound
	if isDamaged && pinnedRound == nil && !installed.IsPinned && file.Hash != installed.Source && (isComparable || file.Config != installed.Config) {
		if isSelected, err = t.restoreKeptModel(ctx, isComparable); err != nil {
			return err
		} else if isSelected {
			fileHash = installed.FileHash
		} else if fileHash != (protocol.Hash{}) {
			isDue = true
		}
	}
	if isSelected && !installed.HasExactFrozenTensors && !t.isModelExact() {
		config, err := t.client.GetConfig(ctx, file.Config)
		if err != nil {
			return err
		}
		isSelected = len(config.Schema.ListQuantizedFrozenTensors()) == 0
	}
	// The hash of a copy does not cover the frozen base.
	hasSameBase := t.isModelExact() || view.GetReleasedModel().Model.FrozenBase == installed.FrozenBase
	if isSelected && file.Hash == installed.Source && hasSameBase {
		t.recordModel(t.describeModel(ctx, view, file, fileHash, installed.LossRatio))
		t.state.Model.FrozenBase = installed.FrozenBase
		return nil
	}
	canDecline := isSelected && isComparable
	if !isDue || canDecline && installed.DeclinedRound == release.Released.Round {
		t.backUpKeptModel()
		return nil
	} else if isSelected && hasReleases && !t.waitForInstallSlot(ctx, view, file.Hash) {
		return nil
	}
	return t.replaceModel(ctx, view, file, canDecline)
}

// replaceModel installs file, unless the trainer cannot run it or, with canDecline, the comparison fails.
func (t *task) replaceModel(ctx context.Context, view *client.View, file client.ModelFile, canDecline bool) error {
	model, err := t.downloadModel(ctx, view, file)
	if err != nil {
		return err
	}
	defer model.Close()
	lossRatio, isAccepted := min(t.state.Model.LossRatio, 1), true // The operators' choice is the new reference.
	err = t.checkInstallable(ctx, view, file, model)
	isArchitectureRefused := err != nil
	if err == nil && canDecline {
		lossRatio, isAccepted, err = t.compareRelease(ctx, view, model)
	}
	switch {
	case ctx.Err() != nil && (canDecline || err != nil): // An interrupted run of the trainer is repeated.
		return ctx.Err()
	case errors.Is(err, errCannotRun):
		t.installRetry.scheduleRetry(view, file, isArchitectureRefused, maxInstallRetryRounds)
		t.logger.Warn("model not installed", "source", file.Hash, "retry_round", t.installRetry.dueRound, "cause", err)
	case errors.Is(err, errNotCompared):
		t.installRetry.scheduleRetry(view, file, false, maxComparisonRetryRounds)
		t.state.Comparison.PostponedRounds += t.installRetry.intervalRounds
		t.logger.Warn("release postponed", "source", file.Hash, "retry_round", t.installRetry.dueRound, "cause", err)
	case err != nil:
		return err
	case !isAccepted:
		t.state.Model.DeclinedRound = view.GetReleasedModel().Round
		delete(t.unsavedFiles, file.Hash)
		t.logger.Info("release declined, because it is worse on this stop's held-out data", "round", t.state.Model.DeclinedRound, "installed_round", t.state.Model.Round)
	default:
		err = t.installModel(ctx, view, file, model, lossRatio)
		if err != nil && view.GetState().Version == protocol.Version1 { // Each attempt downloads another model.
			t.installRetry.scheduleRetry(view, file, true, maxInstallRetryRounds)
		}
		return err
	}
	t.backUpKeptModel()
	return nil
}

func (t *task) selectModelFile(ctx context.Context, view *client.View) (client.ModelFile, error) {
	if t.config.PinnedRound != nil {
		model, err := t.client.GetRoundModel(ctx, *t.config.PinnedRound)
		return t.selectFileOf(model), err
	}
	return t.selectFileOf(view.GetReleasedModel()), nil
}

func (t *task) selectFileOf(model protocol.RoundModel) client.ModelFile {
	if t.isModelExact() {
		return client.GetExactFile(model)
	}
	return client.GetCopyFile(model)
}

// downloadModel returns the model in file, which the caller closes.
func (t *task) downloadModel(ctx context.Context, view *client.View, file client.ModelFile) (*tensor.Model, error) {
	config, err := t.client.GetConfig(ctx, file.Config)
	if err == nil {
		err = t.fetchFrozenBaseInBackground(config.Schema.FrozenBase)
	}
	if err != nil {
		return nil, err
	}
	for _, path := range []string{t.config.ModelPath, t.files.GetPath(pinnedModelFileName)} {
		if model := t.openIntactModel(path, file.Hash); model != nil {
			return model, nil
		}
	}
	if !t.isModelExact() {
		return t.loadCopy(ctx, file, &config.Schema)
	}
	if content := t.unsavedFiles[file.Hash]; content != nil {
		return t.prepareModel(tensor.OpenModel(bytes.NewReader(content)))
	}
	size, _, _ := aggregate.GetFileSizes(&config.Schema)
	if err := t.reserveBytes(size); err != nil {
		return nil, err
	}
	content, err := t.downloadInBackground(file, t.client.GetModel)
	if err != nil {
		return nil, err
	}
	if view.GetState().Version != protocol.Version1 || t.config.PinnedRound != nil {
		t.unsavedFiles[file.Hash] = content
	}
	return t.prepareModel(tensor.OpenModel(bytes.NewReader(content)))
}

func (t *task) writeModelFile(model *tensor.Model, fileHash protocol.Hash) error {
	if err := t.makeModelDirectory(t.config.FS.PathDir(t.config.ModelPath)); err != nil {
		return err
	}
	if err := t.writeModel(t.config.ModelPath, model, fileHash); err != nil {
		return err
	}
	t.addPermissions(t.config.ModelPath, modelPermissions)
	return nil
}

// installModel saves the new record beside the old one before it replaces the file. After a failure or
// a power loss, one of them describes the file, so the next release is still compared.
func (t *task) installModel(
	ctx context.Context, view *client.View, file client.ModelFile, model *tensor.Model, lossRatio float64,
) error {
	fileHash, err := hashModel(model)
	if err == nil && t.isModelExact() { // A model from a local file is read again after its verification.
		err = protocol.CheckHash("model", fileHash, file.Hash)
	}
	if err != nil {
		return err
	}
	t.state.NextModel = t.describeModel(ctx, view, file, fileHash, lossRatio)
	t.state.NextModel.FrozenBase = model.FrozenBase
	t.modelFileMutex.Lock()
	defer t.modelFileMutex.Unlock()
	if err := t.writeState(); err != nil {
		return err
	}
	if err := t.writeModelFile(model, fileHash); err != nil {
		return err
	}
	if t.config.PinnedRound != nil { // A pin can outlast the retention of its model at the stores.
		err = t.writeModel(t.files.GetPath(pinnedModelFileName), model, fileHash)
	}
	t.finishInstallation(ctx, view)
	return err
}

// finishInstallation records that ModelPath holds NextModel.
func (t *task) finishInstallation(ctx context.Context, view *client.View) {
	t.recordModel(t.state.NextModel)
	t.state.NextModel, t.installRetry = InstalledModel{}, installRetry{}
	t.state.Comparison.endPostponement()
	t.updateTrainerSettings(ctx, view)
	t.saveState()
	t.removeFile(t.files.GetPath(keptModelFileName))
	t.removeFile(t.files.GetPath(keptRecordFileName))
	delete(t.unsavedFiles, t.state.Model.FileHash)
	t.logger.Info("model installed", "round", t.state.Model.Round, "source", t.state.Model.Source, "path", t.config.ModelPath)
}

func (t *task) recordModel(model InstalledModel) {
	t.state.Model = model
	if t.metrics.taskModelRounds.WithLabelValues(t.name.String()).Set(float64(model.Round)); t == t.defaultTask {
		t.metrics.modelRound.Set(float64(model.Round))
	}
}

func (t *task) describeModel(ctx context.Context, view *client.View, file client.ModelFile, fileHash protocol.Hash, lossRatio float64) InstalledModel {
	round := view.GetReleasedModel().Round
	if t.config.PinnedRound != nil {
		round = *t.config.PinnedRound
	} else if view.GetState().Version != protocol.Version1 {
		round = file.Round
	} else if foundRound, hasRound, err := t.client.FindModelRound(ctx, view, view.GetReleasedModel()); hasRound {
		round = foundRound
	} else { // Only protocol version 1 installs a replacement before its first round ends.
		t.logger.Warn("pinned_round does not select the installed model by this number", "round", round, "error", err)
	}
	interval := t.config.ModelRefreshInterval
	interval -= rand.N(interval/refreshJitterDivisor + 1)
	return InstalledModel{
		Source: file.Hash, FileHash: fileHash, Config: file.Config, Round: round, IsPinned: t.config.PinnedRound != nil,
		RefreshTime: view.Head.Last.Header.Time.Add(protocol.NewMilliseconds(interval)), LossRatio: lossRatio,
		OverrideRound: view.GetState().Release.OverrideRound, HasExactFrozenTensors: true,
	}
}
