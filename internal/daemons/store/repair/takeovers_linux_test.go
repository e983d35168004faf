package repair_test

import (
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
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
	c.identifyFiles(restored)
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
