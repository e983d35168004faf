package unit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// errCannotRun reports a model that the trainer fails on.
var errCannotRun = errors.New("the trainer cannot run the model")

// TryForecast computes a forecast with the model of request, and discards it. isSupported is false
// if there is no source, or if unitTrainer is not known to predict.
func TryForecast(ctx context.Context, unitTrainer trainer.Trainer, source privacy.Source, request *trainer.Request) (isSupported bool, err error) {
	forecaster, isForecaster := unitTrainer.(trainer.Forecaster)
	if !isForecaster || source == nil || !forecaster.CanPredict() {
		return false, nil
	}
	series, err := source.LoadExactSeries(request.Clock)
	if err == nil {
		request.TimeLeft = forecastTimeout
		_, err = forecaster.Forecast(ctx, request, series.Slice(max(0, len(series.Counts)-forecastHistoryHours), len(series.Counts)), forecastHours)
	}
	return true, err
}

// checkInstallable runs the trainer on model, which file names, if that would change the
// architecture at ModelPath. A first model needs that only if the trainer declares other architectures.
func (t *task) checkInstallable(
	ctx context.Context, view *client.View, file client.ModelFile, model *tensor.Model,
) error {
	if file.Config == t.state.Model.Config {
		return nil
	}
	architecture, declared := trainer.GetArchitecture(model), trainer.ListArchitectures(t.config.Trainer)
	if progress := t.frozenBases[t.getFrozenBasePath(model.FrozenBase)]; progress != nil {
		architecture = progress.Architecture
	}
	isDeclared := slices.Contains(declared, architecture)
	installed, err := t.openModelFile(t.config.ModelPath) // A missing or damaged file is no model.
	installed.Close()                                     // Its shapes remain.
	if err == nil && trainer.GetArchitecture(installed) == trainer.GetArchitecture(model) &&
		installed.FrozenBase == model.FrozenBase ||
		err != nil && (isDeclared || len(declared) == 0) && !t.hasOtherArchitecture(ctx, file.Config) {
		return nil
	}
	current, trainerConfig, err := t.loadTrainerConfig(ctx, view, file.Config)
	if err != nil {
		return err
	}
	request := training.NewRequest(view, current, model, forecastTimeout)
	request.Config = trainerConfig
	if err := t.tryModel(ctx, request); err != nil && (!isDeclared || !errors.Is(err, trainer.ErrNoData)) {
		return fmt.Errorf("%w of architecture %s: %w", errCannotRun, architecture, err)
	}
	return nil
}

// tryModel performs the task for which a stop keeps a model, or else the nearest that the trainer has.
func (t *task) tryModel(ctx context.Context, request *trainer.Request) error {
	if isSupported, err := TryForecast(ctx, t.config.Trainer, t.config.Source, request); isSupported {
		return err
	} else if evaluator, canEvaluate := t.scorer.GetEvaluator(); canEvaluate {
		_, err := evaluator.Evaluate(ctx, request)
		return err
	}
	if err := t.tryTraining(ctx, request); err != nil {
		return err
	}
	// The first result of a trainer command declares its other tasks.
	_, err := TryForecast(ctx, t.config.Trainer, t.config.Source, request)
	return err
}

// hasOtherArchitecture reports whether the recorded model, if any, differs in architecture from the
// configuration with configHash. It returns false if a configuration is unavailable.
func (t *task) hasOtherArchitecture(ctx context.Context, configHash protocol.Hash) bool {
	if recorded := t.state.Model.Config; recorded == configHash || recorded == (protocol.Hash{}) {
		return false
	}
	installed, installedErr := t.client.GetConfig(ctx, t.state.Model.Config)
	other, otherErr := t.client.GetConfig(ctx, configHash)
	return errors.Join(installedErr, otherErr) == nil && installed.Schema.GetArchitecture() != other.Schema.GetArchitecture()
}

// installRetry spaces the attempts to install or to score a model.
type installRetry struct {
	subject                  installSubject
	dueRound, intervalRounds uint64
}

// installSubject names a model file or a configuration. An override by the operators ends its delay.
type installSubject struct {
	hash          protocol.Hash
	overrideRound uint64
}

func (r *installRetry) isDue(view *client.View, file client.ModelFile) bool {
	isSubject := (r.subject.hash == file.Hash || r.subject.hash == file.Config) && r.subject.overrideRound == view.GetState().Release.OverrideRound
	return !isSubject || view.GetNetworkRound().Number >= r.dueRound
}

// scheduleRetry delays file, or with isConfigAffected all models of its configuration.
func (r *installRetry) scheduleRetry(view *client.View, file client.ModelFile, isConfigAffected bool, maxIntervalRounds uint64) {
	subject := installSubject{hash: file.Hash, overrideRound: view.GetState().Release.OverrideRound}
	if isConfigAffected {
		subject.hash = file.Config
	}
	if subject != r.subject {
		*r = installRetry{subject: subject}
	}
	r.intervalRounds = min(max(1, 2*r.intervalRounds), maxIntervalRounds)
	r.dueRound = view.GetNetworkRound().Number + r.intervalRounds
}
