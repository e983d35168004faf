package sensorcmd

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/protocol"
)

// minSimulatedSampleSize keeps the rounds of a small city from depending on a few stops.
const minSimulatedSampleSize = 20

type simulateFlags struct {
	simulationFlags
	parameters      netconfig.ParameterFlags
	dropoutFraction float64
	heldOutDays     uint16
	seed            uint64
	plotPath        string
}

func NewSimulateCommand() *cobra.Command {
	var f simulateFlags
	command := &cobra.Command{
		Use:   "simulate CSV_FILE...",
		Short: "Measure what federated training gains on the data of stops",
		Long: `Train on sensor CSV files as a network would: with its noise, sampling, dropout, encoding,
aggregation, releases and prediction guard. Then compare the result with each stop alone, central
training and last week's value, on the final week, which no training sees.

A file holds one stop, or several with a column such as stop_id. With --raw-data, each argument is
the data of one unit, in any format, and the trainer's task evaluate measures the models.

LOSS is the mean squared error of log(1 + count), one hour ahead; the other errors are in passengers.
No network is needed, and the files are not sent anywhere.`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.runSimulation,
	}
	f.register(command, 300)
	flags, parameters := command.Flags(), pflag.NewFlagSet("", pflag.ContinueOnError)
	f.parameters.Register(parameters)
	parameters.Lookup("sample-size").Usage += " (default: a tenth of the stops, at least 20)"
	parameters.Lookup("min-updates").Usage += " (default: a quarter of the sample)"
	parameters.Lookup("l2-bound").Usage = "L2 bound of each tensor group, separated by commas (default: the recommended one)"
	parameters.Lookup("pretrained").Usage = "keep the model of --model at the stops until a candidate scores no worse"
	for _, name := range []string{
		"sample-size", "min-updates", "l2-bound", "min-bound-ratio", "coordinate-limit", "momentum",
		"server-optimizer", "server-learning-rate", "server-epsilon", "max-example-count",
		"unmasked-example-counts", "metrics", "release-interval", "pretrained", "dithered-copies", "tenure",
	} {
		flags.AddFlag(parameters.Lookup(name))
	}
	flags.Float64Var(&f.dropoutFraction, "dropout", 0.3, "`FRACTION` of the sampled stops that do not report")
	flags.Uint16Var(&f.heldOutDays, "held-out-days", 7, "measure on the last `N` days")
	flags.Uint64Var(&f.seed, "seed", 1, "`N` that selects the noise, the samples and the dropouts")
	flags.StringVar(&f.plotPath, "plot", "", "write the learning curve and the comparison to the SVG `FILE`")
	command.MarkFlagsMutuallyExclusive("raw-data", "held-out-days")
	return command
}

func (f *simulateFlags) runSimulation(command *cobra.Command, paths []string) (err error) {
	if err := f.checkFlags(); err != nil {
		return err
	}
	stops, err := f.readStops(command, paths, f.readSimulatedStops)
	if err != nil {
		return err
	}
	settings, err := f.buildSettings(command, stops)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, settings.Pool.Close()) }()
	if err := f.completeSettings(&settings); err != nil {
		return err
	}
	if err := settings.Config.Schema.SelectEncodings(f.encodingName, settings.Config.SelectDefaultEncoding(len(stops))); err != nil {
		return err
	}
	f.parameters.SelectCopies(&settings.Config)
	printUpdateSize(command, &settings.Config.Schema)
	cmdutil.PrintLine(command.ErrOrStderr(), "calibrating the bound")
	parameters := &settings.Config.Parameters
	result := &simulationResult{StopCount: len(stops), RoundCount: f.roundCount, SampleSize: parameters.SampleSize}
	result.IsDataRaw = f.isDataRaw
	if result.Recommendations, err = simulator.Calibrate(command.Context(), settings, calibrationRoundCount, func(uint64, int, float32) {}); err != nil {
		return err
	}
	if !command.Flags().Changed("l2-bound") {
		parameters.L2Bounds = simulator.ListBounds(result.Recommendations)
	}
	result.L2Bounds = parameters.L2Bounds
	cmdutil.PrintLine(command.ErrOrStderr(), "simulating %s with %d of %s sampled and --l2-bound %s",
		cmdutil.FormatCount(f.roundCount, "round"), result.SampleSize, cmdutil.FormatCount(len(stops), "stop"), new(netconfig.BoundsValue(result.L2Bounds)))
	comparison, err := simulator.NewComparison(settings, f.roundCount)
	if err != nil {
		return cmdutil.NewUsageError("%w", err)
	}
	stopProgress := showProgress(command.ErrOrStderr(), comparison.EstimateProgress)
	result.Report, err = comparison.Run(command.Context())
	stopProgress(err == nil)
	if err != nil {
		return err
	}
	result.Summary = result.formatSummary()
	err = cmdutil.PrintResult(command, result, printSimulation)
	if f.plotPath != "" {
		err = errors.Join(err, result.writePlot(f.plotPath))
	}
	return err
}

// checkFlags refuses the flags that would fail only after the simulation.
func (f *simulateFlags) checkFlags() error {
	if !(f.dropoutFraction >= 0 && f.dropoutFraction < 1) || f.heldOutDays == 0 {
		return cmdutil.NewUsageError("--dropout is %v and --held-out-days is %d, expected at least 0 and below 1, and at least 1", f.dropoutFraction, f.heldOutDays)
	}
	if f.plotPath != "" {
		// The suffix also protects the first CSV file from "--plot stops/*.csv".
		if info, err := os.Stat(filepath.Dir(f.plotPath)); err != nil || !info.IsDir() || !strings.EqualFold(filepath.Ext(f.plotPath), ".svg") {
			return cmdutil.NewUsageError("--plot is %s, expected a name that ends in .svg, in an existing directory", f.plotPath)
		}
	}
	return nil
}

// completeSettings applies the flags of the rounds.
func (f *simulateFlags) completeSettings(settings *simulator.Settings) (err error) {
	parameters := &settings.Config.Parameters
	stopCount := parameters.SampleSize
	parameters.SampleSize = max(minSimulatedSampleSize, (stopCount+9)/10)
	if *parameters, err = f.parameters.OverrideParameters(*parameters); err != nil {
		return err
	}
	parameters.SampleSize = min(parameters.SampleSize, stopCount)
	if !f.parameters.Flags.Changed("min-updates") {
		parameters.MinUpdates = max(1, parameters.SampleSize/4)
	}
	settings.Seed, settings.DropoutFraction = f.seed, f.dropoutFraction
	if err := settings.Config.Validate(protocol.DefaultCommittee); err != nil {
		return cmdutil.NewUsageError("%w", err)
	}
	return nil
}

// readSimulatedStops omits the stops without readings, unless one is a whole file.
func (f *simulateFlags) readSimulatedStops(command *cobra.Command, paths []string) ([]*simulator.Stop, error) {
	stopSeries, err := f.sensor.readStops(command, paths, "")
	if err != nil {
		return nil, err
	}
	var names []string
	var allSeries []*series.Series
	for _, stop := range stopSeries {
		if len(stop.Series.Counts) > 0 {
			names, allSeries = append(names, stop.Name), append(allSeries, stop.Series)
		} else if slices.Contains(paths, stop.Name) {
			return nil, cmdutil.NewUsageError("%s has no readings", stop.Name)
		}
	}
	stops := simulator.NewStops(names, allSeries, int(f.heldOutDays)*series.HoursPerDay, f.seed)
	var trainingCount, measuredCount int
	for _, stop := range stops {
		if stop.Series.Slice(0, stop.HeldOutIndex).CountReadings() >= privacy.MinTrainingHours {
			trainingCount++
		}
		if stop.HeldOutIndex < len(stop.Series.Counts) {
			measuredCount++
		}
	}
	if trainingCount == 0 {
		return nil, cmdutil.NewUsageError("no stop has the %d hourly readings that training needs before the last %s, which are held out; see --held-out-days",
			privacy.MinTrainingHours, cmdutil.FormatCount(int(f.heldOutDays), "day"))
	}
	cmdutil.PrintLine(command.ErrOrStderr(), "%d of %s have enough readings to train, and %d have readings in the last %s, which are held out",
		trainingCount, cmdutil.FormatCount(len(stopSeries), "stop"), measuredCount, cmdutil.FormatCount(int(f.heldOutDays), "day"))
	return stops, nil
}
