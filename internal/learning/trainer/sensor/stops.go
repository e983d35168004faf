package sensor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// StopSeries is the series of one stop in a file.
type StopSeries struct {
	// Name is the path of the file, followed by the stop if the file has several.
	Name   string
	Series *Series
	Report *Report
}

// ReadStops reads the sensor CSV file at path into one series for each value of its stop column, in
// ascending order. A file with one stop, or with options.Stop, gives the series of ReadFile.
func ReadStops(path string, options Options) ([]StopSeries, error) {
	var splitter stopSplitter
	if options.Stop == "" {
		if err := splitter.readFile(path, options); err != nil {
			return nil, err
		}
	}
	if len(splitter.stops) < 2 {
		series, report, err := ReadFile(path, options)
		return []StopSeries{{path, series, report}}, err
	}
	if splitter.unlabelledLine > 0 {
		return nil, fmt.Errorf("%s: line %d: %s is empty, expected the stop in each row of a file with several stops", path, splitter.unlabelledLine, splitter.prototype.table.ColumnNames[stopColumn])
	}
	// All stops share the conventions of the file, also one whose own rows would be ambiguous.
	for passCount := 1; splitter.sumVotes().needsAnotherPass(passCount); passCount++ {
		splitter = stopSplitter{previousVotes: splitter.sumVotes()}
		if err := splitter.readFile(path, options); err != nil {
			return nil, err
		}
	}
	var results []StopSeries
	for _, stop := range slices.Sorted(maps.Keys(splitter.stops)) {
		name := fmt.Sprintf("%s, stop %q", path, stop)
		data, err := splitter.stops[stop].buildHourlyData(math.MaxInt64)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		results = append(results, StopSeries{name, data.series, &data.report})
	}
	return results, nil
}

// stopSplitter passes each row of a file to the rowReader of its stop.
type stopSplitter struct {
	// previousVotes is nil in the first pass over the file.
	previousVotes *conventions
	// prototype reads only the labels above the first row of data.
	prototype *rowReader
	stops     map[string]*rowReader
	// unlabelledLine is the first row of data without a stop, or zero.
	unlabelledLine int
}

// readFile finds no stops in a file without a stop column.
func (s *stopSplitter) readFile(path string, options Options) error {
	file, err := openRegularFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if s.prototype, err = newRowReader(file, options, false); err == nil && s.prototype.table.ColumnNames[stopColumn] != "" {
		err = s.readRows()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *stopSplitter) readRows() error {
	s.stops = map[string]*rowReader{}
	// A malformed line names no stop, so it counts for that of the previous row.
	current := s.prototype
	for {
		row, err := s.prototype.table.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		switch {
		case err != nil, current.isLabel(&row), !row.HasField(countColumn):
		case isSubtotalLabel(row.Fields[stopColumn]):
			continue
		case row.Fields[stopColumn] == "":
			s.unlabelledLine = cmp.Or(s.unlabelledLine, row.Line)
			continue
		default:
			current = s.getStopReader(row.Fields[stopColumn])
		}
		if err := current.handleRow(&row, err); err != nil {
			return err
		}
	}
}

func (s *stopSplitter) getStopReader(stop string) *rowReader {
	if s.stops[stop] == nil {
		reader := newTableReader(s.prototype.table, s.prototype.options, s.prototype.resolver.location)
		reader.zones.header.location, reader.zones.headerNotation = s.prototype.zones.header.location, s.prototype.zones.headerNotation
		if reader.zones.headerErr = s.prototype.zones.headerErr; len(s.stops) == 0 {
			reader.rowCount, reader.skipped = s.prototype.rowCount, s.prototype.skipped
		}
		if s.previousVotes != nil {
			reader.adoptConventions(s.previousVotes)
		}
		s.stops[strings.Clone(stop)] = reader
	}
	return s.stops[stop]
}

func (s *stopSplitter) sumVotes() *conventions {
	total := s.prototype.conventions
	if s.previousVotes != nil {
		total.adoptWinners(s.previousVotes)
	}
	for _, reader := range s.stops {
		total.addVotes(&reader.conventions)
	}
	return &total
}
