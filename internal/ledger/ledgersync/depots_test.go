package ledgersync_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The sync point has three vacant slots and a pending addition. The store starts from the committee of the genesis.
func TestWipedStoreContinuesFromASnapshotWithOtherDepots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.RoundPeriod = 3_600_000
		}})
		var snapshotHeight atomic.Uint64
		for _, peer := range cluster.Nodes[1:3] {
			peer.WrapHandler = func(honest http.Handler) http.Handler { return withholdOldBlocks(&snapshotHeight, honest) }
		}
		cluster.StartDepots(0b110)
		for depotIndex := 3; depotIndex < 6; depotIndex++ {
			cluster.AppendDepotChange(cluster.SignDepotRemoval(fmt.Sprint("depot-", depotIndex)))
			cluster.CloseRound()
		}
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		cluster.AppendNext(cluster.SignDepotAddition("added"))
		prepareSnapshot(t, cluster, &snapshotHeight)

		node := cluster.Nodes[0]
		node.Start()
		testutil.WaitUntil(t, "the store has the snapshot", func() bool {
			return node.Daemon.GetStatus().MissingBlockCount > 0
		})
		for depotIndex := range cluster.Chain.GetSnapshot().GetPeerRoster().All() {
			cluster.AppendNext(cluster.SignDepotChangeSupport(depotIndex))
		}
		cluster.CloseRound()
		waitForHead(t, cluster, node)
		testutil.RequireEqual(t, "committee", cluster.Chain.GetSnapshot().GetCommittee(), 0b1001111)
		testutil.RequireEqual(t, "number of missing blocks", node.Daemon.GetStatus().MissingBlockCount,
			snapshotHeight.Load())
	})
}
