package repair_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// countIdleOperations returns the operations on the blobs of the closed rounds and of the open one in three idle minutes.
func countIdleOperations(t *testing.T, roundCount int) (closedCount, openCount int64) {
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1, 1, time.Hour)
		node, openPath := c.Nodes[0], fmt.Sprint(teststores.BlobDirectory, "/", roundCount+1)
		var closedOperations, openOperations atomic.Int64
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if strings.HasPrefix(operation.Path, openPath) {
					openOperations.Add(1)
				} else if strings.HasPrefix(operation.Path, teststores.BlobDirectory+"/") {
					closedOperations.Add(1)
				}
				return nil
			}))
		}
		for round := range roundCount + 1 {
			if round > 0 {
				c.AppendCutoff()
			}
			blob := c.NewBlob(0, testchain.FirstQuorum, 1)
			node.PutBlob(blob)
			c.AppendNext(blob.Entry)
		}
		c.Publish()
		node.Start()
		time.Sleep(30 * time.Second)
		testutil.RequireEqual(t, "unchecked rounds", node.Daemon.GetStatus().UncheckedRoundCount, 0)
		closedOperations.Store(0)
		openOperations.Store(0)
		for range 180 {
			time.Sleep(time.Second)
			node.Daemon.GetStatus()
		}
		closedCount, openCount = closedOperations.Load(), openOperations.Load()
		t.Logf("%d rounds: %d operations on closed rounds, %d on the open one", roundCount, closedCount, openCount)
	})
	return closedCount, openCount
}

func TestCostOfAnIdleStoreDoesNotGrowWithItsHistory(t *testing.T) {
	t.Parallel()
	shortCount, _ := countIdleOperations(t, 768)
	longCount, openCount := countIdleOperations(t, 1536)
	if shortCount == 0 || longCount > shortCount*11/10 {
		t.Errorf("twice the history takes %d operations, expected about %d", longCount, shortCount)
	}
	if openCount > 10 {
		t.Errorf("open round takes %d operations, expected at most 10", openCount)
	}
}
