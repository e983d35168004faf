package sensor

import (
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Release 0.3.0 compares the totals of version 1 with its own by UTC hour, as hasSameTotals does.
func TestUnitOfRelease030CanRecognizeACopyWithAnotherLabel(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(12 * HoursPerDay)
	readTotals := func(label string) map[int64]float32 {
		source := restartSource(newTestSource(t, stop.formatFile(time.DateTime, 0)), Options{IntervalLabel: label})
		loadNoisyCounts(t, source, stop.getClock("America/Chicago"))
		record, totals := readVersion1Record(t, testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", "recent-totals.bin")))[0]), map[int64]float32{}
		for index, bits := range record.Counts {
			totals[record.StartHour+int64(index)] = math.Float32frombits(bits)
		}
		return totals
	}
	upgraded, old := readTotals(labelStart), readTotals(labelEnd)
	testutil.RequireEqual(t, "recognition with the same label", hasSameTotals(upgraded, readTotals(labelStart)), true)
	knownissue.ExpectFailure(t, "a new unit of release 0.3.0 draws its own noise for a copy that it reads with another label", func() error {
		if !hasSameTotals(upgraded, old) {
			return errors.New("the totals of version 1 differ between the labels")
		}
		return nil
	})
}
