package validator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// No store serves a head. The blocks span a change of the validator set.
func TestAllDatabasesAreSetAsideAtOnce(t *testing.T) {
	for _, lostName := range []string{".log", "MANIFEST", "marker."} {
		t.Run(lostName, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster, nodeIndexes := newTestCluster(t, 20), []int{0, 1, 2, 3, 4, 5}
				cluster.startNodes(nodeIndexes...)
				cluster.waitForOpenRound(0)
				cluster.commitEntry(0, cluster.ledger.SignDepotReplacement(6, "replacement"))
				cluster.commitEntry(0, cluster.ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}}))
				cluster.commitUpdates(0, 5)
				height := cluster.ledger.Chain.GetSnapshot().Header.Height
				for _, nodeIndex := range nodeIndexes {
					cluster.waitForStatus(nodeIndex, "has caught up", func(status Status) bool { return status.Height >= height })
				}
				cluster.stopNodes(nodeIndexes...)
				if lostName == ".log" {
					cluster.startNodes(nodeIndexes...) // The start moves the blocks from the log to a table.
					cluster.stopNodes(nodeIndexes...)
				}
				for _, node := range cluster.nodes[:len(nodeIndexes)] {
					disk, directory := node.config.FS, "/data/"+ledgerDirectoryName
					for _, name := range testutil.RequireValue(disk.List(directory)) {
						if strings.Contains(name, lostName) {
							testutil.RequireNoError(t, disk.Remove(disk.PathJoin(directory, name)))
						}
					}
				}
				cluster.startNodes(nodeIndexes...)
				for _, nodeIndex := range nodeIndexes {
					testutil.RequireEqual(t, "number of damaged copies", cluster.nodes[nodeIndex].validator.db.GetHealth().DamagedCopyCount, 1)
					cluster.waitForStatus(nodeIndex, "has regained its blocks", func(status Status) bool { return status.Height >= height })
				}
				cluster.commitUpdates(0, 1)
			})
		})
	}
}

// Validators 3 and 4 are hostile, and 5 and 6 miss the blocks. The others then lose their databases.
func TestBlocksWithoutACheckpointAreRegainedFromAStore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, withholder := newTestCluster(t, 20), &checkpointWithholder{}
		cluster.nodes[3].config.Interceptor, cluster.nodes[4].config.Interceptor = withholder, withholder
		cluster.startNodes(0, 1, 2, 3, 4)
		entry := cluster.ledger.Network.Genesis.Depots[0].Endpoints.Stores[0]
		daemon := testutil.RequireValue(store.New(store.Config{
			Network: cluster.ledger.Network, Key: cluster.ledger.StoreKeys[0], Name: entry.Name, Directory: "/data", FS: crashfs.New(),
			Stack: cluster.stack, Listener: testutil.RequireValue(cluster.stack.OpenListener(t.Context(), entry.Address)),
		}))
		testutil.RunUntilCleanup(t, daemon.Run)
		cluster.waitForOpenRound(0)
		withholder.isActive.Store(true)
		time.Sleep(time.Minute + time.Second)
		cluster.stopNodes(0, 1, 2, 3, 4)
		status := daemon.GetStatus()
		if status.Height < status.CheckpointSize+5 {
			t.Fatalf("store has height %d and a checkpoint of size %d, expected several blocks without a checkpoint", status.Height, status.CheckpointSize)
		}
		for _, node := range cluster.nodes[:3] {
			testutil.RequireNoError(t, node.config.FS.RemoveAll("/data/"+ledgerDirectoryName))
		}
		cluster.startNodes(0, 1, 2, 5, 6)
		cluster.waitForStatus(0, "has regained its blocks", func(regained Status) bool { return regained.Height >= status.Height })
		cluster.commitUpdates(0, 1)
	})
}

func TestUpdateIsAcceptedAgainAfterBlocksFromAStoreHaveEmptiedThePool(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 20)
		config := cluster.nodes[0].config
		config.Listener = cluster.nodes[0].openListener()
		v := testutil.RequireValue(New(config))
		defer func() { testutil.RequireNoError(t, errors.Join(v.closeStorage(), config.Listener.Close())) }()
		cluster.ledger.AppendNext()
		entry := cluster.ledger.CertifyUpdates(1)[0]
		v.verifier.markUpdateKnown(&entry.Update.Envelope.Envelope)
		testutil.RequireNoError(t, v.executeWrite(func() (bool, error) { return true, nil }))
		testutil.RequireEqual(t, "a repetition is dropped", v.verifier.isUpdateKnown(&entry), false)
	})
}
