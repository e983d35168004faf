//go:build external

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const lateUnitModelPath = "unit-1/unit-data/model.safetensors"

// finishWholeRound returns the summary of the first round that opens from now.
func (u *upgradeTest) finishWholeRound() *protocol.Summary {
	u.finishRound()
	return testutil.RequireValue(u.client.GetSummary(u.ctx, u.finishRound()))
}

// Units of both releases train throughout, while the depots change one at a time. The network then enters the next version.
func TestExternalRollingUpgrade(t *testing.T) {
	usePythonAuditor(t)
	u := createReleasedNetwork(t, protocol.Version4)
	u.runOldRelease()
	u.runOldCommand("proposal create parameters --replay-window 100 --output old-proposal.json")
	u.runOldCommand("archive --follow --first-round 1 --last-round 2 --output history")
	u.restartSimulator(earlySimulator, executable, "0/2")
	u.restartUnit(earlyUnit, executable)
	u.waitForLog(earlyUnit, `msg="update saved"`)
	u.upgradeAndRevertDepot(0)
	for depotIndex := range testcommittee.DepotCount {
		u.replaceDepots(executable, depotIndex)
		u.runCommand("status --wait 2m")
		checkAggregation(t, u.finishWholeRound())
		u.waitForLog(lateUnit, `msg="update saved"`)
		u.waitForLog(earlyUnit, `msg="update saved"`)
	}
	u.runOldCommand("status")
	u.runOldCommand("audit")
	u.runCommand("proposal show old-proposal.json")
	u.activateWithOutdatedUnit()
	u.addTasks()
	u.exchangeDepot()
	u.checkOldFiles()
	lastRound := u.finishRound()
	u.requireBothAudits(1, lastRound)
	u.continueOldArchive(lastRound)
	if lines := u.searchLogs(`level=ERROR.*role=(store|validator)|misbehaved|panic|damage`); len(lines) > 0 {
		t.Errorf("honest daemons with intact disks logged %q", lines)
	}
}

// upgradeAndRevertDepot lets the old release open the files that this release has written during a round.
func (u *upgradeTest) upgradeAndRevertDepot(depotIndex int) {
	u.replaceDepots(executable, depotIndex)
	u.finishRound()
	u.replaceDepots(u.oldExecutable, depotIndex)
	u.runCommand("status --wait 2m")
}

// continueOldArchive appends the rounds up to lastRound to the continuous archive that the old release has started.
func (u *upgradeTest) continueOldArchive(lastRound uint64) {
	u.runCommand("archive --follow --first-round 1 --last-round %d --output history", lastRound)
	selection := fmt.Sprint("--genesis genesis.json --archive history --first-round 1 --last-round ", lastRound)
	u.runCommand("audit %s", selection)
	runProgram(u.t, "python3", strings.Fields("-m fedledger_audit "+selection)...)
}

// exchangeDepot adds a depot, and removes one whose files the old release has written. No round is void meanwhile.
func (u *upgradeTest) exchangeDepot() {
	const leavingDepot = 6
	ports := testutil.RequireValue(devnet.ReservePorts(4))
	u.t.Cleanup(ports.Unreserve)
	u.runCommand("depot init --name added --host localhost --port %d --monitoring-port %d --operator-key %s --directory added",
		ports.First, ports.First+2, u.runCommand("key generate added.key"))
	runProgram(u.t, "cp", devnet.GenesisFileName, "added")
	u.startDaemon("validator", "added/validator")
	u.startDaemon("store", "added/store")
	firstRound := u.finishRound() + 1
	u.applyProposal("add-depot added/depot.json")
	requireText(u.t, u.runCommand("status --wait 2m"), "all 8 depots are up")
	u.applyProposal("remove-depot "+devnet.FormatDepotName(leavingDepot), append(u.operatorKeys, "added.key")...)
	requireText(u.t, u.runCommand("status --wait 2m"), "removed depot depot-6 is released")
	for _, node := range u.listNodes([]int{leavingDepot}) {
		u.cluster.FindProcess(node.String()).Stop()
	}
	u.waitForLog(lateUnit, `msg="update saved"`)
	for round, lastRound := firstRound, u.finishRound(); round <= lastRound; round++ {
		checkAggregation(u.t, testutil.RequireValue(u.client.GetSummary(u.ctx, round)))
	}
}

// addTasks lets the units of the old release's files run a configured task and an experiment.
func (u *upgradeTest) addTasks() {
	u.applyProposal("parameters --sample-size 20 --min-updates 3") // Only the early simulator still runs.
	keptModel := testutil.RequireValue(os.ReadFile(lateUnitModelPath))
	editConfig(u.t, config.NewUnit(), lateUnit+".toml", lateUnit+".toml", func(settings *config.Unit) {
		settings.Tasks = map[string]config.UnitTask{"second": {TrainerDirectory: "."}}
	})
	u.restartUnit(lateUnit, executable)
	keys := []string{"key", u.runCommand("unit init --directory unit-0"), u.runCommand("unit init --directory unit-1")}
	testutil.RequireNoError(u.t, os.WriteFile("second.csv", []byte(strings.Join(keys, "\n")), 0o600))
	u.applyProposal("add-task second --from-task default --round 2 --units second.csv --sample-size 2 --min-updates 1")
	u.waitForLog(earlyUnit, `msg="update saved" role=unit task=second`)
	u.waitForLog(lateUnit, `msg="update saved" role=unit task=second`)
	u.finishRound()
	u.waitForStores()
	u.runCommand("audit --task second")
	runProgram(u.t, "python3", "-m", "fedledger_audit", "--genesis", "genesis.json", "--task", "second")
	taskModel := testutil.RequireValue(os.ReadFile("unit-1/unit-data/model-second.safetensors"))
	requireEqual(u.t, "the task has the model of default", false, bytes.Equal(keptModel, taskModel))
	requireEqual(u.t, "default keeps its model", true, bytes.Equal(keptModel, testutil.RequireValue(os.ReadFile(lateUnitModelPath))))
}

// activateWithOutdatedUnit leaves the late unit on the old release until after the activation.
func (u *upgradeTest) activateWithOutdatedUnit() {
	newVersion := u.oldVersion + 1
	copyPaths := u.signProposal(fmt.Sprint("upgrade ", newVersion), u.operatorKeys...)
	u.runOldCommand("proposal create parameters --replay-window 90 --sequence 2 --output old-version.json")
	for _, keyPath := range u.operatorKeys {
		u.runOldCommand("proposal sign old-version.json --key " + keyPath)
	}
	for !strings.Contains(u.runCommand("proposal show %s", copyPaths), "\n1 of 42 recently seen units are ready") { // Simulated units send no reports.
		u.finishRound()
	}
	expectedRefusal := fmt.Sprint("41 of 42 units have not reported support for protocol version ", newVersion)
	u.requireFailure(1, expectedRefusal, "proposal submit %s", copyPaths)
	u.cluster.FindProcess(lateSimulator).Stop() // Unlike a unit, it exits at an unsupported version.
	u.runCommand("proposal submit --max-outdated-units 41 %s", copyPaths)
	for u.syncView().GetState().Version < newVersion {
		u.finishRound()
	}
	u.waitForLog(lateUnit, "install fedledger "+protocol.FormatRelease(newVersion)+" or later")
	keptModel := testutil.RequireValue(os.ReadFile(lateUnitModelPath))
	u.runCommand("proposal submit old-version.json")
	u.applyProposal("hold-release")
	checkAggregation(u.t, u.finishWholeRound())
	u.waitForLog(earlyUnit, `msg="update saved"`)
	requireEqual(u.t, "the outdated unit keeps its model", true, bytes.Equal(keptModel, testutil.RequireValue(os.ReadFile(lateUnitModelPath))))
	u.upgradeUnit(lateUnit)
}
