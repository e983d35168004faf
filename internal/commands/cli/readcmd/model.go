package readcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/protocol"
)

type modelOutput struct {
	// Round selects the model with --round. It is nil for a replacement in its first round.
	Round *uint64       `json:"round"`
	Model protocol.Hash `json:"model"`
	Size  int64         `json:"size"`
	Path  string        `json:"path"`
}

func NewModelCommand() *cobra.Command {
	return cmdutil.NewGroupCommand("model", "Download models", newModelGetCommand())
}

func newModelGetCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var outputPath string
	var roundNumber uint64
	var omitsBase bool
	command := &cobra.Command{
		Use:   "get --output FILE",
		Short: "Download a model and verify its hash against the ledger",
		Long: `Download a model as a safetensors file and verify its hash against the ledger. The output file is
replaced atomically, and only by a verified model. Use "fedledger audit" to recompute the model.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputPath == "" {
				return cmdutil.NewUsageError("flag --output is required")
			}
			if err := CheckModelOutputPath(outputPath); err != nil {
				return err
			}
			lightClient, err := flags.OpenTask(command)
			if err != nil {
				return err
			}
			defer lightClient.Close()
			var round *uint64
			if command.Flags().Changed("round") {
				round = &roundNumber
			}
			var size int64
			model, err := DownloadModel(command, lightClient, round, func(file client.ModelFile) (err error) {
				size, err = modelfile.Download(command.Context(), lightClient, file, outputPath, !omitsBase)
				return err
			})
			if err != nil {
				return err
			}
			if flags.IsJSON {
				return cmdutil.WriteJSON(command.OutOrStdout(), modelOutput{Round: model.Round, Model: model.File.Hash,
					Size: size, Path: outputPath})
			}
			hashName := "SHA-256"
			if model.hasFrozenBase && !omitsBase {
				hashName = "with its frozen base; model hash"
			}
			cmdutil.PrintLine(command.OutOrStdout(), "wrote the %s to %s (%s, %s %s)",
				FormatModelName(model.Round), outputPath, cmdutil.FormatBytes(uint64(size)), hashName, model.File.Hash)
			return nil
		},
	}
	flags.Register(command)
	flags.RegisterTask(command)
	command.Flags().Uint64Var(&roundNumber, "round", 0, "use the model after round `R`; 0 is the initial model (default: the model that stops use)")
	RegisterTrainingFlag(command)
	command.Flags().BoolVar(&omitsBase, "without-base", false, "omit the tensors of the model's frozen base")
	command.Flags().StringVar(&outputPath, "output", "", "safetensors `FILE` to write (required)")
	return command
}

func CheckModelOutputPath(outputPath string) error {
	if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() {
		return cmdutil.NewUsageError("--output %s exists and is not a regular file", outputPath)
	}
	if outputPath == "-" {
		return cmdutil.NewUsageError("--output is -, expected the path of a file")
	}
	if _, err := os.Stat(filepath.Dir(outputPath)); err != nil {
		return cmdutil.NewUsageError("directory of --output: %w", err)
	}
	return nil
}

// RegisterTrainingFlag adds the alternative to --round that DownloadModel reads.
func RegisterTrainingFlag(command *cobra.Command) {
	command.Flags().Bool("training", false, "use the model that units currently train, which no scores have checked")
	command.MarkFlagsMutuallyExclusive("round", "training")
}

type downloadedModel struct {
	File client.ModelFile
	// Round is that of modelOutput.
	Round         *uint64
	hasFrozenBase bool
}

func FormatModelName(round *uint64) string {
	if round == nil {
		return "model of the last replace-model proposal"
	}
	return fmt.Sprintf("model after round %d", *round)
}

// DownloadModel passes the model after round to download. If round is nil, it selects the released
// model, or the training model with --training.
func DownloadModel(
	command *cobra.Command, lightClient *client.Task, round *uint64, download func(client.ModelFile) error,
) (*downloadedModel, error) {
	ctx := command.Context()
	result, err := lightClient.Sync(ctx)
	if err != nil {
		return nil, err
	}
	findRound := func(model protocol.RoundModel) (*uint64, error) {
		foundRound, hasRound, err := lightClient.FindModelRound(ctx, result.View, model)
		if !hasRound {
			return nil, err
		}
		return &foundRound, nil
	}
	model := result.View.GetReleasedModel()
	isTraining, err := command.Flags().GetBool("training")
	switch training := result.View.GetTrainingModel(); {
	case round != nil:
		model, err = lightClient.GetRoundModel(ctx, *round)
		if errors.Is(err, client.ErrUnavailable) && *round < result.View.GetRound().Number && command.Flags().Changed("store") {
			if summary, _, findErr := audit.FindArchivedTaskSummary(ctx, lightClient, *round); findErr == nil {
				model, err = protocol.RoundModel{Round: *round, Model: summary.Model, Config: summary.Config}, nil
			}
		}
	case isTraining:
		model = training
	case model.Round == 0 && training.Round > 0:
		var trainingRound *uint64
		if trainingRound, err = findRound(training); err == nil {
			cmdutil.PrintLine(command.ErrOrStderr(), "the released model is still the initial one; --training selects the %s", FormatModelName(trainingRound))
		}
	}
	if err == nil && round == nil {
		round, err = findRound(model)
	}
	if err != nil {
		return nil, err
	}
	downloaded := &downloadedModel{File: client.GetExactFile(model), Round: round}
	downloaded.hasFrozenBase = model.Model.FrozenBase != protocol.Hash{}
	err = download(downloaded.File)
	// An archive keeps its models after the retention.
	if errors.Is(err, client.ErrExpired) && command.Flags().Changed("store") && model.Round > 0 {
		if _, hasExpired, findErr := audit.FindArchivedTaskSummary(ctx, lightClient, model.Round); findErr == nil && !hasExpired {
			err = fmt.Errorf("%w: the archive has round %d, but lacks its model file %s", client.ErrUnavailable, model.Round, downloaded.File.Hash)
		}
	}
	return downloaded, err
}
