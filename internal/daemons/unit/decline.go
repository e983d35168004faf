package unit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

var (
	// errNotCompared reports a local comparison that could not run, and is repeated.
	errNotCompared = errors.New("the release could not be compared with the installed model")
	// errNoEvaluation reports a unit that has no trainer or data for any comparison.
	errNoEvaluation = errors.New("the unit cannot evaluate models")
)

// comparisonState is what the local comparison must remember across restarts.
type comparisonState struct {
	// CanEvaluate tells that the trainer has declared that task, and HasEvaluated that it had held-out data.
	CanEvaluate  bool `json:"can_evaluate,omitzero"`
	HasEvaluated bool `json:"has_evaluated,omitzero"`
	// LacksEvaluation tells that the trainer has declared its tasks without that one.
	LacksEvaluation bool `json:"lacks_evaluation,omitzero"`
	// PostponedRounds is the wait since the last comparison or installation. InstalledFailureCount
	// counts the attempts in it in which the trainer failed only on the installed model.
	PostponedRounds       uint64 `json:"postponed_rounds,omitzero"`
	InstalledFailureCount int    `json:"installed_failure_count,omitzero"`
	// OverrideFailureCount counts the failed attempts in it to install the model of a missed override.
	OverrideFailureCount int `json:"override_failure_count,omitzero"`
}

func (c *comparisonState) endPostponement() {
	c.PostponedRounds, c.InstalledFailureCount, c.OverrideFailureCount = 0, 0, 0
}

// taskDeclarer is a trainer whose tasks are unknown until its first result.
type taskDeclarer interface{ HasDeclaredTasks() bool }

func (d *Daemon) hasDeclaredTasks() bool {
	declarer, isDeclarer := d.config.Trainer.(taskDeclarer)
	return !isDeclarer || declarer.HasDeclaredTasks()
}

// recordDeclaredTasks keeps the declaration of the trainer for the time after a restart.
func (d *Daemon) recordDeclaredTasks() {
	if d.hasDeclaredTasks() {
		_, canEvaluate := d.scorer.GetEvaluator()
		d.state.Comparison.CanEvaluate, d.state.Comparison.LacksEvaluation = canEvaluate, !canEvaluate
		forecaster, isForecaster := d.config.Trainer.(trainer.Forecaster)
		d.state.CanPredict = isForecaster && forecaster.CanPredict()
		architectures := trainer.ListArchitectures(d.config.Trainer)
		d.state.Architectures = architectures[:min(len(architectures), len(protocol.UnitReportExtension{}.Architectures))]
	}
}

// compareRelease applies release.CompareLocally to the released model, in content. It fails with
// errCannotRun if the trainer fails only on that model, and with errNotCompared until the losses can be
// measured. The verdict on the ledger stands for a unit that cannot evaluate, and after maxPostponedRounds.
func (d *Daemon) compareRelease(ctx context.Context, view *client.View, released *tensor.Model) (
	lossRatio float64, isAccepted bool, err error,
) {
	comparison, lossRatio := &d.state.Comparison, d.state.Model.LossRatio
	installedLoss, releasedLoss, err := d.measureLosses(ctx, view, released)
	switch {
	case err == nil:
		comparison.HasEvaluated = true
		comparison.endPostponement()
		lossRatio, isAccepted = release.CompareLocally(lossRatio, installedLoss, releasedLoss)
		return lossRatio, isAccepted, nil
	case ctx.Err() != nil || errors.Is(err, errCannotRun):
		return 0, false, err
	case errors.Is(err, errNoEvaluation) || errors.Is(err, trainer.ErrNoData) && !d.expectsHeldOutData():
		d.logger.Info("release not compared with the installed model", "cause", err)
	case comparison.PostponedRounds < maxPostponedRounds && comparison.InstalledFailureCount < maxInstalledFailureCount:
		return 0, false, fmt.Errorf("%w: %w", errNotCompared, err)
	default:
		comparison.HasEvaluated = false
		d.logger.Warn("release not compared with the installed model, after repeated attempts", "cause", err)
	}
	return lossRatio, true, nil
}

// expectsHeldOutData reports whether a lack of data is a fault, and not that of a new stop.
func (d *Daemon) expectsHeldOutData() bool {
	if d.state.Comparison.HasEvaluated {
		return true
	} else if rounds, _ := d.files.listReceiptRounds(); d.config.Source == nil || len(rounds) == 0 {
		return false
	}
	_, err := d.config.Source.LoadExactSeries(d.buildForecastRequest().Clock)
	return err != nil
}

// measureLosses evaluates the installed model and the released one.
func (d *Daemon) measureLosses(ctx context.Context, view *client.View, released *tensor.Model) (
	installedLoss, releasedLoss float64, err error,
) {
	if err := d.checkEvaluator(ctx, view, released); err != nil {
		return 0, 0, err
	}
	installed, err := d.openModelFile(d.config.ModelPath)
	if err != nil {
		return 0, 0, err
	}
	defer installed.Close()
	installedConfig, releasedConfig := d.state.Model.Config, view.GetReleasedModel().Config
	installedLoss, installedErr := d.evaluateModel(ctx, view, installed, installedConfig)
	if errors.Is(installedErr, trainer.ErrNoData) {
		return 0, 0, installedErr
	}
	releasedLoss, err = d.evaluateModel(ctx, view, released, releasedConfig)
	switch {
	case err != nil && installedErr == nil && !errors.Is(err, trainer.ErrNoData):
		return 0, 0, fmt.Errorf("%w: %w", errCannotRun, err)
	case err != nil || installedErr == nil:
		return installedLoss, releasedLoss, err
	}
	// The trainer works, so a second failure is probably caused by the installed model.
	if installedLoss, err = d.evaluateModel(ctx, view, installed, installedConfig); err != nil && ctx.Err() == nil &&
		!errors.Is(err, trainer.ErrNoData) {
		if d.state.Comparison.InstalledFailureCount++; d.hasOtherArchitecture(ctx, releasedConfig) {
			return 0, 0, fmt.Errorf("%w of the replaced architecture: %w", errNoEvaluation, err)
		}
	}
	return installedLoss, releasedLoss, err
}

// checkEvaluator fails with errNoEvaluation if the trainer lacks that task. A trainer command whose
// tasks are unknown first trains on the released model, and its result is discarded.
func (d *Daemon) checkEvaluator(ctx context.Context, view *client.View, released *tensor.Model) error {
	evaluator, canEvaluate := d.scorer.GetEvaluator()
	// A state file of release 0.3.0 shows an earlier declaration only by LossRatio.
	_, isDeclarer := d.config.Trainer.(taskDeclarer)
	comparison, isDeclarationCurrent := &d.state.Comparison, isDeclarer && d.hasDeclaredTasks()
	if canEvaluate || evaluator != nil && !isDeclarationCurrent && (comparison.CanEvaluate || d.state.Model.LossRatio > 0 && (!isDeclarer || !comparison.LacksEvaluation)) {
		return nil
	} else if evaluator == nil || d.hasDeclaredTasks() {
		return errNoEvaluation
	}
	config, trainerConfig, err := d.loadTrainerConfig(ctx, view, view.GetReleasedModel().Config)
	if err != nil {
		return err
	}
	request := training.NewRequest(view, config, released, forecastTimeout)
	request.Config, request.GracePeriod = trainerConfig, config.Parameters.RoundPeriod.ToDuration()
	if err := d.tryTraining(ctx, request); !d.hasDeclaredTasks() && comparison.LacksEvaluation && ctx.Err() == nil {
		return errNoEvaluation // The declaration from before the restart stands.
	} else if !d.hasDeclaredTasks() {
		return fmt.Errorf("trainer command has not declared its tasks: %w", err)
	}
	return d.checkEvaluator(ctx, view, released)
}

// evaluateModel uses the readings that a forecast does. A model can tell exact ones from noisy ones,
// and be wrong only on them.
func (d *Daemon) evaluateModel(
	ctx context.Context, view *client.View, model *tensor.Model, modelConfigHash protocol.Hash,
) (float64, error) {
	config, trainerConfig, err := d.loadTrainerConfig(ctx, view, modelConfigHash)
	if err != nil {
		return 0, err
	}
	return d.scorer.ComputeLoss(ctx, view, config, trainer.Request{Model: model, Config: trainerConfig, IsLocal: true})
}
