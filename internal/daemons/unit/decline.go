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

func (t *task) hasDeclaredTasks() bool {
	declarer, isDeclarer := t.config.Trainer.(taskDeclarer)
	return !isDeclarer || declarer.HasDeclaredTasks()
}

// recordDeclaredTasks keeps the declaration of the trainer for the time after a restart.
func (t *task) recordDeclaredTasks() {
	if t.hasDeclaredTasks() {
		_, canEvaluate := t.scorer.GetEvaluator()
		t.state.Comparison.CanEvaluate, t.state.Comparison.LacksEvaluation = canEvaluate, !canEvaluate
		forecaster, isForecaster := t.config.Trainer.(trainer.Forecaster)
		t.state.CanPredict = isForecaster && forecaster.CanPredict()
		architectures := trainer.ListArchitectures(t.config.Trainer)
		t.state.Architectures = architectures[:min(len(architectures), len(protocol.UnitReportExtension{}.Architectures))]
	}
}

// compareRelease applies release.CompareLocally to the released model, in content. It fails with
// errCannotRun if the trainer fails only on that model, and with errNotCompared until the losses can be
// measured. The verdict on the ledger stands for a unit that cannot evaluate, and after maxPostponedRounds.
func (t *task) compareRelease(ctx context.Context, view *client.View, released *tensor.Model) (
	lossRatio float64, isAccepted bool, err error,
) {
	comparison, lossRatio := &t.state.Comparison, t.state.Model.LossRatio
	installedLoss, releasedLoss, err := t.measureLosses(ctx, view, released)
	switch {
	case err == nil:
		comparison.HasEvaluated = true
		comparison.endPostponement()
		lossRatio, isAccepted = release.CompareLocally(lossRatio, installedLoss, releasedLoss)
		return lossRatio, isAccepted, nil
	case ctx.Err() != nil || errors.Is(err, errCannotRun):
		return 0, false, err
	case errors.Is(err, errNoEvaluation) || errors.Is(err, trainer.ErrNoData) && !t.expectsHeldOutData():
		t.logger.Info("release not compared with the installed model", "cause", err)
	case comparison.PostponedRounds < maxPostponedRounds && comparison.InstalledFailureCount < maxInstalledFailureCount:
		return 0, false, fmt.Errorf("%w: %w", errNotCompared, err)
	default:
		comparison.HasEvaluated = false
		t.logger.Warn("release not compared with the installed model, after repeated attempts", "cause", err)
	}
	return lossRatio, true, nil
}

// expectsHeldOutData reports whether a lack of data is a fault, and not that of a new stop.
func (t *task) expectsHeldOutData() bool {
	if t.state.Comparison.HasEvaluated {
		return true
	} else if rounds, _ := t.Daemon.files.listReceiptRounds(); t.config.Source == nil || len(rounds) == 0 {
		return false
	}
	_, err := t.config.Source.LoadExactSeries(t.buildForecastRequest().Clock)
	return err != nil
}

// measureLosses evaluates the installed model and the released one.
func (t *task) measureLosses(ctx context.Context, view *client.View, released *tensor.Model) (
	installedLoss, releasedLoss float64, err error,
) {
	if err := t.checkEvaluator(ctx, view, released); err != nil {
		return 0, 0, err
	}
	installed, err := t.openModelFile(t.config.ModelPath)
	if err != nil {
		return 0, 0, err
	}
	defer installed.Close()
	installedConfig, releasedConfig := t.state.Model.Config, view.GetReleasedModel().Config
	installedLoss, installedErr := t.evaluateModel(ctx, view, installed, installedConfig)
	if errors.Is(installedErr, trainer.ErrNoData) {
		return 0, 0, installedErr
	}
	releasedLoss, err = t.evaluateModel(ctx, view, released, releasedConfig)
	switch {
	case err != nil && installedErr == nil && !errors.Is(err, trainer.ErrNoData):
		return 0, 0, fmt.Errorf("%w: %w", errCannotRun, err)
	case err != nil || installedErr == nil:
		return installedLoss, releasedLoss, err
	}
	// The trainer works, so a second failure is probably caused by the installed model.
	if installedLoss, err = t.evaluateModel(ctx, view, installed, installedConfig); err != nil && ctx.Err() == nil &&
		!errors.Is(err, trainer.ErrNoData) {
		if t.state.Comparison.InstalledFailureCount++; t.hasOtherArchitecture(ctx, releasedConfig) {
			return 0, 0, fmt.Errorf("%w of the replaced architecture: %w", errNoEvaluation, err)
		}
	}
	return installedLoss, releasedLoss, err
}

// checkEvaluator fails with errNoEvaluation if the trainer lacks that task. A trainer command whose
// tasks are unknown first trains on the released model, and its result is discarded.
func (t *task) checkEvaluator(ctx context.Context, view *client.View, released *tensor.Model) error {
	evaluator, canEvaluate := t.scorer.GetEvaluator()
	// A state file of release 0.3.0 shows an earlier declaration only by LossRatio.
	_, isDeclarer := t.config.Trainer.(taskDeclarer)
	comparison, isDeclarationCurrent := &t.state.Comparison, isDeclarer && t.hasDeclaredTasks()
	if canEvaluate || evaluator != nil && !isDeclarationCurrent && (comparison.CanEvaluate || t.state.Model.LossRatio > 0 && (!isDeclarer || !comparison.LacksEvaluation)) {
		return nil
	} else if evaluator == nil || t.hasDeclaredTasks() {
		return errNoEvaluation
	}
	config, trainerConfig, err := t.loadTrainerConfig(ctx, view, view.GetReleasedModel().Config)
	if err != nil {
		return err
	}
	request := training.NewRequest(view, config, released, forecastTimeout)
	request.Config, request.GracePeriod = trainerConfig, config.Parameters.RoundPeriod.ToDuration()
	if err := t.tryTraining(ctx, request); !t.hasDeclaredTasks() && comparison.LacksEvaluation && ctx.Err() == nil {
		return errNoEvaluation // The declaration from before the restart stands.
	} else if !t.hasDeclaredTasks() {
		return fmt.Errorf("trainer command has not declared its tasks: %w", err)
	}
	return t.checkEvaluator(ctx, view, released)
}

// evaluateModel uses the readings that a forecast does. A model can tell exact ones from noisy ones,
// and be wrong only on them.
func (t *task) evaluateModel(
	ctx context.Context, view *client.View, model *tensor.Model, modelConfigHash protocol.Hash,
) (float64, error) {
	config, trainerConfig, err := t.loadTrainerConfig(ctx, view, modelConfigHash)
	if err != nil {
		return 0, err
	}
	return t.scorer.ComputeLoss(ctx, view, config, trainer.Request{Model: model, Config: trainerConfig, IsLocal: true})
}
