package sensor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// The values of Options.Aggregation.
const (
	// AggregationSum suits flows, which count events.
	AggregationSum = "sum"
	// AggregationMean suits levels, which sample a state.
	AggregationMean = "mean"
	// AggregationIncrease suits running totals.
	AggregationIncrease = "increase"
)

// The values of Options.IntervalLabel.
const labelStart, labelEnd = "start", "end"

// The values of Options.RowType.
const rowTypeInterval, rowTypeTrip = "interval", "trip"

// allStops is the Options.Stop that combines the rows of all stops.
const allStops = "*"

// Options tells how to read a file. The zero value finds everything from the header.
type Options struct {
	TimeZone        string `toml:"time_zone" comment:"IANA time zone of the stop, such as America/Chicago. Empty means the time zone of the network."`
	Aggregation     string `toml:"aggregation" comment:"How the rows of an hour combine: sum, mean, or increase for a running total. Empty sums flows\n(boardings, ridership, entries) and averages levels (count, passengers, occupancy)."`
	IntervalLabel   string `toml:"interval_label" comment:"Whether a timestamp is the start or the end of the interval that its row counts. Empty means\nstart, unless the column has a name such as hour_ending."`
	RowType         string `toml:"row_type" comment:"What a row counts: a fixed interval, or a trip at its exact time. Empty means trip for a file\nwith a column such as trip_id; a file that may be either is refused."`
	CountColumn     string `toml:"count_column" comment:"Column of data_file with the counts. Empty finds the usual names, as for the next four keys."`
	TimestampColumn string `toml:"timestamp_column" comment:"Column with the date and the time of day."`
	DateColumn      string `toml:"date_column" comment:"Column with the date, if the time of day has its own."`
	TimeColumn      string `toml:"time_column" comment:"Column with the time of day or the hour."`
	StopColumn      string `toml:"stop_column" comment:"Column that identifies the stop."`
	Stop            string `toml:"stop" comment:"Reads only the rows with this value in stop_column; * combines all. Empty expects one stop."`
}

// Validate checks the time zone, the aggregation, the interval label, the row type and the combination of columns.
func (o *Options) Validate() error {
	_, err := LoadLocation(o.TimeZone)
	if !slices.Contains([]string{"", AggregationSum, AggregationMean, AggregationIncrease}, o.Aggregation) {
		err = errors.Join(err, fmt.Errorf("aggregation is %q, expected sum, mean or increase", o.Aggregation))
	}
	if !slices.Contains([]string{"", labelStart, labelEnd}, o.IntervalLabel) {
		err = errors.Join(err, fmt.Errorf("interval label is %q, expected start or end", o.IntervalLabel))
	}
	if !slices.Contains([]string{"", rowTypeInterval, rowTypeTrip}, o.RowType) {
		err = errors.Join(err, fmt.Errorf("row type is %q, expected interval or trip", o.RowType))
	}
	if o.TimestampColumn != "" && o.DateColumn != "" {
		err = errors.Join(err, errors.New("the timestamp column and the date column are both named, expected one of them"))
	}
	return err
}

// formatSetting names an option as users of commands and of units know it.
func formatSetting(key string) string {
	return fmt.Sprintf("--%s (%s in unit.toml)", strings.ReplaceAll(key, "_", "-"), key)
}

// Indexes of the columns of buildFormat.
const (
	countColumn = iota
	timestampColumn
	dateColumn
	timeColumn
	stopColumn
	// tripColumn tells that rows follow a timetable, not a fixed interval.
	tripColumn
)

var (
	flowWords  = []string{"boardings", "ridership", "entries", "boarding", "ons", "riders", "validations", "taps", "inflow", "alightings", "exits", "offs"}
	levelWords = []string{"occupancy", "waiting", "load"}
	// levelNames are levels only as a whole name: "tap_count" is not one.
	levelNames = []string{"count", "passengers", "passenger_count"}
)

func (o *Options) buildFormat() csvtable.Format {
	columns := []csvtable.Column{
		countColumn: {
			Names:         append(slices.Clone(levelNames), "boardings"),
			FallbackNames: []string{"ridership", "entries", "boarding", "total_boardings", "ons", "riders", "validations", "taps", "occupancy"},
			IsRequired:    true,
		},
		timestampColumn: {Names: []string{"timestamp", "datetime"}, FallbackNames: []string{"transit_timestamp", "unix_time", "epoch"}},
		dateColumn:      {Names: []string{"date"}, FallbackNames: serviceDateNames},
		timeColumn: {Names: []string{"time"}, FallbackNames: []string{
			"hour", "hour_of_day", "departure_time", "service_departure_time", "arrival_time", "service_arrival_time", "start_time",
			"interval_start", "period_start", "hour_beginning", "interval_end", "period_end", "hour_ending", "end_time",
		}},
		stopColumn: {FallbackNames: []string{"stop_id", "stop_code", "station_id", "station_complex_id", "stop", "station", "stop_name", "station_name"}},
		tripColumn: {FallbackNames: []string{"trip_id", "trip", "departure_time", "arrival_time"}},
	}
	if o.TimestampColumn == "" && o.DateColumn+o.TimeColumn != "" {
		columns[timestampColumn] = csvtable.Column{}
	}
	for index, name := range []string{countColumn: o.CountColumn, timestampColumn: o.TimestampColumn, dateColumn: o.DateColumn, timeColumn: o.TimeColumn, stopColumn: o.StopColumn} {
		if name != "" {
			columns[index] = csvtable.Column{Names: []string{name}, IsRequired: true}
		}
	}
	return csvtable.Format{Columns: columns, MinColumnCount: 2}
}

func splitWords(name string) []string {
	return strings.FieldsFunc(strings.ToLower(name), func(character rune) bool { return !unicode.IsLetter(character) })
}

// chooseAggregation returns the aggregation that columnName implies, or "".
func chooseAggregation(columnName string) string {
	words := splitWords(columnName)
	hasWordOf := func(list []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(list, word) })
	}
	switch {
	case hasWordOf([]string{"cumulative", "accumulated", "running"}):
		return AggregationIncrease
	case hasWordOf(levelWords) || slices.Contains(levelNames, strings.Join(words, "_")):
		return AggregationMean
	case hasWordOf(flowWords):
		return AggregationSum
	default:
		return ""
	}
}
