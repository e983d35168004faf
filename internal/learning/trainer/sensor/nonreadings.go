package sensor

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// Reports have lines that are neither readings nor damage: titles, units and totals.

const digits = "0123456789"

// subtotalPattern does not match a name that only contains the word, such as that of a stop.
var subtotalPattern = regexp.MustCompile(`(?i)^\W*(?:(?:sub|grand|doors?|routes?)\W?)?totals?(?:\W(?:all\W)?(?:doors|routes))?\W*$`)

func getTimeText(row *csvtable.Row) string {
	return cmp.Or(row.Fields[timestampColumn], row.Fields[dateColumn], row.Fields[timeColumn])
}

// isLabel reports whether row holds the units below a spreadsheet's first header.
func (r *rowReader) isLabel(row *csvtable.Row) bool {
	text := getTimeText(row)
	return r.rowCount == 0 && !strings.ContainsAny(row.Fields[countColumn], digits) && (!strings.ContainsAny(text, digits) || headerOffsetPattern.MatchString(strings.ToLower(text)))
}

// containsTotal copies only a field that has the last letter of the word.
func containsTotal(field string) bool {
	return strings.ContainsAny(field, "lL") && strings.Contains(strings.ToLower(field), "total")
}

// isTotalRow reports whether a time field of row names a total, as in "Grand Total" or "2026-04-06 Total".
func isTotalRow(row *csvtable.Row) bool {
	return containsTotal(row.Fields[timestampColumn]) || containsTotal(row.Fields[dateColumn]) || containsTotal(row.Fields[timeColumn])
}

func isSubtotalLabel(field string) bool {
	return containsTotal(field) && subtotalPattern.MatchString(field)
}

// summaryPattern matches the label of a subtotal, which may end in a plural, but not a name such as "All Day Pass".
// Such labels are also ordinary values, so the sums decide.
var summaryPattern = regexp.MustCompile(`(?i)^\W*(?:all|both|combined|overall|sum)(?:(?:[\W_][a-z]+)?[\W_][a-z]*[a-rt-z]s)?\W*$`)

// maxSummaryLabelCount is the number of such labels in a row from which rows count as one kind.
const maxSummaryLabelCount = 3

// countSummaryLabels returns 1 if field matches summaryPattern, and otherwise 0. Each such label has one of the letters below.
func countSummaryLabels(field string) int {
	if strings.ContainsAny(field, "hlmHLM") && summaryPattern.MatchString(field) {
		return 1
	}
	return 0
}

// labelTotals describes the rows of one hour by their number of summary labels.
type labelTotals [maxSummaryLabelCount + 1]struct {
	total   float64
	hasRows bool
}

// addVotes adds weight votes for each number of labels but the lowest. Subtotals add up to the rows with that
// number once for each column that they summarize. Equal small totals tell nothing.
func (t *labelTotals) addVotes(summaryLabels *[maxSummaryLabelCount]convention, weight int) {
	const minTotal, mismatchWeight, tolerance = 3, 2, 1e-6
	baseTotal, hasBase := 0.0, false
	for labelCount, rows := range t {
		if !rows.hasRows {
			continue
		} else if !hasBase {
			baseTotal, hasBase = rows.total, true
			continue
		}
		multiple := min(max(1, math.Round(rows.total/max(baseTotal, tolerance))), maxSummaryLabelCount)
		if votes := &summaryLabels[labelCount-1].votes; math.Abs(rows.total-multiple*baseTotal) > tolerance {
			votes[0] += mismatchWeight * weight
		} else if baseTotal >= minTotal {
			votes[1] += weight
		}
	}
}

// isSummaryRow reports whether a row with labelCount summary labels is a subtotal, and renews the votes of its hour.
func (r *rowReader) isSummaryRow(hour int64, labelCount int, count float64) bool {
	labelCount, summaryLabels := min(labelCount, maxSummaryLabelCount), &r.conventions.summaryLabels
	if totals, hasLabels := r.labelTotals[hour]; (hasLabels || labelCount > 0) && hour >= r.minHour && !math.IsNaN(count) {
		if earlier := r.hours[hour]; !hasLabels && earlier != nil {
			totals[0].total, totals[0].hasRows = earlier.total+earlier.repeats.duplicateTotal, earlier.rowCount > 0
		}
		totals.addVotes(summaryLabels, -1)
		totals[labelCount].total, totals[labelCount].hasRows = totals[labelCount].total+count, true
		totals.addVotes(summaryLabels, 1)
		r.labelTotals[hour] = totals
	}
	return labelCount > 0 && summaryLabels[labelCount-1].choice == secondInterpretation
}

// removeContradictingHours removes the hours whose rows with a summary label count as subtotals, but do not add up.
func (r *rowReader) removeContradictingHours(f *hourFilter) {
	f.removeHours(causeWrongSubtotal, func(hour int64, _ *hourTotal) bool {
		var own [maxSummaryLabelCount]convention
		totals := r.labelTotals[hour]
		totals.addVotes(&own, 1)
		for index := range own {
			if own[index].votes[0] > 0 && r.conventions.summaryLabels[index].choice == secondInterpretation {
				return true
			}
		}
		return false
	})
}

// isRepeatedText reports whether row is a title or the units of an appended export.
func (r *rowReader) isRepeatedText(row *csvtable.Row) bool {
	mayBeReading := strings.ContainsAny(row.Fields[countColumn], digits) && strings.ContainsAny(getTimeText(row), digits)
	if mayBeReading || !r.table.IsTitle(row) && !slices.Equal(row.Fields, r.units) {
		return false
	}
	// The lines above the first header may be rows of an earlier export.
	getField := func(column int) string { return normalizeField(row.Fields[column]) }
	times := r.parser.parseFields(getField(timestampColumn), getField(dateColumn), getField(timeColumn), r.table.ColumnNames[timeColumn] != "")
	return !times[0].value.hasTimeOfDay && !times[1].value.hasTimeOfDay
}

// dayRows describes the latest run of rows with one written date.
type dayRows struct {
	day int64
	// bareTotal is the sum of those without a time of day, and total that of the rowCount others.
	bareTotal, total         float64
	rowCount                 int
	hasBareDate, hasMidnight bool
}

// isDayTotal reports whether a row without a time of day is a total. It is that of 00:00, as some programs write
// it, unless most such days also have a row of 00:00, or other rows that nearly add up to it.
func (r *rowReader) isDayTotal(row *rowTime, count float64) bool {
	const maxLostFraction = 0.2
	rows, bareDate := &r.day, &r.conventions.bareDate
	if day := row.writtenSeconds / secondsPerDay; day != rows.day {
		if rows.hasBareDate && (rows.hasMidnight || rows.rowCount > 1 && rows.total > 0 && math.Abs(rows.total-rows.bareTotal) <= maxLostFraction*rows.bareTotal) {
			bareDate.votes[1]++
		} else if rows.hasBareDate {
			bareDate.votes[0]++
		}
		*rows = dayRows{day: day}
	}
	if row.hasTimeOfDay {
		rows.total, rows.rowCount, rows.hasMidnight = rows.total+count, rows.rowCount+1, rows.hasMidnight || row.writtenSeconds%secondsPerDay == 0
		return false
	}
	rows.bareTotal, rows.hasBareDate = rows.bareTotal+count, true
	return bareDate.choice == secondInterpretation
}
