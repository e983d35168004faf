package sensor

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"strings"
	"time"

	"golang.org/x/text/width"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// hourTotal accumulates the rows of one hour.
type hourTotal struct {
	total, firstCount float64
	// subtotal is the part of total from rows with a category such as "Total". It repeats the other
	// rows if hasDetailRows.
	subtotal      float64
	hasDetailRows bool
	// minutes has a bit for each minute with a reading.
	minutes uint64
	// stopHash identifies the stop of the first row that names one.
	stopHash                   uint64
	rowCount                   int
	firstLine, lastLine        int
	firstSecond, offsetSeconds int32
	// hasConflict tells that a row has the time of the first one, and another count.
	hasConflict, hasSeveralStops, hasInvalidCount bool
	duplicates                                    duplicateRows
	counter                                       counterReadings
}

// rowReader accumulates the rows of a file by hour, so its memory does not grow with their number.
type rowReader struct {
	options Options
	table   *csvtable.Table
	zones   statedZones
	label   intervalLabel
	// aggregation is that of options, or the one that the count column implies, or empty.
	aggregation string
	conventions conventions
	parser      timestampParser
	resolver    zoneResolver
	hashSeed    maphash.Seed
	// recentRows holds two generations of counts, by the hash of the other fields of their row.
	recentRows      [2]map[uint64]float64
	previousRowHash uint64
	// previousShortDate is the latest date with three fields of two digits.
	previousShortDate string
	// hasNumericDates tells that a date starts with a number of one or two digits.
	hasNumericDates bool
	conversion      offsetConversion

	// hours holds the UTC hours from minHour.
	hours   map[int64]*hourTotal
	minHour int64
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
	r.recentRows[0] = map[uint64]float64{}
	r.label.name = cmp.Or(options.IntervalLabel, chooseIntervalLabel(table))
	r.aggregation = cmp.Or(options.Aggregation, chooseAggregation(table.ColumnNames[countColumn]))
	r.conventions = newConventions()
	if table.Delimiter == ',' {
		// A decimal comma would need quotes.
		r.conventions.decimalSeparator.fallback = firstInterpretation
	}
	r.resolver.location, r.zones = location, newStatedZones(location)
	r.readHeaderZone(table.GetHeaderField)
	return r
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
	case r.options.Stop != "" && r.options.Stop != allStops && r.options.Stop != row.Fields[stopColumn]:
		r.otherStopCount++
		return nil
	case r.isLabel(row):
		if r.rowCount == 0 {
			r.readHeaderZone(func(column int) string { return row.Fields[column] })
		}
		return nil
	case row.HasField(countColumn):
		reason = r.addRow(row)
	}
	r.rowCount++
	if reason != noCause {
		r.skipped.addLines(reason, row.Line, 1)
	}
	return nil
}

// isLabel reports whether row holds the units below a spreadsheet's header, or a total.
func (r *rowReader) isLabel(row *csvtable.Row) bool {
	const digits = "0123456789"
	text := cmp.Or(row.Fields[timestampColumn], row.Fields[dateColumn], row.Fields[timeColumn])
	if r.rowCount == 0 && !strings.ContainsAny(row.Fields[countColumn], digits) && (!strings.ContainsAny(text, digits) || headerOffsetPattern.MatchString(strings.ToLower(text))) {
		return true
	}
	return !strings.ContainsAny(text, digits) && strings.Contains(strings.ToLower(text), "total")
}

func isSubtotalLabel(field string) bool {
	field = strings.TrimSpace(field)
	return strings.EqualFold(field, "total") || strings.EqualFold(field, "subtotal") || strings.EqualFold(field, "grand total")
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
	for index, field := range row.ListOtherFields() {
		identity, isSubtotal = r.extendHash(identity+uint64(index), field), isSubtotal || isSubtotalLabel(field)
	}
	rowTime, reason := r.parseRowTime(row, identity)
	countText := normalizeField(row.Fields[countColumn])
	if reason != noCause || isGapMarker(countText) {
		return reason
	}
	count, reason := r.parseRowCount(row.Line, countText)
	if rowTime.getHour() < r.minHour {
		return reason
	}
	hour := r.hours[rowTime.getHour()]
	if hour == nil {
		hour = &hourTotal{firstLine: row.Line, offsetSeconds: rowTime.offsetSeconds}
		r.hours[rowTime.getHour()] = hour
	}
	if reason != noCause {
		hour.hasInvalidCount = true
		return reason
	}
	if r.recordDuplicate(row, identity+uint64(rowTime.offsetSeconds), count, &hour.duplicates) {
		return noCause
	}
	if stop := row.Fields[stopColumn]; stop != "" && r.options.Stop == "" {
		stopHash := maphash.String(r.hashSeed, stop)
		hour.stopHash = cmp.Or(hour.stopHash, stopHash)
		hour.hasSeveralStops = hour.hasSeveralStops || stopHash != hour.stopHash
	}
	second := int32(rowTime.localSeconds % secondsPerHour)
	hour.counter.addReading(second, count)
	if r.label.name == labelEnd {
		second = (second + maxEndDelaySeconds) % secondsPerHour // A fixed interval is recognized by the written minutes.
	}
	hour.addReading(row.Line, second, count)
	if isSubtotal {
		hour.subtotal += count
	} else {
		hour.hasDetailRows = true
	}
	return noCause
}

func (h *hourTotal) addReading(line int, second int32, count float64) {
	if h.rowCount == 0 {
		h.firstSecond, h.firstCount = second, count
	}
	h.hasConflict = h.hasConflict || second == h.firstSecond && count != h.firstCount
	h.total, h.rowCount, h.minutes, h.lastLine = h.total+count, h.rowCount+1, h.minutes|1<<(second/60), line
}

func (r *rowReader) parseRowCount(line int, text string) (float64, cause) {
	if strings.Contains(text, ",") {
		r.conventions.decimalSeparator.fallback = undecided
	}
	switch count := selectCandidate(&r.conventions.decimalSeparator, line, parseCount(text)); {
	case !count.isValid:
		return 0, causeInvalidCount
	case count.value < 0 || count.value > maxCount && r.aggregation != AggregationIncrease:
		return 0, causeCountOutOfRange
	default:
		return count.value, noCause
	}
}

func (r *rowReader) extendHash(hash uint64, field string) uint64 {
	return maphash.Comparable(r.hashSeed, hash) ^ maphash.String(r.hashSeed, field)
}
