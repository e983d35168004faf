package ledgersync_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestWipedStoreContinuesFromASnapshotWithAnOverdueTask(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.SampleSize, config.Parameters.RepairDelay, config.Parameters.RoundPeriod = 4, 1000,
				3_600_000
		}})
		var snapshotHeight atomic.Uint64
		for _, peer := range cluster.Nodes[1:3] {
			peer.WrapHandler = func(honest http.Handler) http.Handler {
				return withholdOldBlocks(&snapshotHeight, honest)
			}
		}
		cluster.StartDepots(0b111)
		second := cluster.AddTask("second", 500)
		cluster.CloseRound()
		cluster.CloseRound() // The task is idle in its first round.
		teststores.RunTaskRound(3, []protocol.DepotSet{testchain.FirstQuorum}, cluster, second)
		node := cluster.Nodes[0]
		node.Stop()
		blobs := second.NewBlobs(3, testchain.FirstQuorum)
		second.StoreBlobs(0b110, blobs)
		second.CommitBlobs(blobs)
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		cluster.AppendCutoff()
		deadline, _ := cluster.Chain.GetSnapshot().GetAggregationDeadline()
		cluster.Append(deadline)
		prepareSnapshot(t, cluster, &snapshotHeight)

		testutil.RequireNoError(t, node.FS.RemoveAll(ledgerDirectory))
		testutil.RequireNoError(t, node.FS.RemoveAll(teststores.ModelDirectory))
		node.Start()
		testutil.WaitUntil(t, "the store has the snapshot", func() bool {
			return node.Daemon.GetStatus().MissingBlockCount > 0
		})
		// A certificate needs all three running stores.
		second.ComputeModel()
		second.CommitEntries(second.WaitForCertificate())
		cluster.CloseRound()
		waitForHead(t, cluster, node)
		testutil.RequireEqual(t, "base model", second.Task.GetView().State.Round.BaseModel, second.Model.Hashes)
		testutil.RequireEqual(t, "number of missing blocks", node.Daemon.GetStatus().MissingBlockCount,
			snapshotHeight.Load())
	})
}
