package cli

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// maxDescribedStopCount limits the stops for which a command tells how they were read.
const maxDescribedStopCount = 5

// sensorFlags holds the flags of every command that reads sensor CSV files.
type sensorFlags struct {
	// path is that of a TOML file with the section [sensor], whose keys those of declaration override.
	path        string
	declaration sensorfile.Declaration
}

func (f *sensorFlags) register(command *cobra.Command) {
	command.Flags().Var((*timeZoneValue)(&f.declaration.TimeZone), "time-zone",
		"IANA time zone of the stops, such as America/Chicago (default: that of the network, if one is read)")
	f.registerColumns(command)
}

// registerColumns adds all flags but --time-zone.
func (f *sensorFlags) registerColumns(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.path, "sensor", "",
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

// loadDeclaration returns the declaration of --sensor and the other flags.
func (f *sensorFlags) loadDeclaration(networkTimeZone string) (declaration sensorfile.Declaration, err error) {
	if f.path != "" {
		// A unit's configuration serves too, and other keys than the sensor's have no effect.
		settings := config.NewUnit()
		if err := config.DecodeFile(f.path, settings); err != nil {
			return declaration, newUsageError("--sensor: %w", err)
		} else if err := settings.ValidateSensorSection(); err != nil {
			return declaration, newUsageError("%s: %w", f.path, err)
		}
		declaration = settings.GetDeclaration()
	}
	declaration, _ = declaration.Override(f.declaration)
	declaration.TimeZone = cmp.Or(declaration.TimeZone, networkTimeZone)
	return declaration, markUsageError(declaration.Validate())
}

// readSeries reads the one stop of the file at path, and tells on standard error how it was read.
func (f *sensorFlags) readSeries(command *cobra.Command, path, networkTimeZone string) (*series.Series, error) {
	declaration, err := f.loadDeclaration(networkTimeZone)
	if err != nil {
		return nil, err
	}
	timeSeries, report, err := sensorfile.ReadFile(path, declaration)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	describeStops(command, []sensorfile.StopSeries{{Name: path, Series: timeSeries, Report: report}})
	return timeSeries, nil
}

// readStops is readSeries for all stops in paths.
func (f *sensorFlags) readStops(
	command *cobra.Command, paths []string, networkTimeZone string,
) ([]sensorfile.StopSeries, error) {
	declaration, err := f.loadDeclaration(networkTimeZone)
	if err != nil {
		return nil, err
	}
	files, err := simulator.RunParallel(command.Context(), len(paths), runtime.GOMAXPROCS(0),
		func(_ context.Context, index int) ([]sensorfile.StopSeries, error) {
			return sensorfile.ReadStops(paths[index], declaration)
		})
	if err != nil {
		return nil, newUsageError("%w", err)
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
			printLine(command.ErrOrStderr(), "warning: %s: ignored %s in which the sensor was stuck, as a unit does",
				stop.Name, formatCount(hourCount, "hour"))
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
			printLine(output, "%s: %s, %s", stop.Name, formatCount(stop.Series.CountReadings(), "hour"), stop.Report)
		}
		if stuckHours := stop.Series.CountStuckHours(); stuckHours > 0 {
			stuckCount++
			if stuckCount <= maxDescribedStopCount {
				printLine(output, "warning: %s: the last %d hourly counts are equal, so a unit would report a stuck "+
					"sensor and no data", stop.Name, stuckHours)
			}
		}
	}
	if stuckCount > maxDescribedStopCount {
		printLine(output, "warning: %d of %d stops end with such equal counts", stuckCount, len(stops))
	}
}

// timeZoneValue is an IANA name that this binary knows, or empty.
type timeZoneValue string

func (*timeZoneValue) Type() string     { return "zone" }
func (v *timeZoneValue) String() string { return string(*v) }

func (v *timeZoneValue) Set(text string) error {
	*v = timeZoneValue(text)
	_, err := series.LoadLocation(text)
	return err
}
