package sensor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestHourOfALastLineWithoutAnEndingIsNotComplete(t *testing.T) {
	const hourCount = 200
	file := []byte("date,departure_time,boardings")
	for hour := range hourCount {
		for trip := range 2 + hour%3 {
			file = fmt.Appendf(file, "\n%s,%d", testStartTime.Add(time.Duration(60*hour+7+13*trip)*time.Minute).Format("2006-01-02,15:04"), hour%11)
		}
	}
	for ending, expected := range map[string]int{"": hourCount - 1, "\n": hourCount, "\n\x1a": hourCount} {
		source := newTestSource(t, append(bytes.Clone(file), ending...))
		testutil.RequireEqual(t, fmt.Sprintf("hours with the ending %q", ending), len(loadNoisyCounts(t, source, newClock(hourCount+1, "UTC"))), expected)
	}
}

func formatDoorExport(hourCount int, doors string) []byte {
	file := []byte("timestamp,door,boardings\n")
	for _, door := range doors {
		for hour := range hourCount {
			file = fmt.Appendf(file, "%s,%c,%d\n", formatTestTime(hour, 0), door, 1+(hour*int(door))%23)
		}
	}
	return file
}

func TestExportThatHasOnlyItsFirstDoorsGetsNoNoisyCounts(t *testing.T) {
	expected := loadNoisyCounts(t, newTestSource(t, formatDoorExport(224, "ABC")), newClock(225, "UTC"))
	source := newTestSource(t, formatDoorExport(200, "ABC"))
	loadNoisyCounts(t, source, newClock(201, "UTC"))
	writeFile(t, source.Path, formatDoorExport(224, "A"))
	if _, err := source.LoadTrainingSeries(newClock(225, "UTC")); !errors.Is(err, trainer.ErrNoData) {
		t.Fatalf("error is %v, expected ErrNoData", err)
	}
	writeFile(t, source.Path, formatDoorExport(224, "ABC"))
	testutil.RequireEqual(t, "noisy counts", loadNoisyCounts(t, source, newClock(225, "UTC")), expected)
}

func TestFileWithoutARemovedDoorIsUsedAfterAWait(t *testing.T) {
	// The logger of the second case keeps writing.
	for _, wait := range []time.Duration{maxRewritePause, maxRewriteDuration} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(newClock(225, "UTC").Now))
			source := newTestSource(t, formatDoorExport(200, "ABC"))
			loadNoisyCounts(t, source, newClock(201, "UTC"))
			writeFile(t, source.Path, formatDoorExport(224, "A"))
			testutil.RequireNoError(t, os.Chtimes(source.Path, time.Now(), time.Now()))
			_, err := source.LoadTrainingSeries(trainer.Clock{Now: time.Now(), TimeZone: "UTC"})
			testutil.RequireEqual(t, "ErrNoData before the wait", errors.Is(err, trainer.ErrNoData), true)
			if time.Sleep(wait); wait == maxRewriteDuration {
				testutil.RequireNoError(t, os.Chtimes(source.Path, time.Now(), time.Now()))
			}
			testutil.RequireEqual(t, "hours", len(loadNoisyCounts(t, source, trainer.Clock{Now: time.Now(), TimeZone: "UTC"})), 224)
		})
	}
}

func TestUpdateOfTheTimeZoneRulesAppliesWithoutARestart(t *testing.T) {
	source, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(220, "Asia/Dubai")
	expected := testutil.RequireValue(source.LoadExactSeries(clock))
	source.follower.rows.resolver.location = time.FixedZone("earlier rules", 5*secondsPerHour)
	actual := testutil.RequireValue(source.LoadExactSeries(clock))
	testutil.RequireEqual(t, "offset", actual.Zone.GetOffset(actual.StartHour), expected.Zone.GetOffset(expected.StartHour))
}

func TestExportThatHasOnlyARouteWithOtherServiceHoursGetsNoNoisyCounts(t *testing.T) {
	// The routes of lateRoutes run in the last three hours of each day.
	for _, lateRoutes := range []string{"A", "BC"} {
		formatExport := func(dayCount int, routes string) []byte {
			return regexp.MustCompile(`(?m)^.* 2[123]:00,[^`+lateRoutes+`],.*\n`).ReplaceAll(formatDoorExport(dayCount*HoursPerDay, routes), nil)
		}
		source := newTestSource(t, formatExport(9, "ABC"))
		loadNoisyCounts(t, source, newClock(9*HoursPerDay, "UTC"))
		writeFile(t, source.Path, formatExport(10, "A"))
		if _, err := source.LoadTrainingSeries(newClock(10*HoursPerDay, "UTC")); !errors.Is(err, trainer.ErrNoData) {
			t.Errorf("late routes %s: error is %v, expected ErrNoData", lateRoutes, err)
		}
	}
}

func TestNewestFirstExportThatStartsInTheRepeatedHourGivesNoWrongCount(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(2*HoursPerWeek + 1)
	source := newTestSource(t, nil)
	for range 3 {
		stop.advanceHours(1)
		reversed := simulatedSensor{times: slices.Clone(stop.times), counts: slices.Clone(stop.counts)}
		slices.Reverse(reversed.times)
		slices.Reverse(reversed.counts)
		writeFile(t, source.Path, reversed.formatFile(time.DateTime, 0))
		for index, count := range testutil.RequireValue(source.LoadExactSeries(stop.getClock("America/Chicago"))).Counts {
			if count != float32(stop.counts[index]) {
				t.Fatalf("hour %d of %d has the count %v, expected %d", index, len(stop.counts), count, stop.counts[index])
			}
		}
	}
}

func TestExportWithEndLabelsThatHasOnlyItsFirstDoorGetsNoNoisyCounts(t *testing.T) {
	formatExport := func(hourCount int, doors string) []byte {
		file := []byte("interval_end,door,boardings\n")
		for _, door := range doors {
			for index := 1; index <= 4*hourCount; index++ {
				file = fmt.Appendf(file, "%s,%c,%d\n", formatTestTime(0, 15*index), door, 20+index%7)
			}
		}
		return file
	}
	source := newTestSource(t, formatExport(200, "ABC"))
	loadNoisyCounts(t, source, newClock(201, "UTC"))
	writeFile(t, source.Path, formatExport(224, "AB"))
	if _, err := source.LoadTrainingSeries(newClock(225, "UTC")); !errors.Is(err, trainer.ErrNoData) {
		t.Fatalf("error is %v, expected ErrNoData", err)
	}
}
