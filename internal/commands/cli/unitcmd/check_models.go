package unitcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// checkStopModels evaluates and predicts with each model that the stop serves or scores. After a
// replace-model, they have another architecture than the one that checkTrainer has trained.
func (c *unitChecker) checkStopModels(ctx context.Context) (string, error) {
	view := c.client.GetView()
	current, err := c.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return "", err
	}
	var details []string
	checkModel := func(name string, model *training.Model, modelConfig *protocol.Config) error {
		if detail, err := c.checkFrozenBase(modelConfig.Schema.FrozenBase); detail != "" || err != nil {
			details = append(details, name+": "+detail)
			return err
		}
		request := training.NewRequest(view, current, model, current.Parameters.RoundPeriod.ToDuration())
		request.Config = training.SelectTrainerConfig(modelConfig, current)
		detail, err := c.checkInference(ctx, request)
		if err != nil {
			return fmt.Errorf("the trainer cannot run the %s model, of architecture %s: %w", name,
				modelConfig.Schema.GetArchitecture(), err)
		}
		details = append(details, name+": "+detail)
		return nil
	}
	models, state := []protocol.RoundModel{view.GetReleasedModel()}, &view.GetState().Release
	if state.HasCandidate() {
		models = append(models, state.Candidate.Model)
	}
	for index, roundModel := range models {
		model, modelConfig, err := c.downloadModel(ctx, client.GetCopyFile(roundModel))
		if err == nil {
			err = checkModel([]string{"released", "candidate"}[index], model, modelConfig)
		}
		if err != nil {
			return "", err
		}
	}
	// A stop keeps an earlier model if it is pinned, or has declined the release.
	model, configHash := unit.ReadInstalledModel(c.environment.FS, c.getTaskDirectory(), c.settings.ModelFile)
	if model != nil && configHash != (protocol.Hash{}) && configHash != models[0].Config {
		modelConfig, err := c.client.GetConfig(ctx, configHash)
		if err == nil {
			err = checkModel("installed", model, modelConfig)
		}
		if err != nil {
			return "", err
		}
	}
	return strings.Join(details, "; "), nil
}

func (c *unitChecker) getTaskDirectory() string {
	return unit.GetTaskDirectory(c.settings.DataDirectory, c.client.GetName())
}

// checkFrozenBase returns a detail if the unit has yet to download base, and an error if that exceeds its limit. The
// check leaves the download to the unit, which counts it and can resume it.
func (c *unitChecker) checkFrozenBase(base *protocol.FrozenBase) (string, error) {
	if base == nil {
		return "", nil
	}
	path := filepath.Join(c.settings.GetModelDirectory(), tensor.FormatFrozenBaseName(base.Hash))
	if _, err := os.Stat(path); err == nil {
		return "", nil
	}
	size := cmdutil.FormatBytes(uint64(base.Size))
	if limit := int64(c.settings.MonthlyLimitMB); limit > 0 && limit*1e6 < base.Size {
		return "", fmt.Errorf("the frozen base has %s, but monthly_limit_mb is %d; raise it, or copy the file to %s",
			size, limit, path)
	}
	return fmt.Sprintf("not run yet: the unit has not downloaded the frozen base of %s to %s", size, path), nil
}

// checkInstallation fails if the unit cannot write its model or forecast, or cannot get the model of pinned_round.
func (c *unitChecker) checkInstallation(ctx context.Context) error {
	for _, path := range []string{c.settings.ModelFile, c.settings.ForecastFile} {
		if path == "" {
			continue
		} else if err := checkOwnerCanReplace(ctx, c.settings.DataDirectory, path); err != nil {
			return err
		}
	}
	// The unit waits for a round that has not ended.
	round := uint64(c.settings.PinnedRound)
	if c.isExperiment || c.settings.PinnedRound == config.UnpinnedRound || round >= c.client.GetView().GetRound().Number {
		return nil
	}
	status, err := unit.ReadStatus(c.environment.FS, c.getTaskDirectory())
	if err != nil || status.Model.IsPinned && status.Model.Round == round {
		return err
	}
	model, err := c.client.GetRoundModel(ctx, round)
	if file := client.GetExactFile(model); err == nil && file.Hash != status.Model.FileHash {
		_, err = c.client.GetModel(ctx, file)
	}
	if err != nil {
		return fmt.Errorf("the unit cannot install the model of pinned_round %d: %w", round, err)
	}
	return nil
}

// DownloadModel returns the decoded 8-bit copy that file names, and its configuration.
func (c *unitChecker) downloadModel(ctx context.Context, file client.ModelFile) (*training.Model, *protocol.Config, error) {
	modelConfig, err := c.client.GetConfig(ctx, file.Config)
	if err != nil {
		return nil, nil, err
	}
	data, err := c.client.GetModel(ctx, file)
	if err != nil {
		return nil, nil, err
	}
	model, err := training.DecodeModel(&modelConfig.Schema, data)
	return model, modelConfig, err
}

// checkInference performs the tasks besides training that the trainer has declared.
func (c *unitChecker) checkInference(ctx context.Context, request *trainer.Request) (string, error) {
	evaluation, err := checkEvaluation(ctx, c.trainer, request)
	if err != nil || c.source == nil {
		return evaluation, err
	}
	switch isSupported, err := unit.TryForecast(ctx, c.trainer, c.trainerSource, request); {
	case !isSupported:
		return evaluation + ", and it cannot predict, so the forecast uses only the local model", nil
	case errors.Is(err, trainer.ErrNoData):
		return evaluation + ", and too little data to predict", nil
	default:
		return evaluation + ", and a forecast", err
	}
}

// checkEvaluation describes whether unitTrainer, which has run once, can score candidates.
func checkEvaluation(ctx context.Context, unitTrainer trainer.Trainer, request *trainer.Request) (string, error) {
	evaluator, isEvaluator := unitTrainer.(trainer.Evaluator)
	if !isEvaluator || !evaluator.CanEvaluate() {
		return "it cannot evaluate, so this unit scores no release candidates", nil
	}
	loss, err := evaluator.Evaluate(ctx, request)
	if errors.Is(err, trainer.ErrNoData) {
		return "too little held-out data to score release candidates", nil
	}
	return fmt.Sprintf("held-out loss %.4g", loss), err
}
