package sensor

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/width"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// hourTotal accumulates the rows of one hour.
type hourTotal struct {
	// total and rowCount omit duplicates.
	total, firstCount float64
	// minutes has a bit for each written minute with a reading, and countedMinutes for the minute in which it counts.
	minutes, countedMinutes uint64
	// stopHash identifies the stop of the first row that names one.
	stopHash            uint64
	rowCount            int
	firstLine, lastLine int
	offsetSeconds       int32
	// firstSecond is the time of the first row, and lastMissingSecond that of the last one without a count.
	firstSecond, lastMissingSecond int16
	// zeroCount, oneCount and twoCount are the numbers of rows with the counts 0, 1 and 2.
	zeroCount, oneCount, twoCount int32
	// hasConflict tells that a row has the time of the first one, and another count.
	hasConflict, hasSeveralStops bool
	// isAtRepeatedTime tells that only the row order has placed a row in this hour.
	isAtRepeatedTime bool
	// mayBeRetry tells that its first rows equal the last ones of the other occurrence of that time.
	mayBeRetry bool
	repeats    repeatedRows
	counters   []counterReadings
	written    writtenRows
	// suspects is nil unless the hour has such rows.
	suspects *suspectRows
	// otherWritten is nil unless the clock or the notation of the file changes inside the hour.
	otherWritten *writtenRows
}

// rowReader accumulates the rows of a file by hour, so its memory does not grow with their number.
type rowReader struct {
	options Options
	table   *csvtable.Table
	zones   statedZones
	label   intervalLabel
	// serviceDay is nil unless the file has a column of service dates.
	serviceDay *serviceDays
	// aggregation is that of options, or the one that the count column implies, or empty.
	aggregation string
	conventions conventions
	parser      timestampParser
	resolver    zoneResolver
	hashSeed    maphash.Seed
	history     rowHistory
	// identities holds the hashes of the other columns, up to one more than maxCategoryCount.
	identities     map[uint64]bool
	isLastRowShort bool
	retries        retryDetector
	// firstHour and lastHour are those of the first and the latest row, and timeLength is the length of the time fields of the latest.
	firstHour, lastHour int64
	timeLength          int
	// damagedHours holds the hours beside lines without a usable time. damagedLineCount of those follow the latest row.
	damagedHours     map[int64]bool
	damagedLineCount int64
	hasZeroCount     bool
	// previousShortDate is the latest date with three fields of two digits.
	previousShortDate string
	// hasNumericDates tells that a date starts with a number of one or two digits.
	hasNumericDates bool
	conversion      offsetConversion
	// earliestSeconds is the earliest written time, also before minHour.
	earliestSeconds int64
	endLabels       endLabelHistory
	coarseTimeCount int
	// units holds the fields of the row of units below the first header.
	units []string
	day   dayRows
	// labelTotals holds the UTC hours from minHour that have a row with a summary label.
	labelTotals map[int64]labelTotals
	// firstRows holds the rows that may be compared before a column proves to have row numbers. categorySalt
	// separates the keys of each such comparison from the earlier ones.
	firstRows    []comparedRow
	categorySalt uint64

	// hours holds the UTC hours from minHour, and subtotalHours their rows with a category such as "Total".
	hours, subtotalHours map[int64]*hourTotal
	minHour              int64
	// writtenTotals holds the sum of the rows by the hour of their timestamps as written, and endTotals by the hour
	// that they would count in as end labels. Both are nil except in a follower.
	writtenTotals, endTotals map[int64]float64
	// writtenRowCounts holds the number of rows in each of writtenTotals.
	writtenRowCounts map[int64]int
	// rowCount omits the otherStopCount rows that Options.Stop does not select.
	rowCount, otherStopCount     int
	instantCount, localTimeCount int
	skipped                      skipCounts
}

func newRowReader(file io.Reader, options Options, isGrowing bool) (*rowReader, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	format := options.buildFormat()
	format.IsGrowing = isGrowing
	table, err := csvtable.Open(file, format)
	if errors.Is(err, csvtable.ErrNoHeader) {
		return nil, fmt.Errorf("%w: %w; name other columns with %s and %s, or reshape a table with one column per stop to the columns timestamp, stop_id and count",
			ErrNotSensorFile, err, formatSetting("count_column"), formatSetting("timestamp_column"))
	} else if err != nil {
		return nil, err
	}
	location, err := LoadLocation(options.TimeZone)
	return newTableReader(table, options, location), err
}

func newTableReader(table *csvtable.Table, options Options, location *time.Location) *rowReader {
	r := &rowReader{options: options, table: table, hashSeed: maphash.MakeSeed(), hours: map[int64]*hourTotal{}}
	r.subtotalHours, r.damagedHours, r.labelTotals = map[int64]*hourTotal{}, map[int64]bool{}, map[int64]labelTotals{}
	r.label.name = cmp.Or(options.IntervalLabel, chooseIntervalLabel(cmp.Or(table.GetHeaderField(timestampColumn), table.GetHeaderField(timeColumn), table.GetHeaderField(dateColumn))))
	r.aggregation = cmp.Or(options.Aggregation, chooseAggregation(table.ColumnNames[countColumn]))
	r.conventions, r.endLabels.hasNoTrips = newConventions(), options.RowType == rowTypeInterval
	if table.Delimiter == ',' && r.aggregation != AggregationIncrease {
		// A decimal comma would need quotes. Only running totals are all in the thousands.
		r.conventions.decimalSeparator.fallback = firstInterpretation
	}
	if slices.Contains(serviceDateNames, table.ColumnNames[dateColumn]) && table.ColumnNames[timestampColumn] == "" {
		r.serviceDay = &serviceDays{conflictingHours: map[int64]bool{}}
	}
	r.resolver.location, r.zones = location, newStatedZones(location)
	r.readHeaderZone(table.GetHeaderField)
	return r
}

// adoptConventions prepares a new reader to read the file again, with the winners of previous.
func (r *rowReader) adoptConventions(previous *conventions) {
	r.conventions.adoptWinners(previous)
	if r.conventions.timeOfDay.choice == secondInterpretation {
		r.label.name = cmp.Or(r.options.IntervalLabel, chooseIntervalLabel(r.table.GetHeaderField(timeColumn)), r.label.name)
		r.readHeaderZone(r.table.GetHeaderField)
	}
}

// readRows reads to the current end of the file.
func (r *rowReader) readRows() error {
	for {
		row, err := r.table.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err := r.handleRow(&row, err); err != nil {
			return err
		}
	}
}

// handleRow takes a result of ReadRow, and returns readErr unless it concerns only one line.
func (r *rowReader) handleRow(row *csvtable.Row, readErr error) error {
	reason := causeMalformedLine
	switch lineError, isLineError := errors.AsType[*csvtable.LineError](readErr); {
	case isLineError:
		row.Line = lineError.Line
	case readErr != nil:
		return readErr
	case r.isOtherHeader(row):
		return fmt.Errorf("line %d: header has other columns than the first; split the file there, or give both parts the same columns", row.Line)
	case r.isOfOtherStop(row):
		r.otherStopCount++
		return nil
	case r.isLabel(row):
		r.readHeaderZone(func(column int) string { return row.Fields[column] })
		if row.Fields[countColumn] != "" { // Otherwise it may be a torn row.
			r.units = row.Fields
		}
		return nil
	case isTotalRow(row) || r.isRepeatedText(row):
		return nil
	case row.HasField(countColumn):
		reason = r.addRow(row)
	case getTimeLength(row) == r.timeLength:
		// The line is torn after its time, so its hour lacks a count.
		r.addRow(row)
	}
	if r.rowCount++; reason == causeMalformedLine {
		r.markDamage()
	}
	if reason != noCause {
		r.skipped.addLines(reason, row.Line, 1)
	}
	return nil
}

// isOtherHeader reports whether row names the column of the time again, but another column in place of the count.
func (r *rowReader) isOtherHeader(row *csvtable.Row) bool {
	isRepeated := func(column int) bool {
		return row.Fields[column] != "" && strings.EqualFold(row.Fields[column], r.table.GetHeaderField(column))
	}
	return r.rowCount > 0 && (isRepeated(timestampColumn) || isRepeated(dateColumn) || isRepeated(timeColumn)) &&
		!strings.HasPrefix(r.table.GetHeaderField(countColumn), row.Fields[countColumn])
}

// isOfOtherStop is false for a torn line that may be of the selected stop.
func (r *rowReader) isOfOtherStop(row *csvtable.Row) bool {
	stop, rowStop := r.options.Stop, row.Fields[stopColumn]
	return stop != "" && stop != allStops && stop != rowStop && (row.HasField(countColumn) || !strings.HasPrefix(stop, rowStop))
}

func getTimeLength(row *csvtable.Row) int {
	return len(row.Fields[timestampColumn]) + len(row.Fields[dateColumn]) + len(row.Fields[timeColumn])
}

// normalizeField returns text in lower case and in narrow characters, with single spaces.
func normalizeField(text string) string {
	if strings.Contains(text, "  ") || strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		text = strings.Join(strings.Fields(width.Fold.String(text)), " ")
	}
	return strings.ToLower(text)
}

func (r *rowReader) addRow(row *csvtable.Row) cause {
	identity, isSubtotal := maphash.String(r.hashSeed, row.Fields[stopColumn]), isSubtotalLabel(row.Fields[stopColumn])
	labelCount := countSummaryLabels(row.Fields[stopColumn])
	// The sum does not depend on the order of the columns.
	for index, field := range row.ListOtherFields() {
		identity, isSubtotal = identity+r.extendHash(uint64(index), field), isSubtotal || isSubtotalLabel(field)
		labelCount += countSummaryLabels(field)
	}
	rowTime, reason := r.parseRowTime(row, identity)
	if reason != noCause {
		r.markDamage()
		return reason
	}
	count := math.NaN()
	if countText := normalizeField(row.Fields[countColumn]); !isGapMarker(countText) {
		count, reason = r.parseRowCount(row.Line, countText)
	}
	isSubtotal = isSubtotal || r.isDayTotal(&rowTime, count) || r.isSummaryRow(rowTime.getHour(), labelCount, count)
	hours := r.subtotalHours
	if !isSubtotal {
		hours, r.timeLength = r.hours, getTimeLength(row)
		r.advanceToHour(rowTime.getHour())
	}
	if rowTime.getHour() < r.minHour {
		return reason
	}
	hour := hours[rowTime.getHour()]
	if hour == nil {
		hour = &hourTotal{firstLine: row.Line, offsetSeconds: rowTime.offsetSeconds}
		hours[rowTime.getHour()] = hour
	}
	if rowTime.notation == 0 && rowTime.occurrences != bothOccurrences {
		rowHash := maphash.Comparable(r.hashSeed, [...]uint64{identity, uint64(rowTime.writtenSeconds), math.Float64bits(count)})
		hour.mayBeRetry = r.retries.addRow(rowHash, !hour.isAtRepeatedTime) || hour.mayBeRetry
		hour.isAtRepeatedTime = true
	}
	second := int32(rowTime.localSeconds % secondsPerHour)
	if math.IsNaN(count) {
		hour.lastMissingSecond = max(hour.lastMissingSecond, int16(second))
	}
	if isDuplicate := r.recordRow(row, rowTime.zonedTime, identity, count, &hour.repeats); isDuplicate || math.IsNaN(count) {
		return reason
	}
	r.recordSuspectRow(row, rowTime.zonedTime, identity, count, hour)
	var stopHash uint64
	if stop := row.Fields[stopColumn]; stop != "" {
		stopHash = maphash.String(r.hashSeed, stop)
	}
	if stopHash != 0 && r.options.Stop == "" {
		hour.stopHash = cmp.Or(hour.stopHash, stopHash)
		hour.hasSeveralStops, stopHash = hour.hasSeveralStops || stopHash != hour.stopHash, 0
	}
	if !hour.written.addRow(&rowTime) {
		hour.otherWritten = cmp.Or(hour.otherWritten, &writtenRows{})
		hour.otherWritten.addRow(&rowTime)
	}
	if r.writtenTotals != nil {
		r.writtenTotals[rowTime.writtenSeconds/secondsPerHour] += count
		r.writtenRowCounts[rowTime.writtenSeconds/secondsPerHour]++
		r.endTotals[(rowTime.writtenSeconds-maxEndDelaySeconds)/secondsPerHour] += count
	}
	if r.aggregation == AggregationIncrease {
		hour.addCounterReading(stopHash, second, count)
	}
	hour.countedMinutes, r.hasZeroCount = hour.countedMinutes|1<<(second/60), r.hasZeroCount || count == 0
	hour.addReading(row.Line, (second+int32(rowTime.labelDelay))%secondsPerHour, count)
	return noCause
}

func (h *hourTotal) addReading(line int, second int32, count float64) {
	if h.rowCount == 0 {
		h.firstSecond, h.firstCount = int16(second), count
	}
	switch count {
	case 0:
		h.zeroCount++
	case 1:
		h.oneCount++
	case 2:
		h.twoCount++
	}
	h.hasConflict = h.hasConflict || int16(second) == h.firstSecond && count != h.firstCount
	h.total, h.rowCount, h.minutes, h.lastLine = h.total+count, h.rowCount+1, h.minutes|1<<(second/60), line
}

func (r *rowReader) parseRowCount(line int, text string) (float64, cause) {
	// Beside whole numbers, a point before three digits may mark thousands.
	if strings.Contains(text, ",") || text != "0" && !strings.Contains(text, ".") {
		r.conventions.decimalSeparator.fallback = undecided
	}
	switch count := selectCandidate(&r.conventions.decimalSeparator, line, parseCount(text)); {
	case !count.isValid:
		return math.NaN(), causeInvalidCount
	case count.value < 0 || count.value > maxCount && r.aggregation != AggregationIncrease:
		return math.NaN(), causeCountOutOfRange
	default:
		return count.value, noCause
	}
}

func (r *rowReader) extendHash(hash uint64, field string) uint64 {
	return maphash.Comparable(r.hashSeed, hash) ^ maphash.String(r.hashSeed, field)
}
