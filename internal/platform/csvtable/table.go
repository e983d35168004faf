// Package csvtable reads named columns from CSV files as spreadsheets save them. It holds one
// row in memory at a time, and performs no I/O of its own. A Table belongs to one goroutine.
//
// A file is UTF-8, or UTF-16 with a byte order mark, with any line ending. Its header is the
// first line that names the expected columns with a comma, semicolon, tab or vertical bar
// between them. Lines above the header, lines that start with "#", empty rows, repeated
// headers and other columns are ignored. A repeated header may change the order of the columns.
// Errors name a line but never quote a field.
package csvtable

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode"
)

const commentPrefix = "#"

// Row is one record.
type Row struct {
	// Line is the line on which the record starts, counted from 1.
	Line int
	// Fields holds one field for each of Format.Columns, without surrounding white space. It
	// is empty for a column that the header or the record lacks.
	Fields []string
	// LaterHeaderCount is the number of repeated headers above the record.
	LaterHeaderCount int

	header *header
	// record is valid until the next row is read.
	record []string
	// text is the first line of the record.
	text string
}

// HasField reports whether the record reaches the column, which the header names.
func (r *Row) HasField(columnIndex int) bool {
	return r.header.fieldIndexes[columnIndex] < len(r.record)
}

// EndsEarlyAt reports whether the column is the last of the record, but not of the header.
func (r *Row) EndsEarlyAt(columnIndex int) bool {
	return r.header.fieldIndexes[columnIndex] == len(r.record)-1 && len(r.record) < len(r.header.names)
}

// ListOtherFields yields the fields outside Format.Columns that are not empty, with their index
// in the first header. It is valid until the next row is read.
func (r *Row) ListOtherFields() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for index, field := range r.record {
			if field = strings.TrimSpace(field); field == "" || slices.Contains(r.header.fieldIndexes, index) {
				continue
			} else if r.header.firstIndexes != nil {
				index = r.header.firstIndexes[index]
			}
			if !yield(index, field) {
				return
			}
		}
	}
}

// Table is a file whose header has been read.
type Table struct {
	Delimiter rune
	// ColumnNames holds, for each of Format.Columns, the accepted name that the header has, or "".
	ColumnNames []string

	laterHeaderCount int
	lines            *lineReader
	format           Format
	// header is the latest one, and nil for an empty file.
	header, firstHeader *header
	headerFields        []string
	hasRows             bool
	parser              recordParser
}

// LineError is an error about one line.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// NewLineError returns a *LineError.
func NewLineError(line int, format string, arguments ...any) error {
	return &LineError{Line: line, Err: fmt.Errorf(format, arguments...)}
}

// Open reads the header of a file. An empty file has no rows.
func Open(reader io.Reader, format Format) (table *Table, err error) {
	lines := newLineReader(io.LimitReader(reader, maxHeaderOffset), format.IsGrowing)
	table = &Table{ColumnNames: make([]string, len(format.Columns)), lines: lines, format: format}
	table.headerFields = make([]string, len(format.Columns))
	if table.header, err = format.findHeader(lines); errors.Is(err, errEmptyFile) {
		return table, nil
	} else if err != nil {
		return nil, err
	}
	lines.file, table.firstHeader = reader, table.header
	table.Delimiter, table.headerFields = table.header.delimiter, table.header.selectFields(table.header.names)
	for columnIndex, column := range format.Columns {
		_, table.ColumnNames[columnIndex] = column.findField(table.header.names)
	}
	return table, nil
}

// GetHeaderField returns the text that the header has for a column, or "".
func (t *Table) GetHeaderField(columnIndex int) string { return t.headerFields[columnIndex] }

// ListHeaderFields returns all fields of the first header, also those outside Format.Columns.
func (t *Table) ListHeaderFields() []string {
	if t.firstHeader == nil {
		return nil
	}
	return t.firstHeader.names
}

// IsTitle reports whether row repeats a line above the first header, apart from its digits.
func (t *Table) IsTitle(row *Row) bool { return t.firstHeader.hasTitle(row.text) }

// VisitRows calls visit for each row below the header, until either fails.
func (t *Table) VisitRows(visit func(Row) error) error {
	for rowCount := 1; ; rowCount++ {
		row, err := t.ReadRow()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case rowCount > maxRowCount:
			return NewLineError(row.Line, "file has more than %d rows", maxRowCount)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// ReadRow returns the next row, or io.EOF. A *LineError costs only its line, and the next call
// continues below it. With Format.IsGrowing, a call after io.EOF returns the rows added since.
func (t *Table) ReadRow() (Row, error) {
	for t.header != nil {
		line, err := t.lines.readLine()
		if err != nil {
			return Row{}, err
		}
		if !t.format.HasNoComments && strings.HasPrefix(line.text, commentPrefix) {
			continue
		}
		record, err := t.readRecord(line)
		if isHeader, headerErr := t.readLaterHeader(line, record); headerErr != nil {
			return Row{}, headerErr
		} else if isHeader {
			t.laterHeaderCount++
			continue
		} else if err != nil {
			return Row{}, err
		}
		if names := t.header.names; len(record) > len(names) && hasText(record[len(names):]) {
			if t.firstHeader.hasTitle(line.text) {
				continue
			}
			return Row{}, NewLineError(line.number, "row has %d fields, but the header has %d; quote fields that contain %q", len(record), len(names), t.Delimiter)
		}
		if fields := t.header.selectFields(record); hasText(fields) {
			t.hasRows = true
			return Row{Line: line.number, Fields: fields, LaterHeaderCount: t.laterHeaderCount, header: t.header, record: record, text: line.text}, nil
		}
	}
	return Row{}, io.EOF
}

// PeekUnendedRow returns the record that ReadRow has held back at the end of a growing file, as far as it is
// written. hasText is false if that has no digit, and row is nil if it is no valid record yet.
func (t *Table) PeekUnendedRow() (row *Row, hasText bool) {
	text := string(t.lines.decoded[t.lines.position:])
	if len(t.lines.lookahead) > 0 {
		return nil, true
	} else if !strings.ContainsAny(text, "0123456789") || !t.format.HasNoComments && strings.HasPrefix(text, commentPrefix) {
		return nil, false
	}
	record, err := t.parser.parseRecord(text, t.Delimiter)
	if err != nil || len(record) > len(t.header.names) {
		return nil, true
	}
	return &Row{Line: t.lines.lineCount + 1, Fields: t.header.selectFields(record), header: t.header, record: record}, true
}

// readLaterHeader reports whether line is the header of a concatenated file, whose order of columns
// then applies. It fails if the rows below it have other columns.
func (t *Table) readLaterHeader(line textLine, record []string) (isHeader bool, err error) {
	hasColumnName := slices.ContainsFunc(record, func(field string) bool {
		return len(field) > 0 && slices.ContainsFunc(t.headerFields, func(name string) bool { return name != "" && strings.EqualFold(name, strings.TrimSpace(field)) })
	})
	if !hasColumnName && (line.text == "" || strings.ContainsAny(line.text, "0123456789")) {
		return false, nil
	}
	later := t.format.matchLine(line.number, strings.TrimPrefix(line.text, "\ufeff"))
	switch {
	case later != nil && later.adoptOrder(t.firstHeader):
		t.header, t.Delimiter = later, later.delimiter
	case slices.Equal(t.header.selectFields(record), t.headerFields):
	case later != nil && t.hasRows: // A row of units may have words that name columns.
		return false, fmt.Errorf("line %d: header has other columns than the one on line %d; split the file there, or give both parts the same columns", line.number, t.firstHeader.line)
	default:
		return false, nil
	}
	return true, nil
}

// readRecord returns the record that starts at first. It consumes later lines only if they
// complete a quoted field, so the open quote of a torn line does not swallow the rows below it.
func (t *Table) readRecord(first textLine) ([]string, error) {
	if first.isTooLong {
		return nil, NewLineError(first.number, "line has more than %d bytes", maxLineSize)
	}
	if strings.ContainsRune(first.text, 0) {
		return nil, NewLineError(first.number, "line has NUL bytes")
	}
	// Concatenated files each keep their byte order mark.
	text, laterLineCount := strings.TrimPrefix(first.text, "\ufeff"), 0
	for ; strings.Count(text, `"`)%2 == 1 && laterLineCount+1 < maxRecordLineCount; laterLineCount++ {
		next, err := t.lines.peekLine(laterLineCount)
		if errors.Is(err, io.EOF) && t.format.IsGrowing && !slices.ContainsFunc(t.lines.lookahead, t.isWholeRow) {
			// The writer may be between two lines of the record.
			t.lines.lookahead = slices.Insert(t.lines.lookahead, 0, first)
			return nil, io.EOF
		} else if errors.Is(err, io.EOF) || next.isTooLong {
			break
		} else if err != nil {
			return nil, err
		}
		text += "\n" + next.text
	}
	record, err := t.parser.parseRecord(text, t.Delimiter)
	if err != nil {
		return nil, &LineError{Line: first.number, Err: err}
	}
	t.lines.lookahead = t.lines.lookahead[laterLineCount:]
	return record, nil
}

// isWholeRow reports whether line has all fields by itself, so that an open quote above it is torn.
func (t *Table) isWholeRow(line textLine) bool {
	record, err := t.parser.parseRecord(line.text, t.Delimiter)
	return err == nil && len(record) >= len(t.header.names)
}

// recordParser holds the buffers that parseRecord reuses.
type recordParser struct {
	buffer bufio.Reader
	record []string
}

// parseRecord returns the fields of text, which are valid until the next call.
func (p *recordParser) parseRecord(text string, delimiter rune) ([]string, error) {
	if !strings.Contains(text, `"`) {
		p.record = slices.AppendSeq(p.record[:0], strings.SplitSeq(text, string(delimiter)))
		return p.record, nil
	}
	p.buffer.Reset(strings.NewReader(text))
	reader := csv.NewReader(&p.buffer)
	reader.Comma, reader.TrimLeadingSpace = delimiter, !unicode.IsSpace(delimiter)
	record, err := reader.Read()
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		err = parseError.Err
	}
	return record, err
}

func hasText(fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}
