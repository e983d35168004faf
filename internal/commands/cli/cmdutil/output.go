package cmdutil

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

	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// WriteJSON writes value as one line of JSON. Like escapeText, it escapes every non-graphic
// character, whereas package json passes C1 controls and bidirectional overrides through.
func WriteJSON(writer io.Writer, value any) error {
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

// PrintResult writes result to standard output: as JSON with --json, and otherwise with printText.
func PrintResult[Result any](command *cobra.Command, result Result, printText func(io.Writer, Result) error) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		return WriteJSON(command.OutOrStdout(), result)
	}
	return printText(command.OutOrStdout(), result)
}

// TrackingWriter records whether a command has printed a result.
type TrackingWriter struct {
	io.Writer
	HasWritten atomic.Bool
}

func (w *TrackingWriter) Write(data []byte) (int, error) {
	w.HasWritten.Store(true)
	return w.Writer.Write(data)
}

// PrintLine writes one formatted line, escaped by escapeText. It ignores write errors,
// because a closed standard output raises SIGPIPE and diagnostics have no fallback.
func PrintLine(writer io.Writer, format string, arguments ...any) {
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

func NewTable(writer io.Writer, headings ...any) *table {
	const columnPadding = 2
	newTable := &table{writer: tabwriter.NewWriter(writer, 0, 0, columnPadding, ' ', 0)}
	newTable.AddRow(headings...)
	return newTable
}

func (t *table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(t.writer, strings.Join(texts, "\t")) // The rows are buffered until flush.
}

func (t *table) Flush() error { return t.writer.Flush() }

// FormatBytes returns byteCount with a decimal unit, such as "2.8 GB".
func FormatBytes(byteCount uint64) string {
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

// FormatCount returns count with noun, which takes a regular plural.
func FormatCount[T int | uint64](count T, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

// FormatShortHash returns the first 8 bytes of hash in hexadecimal.
func FormatShortHash(hash protocol.Hash) string { return hash.String()[:16] }

// FormatTime returns timestamp in RFC 3339 form, in UTC.
func FormatTime(timestamp protocol.Timestamp) string { return timestamp.ToTime().Format(time.RFC3339) }

func FormatEligibleUnits(bucketCount uint32, listedCount int) string {
	switch {
	case bucketCount > 0:
		return fmt.Sprintf("%.3g%% of the units", 100*float64(bucketCount)/protocol.BucketCount)
	case listedCount > 0:
		return FormatCount(listedCount, "listed unit")
	default:
		return "all units"
	}
}

// DescribeSummary returns the outcome of a round in one line.
func DescribeSummary(summary *protocol.Summary) string {
	return strings.Join(append([]string{describeOutcome(summary)}, release.DescribeEvents(summary)...), "; ")
}

func describeOutcome(summary *protocol.Summary) string {
	rounds := fmt.Sprint("round ", summary.Round)
	if summary.FirstRound != summary.Round {
		rounds = fmt.Sprintf("rounds %d to %d", summary.FirstRound, summary.Round)
	}
	switch {
	case summary.IsIdle():
		return rounds + ": idle (the task was not due)"
	case summary.Reason == protocol.ReasonSkipped:
		return rounds + ": void (skipped)"
	case summary.Outcome == protocol.OutcomeVoid:
		return fmt.Sprintf("round %d: void (%s), %d saved, model %s",
			summary.Round, summary.Reason, summary.CommittedCount, FormatShortHash(summary.Model.Model))
	default:
		return fmt.Sprintf("round %d: %s, %d saved, %d excluded, median loss %.4g, model %s", summary.Round, summary.Outcome,
			summary.CommittedCount, summary.CommittedCount-summary.IncludedCount, summary.MedianLoss.ToFloat(), FormatShortHash(summary.Model.Model))
	}
}
