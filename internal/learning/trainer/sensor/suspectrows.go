package sensor

import (
	"hash/maphash"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// suspectRows counts the valid rows of one hour that may be torn or copies. Only the whole file tells whether they are.
type suspectRows struct {
	// shortCount rows end at their count, before the header does. mayBeTorn tells that one follows a longer row.
	shortCount int32
	mayBeTorn  bool
	// equalCounts and differentCounts hold the rows that have the time and the stop of an earlier row, and its
	// count or another. Equal zeros are omitted. Index 1 has those that also have its door or other category.
	equalCounts, differentCounts [2]int32
}

func (h *hourTotal) allocateSuspects() *suspectRows {
	if h.suspects == nil {
		h.suspects = &suspectRows{}
	}
	return h.suspects
}

// recordSuspectRow takes a row with a count that is no duplicate. identity is the hash of its other columns.
func (r *rowReader) recordSuspectRow(row *csvtable.Row, rowTime zonedTime, identity uint64, count float64, hour *hourTotal) {
	isShort := row.EndsEarlyAt(countColumn)
	if isShort {
		rows := hour.allocateSuspects()
		rows.shortCount, rows.mayBeTorn = rows.shortCount+1, rows.mayBeTorn || !r.isLastRowShort
	}
	r.isLastRowShort = isShort
	if r.identities == nil {
		r.identities = map[uint64]bool{}
	}
	// The first rows are compared in case the file proves to have row numbers.
	if !r.hasRowNumbers() {
		if r.identities[identity] = true; r.history.rowCount > 4*maxCategoryCount {
			return
		}
	}
	timeHash := r.extendHash(maphash.Comparable(r.hashSeed, rowTime), row.Fields[tripColumn])
	r.compareCount(0, r.extendHash(timeHash, row.Fields[stopColumn]), count, hour)
	compared := comparedRow{key: timeHash + r.hashCategory(row), count: count, hour: hour}
	if r.history.rowCount > 4*maxCategoryCount {
		r.firstRows = nil
	} else {
		r.compareFirstRowsAgain()
		compared.fieldHashes = map[int]uint64{}
		for column, field := range row.ListOtherFields() {
			if !r.endLabels.hasRecordNumbers(column) {
				compared.fieldHashes[column] = r.extendHash(uint64(column), field)
			}
		}
		r.firstRows = append(r.firstRows, compared)
	}
	r.compareCount(1, compared.key+r.categorySalt, count, hour)
}

// comparedRow holds the key by which a row was compared with those of its category, and its terms by column.
type comparedRow struct {
	key         uint64
	fieldHashes map[int]uint64
	count       float64
	hour        *hourTotal
}

// compareCount adds a row to the suspects of hour at index, if an earlier row has key.
func (r *rowReader) compareCount(index int, key uint64, count float64, hour *hourTotal) {
	switch first, isRepeat := r.history.findCount(key); {
	case !isRepeat:
		r.history.generations[0][key] = count
	case first != count:
		hour.allocateSuspects().differentCounts[index]++
	case count > 0:
		hour.allocateSuspects().equalCounts[index]++
	}
}

// compareFirstRowsAgain repeats the comparisons of firstRows if one of their columns has proved to be no category.
func (r *rowReader) compareFirstRowsAgain() {
	hasChanged := false
	for index := range r.firstRows {
		row := &r.firstRows[index]
		for column, hash := range row.fieldHashes {
			if r.endLabels.hasRecordNumbers(column) {
				row.key, hasChanged = row.key-hash, true
				delete(row.fieldHashes, column)
			}
		}
	}
	if !hasChanged {
		return
	}
	r.categorySalt = r.extendHash(r.categorySalt, "")
	for _, row := range r.firstRows {
		if suspects := row.hour.suspects; suspects != nil {
			suspects.equalCounts[1], suspects.differentCounts[1] = 0, 0
		}
	}
	for _, row := range r.firstRows {
		r.compareCount(1, row.key+r.categorySalt, row.count, row.hour)
	}
}

// hasRowNumbers reports whether the other columns have more values than doors or routes would.
func (r *rowReader) hasRowNumbers() bool { return len(r.identities) > maxCategoryCount }

// removeSuspectHours removes the hours with a line that is torn inside its count, and the sums with a row that
// repeats another in all but a column such as a row number.
func (r *rowReader) removeSuspectHours(f *hourFilter) {
	const minRowsPerTornLine = 20
	var rowCount, zeroCount, oneCount, shortCount int
	var balances [2]int // Each is positive if most repeats have an equal count.
	for _, hour := range f.hours {
		total := f.totals[hour]
		zeroCount += int(total.zeroCount)
		if rowCount, oneCount = rowCount+total.rowCount, oneCount+int(total.oneCount); total.suspects == nil {
			continue
		}
		shortCount += int(total.suspects.shortCount)
		for index := range balances {
			balances[index] += int(total.suspects.equalCounts[index] - minRepeatMajority*total.suspects.differentCounts[index])
		}
	}
	if minRowsPerTornLine*shortCount <= rowCount {
		f.removeHours(causeTornCount, func(_ int64, total *hourTotal) bool { return total.suspects != nil && total.suspects.mayBeTorn })
	}
	for index, balance := range balances {
		// Rows of single passengers have equal counts by nature.
		if r.aggregation == AggregationSum && r.hasRowNumbers() && 2*oneCount < rowCount-zeroCount && balance > 0 {
			f.removeHours(causeRenumberedCopy, func(_ int64, total *hourTotal) bool {
				return total.suspects != nil && total.suspects.equalCounts[index]+total.suspects.differentCounts[index] > 0
			})
		}
	}
}
