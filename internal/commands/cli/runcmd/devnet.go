package runcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/sensorcmd"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

const devnetDescription = `Starts 7 validators, 7 stores and a fleet of units as local processes, and prints one line
per round. With --rounds N it trains N more rounds, audits them and exits. While all
of them are void, it continues up to the eighth.

Each CSV_FILE is the sensor data of one unit process, which replays it as if it were current.
Without files, the data is synthetic. With --raw-data, each argument is a file or directory
in any format, which one unit process passes to --trainer without noise.

Without --directory the network is deleted on exit. With it, the same directory resumes
the network, and holds its genesis file, operator keys, configuration files and logs.`

func NewDevnetCommand() *cobra.Command {
	options := devnet.Options{Settings: devnet.NewSettings()}
	settingsFlags := newDevnetSettingsFlags(&options.Settings)
	var sensor sensorcmd.SensorFlags
	var isDataRaw bool
	command := &cobra.Command{
		Use:   "devnet [CSV_FILE...]",
		Short: "Run a complete network on this machine",
		Long:  devnetDescription,
		Args:  cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if len(paths) > 0 && settingsFlags.Changed("unit-processes") {
				return cmdutil.NewUsageError("--unit-processes conflicts with CSV files, each of which gets one unit process")
			}
			if options.OutputPath != "" && options.RoundCount == 0 {
				return cmdutil.NewUsageError("--output needs --rounds; while a devnet runs, use fedledger model get")
			}
			if err := readcmd.CheckModelOutputPath(options.OutputPath); err != nil {
				return err
			}
			if isDataRaw {
				if options.Settings.RawDataPaths, err = sensorcmd.ResolveRawDataPaths(paths); err != nil {
					return err
				}
				options.Settings.UnitProcessCount, paths = len(paths), nil
			}
			for _, path := range paths {
				series, err := sensor.ReadSeries(command, path, options.Settings.TimeZone)
				if err != nil {
					return err
				}
				if err := options.Settings.AddRecording(series); err != nil {
					return cmdutil.NewUsageError("%s: %w", path, err)
				}
			}
			if err := resolveDevnetSettings(options.Directory, &options.Settings, settingsFlags); err != nil {
				return cmdutil.NewUsageError("%w", err)
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.PrintLine = func(format string, arguments ...any) { cmdutil.PrintLine(command.OutOrStdout(), format, arguments...) }
			return devnet.Run(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.Directory, "directory", "", "keep the network in `DIR`, or resume the one that it holds")
	command.Flags().UintVar(&options.RoundCount, "rounds", 0, "train and audit `N` more rounds, then exit; 0 runs until interrupted")
	command.Flags().StringVar(&options.OutputPath, "output", "",
		"with --rounds, write the trained model to `FILE` (default: "+devnet.TrainedModelFileName+" in --directory)")
	command.Flags().AddFlagSet(settingsFlags)
	sensorcmd.AddRawDataFlag(command, &isDataRaw)
	sensor.RegisterColumns(command)
	command.AddCommand(newSimulatorCommand())
	return command
}

// newDevnetSettingsFlags returns the flags that are fixed when a devnet is created.
func newDevnetSettingsFlags(settings *devnet.Settings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	flags.StringVar(&settings.ModelFile, "model", "", "initial model, a safetensors `FILE` (default: the built-in crowding network)")
	netconfig.AddSchemaFlags(flags, &settings.FrozenPatterns, &settings.TrainedPatterns, &settings.LookupPatterns)
	flags.StringVar(&settings.TrainerCommand, "trainer", "", "shell `COMMAND` that the unit processes train with (default: the built-in trainer)")
	flags.StringVar(&settings.TrainerConfig, "trainer-config", "", "`TEXT` that the ledger passes to every trainer")
	flags.Var((*netconfig.TimeZoneValue)(&settings.TimeZone), "time-zone", "IANA time zone of the stops, such as America/Chicago")
	flags.StringSliceVar(&settings.TaskNames, "tasks", nil, "`NAMES` of further tasks, separated by commas; each trains the same model on an equal share of the units")
	flags.BoolVar(&settings.HasEvaluators, "evaluators", false, "run an evaluator at each depot, and require approvals")
	flags.IntVar(&settings.DepotCount, "depots", settings.DepotCount, "`N` depots, from 4 to 16")
	flags.IntVar(&settings.UnitProcessCount, "unit-processes", settings.UnitProcessCount, "`N` units that are real 'fedledger unit' processes")
	flags.IntVar(&settings.SimulatedUnitCount, "simulated-units", settings.SimulatedUnitCount, "`N` units that share simulator processes; 0 with --trainer or CSV files")
	flags.IntVar(&settings.CompromisedUnitCount, "compromised-units", settings.CompromisedUnitCount, "`N` simulated units that submit out-of-bound updates")
	flags.Float64Var(&settings.DropoutFraction, "dropout", settings.DropoutFraction, "`FRACTION` of the sampled simulated units that do not report")
	flags.Uint32Var(&settings.SampleSize, "sample-size", 0, "`N` units sampled per round and task (default: 85% of the units; all of at most 200)")
	flags.Uint32Var(&settings.MinUpdates, "min-updates", 0, "`N` updates below which a round is void (default: half of the units, at most 500)")
	flags.DurationVar(&settings.RoundPeriod, "period", 0, "round period (default: chosen from the number of cores and the trainer)")
	netconfig.AddTenureFlag(flags, &settings.Tenure)
	netconfig.AddEncodingFlag(flags, &settings.EncodingName)
	netconfig.AddOptimizerFlags(flags, &settings.ServerOptimizer, &settings.MaxExampleCount)
	netconfig.AddMetricFlags(flags, &settings.Metrics, &settings.HasUnmaskedExampleCounts)
	flags.Float32Var(&settings.L2Bound, "l2-bound", 0, "`BOUND` on the L2 norm of an update's weights (default: chosen from the model)")
	return flags
}

// resolveDevnetSettings completes the settings of a new devnet. If directory holds a
// devnet, it replaces settings with the stored ones, which flags must not contradict.
func resolveDevnetSettings(directory string, settings *devnet.Settings, flags *pflag.FlagSet) (err error) {
	if settings.ModelFile != "" {
		if settings.ModelFile, err = filepath.Abs(settings.ModelFile); err != nil {
			return err
		}
	}
	hasRecordings := settings.RecordingsHash != protocol.Hash{}
	stored, err := devnet.ReadSettings(directory)
	if directory == "" || errors.Is(err, os.ErrNotExist) {
		if (settings.TrainerCommand != "" || hasRecordings) && !flags.Changed("simulated-units") {
			settings.SimulatedUnitCount = 0
		}
		if _, err := crowding.ParseOptions(settings.TrainerConfig); err != nil && settings.TrainerCommand == "" {
			return fmt.Errorf("the built-in trainer would fail in every round: %w", err)
		}
		return settings.Complete()
	}
	if err != nil {
		return err
	}
	if hasRecordings && settings.RecordingsHash != stored.RecordingsHash ||
		settings.RawDataPaths != nil && !slices.Equal(settings.RawDataPaths, stored.RawDataPaths) {
		return fmt.Errorf("the devnet in %s was created with other data; omit the files or use a new directory", directory)
	}
	requestedValues := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) { requestedValues[flag.Name] = flag.Value.String() })
	*settings = *stored // The flags point to the fields of settings.
	flags.VisitAll(func(flag *pflag.Flag) {
		if storedValue := flag.Value.String(); flag.Changed && storedValue != requestedValues[flag.Name] {
			err = fmt.Errorf("--%s is %q, but the devnet in %s was created with %q; omit the flag or use a new directory",
				flag.Name, requestedValues[flag.Name], directory, storedValue)
		}
	})
	return err
}

// newSimulatorCommand returns the command with which a devnet starts its simulators.
func newSimulatorCommand() *cobra.Command {
	var shard devnet.Shard
	command := &cobra.Command{
		Use:    devnet.SimulatorCommandName + " DIR",
		Short:  "Run a shard of a devnet's simulated units",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return devnet.RunSimulator(command.Context(), arguments[0], shard, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	command.Flags().TextVar(&shard, "shard", devnet.Shard{Count: 1}, "run shard `I/N` of the units, counting from 0")
	return command
}
