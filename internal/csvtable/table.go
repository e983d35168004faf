// Package csvtable reads named columns from CSV files as spreadsheets save them. It holds one
// row in memory at a time, and performs no I/O of its own. A Table belongs to one goroutine.
//
// A file is UTF-8, or UTF-16 with a byte order mark, with any line ending. Its header is the
// first line that names the expected columns with a comma, semicolon, tab or vertical bar
// between them. Lines above the header, lines that start with "#", empty rows, repeated
// headers and other columns are ignored. Errors name a line but never quote a field.
package csvtable

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const commentPrefix = '#'

// Row is one record.
type Row struct {
	// Line is the line on which the record starts, counted from 1.
	Line int
	// Fields holds one field for each of Format.Columns, without surrounding white space. It
	// is empty for a column that the header or the record lacks.
	Fields []string
}

// Table is a file whose header has been read.
type Table struct {
	Delimiter rune
	// HasColumn tells, for each of Format.Columns, whether the header names it.
	HasColumn []bool

	lines         *lineReader
	hasNoComments bool
	// header is nil for an empty file.
	header *header
}

// NewLineError returns an error about line, in the form of the errors of this package.
func NewLineError(line int, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", line, fmt.Errorf(format, arguments...))
}

// Open reads the header of a file of at most MaxFileSize bytes. An empty file has no rows.
func Open(reader io.Reader, format Format) (table *Table, err error) {
	table = &Table{HasColumn: make([]bool, len(format.Columns)), lines: newLineReader(reader), hasNoComments: format.HasNoComments}
	if table.header, err = format.findHeader(table.lines); errors.Is(err, errEmptyFile) {
		return table, nil
	} else if err != nil {
		return nil, err
	}
	table.Delimiter = table.header.delimiter
	for columnIndex, fieldIndex := range table.header.fieldIndexes {
		table.HasColumn[columnIndex] = fieldIndex >= 0
	}
	return table, nil
}

func newRecordReader(text io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.Comment = delimiter, commentPrefix
	reader.FieldsPerRecord, reader.ReuseRecord = -1, true
	reader.TrimLeadingSpace = !unicode.IsSpace(delimiter)
	return reader
}

// VisitRows calls visit for each row below the header, until either fails.
func (t *Table) VisitRows(visit func(Row) error) error {
	if t.header == nil {
		return nil
	}
	reader, headerFields := newRecordReader(t.lines, t.Delimiter), t.header.selectFields(t.header.names)
	if t.hasNoComments {
		reader.Comment = 0
	}
	for rowCount := 0; ; {
		row, err := t.readRow(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !hasText(row.Fields) || slices.Equal(row.Fields, headerFields) {
			continue
		}
		if rowCount++; rowCount > maxRowCount {
			return NewLineError(row.Line, "file has more than %d rows", maxRowCount)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

func (t *Table) readRow(reader *csv.Reader) (Row, error) {
	t.lines.recordSize = 0
	firstLine := t.lines.line + 1
	record, err := reader.Read()
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		return Row{}, NewLineError(t.header.line+parseError.StartLine, "%w", parseError.Err)
	} else if errors.Is(err, errRecordTooLarge) {
		return Row{}, NewLineError(firstLine, "%w", err)
	} else if err != nil {
		return Row{}, err
	}
	line, _ := reader.FieldPos(0)
	line += t.header.line
	if names := t.header.names; len(record) > len(names) && hasText(record[len(names):]) {
		return Row{}, NewLineError(line, "row has %d fields, but the header has %d; quote fields that contain %q", len(record), len(names), t.Delimiter)
	}
	return Row{Line: line, Fields: t.header.selectFields(record)}, nil
}

func hasText(fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}
