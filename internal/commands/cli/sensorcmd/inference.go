package sensorcmd

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	trainercommand "github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// inferenceFlags selects the models that predict and evaluate run, and how they read files.
type inferenceFlags struct {
	cmdutil.ReaderFlags
	sensor                        SensorFlags
	modelPaths                    []string
	rounds                        []uint
	isUnguarded                   bool
	trainerCommand, trainerConfig string
	// networkTimeZone is set by loadModels.
	networkTimeZone string
	// external is set by runTrainer. prepareInference creates its workDirectory, which also holds the frozen bases.
	external      *trainercommand.Trainer
	workDirectory string
}

type namedModel struct {
	name  string
	model *tensor.Model
	// trainerConfig is that of the model's round or of the stops, or empty for a file.
	trainerConfig string
}

func (f *inferenceFlags) register(command *cobra.Command) {
	f.Register(command)
	f.RegisterTask(command)
	f.sensor.Register(command)
	flags := command.Flags()
	flags.UintSliceVar(&f.rounds, "round", nil, "use the model after round `R`; 0 is the initial model (default: the model that stops use)")
	flags.Lookup("round").DefValue = ""
	flags.StringArrayVar(&f.modelPaths, "model", nil, "run the safetensors `FILE` instead of a model on the ledger")
	flags.BoolVar(&f.isUnguarded, "no-guard", false, "run the model alone, without the prediction guard of a stop")
	flags.StringVar(&f.trainerCommand, "trainer", "", "shell `COMMAND` that runs the model (default: the built-in network)")
	flags.StringVar(&f.trainerConfig, "trainer-config", "", "`TEXT` to pass to that command (default: the trainer_config that stops use, or that of --round)")
	readcmd.RegisterTrainingFlag(command)
	for _, name := range []string{"genesis", "store", "task", "round", "training"} {
		command.MarkFlagsMutuallyExclusive("model", name)
	}
}

// prepareInference checks the flags, and creates workDirectory.
func (f *inferenceFlags) prepareInference(maxModelCount int) (err error) {
	if modelCount := len(f.modelPaths) + len(f.rounds); modelCount > maxModelCount {
		return cmdutil.NewUsageError("--round and --model select %d models, expected at most %d", modelCount, maxModelCount)
	}
	if _, err := f.sensor.LoadDeclaration(""); err != nil || f.trainerCommand == "" {
		return err
	}
	f.workDirectory, err = os.MkdirTemp("", "fedledger-trainer-")
	return err
}

// loadModels returns one to maxModelCount models.
func (f *inferenceFlags) loadModels(command *cobra.Command, maxModelCount int) (models []namedModel, _ error) {
	if err := f.prepareInference(maxModelCount); err != nil {
		return nil, err
	}
	if len(f.modelPaths) == 0 {
		lightClient, err := f.OpenTask(command)
		if err != nil {
			return nil, err
		}
		defer lightClient.Close()
		return f.downloadModels(command, lightClient)
	}
	for _, path := range f.modelPaths {
		source, err := modelfile.ReadForInference(path)
		if err != nil {
			return nil, cmdutil.NewUsageError("%w", err)
		}
		if f.trainerCommand != "" {
			if err := source.WriteFrozenBase(f.workDirectory); err != nil {
				return nil, err
			}
		}
		models = append(models, namedModel{name: path, model: source.Model})
	}
	return models, nil
}

func (f *inferenceFlags) downloadModels(command *cobra.Command, lightClient *client.Task) ([]namedModel, error) {
	models := make([]namedModel, max(1, len(f.rounds)))
	for index := range models {
		var round *uint64
		if len(f.rounds) > 0 {
			round = new(uint64(f.rounds[index]))
		}
		var data []byte
		downloaded, err := readcmd.DownloadModel(command, lightClient, round, func(file client.ModelFile) (err error) {
			data, err = lightClient.GetModel(command.Context(), file)
			return err
		})
		if err != nil {
			return nil, err
		}
		cmdutil.PrintLine(command.ErrOrStderr(), "%s, SHA-256 %s", readcmd.FormatModelName(downloaded.Round), downloaded.File.Hash)
		modelConfig, err := lightClient.GetConfig(command.Context(), downloaded.File.Config)
		if err != nil {
			return nil, err
		}
		if base := modelConfig.Schema.FrozenBase; base != nil && f.trainerCommand != "" {
			err := modelfile.DownloadFrozenBase(command.Context(), lightClient, base, downloaded.File.Round,
				f.workDirectory)
			if err != nil {
				return nil, err
			}
		}
		config, err := lightClient.GetConfig(command.Context(), lightClient.GetView().GetState().Config)
		if err != nil {
			return nil, err
		}
		f.networkTimeZone = config.Parameters.TimeZone
		named := &models[index]
		named.name, named.trainerConfig = fmt.Sprintf("round_%d", downloaded.File.Round), modelConfig.Parameters.TrainerConfig
		if named.model, err = tensor.Parse(data); err != nil {
			return nil, err
		}
		if isTraining, _ := command.Flags().GetBool("training"); round == nil && !isTraining {
			named.trainerConfig = training.SelectTrainerConfig(modelConfig, config)
			if named.model, err = downloadReleasedCopy(command, lightClient, &modelConfig.Schema, named.model); err != nil {
				return nil, err
			}
		}
	}
	return models, nil
}

// downloadReleasedCopy returns the weights with which stops run the released model exact.
func downloadReleasedCopy(command *cobra.Command, lightClient *client.Task, schema *protocol.Schema, exact *tensor.Model) (*tensor.Model, error) {
	data, err := lightClient.GetModel(command.Context(), client.GetCopyFile(lightClient.GetView().GetReleasedModel()))
	if errors.Is(err, client.ErrUnavailable) && command.Flags().Changed("store") {
		cmdutil.PrintLine(command.ErrOrStderr(), "warning: the sources lack the quantized copy that stops run, so the exact model is used")
		return exact, nil
	} else if err != nil {
		return nil, err
	}
	model, err := training.DecodeModel(schema, data)
	if err != nil {
		return nil, err
	}
	for _, name := range schema.ListQuantizedFrozenTensors() {
		*model.FindTensor(name) = *exact.FindTensor(name)
	}
	return model, nil
}

// predictSeries returns a count, or NaN, for each hour of series and for the hour after it. The
// caller needs none before firstIndex.
func (f *inferenceFlags) predictSeries(command *cobra.Command, named namedModel, timeSeries *series.Series, firstIndex int) ([]float32, error) {
	if f.trainerCommand != "" {
		counts, err := f.predictWithTrainer(command, named, timeSeries)
		if err != nil || f.isUnguarded {
			return counts, err
		}
		return crowding.PredictSeries(crowding.Predictions(counts), timeSeries, firstIndex, true), nil
	}
	network, err := crowding.NewNetwork(named.model)
	if err != nil {
		return nil, cmdutil.NewUsageError(`%w; name its command with --trainer, or download it with "fedledger model get"`, err)
	}
	return crowding.PredictSeries(network, timeSeries, firstIndex, !f.isUnguarded), nil
}
