//go:build external

package e2e

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Only an abandonment ends a round, so the first rollback shares its round with the upgrade.
func TestExternalBothAuditorsVerifyRollbacksAtAndAfterTheUpgrade(t *testing.T) {
	usePythonAuditor(t)
	options := smallNetwork
	options.version, options.period = protocol.Version1, time.Hour
	n := startOperatedNetwork(t, options)
	submitProposals := func(actions ...string) {
		for _, action := range actions {
			n.runCommand("proposal submit %s", n.signProposal(action, n.operatorKeys...))
		}
	}
	submitProposals("abandon 1", "rollback 1", "upgrade 2")
	testutil.WaitUntil(t, "five validators support the upgrade", func() bool {
		return regexp.MustCompile("with [5-7] of the required 5 validators").MatchString(n.runCommand("status"))
	})
	submitProposals("abandon 2")
	requireEqual(t, "released round after the upgrade", 1, n.syncView().GetState().Release.Released.Round)
	submitProposals("rollback 0", "abandon 3")
	requireEqual(t, "released round after the second rollback", 0, n.syncView().GetState().Release.Released.Round)
	n.requireBothAudits(1, 3)
}

func TestExternalForcedVotingEndsTheStallOfThreeLostDisks(t *testing.T) {
	n := startOperatedNetwork(t, smallNetwork)
	first := n.aggregateRound()
	n.killDepots(allDepots...)
	validators := devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleValidator)
	for _, node := range validators[:3] {
		testutil.RequireNoError(t, os.RemoveAll(devnet.GetDataDirectory(n.cluster.Directory, node)))
	}
	n.startDepots(allDepots...)
	var maxHeight uint64
	for _, node := range validators {
		maxHeight = max(maxHeight, n.waitForGauge(node, "fedledger_validator_height", func(height uint64) bool { return height > 0 }))
	}
	n.killDepots(0)
	n.runCommand("depot force-voting %d --config %s.toml", maxHeight+2, validators[0])
	n.startDepots(0)
	for _, node := range validators {
		n.waitUntilReady(node.String(), n.plan.Layout.GetMonitoringAddress(node))
	}
	n.finishRound()
	n.runCommand("audit --first-round %d --last-round %d", first, n.aggregateRound())
}

// A version 1 ledger cannot state its offset, so a unit takes its readings for stale until the proposal.
func TestExternalUnitTrainsAgainAfterALocalTimeOffsetMovesToTheLedger(t *testing.T) {
	const clockError = 40 * 365 * 24 * time.Hour
	options := smallNetwork
	options.version = protocol.Version1
	n := startOperatedNetwork(t, options)
	unitName := n.writeUnitFiles(0)
	testutil.RequireValue(n.cluster.Start(devnet.ProcessSpec{Name: unitName, Arguments: []string{executable, "unit", "--config", unitName + ".toml"}}))
	n.waitForLog(unitName, `msg="update saved"`)
	n.restartWithTimeOffset(clockError)
	n.waitForLog(unitName, "stale")
	n.applyProposal("upgrade 2")
	for n.syncView().GetState().Version == protocol.Version1 {
		n.finishRound()
	}
	n.applyProposal("time-offset")
	n.waitForLog(unitName, `msg="update saved"`)
	n.restartWithTimeOffset(0)
	n.finishRound()
	n.waitForLog(unitName, `msg="update saved"`)
}
