package devnet

import (
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// recordingFileName holds the series that a unit process replays, with its original dates.
	recordingFileName = "recording.csv"
	// minRecordingHours is the week that training needs, and the week that may lie in the future.
	minRecordingHours = 2 * series.HoursPerWeek
)

// AddRecording makes the next unit process replay series.
func (s *Settings) AddRecording(timeSeries *series.Series) error {
	if len(timeSeries.Counts) < minRecordingHours || timeSeries.Slice(0, len(timeSeries.Counts)-series.HoursPerWeek).CountReadings() < series.HoursPerWeek {
		return fmt.Errorf("a replay needs %d hours with a reading before the last week of the file", series.HoursPerWeek)
	}
	file := timeSeries.FormatCSV()
	s.recordings, s.RecordingsHash = append(s.recordings, file), protocol.HashValue([]any{s.RecordingsHash, file})
	s.UnitProcessCount = len(s.recordings)
	return nil
}

// shiftRecording moves series, which has no zone, by whole weeks, so that its last week contains
// localHour. Every reading keeps its weekday and time of day.
func shiftRecording(timeSeries *series.Series, localHour int64) {
	lastHour := timeSeries.StartHour + int64(len(timeSeries.Counts)) - 1
	futureHourCount := ((lastHour-localHour)%series.HoursPerWeek + series.HoursPerWeek) % series.HoursPerWeek
	timeSeries.StartHour += localHour + futureHourCount - lastHour
}
