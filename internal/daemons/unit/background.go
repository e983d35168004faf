package unit

import (
	"context"
	"errors"

	"github.com/ciderlane/fedledger/client"
)

// background is the state of the tasks between sampled rounds, which the next one preempts.
type background struct {
	// downloadContext is that of the model downloads of the running tasks.
	downloadContext context.Context
	// isComputationStarved tells that the last tasks were preempted outside a download. The next ones
	// then finish their trainer runs, or a unit that is always sampled might never score or install.
	isComputationStarved, isDownloadPreempted bool
}

// runBackgroundTasks performs everything but the update, until a round after round samples the unit.
func (d *Daemon) runBackgroundTasks(stepContext context.Context, round uint64) {
	d.client.RunUntilSampled(stepContext, round, func(preemptible context.Context) {
		ctx := preemptible
		if d.background.isComputationStarved {
			ctx = stepContext
		}
		d.background = background{downloadContext: preemptible}
		d.sendDueReport(preemptible)
		d.checkPendingUpgrade(preemptible)
		if err := d.refreshModel(ctx); err != nil && preemptible.Err() == nil {
			d.logger.Warn("model refresh failed", "error", err)
		}
		if preemptible.Err() == nil {
			if err := d.scoreCandidate(ctx); err != nil && preemptible.Err() == nil {
				d.logger.Warn("candidate scoring failed", "error", err)
			}
		}
		d.background.isComputationStarved = errors.Is(context.Cause(ctx), client.ErrPreempted) && !d.background.isDownloadPreempted
		d.resolveOutcomes(preemptible)
		if err := d.scrubNextReceipt(preemptible); err != nil && preemptible.Err() == nil {
			d.logger.Warn("receipt repair failed", "error", err)
		}
		if err := d.maintainFrozenBases(preemptible); err != nil && preemptible.Err() == nil {
			d.logger.Warn("frozen base is incomplete", "error", err)
		}
		// It is last, because it may last until the deadline.
		if err := d.prefetchCopy(preemptible); err != nil && stepContext.Err() == nil {
			d.logger.Info("prefetch unfinished; the download continues in the sampled round", "cause", err)
		}
	})
}

// downloadInBackground calls download with the context that the next sampled round cancels. The next
// call for file continues where that stopped.
func (d *Daemon) downloadInBackground(file client.ModelFile, download func(context.Context, client.ModelFile) ([]byte, error)) ([]byte, error) {
	file.Partial = &d.partialDownload
	data, err := download(d.background.downloadContext, file)
	if err != nil && errors.Is(context.Cause(d.background.downloadContext), client.ErrPreempted) {
		d.background.isDownloadPreempted = true
		d.logger.Info("model download postponed for a sampled round")
	}
	return data, err
}
