package sensor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// ErrNotSensorFile reports a path that is no regular file, or lacks the expected columns.
var ErrNotSensorFile = errors.New("not a sensor CSV file")

// ReadFile reads the sensor CSV file at path.
func ReadFile(path string, options Options) (*Series, *Report, error) {
	file, err := openRegularFile(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	series, report, err := Read(file, options)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return series, report, nil
}

// openRegularFile refuses a pipe or a device, which may block or never end.
func openRegularFile(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: %w: it is a directory, pipe or device", path, ErrNotSensorFile)
	}
	return os.Open(path)
}

// Read reads a sensor CSV file, whose rows may be in any order. A file without readings gives an
// empty series.
func Read(file io.ReadSeeker, options Options) (*Series, *Report, error) {
	rows, err := readWithConventions(nil, func() (*rowReader, error) {
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
		return newRowReader(file, options, false)
	})
	if err != nil {
		return nil, nil, err
	}
	data, err := rows.buildHourlyData(math.MaxInt64)
	if err != nil {
		return nil, nil, err
	}
	return data.series, &data.report, nil
}

// readWithConventions reads the remaining rows of a file, or all if rows is nil. If they overturn
// a convention of the earlier ones, it reads the file again. openRows starts at the header.
func readWithConventions(rows *rowReader, openRows func() (*rowReader, error)) (_ *rowReader, err error) {
	if rows == nil {
		if rows, err = openRows(); err != nil {
			return nil, err
		}
	}
	if err := rows.readRows(); err != nil {
		return nil, err
	}
	for passCount := 1; rows.conventions.needsAnotherPass(passCount); passCount++ {
		previous := rows.conventions
		if rows, err = openRows(); err != nil {
			return nil, err
		}
		rows.adoptConventions(&previous)
		if err := rows.readRows(); err != nil {
			return nil, err
		}
	}
	return rows, nil
}
