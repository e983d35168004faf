//go:build external

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// checkForecast returns an error unless the stop has a whole forecast from the shared model.
func checkForecast(dataDirectory string) error {
	var forecast struct {
		Status, Reason string
		Hours          []struct{}
	}
	data, err := os.ReadFile(filepath.Join(dataDirectory, "forecast.json"))
	if err == nil && (json.Unmarshal(data, &forecast) != nil || forecast.Status != "ok" || forecast.Reason != "" || len(forecast.Hours) != 24) {
		return fmt.Errorf("forecast is %.200s", data)
	}
	return err
}

// The test follows "Change the architecture" in docs/training.md, with the PyTorch examples.
func TestExternalRolloutOfAnArchitectureLosesNoRoundOrForecast(t *testing.T) {
	packagePath := testutil.RequireValue(filepath.Abs("../../../python/fedledger_trainer"))
	t.Setenv("PYTHONPATH", filepath.Join(packagePath, "src")+":"+filepath.Join(packagePath, "examples"))
	scriptDirectory := t.TempDir()
	scriptPath, mlpPath, gruPath := filepath.Join(scriptDirectory, "trainer.py"), filepath.Join(scriptDirectory, "mlp"), filepath.Join(scriptDirectory, "gru")
	installTrainer := func(example, modelPath string) {
		examplePath := filepath.Join(packagePath, "examples", example)
		runProgram(t, "python3", examplePath, "--initial-model", modelPath)
		runProgram(t, "cp", examplePath, scriptPath+".new")
		testutil.RequireNoError(t, os.Rename(scriptPath+".new", scriptPath))
	}
	installTrainer("crowding_mlp.py", mlpPath)
	mlp := testutil.RequireValue(tensor.Parse(testutil.RequireValue(os.ReadFile(mlpPath))))
	// A round holds three starts of PyTorch: training, and a forecast or two evaluations.
	n := startOperatedNetwork(t, networkOptions{unitCount: 1, sampleSize: 1, minUpdates: 1, period: 20 * time.Second, l2Bound: 1, model: mlp})
	stop := n.writeUnitFiles(0)
	editConfig(t, config.NewUnit(), stop+".toml", stop+".toml", func(settings *config.Unit) {
		settings.TrainerCommand, settings.TimeZone = []string{"python3", scriptPath}, "UTC" // Without a zone, a forecast has more than 24 hours.
	})
	dataDirectory := filepath.Join(filepath.Dir(stop), config.NewUnit().DataDirectory)
	n.startDaemon("unit", stop)
	firstRound := n.requireAggregation().Round
	testutil.WaitUntil(t, "the first forecast", func() bool { return checkForecast(dataDirectory) == nil })
	countFallbacks := func() int { return len(n.searchLogs("no forecast from the shared model")) }
	fallbackCount := countFallbacks()
	finishRoundsUntil := func(description string, isReached func() bool) {
		t.Helper()
		for roundCount := 0; !isReached(); roundCount++ {
			if roundCount == 16 {
				t.Fatalf("%d rounds passed without %s", roundCount, description)
			}
			n.finishRound()
		}
	}

	runProgram(t, "python3", filepath.Join(packagePath, "examples", "crowding_gru.py"), "--initial-model", gruPath)
	action := "replace-model " + gruPath + " --l2-bound 1 --release-interval 2"
	isReady := func() bool {
		testutil.RequireNoError(t, os.RemoveAll("preview.json"))
		output := n.runCommand("proposal create %s --output preview.json", action)
		if !strings.Contains(output, "of 1 recently seen units are ready") {
			t.Fatalf("output has no readiness:\n%s", output)
		}
		return strings.Contains(output, "1 of 1 recently seen")
	}
	testutil.RequireEqual(t, "readiness with the old trainer", isReady(), false)
	installTrainer("crowding_gru.py", gruPath)
	finishRoundsUntil("a ready fleet", isReady)
	n.runCommand("proposal submit --wait --model %s %s", gruPath, n.signProposal(action, n.operatorKeys...))
	gruRound := n.syncView().GetRound().Number

	// A trainer without the old architecture still trains, but can neither score nor predict.
	gruOnly := strings.Replace(string(testutil.RequireValue(os.ReadFile(scriptPath))), "[RecurrentNetwork(), build_model()]", "RecurrentNetwork()", 1)
	testutil.RequireNoError(t, os.WriteFile(scriptPath+".gru", []byte(gruOnly), 0o600))
	editConfig(t, config.NewUnit(), stop+".toml", stop+"-gru.toml", func(settings *config.Unit) { settings.TrainerCommand[1] += ".gru" })
	n.requireFailure(1, "cannot run the released model", "unit check --config %s-gru.toml", stop)

	var decision protocol.Decision
	checkedRound := gruRound
	finishRoundsUntil("a verdict on the GRU", func() bool {
		for ; decision.CandidateRound < gruRound && checkedRound < n.syncView().GetRound().Number; checkedRound++ {
			decision = testutil.RequireValue(n.client.GetSummary(n.ctx, checkedRound)).Decision
		}
		return decision.CandidateRound >= gruRound
	})
	if decision.Verdict == protocol.VerdictTooFewScores || decision.Verdict == protocol.VerdictUngated {
		t.Fatalf("verdict is %s, expected a comparison of the two architectures", decision.Verdict)
	}
	// The weights are nearly random, so either model may win.
	n.applyProposal("hold-release")
	n.applyProposal(fmt.Sprint("force-release ", decision.CandidateRound))
	finishRoundsUntil("the installation of the GRU", func() bool {
		installed := testutil.RequireValue(tensor.Parse(testutil.RequireValue(os.ReadFile(filepath.Join(dataDirectory, "model.safetensors")))))
		return installed.FindTensor("gru.weight_hh_l0") != nil
	})
	lastRound := n.finishRound()
	n.runCommand("unit check --config %s.toml", stop)

	testutil.RequireNoError(t, checkForecast(dataDirectory))
	testutil.RequireEqual(t, "forecasts without the shared model", countFallbacks(), fallbackCount)
	for round := firstRound; round <= lastRound; round++ {
		testutil.RequireEqual(t, fmt.Sprint("outcome of round ", round), testutil.RequireValue(n.client.GetSummary(n.ctx, round)).Outcome, protocol.OutcomeAggregated)
	}
}
