package sensor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEndings = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// ReadFile parses the sensor CSV file at path.
func ReadFile(path string) (*Series, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	series, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return series, nil
}

// Parse parses a sensor CSV file. Rows may be in any order, and the count of an hour is
// the mean of its readings. A file without readings gives an empty series.
func Parse(data []byte) (*Series, error) {
	text, err := decodeText(data)
	if err != nil {
		return nil, err
	}
	if strings.TrimSpace(text) == "" {
		return &Series{}, nil
	}
	header, body, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	rows, err := header.readRows(body)
	if err != nil {
		return nil, err
	}
	timestamps, err := parseTimestamps(rows)
	if err != nil {
		return nil, err
	}
	counts, err := parseCounts(rows, header.delimiter)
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

func decodeText(data []byte) (string, error) {
	if len(data) > maxFileSize {
		return "", fmt.Errorf("file has more than %d bytes; remove old rows", maxFileSize)
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return "", err
	}
	text := lineEndings.Replace(string(decoded))
	line := 0
	for lineText := range strings.Lines(text) {
		if line++; len(lineText) > maxLineSize {
			return "", newLineError(line, "line has more than %d bytes", maxLineSize)
		}
	}
	return text, nil
}

// fieldParser parses one field of a row under one convention.
type fieldParser[T any] func(row) (T, error)

// parseColumn finds the convention that the whole column follows. If none fits, it returns
// the error of the one that fits the most rows. If two fit and give different values, it
// returns ambiguityMessage with the first such line.
func parseColumn[T int64 | float64](rows []row, parsers []fieldParser[T], ambiguityMessage string) ([]T, error) {
	var accepted []T
	lastError, maxParsedCount := errors.New("column has no parser"), -1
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
					return nil, newLineError(rows[index].line, "%s", ambiguityMessage)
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
		return newLineError(readings[0].line, "no timestamp has a time of day; the file needs a reading for each hour")
	}
	var conflictHour int64
	for index := 1; index < len(readings); index++ {
		previous, current := readings[index-1], readings[index]
		if previous.seconds != current.seconds || current.getHour() == conflictHour {
			continue
		}
		if current.getHour()-conflictHour < minClockChangeHours {
			return newLineError(current.line, "timestamp repeats line %d with another count; a file holds the readings of one stop", previous.line)
		}
		conflictHour = current.getHour()
	}
	return nil
}
