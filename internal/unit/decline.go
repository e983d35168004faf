package unit

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/vfs"
)

// maxInstalledLossRatio limits a release's held-out loss at this stop, over that of the installed
// model. The ledger cannot tell a harmed minority from false scores, but a stop trusts its own.
const maxInstalledLossRatio = 1.2

// isHarmfulRelease reports whether the released model, in content, is far worse at this stop than
// the installed one. If that cannot be measured, the verdict on the ledger stands.
func (d *Daemon) isHarmfulRelease(ctx context.Context, view *client.View, content []byte) bool {
	if _, canEvaluate := d.scorer.getEvaluator(); !canEvaluate {
		return false
	}
	var releasedLoss, installedLoss float64
	installed, err := vfs.ReadFile(d.config.FS, d.config.ModelPath)
	if err == nil {
		installedLoss, err = d.evaluateFile(ctx, view, installed)
	}
	if err == nil {
		releasedLoss, err = d.evaluateFile(ctx, view, content)
	}
	if err != nil {
		d.logger.Info("release not compared with the installed model", "cause", err)
	}
	return err == nil && releasedLoss > maxInstalledLossRatio*installedLoss
}

func (d *Daemon) evaluateFile(ctx context.Context, view *client.View, content []byte) (float64, error) {
	config, err := d.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return 0, err
	}
	model, err := tensor.Parse(content)
	if err != nil {
		return 0, err
	}
	return d.scorer.computeLoss(ctx, view, config, model, config.Parameters.TrainerConfig)
}
