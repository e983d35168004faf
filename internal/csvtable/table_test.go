package csvtable

import (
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
	expected := []Row{{3, []string{"A\nB", ""}}, {6, []string{"C", ""}}}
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
		"line 2: row has more than":       "stop\n\"" + strings.Repeat("AB\n", maxRecordSize),
		"1048576 rows":                    "stop\n" + strings.Repeat("A\n", maxRowCount+1),
		"file has more than":              strings.Repeat("\n", MaxFileSize+1),
	} {
		if _, err := readRows(file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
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
