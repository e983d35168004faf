package sensorcmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

type calibrateFlags struct{ simulationFlags }

func NewCalibrateCommand() *cobra.Command {
	var flags calibrateFlags
	command := &cobra.Command{
		Use:   "calibrate DATA_PATH...",
		Short: "Recommend l2_bound from training on sample data",
		Long: `Simulate rounds on the stops whose data is in DATA_PATH, measure the norms of the updates in
the second half of the rounds, and recommend an l2_bound for each tensor group. No network is needed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runCalibration,
	}
	flags.register(command, calibrationRoundCount)
	return command
}

func (f *calibrateFlags) runCalibration(command *cobra.Command, dataPaths []string) (err error) {
	f.pool.IsVerbose = true
	stops, err := f.readStops(command, dataPaths, f.readCalibratedStops)
	if err != nil {
		return err
	}
	settings, err := f.buildSettings(command, stops)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, settings.Pool.Close()) }()
	printUpdateSize(command, &settings.Config.Schema)
	recommendations, err := simulator.Calibrate(command.Context(), settings, f.roundCount, func(round uint64, updateCount int, medianLoss float32) {
		cmdutil.PrintLine(command.ErrOrStderr(), "round %d of %d: %d of %d stops have data, median loss %.4g", round, f.roundCount, updateCount, len(stops), medianLoss)
	})
	if err != nil {
		return err
	}
	return cmdutil.PrintResult(command, recommendations, writeRecommendations)
}

func (f *calibrateFlags) readCalibratedStops(command *cobra.Command, paths []string) (stops []*simulator.Stop, err error) {
	stopSeries, err := f.sensor.readStops(command, paths, "")
	for index, stop := range stopSeries {
		stops = append(stops, simulator.NewStop(stop.Name, stop.Series, len(stop.Series.Counts), simulator.NewNoiseKey(0, index)))
	}
	return stops, err
}

func writeRecommendations(writer io.Writer, recommendations []simulator.Recommendation) error {
	table := cmdutil.NewTable(writer, "GROUP", "MIN NORM", "MEDIAN NORM", "P95 NORM", "MAX NORM", "L2 BOUND")
	for _, group := range recommendations {
		table.AddRow(group.Group, fmt.Sprintf("%.3g", group.MinNorm), fmt.Sprintf("%.3g", group.MedianNorm), fmt.Sprintf("%.3g", group.HighNorm), fmt.Sprintf("%.3g", group.MaxNorm), group.L2Bound)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	cmdutil.PrintLine(writer, "recommended: --l2-bound %s", new(netconfig.BoundsValue(simulator.ListBounds(recommendations))))
	return nil
}
