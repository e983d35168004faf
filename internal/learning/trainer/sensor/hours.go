package sensor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// hourlyData is the content of a file.
type hourlyData struct {
	series *Series
	report Report
	// hours holds the UTC hours with a count. The maps are those of the rowReader.
	hours                    []int64
	totals                   map[int64]*hourTotal
	writtenTotals, endTotals map[int64]float64
	writtenRowCounts         map[int64]int
	// move compares the rows with those of the last training. It is zero outside a training.
	move rowMove
	// uncertainty is the largest distance of the times of series from UTC.
	uncertainty time.Duration
	// countField and stop tell this series from others in the file. stop is empty if all rows count.
	countField, stop string
	// hasLocalTimes tells that the UTC hours of the readings depend on the time zone.
	hasLocalTimes bool
	// isLastHourPartial tells that the last hour has fewer rows than the hour before it.
	isLastHourPartial bool
	// unendedHour is that of the row before a line that has no ending yet, or zero.
	unendedHour int64
	// hasOneRowPerHour tells that each hour of the last day of readings has one row, on the hour.
	hasOneRowPerHour bool
}

// buildHourlyData returns the hours up to maxHour that the rows so far give.
func (r *rowReader) buildHourlyData(maxHour int64) (*hourlyData, error) {
	columnName := r.table.ColumnNames[countColumn]
	data := &hourlyData{series: &Series{}, hasLocalTimes: r.localTimeCount >= r.instantCount, report: Report{
		Aggregation: r.aggregation, CountColumn: columnName, TimeZone: r.options.TimeZone, HasEndLabels: r.label.name == labelEnd, skipped: r.skipped, conversion: r.conversion,
	}}
	data.report.hasLateLabels = r.conventions.endDelay.choice == secondInterpretation && r.conventions.endDelay.ambiguousCount > 0
	data.countField = r.table.GetHeaderField(countColumn)
	if r.otherStopCount > 0 {
		data.stop = r.options.Stop
	}
	if r.resolver.location == nil && data.hasLocalTimes {
		data.uncertainty = maxOffset
	}
	totals := r.selectTotals()
	filter := hourFilter{totals: totals, skipped: &data.report.skipped}
	filter.hours = slices.DeleteFunc(slices.Sorted(maps.Keys(totals)), func(hour int64) bool { return totals[hour].rowCount == 0 })
	filter.removeHours(causeFutureTime, func(hour int64, _ *hourTotal) bool { return hour-int64(data.uncertainty/time.Hour) > maxHour })
	regularityErr := r.checkRegularity(&filter)
	filter.removeOutlierHours()
	filter.removeHours(causeSeveralStops, func(_ int64, total *hourTotal) bool { return total.hasSeveralStops })
	r.removeScatteredHours(&filter)
	filter.removeMisorderedHours()
	// At the top of a file that starts with its newest row, no earlier row has shown that order.
	filter.removeHours(causeMergedHours, func(hour int64, total *hourTotal) bool {
		first := totals[r.firstHour]
		return total.isAtRepeatedTime && hour >= r.firstHour && r.lastHour < r.firstHour-1 && first != nil && first.isAtRepeatedTime
	})
	r.removeSuspectHours(&filter)
	r.removeContradictingHours(&filter)
	r.serviceDay.removeConflictingHours(&filter, &r.conventions)
	firstMinute := -1
	if r.earliestSeconds-int64(maxOffset/time.Second) < r.minHour*secondsPerHour {
		firstMinute = int(r.earliestSeconds % secondsPerDay / 60)
	}
	labelErr := cmp.Or(r.label.checkAmbiguity(&filter, r.aggregation, firstMinute), r.checkLateLabels(&filter))
	getCount, aggregationErr := r.aggregateHours(&filter)
	if len(filter.hours) > 0 {
		data.series = r.buildSeries(&filter, getCount)
	}
	data.hours, data.totals, data.writtenTotals, data.endTotals = filter.hours, totals, r.writtenTotals, r.endTotals
	if data.writtenRowCounts = r.writtenRowCounts; r.table.HasUnendedRow() {
		data.unendedHour = r.lastHour
	}
	if last := len(filter.hours) - 1; last > 0 {
		data.isLastHourPartial = totals[filter.hours[last]].rowCount < totals[filter.hours[last-1]].rowCount
		data.hasOneRowPerHour = !slices.ContainsFunc(filter.hours[max(0, last-HoursPerDay):], func(hour int64) bool {
			return totals[hour].rowCount != 1 || totals[hour].minutes != 1
		})
	}
	return data, cmp.Or(r.zones.headerErr, regularityErr, r.checkRows(&data.report.skipped), aggregationErr, r.checkSeries(data), labelErr)
}

// selectTotals adds to the hours those that have only subtotals. Beside other rows, the only subtotal
// of a day is the total of that day.
func (r *rowReader) selectTotals() map[int64]*hourTotal {
	if len(r.subtotalHours) == 0 {
		return r.hours
	}
	getDay := func(hour int64) int64 {
		return (hour*secondsPerHour + int64(r.subtotalHours[hour].offsetSeconds)) / secondsPerDay
	}
	totals, hourCounts := maps.Clone(r.hours), map[int64]int{}
	for hour := range r.subtotalHours {
		hourCounts[getDay(hour)]++
	}
	for hour, total := range r.subtotalHours {
		if r.hours[hour] == nil && (len(r.hours) == 0 || hourCounts[getDay(hour)] > 1) {
			totals[hour] = total
		}
	}
	return totals
}

// aggregateHours removes the hours whose rows give no count, and returns the count of the others.
func (r *rowReader) aggregateHours(filter *hourFilter) (getCount func(hour int64) float64, err error) {
	if r.aggregation == AggregationSum {
		rule, err := r.chooseRepeatRule(filter)
		filter.skipDuplicates(rule.addsDuplicates)
		filter.removeHours(causeAmbiguousRepeat, func(_ int64, total *hourTotal) bool { return math.IsNaN(rule.computeSum(total)) })
		err = cmp.Or(err, r.removeIncompleteHours(filter))
		r.removeMergedHours(filter)
		filter.removeHours(causeCountOutOfRange, func(_ int64, total *hourTotal) bool { return rule.computeSum(total) > maxCount })
		return func(hour int64) float64 { return rule.computeSum(filter.totals[hour]) }, err
	}
	filter.skipDuplicates(func(*repeatedRows) bool { return false })
	if r.aggregation == "" {
		filter.removeHours(causeUnknownAggregation, func(_ int64, total *hourTotal) bool { return total.rowCount > 1 })
	} else if r.options.Stop != allStops && (r.aggregation == AggregationIncrease || r.options.Aggregation == "") {
		filter.removeConflictingHours()
	}
	if r.aggregation == AggregationIncrease {
		incompleteErr := r.removeIncompleteHours(filter)
		increases, err := filter.computeIncreases(r.label.name == labelEnd)
		return func(hour int64) float64 { return increases[hour] }, cmp.Or(incompleteErr, err)
	}
	return func(hour int64) float64 { return filter.totals[hour].total / float64(filter.totals[hour].rowCount) }, nil
}

func (r *rowReader) buildSeries(filter *hourFilter, getCount func(hour int64) float64) *Series {
	startHour, endHour := filter.hours[0], filter.hours[len(filter.hours)-1]+1
	series := &Series{StartHour: startHour, Counts: slices.Repeat([]float32{gap}, int(endHour-startHour)), Zone: newZone(r.resolver.location, startHour, endHour)}
	for _, hour := range filter.hours {
		series.Counts[hour-startHour] = float32(getCount(hour))
		if r.resolver.location == nil && r.instantCount > r.localTimeCount {
			series.Zone = series.Zone.AppendOffset(hour, filter.totals[hour].offsetSeconds)
		}
	}
	return series
}

// checkRows refuses a file that is ambiguous or mostly unreadable.
func (r *rowReader) checkRows(skipped *skipCounts) error {
	unreadableCount, mainCause := 0, noCause
	for reason := range causeUnsetClock {
		unreadableCount += skipped[reason].count
		if skipped[reason].count > skipped[mainCause].count {
			mainCause = reason
		}
	}
	switch dates, counts := &r.conventions.dateOrder, &r.conventions.decimalSeparator; {
	case dates.isAmbiguous(r.rowCount):
		return csvtable.NewLineError(dates.ambiguousLine, "date may be day/month or month/day, and no line decides it; write dates as YYYY-MM-DD")
	case counts.isAmbiguous(r.rowCount):
		return csvtable.NewLineError(counts.ambiguousLine,
			"count has a separator that may mark decimals or thousands; write counts without thousands separators, and not with exactly three decimals")
	case r.otherStopCount > 0 && r.rowCount == skipped[causeMalformedLine].count:
		return fmt.Errorf("no row has the stop %q; check %s and %s", r.options.Stop, formatSetting("stop"), formatSetting("stop_column"))
	case 2*unreadableCount > r.rowCount:
		return csvtable.NewLineError(skipped[mainCause].firstLine, "%s (%d of %d rows are unusable)", causeMessages[mainCause], unreadableCount, r.rowCount)
	default:
		return r.checkSkippedShare(skipped)
	}
}

// checkSeries refuses totals of a day or of several hours, running totals, and instants whose local time is unknown.
func (r *rowReader) checkSeries(data *hourlyData) error {
	series := data.series
	hasOffset := func(offsetSeconds int32) bool {
		return slices.ContainsFunc(data.hours, func(hour int64) bool { return series.Zone.GetOffset(hour) == int64(offsetSeconds) })
	}
	// The local time of London or Lisbon alternates between the offsets 0 and +01:00.
	if r.resolver.location == nil && !data.hasLocalTimes && hasOffset(0) && !hasOffset(secondsPerHour) {
		return fmt.Errorf("timestamps are in UTC, and the stop's time zone is not set; set %s, for example to America/Chicago or UTC", formatSetting("time_zone"))
	}
	if r.options.Aggregation == "" && r.aggregation != AggregationIncrease && isRunningTotal(series, r.aggregation) {
		return fmt.Errorf("%s decreases rarely or only once a day, as a running total does; set %s to increase, or else to sum or mean",
			data.report.CountColumn, formatSetting("aggregation"))
	}
	var hoursOfDay uint32
	for index, count := range series.Counts {
		if !IsGap(count) {
			hoursOfDay |= 1 << (series.GetLocalHour(index) % HoursPerDay)
		}
	}
	if hoursOfDay == 1 && len(series.Counts) > 2 {
		return errors.New("no timestamp has a time of day; the file needs a reading for each hour, or name its column of hours with " + formatSetting("time_column"))
	}
	if r.options.Aggregation == "" && r.aggregation == AggregationSum && !r.hasTrips() {
		if distance := data.findRowDistance(); distance > 1 {
			return fmt.Errorf("rows are %d hours apart, so each may count several hours; write a row for each hour, or set %s to sum if each counts one", distance, formatSetting("aggregation"))
		}
	}
	return nil
}

// hourFilter removes hours whose rows are each valid, but give no reliable count together.
type hourFilter struct {
	// hours holds keys of totals in ascending order.
	hours   []int64
	totals  map[int64]*hourTotal
	skipped *skipCounts
}

func (f *hourFilter) removeHours(reason cause, isRemoved func(hour int64, total *hourTotal) bool) {
	f.hours = slices.DeleteFunc(f.hours, func(hour int64) bool {
		total := f.totals[hour]
		if !isRemoved(hour, total) {
			return false
		}
		f.skipped.addLines(reason, total.firstLine, total.rowCount)
		return true
	})
}

func (f *hourFilter) countHours(isCounted func(*hourTotal) bool) (hourCount int) {
	for _, hour := range f.hours {
		if isCounted(f.totals[hour]) {
			hourCount++
		}
	}
	return hourCount
}

// isFrequent reports whether hourCount is more than corrections and clock changes explain.
func (f *hourFilter) isFrequent(hourCount int) bool { return hourCount > 1+len(f.hours)/HoursPerWeek }

// removeConflictingHours removes levels with two values at one time, unless they are as rare as
// corrections and clock changes, whose mean is a fair value.
func (f *hourFilter) removeConflictingHours() {
	if f.isFrequent(f.countHours(func(total *hourTotal) bool { return total.hasConflict })) {
		f.removeHours(causeRepeatedTimestamp, func(_ int64, total *hourTotal) bool { return total.hasConflict })
	}
}

// isSorted reports whether nearly all consecutive hours have one order of their lines.
func (f *hourFilter) isSorted() bool {
	ascendingCount := 0
	for index := 1; index < len(f.hours); index++ {
		if f.totals[f.hours[index]].firstLine > f.totals[f.hours[index-1]].firstLine {
			ascendingCount++
		}
	}
	return 4*min(ascendingCount, len(f.hours)-1-ascendingCount) <= max(len(f.hours), HoursPerDay)
}

// hourCluster is a run of hours without a long gap.
type hourCluster struct {
	firstHour, lastHour            int64
	hourCount, firstLine, lastLine int
}

func (c *hourCluster) addCluster(other hourCluster) {
	if c.hourCount > 0 {
		other = hourCluster{min(c.firstHour, other.firstHour), max(c.lastHour, other.lastHour),
			c.hourCount + other.hourCount, min(c.firstLine, other.firstLine), max(c.lastLine, other.lastLine)}
	}
	*c = other
}

// removeOutlierHours removes small clusters before or after the main ones, if their lines stand
// between lines of the main ones, or if they are very far away. Rows that follow an outage are
// in order, and stay.
func (f *hourFilter) removeOutlierHours() {
	var clusters []hourCluster
	maxHourCount := 0
	for index, hour := range f.hours {
		if index == 0 || hour-f.hours[index-1] > maxClusterGapHours {
			clusters = append(clusters, hourCluster{})
		}
		cluster := &clusters[len(clusters)-1]
		cluster.addCluster(hourCluster{hour, hour, 1, f.totals[hour].firstLine, f.totals[hour].lastLine})
		maxHourCount = max(maxHourCount, cluster.hourCount)
	}
	var main, kept hourCluster
	isSorted := f.isSorted()
	for _, cluster := range clusters {
		if cluster.hourCount >= HoursPerWeek || 2*cluster.hourCount >= maxHourCount {
			main.addCluster(cluster)
		}
	}
	for _, cluster := range clusters {
		distance := max(cluster.firstHour-main.lastHour, main.firstHour-cluster.lastHour)
		// Dates that are sorted as text put the days after a weekend between the others.
		isNear := distance <= maxNearClusterDistanceHours && cluster.hourCount >= minNearClusterHours
		isOutOfOrder := cluster.firstLine > main.firstLine && cluster.lastLine < main.lastLine && !isNear && isSorted
		if isFar := distance >= minOutlierDistanceHours && cluster.hourCount < HoursPerDay; distance <= 0 || !isOutOfOrder && !isFar {
			kept.addCluster(cluster)
		}
	}
	f.removeHours(causeOutlierDate, func(hour int64, _ *hourTotal) bool { return hour < kept.firstHour || hour > kept.lastHour })
}
