package unit

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// background is the state of the work between sampled rounds, which the next one preempts.
type background struct {
	// downloadContext is that of the model downloads of the running work.
	downloadContext context.Context
	// isComputationStarved tells that the last work was preempted outside a download. The next one
	// then finishes its trainer runs, or a unit that is always sampled might never score or install.
	isComputationStarved, isDownloadPreempted bool
}

// runBackgroundWork performs everything but the update, until a round after round samples the unit.
func (d *Daemon) runBackgroundWork(stepContext context.Context, round uint64) {
	d.client.RunUntilSampled(stepContext, round, func(preemptible context.Context) {
		ctx := preemptible
		if d.background.isComputationStarved {
			ctx = stepContext
		}
		d.background = background{downloadContext: preemptible}
		d.sendDueReport(preemptible)
		d.checkPendingUpgrade(preemptible)
		dueTasks, err := d.listDueTasks(preemptible)
		if err != nil && preemptible.Err() == nil {
			d.logger.Warn("loading the tasks failed", "error", err)
		}
		for _, t := range dueTasks {
			t.runBackgroundJob(ctx, "model refresh failed", t.refreshModel)
			t.runBackgroundJob(ctx, "candidate scoring failed", t.scoreCandidate)
		}
		d.background.isComputationStarved = errors.Is(context.Cause(ctx), client.ErrPreempted) && !d.background.isDownloadPreempted
		d.resolveOutcomes(preemptible)
		if err := d.scrubNextReceipt(preemptible); err != nil && preemptible.Err() == nil {
			d.logger.Warn("receipt repair failed", "error", err)
		}
		for _, t := range dueTasks {
			t.runBackgroundJob(preemptible, "frozen base is incomplete", t.maintainFrozenBases)
			if view := t.client.GetView(); t != d.defaultTask && view != nil { // Every step does this for "default".
				t.updateTrainerSettings(preemptible, view)
				t.saveState()
			}
		}
		// These are last, because each may last until the deadline.
		if err := d.prefetchNextCopy(preemptible); err != nil && stepContext.Err() == nil {
			d.logger.Info("prefetch unfinished; the download continues in the sampled round", "cause", err)
		}
		for _, t := range dueTasks {
			t.runBackgroundJob(preemptible, "frozen base of the next model is incomplete", t.fetchDelayedBase)
		}
	})
}

// listDueTasks returns the tasks with background work. The view of any but "default" costs requests, so such a task
// is due only after it has sampled the unit, its release tag or its model file has changed, or in its dueRound.
func (d *Daemon) listDueTasks(ctx context.Context) ([]*task, error) {
	view, dueTasks := d.client.GetView(), []*task{d.defaultTask}
	directory, err := d.client.ListTasks(ctx, view)
	if err == nil {
		err = d.updateRunningTasks(ctx, view)
	}
	if err != nil {
		return dueTasks, err
	}
	for _, t := range d.runningTasks[1:] {
		tag := view.GetState().GetReleaseTag(directory, t.name)
		isDamaged := t.state.Model.FileHash != protocol.Hash{} && d.hashFile(t.config.ModelPath) != t.state.Model.FileHash
		if tag != t.releaseTag || t.downloadRounds == nil {
			t.releaseTag, t.dueRound, t.downloadRounds = tag, 0, map[protocol.Hash]uint64{}
		}
		// A proposal can shorten or end a delay without changing the tag.
		isDelayStale := t.delayGovernance != protocol.Hash{} && t.delayGovernance != view.GetState().Governance
		if t.dueRound <= view.GetRound().Number || isDamaged || isDelayStale {
			dueTasks, t.dueRound = append(dueTasks, t), math.MaxUint64
		}
	}
	// A slow download or trainer of one task must not always precede the work of another.
	rand.Shuffle(len(dueTasks), func(i, j int) { dueTasks[i], dueTasks[j] = dueTasks[j], dueTasks[i] })
	return dueTasks, nil
}

// scheduleBackgroundWork makes the task due in round at the latest.
func (t *task) scheduleBackgroundWork(round uint64) { t.dueRound = min(t.dueRound, round) }

// runBackgroundJob calls job with the latest view, and schedules it again unless it has finished.
func (t *task) runBackgroundJob(ctx context.Context, failureMessage string, job func(context.Context, *client.View) error) {
	preemptible := t.background.downloadContext
	view, err := t.loadView(preemptible)
	// All jobs of a task that awaits its start need its model.
	if err == nil && preemptible.Err() == nil && (view.GetState().Delay.HasReplacement() || t.waitForDelaySlot(view)) {
		err = job(ctx, view)
	}
	if err != nil && preemptible.Err() == nil {
		t.logger.Warn(failureMessage, "error", err)
	}
	if err != nil || preemptible.Err() != nil {
		t.scheduleBackgroundWork(0)
	}
	for _, round := range []uint64{t.installRetry.dueRound, t.scoreRetry.dueRound} {
		if round > t.getCurrentRound() {
			t.scheduleBackgroundWork(round)
		}
	}
}

// downloadInBackground calls download with the context that the next sampled round cancels. The next
// call for file continues where that stopped.
func (t *task) downloadInBackground(file client.ModelFile, download func(context.Context, client.ModelFile) ([]byte, error)) ([]byte, error) {
	file.Partial = &t.partialDownload
	data, err := download(t.background.downloadContext, file)
	if err != nil && errors.Is(context.Cause(t.background.downloadContext), client.ErrPreempted) {
		t.background.isDownloadPreempted = true
		t.logger.Info("model download postponed for a sampled round")
	}
	return data, err
}
