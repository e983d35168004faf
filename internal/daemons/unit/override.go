package unit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// releaseOverride is the latest hold, or release of an earlier round, that the unit has looked up.
type releaseOverride struct {
	// round is Release.OverrideRound, and model the released model at its end.
	round uint64
	model protocol.RoundModel
}

// errInstallationNotDue reports a download that waits for a later round.
var errInstallationNotDue = errors.New("the installation is not due yet")

// followMissedOverride installs the model that operators chose in an override that a later release has
// followed, so that the unit compares that release as if it had been online. If that model has expired, cannot
// run or stays unavailable, the record keeps its earlier OverrideRound, and the release needs no comparison.
// isIntact tells that ModelPath holds the recorded model.
func (d *Daemon) followMissedOverride(ctx context.Context, view *client.View, isIntact bool) error {
	release, installed := &view.GetState().Release, &d.state.Model
	isReleaseChosen := release.IsHeld || view.GetRound().Number <= release.OverrideRound+1
	hasEarlierRelease := installed.FileHash != protocol.Hash{} && !installed.IsPinned && installed.Source != d.selectFileOf(release.Released).Hash
	if release.OverrideRound == installed.OverrideRound || release.OverrideRound == d.abandonedOverrideRound || isReleaseChosen || !hasEarlierRelease ||
		d.config.PinnedRound != nil || d.state.Comparison.LacksEvaluation {
		return nil
	}
	model, err := d.loadOverrideModel(ctx, view, isIntact)
	switch {
	case err == nil && model != nil:
		defer model.Close()
		return d.installModel(ctx, view, d.selectFileOf(d.override.model), model, min(installed.LossRatio, 1))
	case err == nil || ctx.Err() != nil || d.background.downloadContext.Err() != nil || errors.Is(err, errMonthlyLimit) || errors.Is(err, errInstallationNotDue):
		return err
	case errors.Is(err, client.ErrExpired) || errors.Is(err, errCannotRun):
		d.abandonedOverrideRound = release.OverrideRound
	case d.state.Comparison.OverrideFailureCount < maxOverrideFailureCount:
		d.state.Comparison.OverrideFailureCount++
		return fmt.Errorf("download the model that operators chose in round %d: %w", release.OverrideRound, err)
	}
	d.logger.Warn("release not compared with the model that operators chose", "override_round", release.OverrideRound, "cause", err)
	return nil
}

// loadOverrideModel returns the model of the latest override, or nil if that is the recorded or the released one.
// The caller closes it.
func (d *Daemon) loadOverrideModel(ctx context.Context, view *client.View, isIntact bool) (*tensor.Model, error) {
	release := &view.GetState().Release
	if d.override.round != release.OverrideRound {
		summary, err := d.client.GetSummary(ctx, release.OverrideRound)
		if err != nil {
			return nil, err
		}
		proof, err := d.client.GetHeader(ctx, summary.Height)
		if err != nil {
			return nil, err
		}
		d.override = releaseOverride{release.OverrideRound, proof.State.Release.Released}
	}
	file := d.selectFileOf(d.override.model)
	switch {
	case file.Hash == d.state.Model.Source:
		d.state.Model.OverrideRound, d.state.Model.Round = release.OverrideRound, file.Round
		return nil, nil
	case d.override.model == release.Released:
		return nil, nil
	case isIntact && !d.partialDownload.HasContentOf(file.Hash) && !d.waitForInstallSlot(ctx, view, file.Hash):
		return nil, errInstallationNotDue
	}
	model, err := d.downloadModel(ctx, view, file)
	if err != nil {
		return nil, err
	}
	if err := d.checkInstallable(ctx, view, file, model); err != nil {
		model.Close()
		return nil, err
	}
	return model, nil
}
