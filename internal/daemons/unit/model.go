package unit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
	view, installed, pinnedRound := d.client.GetView(), d.state.Model, d.config.PinnedRound
	fileHash := d.hashFile(d.config.ModelPath)
	isIntact := fileHash != protocol.Hash{} && fileHash == installed.FileHash
	if !isIntact && installed.FileHash != (protocol.Hash{}) {
		d.reportDamage(fmt.Errorf("%s has hash %s, expected %s", d.config.ModelPath, fileHash, installed.FileHash))
	}
	if pinnedRound != nil {
		isIntact = isIntact && d.hashFile(d.files.GetPath(pinnedModelFileName)) == fileHash
	}
	isSelected := isIntact && installed.IsPinned == (pinnedRound != nil) && (pinnedRound == nil || installed.Round == *pinnedRound)
	hasReleases := view.GetState().Version != protocol.Version1
	if isSelected && (installed.IsPinned || !hasReleases && view.Head.Last.Header.Time < installed.RefreshTime) {
		return nil
	}
	file, err := d.selectModelFile(ctx, view)
	if err != nil {
		return err
	}
	if isSelected && !installed.HasExactFrozenTensors && !d.isModelExact() {
		config, err := d.client.GetConfig(ctx, file.Config)
		if err != nil {
			return err
		}
		isSelected = len(config.Schema.ListQuantizedFrozenTensors()) == 0
	}
	if isSelected && file.Hash == installed.Source {
		d.recordModel(ctx, view, file, fileHash, installed.LossRatio)
		return nil
	}
	// Operators override a unit's own comparison with a hold, or by releasing an earlier round.
	release := &view.GetState().Release
	canDecline := isSelected && release.Released.Round > installed.Round && release.OverrideRound == installed.OverrideRound
	if view.GetRound().Number < d.installRetry.dueRound || canDecline && installed.DeclinedRound == release.Released.Round || isSelected && hasReleases && !d.waitForInstallSlot(ctx, view) {
		return nil
	}
	content, err := d.downloadModel(ctx, file)
	if err != nil {
		return err
	}
	lossRatio, isAccepted := min(installed.LossRatio, 1), true // The operators' choice is the new reference.
	err = d.checkInstallable(ctx, view, file, content)
	if err == nil && canDecline {
		lossRatio, isAccepted, err = d.compareRelease(ctx, view, content)
	}
	switch {
	case ctx.Err() != nil && (canDecline || err != nil): // An interrupted run of the trainer is repeated.
		return ctx.Err()
	case errors.Is(err, errCannotRun):
		d.installRetry.scheduleRetry(view.GetRound().Number)
		d.logger.Warn("model not installed", "source", file.Hash, "retry_round", d.installRetry.dueRound, "cause", err)
		return nil
	case err != nil:
		return err
	case !isAccepted:
		d.state.Model.DeclinedRound = release.Released.Round
		d.logger.Info("release declined, because it is worse on this stop's held-out data", "round", release.Released.Round, "installed_round", installed.Round)
		return nil
	default:
		return d.installModel(ctx, view, file, content, lossRatio)
	}
}

func (d *Daemon) selectModelFile(ctx context.Context, view *client.View) (client.ModelFile, error) {
	switch {
	case d.config.PinnedRound != nil:
		model, err := d.client.GetRoundModel(ctx, *d.config.PinnedRound)
		return client.GetExactFile(model), err
	case d.config.IsModelExact:
		return client.GetExactFile(view.GetReleasedModel()), nil
	default:
		return client.GetCopyFile(view.GetReleasedModel()), nil
	}
}

// downloadModel returns file as safetensors with the tensors of the schema.
func (d *Daemon) downloadModel(ctx context.Context, file client.ModelFile) ([]byte, error) {
	config, err := d.client.GetConfig(ctx, file.Config)
	if err != nil {
		return nil, err
	}
	for _, path := range []string{d.config.ModelPath, d.files.GetPath(pinnedModelFileName)} {
		if d.hashFile(path) == file.Hash {
			return vfs.ReadFile(d.config.FS, path)
		}
	}
	if !d.isModelExact() {
		model, err := d.loadCopy(ctx, file, &config.Schema)
		if err != nil {
			return nil, err
		}
		return model.Encode(), nil
	}
	size, _, _ := aggregate.GetFileSizes(&config.Schema)
	if err := d.reserveBytes(size); err != nil {
		return nil, err
	}
	return d.downloadInBackground(func(ctx context.Context) ([]byte, error) { return d.client.GetModel(ctx, file) })
}

func (d *Daemon) installModel(ctx context.Context, view *client.View, file client.ModelFile, content []byte, lossRatio float64) error {
	// After a power loss between the two files, an empty record causes a refresh, whereas the
	// old record would describe a model that is gone.
	d.state.Model, d.installRetry = InstalledModel{}, installRetry{}
	d.saveState()
	if err := vfs.WriteFileAtomic(d.config.FS, d.config.ModelPath, content); err != nil {
		return err
	}
	d.addPermissions(d.config.ModelPath, modelPermissions)
	if d.config.PinnedRound != nil { // A pin can outlast the retention of its model at the stores.
		if err := d.files.WriteFile(pinnedModelFileName, content); err != nil {
			return err
		}
	}
	d.recordModel(ctx, view, file, protocol.HashBytes(content), lossRatio)
	d.updateTrainerSettings(ctx, view)
	d.saveState()
	d.logger.Info("model installed", "round", d.state.Model.Round, "source", file.Hash, "path", d.config.ModelPath)
	return nil
}

func (d *Daemon) recordModel(ctx context.Context, view *client.View, file client.ModelFile, fileHash protocol.Hash, lossRatio float64) {
	round := view.GetReleasedModel().Round
	if d.config.PinnedRound != nil {
		round = *d.config.PinnedRound
	} else if foundRound, hasRound, err := d.client.FindModelRound(ctx, view, view.GetReleasedModel()); hasRound {
		round = foundRound
	} else { // Only protocol version 1 installs a replacement before its first round ends.
		d.logger.Warn("pinned_round does not select the installed model by this number", "round", round, "error", err)
	}
	interval := d.config.ModelRefreshInterval
	interval -= rand.N(interval/refreshJitterDivisor + 1)
	d.state.Model = InstalledModel{
		Source: file.Hash, FileHash: fileHash, Config: file.Config, Round: round, IsPinned: d.config.PinnedRound != nil,
		RefreshTime: view.Head.Last.Header.Time.Add(protocol.NewMilliseconds(interval)), LossRatio: lossRatio,
		OverrideRound: view.GetState().Release.OverrideRound, HasExactFrozenTensors: true,
	}
	d.metrics.modelRound.Set(float64(round))
}
