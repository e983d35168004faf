package sensorfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/width"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

const (
	digits = "0123456789"
	// Rows that end at their count are torn while fewer than minShortRowCount plus one per minLongRowsPerShort do.
	minLongRowsPerShort, minShortRowCount = 9, 3
)

var (
	// totalPattern does not match a name that only contains the word, such as that of a stop.
	totalPattern = regexp.MustCompile(`(?i)^\W*(?:(?:sub|grand|doors?|routes?)\W?)?totals?(?:\W(?:all\W)?(?:doors|routes))?\W*$`)
	// summaryPattern matches a label that may be that of a subtotal, such as "All" or "Both doors".
	summaryPattern = regexp.MustCompile(`(?i)^\W*(?:all|both|combined|overall|sum)(?:(?:[\W_][a-z]+)?[\W_][a-z]*[a-rt-z]s)?\W*$`)
)

// readerOptions holds the arguments of a reader other than the declaration.
type readerOptions struct {
	// isGrowing leaves a last line without an ending unread.
	isGrowing bool
	// splitsStops keeps the rows of each stop apart.
	splitsStops bool
	// minHour is the first UTC hour whose rows are kept.
	minHour int64
	// profile, unless nil, receives the rows in place of the stops.
	profile *fileProfile
}

// reader makes one pass over a file. It turns each line into a reading, and passes that to the rows of its stop.
type reader struct {
	*layout
	readerOptions
	table       *csvtable.Table
	conventions conventions
	parser      timestampParser
	history     timeHistory
	zones       statedZones
	clock       zoneClock
	// label is the declared interval label, or the one that the header states, or empty.
	label      string
	conversion offsetConversion
	hashSeed   maphash.Seed
	// units holds the fields of the row of units below the first header.
	units []string

	// stops holds the rows by the field of the stop column if splitsStops, and always has an entry for "".
	stops map[string]*stopRows
	// current is the stop of the latest row. Its report counts the lines without a usable time.
	current *stopRows
	// stopField is the latest field of the stop column that is not empty.
	stopField string
	// otherStopCount counts the rows that the declared stop does not select.
	otherStopCount int
	// shortRowCount counts the rows that end at their count although the header does not, and longRowCount the others.
	shortRowCount, longRowCount int
	// summaryLine is the first line with a label of summaryPattern that would be added to other rows, or zero.
	summaryLine int
	// hasEndedDuringDay tells that the latest row was not at midnight at the end of some read.
	hasEndedDuringDay bool
}

// newReader reads the header of file. previous is the pass whose conventions proved stale, or nil.
func newReader(
	file io.Reader, declaration *parsedDeclaration, options readerOptions, previous *reader,
) (*reader, error) {
	format := declaration.buildFormat()
	format.IsGrowing = options.isGrowing
	table, err := csvtable.Open(file, format)
	if errors.Is(err, csvtable.ErrNoHeader) {
		return nil, fmt.Errorf("%w: %w; name other columns with %s and %s, or reshape a table with one column "+
			"per stop to the columns timestamp, stop_id and count",
			ErrNotSensorFile, err, formatSetting("count_column"), formatSetting("timestamp_column"))
	} else if err != nil {
		return nil, err
	}
	r := &reader{
		readerOptions: options, table: table, zones: newStatedZones(declaration.location), hashSeed: maphash.MakeSeed(),
		clock: zoneClock{location: declaration.location}, conventions: newConventions(&declaration.Declaration),
	}
	if r.layout, err = newLayout(declaration, table); err != nil {
		return nil, err
	}
	if table.Delimiter == ',' && r.aggregation != aggregationIncrease {
		// A decimal comma would need quotes. Only running totals are all in the thousands.
		r.conventions[decimalSeparator].presume(firstInterpretation)
	}
	if previous != nil {
		r.conventions.keepChoices(&previous.conventions)
	}
	r.current = newStopRows(r.layout)
	r.stops = map[string]*stopRows{"": r.current}
	zoneText, labelText := r.getTimeHeader(table.GetHeaderField)
	r.zones.readHeader(zoneText)
	r.label = cmp.Or(r.IntervalLabel, chooseIntervalLabel(labelText))
	return r, nil
}

// readRows reads to the current end of the file, or until the conventions are stale.
func (r *reader) readRows() error {
	for !r.conventions.isStale() && !r.profile.isFull() {
		row, err := r.table.ReadRow()
		if lineError, isLineError := errors.AsType[*csvtable.LineError](err); isLineError {
			r.addDamagedLine(lineError.Line, causeMalformedLine)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if err := r.handleRow(&row); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) handleRow(row *csvtable.Row) error {
	// Where the stop selects rows, a line that ends before it may be of any stop.
	isTorn := !row.HasField(countColumn) || !row.HasField(stopColumn) && (r.Stop != "" || len(r.stops) > 2)
	switch stop := row.Fields[stopColumn]; {
	case r.isOtherHeader(row):
		return fmt.Errorf("line %d: header has other columns than the first; split the file there, "+
			"or give both parts the same columns", row.Line)
	case r.Stop != "" && r.Stop != allStops && r.Stop != stop && (!isTorn || !strings.HasPrefix(r.Stop, stop)):
		r.otherStopCount++
	case r.isUnitRow(row):
		zoneText, _ := r.getTimeHeader(func(column int) string { return row.Fields[column] })
		if r.zones.readHeader(zoneText); row.Fields[countColumn] != "" { // Otherwise it may be a torn row.
			r.units = row.Fields
		}
	case slices.ContainsFunc(row.Fields[timestampColumn:stopColumn], containsTotal), r.isRepeatedText(row),
		r.isExcluded(row):
	case isTorn:
		r.addDamagedLine(row.Line, causeMalformedLine, r.findTornHours(row)...)
	default:
		return r.addRow(row)
	}
	return nil
}

// addRow takes a row that has all fields up to its count.
func (r *reader) addRow(row *csvtable.Row) error {
	otherHash, hasTotalLabel, hasSummaryLabel := r.scanLabels(row)
	if hasTotalLabel && r.conventions[totalLabel].useChoice(row.Line) == secondInterpretation {
		return nil
	}
	written, reason := r.parseRowTime(row)
	if reason != noCause {
		r.addDamagedLine(row.Line, reason)
		return nil
	} else if r.conventions.isStale() || r.isDayTotal(row.Line, &written) {
		return nil
	} else if !hasTotalLabel {
		r.conventions[totalLabel].addVote(secondInterpretation)
	}
	r.history.timeTextLength = getTimeTextLength(row)
	s := r.selectStop(row.Fields[stopColumn])
	count, countCause := r.parseRowCount(row)
	shift, isCertain := r.chooseShift(row.Line, &written)
	if r.applyDayStart(row.Line, &written, shift); r.profile != nil {
		r.profile.addRow(row, written, count)
		return nil
	}
	key := r.getKey(row)
	current := reading{
		line: row.Line, count: count, keyHash: maphash.String(r.hashSeed, key), otherHash: otherHash,
		shift: shift, isBareDate: !written.hasTimeOfDay,
	}
	if current.rowTime, reason = r.resolveTime(s, row.Line, written, shift, current.keyHash); reason != noCause {
		s.addDamagedLine(row.Line, reason)
		return nil
	}
	if s.lineCount++; countCause != noCause {
		s.skipped.addLines(countCause, row.Line, 1)
	}
	r.markFirstTornCounts(row, s, current.getHour())
	labelSeconds := current.localSeconds - shift
	r.history.earliestSeconds = min(cmp.Or(r.history.earliestSeconds, labelSeconds), labelSeconds)
	if r.history.latestSeconds = max(r.history.latestSeconds, labelSeconds); written.isCoarse {
		r.history.coarseTimeCount++
	}
	if hasSummaryLabel {
		r.summaryLine = cmp.Or(r.summaryLine, row.Line)
	}
	if s.advanceToHour(current.getHour()); current.getHour() < r.minHour {
		return nil
	}
	if stop := row.Fields[stopColumn]; stop != "" && r.Stop == "" {
		current.stopHash = maphash.String(r.hashSeed, stop)
	}
	if r.hasTripIDs {
		current.keyHash = r.extendHash(current.keyHash, row.Fields[tripColumn])
	}
	if !isCertain {
		current.fault = causeScatteredTime
	}
	return s.addReading(&current, key)
}

// addDamagedLine takes an unusable line, which may be of any stop. hours holds those that its time may be in, if that
// is readable.
func (r *reader) addDamagedLine(line int, reason cause, hours ...int64) {
	if r.current.addDamagedLine(line, reason); !r.current.hidesMissingRows() {
		return
	}
	for _, s := range r.stops {
		if s.addFaults(hours, causeDamagedNeighbor); len(hours) == 0 {
			s.untimedLine = cmp.Or(s.untimedLine, line)
		}
		if r.splitsStops {
			s.markDamage()
		}
	}
}

// findTornHours returns the UTC hours that a torn row may count in, or nil if it may have lost a part of its time.
// A time that ends the line is whole if it is as long as that of the row above.
func (r *reader) findTornHours(row *csvtable.Row) []int64 {
	mayEndInTime := slices.ContainsFunc([]int{timestampColumn, dateColumn, timeColumn}, func(column int) bool {
		return r.table.ColumnNames[column] != "" && (!row.HasField(column) || row.EndsEarlyAt(column))
	})
	if !r.hidesMissingRows() || mayEndInTime && getTimeTextLength(row) != r.history.timeTextLength {
		return nil
	}
	scratch := r.copyWithoutRows()
	if scratch.addRow(row) != nil || scratch.current.previousHour == 0 {
		return nil
	}
	// A time in the hour that the clock repeats has faults for both occurrences.
	return append(slices.Collect(maps.Keys(scratch.current.lineFaults)), scratch.current.previousHour)
}

// copyWithoutRows returns a reader that takes a line as r would, without changing r.
func (r *reader) copyWithoutRows() *reader {
	scratch := *r
	scratch.current, scratch.profile, scratch.minHour = newStopRows(r.layout), nil, math.MaxInt64
	scratch.stops, scratch.splitsStops, scratch.zones.offsets = nil, false, map[int32]bool{}
	return &scratch
}

func (r *reader) selectStop(field string) *stopRows {
	if field != "" && field != r.stopField {
		r.stopField = strings.Clone(field)
	}
	if r.splitsStops {
		if r.current = r.stops[field]; r.current == nil {
			r.current = newStopRows(r.layout)
			// The damaged lines above may be of this stop too.
			r.current.lineFaults, r.current.untimedLine = maps.Clone(r.stops[""].lineFaults), r.stops[""].untimedLine
			r.stops[strings.Clone(field)] = r.current
		}
	}
	return r.current
}

// scanLabels returns the hash of the fields of row that are neither its time nor its count. hasTotalLabel tells that
// one is a word such as "Total". hasSummaryLabel tells that one may mark a subtotal that nothing else would detect.
func (r *reader) scanLabels(row *csvtable.Row) (hash uint64, hasTotalLabel, hasSummaryLabel bool) {
	addsAnyRow := r.aggregation == aggregationSum && len(r.Exclude)+len(r.expectedKeys) == 0 &&
		(r.kind == tripRows || len(r.keyColumns) > 0 || r.RepeatedRow == repeatedRowSum)
	scanField := func(index int, field string) {
		// The sum does not depend on the order of the columns.
		hash += r.extendHash(uint64(index), field)
		hasTotalLabel = hasTotalLabel || containsTotal(field) && totalPattern.MatchString(field)
		hasSummaryLabel = hasSummaryLabel || addsAnyRow && r.summaryLine == 0 && isSummaryLabel(field)
	}
	for index, field := range row.Fields[stopColumn:] {
		if field != "" {
			scanField(-1-index, field)
		}
	}
	for index, field := range row.ListOtherFields() {
		scanField(index, field)
	}
	if hasTotalLabel && len(r.expectedKeys) > 0 {
		_, isExpected := r.expectedKeys[r.getKey(row)]
		hasTotalLabel = !isExpected
	}
	return hash, hasTotalLabel, hasSummaryLabel
}

// getKey returns the fields of the key columns in the form of expectedKeys.
func (r *reader) getKey(row *csvtable.Row) (key string) {
	for index, column := range r.keyColumns {
		if index > 0 {
			key += keySeparator
		}
		key += row.Fields[column]
	}
	return normalizeField(key)
}

// parseRowCount returns NaN for a gap marker, and with a cause for an unusable count.
func (r *reader) parseRowCount(row *csvtable.Row) (float64, cause) {
	// Some writers omit empty fields at the end of a line. Where the lines above rarely do, this one is torn.
	if !row.EndsEarlyAt(countColumn) {
		r.longRowCount++
	} else if r.shortRowCount++; r.longRowCount >= max(r.shortRowCount,
		minLongRowsPerShort*(r.shortRowCount-minShortRowCount)) {
		return math.NaN(), causeTornCount
	}
	text, separator := normalizeField(row.Fields[countColumn]), &r.conventions[decimalSeparator]
	if isGapMarker(text) {
		return math.NaN(), noCause
	}
	// Beside whole numbers, a point before three digits may mark thousands.
	if strings.Contains(text, ",") || text != "0" && !strings.Contains(text, ".") {
		separator.presume(undecided)
	}
	switch count := selectParsedValue(separator, row.Line, parseCount(text)); {
	case !count.isValid:
		return math.NaN(), causeInvalidCount
	case count.value < 0 || count.value > maxCount && r.aggregation != aggregationIncrease:
		return math.NaN(), causeCountOutOfRange
	default:
		return count.value, noCause
	}
}

// markFirstTornCounts takes a row of s in hour. The first rows have too few lines above them to show that they are torn
// inside their counts, so the first minLongRowsPerShort rows with further columns show it.
func (r *reader) markFirstTornCounts(row *csvtable.Row, s *stopRows, hour int64) {
	switch {
	case r.shortRowCount > minShortRowCount || r.longRowCount > minLongRowsPerShort:
	case row.EndsEarlyAt(countColumn):
		s.firstShortHours = append(s.firstShortHours, hour)
	case r.longRowCount == minLongRowsPerShort:
		for _, stop := range r.stops {
			stop.addFaults(stop.firstShortHours, causeTornCount)
		}
	}
}

// findUnendedHour returns the UTC hour of a last line that has no ending yet, or zero if there is none. For a line
// without a readable time, it is that of the row above.
func (r *reader) findUnendedHour() int64 {
	row, hasText := r.table.PeekUnendedRow()
	if !hasText {
		return 0
	}
	// The line is read again once it has ended, so it must leave no trace.
	scratch := r.copyWithoutRows()
	if row == nil || scratch.handleRow(row) != nil || scratch.current.damagedLineCount > 0 {
		return r.current.previousHour
	}
	return scratch.current.previousHour
}

func (r *reader) hasRows() bool { return r.current.lineCount > 0 || r.longRowCount > 0 }

func (r *reader) isExcluded(row *csvtable.Row) bool {
	for index, value := range r.excludedValues {
		column := firstKeyColumn + len(r.KeyColumns) + index
		if row.HasField(column) && normalizeField(row.Fields[column]) == value {
			return true
		}
	}
	return false
}

// isOtherHeader reports whether row names the column of the time again, but another column in place of the count.
func (r *reader) isOtherHeader(row *csvtable.Row) bool {
	isRepeated := func(column int) bool {
		return row.Fields[column] != "" && strings.EqualFold(row.Fields[column], r.table.GetHeaderField(column))
	}
	return r.hasRows() && (isRepeated(timestampColumn) || isRepeated(dateColumn) || isRepeated(timeColumn)) &&
		!strings.HasPrefix(r.table.GetHeaderField(countColumn), row.Fields[countColumn])
}

// isUnitRow reports whether row holds the units below a spreadsheet's first header.
func (r *reader) isUnitRow(row *csvtable.Row) bool {
	text := getTimeText(row)
	return !r.hasRows() && !strings.ContainsAny(row.Fields[countColumn], digits) &&
		(!strings.ContainsAny(text, digits) || headerOffsetPattern.MatchString(strings.ToLower(text)))
}

// isRepeatedText reports whether row is a title or the units of an appended export.
func (r *reader) isRepeatedText(row *csvtable.Row) bool {
	mayBeReading := strings.ContainsAny(row.Fields[countColumn], digits) &&
		strings.ContainsAny(getTimeText(row), digits)
	if mayBeReading || !r.table.IsTitle(row) && !slices.Equal(row.Fields, r.units) {
		return false
	}
	// The lines above the first header may be rows of an earlier export.
	getField := func(column int) string { return normalizeField(row.Fields[column]) }
	hasTimeColumn := r.table.ColumnNames[timeColumn] != ""
	times := r.parser.parseFields(getField(timestampColumn), getField(dateColumn), getField(timeColumn), hasTimeColumn)
	return !times[0].value.hasTimeOfDay && !times[1].value.hasTimeOfDay
}

func (r *reader) extendHash(hash uint64, field string) uint64 {
	return maphash.Comparable(r.hashSeed, hash^maphash.String(r.hashSeed, field))
}

func getTimeText(row *csvtable.Row) string {
	return cmp.Or(row.Fields[timestampColumn], row.Fields[dateColumn], row.Fields[timeColumn])
}

func getTimeTextLength(row *csvtable.Row) int {
	return len(row.Fields[timestampColumn]) + len(row.Fields[dateColumn]) + len(row.Fields[timeColumn])
}

// containsTotal copies only a field that has the last letter of the word.
func containsTotal(field string) bool {
	return strings.ContainsAny(field, "lL") && strings.Contains(strings.ToLower(field), "total")
}

// isSummaryLabel first looks for a letter that each label of summaryPattern has.
func isSummaryLabel(field string) bool {
	return strings.ContainsAny(field, "hlmHLM") && summaryPattern.MatchString(field)
}

// normalizeField returns text in lower case and in narrow characters, with single spaces.
func normalizeField(text string) string {
	isUnusual := func(character rune) bool { return character < ' ' || character > '~' }
	if strings.Contains(text, "  ") || strings.ContainsFunc(text, isUnusual) {
		text = strings.Join(strings.Fields(width.Fold.String(text)), " ")
	}
	return strings.ToLower(text)
}
