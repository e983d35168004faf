package sensorfile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

const (
	// maxProfileColumns limits the columns that may be keys, and maxProfileKeys the values of one.
	maxProfileColumns, maxProfileKeys = 64, 64
	// minRegularFraction is the share of the rows that a pattern must explain.
	minRegularFraction = 0.9
)

// keyNamePattern matches the name of a column whose numbers identify something, and measure nothing.
var keyNamePattern = regexp.MustCompile(`(?i)door|gate|lane|route|line|dir|platform|sensor|device|channel|counter|fare|type|id$`)

// fileProfile holds the first rows of one stop, from which Propose derives a declaration.
type fileProfile struct {
	combinesStops bool
	stop          string
	hasOtherStops bool
	rows          []profileRow
}

type profileRow struct {
	seconds int64
	count   float64
	// fields holds the stop, and then the other fields by their index in the header.
	fields []string
}

func (p *fileProfile) isFull() bool { return p != nil && len(p.rows) >= maxProfileRows }

func (p *fileProfile) reset() {
	if p != nil {
		*p = fileProfile{combinesStops: p.combinesStops}
	}
}

func (p *fileProfile) addRow(row *csvtable.Row, written timestamp, count float64) {
	stop := row.Fields[stopColumn]
	if p.stop = cmp.Or(p.stop, stop); stop != "" && stop != p.stop && !p.combinesStops {
		p.hasOtherStops = true
		return
	}
	fields := []string{stop}
	for index, field := range row.ListOtherFields() {
		if index < maxProfileColumns {
			fields = append(fields, make([]string, max(0, index+2-len(fields)))...)
			fields[index+1] = field
		}
	}
	seconds := written.localSeconds - int64(written.offsetSeconds)
	p.rows = append(p.rows, profileRow{seconds, count, fields})
}

func (r profileRow) getKey(columns ...int) string {
	values := make([]string, len(columns))
	for index, column := range columns {
		if column < len(r.fields) {
			values[index] = r.fields[column]
		}
	}
	return strings.Join(values, keySeparator)
}

// groupRows returns the rows by their key in columns, in ascending order of time.
func (p *fileProfile) groupRows(columns ...int) map[string][]profileRow {
	groups := map[string][]profileRow{}
	for _, row := range p.rows {
		groups[row.getKey(columns...)] = append(groups[row.getKey(columns...)], row)
	}
	return groups
}

// proposeKeys fills the keys of proposal that the rows suggest. r has read them.
func (p *fileProfile) proposeKeys(proposal *Proposal, r *reader) {
	slices.SortStableFunc(p.rows, func(a, b profileRow) int { return cmp.Compare(a.seconds, b.seconds) })
	names := append([]string{r.table.GetHeaderField(stopColumn)}, r.table.ListHeaderFields()...)
	findColumn := func(name string) int {
		return slices.IndexFunc(names, func(other string) bool {
			return strings.EqualFold(strings.TrimSpace(other), name)
		})
	}
	for _, rule := range proposal.Declaration.Exclude {
		if name, value, _ := strings.Cut(rule, "="); findColumn(name) >= 0 {
			p.rows = slices.DeleteFunc(p.rows, func(row profileRow) bool {
				return strings.EqualFold(row.getKey(findColumn(name)), value)
			})
		}
	}
	if len(p.rows) == 0 {
		return
	}
	columns := p.proposeExclusions(proposal, names)
	interval := p.findInterval(columns)
	isTrip := r.kind == tripRows || interval == 0
	if isTrip {
		interval = 1
		if r.kind != tripRows && proposal.Declaration.Interval == "" {
			proposal.propose("row_type", rowTypeTrip,
				"the times are irregular; is each row a trip, a passenger or a sample at its exact time?")
		}
	} else if interval < secondsPerHour {
		proposal.propose("interval", strings.Replace((time.Duration(interval)*time.Second).String(), "m0s", "m", 1), "")
	}
	// A column is a key only if it separates rows of one interval.
	repeatCount, _ := p.countRepeats(columns, interval)
	for index := len(columns) - 1; index >= 0; index-- {
		others := slices.Delete(slices.Clone(columns), index, index+1)
		if count, _ := p.countRepeats(others, interval); count <= repeatCount+len(p.rows)/1000 && columns[index] > 0 {
			columns = others
		}
	}
	if declared := proposal.Declaration.KeyColumns; len(declared) > 0 {
		columns = slices.DeleteFunc(columns, func(column int) bool { return column > 0 })
		for _, name := range declared {
			columns = append(columns, max(0, findColumn(name)))
		}
	}
	var keyNames []string
	for _, column := range columns {
		if column > 0 {
			keyNames = append(keyNames, names[column])
		}
	}
	proposal.propose("key_columns", keyNames, "")
	// The hour that the clock repeats has the times of the one before it.
	if _, hourCount := p.countRepeats(columns, interval); hourCount > 1 && !r.hasTripIDs {
		value := repeatedRowLast
		if isTrip {
			value = repeatedRowSum
		}
		proposal.propose("repeated_row", value, repeatedRowQuestion)
	}
	groups := p.groupRows(columns...)
	isTotal := p.proposeAggregation(proposal, r, groups, interval)
	if len(columns) > 0 && (!isTrip || isTotal) {
		proposal.propose("expected_keys", slices.Sorted(maps.Keys(groups)),
			"does each stop with this sensor have exactly these?")
	}
	if !isTrip && !isTotal {
		p.proposeMissingRow(proposal, len(groups), interval)
	}
	if r.label == "" && (!isTrip || isTotal) {
		label, history := labelStart, &r.history
		if history.hasDayEnd && !history.hasDayStart || p.rows[0].seconds%secondsPerDay/60*60 == interval {
			label = labelEnd
		}
		proposal.propose("interval_label", label,
			"is a timestamp the start or the end of the interval that its row counts?")
	}
	if r.history.hasWrappingDate && r.hasNightOfServiceDate() {
		// The service day starts in the last hour of the night without rows.
		startHour := 4
		for hour := 1; hour < maxNightSeconds/secondsPerHour; hour++ {
			if r.history.writtenHours&(1<<hour) == 0 {
				startHour = hour
			}
		}
		proposal.propose("service_day_start", fmt.Sprintf("%02d:00", startHour), defaultAnswers["service_day_start"][1])
	}
	if isTrip || proposal.Declaration.MissingRow == missingRowZero || proposal.Declaration.RepeatedRow != "" {
		proposal.propose("settle_delay", "",
			"how long after the end of an hour, such as 2h, can its rows still arrive or change?")
	}
}

// proposeExclusions removes the subtotals from the rows, and returns the columns that may be keys.
func (p *fileProfile) proposeExclusions(proposal *Proposal, names []string) (columns []int) {
	var rules []string
	hasSummaryLabel := false
	for column, name := range names[:min(len(names), maxProfileColumns)] {
		groups := p.groupRows(column)
		isLabel := func(value string) bool {
			return value != "" && math.IsNaN(parseNumber(value)) && !isGapMarker(value)
		}
		values := slices.Sorted(maps.Keys(groups))
		if column == 0 && !p.combinesStops || len(values) < 2 || column > 0 && len(values) > maxProfileKeys ||
			column > 0 && !slices.ContainsFunc(values, isLabel) && !keyNamePattern.MatchString(name) {
			continue
		}
		columns = append(columns, column)
		for _, value := range values {
			share := sumCounts(groups[value]) / sumCounts(p.rows)
			hasSummaryLabel = hasSummaryLabel || isSummaryLabel(value)
			if isSummaryLabel(value) && math.Abs(share-0.5) < 0.02 {
				rules = append(rules, name+"="+value)
				p.rows = slices.DeleteFunc(p.rows, func(row profileRow) bool { return row.getKey(column) == value })
			}
		}
	}
	if hasSummaryLabel {
		proposal.propose("exclude", rules, excludeQuestion)
	}
	return columns
}

func sumCounts(rows []profileRow) (sum float64) {
	for _, row := range rows {
		if !math.IsNaN(row.count) {
			sum += row.count
		}
	}
	return sum
}

// findInterval returns the longest divisor of an hour by whose multiples the rows of each key in columns advance,
// often by just one, or zero. If the rows are late by varying delays, it removes those.
func (p *fileProfile) findInterval(columns []int) int64 {
	groups := p.groupRows(columns...)
	for _, interval := range []int64{3600, 1800, 1200, 900, 720, 600, 360, 300, 120, 60, 30, 15, 10, 5, 1} {
		removeDelay := func(seconds int64) int64 {
			delay := (seconds + maxJitterSeconds) % interval
			if delay <= maxLongEndDelaySeconds && interval > maxLongEndDelaySeconds {
				return seconds + maxJitterSeconds - delay
			}
			return seconds
		}
		var distanceCount, singleCount, multipleCount, delayedCount float64
		for _, rows := range groups {
			for index := 1; index < len(rows); index++ {
				start, end := rows[index-1].seconds, rows[index].seconds
				if end == start || end-start >= 2*secondsPerHour {
					continue
				}
				distance := removeDelay(end) - removeDelay(start)
				if distanceCount++; distance > 0 && removeDelay(end)%interval == 0 {
					delayedCount++
				}
				if (end-start+interval/8)%interval <= interval/4 && end-start > interval/2 {
					multipleCount++
				}
				if (distance+interval/2)/interval == 1 {
					singleCount++
				}
			}
		}
		switch {
		case 4*singleCount < distanceCount:
		case delayedCount >= 0.98*distanceCount:
			for index := range p.rows {
				p.rows[index].seconds = removeDelay(p.rows[index].seconds)
			}
			return interval
		case multipleCount >= minRegularFraction*distanceCount:
			return interval
		}
	}
	return 0
}

// countRepeats returns the number of rows that are less than half an interval after one with their key in columns,
// and the number of hours in which such a row has another count, or any count if the rows are trips.
func (p *fileProfile) countRepeats(columns []int, interval int64) (rowCount, hourCount int) {
	hours := map[int64]bool{}
	for _, rows := range p.groupRows(columns...) {
		for index := 1; index < len(rows); index++ {
			if row, previous := rows[index], rows[index-1]; 2*(row.seconds-previous.seconds) < interval {
				if rowCount++; interval == 1 || math.Abs(row.count-previous.count) > 0 {
					hours[row.seconds/secondsPerHour] = true
				}
			}
		}
	}
	return rowCount, len(hours)
}

// proposeAggregation reports whether the counts of groups are running totals.
func (p *fileProfile) proposeAggregation(
	proposal *Proposal, r *reader, groups map[string][]profileRow, interval int64,
) bool {
	// A daily profile falls about as often as it rises.
	const minIncreasesPerDecrease = 6
	var decreases dailyHistogram
	increaseCount, decreaseCount := 0, 0
	for _, rows := range groups {
		for index := 1; index < len(rows); index++ {
			if rows[index].count > rows[index-1].count {
				increaseCount++
			} else if rows[index].count < rows[index-1].count {
				decreaseCount++
				decreases[rows[index].seconds%secondsPerDay/secondsPerHour]++
			}
		}
	}
	if increaseCount >= minIncreasesPerDecrease*(decreaseCount+2) {
		proposal.propose("aggregation", aggregationIncrease, aggregationQuestion)
	} else if (len(groups) > 1 || interval < secondsPerHour) && r.aggregation != aggregationSum {
		proposal.propose("aggregation", cmp.Or(r.aggregation, aggregationSum), aggregationQuestion)
	}
	isTotal := cmp.Or(proposal.Declaration.Aggregation, r.aggregation) == aggregationIncrease
	if isTotal && decreaseCount > len(groups) && decreases.isConcentrated() {
		hour := slices.Index(decreases[:], slices.Max(decreases[:]))
		if r.label == labelEnd && interval == secondsPerHour {
			hour = (hour + hoursPerDay - 1) % hoursPerDay
		}
		proposal.propose("counter_reset", fmt.Sprintf("%02d:00", hour),
			"does the total restart from zero at this time each day?")
	}
	return isTotal
}

// proposeMissingRow asks for the meaning of missing rows, if hours lack some.
func (p *fileProfile) proposeMissingRow(proposal *Proposal, keyCount int, interval int64) {
	hours, hasZero := map[int64]bool{}, false
	for _, row := range p.rows {
		hours[row.seconds/secondsPerHour], hasZero = true, hasZero || row.count == 0
	}
	expectedCount := float64(len(hours)-2) * float64(keyCount) * float64(secondsPerHour/interval)
	spanHours := (p.rows[len(p.rows)-1].seconds-p.rows[0].seconds)/secondsPerHour + 1
	value, lacksRows := missingRowGap, float64(len(p.rows)) < expectedCount
	if !hasZero && float64(len(p.rows)) < 0.98*expectedCount {
		value = missingRowZero
	}
	if lacksRows || !hasZero && int64(len(hours)) < spanHours {
		proposal.propose("missing_row", value,
			"is a missing row a lost reading (gap), or an interval without passengers or service (zero)?")
	}
}
