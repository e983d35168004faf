package sensor

import (
	"errors"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// duplicateRows describes the rows of an hour that equal an earlier row in every column. They are
// copies, or further trips with the same count; only the whole file tells which.
type duplicateRows struct {
	total               float64
	rowCount, firstLine int
	// isAdjacent tells that one directly follows its original.
	isAdjacent bool
	// hasUnlabelledRows tells that two rows differ only in the count.
	hasUnlabelledRows bool
}

// recordDuplicate remembers row. If a recent row has the same fields and identity, it adds row to
// duplicates and returns true.
func (r *rowReader) recordDuplicate(row *csvtable.Row, identity uint64, count float64, duplicates *duplicateRows) bool {
	for column, field := range row.Fields {
		if column != countColumn {
			identity = r.extendHash(identity, field)
		}
	}
	firstCount, isDuplicate := r.rememberRow(identity, count)
	if isDuplicate && firstCount != count {
		duplicates.hasUnlabelledRows = true
		_, isDuplicate = r.rememberRow(r.extendHash(identity, row.Fields[countColumn]), count)
	}
	if isDuplicate {
		if duplicates.rowCount++; duplicates.rowCount == 1 {
			duplicates.firstLine = row.Line
		}
		duplicates.total += count
		duplicates.isAdjacent = duplicates.isAdjacent || identity == r.previousRowHash
	}
	r.previousRowHash = identity
	return isDuplicate
}

// rememberRow returns the count of a recent row with rowHash, or else stores count.
func (r *rowReader) rememberRow(rowHash uint64, count float64) (firstCount float64, isFound bool) {
	for _, generation := range r.recentRows {
		if firstCount, isFound := generation[rowHash]; isFound {
			return firstCount, true
		}
	}
	if len(r.recentRows[0]) == duplicateWindowRows {
		r.recentRows = [2]map[uint64]float64{make(map[uint64]float64, duplicateWindowRows), r.recentRows[0]}
	}
	r.recentRows[0][rowHash] = count
	return 0, false
}

// classifyDuplicates reports whether the duplicate rows are further readings, and otherwise counts
// them as skipped.
func (r *rowReader) classifyDuplicates(filter *hourFilter, aggregation string) (isAdded bool, err error) {
	if aggregation == AggregationSum {
		if filter.isFrequent(func(total *hourTotal) bool { return total.duplicates.hasUnlabelledRows }) {
			return true, nil
		}
		repeatingHourCount := filter.countHours(func(total *hourTotal) bool { return total.duplicates.isAdjacent })
		if repeatingHourCount > max(1, len(filter.hours)/2) {
			if r.options.Aggregation == "" {
				err = errors.New("most hours repeat a row, which may be a copy or another trip; remove the copies, or add them up with " + formatSetting("aggregation"))
			}
			return true, err
		}
	}
	for _, hour := range filter.hours {
		if duplicates := &filter.totals[hour].duplicates; duplicates.rowCount > 0 {
			filter.skipped.addLines(causeDuplicateRow, duplicates.firstLine, duplicates.rowCount)
		}
	}
	return false, nil
}
