//go:build external

package e2e

import (
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestExternalFlippedBitsAtAllDaemonsLoseNothing(t *testing.T) {
	n := startNetwork(t, smallNetwork)
	for range 3 {
		n.checkOutcome(n.saveUpdates(n.unitKeys))
	}
	n.killDepots(allDepots...)
	n.startDepots(allDepots...) // The start writes a table.
	nodes := n.listNodes(allDepots)
	for index, node := range nodes {
		testchain.FlipTableBit(t, vfs.Default, devnet.GetDataDirectory(n.cluster.Directory, node)+"/ledger", int64(1+7*index))
	}
	n.checkOutcome(n.saveUpdates(n.unitKeys))
	for _, node := range nodes {
		testutil.WaitUntil(t, node.String()+" has set its database aside", func() bool {
			_, err := os.Stat(devnet.GetDataDirectory(n.cluster.Directory, node) + "/ledger.damaged-1")
			return err == nil
		})
	}
	n.checkOutcome(n.saveUpdates(n.unitKeys))
	for _, node := range nodes {
		n.waitForGauge(node, "fedledger_ledger_missing_blocks", func(count uint64) bool { return count == 0 })
	}
	for depotIndex := range allDepots {
		testutil.WaitUntil(t, "the status reports both damaged databases", func() bool {
			_, status := diagnosis.AssessStatus(n.client.GetStatuses(n.ctx)[depotIndex].Body, n.genesis.ID, 0)
			return status != nil && status.DamagedDatabaseCount == 1 && status.ValidatorDamagedDatabaseCount == 1
		})
	}
	n.requireAudit()
}

// The chain is too short for a snapshot, and no validator can serve a block.
func TestExternalValidatorsRegainTheirLedgersFromTheStores(t *testing.T) {
	n := startOperatedNetwork(t, smallNetwork)
	n.aggregateRound()
	validators := devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleValidator)
	for _, node := range validators {
		n.cluster.FindProcess(node.String()).Kill()
	}
	for _, node := range validators {
		testutil.RequireNoError(t, os.RemoveAll(devnet.GetDataDirectory(n.cluster.Directory, node)+"/ledger"))
	}
	lastRound := n.syncView().GetRound().Number
	testutil.RequireNoError(t, n.cluster.StartNodes(n.ctx, validators...))
	testutil.WaitUntil(t, "a later round opens", func() bool { return n.syncView().GetRound().Number > lastRound })
	n.aggregateRound()
	n.requireAudit()
}
