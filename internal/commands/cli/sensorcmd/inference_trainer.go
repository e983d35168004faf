package sensorcmd

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	trainercommand "github.com/ciderlane/fedledger/internal/learning/trainer/command"
)

// inferenceTimeout limits one run of the command of --trainer.
const inferenceTimeout = time.Hour

// runTrainer calls runTask with the command of --trainer, on source or else on the raw data at
// dataPath. The command may stay running until closeTrainer.
func (f *inferenceFlags) runTrainer(command *cobra.Command, source privacy.Source, dataPath string, model namedModel,
	runTask func(*trainercommand.Trainer, *trainer.Request) error,
) (err error) {
	if f.external == nil {
		f.external, err = trainercommand.New(trainercommand.Config{
			Arguments: []string{"/bin/sh", "-c", f.trainerCommand}, WorkDirectory: f.workDirectory,
			FrozenBaseDirectory: f.workDirectory, Stderr: command.ErrOrStderr(), MayStayRunning: true,
		})
		if err != nil {
			return err
		}
	}
	if err := f.external.SetData(source, dataPath); err != nil {
		return err
	}
	if command.Flags().Changed("trainer-config") {
		model.trainerConfig = f.trainerConfig
	}
	return runTask(f.external, &trainer.Request{Model: model.model, TimeLeft: inferenceTimeout, Config: model.trainerConfig})
}

func (f *inferenceFlags) closeTrainer() {
	if f.external != nil {
		f.external.Close()
	}
	_ = os.RemoveAll(f.workDirectory) // A failure leaves only temporary files.
}

// predictWithTrainer is predictSeries for the command of --trainer, without the guard. As at a stop,
// the command receives noisy counts. Their key derives from the exact ones, so that results repeat and
// the command cannot remove the noise.
func (f *inferenceFlags) predictWithTrainer(command *cobra.Command, model namedModel, timeSeries *series.Series) (counts []float32, err error) {
	source := &privacy.StaticSource{GetSeries: func() *series.Series { return timeSeries }, NoiseKey: sha256.Sum256(timeSeries.FormatCSV()), AllowsShortHistory: true}
	err = f.runTrainer(command, source, "", model, func(external *trainercommand.Trainer, request *trainer.Request) (err error) {
		counts, err = external.Predict(command.Context(), request, timeSeries, 1)
		return err
	})
	return counts, err
}

// heldOutLoss is the result of a trainer's own evaluation.
type heldOutLoss struct {
	File  string `json:"file"`
	Model string `json:"model"`
	// Loss is nil if the outputs of the model are not finite.
	Loss *float64 `json:"held_out_loss"`
}

func (l heldOutLoss) formatLoss() string {
	if l.Loss == nil {
		return "diverged"
	}
	return fmt.Sprintf("%.4g", *l.Loss)
}

// computeHeldOutLosses has the command of --trainer evaluate each model on each of paths.
func (f *inferenceFlags) computeHeldOutLosses(command *cobra.Command, models []namedModel, paths []string,
) (results []heldOutLoss, _ error) {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			return nil, cmdutil.NewUsageError("%w", err)
		}
		for _, model := range models {
			result := heldOutLoss{File: path, Model: model.name}
			err := f.runTrainer(command, nil, path, model, func(external *trainercommand.Trainer, request *trainer.Request) error {
				loss, err := external.Evaluate(command.Context(), request)
				if !math.IsInf(loss, 1) {
					result.Loss = &loss
				}
				return err
			})
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			results = append(results, result)
		}
	}
	return results, nil
}

func (f *inferenceFlags) printHeldOutLosses(command *cobra.Command, models []namedModel, paths []string) error {
	results, err := f.computeHeldOutLosses(command, models, paths)
	if err != nil {
		return err
	} else if f.IsJSON {
		return cmdutil.WriteJSON(command.OutOrStdout(), results)
	}
	table := cmdutil.NewTable(command.OutOrStdout(), "FILE", "MODEL", "HELD-OUT LOSS")
	for _, result := range results {
		table.AddRow(result.File, result.Model, result.formatLoss())
	}
	return table.Flush()
}
