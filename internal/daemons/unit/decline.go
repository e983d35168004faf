package unit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// compareRelease applies release.CompareLocally to the released model, in content. If the losses
// cannot be measured, the verdict on the ledger stands, unless the trainer fails only on that model.
func (d *Daemon) compareRelease(ctx context.Context, view *client.View, content []byte) (lossRatio float64, isAccepted bool, err error) {
	// After a restart, LossRatio shows that a trainer command has declared the task before.
	lossRatio = d.state.Model.LossRatio
	if evaluator, canEvaluate := d.scorer.GetEvaluator(); evaluator == nil || !canEvaluate && lossRatio == 0 {
		return 0, true, nil
	}
	var releasedLoss, installedLoss float64
	installed, err := vfs.ReadFile(d.config.FS, d.config.ModelPath)
	if err == nil {
		installedLoss, err = d.evaluateFile(ctx, view, installed, d.state.Model.Config)
	}
	if err == nil {
		releasedLoss, err = d.evaluateFile(ctx, view, content, view.GetReleasedModel().Config)
		if err != nil && !errors.Is(err, trainer.ErrNoData) {
			return 0, false, fmt.Errorf("%w: %w", errCannotRun, err)
		}
	}
	if err != nil {
		d.logger.Info("release not compared with the installed model", "cause", err)
		return lossRatio, true, nil
	}
	lossRatio, isAccepted = release.CompareLocally(lossRatio, installedLoss, releasedLoss)
	return lossRatio, isAccepted, nil
}

// evaluateFile uses the readings that a forecast does. A model can tell exact ones from noisy ones,
// and be wrong only on them.
func (d *Daemon) evaluateFile(ctx context.Context, view *client.View, content []byte, modelConfigHash protocol.Hash) (float64, error) {
	config, trainerConfig, err := d.loadTrainerConfig(ctx, view, modelConfigHash)
	if err != nil {
		return 0, err
	}
	model, err := tensor.Parse(content)
	if err != nil {
		return 0, err
	}
	return d.scorer.ComputeLoss(ctx, view, config, trainer.Request{Model: model, Config: trainerConfig, IsLocal: true})
}
