package command

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestProgramSeesOnlyNoisyCounts(t *testing.T) {
	const script = `cat "$0/work/trainer-counts.csv" "$0/work/trainer-log-counts.csv" >> "$0/seen"; echo '{"no_data": true}' > "$result"`
	directory, exact, key := t.TempDir(), series.GenerateSeries(1, 1), privacy.NoiseKey{1}
	program, err := New(Config{
		Arguments: []string{"sh", "-c", scriptPrefix + script, directory}, Source: privacy.NewStaticSource(exact, key), WorkDirectory: filepath.Join(directory, "work"),
	})
	testutil.RequireNoError(t, err)
	_, trainErr := program.Train(t.Context(), newRequest())
	_, evaluateErr := program.Evaluate(t.Context(), newRequest())
	_, predictErr := program.Forecast(t.Context(), newRequest(), exact, 1)
	localRequest := newRequest()
	localRequest.IsLocal = true
	_, localErr := program.Evaluate(t.Context(), localRequest)
	for _, err := range []error{localErr, trainErr, evaluateErr, predictErr} {
		if !errors.Is(err, trainer.ErrNoData) {
			t.Fatalf("error is %v, expected ErrNoData", err)
		}
	}
	noisy := key.AddNoise(exact)
	if seen, err := os.ReadFile(filepath.Join(directory, "seen")); err != nil || string(seen) != strings.Repeat(string(noisy.FormatCSV())+string(noisy.FormatLogCSV()), 4) {
		t.Errorf("the program did not see noisy counts in all four runs; error: %v", err)
	}
	if entries, err := os.ReadDir(filepath.Join(directory, "work")); err != nil || len(entries) != 0 {
		t.Errorf("work directory holds %v, expected nothing; error: %v", entries, err)
	}
}

func TestForecastGuardsThePredictionsOfTheSameHours(t *testing.T) {
	const startIndex, noisyEndIndex, endIndex, hourCount = 30, 398, 400, 24
	complete := series.GenerateSeries(1, 1)
	timeSeries, shared, fields := complete.Slice(0, endIndex), make(crowding.Predictions, endIndex+hourCount), []string{}
	// The program predicts the true counts, from the first hour that it receives.
	for index := range shared {
		if shared[index] = float32(math.NaN()); index >= startIndex {
			shared[index], fields = complete.Counts[index], append(fields, cmp.Or(series.FormatCount(complete.Counts[index]), "null"))
		}
	}
	program, _ := newScriptTrainer(t, `echo '{"predictions": [`+strings.Join(fields, ",")+`]}' > "$result"`, newModel("weight", 3, 4))
	program.config.Source = privacy.NewStaticSource(complete.Slice(startIndex, noisyEndIndex), privacy.NoiseKey{})
	actual := fmt.Sprint(testutil.RequireValue(program.Forecast(t.Context(), newRequest(), timeSeries, hourCount)))
	testutil.RequireEqual(t, "forecast", actual, fmt.Sprint(crowding.ForecastSeries(shared, timeSeries, hourCount)))
	if actual == fmt.Sprint(crowding.ForecastSeries(nil, timeSeries, hourCount)) {
		t.Error("the forecast ignores the program")
	}
}
