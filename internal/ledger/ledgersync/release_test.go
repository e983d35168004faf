package ledgersync_test

import (
	"fmt"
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

func TestWipedStoreRegainsTheReleasedModelBeforeTheOlderBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.ReplayWindow, config.Parameters.RepairDelay, config.Parameters.RoundPeriod = 0, 1000, 3_600_000
		}})
		var snapshotHeight atomic.Uint64
		for _, peer := range cluster.Nodes[1:3] {
			peer.WrapHandler = func(honest http.Handler) http.Handler { return withholdOldBlocks(&snapshotHeight, honest) }
		}
		cluster.StartDepots(0b111)
		var released protocol.RoundModel
		for round := uint64(1); round <= 4; round++ {
			snapshot := cluster.Chain.GetSnapshot()
			parameters := snapshot.Config.Parameters
			parameters.TrainerConfig = fmt.Sprint(round)
			cluster.CommitEntries(cluster.SignProposal(protocol.Action{ChangeParameters: &parameters}))
			cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
			if round == 2 {
				released = protocol.RoundModel{Round: round, Model: cluster.Model.Hashes, Config: snapshot.State.Config}
				cluster.CommitEntries(cluster.SignProposal(protocol.Action{ForceRelease: &released}))
			}
		}
		cluster.WaitForModel(0b111)
		node := cluster.Nodes[0]
		node.Stop()
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		prepareSnapshot(t, cluster, &snapshotHeight)

		testutil.RequireNoError(t, node.FS.RemoveAll(ledgerDirectory))
		testutil.RequireNoError(t, node.FS.RemoveAll(teststores.ModelDirectory))
		node.Start()
		testutil.WaitUntil(t, "the store has the released model", func() bool { return node.CountModelFiles(released.Model) == 3 })
		testutil.RequireEqual(t, "number of missing blocks", node.Daemon.GetStatus().MissingBlockCount, snapshotHeight.Load())
	})
}
