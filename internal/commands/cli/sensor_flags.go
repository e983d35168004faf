package cli

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// maxDescribedStopCount limits the stops for which a command tells how they were read.
const maxDescribedStopCount = 5

// sensorFlags holds the flags of every command that reads sensor CSV files.
type sensorFlags struct{ options sensor.Options }

func (f *sensorFlags) register(command *cobra.Command) {
	command.Flags().Var((*timeZoneValue)(&f.options.TimeZone), "time-zone", "IANA time zone of the stops, such as America/Chicago (default: that of the network, if one is read)")
	f.registerColumns(command)
}

// registerColumns adds all flags but --time-zone.
func (f *sensorFlags) registerColumns(command *cobra.Command) {
	flags, options := command.Flags(), &f.options
	flags.StringVar(&options.Aggregation, "aggregation", "", "combine the rows of an hour by `sum|mean|increase`, the last for a running total (default: sum for flows such as boardings, mean for levels such as count)")
	flags.StringVar(&options.IntervalLabel, "interval-label", "", "a timestamp is the `start|end` of the interval that its row counts (default: start, or end for a column such as hour_ending)")
	flags.StringVar(&options.RowType, "row-type", "", "a row counts one `interval|trip`: a fixed interval, or a vehicle at its exact time (default: trip for a file with a column such as trip_id)")
	flags.StringVar(&options.CountColumn, "count-column", "", "`NAME` of the column with the counts")
	flags.StringVar(&options.TimestampColumn, "timestamp-column", "", "`NAME` of the column with the date and the time of day")
	flags.StringVar(&options.DateColumn, "date-column", "", "`NAME` of the column with the date")
	flags.StringVar(&options.TimeColumn, "time-column", "", "`NAME` of the column with the time of day or the hour")
	flags.StringVar(&options.StopColumn, "stop-column", "", "`NAME` of the column that identifies the stop")
	flags.StringVar(&options.Stop, "stop", "", "read only the rows of the stop `ID`; * combines all stops")
}

// readSeries reads the one stop of the file at path, and tells on standard error how it was read.
func (f *sensorFlags) readSeries(command *cobra.Command, path, networkTimeZone string) (*series.Series, error) {
	timeSeries, report, err := sensor.ReadFile(path, f.getOptions(networkTimeZone))
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	describeStops(command, []sensor.StopSeries{{Name: path, Series: timeSeries, Report: report}})
	return timeSeries, nil
}

// readStops is readSeries for all stops in paths.
func (f *sensorFlags) readStops(command *cobra.Command, paths []string, networkTimeZone string) ([]sensor.StopSeries, error) {
	files, err := simulator.RunParallel(command.Context(), len(paths), runtime.GOMAXPROCS(0), func(_ context.Context, index int) ([]sensor.StopSeries, error) {
		return sensor.ReadStops(paths[index], f.getOptions(networkTimeZone))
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
	usable := slices.DeleteFunc(slices.Clone(stops), func(stop sensor.StopSeries) bool { return stop.Series.CountReadings() == 0 && !wasEmpty[stop.Series] })
	if len(usable) == 0 {
		return stops, nil
	}
	return usable, nil
}

// removeStuckPeriods gives stops the series that a unit would use. includesFinal also removes a period at the end,
// in which a unit has no data.
func removeStuckPeriods(command *cobra.Command, stops []sensor.StopSeries, includesFinal bool) {
	for _, stop := range stops {
		hourCount := stop.Series.RemoveStuckPeriods()
		if includesFinal {
			hourCount += stop.Series.RemoveFinalStuckPeriod()
		}
		if hourCount > 0 {
			printLine(command.ErrOrStderr(), "warning: %s: ignored %s in which the sensor was stuck, as a unit does", stop.Name, formatCount(hourCount, "hour"))
		}
	}
}

func (f *sensorFlags) getOptions(networkTimeZone string) sensor.Options {
	options := f.options
	options.TimeZone = cmp.Or(options.TimeZone, networkTimeZone)
	return options
}

// describeStops prints the report of the first stops, and of each other one with skipped lines or
// with another interpretation than the previous stop.
func describeStops(command *cobra.Command, stops []sensor.StopSeries) {
	output, stuckCount := command.ErrOrStderr(), 0
	for index, stop := range stops {
		if index < maxDescribedStopCount || stop.Report.CountSkippedLines() > 0 || !stop.Report.HasSameInterpretation(stops[index-1].Report) {
			printLine(output, "%s: %s, %s", stop.Name, formatCount(stop.Series.CountReadings(), "hour"), stop.Report)
		}
		if stuckHours := stop.Series.CountStuckHours(); stuckHours > 0 {
			stuckCount++
			if stuckCount <= maxDescribedStopCount {
				printLine(output, "warning: %s: the last %d hourly counts are equal, so a unit would report a stuck sensor and no data", stop.Name, stuckHours)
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
