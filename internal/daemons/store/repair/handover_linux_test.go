package repair_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The read of all files stops at the result of round 2, so it has not reached the corrupt blob of round 1.
func TestRestartDuringTheReadOfAHandoverRepeatsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		node := cluster.Nodes[1]
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		runRounds(cluster, 1)
		unreadablePath := teststores.GetModelPath(cluster.Model.Hashes.Optimizer)
		runRounds(cluster, 1)
		var isReadable atomic.Bool
		injectError := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && operation.Path == unreadablePath && !isReadable.Load() {
				return syscall.EMFILE
			}
			return nil
		})
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			return identifiedDisk{FS: errorfs.Wrap(fs, injectError), inodeNumber: 1, resumed: newClosedChannel()}
		}
		node.Start()
		corruptFile(t, node, getBlobPath(blobs[0]))
		removeDepot(cluster, 0)
		for index, stopNode := range []func(){node.Stop, node.Crash, node.Stop} {
			time.Sleep(15 * time.Second)
			testutil.RequireEqual(t, "readiness during the read", isReady(node), true)
			testutil.RequireEqual(t, "completion during the read", isHandedOver(node), false)
			stopNode()
			isReadable.Store(index == 2)
			node.Start()
		}
		waitForHandover(t, node, blobs, cluster.Model.Hashes)
		node.Stop()
		data := make([]byte, len(blobs[0].Data))
		testutil.RequireNoError(t, node.OpenBlobs().ReadBlob(blobs[0].Key, data))
		testutil.RequireEqual(t, "blob after the handover", data, blobs[0].Data)
	})
}
