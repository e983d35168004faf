package cli

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/config"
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
	series := sensor.GenerateSeries(1, 1)
	series.Counts = append(series.Counts, slices.Repeat([]float32{777}, 30)...)
	testutil.RequireNoError(t, replaceFile("stuck.csv", series.FormatCSV()))
	requireOutput(t, exitSuccess, "the last 30 hourly counts are equal", "predict stuck.csv --model zero.safetensors")
}
