package repair_test

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// identifiedDisk gives all files one inode number, and delays the listing of the blobs of round 1
// until resumed is closed.
type identifiedDisk struct {
	vfs.FS
	inodeNumber uint64
	resumed     chan struct{}
}

type identifiedInfo struct {
	pebblevfs.FileInfo
	inodeNumber uint64
}

func (i identifiedInfo) Sys() any { return &syscall.Stat_t{Ino: i.inodeNumber} }

func (d identifiedDisk) Stat(path string) (pebblevfs.FileInfo, error) {
	info, err := d.FS.Stat(path)
	return identifiedInfo{info, d.inodeNumber}, err
}

func (d identifiedDisk) List(path string) ([]string, error) {
	if path == teststores.BlobDirectory+"/1" {
		<-d.resumed
	}
	return d.FS.List(path)
}

func TestRestartAwaitsTheCheckOfOldRoundsOnlyIfTheDirectoryHasChanged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.RepairDelay = protocol.NewMilliseconds(time.Hour) // Scrubbing then starts after a minute.
		}})
		node, disk := cluster.Nodes[0], identifiedDisk{inodeNumber: 1, resumed: make(chan struct{})}
		close(disk.resumed)
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			disk.FS = fs
			return disk
		}
		cluster.StartDepots(protocol.AllDepots)
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		blobs = append(blobs, cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))...)
		for range 270 {
			cluster.AppendCutoff()
		}
		cluster.Publish()
		waitForReadiness(t, cluster, node)
		restartStore := func(description string, isReadinessExpected bool, changeDirectory func()) {
			node.Stop()
			changeDirectory()
			disk.resumed = make(chan struct{})
			node.Start()
			time.Sleep(10 * time.Second)
			if isReady(node) != isReadinessExpected {
				t.Errorf("%s: readiness before the check of round 1 is %t, expected %t", description, !isReadinessExpected, isReadinessExpected)
			}
			close(disk.resumed)
			time.Sleep(10 * time.Second)
			waitForReadiness(t, cluster, node)
			requireHeldBlobs(t, node, blobs)
		}
		deleteRound := func(round string) { testutil.RequireNoError(t, node.FS.RemoveAll(teststores.BlobDirectory+"/"+round)) }
		restartStore("restart", true, func() {})
		restartStore("copy", false, func() { disk.inodeNumber++ })
		restartStore("restart of the copy", true, func() {})
		restartStore("loss of round 2", false, func() { deleteRound("2") })
	})
}

func TestRestartedStoreAwaitsTheLaterBlobsOfItsSibling(t *testing.T) {
	t.Parallel()
	for name, isSiblingDown := range map[string]bool{"full": false, "down": true} {
		t.Run(name, func(t *testing.T) { checkRestartFromSnapshot(t, isSiblingDown) })
	}
}

func checkRestartFromSnapshot(t *testing.T, isSiblingDown bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		resumed := make(chan struct{})
		close(resumed)
		c.Nodes[1].WrapFS = func(fs vfs.FS) vfs.FS { return identifiedDisk{FS: fs, inodeNumber: 1, resumed: resumed} }
		full, sibling, _ := startWithFullStore(t, c)
		time.Sleep(time.Second)
		sibling.Stop()
		snapshot := crashfs.Crash(sibling.FS)
		sibling.Start()
		blobs := c.commitUploads(slices.DeleteFunc(c.NewBlobs(20, testchain.FirstQuorum), func(blob teststores.Blob) bool { return c.RankNodes(0, blob)[0] != full }))
		c.CloseRound()
		time.Sleep(20 * time.Second) // The clock passes the time of the last block of the snapshot.
		c.StopDepots(0b10)           // It is the only source.
		sibling.Stop()
		if isSiblingDown {
			full.Stop()
		}
		sibling.FS = snapshot
		sibling.Start()
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "readiness of the snapshot", isReady(sibling), false)
		c.StartDepots(0b10)
		waitForReadiness(t, c.Cluster, sibling)
		requireHeldBlobs(t, sibling, blobs)

		c.startStores()
		c.isFull[full].Store(false)
		c.commitUploads(c.NewBlobs(20, testchain.FirstQuorum))
		c.StopDepots(0b1)
		sibling.Start()
		waitForReadiness(t, c.Cluster, sibling)
	})
}
