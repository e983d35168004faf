package sensor

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestCopyWithANewModificationTimeEndsNoHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stop := newProfileSensor(1, 12, 400)
		time.Sleep(time.Until(stop.endTime.Add(time.Minute)))
		countHours := func(modificationTime time.Time) int {
			source := newTestSource(t, stop.formatFile(time.DateTime, 0))
			testutil.RequireNoError(t, os.Chtimes(source.Path, modificationTime, modificationTime))
			return testutil.RequireValue(source.LoadTrainingSeries(trainer.Clock{Now: time.Now(), TimeZone: "America/Chicago"})).CountReadings()
		}
		expected, actual := countHours(stop.times[len(stop.times)-1].Add(5*time.Minute)), countHours(time.Now())
		testutil.RequireEqual(t, "complete hours of the export", expected, len(stop.times)-1)
		knownissue.ExpectFailure(t, "a copy with a new modification time ends the open hour of an export", func() error {
			if actual != expected {
				return fmt.Errorf("training uses %d hours of the copy, expected %d", actual, expected)
			}
			return nil
		})
	})
}

func TestSortedTimesOfAServiceDateBelongToTheNextDay(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 200)
	file.addServiceDays("service_date,time,boardings", 3, 60, func(int) bool { return true })
	testutil.RequireNoError(t, file.compareCounts(0))
	slices.Sort(file.lines[1:])
	knownissue.ExpectFailure(t, "times after midnight count a day early in a file that is sorted by service date and time", func() error { return file.compareCounts(0) })
}

func TestLastTripsOfSomeNightsBesideEarlyTripsOfASecondDirectionKeepTheirDays(t *testing.T) {
	file := newGeneratedFile(4*HoursPerWeek, 1, 0, 200)
	file.lines = []string{"service_date,direction_id,departure_time,boardings"}
	for dayStart := 0; dayStart < file.hourCount; dayStart += HoursPerDay {
		for direction, hours := range [][2]int{{5, 24}, {4, 24 + map[bool]int{true: 3}[dayStart%HoursPerWeek == 0]}} {
			for hour := hours[0]; hour <= hours[1]; hour++ {
				count := 1 + file.drawCount(hour)
				file.counts[dayStart+hour] += count
				file.lines = append(file.lines, fmt.Sprintf("%s,%d,%02d:%d,%d", formatTestTime(dayStart, 0)[:len(time.DateOnly)], direction, hour%HoursPerDay, 20+10*direction, count))
			}
		}
	}
	_, _, err := Read(strings.NewReader(strings.Join(file.lines, "\n")), file.options)
	testutil.RequireNoError(t, err)
	knownissue.ExpectFailure(t, "last trips after 03:00 count a day early beside the first trips of a second direction", func() error { return file.compareCounts(0) })
}
