package sensor

import (
	"errors"
	"math"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// Rows can repeat the timestamp and all other fields but the count in two ways. An adjacent repeat
// is in the same run of rows with one timestamp, as another trip or a retry of the logger is. A distant
// repeat follows rows with other timestamps, as in an overlapping export, and is compared with the row at
// its position in the earlier run. Only the whole file tells which repeats are further readings.

// repeatedRows describes the repeats of one hour.
type repeatedRows struct {
	// duplicateTotal is the sum of the rows that equal an earlier one in every column.
	duplicateTotal float64
	// firstTotal and adjacentTotal are the sums of the first rows and of their adjacent repeats, in which a
	// distant repeat replaces the row at its position.
	firstTotal, adjacentTotal float64
	firstLine                 int
	duplicateCount            int32
	// positionCount is the number of rows with a count, without distant repeats.
	positionCount int32
	// missingCount is the number of rows without a count that no distant repeat has replaced.
	missingCount int32
	// distantEqualCount omits zeros, which are equal by chance.
	distantEqualCount, distantDifferentCount int32
	hasEqualAdjacent, hasDifferentAdjacent   bool
	// hasOtherAdjacent tells that an adjacent repeat is in the same export as the row before it, or has a lower count.
	hasOtherAdjacent bool
}

// rowHistory remembers recent rows by hashes of their fields.
type rowHistory struct {
	// generations hold the latest count at each position of a run, and the other counts that a row has had.
	generations [2]map[uint64]float64
	rowCount    int
	// runTime is the timestamp of the current run, and runPositions counts its rows by their hash.
	runTime      zonedTime
	runPositions map[uint64]uint64
	// runHeaderCount is the LaterHeaderCount of the first row of the run.
	runHeaderCount int
}

func (h *rowHistory) findCount(key uint64) (count float64, isFound bool) {
	if count, isFound = h.generations[0][key]; !isFound {
		count, isFound = h.generations[1][key]
	}
	return count, isFound
}

// advanceRun returns the number of earlier rows with rowHash in the run of rowTime.
func (h *rowHistory) advanceRun(rowTime zonedTime, rowHash uint64, headerCount int) (position uint64) {
	if h.rowCount%duplicateWindowRows == 0 {
		h.generations = [2]map[uint64]float64{{}, h.generations[0]}
		h.runPositions = map[uint64]uint64{}
	}
	if h.rowCount++; rowTime != h.runTime {
		h.runTime, h.runHeaderCount = rowTime, headerCount
		clear(h.runPositions)
	}
	h.runPositions[rowHash]++
	return h.runPositions[rowHash] - 1
}

// recordRow adds row to repeats, and reports whether a recent row equals it in every column. count is
// NaN for a row without one.
func (r *rowReader) recordRow(row *csvtable.Row, rowTime zonedTime, identity uint64, count float64, repeats *repeatedRows) (isDuplicate bool) {
	identity += uint64(rowTime.localSeconds - int64(rowTime.offsetSeconds))
	for column, field := range row.Fields {
		if column != countColumn {
			identity = r.extendHash(identity, field)
		}
	}
	history := &r.history
	position := history.advanceRun(rowTime, identity, row.LaterHeaderCount)
	previous, isDistant := history.findCount(identity + position)
	if math.IsNaN(count) {
		if !isDistant {
			history.generations[0][identity+position] = count
			repeats.missingCount++
		}
		return false
	}
	if first, isRepeat := history.findCount(identity); isRepeat {
		getCountKey := func(count float64) uint64 { return r.extendHash(identity^math.Float64bits(count), "") }
		if isDuplicate = first == count; !isDuplicate {
			_, isDuplicate = history.findCount(getCountKey(count))
			history.generations[0][getCountKey(first)], history.generations[0][getCountKey(count)] = 0, 0
		}
		if position > 0 {
			repeats.hasEqualAdjacent, repeats.hasDifferentAdjacent = repeats.hasEqualAdjacent || first == count, repeats.hasDifferentAdjacent || first != count
			repeats.hasOtherAdjacent = repeats.hasOtherAdjacent || count < first || position != uint64(row.LaterHeaderCount-history.runHeaderCount)
		}
	}
	history.generations[0][identity+position] = count
	switch {
	case !isDistant:
		repeats.positionCount++
	case math.IsNaN(previous):
		previous, repeats.missingCount, repeats.positionCount = 0, repeats.missingCount-1, repeats.positionCount+1
	case previous != count:
		repeats.distantDifferentCount++
	case count > 0:
		repeats.distantEqualCount++
	}
	if position == 0 {
		repeats.firstTotal += count - previous
	} else {
		repeats.adjacentTotal += count - previous
	}
	if isDuplicate {
		if repeats.duplicateCount++; repeats.duplicateCount == 1 {
			repeats.firstLine = row.Line
		}
		repeats.duplicateTotal += count
	}
	return isDuplicate
}

// repeatMeaning is what one kind of repeats means in a file.
type repeatMeaning int

const (
	// furtherReadings add up.
	furtherReadings repeatMeaning = iota
	// copiesAndCorrections count once.
	copiesAndCorrections
	// copiesOrReadings leaves open the hours with a different count.
	copiesOrReadings
	// unknownRepeats leaves open all hours with a repeat.
	unknownRepeats
)

// repeatRule computes the sums of a flow.
type repeatRule struct{ adjacent, distant repeatMeaning }

// chooseRepeatRule decides by the share of the repeats that have another count. Between a share that
// suggests copies and one that suggests readings, it decides nothing.
func (r *rowReader) chooseRepeatRule(filter *hourFilter) (rule repeatRule, err error) {
	var equalCount, differentCount, rowCount, oneCount, duplicateCount int
	for _, hour := range filter.hours {
		total := filter.totals[hour]
		repeats := &total.repeats
		rowCount, oneCount = rowCount+total.rowCount, oneCount+int(total.oneCount)
		duplicateCount += max(0, int(repeats.positionCount)-total.rowCount)
		equalCount, differentCount = equalCount+int(repeats.distantEqualCount), differentCount+int(repeats.distantDifferentCount)
	}
	tripHourCount := filter.countHours(func(total *hourTotal) bool { return total.repeats.hasDifferentAdjacent })
	copyHourCount := filter.countHours(func(total *hourTotal) bool {
		return total.repeats.hasEqualAdjacent && !total.repeats.hasDifferentAdjacent && total.total > 0
	})
	busyHourCount := filter.countHours(func(total *hourTotal) bool { return total.total > 0 })
	hasTrips, isSumSet := filter.isFrequent(tripHourCount) && tripHourCount >= copyHourCount, r.options.Aggregation != ""
	// An export may start with the final count of the interval that was open in the previous one, or with its rest.
	// A few other repeats are corrections.
	const minRepeatsPerCorrection, minRepeatsForOneCorrection = 10, 4
	maxCorrectionCount := 0
	if tripHourCount >= copyHourCount {
		maxCorrectionCount = min(tripHourCount/minRepeatsForOneCorrection, 1+tripHourCount/minRepeatsPerCorrection)
	}
	hasOnlyOverlaps := tripHourCount > 1 && !isSumSet && !r.hasTrips() && r.lastHour >= r.firstHour &&
		filter.countHours(func(total *hourTotal) bool { return total.repeats.hasOtherAdjacent }) <= maxCorrectionCount
	hasTrips = hasTrips && !hasOnlyOverlaps
	switch revisitedHourCount := filter.countHours(func(total *hourTotal) bool { return total.repeats.distantDifferentCount > 0 }); {
	case equalCount >= minRepeatMajority*differentCount:
		// Of exports that are not appended, the position of a row does not tell its age.
		if rule.distant = copiesAndCorrections; r.lastHour < r.firstHour {
			rule.distant = copiesOrReadings
		}
	case differentCount < minRepeatMajority*equalCount && filter.isFrequent(revisitedHourCount):
		rule.distant = unknownRepeats
	case hasTrips || 2*revisitedHourCount >= busyHourCount:
		return repeatRule{furtherReadings, furtherReadings}, nil
	default:
		rule.distant = copiesOrReadings
	}
	switch {
	case hasOnlyOverlaps && 2*tripHourCount > busyHourCount:
		err = errors.New("most hours have an interval that the next export repeats with a higher count, which may be its final count or its rest; remove the earlier rows, or add them up with " + formatSetting("aggregation"))
	case hasOnlyOverlaps && tripHourCount >= copyHourCount: // A rest may also equal the first part.
		rule.adjacent = unknownRepeats
	case hasOnlyOverlaps:
		rule.adjacent = copiesOrReadings
	case hasTrips || copyHourCount == 0 && tripHourCount > 0:
	// Other trips would often have another count, unless each row is one passenger.
	case !filter.isFrequent(tripHourCount) && 2*duplicateCount < rowCount && 2*oneCount < rowCount:
		rule.adjacent = copiesOrReadings
	case copyHourCount > max(1, busyHourCount/2) || filter.isFrequent(tripHourCount) && 2*minRepeatMajority*tripHourCount > copyHourCount:
		if !isSumSet {
			err = errors.New("most hours repeat a row, or many do with equal and with other counts, so it may be a copy or another trip; remove the copies, or add them up with " + formatSetting("aggregation"))
		}
	case duplicateCount > minPassengerRepeatRatio*(rowCount-oneCount): // Nearly each row may be one passenger.
		if !isSumSet {
			rule.adjacent = unknownRepeats
		}
	default:
		rule.adjacent = copiesOrReadings
	}
	return rule, err
}

// computeSum returns NaN if the repeats of the hour may be copies or readings.
func (r repeatRule) computeSum(total *hourTotal) float64 {
	switch repeats := &total.repeats; {
	case r.distant == furtherReadings:
		return total.total + repeats.duplicateTotal
	// An export that starts inside a run of trips moves their positions.
	case repeats.distantDifferentCount > 0 && (r.distant != copiesAndCorrections || repeats.hasDifferentAdjacent || repeats.hasEqualAdjacent),
		// One that starts in the second occurrence of a repeated hour is taken for the first.
		repeats.distantDifferentCount > 0 && total.isAtRepeatedTime,
		repeats.distantEqualCount > 0 && r.distant == unknownRepeats,
		repeats.hasEqualAdjacent && repeats.duplicateTotal > 0 && r.adjacent == unknownRepeats,
		repeats.hasDifferentAdjacent && r.adjacent != furtherReadings:
		return math.NaN()
	case r.adjacent == furtherReadings:
		return max(0, repeats.firstTotal+repeats.adjacentTotal)
	default:
		return max(0, repeats.firstTotal)
	}
}

// skipDuplicates counts the duplicate rows as skipped, in the hours for which isAdded is false.
func (f *hourFilter) skipDuplicates(isAdded func(*repeatedRows) bool) {
	for _, hour := range f.hours {
		if repeats := &f.totals[hour].repeats; repeats.duplicateCount > 0 && !isAdded(repeats) {
			f.skipped.addLines(causeDuplicateRow, repeats.firstLine, int(repeats.duplicateCount))
		}
	}
}

func (r repeatRule) addsDuplicates(repeats *repeatedRows) bool {
	return r.distant == furtherReadings || r.adjacent == furtherReadings && repeats.distantEqualCount == 0 && (repeats.hasEqualAdjacent || repeats.hasDifferentAdjacent)
}
