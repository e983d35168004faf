package sensor

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const delimiters = ",;\t|"

// Column names after normalizeName. The timestamp is one column, or a date column and a
// time column.
var (
	timestampNames = []string{"timestamp", "datetime"}
	dateNames      = []string{"date"}
	timeNames      = []string{"time"}
	countNames     = []string{"count", "passengers", "passengercount", "boardings"}
)

// row holds the two fields of a record that matter.
type row struct {
	line             int
	timestamp, count string
}

type header struct {
	line      int
	delimiter rune
	names     []string
	// timestampColumns holds the columns that are joined to form the timestamp.
	timestampColumns []int
	countColumn      int
}

func newLineError(line int, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %s", line, fmt.Sprintf(format, arguments...))
}

func newReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.Comment = delimiter, '#'
	reader.FieldsPerRecord, reader.ReuseRecord = -1, true
	reader.TrimLeadingSpace = !unicode.IsSpace(delimiter)
	return reader
}

// normalizeName drops case, punctuation, spaces and a unit in brackets.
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

func findColumns(names, acceptedNames []string) []int {
	var columns []int
	for column, name := range names {
		if slices.Contains(acceptedNames, normalizeName(name)) {
			columns = append(columns, column)
		}
	}
	return columns
}

// parseHeader returns nil if text, with delimiter, is not a header.
func parseHeader(line int, text string, delimiter rune) (*header, error) {
	names, err := newReader(text, delimiter).Read()
	if err != nil {
		return nil, nil
	}
	countColumns, timestampColumns := findColumns(names, countNames), findColumns(names, timestampNames)
	isAmbiguous := len(countColumns) > 1 || len(timestampColumns) > 1
	if len(timestampColumns) == 0 {
		dateColumns, timeColumns := findColumns(names, dateNames), findColumns(names, timeNames)
		timestampColumns = append(dateColumns, timeColumns...)
		isAmbiguous = isAmbiguous || len(dateColumns) > 1 || len(timeColumns) > 1
	}
	if len(countColumns) == 0 || len(timestampColumns) == 0 {
		return nil, nil
	}
	if isAmbiguous {
		return nil, newLineError(line, "header has several timestamp columns or several count columns; rename all but one of each")
	}
	return &header{line: line, delimiter: delimiter, names: names, timestampColumns: timestampColumns, countColumn: countColumns[0]}, nil
}

// findHeader returns the header and the text below it.
func findHeader(text string) (*header, string, error) {
	for line := 1; line <= maxHeaderLine; line++ {
		var candidate string
		candidate, text, _ = strings.Cut(text, "\n")
		for _, delimiter := range delimiters {
			if found, err := parseHeader(line, candidate, delimiter); found != nil || err != nil {
				return found, text, err
			}
		}
	}
	return nil, "", fmt.Errorf(`lines 1 to %d: no header with a column "timestamp" (or "date" and "time") and a column "count" `+
		`(or "passengers", "passenger_count", "boardings")`, maxHeaderLine)
}

// readRows returns the records below the header, without empty rows and repeated headers.
func (h *header) readRows(text string) ([]row, error) {
	reader := newReader(text, h.delimiter)
	var rows []row
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return nil, newLineError(h.line+parseError.StartLine, "%v", parseError.Err)
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		line += h.line
		if len(fields) > len(h.names) && strings.TrimSpace(strings.Join(fields[len(h.names):], "")) != "" {
			return nil, newLineError(line, "row has %d fields, but the header has %d; quote fields that contain %q",
				len(fields), len(h.names), h.delimiter)
		}
		current := row{line: line, timestamp: joinFields(fields, h.timestampColumns...), count: joinFields(fields, h.countColumn)}
		isEmpty := current.timestamp == "" && current.count == ""
		if !isEmpty && current.count != joinFields(h.names, h.countColumn) {
			rows = append(rows, current)
		}
	}
}

// joinFields joins the fields in columns that exist, with single spaces.
func joinFields(fields []string, columns ...int) string {
	var words []string
	for _, column := range columns {
		if column < len(fields) {
			words = append(words, strings.Fields(fields[column])...)
		}
	}
	return strings.Join(words, " ")
}
