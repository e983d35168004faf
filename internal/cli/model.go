package cli

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

type modelOutput struct {
	// Round is the last finished round if no round was chosen.
	Round uint64        `json:"round"`
	Model protocol.Hash `json:"model"`
	Size  int           `json:"size"`
	Path  string        `json:"path"`
}

func newModelCommand() *cobra.Command {
	return newGroupCommand("model", "Download models", newModelGetCommand())
}

func newModelGetCommand() *cobra.Command {
	var flags readerFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "get --output FILE",
		Short: "Download a model and verify its hash against the ledger",
		Long: `Download a model as a safetensors file and verify its hash against the ledger. The output file is
replaced atomically, and only by a verified model. Use "fedledger audit" to recompute the model.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputPath == "" {
				return newUsageError("flag --output is required")
			}
			if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() {
				return newUsageError("--output %s exists and is not a regular file", outputPath)
			}
			if outputPath == "-" {
				return newUsageError("--output is -, expected the path of a file")
			}
			if _, err := os.Stat(filepath.Dir(outputPath)); err != nil {
				return newUsageError("directory of --output: %w", err)
			}
			lightClient, err := flags.openClient(command, "")
			if err != nil {
				return err
			}
			defer lightClient.Close()
			file, data, err := downloadModel(command, lightClient, getModelRound(command))
			if err != nil {
				return err
			}
			if err := replaceFile(outputPath, data); err != nil {
				return err
			}
			if flags.isJSON {
				return writeJSON(command.OutOrStdout(), modelOutput{Round: file.Round, Model: file.Hash, Size: len(data), Path: outputPath})
			}
			printLine(command.OutOrStdout(), "wrote the model after round %d to %s (%s, SHA-256 %s)",
				file.Round, outputPath, formatBytes(uint64(len(data))), file.Hash)
			return nil
		},
	}
	flags.register(command)
	registerModelRound(command)
	command.Flags().StringVar(&outputPath, "output", "", "safetensors `FILE` to write (required)")
	return command
}

// registerModelRound adds the flag that getModelRound reads.
func registerModelRound(command *cobra.Command) {
	command.Flags().Uint64("round", 0, "use the model after round `R`; 0 is the initial model (default: the model that stops use)")
	registerTrainingFlag(command)
}

// getModelRound returns the value of --round, or nil if the flag is absent.
func getModelRound(command *cobra.Command) *uint64 {
	if round, err := command.Flags().GetUint64("round"); err == nil && command.Flags().Changed("round") {
		return &round
	}
	return nil
}

// registerTrainingFlag adds the alternative to --round that downloadModel reads.
func registerTrainingFlag(command *cobra.Command) {
	command.Flags().Bool("training", false, "use the model that units currently train, which no scores have checked")
	command.MarkFlagsMutuallyExclusive("round", "training")
}

// downloadModel returns the verified model after round. If round is nil, it returns the released
// model, or the training model with --training.
func downloadModel(command *cobra.Command, lightClient *client.Client, round *uint64) (client.ModelFile, []byte, error) {
	ctx := command.Context()
	result, err := lightClient.Sync(ctx)
	if err != nil {
		return client.ModelFile{}, nil, err
	}
	model := result.View.GetReleasedModel()
	isTraining, err := command.Flags().GetBool("training")
	switch training := result.View.GetTrainingModel(); {
	case round != nil:
		model, err = lightClient.GetRoundModel(ctx, *round)
	case isTraining:
		model = training
	case model.Round == 0 && training.Round > 0:
		printLine(command.ErrOrStderr(), "the released model is still the initial one; --training selects the model after round %d", training.Round)
	}
	if err != nil {
		return client.ModelFile{}, nil, err
	}
	if last := result.View.LastSummary; last != nil && last.Round == model.Round && last.Model != model.Model {
		printLine(command.ErrOrStderr(), "a rollback, return or replacement put this model in place of the result of round %d, which --round selects", last.Round)
	}
	file := client.GetExactFile(model)
	data, err := lightClient.GetModel(ctx, file)
	return file, data, err
}
