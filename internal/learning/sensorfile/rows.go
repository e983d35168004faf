package sensorfile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"strings"
)

// reading is a row with a usable time.
type reading struct {
	rowTime
	line int
	// count is NaN if the row has none.
	count float64
	// shift is the distance from the written time to rowTime.
	shift int64
	// keyHash covers the key and the trip, and otherHash all fields but the time and the count. stopHash is zero
	// unless the hour must have one stop.
	keyHash, otherHash, stopHash uint64
	isBareDate                   bool
	// fault makes the hour a gap.
	fault cause
}

// hourTotal accumulates the rows of one hour.
type hourTotal struct {
	// total is the sum of rowCount rows, and bareTotal that of the rows without a time of day.
	total, bareTotal float64
	// rowCount counts the distinct intervals, trips or samples with a count, and missingCount those without one.
	rowCount, missingCount int32
	firstLine, lastLine    int
	stopHash               uint64
	// repeatedHours is that of a row of the hour, or zeros.
	repeatedHours [2]int64
	offsetSeconds int32
	// faults has a bit for each cause by which the rows contradict the declaration.
	faults uint32
	// cells has a bit for each interval of each key that has a row.
	cells []uint64
}

// record is the row that holds an interval, a trip or a sample.
type record struct {
	count          float64
	otherHash      uint32
	writtenSeconds int32
}

// hourShift leaves the upper bits of the identity of a record to its hour.
const hourShift = 43

// stopRows accumulates the rows of one stop by UTC hour. Its memory grows with the hours, and in a file of trips
// with the trips.
type stopRows struct {
	*layout
	hours map[int64]*hourTotal
	// counters holds the readings of the running totals in each of hours.
	counters map[int64][]counterReadings
	// lineFaults holds the hours that are gaps because of lines that may belong to them.
	lineFaults map[int64]cause
	// keyIndexes numbers the keys that occur, if no keys are expected.
	keyIndexes map[string]int
	// records and olderRecords hold the latest rows by identity.
	records, olderRecords map[uint64]record
	repeated              repeatedTimes
	// previousHour is that of the latest row, and damagedLineCount the number of lines without a time since.
	previousHour     int64
	damagedLineCount int
	lineCount        int
	skipped          skipCounts
	// untimedLine is the first line whose hour only the order of the rows shows, where a missing row does not, or zero.
	untimedLine int
	order       rowOrder
	latestHour  int64
	// firstShortHours holds the hours of the rows at the top of the file that end at their count.
	firstShortHours []int64
}

func newStopRows(layout *layout) *stopRows {
	return &stopRows{
		layout: layout, hours: map[int64]*hourTotal{}, lineFaults: map[int64]cause{}, keyIndexes: map[string]int{},
		records: map[uint64]record{}, olderRecords: map[uint64]record{},
		counters: map[int64][]counterReadings{},
		repeated: repeatedTimes{
			sightings: map[[2]uint64]int{}, earlierCells: map[[2]uint64]bool{}, unpairedLabelCounts: map[int64]int{},
		},
	}
}

func (s *stopRows) addFaults(hours []int64, fault cause) {
	for _, hour := range hours {
		s.lineFaults[hour] = fault
	}
}

// hidesMissingRows reports whether an hour that lacks a row would have a wrong count, and not show it.
func (l *layout) hidesMissingRows() bool {
	return l.countExpectedRows() == 0 && (l.aggregation != aggregationMean || l.kind == intervalRows)
}

func (s *stopRows) addDamagedLine(line int, reason cause) {
	s.skipped.addLines(reason, line, 1)
	if s.lineCount++; reason != causeSkippedTime {
		s.markDamage()
	}
}

// markDamage records a line without a usable time. Where a missing row does not show, the hours from the row above
// it to the row below it become gaps.
func (s *stopRows) markDamage() {
	if s.damagedLineCount++; s.hidesMissingRows() && s.previousHour != 0 {
		s.lineFaults[s.previousHour] = causeDamagedNeighbor
	}
}

func (s *stopRows) advanceToHour(hour int64) {
	if s.damagedLineCount > 0 && s.hidesMissingRows() {
		s.lineFaults[hour] = causeDamagedNeighbor
		// Rows that are further apart have no zeros between them.
		if first, last := min(s.previousHour, hour), max(s.previousHour, hour); last-first <= maxZeroRunHours+1 {
			for ; first < last; first++ {
				s.lineFaults[first] = causeDamagedNeighbor
			}
		}
	}
	if s.previousHour != 0 {
		s.order.countStep(hour-s.previousHour, 1)
	}
	s.previousHour, s.latestHour, s.damagedLineCount = hour, max(s.latestHour, hour), 0
}

func (s *stopRows) addReading(current *reading, key string) error {
	total := s.hours[current.getHour()]
	if total == nil {
		total = &hourTotal{firstLine: current.line, offsetSeconds: current.offsetSeconds}
		s.hours[current.getHour()] = total
	}
	total.lastLine, total.stopHash = current.line, cmp.Or(total.stopHash, current.stopHash)
	total.repeatedHours = cmp.Or(total.repeatedHours, current.repeatedHours)
	keyIndex, isExpected := s.expectedKeys[key]
	if len(s.expectedKeys) == 0 && s.kind == intervalRows && len(s.keyColumns) > 0 {
		if keyIndex, isExpected = s.keyIndexes[key]; !isExpected {
			if keyIndex = len(s.keyIndexes); keyIndex == maxKeyCount {
				return fmt.Errorf("line %d: key_columns have more than %d values, expected doors or routes",
					current.line, maxKeyCount)
			}
			s.keyIndexes[strings.Clone(key)] = keyIndex
		}
	}
	switch {
	case current.stopHash != 0 && current.stopHash != total.stopHash:
		total.addFault(causeSeveralStops)
	case len(s.expectedKeys) > 0 && !isExpected:
		total.addFault(causeUnexpectedKey)
	default:
		total.addFault(current.fault)
		total.addFault(s.addCount(total, current, keyIndex))
	}
	return nil
}

func (h *hourTotal) addFault(fault cause) {
	if fault != noCause {
		h.faults |= 1 << fault
	}
}

// addCount adds the count of current to total, unless it repeats a row. It returns the cause of a conflict with one.
func (s *stopRows) addCount(total *hourTotal, current *reading, keyIndex int) cause {
	second, hasCount := current.localSeconds%secondsPerHour, !math.IsNaN(current.count)
	row := record{current.count, uint32(current.otherHash), int32(second - current.shift)}
	position, isTaken := uint64(second), false
	switch {
	case s.kind == intervalRows:
		position = uint64(second / s.intervalSeconds)
		isTaken = total.takeCell(keyIndex*s.countIntervals() + int(position))
	case s.kind == sampleRows && s.RepeatedRow == "":
		position += current.otherHash ^ math.Float64bits(current.count)>>20 // Only a copy repeats a sample.
	}
	const multiplier = 0x9e3779b97f4a7c15
	identity := uint64(current.getHour())<<hourShift | (current.keyHash+position)*multiplier>>(64-hourShift)
	earlier, isRepeat := s.records[identity]
	if !isRepeat {
		earlier, isRepeat = s.olderRecords[identity]
	}
	isCopy := earlier == row
	switch {
	case !isRepeat && isTaken:
		return causeDistantRepeat
	case !isRepeat && !hasCount:
		total.missingCount++
	case !isRepeat:
		total.rowCount++
	case earlier.writtenSeconds != row.writtenSeconds:
		return causeSeveralTimes
	case s.RepeatedRow == repeatedRowSum:
		if !hasCount {
			total.missingCount++
		}
	case s.RepeatedRow != repeatedRowLast && earlier.otherHash != row.otherHash:
		return causeSeveralKeys
	case !hasCount && (s.RepeatedRow != repeatedRowLast || math.IsNaN(earlier.count)):
		return noCause
	case !hasCount && s.aggregation == aggregationIncrease: // The counter has already taken the earlier reading.
		return causeMissingCount
	case !hasCount:
		total.rowCount, total.missingCount = total.rowCount-1, total.missingCount+1
		total.total -= earlier.count
	case math.IsNaN(earlier.count):
		total.rowCount, total.missingCount = total.rowCount+1, total.missingCount-1
	case isCopy && current.shift < 0 && current.repeatedHours[0] != 0: // A copy above may have displaced this row.
		return causeRepeatedHour
	// Without a trip ID, an equal row may be another passenger or vehicle.
	case isCopy && (s.kind != tripRows || s.hasTripIDs || s.RepeatedRow == repeatedRowLast):
		s.skipped.addLines(causeDuplicateRow, current.line, 1)
		return noCause
	case s.RepeatedRow == repeatedRowLast:
		total.total -= earlier.count
	default:
		return causeRepeatedRow
	}
	s.storeRecord(identity, row)
	if !hasCount {
		return noCause
	}
	if total.total += current.count; current.isBareDate {
		total.bareTotal += current.count
	}
	if s.aggregation == aggregationIncrease {
		s.addCounterReading(current.getHour(), keyIndex, second, current.count)
	}
	return noCause
}

// takeCell sets the bit at index of the cells, and reports whether it was set.
func (h *hourTotal) takeCell(index int) (wasTaken bool) {
	for len(h.cells) <= index/64 {
		h.cells = append(h.cells, 0)
	}
	word, bit := &h.cells[index/64], uint64(1)<<(index%64)
	wasTaken, *word = *word&bit != 0, *word|bit
	return wasTaken
}

// storeRecord keeps all trips that may be repeated, because no cell would show the repetition of a forgotten one.
func (s *stopRows) storeRecord(identity uint64, row record) {
	if len(s.records) >= recordWindowRows && (s.kind != tripRows || s.RepeatedRow == repeatedRowSum) {
		s.records, s.olderRecords = s.olderRecords, s.records
		clear(s.records)
	}
	s.records[identity] = row
}

// forgetHoursBefore frees the memory of the hours before minHour.
func (s *stopRows) forgetHoursBefore(minHour int64) {
	maps.DeleteFunc(s.hours, func(hour int64, _ *hourTotal) bool { return hour < minHour })
	maps.DeleteFunc(s.counters, func(hour int64, _ []counterReadings) bool { return hour < minHour })
	maps.DeleteFunc(s.lineFaults, func(hour int64, _ cause) bool { return hour < minHour })
	maps.DeleteFunc(s.records, func(identity uint64, _ record) bool { return int64(identity>>hourShift) < minHour })
}
