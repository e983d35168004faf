package repair_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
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

// Both stores restart, and the sibling has space again but has yet to compare the round whose blobs it lacks.
func TestSnapshotFromBeforeATakeoverDoesNotTrustARestartingSibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		sibling, resumed := c.Nodes[0], make(chan struct{})
		restored, snapshot, blobs := startAfterTakeover(t, c)
		c.StopDepots(0b11)
		restored.FS = snapshot
		restored.WrapFS = func(fs vfs.FS) vfs.FS { return identifiedDisk{FS: fs, inodeNumber: 1, resumed: resumed} }
		sibling.WrapFS = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Path == teststores.BlobDirectory+"/1" {
					return syscall.EMFILE
				}
				return nil
			}))
		}
		c.StartDepots(0b1)
		time.Sleep(5 * time.Second)
		if isReady(restored) {
			t.Errorf("snapshot is ready, but its depot lacks %d blobs", c.countAbsentBlobs(0, blobs))
		}
		close(resumed)
		sibling.Stop()
		sibling.WrapFS = nil
		c.StartDepots(0b11)
		waitForReadiness(t, c.Cluster, restored)
		testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
	})
}

// delayedHistoryDisk delays the listing of the rounds 2 to 9, so that no job reaches round 1 until resumed is closed.
type delayedHistoryDisk struct {
	vfs.FS
	resumed chan struct{}
}

func (d delayedHistoryDisk) List(path string) ([]string, error) {
	if isMatch, _ := filepath.Match(teststores.BlobDirectory+"/[2-9]", path); isMatch {
		<-d.resumed
	}
	return d.FS.List(path)
}

func TestSnapshotFromDuringAChangeOfTheCommitteeIsReadyOnlyWithItsInheritedReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		node, resumed := cluster.Nodes[6], newClosedChannel()
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			return delayedHistoryDisk{identifiedDisk{FS: fs, inodeNumber: 1, resumed: newClosedChannel()}, resumed}
		}
		node.Start()
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		cluster.WaitForModel(0b100_0000)
		cluster.StopDepots(0b11_1111)
		for range 270 {
			cluster.AppendCutoff()
		}
		cluster.Publish()
		waitForReadiness(t, cluster, node)
		assigned := removeThreeAttesters(t, cluster, blobs)
		time.Sleep(10 * time.Second)
		waitUntilLastBlockIsOld(node)
		node.Stop() // The disk is that of a snapshot from this moment.
		resumed = make(chan struct{})
		node.Start()
		time.Sleep(10 * time.Second)
		if isReady(node) {
			t.Error("store is ready before it has compared the round of its inherited replicas")
		}
		close(resumed)
		cluster.StartDepots(0b1_1000)
		waitForReadiness(t, cluster, node)
		testutil.RequireEqual(t, "missing replicas", len(slices.DeleteFunc(assigned, node.HasBlob)), 0)
	})
}

func TestStoresThatRestartTogetherDoNotAwaitTheirOldRounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, resumed := newSiblingCluster(t, 0b1, 2, time.Hour), newClosedChannel()
		for _, node := range c.ListNodes(0b1) {
			node.WrapFS = func(fs vfs.FS) vfs.FS { return identifiedDisk{FS: fs, inodeNumber: 1, resumed: resumed} }
		}
		c.startStores()
		c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))
		for range 270 {
			c.AppendCutoff()
		}
		c.Publish()
		time.Sleep(5 * time.Second)
		c.StopDepots(0b1)
		resumed = make(chan struct{})
		defer close(resumed)
		c.StartDepots(0b1)
		time.Sleep(5 * time.Second)
		for _, node := range c.ListNodes(0b1) {
			testutil.RequireEqual(t, "readiness before the comparison of round 1", isReady(node), true)
		}
	})
}
