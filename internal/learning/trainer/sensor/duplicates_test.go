package sensor

import (
	"fmt"
	"strings"
	"testing"
)

func formatTrips(hourCount int, listCounts func(hour int) []int) string {
	file := "date,hour,boardings\n"
	for hour := range hourCount {
		for _, count := range listCounts(hour) {
			file += fmt.Sprintf("2026-03-%02d,%d,%d\n", 2+hour/HoursPerDay, hour%HoursPerDay, count)
		}
	}
	return file
}

func requireAggregationError(t *testing.T, file, expected string) {
	t.Helper()
	if _, _, err := Read(strings.NewReader(file), Options{}); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "--aggregation") {
		t.Errorf("error is %v, expected one with %q and the name of the setting", err, expected)
	}
}

func TestTripsWithEqualCountsAddUp(t *testing.T) {
	const expected = "2026-03-02 00:00,40 | 2026-03-02 01:00,40"
	checkFile(t, formatTrips(2, func(int) []int { return []int{10, 5, 10, 5, 10} }), expected)
	equalTrips := formatTrips(2, func(int) []int { return []int{20, 20} })
	requireAggregationError(t, equalTrips, "most hours repeat a row")
	checkRead(t, Options{Aggregation: AggregationSum}, equalTrips, expected, 0)
	export := formatTrips(2, func(int) []int { return []int{40} })
	checkRead(t, Options{}, export+export, expected, 2)
}

func TestRunningTotalIsRefused(t *testing.T) {
	requireAggregationError(t, formatTrips(200, func(hour int) []int { return []int{hour % 150 * 40} }), "running total")
	if _, _, err := Read(strings.NewReader(formatTrips(200, func(hour int) []int { return []int{hour % HoursPerDay} })), Options{}); err != nil {
		t.Errorf("a rising daily profile is refused: %v", err)
	}
}
