package sensorcmd

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// maxDescribedStopCount limits the stops for which a command tells how they were read.
const maxDescribedStopCount = 5

// SensorFlags holds the flags of every command that reads sensor CSV files.
type SensorFlags struct {
	// Path is that of a TOML file with the section [sensor], whose keys those of declaration override.
	Path        string
	declaration sensorfile.Declaration
}

func (f *SensorFlags) Register(command *cobra.Command) {
	command.Flags().Var((*netconfig.TimeZoneValue)(&f.declaration.TimeZone), "time-zone",
		"IANA time zone of the stops, such as America/Chicago (default: that of the network, if one is read)")
	f.RegisterColumns(command)
}

// RegisterColumns adds all flags but --time-zone.
func (f *SensorFlags) RegisterColumns(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.Path, "sensor", "",
		"TOML `FILE` with the section [sensor], as \"sensor init\" prints it; flags override its keys")
	for _, setting := range f.declaration.ListSettings() {
		name := strings.ReplaceAll(setting.Key, "_", "-")
		usage := strings.ToLower(setting.Description[:1]) + strings.TrimSuffix(setting.Description[1:], ".")
		if list, isList := setting.Value.(*[]string); isList {
			flags.StringSliceVar(list, name, nil, usage)
		} else if name != "time-zone" {
			flags.StringVar(setting.Value.(*string), name, "", usage)
		}
	}
}

// LoadDeclaration returns the declaration of --sensor and the other flags.
func (f *SensorFlags) LoadDeclaration(networkTimeZone string) (declaration sensorfile.Declaration, err error) {
	if f.Path != "" {
		// A unit's configuration serves too, and other keys than the sensor's have no effect.
		settings := config.NewUnit()
		if err := config.DecodeFile(f.Path, settings); err != nil {
			return declaration, cmdutil.NewUsageError("--sensor: %w", err)
		} else if err := settings.ValidateSensorSection(); err != nil {
			return declaration, cmdutil.NewUsageError("%s: %w", f.Path, err)
		}
		declaration = settings.GetDeclaration()
	}
	declaration, _ = declaration.Override(f.declaration)
	declaration.TimeZone = cmp.Or(declaration.TimeZone, networkTimeZone)
	return declaration, cmdutil.MarkUsageError(declaration.Validate())
}

// ReadSeries reads the one stop of the file at path, and tells on standard error how it was read.
func (f *SensorFlags) ReadSeries(command *cobra.Command, path, networkTimeZone string) (*series.Series, error) {
	declaration, err := f.LoadDeclaration(networkTimeZone)
	if err != nil {
		return nil, err
	}
	timeSeries, report, err := sensorfile.ReadFile(path, declaration)
	if err != nil {
		return nil, cmdutil.NewUsageError("%w", err)
	}
	describeStops(command, []sensorfile.StopSeries{{Name: path, Series: timeSeries, Report: report}})
	return timeSeries, nil
}

// readStops is ReadSeries for all stops in paths.
func (f *SensorFlags) readStops(
	command *cobra.Command, paths []string, networkTimeZone string,
) ([]sensorfile.StopSeries, error) {
	declaration, err := f.LoadDeclaration(networkTimeZone)
	if err != nil {
		return nil, err
	}
	files, err := simulator.RunParallel(command.Context(), len(paths), runtime.GOMAXPROCS(0),
		func(_ context.Context, index int) ([]sensorfile.StopSeries, error) {
			return sensorfile.ReadStops(paths[index], declaration)
		})
	if err != nil {
		return nil, cmdutil.NewUsageError("%w", err)
	}
	stops := slices.Concat(files...)
	describeStops(command, stops)
	// A stop that is stuck in all of its file takes no part, unless no other is left.
	wasEmpty := map[*series.Series]bool{}
	for _, stop := range stops {
		wasEmpty[stop.Series] = stop.Series.CountReadings() == 0
	}
	removeStuckPeriods(command, stops, true)
	usable := slices.DeleteFunc(slices.Clone(stops), func(stop sensorfile.StopSeries) bool {
		return stop.Series.CountReadings() == 0 && !wasEmpty[stop.Series]
	})
	if len(usable) == 0 {
		return stops, nil
	}
	return usable, nil
}

// removeStuckPeriods gives stops the series that a unit would use. includesFinal also removes a period at the end,
// in which a unit has no data.
func removeStuckPeriods(command *cobra.Command, stops []sensorfile.StopSeries, includesFinal bool) {
	for _, stop := range stops {
		hourCount := stop.Series.RemoveStuckPeriods()
		if includesFinal {
			hourCount += stop.Series.RemoveFinalStuckPeriod()
		}
		if hourCount > 0 {
			cmdutil.PrintLine(command.ErrOrStderr(), "warning: %s: ignored %s in which the sensor was stuck, as a unit does",
				stop.Name, cmdutil.FormatCount(hourCount, "hour"))
		}
	}
}

// describeStops prints the report of the first stops, and of each other one with skipped lines or
// with another interpretation than the previous stop.
func describeStops(command *cobra.Command, stops []sensorfile.StopSeries) {
	output, stuckCount := command.ErrOrStderr(), 0
	for index, stop := range stops {
		if index < maxDescribedStopCount || stop.Report.CountSkippedLines() > 0 ||
			!stop.Report.HasSameInterpretation(stops[index-1].Report) {
			cmdutil.PrintLine(output, "%s: %s, %s", stop.Name, cmdutil.FormatCount(stop.Series.CountReadings(), "hour"), stop.Report)
		}
		if stuckHours := stop.Series.CountStuckHours(); stuckHours > 0 {
			stuckCount++
			if stuckCount <= maxDescribedStopCount {
				cmdutil.PrintLine(output, "warning: %s: the last %d hourly counts are equal, so a unit would report a stuck "+
					"sensor and no data", stop.Name, stuckHours)
			}
		}
	}
	if stuckCount > maxDescribedStopCount {
		cmdutil.PrintLine(output, "warning: %d of %d stops end with such equal counts", stuckCount, len(stops))
	}
}
