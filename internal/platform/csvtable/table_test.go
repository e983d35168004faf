package csvtable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

var testFormat = Format{Columns: []Column{{Names: []string{"stop_name", "stop"}, IsRequired: true}, {Names: []string{"key"}}}}

// readRows delivers a small file byte by byte, which splits every line ending and character.
func readRows(file string) (rows []Row, err error) {
	var reader io.Reader = strings.NewReader(file)
	if len(file) < 1000 {
		reader = iotest.OneByteReader(reader)
	}
	table, err := Open(reader, testFormat)
	if err != nil {
		return nil, err
	}
	err = table.VisitRows(func(row Row) error {
		rows = append(rows, row)
		return nil
	})
	return rows, err
}

func encodeUTF16(text string) string {
	return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"
}

var dialects = map[string]string{
	"plain":          "stop,key\nA 1,x\nB,\n",
	"UTF-8 BOM":      "\ufeffstop,key\r\nA 1,x\r\nB,",
	"UTF-16":         encodeUTF16("stop\tkey\r\nA 1\tx\r\nB\t\r\n"),
	"CR CR LF":       "stop,key\r\r\nA 1,x\r\r\nB\r\r\n",
	"CR":             "stop|key\rA 1|x\rB\r",
	"reordered":      "KEY;Other;Stop Name (text)\nx;1,5;A 1\n;;B\n",
	"title":          "sep=;\nStops \"2026\n\nstop;key\nA 1;x\nB;\n",
	"empty rows":     "stop,key\n\nA 1,x\n,\n  \n# comment\nstop,key\nB,\n,,\n",
	"padding":        " stop , key ,,\n \"A 1\", x ,,\nB ,,,\n",
	"Latin-1 column": "stop,key,note\nA 1,x,caf\xe9\nB,,\n",
}

func TestDialectsGiveSameFields(t *testing.T) {
	expected := [][]string{{"A 1", "x"}, {"B", ""}}
	for name, file := range dialects {
		rows, err := readRows(file)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var actual [][]string
		for _, row := range rows {
			actual = append(actual, row.Fields)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: fields are %q, expected %q", name, actual, expected)
		}
	}
}

func TestLinesCountTitlesAndQuotedLineBreaks(t *testing.T) {
	actual, err := readRows("Title\nstop\n\"A\nB\"\n\nC\n")
	for index, row := range actual {
		actual[index] = Row{Line: row.Line, Fields: row.Fields}
	}
	expected := []Row{{Line: 3, Fields: []string{"A\nB", ""}}, {Line: 6, Fields: []string{"C", ""}}}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("rows are %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestInvalidFilesAreRefused(t *testing.T) {
	for expected, file := range map[string]string{
		"no header row":                   "key\nx\n",
		"line 1: header has several":      "stop,Stop Name\nA,B\n",
		"line 3: row has 3 fields":        "stop,key,\nA,x,\nB,1,5\n",
		`line 2: extraneous or missing "`: "stop,key\n\"A,x\nB,y\n",
		"line 2: line has more than":      "stop\n" + strings.Repeat("x", maxLineSize+1),
		"line 2: line has NUL":            "stop\nA\x00\n",
		"1048576 rows":                    "stop\n" + strings.Repeat("A\n", maxRowCount+1),
		"lines 1 to 50":                   strings.Repeat("\x00", 2*maxHeaderOffset),
	} {
		if _, err := readRows(file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// listOutcomes returns the first field of each remaining row, and "line N" for each damaged line.
func listOutcomes(t *testing.T, table *Table) (outcomes []string) {
	t.Helper()
	for {
		row, err := table.ReadRow()
		switch lineError, isLineError := errors.AsType[*LineError](err); {
		case err == nil:
			outcomes = append(outcomes, row.Fields[0])
		case isLineError:
			outcomes = append(outcomes, fmt.Sprint("line ", lineError.Line))
		case errors.Is(err, io.EOF):
			return outcomes
		default:
			t.Fatal(err)
		}
	}
}

func TestDamagedLineCostsOnlyItself(t *testing.T) {
	file := "stop,key\n\"A\nB,x\n\"C\",x\n" + strings.Repeat("\x00", 3*maxLineSize) + "D,x\nE,x\nF,xG,x\nH,\"x\ny\"\n\"I"
	table, err := Open(strings.NewReader(file), testFormat)
	if err != nil {
		t.Fatal(err)
	}
	expected := []string{"line 2", "B", "C", "line 5", "E", "line 7", "H", "line 10"}
	if actual := listOutcomes(t, table); !reflect.DeepEqual(actual, expected) {
		t.Errorf("outcomes are %q, expected %q", actual, expected)
	}
}

func TestGrowingFileGivesEachCompleteRowOnce(t *testing.T) {
	const header, rows = "stop,key\r\n", "AB,x\r\nCD,y\r\nEF"
	format := testFormat
	format.IsGrowing = true
	for headerSize, file := range map[int]string{len(header): header + rows, len(encodeUTF16(header)): encodeUTF16(header + rows)} {
		buffer := bytes.NewBufferString(file[:headerSize])
		table, err := Open(buffer, format)
		if err != nil {
			t.Fatal(err)
		}
		var actual []string
		for _, nextByte := range []byte(file[headerSize:]) {
			buffer.WriteByte(nextByte)
			actual = append(actual, listOutcomes(t, table)...)
		}
		if expected := []string{"AB", "CD"}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("outcomes are %q, expected %q", actual, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, file := range dialects {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file string) {
		rows, err := readRows(file)
		if err != nil {
			return
		}
		previousLine := 1
		for _, row := range rows {
			if row.Line <= previousLine || len(row.Fields) != len(testFormat.Columns) || !hasText(row.Fields) {
				t.Fatalf("invalid row %+v after line %d", row, previousLine)
			}
			previousLine = row.Line
		}
	})
}
