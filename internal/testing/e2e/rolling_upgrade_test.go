//go:build external

package e2e

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const lateUnitModelPath = "unit-1/unit-data/model.safetensors"

// finishWholeRound returns the summary of the first round that opens from now.
func (u *upgradeTest) finishWholeRound() *protocol.Summary {
	u.finishRound()
	return testutil.RequireValue(u.client.GetSummary(u.ctx, u.finishRound()))
}

// Units of both releases train throughout, while the depots change in three steps. The network then enters version 4.
func TestExternalRollingUpgradeFromThirdRelease(t *testing.T) {
	usePythonAuditor(t)
	u := createReleasedNetwork(t, protocol.Version3)
	u.runOldRelease()
	u.runOldCommand("proposal create parameters --replay-window 100 --output old-proposal.json")
	u.restartSimulator(earlySimulator, executable, "0/2")
	u.restartUnit(earlyUnit, executable)
	u.waitForLog(earlyUnit, `msg="update saved"`)
	for _, depotIndexes := range [][]int{{0, 1}, {2, 3}, {4, 5, 6}} {
		u.replaceDepots(depotIndexes...)
		u.runCommand("status --wait 2m")
		checkAggregation(t, u.finishWholeRound())
		u.waitForLog(lateUnit, `msg="update saved"`)
		u.waitForLog(earlyUnit, `msg="update saved"`)
	}
	u.runOldCommand("status")
	u.runOldCommand("audit")
	u.runCommand("proposal show old-proposal.json")
	u.activateVersion4()
	u.checkOldFiles()
	u.requireBothAudits(1, u.finishRound())
	if lines := u.searchLogs(`level=ERROR.*role=(store|validator)|misbehaved|panic|damage`); len(lines) > 0 {
		t.Errorf("honest daemons with intact disks logged %q", lines)
	}
}

// activateVersion4 leaves the late unit on release 0.3.0 until after the activation.
func (u *upgradeTest) activateVersion4() {
	copyPaths := u.signProposal("upgrade 4", u.operatorKeys...)
	u.runOldCommand("proposal create parameters --replay-window 90 --sequence 2 --output version-3.json")
	for _, keyPath := range u.operatorKeys {
		u.runOldCommand("proposal sign version-3.json --key " + keyPath)
	}
	for !strings.Contains(u.runCommand("proposal show %s", copyPaths), "\n1 of 42 recently seen units are ready") { // Simulated units send no reports.
		u.finishRound()
	}
	u.requireFailure(1, "41 of 42 units have not reported support for protocol version 4", "proposal submit %s", copyPaths)
	u.cluster.FindProcess(lateSimulator).Stop() // Unlike a unit, it exits at an unsupported version.
	u.runCommand("proposal submit --max-outdated-units 41 %s", copyPaths)
	for u.syncView().GetState().Version < protocol.Version4 {
		u.finishRound()
	}
	u.waitForLog(lateUnit, "install fedledger 0.4 or later")
	keptModel := testutil.RequireValue(os.ReadFile(lateUnitModelPath))
	u.runCommand("proposal submit version-3.json")
	u.applyProposal("hold-release")
	checkAggregation(u.t, u.finishWholeRound())
	u.waitForLog(earlyUnit, `msg="update saved"`)
	requireEqual(u.t, "the outdated unit keeps its model", true, bytes.Equal(keptModel, testutil.RequireValue(os.ReadFile(lateUnitModelPath))))
	u.upgradeUnit(lateUnit)
}

// In both steps, neither release has five depots.
func TestExternalRollingUpgradeFromSecondRelease(t *testing.T) {
	u := createReleasedNetwork(t, protocol.Version2)
	u.runOldRelease()
	for _, depotIndexes := range [][]int{{0, 1, 2}, {3}} {
		u.replaceDepots(depotIndexes...)
		u.runCommand("status --wait 2m")
		checkAggregation(t, u.finishWholeRound())
	}
}
