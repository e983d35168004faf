package sensor

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/csvtable"
)

// Indexes of the columns of fileFormat.
const (
	countColumn = iota
	timestampColumn
	dateColumn
	timeColumn
)

var fileFormat = csvtable.Format{MinColumnCount: 2, Columns: []csvtable.Column{
	countColumn:     {Names: []string{"count", "passengers", "passenger_count", "boardings"}, IsRequired: true},
	timestampColumn: {Names: []string{"timestamp", "datetime"}},
	dateColumn:      {Names: []string{"date"}},
	timeColumn:      {Names: []string{"time"}},
}}

// row holds the fields of a record, with all white space replaced by single spaces.
type row struct {
	line             int
	timestamp, count string
}

func listRows(table *csvtable.Table) []row {
	collapseSpaces := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	rows := make([]row, len(table.Rows))
	for index, record := range table.Rows {
		timestamp := record.Fields[timestampColumn]
		if !table.HasColumn[timestampColumn] {
			timestamp = record.Fields[dateColumn] + " " + record.Fields[timeColumn]
		}
		rows[index] = row{line: record.Line, timestamp: collapseSpaces(timestamp), count: collapseSpaces(record.Fields[countColumn])}
	}
	// A spreadsheet may have units in its first row and a total in its last.
	if len(rows) > 1 && rows[0].isLabel() {
		rows = rows[1:]
	}
	if len(rows) > 1 && rows[len(rows)-1].isLabel() {
		rows = rows[:len(rows)-1]
	}
	return rows
}

// isLabel reports whether r has text but no digit in its timestamp, or no digit at all.
func (r row) isLabel() bool {
	const digits = "0123456789"
	return !strings.ContainsAny(r.timestamp, digits) && (r.timestamp != "" || !strings.ContainsAny(r.count, digits))
}

// ReadFile reads the sensor CSV file at path.
func ReadFile(path string) (*Series, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	series, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return series, nil
}

// Read reads a sensor CSV file. Rows may be in any order, and the count of an hour is the
// mean of its readings. A file without readings gives an empty series.
func Read(reader io.Reader) (*Series, error) {
	table, err := csvtable.Read(reader, fileFormat)
	if err != nil {
		return nil, err
	}
	rows := listRows(table)
	timestamps, err := parseTimestamps(rows)
	if err != nil {
		return nil, err
	}
	counts, err := parseCounts(rows, table.Delimiter)
	if err != nil {
		return nil, err
	}
	var readings []reading
	for index, current := range rows {
		if !math.IsNaN(counts[index]) && time.Unix(timestamps[index], 0).UTC().Year() != unsetClockYear {
			readings = append(readings, reading{line: current.line, seconds: timestamps[index], count: counts[index]})
		}
	}
	return buildSeries(readings)
}

// fieldParser parses one field of a row under one convention.
type fieldParser[T any] func(row) (T, error)

// parseColumn finds the convention that the whole column follows. If none fits, it returns
// the error of the one that fits the most rows. If two fit and give different values, it
// returns ambiguityMessage with the first such line.
func parseColumn[T int64 | float64](rows []row, parsers []fieldParser[T], ambiguityMessage string) ([]T, error) {
	var accepted []T
	var lastError error
	maxParsedCount := -1
	for _, parser := range parsers {
		values, err := parseRows(rows, parser)
		switch {
		case err != nil:
			if len(values) > maxParsedCount {
				lastError, maxParsedCount = err, len(values)
			}
		case accepted == nil:
			accepted = values
		default:
			for index := range values {
				// cmp.Compare treats two gaps, which are NaN, as equal.
				if cmp.Compare(values[index], accepted[index]) != 0 {
					return nil, csvtable.NewLineError(rows[index].line, "%s", ambiguityMessage)
				}
			}
		}
	}
	if accepted == nil {
		return nil, lastError
	}
	return accepted, nil
}

// parseRows returns the values before the first error.
func parseRows[T any](rows []row, parser fieldParser[T]) ([]T, error) {
	values := make([]T, 0, len(rows))
	for _, current := range rows {
		value, err := parser(current)
		if err != nil {
			return values, err
		}
		values = append(values, value)
	}
	return values, nil
}

type reading struct {
	line    int
	seconds int64
	count   float64
}

func (r reading) getHour() int64 { return r.seconds / secondsPerHour }

func buildSeries(readings []reading) (*Series, error) {
	if len(readings) == 0 {
		return &Series{}, nil
	}
	slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.seconds, b.seconds) })
	readings = slices.CompactFunc(readings, func(a, b reading) bool { return a.seconds == b.seconds && a.count == b.count })
	if err := checkReadings(readings); err != nil {
		return nil, err
	}
	startHour := readings[0].getHour()
	counts := slices.Repeat([]float32{float32(math.NaN())}, int(readings[len(readings)-1].getHour()-startHour)+1)
	var total, readingCount float64
	for index, current := range readings {
		if index > 0 && readings[index-1].getHour() != current.getHour() {
			total, readingCount = 0, 0
		}
		total += current.count
		readingCount++
		counts[current.getHour()-startHour] = float32(total / readingCount)
	}
	return &Series{StartHour: startHour, Counts: counts}, nil
}

// checkReadings refuses sorted readings that are daily totals or belong to several stops.
func checkReadings(readings []reading) error {
	isAfterMidnight := func(current reading) bool { return current.getHour()%HoursPerDay != 0 }
	if readings[0].getHour() != readings[len(readings)-1].getHour() && !slices.ContainsFunc(readings, isAfterMidnight) {
		return csvtable.NewLineError(readings[0].line, "no timestamp has a time of day; the file needs a reading for each hour")
	}
	var conflictHour int64
	for index := 1; index < len(readings); index++ {
		previous, current := readings[index-1], readings[index]
		if previous.seconds != current.seconds || current.getHour() == conflictHour {
			continue
		}
		if current.getHour()-conflictHour < minClockChangeHours {
			return csvtable.NewLineError(current.line, "timestamp repeats line %d with another count; a file holds the readings of one stop", previous.line)
		}
		conflictHour = current.getHour()
	}
	return nil
}
