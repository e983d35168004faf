package command

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyLocalResultsSeeExactCounts(t *testing.T) {
	const script = `cat "$0/work/trainer-counts.csv" "$0/work/trainer-log-counts.csv" >> "$0/seen"; echo '{"no_data": true}' > "$result"`
	directory, exact, key := t.TempDir(), sensor.GenerateSeries(1, 1), sensor.NoiseKey{1}
	program, err := New(Config{
		Arguments: []string{"sh", "-c", scriptPrefix + script, directory}, Source: sensor.NewStaticSource(exact, key), WorkDirectory: filepath.Join(directory, "work"),
	})
	testutil.RequireNoError(t, err)
	_, trainErr := program.Train(t.Context(), newRequest())
	_, evaluateErr := program.Evaluate(t.Context(), newRequest())
	_, predictErr := program.Predict(t.Context(), newRequest(), 1)
	localRequest := newRequest()
	localRequest.IsLocal = true
	_, localErr := program.Evaluate(t.Context(), localRequest)
	for _, err := range []error{localErr, trainErr, evaluateErr, predictErr} {
		if !errors.Is(err, trainer.ErrNoData) {
			t.Fatalf("error is %v, expected ErrNoData", err)
		}
	}
	formatFiles := func(series *sensor.Series) string { return string(series.FormatCSV()) + string(series.FormatLogCSV()) }
	noisyFiles := formatFiles(exact.AddNoise(key))
	if seen, err := os.ReadFile(filepath.Join(directory, "seen")); err != nil || string(seen) != noisyFiles+noisyFiles+formatFiles(exact)+formatFiles(exact) {
		t.Errorf("the program did not see noisy, noisy, exact and exact counts; error: %v", err)
	}
	if entries, err := os.ReadDir(filepath.Join(directory, "work")); err != nil || len(entries) != 0 {
		t.Errorf("work directory holds %v, expected nothing; error: %v", entries, err)
	}
}
