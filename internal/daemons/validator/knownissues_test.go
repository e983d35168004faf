package validator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// checkRecoveryAfterLostLogs deletes the write-ahead log of each of damagedNodes, whose tables hold the
// confirmed blocks, and requires that all validators regain those blocks. No store serves a head.
func checkRecoveryAfterLostLogs(t *testing.T, damagedNodes []int) error {
	cluster, allNodes := newTestCluster(t, 20), []int{0, 1, 2, 3, 4, 5, 6}
	cluster.startNodes(allNodes...)
	cluster.waitForOpenRound(0)
	cluster.commitUpdates(0, 5)
	height := cluster.ledger.Chain.GetSnapshot().Header.Height
	for _, nodeIndex := range allNodes {
		cluster.waitForStatus(nodeIndex, "has caught up", func(status Status) bool { return status.Height >= height })
	}
	cluster.stopNodes(allNodes...)
	cluster.startNodes(allNodes...) // The start writes a table.
	cluster.stopNodes(allNodes...)
	for _, nodeIndex := range damagedNodes {
		disk, directory := cluster.nodes[nodeIndex].config.FS, "/data/"+ledgerDirectoryName
		for _, name := range testutil.RequireValue(disk.List(directory)) {
			if strings.HasSuffix(name, ".log") {
				testutil.RequireNoError(t, disk.Remove(disk.PathJoin(directory, name)))
			}
		}
	}
	cluster.startNodes(allNodes...)
	for _, nodeIndex := range damagedNodes {
		copies := cluster.nodes[nodeIndex].validator.db.OpenDamagedCopies()
		if len(copies) != 1 {
			t.Fatalf("node %d has %d readable damaged copies, expected 1", nodeIndex, len(copies))
		}
		for storedHeight := range height + 1 {
			testutil.RequireValue(copies[0].GetBlock(storedHeight))
		}
		testutil.RequireNoError(t, copies[0].Close())
	}
	deadline := time.Now().Add(2 * testTimeout)
	for nodeIndex, node := range cluster.nodes {
		for node.validator.GetStatus().Height < height {
			if time.Now().After(deadline) {
				return fmt.Errorf("node %d is at height %d, although its damaged copy holds height %d", nodeIndex, node.validator.GetStatus().Height, height)
			}
			time.Sleep(time.Second)
		}
	}
	return nil
}

func TestAllDatabasesAreSetAsideAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		testutil.RequireNoError(t, checkRecoveryAfterLostLogs(t, []int{0, 1, 2, 3, 4, 5}))
		knownissue.ExpectFailure(t, "damaged copies are not read if every database is set aside", func() error {
			return checkRecoveryAfterLostLogs(t, []int{0, 1, 2, 3, 4, 5, 6})
		})
	})
}
