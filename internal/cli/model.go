package cli

import (
	"context"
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
			file, data, err := downloadModel(command.Context(), lightClient, getModelRound(command))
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
	command.Flags().Uint64("round", 0, "use the model after round `R`; 0 is the initial model (default: the current model)")
}

// getModelRound returns the value of --round, or nil if the flag is absent.
func getModelRound(command *cobra.Command) *uint64 {
	if round, err := command.Flags().GetUint64("round"); err == nil && command.Flags().Changed("round") {
		return &round
	}
	return nil
}

// downloadModel returns the verified model after round, or the current model if round is nil.
func downloadModel(ctx context.Context, lightClient *client.Client, round *uint64) (client.ModelFile, []byte, error) {
	result, err := lightClient.Sync(ctx)
	if err != nil {
		return client.ModelFile{}, nil, err
	}
	state, genesis := result.View.GetState(), &lightClient.GetNetwork().Genesis
	var file client.ModelFile
	switch {
	case round == nil:
		file = client.ModelFile{Hash: state.Round.BaseModel.Model, Round: result.View.GetBaseModelRound(), Config: state.Config}
	case *round == 0:
		file = client.ModelFile{Hash: genesis.Model.Model, Config: protocol.HashValue(&genesis.Config)}
	default:
		summary, err := lightClient.GetSummary(ctx, *round)
		if err != nil {
			return file, nil, err
		}
		file = client.ModelFile{Hash: summary.Model.Model, Round: *round, Config: summary.Config}
	}
	data, err := lightClient.GetModel(ctx, file)
	return file, data, err
}
