package devnet

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRecordingIsShiftedByWholeWeeks(t *testing.T) {
	// The last week of the recording has the hours 1168 to 1335.
	for localHour, expectedStartHour := range map[int64]int64{1167: 832, 1168: 1000, 1335: 1000, 1336: 1168, 3015: 2680} {
		timeSeries := &series.Series{StartHour: 1000, Counts: make([]float32, minRecordingHours)}
		shiftRecording(timeSeries, localHour)
		testutil.RequireEqual(t, "start hour", timeSeries.StartHour, expectedStartHour)
	}
}

func TestRecordingTooShortForTrainingIsRefused(t *testing.T) {
	for hourCount, isAccepted := range map[int]bool{24: false, minRecordingHours - 1: false, minRecordingHours: true} {
		err := new(Settings).AddRecording(&series.Series{Counts: make([]float32, hourCount)})
		testutil.RequireEqual(t, "recording is accepted", err == nil, isAccepted)
	}
}
