package devnet

import (
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// recordingFileName holds the series that a unit process replays, with its original dates.
	recordingFileName = "recording.csv"
	// minRecordingHours is the week that training needs, and the week that may lie in the future.
	minRecordingHours = 2 * sensor.HoursPerWeek
)

// AddRecording makes the next unit process replay series.
func (s *Settings) AddRecording(series *sensor.Series) error {
	if len(series.Counts) < minRecordingHours || series.Slice(0, len(series.Counts)-sensor.HoursPerWeek).CountReadings() < sensor.HoursPerWeek {
		return fmt.Errorf("a replay needs %d hours with a reading before the last week of the file", sensor.HoursPerWeek)
	}
	file := series.FormatCSV()
	s.recordings, s.RecordingsHash = append(s.recordings, file), protocol.HashValue([]any{s.RecordingsHash, file})
	s.UnitProcessCount = len(s.recordings)
	return nil
}

// shiftRecording moves series, which has no zone, by whole weeks, so that its last week contains
// localHour. Every reading keeps its weekday and time of day.
func shiftRecording(series *sensor.Series, localHour int64) {
	lastHour := series.StartHour + int64(len(series.Counts)) - 1
	futureHourCount := ((lastHour-localHour)%sensor.HoursPerWeek + sensor.HoursPerWeek) % sensor.HoursPerWeek
	series.StartHour += localHour + futureHourCount - lastHour
}
