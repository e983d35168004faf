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
