//go:build external

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func runInEveryVersion(t *testing.T, runTest func(t *testing.T, n *operatedNetwork)) {
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			options := smallNetwork
			options.version = version
			runTest(t, startOperatedNetwork(t, options))
		})
	}
}

// aggregateRound returns the number of a new aggregated round.
func (n *operatedNetwork) aggregateRound() uint64 {
	n.t.Helper()
	return n.checkOutcome(n.saveUpdates(n.unitKeys)).Round
}

func (n *operatedNetwork) restartWithTimeOffset(offset time.Duration) {
	n.killDepots(allDepots...)
	for _, node := range devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleValidator) {
		path := devnet.GetConfigPath(n.cluster.Directory, node)
		editConfig(n.t, config.NewValidator(), path, path, func(settings *config.Validator) { settings.TimeOffsetSeconds = int64(offset.Seconds()) })
	}
	n.startDepots(allDepots...)
}

// waitForStores waits until every store serves the view of n.client. The Python auditor reads one
// head, and refuses a round that is unfinished there.
func (n *operatedNetwork) waitForStores() {
	height, members := n.client.GetView().GetHeight(), slices.Collect(n.client.GetCommittee().All())
	for _, node := range devnet.FilterNodes(n.listNodes(members), devnet.RoleStore) {
		n.waitForGauge(node, "fedledger_mirror_checkpoint_size", func(size uint64) bool { return size > height })
	}
}

// requireBothAudits audits a range of rounds with their content. Expired content fails it.
func (n *operatedNetwork) requireBothAudits(firstRound, lastRound uint64) {
	n.t.Helper()
	arguments := fmt.Sprintf("--genesis %s --first-round %d --last-round %d", devnet.GenesisFileName, firstRound, lastRound)
	n.waitForStores()
	n.runCommand("audit %s", arguments)
	runProgram(n.t, "python3", strings.Fields("-m fedledger_audit "+arguments)...)
}

func TestExternalOutageLongerThanTheRetentionExpiresNothing(t *testing.T) {
	usePythonAuditor(t)
	runInEveryVersion(t, func(t *testing.T, n *operatedNetwork) {
		view := n.applyProposal("retention --retain-blobs 5s --retain-models 3")
		testutil.RequireEqual(t, "retention", view.GetState().Retention, protocol.Retention{BlobRounds: 3, ModelRounds: 3})
		first := n.aggregateRound()
		interrupted, receipts := n.saveUpdates(n.unitKeys)
		n.restartWithTimeOffset(time.Hour) // The ledger cannot tell this from an outage of an hour.
		n.checkOutcome(interrupted, receipts)
		last := n.aggregateRound()
		n.requireBothAudits(first, last)
		n.runCommand("model get --round %d --output first.safetensors", first)
		n.runCommand("archive --round %d --output archive", first)
		n.runCommand("audit --archive archive --round %d", first)
		if view.GetState().Version != protocol.Version1 {
			n.runCommand("proposal create rollback %d --output rollback.json", first)
		}
		n.requireBothAudits(interrupted.Number, n.aggregateRound())
		n.requireFailure(4, "expired", "audit --round %d", first)
	})
}

func TestExternalRoundsResumeAfterAStartWithWrongClocks(t *testing.T) {
	usePythonAuditor(t)
	runInEveryVersion(t, func(t *testing.T, n *operatedNetwork) {
		const clockError = 40 * 365 * 24 * time.Hour
		n.applyProposal("retention --retain-blobs 1min --retain-models 1min")
		first := n.aggregateRound()
		n.restartWithTimeOffset(clockError)
		n.lastRound = first + 1_000_000
		n.waitForNewRound()
		n.restartWithTimeOffset(0)
		testutil.WaitUntil(t, "status warns about the block time", func() bool { return strings.Contains(n.runCommand("status"), "ahead of the depots' clocks") })

		if n.genesis.Genesis.Version == protocol.Version1 {
			n.requireFailure(2, "set time_offset_seconds = 12614", "proposal create time-offset --output offset.json")
			n.restartWithTimeOffset(time.Until(n.syncView().GetWallTime().ToTime()))
		} else {
			n.applyProposal("time-offset")
			n.applyProposal("parameters --round-period 1500ms")
			view := n.syncView()
			testutil.RequireEqual(t, "retention", view.GetState().Retention, protocol.Retention{BlobRounds: 40, ModelRounds: 40})
			if age := time.Since(view.GetWallTime().ToTime()); age.Abs() > testTimeout || strings.Contains(n.runCommand("status"), "ahead of") {
				t.Fatalf("the last block is %s old or status warns about it, expected a recent block", age)
			}
		}
		n.requireBothAudits(first, n.aggregateRound())
	})
}

func usePythonAuditor(t *testing.T) {
	t.Setenv("PYTHONPATH", testutil.RequireValue(filepath.Abs("../../../python/fedledger_audit/src")))
}
