package repair_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// fillableDisk is below the reserve for blobs while isFull is set. It always has space for models.
type fillableDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d fillableDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	if d.isFull.Load() {
		return pebblevfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 1 << 40}, nil
	}
	return pebblevfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40}, nil
}

// siblingCluster has several stores in each of its running depots, all with a fillableDisk. Its rounds are
// void, so they need no quorum of stores.
type siblingCluster struct {
	*teststores.Cluster
	depots protocol.DepotSet
	isFull map[*teststores.Node]*atomic.Bool
}

// newSiblingCluster starts no store. Those of other depots than depots never run, which saves most of the probes.
func newSiblingCluster(t *testing.T, depots protocol.DepotSet, storesPerDepot int, repairDelay time.Duration) *siblingCluster {
	c := &siblingCluster{depots: depots, isFull: map[*teststores.Node]*atomic.Bool{}}
	c.Cluster = teststores.NewCluster(t, teststores.Options{StoresPerDepot: storesPerDepot, ChangeConfig: func(config *protocol.Config) {
		config.Parameters.MinUpdates, config.Parameters.RepairDelay = 60, protocol.NewMilliseconds(repairDelay)
	}})
	for _, node := range c.Nodes {
		isFull := &atomic.Bool{}
		c.isFull[node], node.WrapFS = isFull, func(fs vfs.FS) vfs.FS { return fillableDisk{fs, isFull} }
	}
	return c
}

func (c *siblingCluster) startStores() {
	c.StartDepots(c.depots)
	c.WaitForModel(c.depots)
}

// commitUploads gives each blob to the first running store with space of each holder, as an upload does.
// It omits a blob that a holder cannot take.
func (c *siblingCluster) commitUploads(blobs []teststores.Blob) (committed []teststores.Blob) {
	for _, blob := range blobs {
		var targets []*teststores.Node
		for depotIndex := range (blob.Holders & c.depots).All() {
			nodes := c.RankNodes(depotIndex, blob)
			if index := slices.IndexFunc(nodes, func(node *teststores.Node) bool { return node.Daemon != nil && !c.isFull[node].Load() }); index >= 0 {
				targets = append(targets, nodes[index])
			}
		}
		if len(targets) == (blob.Holders & c.depots).Len() {
			for _, node := range targets {
				node.PutBlob(blob)
			}
			committed = append(committed, blob)
		}
	}
	c.CommitBlobs(committed)
	return committed
}

// countAbsentBlobs counts the blobs that the depot attested and that none of its disks has.
func (c *siblingCluster) countAbsentBlobs(depotIndex int, blobs []teststores.Blob) (count int) {
	for _, blob := range blobs {
		if blob.Holders.Contains(depotIndex) && !slices.ContainsFunc(c.RankNodes(depotIndex, blob), func(node *teststores.Node) bool { return node.HasBlob(blob) }) {
			count++
		}
	}
	return count
}

// startWithFullStore returns a finished round of blobs that belong to the full first store, and that the second holds.
func startWithFullStore(t *testing.T, c *siblingCluster) (full, sibling *teststores.Node, blobs []teststores.Blob) {
	full, sibling = c.Nodes[0], c.Nodes[1]
	c.startStores()
	c.isFull[full].Store(true)
	time.Sleep(2 * time.Second)
	blobs = c.commitUploads(slices.DeleteFunc(c.NewBlobs(40, testchain.FirstQuorum), func(blob teststores.Blob) bool { return c.RankNodes(0, blob)[0] != full }))
	c.CloseRound()
	waitForReadiness(t, c.Cluster, sibling)
	return full, sibling, blobs
}

func TestRebuiltStoreIsReadyOnlyOnceItsDepotHasTheBlobsOfASibling(t *testing.T) {
	t.Parallel()
	for name, rebuild := range map[string]func(c *siblingCluster, full, sibling *teststores.Node){
		"its own disk is full at first": func(c *siblingCluster, _, sibling *teststores.Node) {
			c.isFull[sibling].Store(true)
			rebuildStore(sibling)
			time.Sleep(5 * time.Second)
			c.isFull[sibling].Store(false)
		},
		"the sibling has space for a moment": func(c *siblingCluster, full, sibling *teststores.Node) {
			c.StopDepots(0b10) // It is the only source.
			c.isFull[full].Store(false)
			rebuildStore(sibling)
			time.Sleep(5 * time.Second)
			c.isFull[full].Store(true)
			c.StartDepots(0b10)
		},
		"the sibling is down": func(_ *siblingCluster, full, sibling *teststores.Node) {
			full.Stop()
			rebuildStore(sibling)
			time.Sleep(10 * time.Second)
			full.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newSiblingCluster(t, 0b11, 2, time.Hour)
				full, sibling, blobs := startWithFullStore(t, c)
				rebuild(c, full, sibling)
				waitForReadiness(t, c.Cluster, sibling)
				testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
			})
		})
	}
}

func TestRebuiltStoreDoesNotAwaitTheRetryDelayOfASiblingThatHasSpaceAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, 20*time.Second) // Probes report the blobs to the full store.
		full, sibling, blobs := startWithFullStore(t, c)
		time.Sleep(35 * time.Second)
		c.isFull[full].Store(false)
		rebuildStore(sibling)
		time.Sleep(8 * time.Second)
		testutil.RequireEqual(t, "readiness", isReady(sibling), true)
		testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
	})
}

func TestRebuiltStoreReportsALostBlobOfItsFullSiblingAndIsReady(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		_, sibling, blobs := startWithFullStore(t, c)
		for _, node := range c.Nodes {
			_ = node.FS.Remove(getBlobPath(blobs[0])) // Most stores lack it.
		}
		rebuildStore(sibling)
		waitForReadiness(t, c.Cluster, sibling)
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "lost blobs", sibling.Daemon.GetStatus().LostBlobCount, 1)
		requireHeldBlobs(t, sibling, blobs[1:])
		c.RankNodes(1, blobs[0])[0].PutBlob(blobs[0])
		testutil.WaitUntil(t, "the restored blob is not lost", func() bool { return sibling.Daemon.GetStatus().LostBlobCount == 0 })
		requireHeldBlobs(t, sibling, blobs)
	})
}

func TestStoreTakesTheSubstituteCopiesOfItsFullSibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b110_0001, 2, time.Second) // Four of the five holders are lost.
		c.startStores()
		blobs, substitutes := c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum)), c.ListNodes(0b100_0000)
		c.isFull[substitutes[0]].Store(true)
		c.CloseRound()
		for _, blob := range blobs {
			testutil.WaitUntil(t, "the store with space has the copy", func() bool { return substitutes[1].HasBlob(blob) })
		}
	})
}

func TestFullStoreIsNotLostWhileItsSiblingHoldsItsBlobs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, 4*time.Second)
		_, sibling, _ := startWithFullStore(t, c)
		time.Sleep(10 * time.Second)
		const stoppedCount = 10
		for _, observer := range []*teststores.Node{sibling, c.Nodes[2]} {
			testutil.RequireEqual(t, "lost stores", observer.GetMetric("fedledger_repair_lost_stores", ""), stoppedCount)
		}
		sibling.Stop()
		testutil.WaitUntil(t, "both stores are lost", func() bool { return c.Nodes[2].GetMetric("fedledger_repair_lost_stores", "") == stoppedCount+2 })
	})
}

func TestHandoverBesideAFullStoreIsCompleteOnceTheDepotHasEachBlob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		full, former, blobs := startWithFullStore(t, c)
		endpoints := teststores.NewEndpoints(0, 0, 2)
		successor := c.AddNode(0, endpoints.Stores[1])
		c.StopDepots(0b10)
		former.Stop()
		successor.Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		time.Sleep(10 * time.Second)
		for _, node := range []*teststores.Node{full, successor} {
			testutil.RequireEqual(t, "completion without a source", node.Daemon.GetStatus().Handover.IsComplete, false)
		}
		former.Start()
		for _, node := range []*teststores.Node{full, successor} {
			testutil.WaitUntil(t, "the handover is complete at "+node.Store.Name, func() bool { return node.Daemon.GetStatus().Handover.IsComplete })
			testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
		}
	})
}

func TestFullStoreReportsItsLostBlobAndCompletesAHandover(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		full, _, blobs := startWithFullStore(t, c)
		endpoints := teststores.NewEndpoints(0, 0, 2)
		roster := *c.Chain.GetSnapshot().Roster
		roster[0].Endpoints = endpoints
		lost := blobs[slices.IndexFunc(blobs, func(blob teststores.Blob) bool {
			return roster.RankStores(0, 1, blob.Key.Unit)[0].Name == full.Store.Name
		})]
		for _, node := range c.Nodes {
			_ = node.FS.Remove(getBlobPath(lost)) // Most stores lack it.
		}
		c.AddNode(0, endpoints.Stores[1]).Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		time.Sleep(10 * time.Second)
		status := full.Daemon.GetStatus()
		testutil.RequireEqual(t, "lost blobs", status.LostBlobCount, 1)
		testutil.RequireEqual(t, "completion of the handover", status.Handover.IsComplete, true)
	})
}

func TestStoreFetchesTheBlobsOfASiblingThatIsRebuiltOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		c.startStores()
		blobs := c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))
		c.CloseRound()
		time.Sleep(2 * time.Second)
		c.isFull[c.Nodes[0]].Store(true)
		rebuildStore(c.Nodes[0])
		time.Sleep(10 * time.Second) // Scrubbing starts after a minute.
		requireHeldBlobs(t, c.Nodes[1], blobs)
	})
}

func TestSuccessorsThatKeepTheirNamesDoNotRelyOnEachOthersPredecessors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 3, time.Hour)
		full, _, blobs := startWithFullStore(t, c)
		endpoints, remaining := teststores.NewEndpoints(0, 0, 1, 2), []*teststores.Node{full}
		for _, blob := range blobs {
			c.Nodes[1].PutBlob(blob)
			c.Nodes[2].PutBlob(blob)
		}
		for index := 1; index < len(endpoints.Stores); index++ {
			endpoints.Stores[index].Address = fmt.Sprintf("moved-%d.invalid:7443", index)
			successor := c.AddNode(0, endpoints.Stores[index])
			successor.Start()
			waitForReadiness(t, c.Cluster, successor)
			remaining = append(remaining, successor)
		}
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		c.CloseRound()
		for _, node := range remaining {
			testutil.WaitUntil(t, "the handover is complete at "+node.Store.Name, func() bool {
				handover := node.Daemon.GetStatus().Handover
				return handover != nil && handover.IsComplete
			})
		}
		testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
	})
}

func TestStoreReplacesACorruptBlobOfItsFullSibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Second)
		c.startStores()
		blob := c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))[0]
		c.CloseRound()
		nodes := c.RankNodes(0, blob)
		c.isFull[nodes[0]].Store(true)
		corruptFile(t, nodes[0], getBlobPath(blob))
		testutil.WaitUntil(t, "the sibling has the blob", func() bool { return nodes[1].HasBlob(blob) })
	})
}

func TestStoreStaysReadyWhileItsSiblingIsDownOrRebuilt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		c.startStores()
		node, sibling := c.Nodes[0], c.Nodes[1]
		waitForReadiness(t, c.Cluster, node)
		time.Sleep(time.Second)
		blobs := c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		sibling.Stop()
		c.CloseRound()
		for range 2 {
			for range 200 {
				time.Sleep(50 * time.Millisecond)
				testutil.RequireEqual(t, "catching up", node.Daemon.GetStatus().IsCatchingUp, false)
			}
			if sibling.Daemon == nil {
				sibling.FS = crashfs.New()
				sibling.Start()
			}
		}
		waitForPlacement(t, c.Cluster, 0b1, blobs)
	})
}

func TestIntactStoreStaysReadyIfAStoreIsAddedWhileItsSiblingIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b11, 2, time.Hour)
		c.startStores()
		c.commitUploads(c.NewBlobs(21, testchain.FirstQuorum))
		c.CloseRound()
		waitForReadiness(t, c.Cluster, c.Nodes[0])
		c.Nodes[1].Stop()
		endpoints := teststores.NewEndpoints(0, 0, 1, 2)
		c.AddNode(0, endpoints.Stores[2]).Start()
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		waitForReadiness(t, c.Cluster, c.Nodes[0])
	})
}

// The operator rebuilds one store at a time, and continues as soon as that is ready.
func TestRollingRebuildsBesideFullAndStoppedSiblingsLoseNoBlob(t *testing.T) {
	t.Parallel()
	for seed := range uint64(siblingSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRollingRebuilds(t, seed) })
		})
	}
}

const siblingSeedCount = 6

func checkRollingRebuilds(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	// Only two depots have the blobs. With the short delay, stopped and full stores count as lost.
	c := newSiblingCluster(t, 0b11, 2+int(seed%3/2), []time.Duration{time.Hour, 20 * time.Second}[seed%2])
	c.startStores()
	for _, node := range c.Nodes {
		c.isFull[node].Store(node.Store.Name == "store-0")
	}
	var blobs []teststores.Blob
	for step := range 8 {
		if step%3 == 0 {
			c.CloseRound()
			blobs = append(blobs, c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))...)
		}
		depotIndex := random.IntN(c.depots.Len())
		nodes := c.ListNodes(protocol.DepotSet(0).Add(depotIndex))
		rebuilt := nodes[random.IntN(len(nodes))]
		isRebuilding := false
		// The readiness of the rebuilt store ends the wait at once, whatever faults remain.
		runFor := func(duration time.Duration) (hasBecomeReady bool) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if isRebuilding && rebuilt.Daemon != nil && !rebuilt.Daemon.GetStatus().IsCatchingUp {
					return true
				}
			}
			return false
		}
		hasBecomeReady := false
		for event := 0; event < 8 && !hasBecomeReady; event++ {
			switch node, kind := nodes[random.IntN(len(nodes))], random.IntN(4); {
			case event == 2:
				if isRebuilding = true; rebuilt.Daemon != nil {
					rebuilt.Stop()
				}
				rebuilt.FS = crashfs.New()
				rebuilt.Start()
			case node.Daemon == nil:
				node.Start()
			case kind == 0:
				node.Crash()
			default:
				c.isFull[node].Store(!c.isFull[node].Load())
			}
			hasBecomeReady = runFor(time.Duration(random.IntN(3000)) * time.Millisecond)
		}
		if !hasBecomeReady {
			c.isFull[rebuilt].Store(false)
			c.startStores()
			if !runFor(2 * time.Minute) {
				t.Fatalf("step %d: %s is not ready, with status %+v", step, rebuilt.Store.Address, rebuilt.Daemon.GetStatus())
			}
		}
		if count := c.countAbsentBlobs(depotIndex, blobs); count > 0 {
			t.Fatalf("step %d: %s is ready, but no disk of its depot has %d blobs", step, rebuilt.Store.Address, count)
		}
		c.isFull[rebuilt].Store(false)
		c.startStores()
	}
	for _, isFull := range c.isFull {
		isFull.Store(false)
	}
	c.CloseRound()
	time.Sleep(15 * time.Second)
	waitForPlacement(t, c.Cluster, c.depots, blobs)
}

func TestStoreSyncsTheRecordOfAKilledProcessBeforeItsSiblingDeletesTheBlob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1, 2, time.Hour)
		c.startStores()
		blob := c.commitUploads(c.NewBlobs(1, testchain.FirstQuorum))[0]
		c.CloseRound()
		time.Sleep(time.Second)
		c.StopDepots(c.depots)
		nodes := c.RankNodes(0, blob)
		testutil.RequireNoError(t, nodes[0].FS.Remove(getBlobPath(blob)))
		testutil.RequireNoError(t, vfs.SyncDirectory(nodes[0].FS, teststores.BlobDirectory+"/1"))
		pack := testutil.RequireValue(nodes[0].FS.Create(fmt.Sprintf("%s/1/blobs-%d-1.pack", teststores.BlobDirectory, len(blob.Data)), vfs.Category))
		testutil.RequireValue(pack.Write(slices.Concat(blob.Key.Unit[:], binary.BigEndian.AppendUint32(nil, uint32(blob.Key.Loss)), blob.Key.Blob[:], blob.Data)))
		nodes[1].PutBlob(blob)
		c.startStores()
		testutil.WaitUntil(t, "the sibling has handed the blob over", func() bool { return !nodes[1].HasBlob(blob) })
		nodes[0].Crash()
		testutil.RequireEqual(t, "blob after a power loss", nodes[0].HasBlob(blob), true)
	})
}

func TestStoreRewritesTheRecordOfAKilledProcessIfItsFsyncFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1, 1, time.Hour)
		node := c.Nodes[0]
		c.startStores()
		blob := c.commitUploads(c.NewBlobs(1, testchain.FirstQuorum))[0]
		c.CloseRound()
		time.Sleep(time.Second)
		node.Stop()
		testutil.RequireNoError(t, node.FS.Remove(getBlobPath(blob)))
		testutil.RequireNoError(t, vfs.SyncDirectory(node.FS, teststores.BlobDirectory+"/1"))
		packPath := fmt.Sprintf("%s/1/blobs-%d-1.pack", teststores.BlobDirectory, len(blob.Data))
		pack := testutil.RequireValue(node.FS.Create(packPath, vfs.Category))
		testutil.RequireValue(pack.Write(slices.Concat(blob.Key.Unit[:], binary.BigEndian.AppendUint32(nil, uint32(blob.Key.Loss)), blob.Key.Blob[:], blob.Data)))
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSync && operation.Path == packPath {
					return syscall.EIO
				}
				return nil
			}))
		}
		node.Start()
		waitForReadiness(t, c.Cluster, node)
		node.Crash()
		testutil.RequireEqual(t, "blob after a power loss", node.HasBlob(blob), true)
	})
}

// The full store also lacks more blobs of the round than the failures after which a check ends.
func TestFullStoreWithdrawsALossAndHandsBlobsOverInALargeRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, testcommittee.AllDepots, 2, time.Hour)
		full, sibling := c.Nodes[0], c.Nodes[1]
		c.isFull[full].Store(true)
		blobs := c.NewBlobs(59, testchain.FirstQuorum)
		lost := blobs[slices.IndexFunc(blobs, func(blob teststores.Blob) bool { return c.RankNodes(0, blob)[0] == full })]
		misplaced := blobs[slices.IndexFunc(blobs, func(blob teststores.Blob) bool { return c.RankNodes(0, blob)[0] == sibling })]
		for _, blob := range blobs {
			if blob.Key != lost.Key {
				sibling.PutBlob(blob)
				c.StoreBlobs(testcommittee.AllDepots.Remove(0), []teststores.Blob{blob})
			}
		}
		full.PutBlob(misplaced)
		c.CommitBlobs(blobs)
		c.CloseRound()
		c.startStores()
		testutil.WaitUntil(t, "the full store has handed the blob of its sibling over", func() bool { return !full.HasBlob(misplaced) })
		testutil.WaitUntil(t, "the blob is lost", func() bool { return full.Daemon.GetStatus().LostBlobCount == 1 })
		c.RankNodes(1, lost)[0].PutBlob(lost)
		testutil.WaitUntil(t, "the restored blob is not lost", func() bool { return full.Daemon.GetStatus().LostBlobCount == 0 })
	})
}
