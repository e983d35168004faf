package sensor

import (
	"cmp"
	"io"
	"strings"

	"github.com/ciderlane/fedledger/internal/csvtable"
)

// fieldParser parses one field of a row under one convention.
type fieldParser[T any] func(row) (T, error)

// conventions holds the parsers that fit every row of a file.
type conventions struct {
	// parseTimestamp returns the wall clock time in seconds from 1970.
	parseTimestamp fieldParser[int64]
	// parseCount returns NaN for a gap.
	parseCount fieldParser[float64]
	rowCount   int
}

func detectConventions(file io.ReadSeeker) (result conventions, err error) {
	timestamps := conventionDetector[int64]{parsers: [2]fieldParser[int64]{newTimestampParser(dayFirstLayouts), newTimestampParser(monthFirstLayouts)}}
	counts := conventionDetector[float64]{parsers: [2]fieldParser[float64]{decimalPoint.parseCount, decimalComma.parseCount}}
	hasComma := false
	delimiter, err := visitRows(file, func(current row) error {
		timestamps.addRow(current)
		counts.addRow(current)
		hasComma, result.rowCount = hasComma || strings.Contains(current.count, ","), result.rowCount+1
		return nil
	})
	if err != nil {
		return result, err
	}
	result.parseTimestamp, err = timestamps.selectParser("date may be day/month or month/day, and no line decides it; write dates as YYYY-MM-DD")
	if err != nil {
		return result, err
	}
	// A decimal comma in a comma-separated file needs quotes, so without a comma in any
	// count the file has decimal points.
	if delimiter == ',' && !hasComma {
		result.parseCount = decimalPoint.parseCount
		return result, nil
	}
	result.parseCount, err = counts.selectParser(
		"count has a separator that may mark decimals or thousands; write counts without thousands separators, and not with exactly three decimals")
	return result, err
}

// conventionDetector finds which of two conventions a whole column follows.
type conventionDetector[T int64 | float64] struct {
	parsers [2]fieldParser[T]
	// failures holds the first error of each parser, and parsedCounts the rows before it.
	failures     [2]error
	parsedCounts [2]int
	// ambiguousLine is the first line that both parsers accept with different values, or zero.
	ambiguousLine int
}

func (d *conventionDetector[T]) addRow(current row) {
	var values [2]T
	for index, parser := range d.parsers {
		if d.failures[index] != nil {
			continue
		}
		if values[index], d.failures[index] = parser(current); d.failures[index] == nil {
			d.parsedCounts[index]++
		}
	}
	// cmp.Compare treats two gaps, which are NaN, as equal.
	if d.ambiguousLine == 0 && cmp.Compare(values[0], values[1]) != 0 {
		d.ambiguousLine = current.line
	}
}

// selectParser returns the parser that fits the most rows, with its first error. If both fit
// all rows and give different values, it returns ambiguityMessage with the first such line.
func (d *conventionDetector[T]) selectParser(ambiguityMessage string) (fieldParser[T], error) {
	if d.failures[0] == nil && d.failures[1] == nil && d.ambiguousLine > 0 {
		return nil, csvtable.NewLineError(d.ambiguousLine, "%s", ambiguityMessage)
	}
	if d.parsedCounts[1] > d.parsedCounts[0] {
		return d.parsers[1], d.failures[1]
	}
	return d.parsers[0], d.failures[0]
}
