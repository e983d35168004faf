//go:build external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// runPage runs the scripts of a page of the manual in one shell, and then epilogue. The output must match patterns.
func runPage(t *testing.T, page, epilogue string, patterns ...string) {
	root, directory := testutil.RequireValue(filepath.Abs(repositoryRoot)), t.TempDir()
	script := fmt.Sprintf(`export PYTHONPATH=%[1]s/python/fedledger_trainer/src:%[1]s/python/fedledger_audit/src TMPDIR=%s
trap 'kill $(jobs -p) || true; wait' EXIT
`, root, directory)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readRepositoryFile(t, page), -1) {
		script += strings.ReplaceAll(block[1], "fedledger-audit", "python3 -m fedledger_audit")
	}
	scriptPath := filepath.Join(directory, "page.sh")
	testutil.RequireNoError(t, os.WriteFile(scriptPath, []byte(script+epilogue), 0o600))
	output, err := runScript(newTestContext(t), root, "bash -e "+scriptPath)
	t.Logf("%s", output)
	testutil.RequireNoError(t, err)
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).Match(output) {
			t.Errorf("the output does not match %s", pattern)
		}
	}
	requireEqual(t, "the output has a warning", false, strings.Contains(string(output), "warning: "))
}

func TestExternalTasksPage(t *testing.T) {
	runPage(t, "docs/tasks.md", "cat unit-0/unit.log; ls unit-0/unit-data; grep -al mae/median runs/*/*\n",
		`gru +active +3 listed units +\d+ \w+ +[23]/3`, `ROUND +SAVED treatment +LOSS treatment +SAVED control`,
		`"update saved" role=unit task=gru`, `model-gru.safetensors\n`, `(?s)("verified": true.*){3}`,
		`,gru,within_25_percent,false,[23](,0\.\d+){4}\n`, `,treatment,mae,false,\d+(,[\d.]+){4}\n`,
		`runs/control/events.*\nruns/treatment/events`)
}

// The initial model has the loss 0.693, and that of round 2 has 0.617.
func TestExternalRawDataPage(t *testing.T) {
	runPage(t, "docs/raw-data.md", "grep raw_data unit/unit.toml\n",
		`accuracy +false +\d +0\.[89]`, `Raw data gets no noise`, `,default,accuracy,false,6,0\.[789]`,
		`trained.safetensors +0\.([0-5]|6[0-4])`, `raw_data = true`)
}

// One task reads the sensor of "default", one a copy of its file, and the trainer of a third is missing. The unit is
// killed while the depots are stopped, with an update of the first in flight.
func TestExternalUnitResendsTheUpdateOfATaskAfterARestart(t *testing.T) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	n := startOperatedNetwork(t, networkOptions{unitCount: 20, sampleSize: 5, minUpdates: 1, period: 8 * time.Second})
	testutil.RequireNoError(t, os.MkdirAll("stop/unit-data", 0o700))
	testutil.RequireNoError(t, keyfile.Write("stop/unit-data/unit.key", n.unitKeys[0]))
	for _, path := range []string{"stop/sensor.csv", "stop/copy.csv"} {
		testutil.RequireNoError(t, os.WriteFile(path, series.GenerateRecentSeries(fleetSeed, 0, time.Now()).FormatCSV(), 0o600))
	}
	// The trainer records its input, and stops the stores if the file "stop-stores" lists them.
	const trainerScript = `import json, os, shutil, signal, struct, sys
request = json.load(open(os.environ["FEDLEDGER_REQUEST"]))
shutil.copy(request["data_path"], sys.argv[1] + "-input.csv")
model = bytearray(open(request["base_model_path"], "rb").read())
struct.pack_into("<f", model, len(model) - 4, request["round"] + 0.5)
open(request["trained_model_path"], "wb").write(model)
json.dump({"version": 1, "loss": 1.0}, open(request["result_path"], "w"))
open("rounds", "a").write(f"{request['round']}\n")
if os.path.exists("stop-stores"):
    for process_id in open("stop-stores").read().split():
        os.kill(int(process_id), signal.SIGSTOP)
    os.remove("stop-stores")
`
	testutil.RequireNoError(t, os.WriteFile("stop/train.py", []byte(trainerScript), 0o600))
	settings := config.NewUnit()
	settings.GenesisFile, settings.DataFile = "../genesis.json", "sensor.csv"
	settings.Tasks = map[string]config.UnitTask{
		"first":   {TrainerCommand: &[]string{"python3", "train.py", "first"}},
		"second":  {TrainerCommand: &[]string{"python3", "train.py", "second"}, DataFile: "copy.csv"},
		"missing": {TrainerCommand: &[]string{"./missing"}},
	}
	testutil.RequireNoError(t, config.Write("stop/unit.toml", settings))
	process := n.startDaemon("unit", "stop/unit")
	n.writeUnitList("stop.csv", 0, 1)
	const flags = " --model initial.safetensors --l2-bound 1 --units stop.csv --sample-size 1 --min-updates 1"
	n.runCommand("model get --round 0 --output initial.safetensors")
	addTask := func(name string) {
		copyPaths := n.signProposal("add-task "+name+flags, n.operatorKeys...)
		testutil.WaitUntil(t, "the report of the unit", func() bool {
			return strings.Contains(n.runCommand("proposal show %s", copyPaths), "\n1 of 1 recently seen units are ready")
		})
		n.runCommand("proposal submit --wait --model initial.safetensors %s", copyPaths)
		n.waitForLog("stop/unit", `msg="update saved" role=unit task=`+name)
	}
	addTask("first")

	var stores []*devnet.Process
	var processIDs []byte
	for _, node := range devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleStore) {
		stores = append(stores, n.cluster.FindProcess(node.String()))
		processIDs = append(append(processIDs, testutil.RequireValue(os.ReadFile(node.String()+".pid"))...), ' ')
	}
	testutil.RequireNoError(t, os.WriteFile("stop/stop-stores", processIDs, 0o600))
	testutil.WaitUntil(t, "a pending update", func() bool {
		_, markerErr := os.Stat("stop/stop-stores")
		_, err := os.Stat("stop/unit-data/pending.bin")
		return markerErr != nil && err == nil
	})
	process.Kill()
	for _, store := range stores { // They lose the bytes in their socket buffers.
		store.Kill()
	}
	testutil.RequireNoError(t, n.cluster.StartNodes(n.ctx, devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleStore)...))
	trainedRounds := strings.Fields(string(testutil.RequireValue(os.ReadFile("stop/rounds"))))
	round := trainedRounds[len(trainedRounds)-1]
	n.startDaemon("unit", "stop/unit")
	n.waitForLog("stop/unit", `msg="update saved" role=unit task=first round=`+round+"\n")
	n.finishRound()
	requireText(t, n.runCommand("unit explain --config stop/unit.toml --round %s", round), "of task first: counted")
	requireEqual(t, "trainings in round "+round, 1, strings.Count("\n"+string(testutil.RequireValue(os.ReadFile("stop/rounds"))), "\n"+round+"\n"))

	n.applyProposal("remove-task first")
	addTask("second")
	first, second := testutil.RequireValue(os.ReadFile("stop/first-input.csv")), testutil.RequireValue(os.ReadFile("stop/second-input.csv"))
	requireEqual(t, "both tasks read the same noisy counts", true, len(first) > 1000 && strings.HasPrefix(string(second), string(first)))
	requireText(t, n.runCommand("proposal create add-task missing%s --output missing.json", strings.Replace(flags, "--units stop.csv", "", 1)),
		"0 of 1 recently seen units are ready")
	n.waitForStores()
	n.runCommand("audit --task first")
}
