package csvtable

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const delimiters = ",;\t|"

// Column describes one expected column.
type Column struct {
	// Names holds the accepted names. Case, spaces, punctuation and a unit in brackets are
	// ignored, so "passenger_count" also matches "Passenger Count (total)". A name with its own
	// brackets matches only that unit.
	Names []string
	// FallbackNames are tried in order if the header has none of Names.
	FallbackNames []string
	IsRequired    bool
}

// Format describes the expected header.
type Format struct {
	Columns []Column
	// MinColumnCount is the number of Columns that the header must name, required or not. A column
	// with only FallbackNames does not count.
	MinColumnCount int
	// HasNoComments makes a row that starts with "#" data, for a file whose fields may start so.
	HasNoComments bool
	// IsGrowing leaves a last line without an ending unread, because its writer has not finished it.
	IsGrowing bool
}

type header struct {
	line      int
	delimiter rune
	// names holds all fields of the header, up to the last one that is not empty.
	names []string
	// fieldIndexes holds the index in names of each of Format.Columns, or -1.
	fieldIndexes []int
	// firstIndexes holds the index of each of names in the first header of the file, or is nil for that one.
	firstIndexes []int
	// titles holds the results of maskDigits for the lines with a letter above the first header.
	titles []string
}

var digitsPattern = regexp.MustCompile(`\d+`)

func maskDigits(text string) string {
	return digitsPattern.ReplaceAllLiteralString(strings.TrimPrefix(text, "\ufeff"), "0")
}

func (h *header) hasTitle(text string) bool {
	return len(h.titles) > 0 && slices.Contains(h.titles, maskDigits(text))
}

// adoptOrder sets firstIndexes, and reports whether h has the columns of first.
func (h *header) adoptOrder(first *header) bool {
	remainingNames := make([]string, len(first.names))
	for index, name := range first.names {
		remainingNames[index] = normalizeName(name)
	}
	for _, name := range h.names {
		index := slices.Index(remainingNames, normalizeName(name))
		if index < 0 {
			return false
		}
		remainingNames[index], h.firstIndexes = " ", append(h.firstIndexes, index)
	}
	return len(h.names) == len(first.names)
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
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findField returns the index in names of the column and the accepted name that it has, or -1.
func (c Column) findField(names []string) (fieldIndex int, acceptedName string) {
	namesWithoutUnit, wholeNames := make([]string, len(names)), make([]string, len(names))
	for index, name := range names {
		namesWithoutUnit[index], wholeNames[index] = normalizeName(name[:strings.IndexAny(name+"(", "([（［")]), normalizeName(name)
	}
	for _, accepted := range slices.Concat(c.Names, c.FallbackNames) {
		normalizedNames := namesWithoutUnit
		if strings.ContainsAny(accepted, "([") {
			normalizedNames = wholeNames
		}
		if index := slices.Index(normalizedNames, normalizeName(accepted)); index >= 0 {
			return index, accepted
		}
	}
	return -1, ""
}

var errEmptyFile = errors.New("file has only white space")

// ErrNoHeader reports that no line names the expected columns.
var ErrNoHeader = errors.New("no header row")

// findHeader reads lines up to and including the header.
func (f Format) findHeader(lines *lineReader) (*header, error) {
	isEmpty, titles := true, []string(nil)
	for range maxHeaderLine {
		line, err := lines.readLine()
		if errors.Is(err, io.EOF) && isEmpty {
			return nil, errEmptyFile
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		isEmpty = isEmpty && !line.isTooLong && strings.TrimSpace(line.text) == ""
		if found := f.matchLine(line.number, line.text); found != nil && !strings.HasPrefix(line.text, commentPrefix) {
			found.titles = titles
			return found, f.checkRepeatedColumns(found)
		} else if strings.ContainsFunc(line.text, unicode.IsLetter) {
			titles = append(titles, maskDigits(line.text))
		}
	}
	var descriptions []string
	for _, column := range f.Columns {
		if description := strings.Join(column.Names, " or "); column.IsRequired {
			descriptions = append(descriptions, description+" (required)")
		} else if description != "" {
			descriptions = append(descriptions, description)
		}
	}
	return nil, fmt.Errorf("lines 1 to %d: %w; expected at least %d of the columns: %s",
		maxHeaderLine, ErrNoHeader, max(1, f.MinColumnCount), strings.Join(descriptions, "; "))
}

// matchLine returns the header for the delimiter that finds the most columns, or nil.
func (f Format) matchLine(line int, text string) *header {
	var best *header
	minColumnCount := max(1, f.MinColumnCount)
	for _, delimiter := range delimiters {
		names, err := new(recordParser).parseRecord(text, delimiter)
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
		fieldIndex, _ := column.findField(names)
		if fieldIndex >= 0 && len(column.Names) > 0 {
			columnCount++
		} else if fieldIndex < 0 && column.IsRequired {
			return nil, 0
		}
		fieldIndexes = append(fieldIndexes, fieldIndex)
	}
	return fieldIndexes, columnCount
}

func (f Format) checkRepeatedColumns(found *header) error {
	for _, column := range f.Columns {
		fieldIndex, acceptedName := column.findField(found.names)
		if fieldIndex < 0 {
			continue
		}
		synonyms := Column{Names: column.Names}
		if !slices.Contains(column.Names, acceptedName) {
			synonyms.Names = []string{acceptedName}
		}
		if otherIndex, _ := synonyms.findField(slices.Delete(slices.Clone(found.names), fieldIndex, fieldIndex+1)); otherIndex >= 0 {
			return NewLineError(found.line, "header has several columns named %s; rename all but one", strings.Join(synonyms.Names, " or "))
		}
	}
	return nil
}
