package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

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
	flags.StringVar(&options.CountColumn, "count-column", "", "`NAME` of the column with the counts")
	flags.StringVar(&options.TimestampColumn, "timestamp-column", "", "`NAME` of the column with the date and the time of day")
	flags.StringVar(&options.DateColumn, "date-column", "", "`NAME` of the column with the date")
	flags.StringVar(&options.TimeColumn, "time-column", "", "`NAME` of the column with the time of day or the hour")
	flags.StringVar(&options.StopColumn, "stop-column", "", "`NAME` of the column that identifies the stop")
	flags.StringVar(&options.Stop, "stop", "", "read only the rows of the stop `ID`; * combines all stops")
}

// readSeries reads the file at path, and tells on standard error how it was read.
func (f *sensorFlags) readSeries(command *cobra.Command, path, networkTimeZone string) (*sensor.Series, error) {
	options := f.options
	options.TimeZone = cmp.Or(options.TimeZone, networkTimeZone)
	series, report, err := sensor.ReadFile(path, options)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	printLine(command.ErrOrStderr(), "%s: %s, %s", path, formatCount(series.CountReadings(), "hour"), report)
	if stuckHours := series.CountStuckHours(); stuckHours > 0 {
		printLine(command.ErrOrStderr(), "warning: %s: the last %d hourly counts are equal, so a unit would report a stuck sensor and no data", path, stuckHours)
	}
	return series, nil
}

// timeZoneValue is an IANA name that this binary knows, or empty.
type timeZoneValue string

func (*timeZoneValue) Type() string     { return "zone" }
func (v *timeZoneValue) String() string { return string(*v) }

func (v *timeZoneValue) Set(text string) error {
	*v = timeZoneValue(text)
	_, err := sensor.LoadLocation(text)
	return err
}
