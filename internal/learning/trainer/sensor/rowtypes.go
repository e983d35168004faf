package sensor

import (
	"fmt"
	"maps"
	"math/bits"
	"regexp"
	"slices"
	"strings"
)

var routeColumnPattern = regexp.MustCompile(`^(route|line|bus|vehicle)(?:short)?(?:id|no|nr|num|number|name|code)?$`)

// hasRoutes reports whether the name of a column suggests rows per trip. A logger may also divide its intervals by route.
func (r *rowReader) hasRoutes() bool {
	for index, name := range r.table.ListHeaderFields() {
		// A line may also be that of the file.
		if match := routeColumnPattern.FindStringSubmatch(strings.Join(splitWords(name), "")); match != nil &&
			(match[1] != "line" || len(r.endLabels.columnValues[index]) <= maxCategoryCount) {
			return true
		}
	}
	return false
}

// hasTrips reports whether each row is known to count a vehicle at its exact time, and no fixed interval.
func (r *rowReader) hasTrips() bool {
	return r.options.RowType == rowTypeTrip || r.options.RowType == "" && r.table.ColumnNames[tripColumn] != ""
}

func newRowTypeError(cause string) error {
	return fmt.Errorf("rows may count trips or fixed intervals, because %s; set %s to trip or interval", cause, formatSetting("row_type"))
}

// affectsManyHours reports whether an ambiguity in hourCount hours is a reason to refuse the file.
func (f *hourFilter) affectsManyHours(hourCount int) bool {
	return hourCount >= minMisreadRows && float64(hourCount) > maxMisreadFraction*float64(len(f.hours))
}

// checkLateLabels refuses a file whose end labels count as late, if they may be the exact times of a timetable.
func (r *rowReader) checkLateLabels(f *hourFilter) error {
	const lateMinutes = 1<<(maxGridDelayMinutes+1) - 2
	if r.options.RowType != "" || r.aggregation != AggregationSum || r.conventions.endDelay.choice != secondInterpretation ||
		!f.affectsManyHours(f.countHours(func(total *hourTotal) bool { return total.minutes&lateMinutes != 0 })) {
		return nil
	} else if r.hasRoutes() {
		return newRowTypeError("routes have end labels up to 4.5 minutes after the full hour, which may be exact or late")
	}
	// Most hours of a timetable have the same uneven times. Those of a logger are even, or vary with its omitted zeros.
	const maxTimeCount = 20 // Two doors with their own delays have that many at intervals of 6 minutes.
	hourCounts, grids := map[uint64]int{}, f.findGrids(delayedSteps)
	for _, hour := range f.hours {
		if minutes := f.totals[hour].minutes; bits.OnesCount64(minutes) < maxTimeCount && findEvenSpacing(minutes) == 0 && findEvenSpacing(grids[hour].minutes) == 0 {
			hourCounts[minutes]++
		}
	}
	if len(hourCounts) > 0 && 2*slices.Max(slices.Collect(maps.Values(hourCounts))) > len(f.hours) {
		return newRowTypeError("end labels recur at uneven times, some up to 4.5 minutes after the full hour, which may be exact or late")
	}
	return nil
}

// checkMissingIntervals refuses a file in which many hours lack an interval of grids, if their rows may be
// vehicles of which some did not stop: they have a route each, or their delays vary by minutes.
func (r *rowReader) checkMissingIntervals(f *hourFilter, grids rowGrids) error {
	hours := slices.DeleteFunc(slices.Clone(f.hours), func(hour int64) bool {
		return grids[hour].countMissingIntervals() == 0 || f.totals[hour].repeats.missingCount > 0 || r.isBesideDamage(hour)
	})
	// An interval label tells that the rows are intervals, unless they have routes.
	hasRoutes := r.hasRoutes()
	if r.options.RowType != "" || r.label.name != "" && !hasRoutes || !f.affectsManyHours(len(hours)) {
		return nil
	}
	exactGrids := f.findGrids(nil)
	hours = slices.DeleteFunc(hours, func(hour int64) bool {
		hasOwnTimes := f.totals[hour].rowCount == bits.OnesCount64(f.totals[hour].minutes)
		return exactGrids[hour].countMissingIntervals() > 0 && (!hasRoutes || !hasOwnTimes)
	})
	if !f.affectsManyHours(len(hours)) {
		return nil
	}
	return newRowTypeError(fmt.Sprintf("%d of %d hours lack a row of a regular headway, which may be a vehicle that did not stop or a lost reading", len(hours), len(f.hours)))
}
