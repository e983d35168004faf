package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

type calibrateFlags struct {
	simulationFlags
	isDataRaw bool
}

func newCalibrateCommand() *cobra.Command {
	var flags calibrateFlags
	command := &cobra.Command{
		Use:   "calibrate DATA_PATH...",
		Short: "Recommend l2_bound from training on sample data",
		Long: `Simulate rounds in which each DATA_PATH is the data of one stop, measure the norms of the updates in
the second half of the rounds, and recommend an l2_bound for each tensor group. No network is needed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runCalibration,
	}
	flags.register(command, calibrationRoundCount)
	command.Flags().BoolVar(&flags.isDataRaw, "raw-data", false, "pass each DATA_PATH to --trainer as it is, like raw_data in unit.toml")
	return command
}

func (f *calibrateFlags) runCalibration(command *cobra.Command, dataPaths []string) (err error) {
	if f.isDataRaw && f.pool.Command == "" {
		return newUsageError("--raw-data needs --trainer")
	}
	f.pool.IsVerbose = true
	settings, err := f.buildSettings(command, len(dataPaths))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, settings.Pool.Close()) }()
	for index, path := range dataPaths {
		stop, err := f.readStop(command, path, index)
		if err != nil {
			return newUsageError("%w", err)
		}
		settings.Stops = append(settings.Stops, stop)
	}
	printUpdateSize(command, &settings.Config.Schema)
	recommendations, err := simulator.Calibrate(command.Context(), settings, f.roundCount, func(round uint64, updateCount int, medianLoss float32) {
		printLine(command.ErrOrStderr(), "round %d of %d: %d of %d stops have data, median loss %.4g", round, f.roundCount, updateCount, len(dataPaths), medianLoss)
	})
	if err != nil {
		return err
	}
	if f.isJSON {
		return writeJSON(command.OutOrStdout(), recommendations)
	}
	return writeRecommendations(command.OutOrStdout(), recommendations)
}

func (f *calibrateFlags) readStop(command *cobra.Command, path string, index int) (*simulator.Stop, error) {
	if _, err := os.Stat(path); err != nil || f.isDataRaw {
		return &simulator.Stop{Name: path}, err
	}
	series, err := f.sensor.readSeries(command, path, "")
	if errors.Is(err, sensor.ErrNotSensorFile) && f.pool.Command != "" {
		return nil, fmt.Errorf("%w; for other data, pass --raw-data", err)
	} else if err != nil {
		return nil, err
	}
	return simulator.NewStop(path, series, len(series.Counts), simulator.NewNoiseKey(0, index)), nil
}

func writeRecommendations(writer io.Writer, recommendations []simulator.Recommendation) error {
	table := newTable(writer, "GROUP", "MIN NORM", "MEDIAN NORM", "P95 NORM", "MAX NORM", "L2 BOUND")
	for _, group := range recommendations {
		table.addRow(group.Group, fmt.Sprintf("%.3g", group.MinNorm), fmt.Sprintf("%.3g", group.MedianNorm), fmt.Sprintf("%.3g", group.HighNorm), fmt.Sprintf("%.3g", group.MaxNorm), group.L2Bound)
	}
	if err := table.flush(); err != nil {
		return err
	}
	printLine(writer, "recommended: --l2-bound %s", new(boundsValue(simulator.ListBounds(recommendations))))
	return nil
}
