package cli

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestUnitInitWritesSensorSettings(t *testing.T) {
	t.Chdir(t.TempDir())
	requireOutput(t, exitSuccess, "", "unit init --directory . --time-zone Asia/Tokyo --count-column pax --aggregation sum")
	settings := config.NewUnit()
	testutil.RequireNoError(t, config.Load(unitConfigFileName, settings))
	testutil.RequireEqual(t, "options", settings.Options, sensor.Options{TimeZone: "Asia/Tokyo", CountColumn: "pax", Aggregation: "sum"})
}

func TestPredictWarnsOfAStuckSensor(t *testing.T) {
	writeTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	timeSeries.Counts = append(timeSeries.Counts, slices.Repeat([]float32{777}, 30)...)
	testutil.RequireNoError(t, replaceFile("stuck.csv", timeSeries.FormatCSV()))
	requireOutput(t, exitSuccess, "the last 30 hourly counts are equal", "predict stuck.csv --model zero.safetensors")
}
