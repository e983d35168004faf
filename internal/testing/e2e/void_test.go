//go:build external

package e2e

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
)

func TestExternalVoidRoundsExpireOnlyAfterVoidRoundsWithUpdates(t *testing.T) {
	usePythonAuditor(t)
	runInEveryVersion(t, func(t *testing.T, n *operatedNetwork) {
		n.applyProposal("retention --retain-blobs 2 --retain-models 2")
		aggregated := n.aggregateRound()
		void, _ := n.saveUpdates(n.unitKeys[:1])
		for range 3 {
			n.waitForNewRound()
		}
		n.waitForStores()
		n.requireBothAudits(void.Number, void.Number)
		for range 2 {
			n.saveUpdates(n.unitKeys[:1])
			n.waitForNewRound()
		}
		n.waitForStores()
		n.requireFailure(4, "expired", "audit --round %d", void.Number)
		n.requireBothAudits(aggregated, aggregated)
		n.runCommand("archive --output archive")
		n.runCommand("audit --archive archive")
		runProgram(t, "python3", "-m", "fedledger_audit", "--genesis", devnet.GenesisFileName, "--archive", "archive")
	})
}
