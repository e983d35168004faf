package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/calibration"
	trainercommand "github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/protocol"
)

type calibrateFlags struct {
	config         calibration.Config
	modelPath      string
	trainerCommand string
	frozenPatterns []string
	encodingName   string
	isJSON         bool
	sensor         sensorFlags
	isDataRaw      bool
}

func newCalibrateCommand() *cobra.Command {
	var settings calibrateFlags
	command := &cobra.Command{
		Use:   "calibrate DATA_PATH...",
		Short: "Recommend l2_bound from training on sample data",
		Long: `Simulate rounds in which each DATA_PATH is the data of one stop, measure the norms of the updates in
the second half of the rounds, and recommend an l2_bound for each tensor group. No network is needed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: settings.runCalibration,
	}
	flags := command.Flags()
	flags.StringVar(&settings.modelPath, "model", "", "safetensors `FILE` to start from (default: the untrained built-in network)")
	flags.StringVar(&settings.trainerCommand, "trainer", "", "shell `COMMAND` that trains (default: the built-in trainer)")
	flags.StringVar(&settings.config.TrainerConfig, "trainer-config", "", "`TEXT` that is passed to the trainer")
	flags.StringArrayVar(&settings.frozenPatterns, "freeze", nil, "do not train the tensors whose names match the glob `PATTERN` (repeatable)")
	addEncodingFlag(flags, &settings.encodingName)
	flags.IntVar(&settings.config.RoundCount, "rounds", 8, "simulate `N` rounds")
	flags.DurationVar(&settings.config.Timeout, "timeout", 4*time.Minute, "time limit of one run of the trainer command")
	flags.BoolVar(&settings.isJSON, "json", false, "print the result as JSON")
	flags.BoolVar(&settings.isDataRaw, "raw-data", false, "pass each DATA_PATH to --trainer as it is, like raw_data in unit.toml")
	settings.sensor.register(command)
	return command
}

func (f *calibrateFlags) runCalibration(command *cobra.Command, dataPaths []string) (err error) {
	config := f.config
	if config.RoundCount < 1 || config.Timeout <= 0 {
		return newUsageError("--rounds is %d and --timeout is %v, expected positive values", config.RoundCount, config.Timeout)
	}
	if config.Model, err = readModel(f.modelPath); err != nil {
		return err
	}
	if config.Schema, err = tensor.InferSchema(config.Model, tensor.SchemaOptions{FrozenPatterns: f.frozenPatterns}); err != nil {
		return newUsageError("%w", err)
	}
	if err := config.Schema.SelectEncodings(f.encodingName); err != nil {
		return newUsageError("%w", err)
	}
	workDirectory, err := os.MkdirTemp("", "fedledger-calibrate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	if config.Samples, err = f.listSamples(command, dataPaths, workDirectory); err != nil {
		return newUsageError("%w", err)
	}
	config.OnRound = func(round, updateCount int, medianLoss float32) {
		printLine(command.ErrOrStderr(), "round %d of %d: %d of %d stops have data, median loss %.4g",
			round, config.RoundCount, updateCount, len(dataPaths), medianLoss)
	}
	printLine(command.ErrOrStderr(), "%s per update", formatBytes(uint64(config.Schema.GetBlobSize())))
	printGroups(command.ErrOrStderr(), config.Schema)
	recommendations, err := calibration.Run(command.Context(), config)
	if err != nil {
		return err
	}
	if f.isJSON {
		return writeJSON(command.OutOrStdout(), recommendations)
	}
	return writeRecommendations(command.OutOrStdout(), recommendations)
}

func (f *calibrateFlags) listSamples(command *cobra.Command, dataPaths []string, workDirectory string) ([]calibration.Sample, error) {
	if f.isDataRaw && f.trainerCommand == "" {
		return nil, errors.New("--raw-data needs --trainer")
	}
	samples := make([]calibration.Sample, len(dataPaths))
	for index, path := range dataPaths {
		source, err := f.openSource(command, path, index)
		samples[index] = calibration.Sample{Name: path, Trainer: crowding.NewTrainer(source)}
		if err == nil && f.trainerCommand != "" {
			samples[index].Trainer, err = trainercommand.New(trainercommand.Config{
				Arguments: []string{"/bin/sh", "-c", f.trainerCommand}, Source: source, DataPath: path, WorkDirectory: workDirectory, Stderr: command.ErrOrStderr(),
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return samples, nil
}

// openSource returns nil for raw data. Nothing is published, so the noise key needs no secret.
func (f *calibrateFlags) openSource(command *cobra.Command, path string, index int) (sensor.Source, error) {
	if _, err := os.Stat(path); err != nil || f.isDataRaw {
		return nil, err
	}
	series, err := f.sensor.readSeries(command, path, "")
	if errors.Is(err, sensor.ErrNotSensorFile) && f.trainerCommand != "" {
		return nil, fmt.Errorf("%w; for other data, pass --raw-data", err)
	}
	return sensor.NewStaticSource(series, sensor.NoiseKey(protocol.HashValue(index))), err
}

func writeRecommendations(writer io.Writer, recommendations []calibration.Recommendation) error {
	table := newTable(writer, "GROUP", "MIN NORM", "MEDIAN NORM", "MAX NORM", "L2 BOUND")
	bounds := make([]string, len(recommendations))
	for index, group := range recommendations {
		bounds[index] = group.L2Bound.String()
		table.addRow(group.Group, fmt.Sprintf("%.3g", group.MinNorm), fmt.Sprintf("%.3g", group.MedianNorm), fmt.Sprintf("%.3g", group.MaxNorm), bounds[index])
	}
	if err := table.flush(); err != nil {
		return err
	}
	printLine(writer, "recommended: --l2-bound %s", strings.Join(bounds, ","))
	return nil
}
