package sensorfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// Indexes of the columns of buildFormat. The key columns and then the columns of the exclusions follow.
const (
	countColumn = iota
	timestampColumn
	dateColumn
	timeColumn
	stopColumn
	// tripColumn tells that rows follow a timetable, not a fixed interval.
	tripColumn
	firstKeyColumn
)

var (
	flowWords = []string{
		"boardings", "ridership", "entries", "boarding", "ons", "riders", "validations", "taps", "inflow", "alightings",
		"exits", "offs",
	}
	levelWords = []string{"occupancy", "waiting", "load"}
	// levelNames are levels only as a whole name: "tap_count" is not one.
	levelNames       = []string{"count", "passengers", "passenger_count"}
	serviceDateNames = []string{"service_date", "service_day", "operating_date"}
	tripIDNames      = []string{"trip_id", "trip"}

	startLabelPattern = regexp.MustCompile(`(?i)start|begin`)
	// endLabelPattern matches "hour_ending", "PeriodEnd" and "PERIODEND", but not "calendar_date".
	endLabelPattern = regexp.MustCompile(`(?i:(?:^|[^a-z]|interval|period|hour|time)end|ending|until)|[a-z]End`)
)

func (d *parsedDeclaration) buildFormat() csvtable.Format {
	columns := []csvtable.Column{
		countColumn: {
			Names: append(slices.Clone(levelNames), "boardings"),
			FallbackNames: []string{
				"ridership", "entries", "boarding", "total_boardings", "ons", "riders", "validations", "taps",
				"occupancy",
			},
			IsRequired: true,
		},
		timestampColumn: {
			Names:         []string{"timestamp", "datetime"},
			FallbackNames: []string{"transit_timestamp", "unix_time", "epoch"},
		},
		dateColumn: {Names: []string{"date"}, FallbackNames: serviceDateNames},
		timeColumn: {Names: []string{"time"}, FallbackNames: []string{
			"hour", "hour_of_day", "departure_time", "service_departure_time", "arrival_time", "service_arrival_time",
			"start_time", "interval_start", "period_start", "hour_beginning", "interval_end", "period_end",
			"hour_ending",
			"end_time",
		}},
		stopColumn: {FallbackNames: []string{
			"stop_id", "stop_code", "station_id", "station_complex_id", "stop", "station", "stop_name", "station_name",
		}},
		tripColumn: {FallbackNames: append(slices.Clone(tripIDNames), "departure_time", "arrival_time")},
	}
	if d.TimestampColumn == "" && d.DateColumn+d.TimeColumn != "" {
		columns[timestampColumn] = csvtable.Column{}
	}
	for index, name := range []string{d.CountColumn, d.TimestampColumn, d.DateColumn, d.TimeColumn, d.StopColumn} {
		if name != "" {
			columns[index] = csvtable.Column{Names: []string{name}, IsRequired: true}
		}
	}
	for _, name := range slices.Concat(d.KeyColumns, d.excludedColumns) {
		columns = append(columns, csvtable.Column{FallbackNames: []string{name}})
	}
	return csvtable.Format{Columns: columns, MinColumnCount: 2}
}

// rowKind tells what the rows of a file are.
type rowKind uint8

const (
	// intervalRows count one interval of one key each.
	intervalRows rowKind = iota
	// tripRows count an event at its exact time.
	tripRows
	// sampleRows measure a level at any time.
	sampleRows
)

// layout is the meaning of the rows of a file. It follows from the declaration and the header, and from no row.
type layout struct {
	*parsedDeclaration
	kind rowKind
	// aggregation is the declared one, or the one that the count column implies, or empty.
	aggregation string
	// keyColumns holds the indexes of the columns whose fields form the key of a row.
	keyColumns []int
	// expectedKeys maps the declared keys, after normalizeField, to consecutive indexes. It is empty if any key may
	// occur.
	expectedKeys map[string]int
	// hasTripIDs tells that the trip column identifies a trip.
	hasTripIDs bool
}

func newLayout(declaration *parsedDeclaration, table *csvtable.Table) (*layout, error) {
	names := table.ColumnNames
	l := &layout{parsedDeclaration: declaration, expectedKeys: map[string]int{}}
	l.aggregation = cmp.Or(l.Aggregation, chooseAggregation(names[countColumn]))
	if names[countColumn] == "" {
		return l, nil // The file is empty.
	}
	for index, name := range slices.Concat(l.KeyColumns, l.excludedColumns) {
		if names[firstKeyColumn+index] == "" {
			return nil, fmt.Errorf("header has no column %q, which key_columns or exclude names", name)
		}
	}
	if l.Stop == allStops && names[stopColumn] != "" {
		l.keyColumns = []int{stopColumn}
	}
	for index := range l.KeyColumns {
		l.keyColumns = append(l.keyColumns, firstKeyColumn+index)
	}
	for _, key := range l.ExpectedKeys {
		if _, isListed := l.expectedKeys[normalizeField(key)]; !isListed {
			l.expectedKeys[normalizeField(key)] = len(l.expectedKeys)
		}
	}
	switch {
	case l.RowType == rowTypeTrip || l.RowType+l.Interval == "" && names[tripColumn] != "":
		l.kind, l.hasTripIDs = tripRows, slices.Contains(tripIDNames, names[tripColumn])
	case l.Aggregation == aggregationMean && l.Interval+l.MissingRow == "" && len(l.expectedKeys) == 0:
		l.kind = sampleRows
	}
	needsKeys := l.aggregation == aggregationIncrease ||
		l.kind == intervalRows && (l.MissingRow != missingRowZero || l.aggregation == aggregationMean)
	switch {
	case l.aggregation == "" && (l.countIntervals() > 1 || len(l.keyColumns) > 0):
		return nil, newMissingKeyError("aggregation", "an hour has several rows, which may add up or average")
	case l.aggregation == aggregationIncrease && (l.MissingRow == missingRowZero || l.RepeatedRow == repeatedRowSum):
		return nil, errors.New(`the counts are running totals, so missing_row cannot be "zero", nor repeated_row "sum"`)
	case l.aggregation != aggregationIncrease && l.CounterReset != "":
		return nil, newMissingKeyError("aggregation", "counter_reset applies only to the aggregation increase")
	case len(l.keyColumns) > 0 && len(l.expectedKeys) == 0 && needsKeys:
		return nil, newMissingKeyError("expected_keys",
			"a missing row of a door or stop does not show without a list of them, unless missing_row is zero")
	}
	return l, nil
}

func (l *layout) countIntervals() int { return int(secondsPerHour / l.intervalSeconds) }

// countExpectedRows returns the number of rows of a complete hour, or zero if a missing row does not show.
func (l *layout) countExpectedRows() int {
	if l.kind != intervalRows || l.MissingRow == missingRowZero {
		return 0
	}
	return l.countIntervals() * max(1, len(l.expectedKeys))
}

// chooseAggregation returns the aggregation that columnName implies, or "".
func chooseAggregation(columnName string) string {
	words := strings.FieldsFunc(strings.ToLower(columnName), func(character rune) bool {
		return !unicode.IsLetter(character)
	})
	hasWordOf := func(list ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(list, word) })
	}
	switch {
	case hasWordOf("cumulative", "accumulated", "running"):
		return aggregationIncrease
	case hasWordOf(levelWords...) || slices.Contains(levelNames, strings.Join(words, "_")):
		return aggregationMean
	case hasWordOf(flowWords...):
		return aggregationSum
	default:
		return ""
	}
}

// chooseIntervalLabel returns the label that the name of a column states, or "".
func chooseIntervalLabel(name string) string {
	switch {
	case startLabelPattern.MatchString(name):
		return labelStart
	case endLabelPattern.MatchString(name):
		return labelEnd
	default:
		return ""
	}
}
