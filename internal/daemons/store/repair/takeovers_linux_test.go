package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Neither the ledger nor the snapshot shows that the store has fetched the blobs of its full sibling.
func TestSnapshotFromBeforeATakeoverIsReadyOnlyWithTheBlobsOfItsSibling(t *testing.T) {
	t.Parallel()
	for name, isSiblingDown := range map[string]bool{"sibling is down": true, "sibling is full": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRestartsAfterTakeover(t, isSiblingDown) })
		})
	}
}

func checkRestartsAfterTakeover(t *testing.T, isSiblingDown bool) {
	c := newSiblingCluster(t, 0b11, 2, time.Hour)
	full := c.Nodes[0]
	restored, snapshot, blobs := startAfterTakeover(t, c)
	c.StopDepots(0b11)
	restored.Start()
	time.Sleep(2 * time.Second)
	testutil.RequireEqual(t, "readiness after a plain restart without a source", isReady(restored), true)

	restored.Stop()
	if restored.FS = snapshot; !isSiblingDown {
		full.Start()
	}
	for range 2 { // The second start reads the progress of the first.
		restored.Start()
		for range 80 {
			testutil.RequireEqual(t, "readiness of the snapshot", isReady(restored), false)
			time.Sleep(100 * time.Millisecond)
		}
		testutil.RequireEqual(t, "a store is named", restored.Daemon.GetStatus().AwaitedStoreName != "", isSiblingDown)
		restored.Stop()
	}
	c.StartDepots(0b10)
	restored.Start()
	waitForReadiness(t, c.Cluster, restored)
	testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
}

// startAfterTakeover returns a store that has taken the blobs of its full sibling, and its disk from before that.
func startAfterTakeover(t *testing.T, c *siblingCluster) (node *teststores.Node, snapshot *crashfs.FS, blobs []teststores.Blob) {
	full, node := c.Nodes[0], c.Nodes[1]
	c.identifyFiles(node)
	c.startStores()
	blobs = c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))
	for range 270 { // A restart of a store without siblings does not await the first of these rounds.
		c.AppendCutoff()
	}
	c.Publish()
	waitForReadiness(t, c.Cluster, node)
	time.Sleep(2 * time.Second)
	node.Stop()
	snapshot = crashfs.Crash(node.FS)
	node.Start()
	c.isFull[full].Store(true)
	rebuildStore(full)
	testutil.WaitUntil(t, "the sibling has taken the blobs", func() bool { return c.countAbsentBlobs(0, blobs) == 0 })
	time.Sleep(time.Second)
	return node, snapshot, blobs
}
