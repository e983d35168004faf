package repair_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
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
		cluster.StartDepots(testcommittee.AllDepots)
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

// identifyFiles lets node tell a restart from a copy of its directory.
func (c *siblingCluster) identifyFiles(node *teststores.Node) {
	node.WrapFS = func(fs vfs.FS) vfs.FS {
		return identifiedDisk{FS: fillableDisk{fs, c.isFull[node]}, inodeNumber: 1, resumed: newClosedChannel()}
	}
}

// waitUntilLastBlockIsOld lets the clock pass the scripted block time. A restarted store takes a later block for current.
func waitUntilLastBlockIsOld(node *teststores.Node) {
	status := node.Daemon.GetStatus()
	time.Sleep(status.BlockTime.ToTime().Sub(status.Time.ToTime()) + time.Second)
}

func (c *siblingCluster) commitStores(storeIndexes ...int) {
	c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: teststores.NewEndpoints(0, storeIndexes...)}}))
}

func TestIntactStoreIsReadyIfAStoreWasAddedWhileItAndItsSiblingWereDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		node := c.Nodes[0]
		c.identifyFiles(node)
		c.startStores()
		c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		waitUntilLastBlockIsOld(node)
		c.StopDepots(0b1)
		c.commitStores(0, 1, 2)
		c.AddNode(0, teststores.NewEndpoints(0, 2).Stores[0]).Start()
		node.Start()
		time.Sleep(10 * time.Second)
		testutil.RequireNoError(t, new(node.Daemon.GetStatus()).CheckReadiness())
	})
}

// The handover brings the restored store old blobs of its full sibling, of which the ledger has no record.
func TestStoreThatIsRestoredFromBeforeTheEndOfAHandoverAwaitsAllRounds(t *testing.T) {
	t.Parallel()
	for name, isAfterRemoval := range map[string]bool{"before the removal": false, "after the removal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRestoreAfterHandover(t, isAfterRemoval) })
		})
	}
}

func checkRestoreAfterHandover(t *testing.T, isAfterRemoval bool) {
	c := newSiblingCluster(t, 0b11, 3, time.Hour)
	restored, former := c.Nodes[1], c.Nodes[2]
	c.identifyFiles(restored)
	c.startStores()
	c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum)) // The first store has its part of these.
	c.CloseRound()
	full, _, blobs := startWithFullStore(t, c)
	time.Sleep(3 * time.Second)
	former.Stop()
	c.StopDepots(0b10) // The handover has no source yet.
	if isAfterRemoval {
		c.commitStores(0, 1)
		c.CloseRound()
		time.Sleep(3 * time.Second)
	}
	waitUntilLastBlockIsOld(restored)
	restored.Stop()
	snapshot := crashfs.Crash(restored.FS)
	restored.Start()
	if !isAfterRemoval {
		c.commitStores(0, 1)
	}
	c.CloseRound()
	c.StartDepots(0b10)
	testutil.WaitUntil(t, "the handover is complete", func() bool {
		handover := restored.Daemon.GetStatus().Handover
		return handover != nil && handover.IsComplete
	})
	time.Sleep(3 * time.Second)

	full.Stop()
	restored.Stop()
	restored.Start()
	time.Sleep(10 * time.Second)
	testutil.RequireEqual(t, "readiness after a plain restart", isReady(restored), true)

	restored.Stop()
	restored.FS = snapshot
	restored.Start()
	time.Sleep(10 * time.Second)
	if c.countAbsentBlobs(0, blobs) == 0 {
		t.Fatal("snapshot lacks no blob")
	}
	if err := new(restored.Daemon.GetStatus()).CheckReadiness(); err == nil || !strings.Contains(err.Error(), `awaits the store "store-0"`) {
		t.Fatalf("readiness of the snapshot is %v, expected an error that names store-0", err)
	}
	full.Start()
	waitForReadiness(t, c.Cluster, restored)
	testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
}

// The restored store finds the stores of its snapshot in the roster, but has missed a handover.
func TestSnapshotFromBeforeAStoreWasRemovedAndListedAgainAwaitsAllRounds(t *testing.T) {
	t.Parallel()
	for name, storeLists := range map[string][][]int{"temporary store": {{0, 1, 2, 3}, {0, 1, 2}}, "store that returns": {{0, 1}, {0, 1, 2}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newSiblingCluster(t, 0b11, 3, time.Hour)
				node := c.Nodes[1]
				c.identifyFiles(node)
				c.startStores()
				c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
				c.CloseRound()
				time.Sleep(3 * time.Second)
				waitUntilLastBlockIsOld(node)
				c.StopDepots(0b1)
				for _, storeIndexes := range storeLists {
					c.AppendNext(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: teststores.NewEndpoints(0, storeIndexes...)}}))
				}
				c.Publish()
				node.Start()
				time.Sleep(10 * time.Second)
				testutil.RequireEqual(t, "awaited store", node.Daemon.GetStatus().AwaitedStoreName, "store-0")
			})
		})
	}
}

// Names decide which store holds a blob, so the restored store has missed two handovers.
func TestSnapshotFromBeforeASiblingWasRenamedAndRenamedBackAwaitsAllRounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		node := c.Nodes[1]
		c.identifyFiles(node)
		c.startStores()
		c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		waitUntilLastBlockIsOld(node)
		c.StopDepots(0b1)
		for _, name := range []string{"renamed", "store-0"} {
			endpoints := teststores.NewEndpoints(0, 0, 1)
			endpoints.Stores[0].Name = name
			c.AppendNext(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		}
		c.Publish()
		node.Start()
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "awaited store", node.Daemon.GetStatus().AwaitedStoreName, "store-0")
		c.Nodes[0].Start()
		waitForReadiness(t, c.Cluster, node)
		testutil.RequireEqual(t, "a handover is reported", node.Daemon.GetStatus().Handover != nil, false)
	})
}

// The full store and the successor record the blob as lost while the former store is down.
func TestHandoverAwaitsABlobOfAFullStoreThatIsOnlyOnTheFormerStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		successor := c.AddNode(0, teststores.NewEndpoints(0, 2).Stores[0])
		c.isFull[successor] = &atomic.Bool{}
		c.identifyFiles(c.Nodes[0])
		c.identifyFiles(successor)
		full, former, blobs := startWithFullStore(t, c)
		former.Stop()
		roster := *c.Chain.GetSnapshot().Roster
		roster[0].Endpoints = teststores.NewEndpoints(0, 0, 2)
		lastCopy := blobs[slices.IndexFunc(blobs, func(blob teststores.Blob) bool {
			return roster.RankStores(0, 1, blob.Key.Unit)[0].Name == full.Store.Name
		})]
		for _, node := range c.ListNodes(testcommittee.AllDepots.Remove(0)) {
			_ = node.FS.Remove(getBlobPath(lastCopy)) // Most stores lack it.
		}
		isComplete := func() bool {
			return full.Daemon.GetStatus().Handover.IsComplete && successor.Daemon.GetStatus().Handover.IsComplete
		}
		c.commitStores(0, 2)
		c.CloseRound()
		time.Sleep(6 * time.Second)
		var snapshot *crashfs.FS
		for _, node := range []*teststores.Node{full, successor} { // The losses are not saved.
			node.Stop()
			snapshot = crashfs.Crash(node.FS)
			node.Start()
		}
		time.Sleep(6 * time.Second)
		testutil.RequireEqual(t, "completion while the former store is down", isComplete(), false)
		testutil.RequireEqual(t, "lost blobs", full.Daemon.GetStatus().LostBlobCount, 1)

		var isServing atomic.Bool
		former.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, peers.PathBlobPrefix) && !isServing.Load() {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				honest.ServeHTTP(writer, request)
			})
		}
		former.Start()
		testutil.WaitUntil(t, "the blob is not lost", func() bool {
			return full.Daemon.GetStatus().LostBlobCount+successor.Daemon.GetStatus().LostBlobCount == 0
		})
		time.Sleep(3 * time.Second)
		testutil.RequireEqual(t, "completion while the download fails", isComplete(), false)
		isServing.Store(true)
		testutil.WaitUntil(t, "the handover is complete", isComplete)
		requireHeldBlobs(t, successor, []teststores.Blob{lastCopy})

		c.StopDepots(0b1)
		successor.FS = snapshot
		successor.Start()
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "readiness of the snapshot without the blob", isReady(successor), false)
	})
}

func TestStoreThatWasKilledBeforeSavingItsProgressIDCountsAsACopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		node, sibling := c.Nodes[0], c.Nodes[1]
		c.identifyFiles(node)
		c.startStores()
		blobs := c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		c.StopDepots(0b1)
		node.WrapFS = func(fs vfs.FS) vfs.FS { return identifiedDisk{FS: fs, inodeNumber: 2, resumed: newClosedChannel()} } // The ID is that of the previous file.
		node.Start()
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "awaited store", node.Daemon.GetStatus().AwaitedStoreName, sibling.Store.Name)
		sibling.Start()
		waitForReadiness(t, c.Cluster, node)
		testutil.RequireEqual(t, "awaited store", node.Daemon.GetStatus().AwaitedStoreName, "")
		waitForPlacement(t, c.Cluster, 0b1, blobs)
	})
}

// restoreFromBeforeASiblingLostItsBlobs reports whether the restored store is ready although its depot lacks blobs.
func restoreFromBeforeASiblingLostItsBlobs(t *testing.T, deletesProgress bool) (isReadyWithoutBlobs bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		full, restored := c.Nodes[0], c.Nodes[1]
		c.identifyFiles(restored)
		c.startStores()
		blobs := c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(2 * time.Second)
		restored.Stop()
		snapshot := crashfs.Crash(restored.FS)
		restored.Start()
		c.isFull[full].Store(true)
		rebuildStore(full)
		testutil.WaitUntil(t, "the sibling has taken the blobs", func() bool { return c.countAbsentBlobs(0, blobs) == 0 })
		c.StopDepots(0b1)
		if restored.FS = snapshot; deletesProgress {
			testutil.RequireNoError(t, snapshot.Remove(teststores.BlobDirectory+"/repair-progress"))
		}
		restored.Start()
		time.Sleep(5 * time.Second)
		isReadyWithoutBlobs = isReady(restored) && c.countAbsentBlobs(0, blobs) > 0
	})
	return isReadyWithoutBlobs
}

func TestRestoredStoreWithoutItsProgressFileAwaitsItsStoppedSibling(t *testing.T) {
	t.Parallel()
	testutil.RequireEqual(t, "readiness without the blobs", restoreFromBeforeASiblingLostItsBlobs(t, true), false)
}

func TestUnmarkedSnapshotAwaitsTheBlobsOfAStoppedFullSibling(t *testing.T) {
	t.Parallel()
	testutil.RequireEqual(t, "readiness without the blobs", restoreFromBeforeASiblingLostItsBlobs(t, false), false)
}

func newClosedChannel() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}

func TestRestartDuringTheCheckOfMissedRoundsDoesNotAwaitAStoppedSibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		node := c.Nodes[0]
		c.identifyFiles(node)
		c.startStores()
		c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(3 * time.Second)
		waitUntilLastBlockIsOld(node)
		c.StopDepots(0b1)
		for range 40 { // These exceed the rounds that a reader of the status checks at once.
			blobs := c.NewBlobs(2, testchain.FirstQuorum)
			c.StoreBlobs(0b10, blobs)
			c.CommitBlobs(blobs)
			c.CloseRound()
		}
		var isStalled atomic.Bool
		c.StopDepots(0b10)
		for _, source := range c.ListNodes(0b10) {
			source.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if isStalled.Load() && strings.HasPrefix(request.URL.Path, peers.PathBlobPrefix) {
						<-request.Context().Done()
						return
					}
					honest.ServeHTTP(writer, request)
				})
			}
		}
		isStalled.Store(true)
		c.StartDepots(0b10)
		node.Start()
		time.Sleep(3 * time.Second)
		node.Stop()
		isStalled.Store(false)
		node.Start()
		waitForReadiness(t, c.Cluster, node)
	})
}
