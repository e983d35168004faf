package validator

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// No intact database remains, and a wiped validator reads the damaged ones.
func TestAllValidatorsRepairDifferentDamageWithoutAbstaining(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, damagedNodes := newTestCluster(t, 200), []int{0, 1, 2, 3, 4, 5}
		cluster.startNodes(damagedNodes...)
		cluster.waitForOpenRound(0)
		cluster.commitUpdates(0, 150)
		cluster.stopNodes(damagedNodes...)
		cluster.startNodes(damagedNodes...) // The start writes a table.
		for _, nodeIndex := range damagedNodes {
			cluster.waitForStatus(nodeIndex, "votes", func(status Status) bool { return status.Mode == engine.ModeVoting })
		}
		for _, nodeIndex := range damagedNodes {
			testchain.FlipTableBit(t, cluster.nodes[nodeIndex].config.FS, "/data/"+ledgerDirectoryName, int64(2+10*nodeIndex))
		}
		cluster.nodes[6].config.FS = crashfs.New()
		cluster.startNodes(6)
		testutil.WaitUntil(t, "all databases are rebuilt", func() bool {
			isRebuilt := true
			for _, node := range cluster.nodes[:6] {
				testutil.RequireEqual(t, "mode", node.validator.GetStatus().Mode, engine.ModeVoting)
				isRebuilt = isRebuilt && node.validator.db.GetHealth() == ledgerdb.Health{DamagedCopyCount: 1}
			}
			return isRebuilt
		})
		cluster.commitUpdates(6, 1)
		for _, node := range cluster.nodes {
			for height := range uint64(150) {
				testutil.RequireValue(node.validator.db.GetBlock(height))
			}
		}
	})
}
