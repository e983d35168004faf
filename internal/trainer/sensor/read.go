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

// visitRows reads file from its start, and returns its delimiter. It omits the units that a
// spreadsheet may have in its first row, and the total in its last.
func visitRows(file io.ReadSeeker, visit func(row) error) (delimiter rune, err error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	table, err := csvtable.Open(file, fileFormat)
	if err != nil {
		return 0, err
	}
	var previous row
	var rowCount, visitedCount int
	err = table.VisitRows(func(record csvtable.Row) (err error) {
		if rowCount > 1 || rowCount == 1 && !previous.isLabel() {
			visitedCount, err = visitedCount+1, visit(previous)
		}
		previous, rowCount = newRow(record, table.HasColumn[timestampColumn]), rowCount+1
		return err
	})
	if err == nil && rowCount > 0 && (visitedCount == 0 || !previous.isLabel()) {
		err = visit(previous)
	}
	return table.Delimiter, err
}

func newRow(record csvtable.Row, hasTimestampColumn bool) row {
	collapseSpaces := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	timestamp := record.Fields[timestampColumn]
	if !hasTimestampColumn {
		timestamp = record.Fields[dateColumn] + " " + record.Fields[timeColumn]
	}
	return row{line: record.Line, timestamp: collapseSpaces(timestamp), count: collapseSpaces(record.Fields[countColumn])}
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
//
// It reads file twice, first for its conventions, so that it keeps only 16 bytes for each row.
func Read(file io.ReadSeeker) (*Series, error) {
	format, err := detectConventions(file)
	if err != nil {
		return nil, err
	}
	readings := make([]reading, 0, format.rowCount)
	_, err = visitRows(file, func(current row) error {
		seconds, err := format.parseTimestamp(current)
		if err != nil {
			return err
		}
		count, err := format.parseCount(current)
		switch {
		case err != nil:
			return err
		case count < 0 || count > maxCount:
			return csvtable.NewLineError(current.line, "count is out of range, expected 0 to %d; leave it empty for a gap", int(maxCount))
		case !math.IsNaN(count) && time.Unix(seconds, 0).UTC().Year() != unsetClockYear:
			readings = append(readings, reading{line: int32(current.line), seconds: uint32(seconds), count: count})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return buildSeries(readings)
}

type reading struct {
	line int32
	// seconds counts from 1970, and suffices up to maxYear.
	seconds uint32
	count   float64
}

func (r reading) getHour() int64 { return int64(r.seconds / secondsPerHour) }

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
		return csvtable.NewLineError(int(readings[0].line), "no timestamp has a time of day; the file needs a reading for each hour")
	}
	var conflictHour int64
	for index := 1; index < len(readings); index++ {
		previous, current := readings[index-1], readings[index]
		if previous.seconds != current.seconds || current.getHour() == conflictHour {
			continue
		}
		if current.getHour()-conflictHour < minClockChangeHours {
			return csvtable.NewLineError(int(current.line), "timestamp repeats line %d with another count; a file holds the readings of one stop", previous.line)
		}
		conflictHour = current.getHour()
	}
	return nil
}
