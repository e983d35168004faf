package cmdutil

import (
	"math"
	"strings"
	"testing"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"Plaza España 'norte'": "Plaza España 'norte'",
		"\x1b[2Jstop\r\n":      `\x1b[2Jstop\r\n`,
		"a\u202eb\u009b":       `a\u202eb\u009b`,
		"invalid \x9b":         "invalid \ufffd",
	} {
		if actual := escapeText(text); actual != expected {
			t.Errorf("escapeText(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func TestTableEscapesCells(t *testing.T) {
	var output strings.Builder
	rows := NewTable(&output, "NAME", "COUNT")
	rows.AddRow("a\tb\nc", 3)
	if err := rows.Flush(); err != nil {
		t.Fatal(err)
	}
	if expected := "NAME     COUNT\na\\tb\\nc  3\n"; output.String() != expected {
		t.Errorf("table is %q, expected %q", output.String(), expected)
	}
}

func TestFormatBytes(t *testing.T) {
	for byteCount, expected := range map[uint64]string{
		999: "999 B", 1000: "1.0 kB", 999_999: "1.0 MB", 2_800_000_000: "2.8 GB", math.MaxUint64: "18.4 EB",
	} {
		if actual := FormatBytes(byteCount); actual != expected {
			t.Errorf("formatBytes(%d) is %q, expected %q", byteCount, actual, expected)
		}
	}
}
