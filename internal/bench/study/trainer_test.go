//go:build external

package study

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestExternalStudyTrainsThePyTorchExample(t *testing.T) {
	const packageDirectory = "../../../python/fedledger_trainer"
	settings, modelPath := newSmallSettings(2*curvePeriod), filepath.Join(t.TempDir(), "model.safetensors")
	settings.TrainerCommand = "PYTHONPATH=" + packageDirectory + "/src python " + packageDirectory + "/examples/crowding_mlp.py --width 16"
	if output, err := exec.CommandContext(t.Context(), "/bin/sh", "-c", settings.TrainerCommand+` --initial-model "$0"`, modelPath).CombinedOutput(); err != nil {
		t.Fatalf("trainer wrote no initial model: %v\n%s", err, output)
	}
	settings.Model = testutil.RequireValue(tensor.Parse(testutil.RequireValue(os.ReadFile(modelPath))))
	settings.StopCount, settings.SampleSize, settings.L2Bounds, settings.TrainerConfig = 6, 6, []float32{0.2, 3, 30}, `{"learning_rate": 0.01}`
	report := testutil.RequireValue(MeasureAttacks(t.Context(), settings, Scenario{FirstMeasuredRound: settings.RoundCount}))
	if run := report.Cases[0].Runs[0]; run.HonestCount != 120 || run.Released.Loss > run.InitialLoss/2 || !(run.AtStops.Loss < run.Released.Loss) {
		t.Errorf("run is %+v, expected 120 updates, a released model with half the initial loss, and less behind the guard", run)
	}
}
