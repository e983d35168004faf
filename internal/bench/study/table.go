package study

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// table builds a Markdown table.
type table struct{ strings.Builder }

func newTable(headings ...string) *table {
	t := &table{}
	t.addRow(headings...)
	t.addRow(slices.Repeat([]string{"---"}, len(headings))...)
	return t
}

func (t *table) addRow(cells ...string) { t.WriteString("| " + strings.Join(cells, " | ") + " |\n") }

// summarizeValues returns the mean, minimum and maximum of getValue over results.
func summarizeValues[T any](results []T, getValue func(T) float64) (mean, minimum, maximum float64) {
	minimum, maximum = math.Inf(1), math.Inf(-1)
	for _, result := range results {
		value := getValue(result)
		mean, minimum, maximum = mean+value/float64(len(results)), min(minimum, value), max(maximum, value)
	}
	return mean, minimum, maximum
}

// formatRange returns the mean of getValue over results, and its range if format can show one.
func formatRange[T any](format string, results []T, getValue func(T) float64) string {
	mean, minimum, maximum := summarizeValues(results, getValue)
	if math.IsNaN(mean) {
		return "-"
	}
	if fmt.Sprintf(format, minimum) == fmt.Sprintf(format, maximum) {
		return fmt.Sprintf(format, mean)
	}
	return fmt.Sprintf(format+" ("+format+"-"+format+")", mean, minimum, maximum)
}
