package sensorcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// calibrationRoundCount is the default length of a calibration.
const calibrationRoundCount = 8

// simulationFlags holds the flags that simulate and calibrate share.
type simulationFlags struct {
	sensor                                 SensorFlags
	pool                                   simulator.PoolConfig
	modelPath, trainerConfig, encodingName string
	schemaOptions                          tensor.SchemaOptions
	roundCount                             int
	timeout                                time.Duration
	isJSON, isDataRaw                      bool
}

func (f *simulationFlags) register(command *cobra.Command, defaultRoundCount int) {
	flags := command.Flags()
	flags.StringVar(&f.modelPath, "model", "", "safetensors `FILE` to start from (default: the untrained built-in network)")
	flags.StringVar(&f.pool.Command, "trainer", "", "shell `COMMAND` that trains (default: the built-in trainer)")
	flags.StringVar(&f.trainerConfig, "trainer-config", "", "`TEXT` that is passed to the trainer")
	netconfig.AddSchemaFlags(flags, &f.schemaOptions.FrozenPatterns, &f.schemaOptions.TrainedPatterns,
		&f.schemaOptions.LookupPatterns)
	netconfig.AddEncodingFlag(flags, &f.encodingName)
	flags.IntVar(&f.roundCount, "rounds", defaultRoundCount, "simulate `N` rounds")
	flags.IntVar(&f.pool.JobCount, "jobs", runtime.GOMAXPROCS(0), "run `N` trainers at a time, each on one core")
	flags.DurationVar(&f.timeout, "timeout", 4*time.Minute, "time limit of one request to the trainer command")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	AddRawDataFlag(command, &f.isDataRaw)
	f.sensor.Register(command)
}

func AddRawDataFlag(command *cobra.Command, isDataRaw *bool) {
	command.Flags().BoolVar(isDataRaw, "raw-data", false,
		"pass the data to --trainer as it is, in any format and without noise, like raw_data in unit.toml")
}

// ResolveRawDataPaths returns the absolute forms of paths, each of which must exist.
func ResolveRawDataPaths(paths []string) (resolved []string, _ error) {
	if len(paths) == 0 {
		return nil, cmdutil.NewUsageError("--raw-data needs a file or directory for each unit")
	}
	for _, path := range paths {
		absolute, err := filepath.Abs(path)
		if _, statErr := os.Stat(path); err != nil || statErr != nil {
			return nil, cmdutil.NewUsageError("%w", cmp.Or(statErr, err))
		}
		resolved = append(resolved, absolute)
	}
	return resolved, nil
}

// readStops returns a stop for each of paths with --raw-data, and otherwise the result of readSensorStops.
func (f *simulationFlags) readStops(command *cobra.Command, paths []string,
	readSensorStops func(*cobra.Command, []string) ([]*simulator.Stop, error),
) (stops []*simulator.Stop, err error) {
	if !f.isDataRaw {
		stops, err = readSensorStops(command, paths)
		if errors.Is(err, sensorfile.ErrNotSensorFile) && f.pool.Command != "" {
			err = fmt.Errorf("%w; for other data, pass --raw-data", err)
		}
		return stops, err
	} else if f.pool.Command == "" {
		return nil, cmdutil.NewUsageError("--raw-data needs --trainer")
	}
	paths, err = ResolveRawDataPaths(paths)
	for _, path := range paths {
		stops = append(stops, &simulator.Stop{Name: path})
	}
	return stops, err
}

// buildSettings returns settings in which all stops are sampled. The caller closes their pool.
func (f *simulationFlags) buildSettings(command *cobra.Command, stops []*simulator.Stop) (settings simulator.Settings, err error) {
	if f.roundCount < 1 || f.pool.JobCount < 1 || f.timeout <= 0 {
		return settings, cmdutil.NewUsageError("--rounds is %d, --jobs is %d and --timeout is %v, expected positive values", f.roundCount, f.pool.JobCount, f.timeout)
	}
	source, err := netconfig.ReadSource(f.modelPath, f.schemaOptions, protocol.LatestVersion)
	if err != nil {
		return settings, err
	}
	settings.InitialModel = source.Model
	if _, err := crowding.NewNetwork(settings.InitialModel); err != nil && f.pool.Command == "" {
		return settings, cmdutil.NewUsageError("%w; name its command with --trainer", err)
	}
	schema := source.Schema
	if err := schema.SelectEncodings(f.encodingName, protocol.EncodingRotated1Bit); err != nil {
		return settings, cmdutil.NewUsageError("%w", err)
	}
	if source.FrozenBase != nil {
		if f.pool.FrozenBaseDirectory, err = os.MkdirTemp("", "fedledger-base-"); err != nil {
			return settings, err
		}
		if err := source.WriteFrozenBase(f.pool.FrozenBaseDirectory); err != nil {
			return settings, errors.Join(err, os.RemoveAll(f.pool.FrozenBaseDirectory))
		}
	}
	parameters := protocol.NewParameters(5*time.Minute, update.GetDefaultBounds(schema))
	parameters.SampleSize, parameters.TrainerConfig = uint32(len(stops)), f.trainerConfig
	settings.Stops, f.pool.Output = stops, command.ErrOrStderr()
	settings.Config, settings.Pool, settings.Timeout = protocol.Config{Schema: *schema, Parameters: parameters}, simulator.NewPool(f.pool), f.timeout
	return settings, nil
}

func printUpdateSize(command *cobra.Command, schema *protocol.Schema) {
	cmdutil.PrintLine(command.ErrOrStderr(), "%s per update", cmdutil.FormatBytes(uint64(schema.GetBlobSize())))
	netconfig.PrintGroups(command.ErrOrStderr(), schema)
}
