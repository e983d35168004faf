package simulator

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// poolScript keeps its input in the directory $1, returns the model in that directory, and
// predicts 1 for three weeks and an hour.
const poolScript = `cd "$(dirname "$FEDLEDGER_REQUEST")"; echo running
task=$(sed -n 's/.*"task":"\([a-z]*\)".*/\1/p' "$FEDLEDGER_REQUEST"); cp trainer-log-counts.csv "$1/input-$task"
test -e "$1/failure" && echo cause && exit 1
cp "$1/model" trainer-trained.safetensors
echo '{"loss": 1, "held_out_loss": 2, "predictions": ['$(yes 1 | head -505 | paste -sd,)'], "tasks": '"$(cat "$1/tasks")"'}' > trainer-result.json`

func newCommandSettings(t *testing.T, tasks string) (settings Settings, directory string, output *bytes.Buffer) {
	settings, directory, output = newSettings(1), t.TempDir(), &bytes.Buffer{}
	for name, content := range map[string][]byte{"script": []byte(poolScript), "tasks": []byte(tasks), "model": crowding.NewInitialModel(1).Encode()} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	settings.Pool = NewPool(PoolConfig{Command: "sh " + directory + "/script " + directory, JobCount: 1, Output: output})
	t.Cleanup(func() { testutil.RequireNoError(t, settings.Pool.Close()) })
	return settings, directory, output
}

func TestEachTaskGetsTheNoisyCountsOfAUnit(t *testing.T) {
	settings, directory, _ := newCommandSettings(t, `["evaluate", "predict"]`)
	s, _ := runRounds(t, settings, 12)
	stop := s.Stops[0]
	testutil.RequireValue(s.NewPredictor(t.Context(), stop, s.Training.Copy))
	noisy := (*NewNoiseKey(1, 0)).AddNoise(stop.Series)
	for task, hourCount := range map[string]int{"": stop.HeldOutIndex, "evaluate": stop.HeldOutIndex, "predict": len(noisy.Counts)} {
		if input := testutil.RequireValue(os.ReadFile(filepath.Join(directory, "input-"+task))); !bytes.Equal(input, noisy.Slice(0, hourCount).FormatLogCSV()) {
			t.Errorf("input of task %q is not the first %d noisy hours", task, hourCount)
		}
	}
}

func TestOutputOfTheFirstCallsAndOfAFailureIsShown(t *testing.T) {
	settings, directory, output := newCommandSettings(t, "[]")
	s, _ := runRounds(t, settings, 5)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "failure"), nil, 0o600))
	if _, _, err := s.RunRound(t.Context()); err == nil || !strings.Contains(err.Error(), "train on stop0 in round 6: trainer command failed") {
		t.Errorf("error is %v, expected one that names the stop and the round", err)
	}
	testutil.RequireEqual(t, "output", output.String(), "running\nrunning\nrunning\ncause\n")
}

func TestComparisonUsesTheTasksThatACommandDeclares(t *testing.T) {
	for tasks, expectedCount := range map[string]int{`[]`: 0, `["evaluate"]`: 5, `["predict"]`: 10} {
		settings, _, _ := newCommandSettings(t, tasks)
		runRounds(t, settings, 1)
		comparison, err := NewComparison(settings, 2)
		if (err != nil) != (expectedCount == 0) {
			t.Fatalf("error with tasks %s is %v", tasks, err)
		} else if err != nil {
			continue
		}
		report := testutil.RequireValue(comparison.Run(t.Context()))
		if len(report.Metrics) != expectedCount || report.UsesTrainerLoss != (report.Metrics[0].Loss == 2) || report.UsesTrainerLoss != (report.NoiseCost == nil) {
			t.Errorf("metrics with tasks %s are %+v, expected %d", tasks, report.Metrics, expectedCount)
		}
	}
}

func TestLargeComparisonWithACommandBranchesAtMostHalfway(t *testing.T) {
	settings, _, _ := newCommandSettings(t, `["predict"]`)
	runRounds(t, settings, 1)
	for roundCount, expected := range map[int][2]int{300: {0, 300}, 9000: {1800, maxSideRequestCount}, 30000: {15000, maxSideRequestCount}} {
		c := testutil.RequireValue(NewComparison(settings, roundCount))
		testutil.RequireEqual(t, "branch round and passes of a stop alone", [2]int{int(c.report.BranchRound), c.alonePassCount}, expected)
	}
}

func TestBaselineKeepsFrozenTensors(t *testing.T) {
	settings, _, _ := newCommandSettings(t, "[]")
	s := testutil.RequireValue(New(settings))
	s.Config.Schema.Tensors[0].Group = protocol.FrozenGroup
	s.InitialModel.Tensors[0].Floats[0] = 5
	baseline := testutil.RequireValue(s.TrainBaseline(t.Context(), s.Stops, 4))
	testutil.RequireEqual(t, "frozen tensor", baseline.Tensors[0].Floats, s.InitialModel.Tensors[0].Floats)
	testutil.RequireEqual(t, "trained tensor", baseline.Tensors[1].Floats, crowding.NewInitialModel(1).Tensors[1].Floats)
}
