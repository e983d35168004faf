package repair_test

import (
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Depots 1 to 3 lose their records after the takeover, and later restart while the store is stopped. Depots 4 and 5 are hostile.
func TestOnlyASnapshotFromBeforeATakeoverAwaitsTheStoppedSibling(t *testing.T) {
	t.Parallel()
	for name, hostileCount := range map[string]uint64{"hostile depots deny it": 0, "hostile depots invent one": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRestartsAfterTakeover(t, hostileCount) })
		})
	}
}

func checkRestartsAfterTakeover(t *testing.T, hostileCount uint64) {
	c := newSiblingCluster(t, 0b111111, 2, time.Hour)
	full, restored := c.Nodes[0], c.Nodes[1]
	for _, node := range c.ListNodes(0b110000) {
		node.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == repair.PathTakeovers {
					transport.WriteValue(writer, transport.CacheNever, hostileCount)
					return
				}
				honest.ServeHTTP(writer, request)
			})
		}
	}
	_, snapshot, blobs := startAfterTakeover(t, c)
	c.StopDepots(0b1110)
	for _, node := range c.ListNodes(0b1110) {
		testutil.RequireNoError(t, node.FS.Remove(teststores.BlobDirectory+"/takeovers-1"))
	}
	c.StartDepots(0b1110)
	time.Sleep(6 * time.Second)

	c.StopDepots(0b1)
	restored.Start()
	time.Sleep(2 * time.Second)
	testutil.RequireEqual(t, "readiness after a plain restart", isReady(restored), true)

	restored.Stop()
	c.StopDepots(0b1110)
	c.StartDepots(0b1110)
	restored.FS = snapshot
	for range 2 { // The second start has saved the greater count.
		restored.Start()
		for range 20 {
			testutil.RequireEqual(t, "readiness of the snapshot", isReady(restored), false)
			time.Sleep(100 * time.Millisecond)
		}
		testutil.RequireEqual(t, "awaited store", restored.Daemon.GetStatus().AwaitedStoreName, full.Store.Name)
		restored.Stop()
	}
	c.StartDepots(0b1)
	waitForReadiness(t, c.Cluster, restored)
	testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, blobs), 0)
}

// startAfterTakeover returns a store that has taken the blobs of its full sibling, and its disk from before that.
func startAfterTakeover(t *testing.T, c *siblingCluster) (node *teststores.Node, snapshot *crashfs.FS, blobs []teststores.Blob) {
	full, node := c.Nodes[0], c.Nodes[1]
	c.identifyFiles(node)
	c.startStores()
	blobs = c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum))
	c.CloseRound()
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

// The successor of a store that is about to move reports under the same key and name.
func TestGreaterTakeoverCountOfASuccessorIsNoRestore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1111, 2, time.Hour)
		node, _, _ := startAfterTakeover(t, c)
		c.isFull[c.Nodes[0]].Store(false)
		c.commitUploads(c.NewBlobs(12, testchain.FirstQuorum)) // A rebuilt store would await those of the sibling.
		c.CloseRound()
		time.Sleep(2 * time.Second)
		c.Nodes[0].Stop()
		reportTakeoverCount(t, c, node, 1000)
		time.Sleep(6 * time.Second)
		testutil.RequireEqual(t, "readiness", isReady(node), true)
		node.Stop()
		node.Start()
		time.Sleep(2 * time.Second)
		testutil.RequireEqual(t, "readiness after a restart", isReady(node), true)
	})
}

func TestFailedTakeoversDoNotHideARestore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1111, 2, time.Hour)
		node, snapshot, _ := startAfterTakeover(t, c)
		c.StopDepots(0b1110)
		node.Stop()
		node.FS = snapshot
		node.Start()
		time.Sleep(10 * time.Second)
		c.Nodes[0].Stop()
		c.StartDepots(0b1110)
		time.Sleep(7 * time.Second)
		testutil.RequireEqual(t, "awaited store", node.Daemon.GetStatus().AwaitedStoreName, c.Nodes[0].Store.Name)
	})
}

// reportTakeoverCount reports count to depots 1 to 3 under the name of node, and returns their lowest answer.
func reportTakeoverCount(t *testing.T, c *siblingCluster, node *teststores.Node, count uint64) uint64 {
	client := c.Stack.NewClient(transport.ClientOptions{Key: c.StoreKeys[node.DepotIndex]})
	defer client.Close()
	report := httpapi.FormatHeaderValue(&repair.TakeoverReport{StoreName: node.Store.Name, Count: count})
	lowestCount := uint64(math.MaxUint64)
	for _, other := range c.ListNodes(0b1110) {
		target := transport.NewPinnedTarget(other.Store.Address, c.StoreKeys[other.DepotIndex].GetPublicKey())
		request := transport.Request{Path: repair.PathTakeovers, Header: http.Header{repair.HeaderTakeovers: {report}}}
		lowestCount = min(lowestCount, *testutil.RequireValue(transport.FetchValue[uint64](t.Context(), client, target, request, 9)))
	}
	return lowestCount
}

// The other depots answer only after the takeover. The previous disk has the count that they remember.
func TestFirstTakeoverOfARebuiltStoreRaisesTheRememberedCount(t *testing.T) {
	t.Parallel()
	checkFirstTakeoverOfARebuiltStore(t, false)
}

func TestRestartDoesNotHideTheFirstTakeoverOfARebuiltStore(t *testing.T) {
	t.Parallel()
	checkFirstTakeoverOfARebuiltStore(t, true)
}

func checkFirstTakeoverOfARebuiltStore(t *testing.T, shouldRestart bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1111, 2, time.Hour)
		var isRefusing atomic.Bool
		for _, other := range c.ListNodes(0b1110) {
			other.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == repair.PathTakeovers && isRefusing.Load() {
						writer.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					honest.ServeHTTP(writer, request)
				})
			}
		}
		node, _, _ := startAfterTakeover(t, c)
		reportTakeoverCount(t, c, node, 1000)
		isRefusing.Store(true)
		rebuildStore(node)
		waitForReadiness(t, c.Cluster, node)
		if shouldRestart {
			node.Stop()
			node.Start()
		}
		isRefusing.Store(false)
		time.Sleep(11 * time.Second)
		testutil.RequireEqual(t, "remembered count has risen", reportTakeoverCount(t, c, node, 0) > 1000, true)
	})
}
