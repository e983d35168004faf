//go:build external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// checkLoRAScript compares the checkpoint that a devnet has trained with the initial one, in PyTorch.
const checkLoRAScript = `
from safetensors.torch import load_file
from crowding_lora import Forecaster
initial, trained = load_file("lora.safetensors"), load_file("network/trained-model.safetensors")
model = Forecaster(128, 4)
model.load_state_dict(trained)
for name, parameter in model.named_parameters():
    assert trained[name].dtype == initial[name].dtype, name
    assert parameter.requires_grad or trained[name].equal(initial[name]), name
assert not trained["blocks.0.value.lora_b.weight"].equal(initial["blocks.0.value.lora_b.weight"])
`

// The test follows "Frozen bases and adapters" in docs/training.md, with a smaller transformer.
func TestExternalLoRAExampleTrainsOnlyItsAdapters(t *testing.T) {
	root := testutil.RequireValue(filepath.Abs("../../.."))
	examples := filepath.Join(root, "python/fedledger_trainer/examples")
	t.Setenv("PYTHONPATH", root+"/python/fedledger_trainer/src:"+examples)
	t.Chdir(t.TempDir())
	trainer, stop := "python3 "+examples+"/crowding_lora.py --width 128 --depth 4", root+"/examples/stops/harbor.csv"
	runProgram(t, "sh", "-c", trainer+" --initial-model lora.safetensors")
	runCommand := func(line string) string {
		return runProgram(t, executable, append(strings.Fields(line), stop, "--trainer", trainer)...)
	}
	requireText(t, runCommand("simulate --model lora.safetensors --rounds 3 --l2-bound 0.05"), "frozen base")
	requireText(t, runCommand("devnet --model lora.safetensors --rounds 2 --directory network"),
		"2 of 2 models recomputed")
	runProgram(t, "python3", "-c", checkLoRAScript)
	requireText(t, runCommand("evaluate --model network/trained-model.safetensors"), "previous_week")
}

func TestExternalPythonAuditorVerifiesAFrozenBase(t *testing.T) {
	t.Setenv("PYTHONPATH", testutil.RequireValue(filepath.Abs("../../../python/fedledger_audit/src")))
	f := startFrozenBaseTest(t)
	base, _ := f.replaceModel("first", 3)
	runProgram(t, "python3", "-m", "fedledger_audit", "--genesis", "genesis.json")
	f.runCommand("archive --output archive")
	arguments := []string{"-m", "fedledger_audit", "--genesis", "genesis.json", "--archive", "archive"}
	runProgram(t, "python3", arguments...)
	testutil.RequireNoError(t, os.Truncate("archive/v1/models/"+base.String(), 5))
	output, _ := exec.CommandContext(t.Context(), "python3", arguments...).CombinedOutput()
	requireText(t, string(output), "piece 0 of the frozen base")
}
