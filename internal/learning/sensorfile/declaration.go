package sensorfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// The values of the keys of a Declaration.
const (
	aggregationSum, aggregationMean, aggregationIncrease = "sum", "mean", "increase"
	labelStart, labelEnd                                 = "start", "end"
	rowTypeInterval, rowTypeTrip                         = "interval", "trip"
	missingRowGap, missingRowZero                        = "gap", "zero"
	repeatedRowGap, repeatedRowLast, repeatedRowSum      = "gap", "last", "sum"
	orderDayFirst, orderMonthFirst, orderYearFirst       = "dmy", "mdy", "ymd"
	// allStops is the stop that combines the rows of all stops.
	allStops = "*"
	// excludeNone declares that a file has no subtotals.
	excludeNone = "none"
	// keySeparator joins the fields of several key columns.
	keySeparator = "/"
)

// Declaration states what a file cannot say about itself. The zero value reads a file with one row per hour.
// It is the section [sensor] of a TOML file, and each key is also a flag.
type Declaration struct {
	TimeZone        string `toml:"time_zone" comment:"IANA time zone of the stop, such as America/Chicago. Empty means the time zone of the network."`
	Aggregation     string `toml:"aggregation" comment:"How the rows of an hour combine: sum, mean, or increase for a running total. Empty sums flows\n(boardings, ridership, entries) and averages levels (count, passengers, occupancy)."`
	IntervalLabel   string `toml:"interval_label" comment:"Whether a timestamp is the start or the end of the interval that its row counts. Empty means\nstart, unless the column has a name such as hour_ending."`
	RowType         string `toml:"row_type" comment:"What a row counts: a fixed interval, or a trip at its exact time. Empty means trip for a file\nwith a column such as trip_id."`
	CountColumn     string `toml:"count_column" comment:"Column with the counts. Empty finds the usual names, as for the other columns."`
	TimestampColumn string `toml:"timestamp_column" comment:"Column with the date and the time of day."`
	DateColumn      string `toml:"date_column" comment:"Column with the date, if the time of day has its own."`
	TimeColumn      string `toml:"time_column" comment:"Column with the time of day or the hour."`
	StopColumn      string `toml:"stop_column" comment:"Column that identifies the stop."`
	Stop            string `toml:"stop" comment:"Reads only the rows with this value in the stop column; * combines all. Empty expects one stop."`

	Interval         string   `toml:"interval,omitempty" comment:"Time that each row counts, such as 15m. It divides an hour."`
	KeyColumns       []string `toml:"key_columns,omitempty" comment:"Columns that tell the rows of one time apart, such as door."`
	ExpectedKeys     []string `toml:"expected_keys,omitempty" comment:"Values of the key columns, joined with /, that have a row in each interval."`
	MissingRow       string   `toml:"missing_row,omitempty" comment:"Meaning of a missing row: gap, the default, or zero."`
	RepeatedRow      string   `toml:"repeated_row,omitempty" comment:"Meaning of a row with the time and the key of an earlier one: gap, last for a correction, or sum."`
	Exclude          []string `toml:"exclude,omitempty" comment:"Rows to ignore, as COLUMN=VALUE, such as the subtotals door=All; none if there are none."`
	ServiceDayStart  string   `toml:"service_day_start,omitempty" comment:"Time of day, such as 04:00, before which a row belongs to the day after its date."`
	CounterReset     string   `toml:"counter_reset,omitempty" comment:"Full hour, such as 03:00, at which a running total restarts from zero each day."`
	SettleDelay      string   `toml:"settle_delay,omitempty" comment:"Time after the end of an hour, such as 2h, within which its rows may still arrive or change."`
	DateOrder        string   `toml:"date_order,omitempty" comment:"Order of the numbers of a date, if no line decides it: dmy, mdy or ymd."`
	DecimalSeparator string   `toml:"decimal_separator,omitempty" comment:"Decimal separator of the counts, if no line decides it: . or ,"`
}

// Setting is one key of a Declaration.
type Setting struct {
	Key, Description string
	// Value is a *string or a *[]string that points into the Declaration.
	Value any
}

// IsSet reports whether the key has a value.
func (s Setting) IsSet() bool { return reflect.ValueOf(s.Value).Elem().Len() > 0 }

// ListSettings returns all keys of d.
func (d *Declaration) ListSettings() (settings []Setting) {
	for field, value := range reflect.ValueOf(d).Elem().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		settings = append(settings,
			Setting{key, strings.ReplaceAll(field.Tag.Get("comment"), "\n", " "), value.Addr().Interface()})
	}
	return settings
}

// Override returns d with each key that other sets, and the keys whose value this replaces by another.
func (d Declaration) Override(other Declaration) (merged Declaration, replacedKeys []string) {
	targets := d.ListSettings()
	for index, source := range other.ListSettings() {
		if target := targets[index]; source.IsSet() {
			if target.IsSet() && !reflect.DeepEqual(target.Value, source.Value) {
				replacedKeys = append(replacedKeys, target.Key)
			}
			reflect.ValueOf(target.Value).Elem().Set(reflect.ValueOf(source.Value).Elem())
		}
	}
	return d, replacedKeys
}

// Validate returns an error that names each invalid key or combination.
func (d Declaration) Validate() error {
	_, err := d.parse()
	return err
}

// parsedDeclaration is a valid Declaration with its values parsed.
type parsedDeclaration struct {
	Declaration
	location                                *time.Location
	intervalSeconds, serviceDayStartSeconds int64
	// resetHour is the hour of the day of CounterReset, or -1.
	resetHour   int64
	settleDelay time.Duration
	// excludedColumns and excludedValues have one element for each rule of Exclude.
	excludedColumns, excludedValues []string
}

func (d Declaration) parse() (*parsedDeclaration, error) {
	location, err := series.LoadLocation(d.TimeZone)
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			err = errors.Join(err, fmt.Errorf(format, arguments...))
		}
	}
	requireOneOf := func(key, value string, values ...string) {
		last := len(values) - 1
		require(value == "" || slices.Contains(values, value),
			"%s is %q, expected %s or %s", key, value, strings.Join(values[:last], ", "), values[last])
	}
	parseTimeOfDay := func(key, text string) int64 {
		value, err := time.Parse("15:04", cmp.Or(text, "00:00"))
		require(err == nil, "%s is %q, expected a time of day such as 04:00", key, text)
		return int64(value.Hour()*secondsPerHour + value.Minute()*60)
	}
	requireOneOf("aggregation", d.Aggregation, aggregationSum, aggregationMean, aggregationIncrease)
	requireOneOf("interval_label", d.IntervalLabel, labelStart, labelEnd)
	requireOneOf("row_type", d.RowType, rowTypeInterval, rowTypeTrip)
	requireOneOf("missing_row", d.MissingRow, missingRowGap, missingRowZero)
	requireOneOf("repeated_row", d.RepeatedRow, repeatedRowGap, repeatedRowLast, repeatedRowSum)
	requireOneOf("date_order", d.DateOrder, orderDayFirst, orderMonthFirst, orderYearFirst)
	requireOneOf("decimal_separator", d.DecimalSeparator, ".", ",")

	interval, intervalErr := time.ParseDuration(cmp.Or(d.Interval, "1h"))
	require(intervalErr == nil && interval > 0 && interval%time.Second == 0 && time.Hour%interval == 0,
		"interval is %q, expected a duration that divides an hour, such as 15m or 1h", d.Interval)
	settleDelay, delayErr := time.ParseDuration(cmp.Or(d.SettleDelay, "0"))
	require(delayErr == nil && settleDelay >= 0 && settleDelay <= maxSettleDelay,
		"settle_delay is %q, expected a duration from 0s to %.0fh", d.SettleDelay, maxSettleDelay.Hours())
	parsed := &parsedDeclaration{
		Declaration: d, location: location, intervalSeconds: int64(interval / time.Second), resetHour: -1,
		serviceDayStartSeconds: parseTimeOfDay("service_day_start", d.ServiceDayStart), settleDelay: settleDelay,
	}
	if d.CounterReset != "" {
		seconds := parseTimeOfDay("counter_reset", d.CounterReset)
		require(seconds%secondsPerHour == 0, "counter_reset is %q, expected a full hour such as 03:00", d.CounterReset)
		parsed.resetHour = seconds / secondsPerHour
	}
	for _, rule := range d.Exclude {
		column, value, hasValue := strings.Cut(rule, "=")
		require(hasValue && column != "" || rule == excludeNone, "exclude has %q, expected COLUMN=VALUE or none", rule)
		if hasValue {
			parsed.excludedColumns = append(parsed.excludedColumns, strings.TrimSpace(column))
			parsed.excludedValues = append(parsed.excludedValues, normalizeField(strings.TrimSpace(value)))
		}
	}
	require(d.Interval == "" || d.RowType != rowTypeTrip, "interval is set, but row_type is trip")
	require(len(d.ExpectedKeys) == 0 || len(d.KeyColumns) > 0 || d.Stop == allStops,
		"expected_keys is set, but key_columns is empty")
	require(len(d.ExpectedKeys) <= maxKeyCount, "expected_keys has %d keys, limit is %d", len(d.ExpectedKeys),
		maxKeyCount)
	return parsed, err
}

// MissingKeyError reports a file that cannot be read without a key that its Declaration lacks, or whose rows
// contradict that key.
type MissingKeyError struct {
	Key string
	// message is the cause and the remedy. It has no value from the file.
	message string
}

func (e *MissingKeyError) Error() string { return e.message }

// newMissingKeyError appends the remedy to the cause in format.
func newMissingKeyError(key, format string, arguments ...any) error {
	return &MissingKeyError{key, fmt.Sprintf(format, arguments...) + "; set " + formatSetting(key) + proposalHint}
}

const proposalHint = "; `fedledger sensor init FILE` proposes the settings"

// formatSetting names a key as users of commands and of units know it.
func formatSetting(key string) string {
	return fmt.Sprintf("--%s (%s in unit.toml)", strings.ReplaceAll(key, "_", "-"), key)
}
