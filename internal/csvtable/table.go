// Package csvtable reads named columns from CSV files as spreadsheets save them. It
// performs no I/O of its own and is safe for concurrent use.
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

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEndings = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// Row is one record.
type Row struct {
	// Line is the line on which the record starts, counted from 1.
	Line int
	// Fields holds one field for each of Format.Columns, without surrounding white space. It
	// is empty for a column that the header or the record lacks.
	Fields []string
}

// Table is the content of a file.
type Table struct {
	Delimiter rune
	// HasColumn tells, for each of Format.Columns, whether the header names it.
	HasColumn []bool
	Rows      []Row
}

// NewLineError returns an error about line, in the form of the errors of Read.
func NewLineError(line int, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", line, fmt.Errorf(format, arguments...))
}

// Read reads a file of at most MaxFileSize bytes. An empty file has no rows.
func Read(reader io.Reader, format Format) (*Table, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	table := &Table{HasColumn: make([]bool, len(format.Columns))}
	if strings.TrimSpace(text) == "" {
		return table, nil
	}
	header, body, err := format.findHeader(text)
	if err != nil {
		return nil, err
	}
	table.Delimiter = header.delimiter
	for columnIndex, fieldIndex := range header.fieldIndexes {
		table.HasColumn[columnIndex] = fieldIndex >= 0
	}
	if table.Rows, err = header.readRows(body, format.HasNoComments); err != nil {
		return nil, err
	}
	return table, nil
}

func readText(reader io.Reader) (string, error) {
	data, err := io.ReadAll(io.LimitReader(reader, MaxFileSize+1))
	if err != nil {
		return "", err
	}
	if len(data) > MaxFileSize {
		return "", fmt.Errorf("file has more than %d bytes", MaxFileSize)
	}
	decoded, _, err := transform.Bytes(encoding.BOMOverride(encoding.UTF8.NewDecoder()), data)
	if err != nil {
		return "", err
	}
	text := lineEndings.Replace(string(decoded))
	line := 0
	for lineText := range strings.Lines(text) {
		if line++; len(lineText) > maxLineSize {
			return "", NewLineError(line, "line has more than %d bytes", maxLineSize)
		}
	}
	return text, nil
}

func newRecordReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.Comment = delimiter, '#'
	reader.FieldsPerRecord, reader.ReuseRecord = -1, true
	reader.TrimLeadingSpace = !unicode.IsSpace(delimiter)
	return reader
}

// readRows parses body, the text below the header.
func (h *header) readRows(body string, hasNoComments bool) ([]Row, error) {
	reader, headerFields := newRecordReader(body, h.delimiter), h.selectFields(h.names)
	if hasNoComments {
		reader.Comment = 0
	}
	var rows []Row
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return nil, NewLineError(h.line+parseError.StartLine, "%w", parseError.Err)
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		line += h.line
		if len(record) > len(h.names) && hasText(record[len(h.names):]) {
			return nil, NewLineError(line, "row has %d fields, but the header has %d; quote fields that contain %q",
				len(record), len(h.names), h.delimiter)
		}
		if fields := h.selectFields(record); hasText(fields) && !slices.Equal(fields, headerFields) {
			rows = append(rows, Row{Line: line, Fields: fields})
		}
		if len(rows) > maxRowCount {
			return nil, NewLineError(line, "file has more than %d rows", maxRowCount)
		}
	}
}

func hasText(fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}
