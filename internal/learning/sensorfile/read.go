// Package sensorfile reads a stop's CSV file into an hourly series. docs/sensors.md describes the accepted files.
//
// The syntax of a file is found from the file: its encoding, delimiter and header, and the spelling of its dates and
// numbers. The meaning of its rows follows from a Declaration and the header alone. Each hour has the exact count
// under that declaration, or is a gap with a cause. A file that needs an absent key is refused with a
// MissingKeyError.
//
// Commands call ReadFile or ReadStops, and a unit keeps a Follower. Errors name the file, the line and the cause,
// but never a value from the file, because logs may leave the unit.
package sensorfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// ErrNotSensorFile reports a path that is no regular file, or lacks the expected columns.
var ErrNotSensorFile = errors.New("not a sensor CSV file")

// StopSeries is the series of one stop in a file.
type StopSeries struct {
	// Name is the path of the file, followed by the stop if the file has several.
	Name   string
	Series *series.Series
	Report *Report
}

// ReadFile is Read for the file at path.
func ReadFile(path string, declaration Declaration) (timeSeries *series.Series, report *Report, err error) {
	err = useFile(path, func(file *os.File) error {
		timeSeries, report, err = Read(file, declaration)
		return err
	})
	return timeSeries, report, err
}

// Read reads the sensor CSV file of one stop, whose rows may be in any order. A file without readings gives an
// empty series.
func Read(file io.ReadSeeker, declaration Declaration) (*series.Series, *Report, error) {
	r, err := readAll(file, declaration, readerOptions{})
	if err != nil {
		return nil, nil, err
	}
	timeSeries, report, err := r.buildSeries(r.current, math.MaxInt64)
	if err != nil {
		return nil, nil, err
	}
	return timeSeries, report, nil
}

// ReadStops reads the sensor CSV file at path into one series for each value of its stop column, in ascending
// order. A file with one stop, or a declaration that selects one, gives the series of ReadFile.
func ReadStops(path string, declaration Declaration) ([]StopSeries, error) {
	var r *reader
	err := useFile(path, func(file *os.File) (err error) {
		if r, err = readAll(file, declaration, readerOptions{splitsStops: declaration.Stop == ""}); err != nil {
			return err
		}
		switch unlabelled := r.stops[""]; {
		case len(r.stops) == 1:
		case len(r.stops) == 2 && unlabelled.lineCount > 0:
			r, err = readAll(file, declaration, readerOptions{}) // The lines without a stop are of the only one.
		case len(unlabelled.hours) > 0:
			line := math.MaxInt
			for _, total := range unlabelled.hours {
				line = min(line, total.firstLine)
			}
			return fmt.Errorf("line %d: %s is empty, expected the stop in each row of a file with several stops",
				line, r.table.ColumnNames[stopColumn])
		default:
			delete(r.stops, "")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var results []StopSeries
	for _, stop := range slices.Sorted(maps.Keys(r.stops)) {
		result := StopSeries{Name: path}
		if len(r.stops) > 1 {
			result.Name = fmt.Sprintf("%s, stop %q", path, stop)
		}
		if result.Series, result.Report, err = r.buildSeries(r.stops[stop], math.MaxInt64); err != nil {
			return nil, fmt.Errorf("%s: %w", result.Name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

// useFile calls use with the open file at path, and adds path to its error. It refuses a pipe or a device, which
// may block or never end.
func useFile(path string, use func(*os.File) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s: %w: it is a directory, pipe or device", path, ErrNotSensorFile)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := use(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func readAll(file io.ReadSeeker, declaration Declaration, options readerOptions) (*reader, error) {
	parsed, err := declaration.parse()
	if err != nil {
		return nil, err
	}
	return continueReading(nil, func(previous *reader) (*reader, error) {
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
		options.profile.reset()
		return newReader(file, parsed, options, previous)
	})
}

// continueReading reads the remaining rows with r, or all if r is nil. When a line decides a convention on which
// earlier lines depend, it starts again with restart. A convention changes at most twice, so this ends.
func continueReading(r *reader, restart func(previous *reader) (*reader, error)) (_ *reader, err error) {
	for {
		if r == nil || r.conventions.isStale() {
			if r, err = restart(r); err != nil {
				return nil, err
			}
		}
		if err := r.readRows(); err != nil || !r.conventions.isStale() {
			return r, err
		}
	}
}
