package sensor

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestManyLostRowsOfManyDoorsGiveGaps(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 200)
	file.addLoggerRows(loggerLayout{column: "timestamp", doorCount: 8, getInterval: getConstant(15), isLost: func(int, int, int) bool { return file.drawDamage() }})
	knownissue.ExpectFailure(t, "doors that lose over a twentieth of their rows count as routes that do not always run", func() error { return file.compareCounts(0) })
}

func TestCorrectionOfAFewRowsGivesNoSecondNoisyCount(t *testing.T) {
	stop, checker := newProfileSensor(1, 12, 30), disclosureChecker{map[float32][]int{}, map[int]bool{}}
	source := newTestSource(t, stop.formatFile(time.DateTime, 0))
	testutil.RequireValue(checker.checkTraining(source, stop.getClock("America/Chicago"), 0))
	for index := len(stop.times) - 3; index < len(stop.times); index++ {
		stop.times[index] = stop.times[index].Add(5 * time.Hour)
	}
	writeFile(t, source.Path, stop.formatFile(time.DateTime, 0))
	source = restartSource(source, Options{})
	knownissue.ExpectFailure(t, "a correction of the times of a few rows gives them a second noisy count", func() error {
		_, err := checker.checkTraining(source, stop.getClock("America/Chicago"), 0)
		return err
	})
}

func TestCorrectionOfTheLastDaysGivesNoSecondNoisyCount(t *testing.T) {
	knownissue.ExpectFailure(t, "rows that all leave their recorded times get a second noisy count", func() error {
		return checkPartialCorrection(t, 655, 700, 48*time.Hour)
	})
	knownissue.ExpectFailure(t, "a correction of a part of a file by hours and minutes gives second noisy counts", func() error {
		return checkPartialCorrection(t, 500, 700, 9*time.Hour+15*time.Minute)
	})
}

func TestVaryingDelaysOfShortIntervalsThatOmitZerosKeepTheHours(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
	file.options.RowType = rowTypeInterval
	file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 1, getInterval: getConstant(5), omitsZeros: true, getDelaySeconds: func(int) int { return file.random.IntN(260) }})
	knownissue.ExpectFailure(t, "late end labels of 5 minutes with varying delays and omitted zeros count as exact", func() error { return file.compareCounts(0) })
}
