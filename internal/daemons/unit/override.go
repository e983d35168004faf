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
func (t *task) followMissedOverride(ctx context.Context, view *client.View, isIntact bool) error {
	release, installed := &view.GetState().Release, &t.state.Model
	isReleaseChosen := release.IsHeld || view.GetRound().Number <= release.OverrideRound+1
	hasEarlierRelease := installed.FileHash != protocol.Hash{} && !installed.IsPinned && installed.Source != t.selectFileOf(release.Released).Hash
	if release.OverrideRound == installed.OverrideRound || release.OverrideRound == t.abandonedOverrideRound || isReleaseChosen || !hasEarlierRelease ||
		t.config.PinnedRound != nil || t.state.Comparison.LacksEvaluation {
		return nil
	}
	model, err := t.loadOverrideModel(ctx, view, isIntact)
	switch {
	case err == nil && model != nil:
		defer model.Close()
		return t.installModel(ctx, view, t.selectFileOf(t.override.model), model, min(installed.LossRatio, 1))
	case err == nil || ctx.Err() != nil || t.background.downloadContext.Err() != nil || errors.Is(err, errMonthlyLimit) || errors.Is(err, errInstallationNotDue):
		return err
	case errors.Is(err, client.ErrExpired) || errors.Is(err, errCannotRun):
		t.abandonedOverrideRound = release.OverrideRound
	case t.state.Comparison.OverrideFailureCount < maxOverrideFailureCount:
		t.state.Comparison.OverrideFailureCount++
		return fmt.Errorf("download the model that operators chose in round %d: %w", release.OverrideRound, err)
	}
	t.logger.Warn("release not compared with the model that operators chose", "override_round", release.OverrideRound, "cause", err)
	return nil
}

// loadOverrideModel returns the model of the latest override, or nil if that is the recorded or the released one.
// The caller closes it.
func (t *task) loadOverrideModel(ctx context.Context, view *client.View, isIntact bool) (*tensor.Model, error) {
	release := &view.GetState().Release
	if t.override.round != release.OverrideRound {
		summary, err := t.client.GetSummary(ctx, release.OverrideRound)
		if err != nil {
			return nil, err
		}
		proof, err := t.client.GetHeader(ctx, summary.Height)
		if err != nil {
			return nil, err
		}
		state, err := proof.State.LoadTask(t.name, t.client.NewObjectSource(ctx))
		if err != nil {
			return nil, err
		}
		t.override = releaseOverride{release.OverrideRound, state.Release.Released}
	}
	file := t.selectFileOf(t.override.model)
	switch {
	case file.Hash == t.state.Model.Source:
		t.state.Model.OverrideRound, t.state.Model.Round = release.OverrideRound, file.Round
		return nil, nil
	case t.override.model == release.Released:
		return nil, nil
	case isIntact && !t.partialDownload.HasContentOf(file.Hash) && !t.waitForInstallSlot(ctx, view, file.Hash):
		return nil, errInstallationNotDue
	}
	model, err := t.downloadModel(ctx, view, file)
	if err != nil {
		return nil, err
	}
	if err := t.checkInstallable(ctx, view, file, model); err != nil {
		model.Close()
		return nil, err
	}
	return model, nil
}
