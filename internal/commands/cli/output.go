package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/protocol"
)

// writeJSON writes value as one line of JSON. Like escapeText, it escapes every non-graphic
// character, whereas package json passes C1 controls and bidirectional overrides through.
func writeJSON(writer io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if unicode.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, codeUnit)
		}
	}
	_, err = writer.Write(append(escaped, '\n'))
	return err
}

// printResult writes result to standard output: as JSON with --json, and otherwise with printText.
func printResult[Result any](command *cobra.Command, result Result, printText func(io.Writer, Result) error) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		return writeJSON(command.OutOrStdout(), result)
	}
	return printText(command.OutOrStdout(), result)
}

// trackingWriter records whether a command has printed a result.
type trackingWriter struct {
	io.Writer
	hasWritten atomic.Bool
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasWritten.Store(true)
	return w.Writer.Write(data)
}

// printLine writes one formatted line, escaped by escapeText. It ignores write errors,
// because a closed standard output raises SIGPIPE and diagnostics have no fallback.
func printLine(writer io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintln(writer, escapeText(fmt.Sprintf(format, arguments...)))
}

// escapeText replaces invalid UTF-8 and writes each non-graphic character as a Go escape
// sequence. Untrusted text, such as a stop name or a store's error message, then cannot
// control a terminal, start a line or reverse the text direction.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return escaped.String()
}

// table writes rows of escaped cells in aligned columns.
type table struct{ writer *tabwriter.Writer }

func newTable(writer io.Writer, headings ...any) *table {
	const columnPadding = 2
	newTable := &table{writer: tabwriter.NewWriter(writer, 0, 0, columnPadding, ' ', 0)}
	newTable.addRow(headings...)
	return newTable
}

func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(t.writer, strings.Join(texts, "\t")) // The rows are buffered until flush.
}

func (t *table) flush() error { return t.writer.Flush() }

// formatBytes returns byteCount with a decimal unit, such as "2.8 GB".
func formatBytes(byteCount uint64) string {
	if byteCount < 1000 {
		return fmt.Sprintf("%d B", byteCount)
	}
	const prefixes = "kMGTPE"
	value, prefixIndex := float64(byteCount)/1000, 0
	for ; value >= 999.95; prefixIndex++ {
		value /= 1000
	}
	return fmt.Sprintf("%.1f %cB", value, prefixes[prefixIndex])
}

// formatCount returns count with noun, which takes a regular plural.
func formatCount[T int | uint64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

// formatShortHash returns the first 8 bytes of hash in hexadecimal.
func formatShortHash(hash protocol.Hash) string { return hash.String()[:16] }

// formatTime returns timestamp in RFC 3339 form, in UTC.
func formatTime(timestamp protocol.Timestamp) string { return timestamp.ToTime().Format(time.RFC3339) }
