package csvtable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const delimiters = ",;\t|"

// Column describes one expected column.
type Column struct {
	// Names holds the accepted names. Case, spaces, punctuation and a unit in brackets are
	// ignored, so "passenger_count" also matches "Passenger Count (total)".
	Names      []string
	IsRequired bool
}

// Format describes the expected header.
type Format struct {
	Columns []Column
	// MinColumnCount is the number of Columns that the header must name, required or not.
	MinColumnCount int
	// HasNoComments makes a row that starts with "#" data, for a file whose fields may start so.
	HasNoComments bool
}

type header struct {
	line      int
	delimiter rune
	// names holds all fields of the header, up to the last one that is not empty.
	names []string
	// fieldIndexes holds the index in names of each of Format.Columns, or -1.
	fieldIndexes []int
}

func (h *header) selectFields(record []string) []string {
	fields := make([]string, len(h.fieldIndexes))
	for columnIndex, fieldIndex := range h.fieldIndexes {
		if fieldIndex >= 0 && fieldIndex < len(record) {
			fields[columnIndex] = strings.TrimSpace(record[fieldIndex])
		}
	}
	return fields
}

func normalizeName(name string) string {
	if index := strings.IndexAny(name, "(["); index >= 0 {
		name = name[:index]
	}
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func (c Column) matchName(name string) bool {
	normalized := normalizeName(name)
	return slices.ContainsFunc(c.Names, func(accepted string) bool { return normalizeName(accepted) == normalized })
}

var errEmptyFile = errors.New("file has only white space")

// findHeader reads lines up to and including the header.
func (f Format) findHeader(lines *lineReader) (*header, error) {
	isEmpty := true
	for lines.line < maxHeaderLine || isEmpty {
		text, err := lines.readLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		isEmpty = false
		if found := f.matchLine(lines.line, string(text)); found != nil && found.line <= maxHeaderLine {
			return found, f.checkRepeatedColumns(found)
		}
	}
	if isEmpty {
		return nil, errEmptyFile
	}
	descriptions := make([]string, len(f.Columns))
	for index, column := range f.Columns {
		descriptions[index] = strings.Join(column.Names, " or ")
		if column.IsRequired {
			descriptions[index] += " (required)"
		}
	}
	return nil, fmt.Errorf("lines 1 to %d: no header row; expected at least %d of the columns: %s",
		maxHeaderLine, max(1, f.MinColumnCount), strings.Join(descriptions, "; "))
}

// matchLine returns the header for the delimiter that finds the most columns, or nil.
func (f Format) matchLine(line int, text string) *header {
	var best *header
	minColumnCount := max(1, f.MinColumnCount)
	for _, delimiter := range delimiters {
		names, err := newRecordReader(strings.NewReader(text), delimiter).Read()
		if err != nil {
			continue
		}
		for len(names) > 0 && !hasText(names[len(names)-1:]) {
			names = names[:len(names)-1]
		}
		if fieldIndexes, columnCount := f.matchNames(names); columnCount >= minColumnCount {
			best = &header{line: line, delimiter: delimiter, names: names, fieldIndexes: fieldIndexes}
			minColumnCount = columnCount + 1
		}
	}
	return best
}

// matchNames returns a columnCount of zero if a required column is missing.
func (f Format) matchNames(names []string) (fieldIndexes []int, columnCount int) {
	for _, column := range f.Columns {
		fieldIndex := slices.IndexFunc(names, column.matchName)
		if fieldIndex >= 0 {
			columnCount++
		} else if column.IsRequired {
			return nil, 0
		}
		fieldIndexes = append(fieldIndexes, fieldIndex)
	}
	return fieldIndexes, columnCount
}

func (f Format) checkRepeatedColumns(found *header) error {
	for columnIndex, column := range f.Columns {
		if slices.ContainsFunc(found.names[found.fieldIndexes[columnIndex]+1:], column.matchName) {
			return NewLineError(found.line, "header has several columns named %s; rename all but one", strings.Join(column.Names, " or "))
		}
	}
	return nil
}
