package localledger_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOtherValidatorsSendBlocksToALargeDepotOnlyWhileItsOwnIsBehind(t *testing.T) {
	for name, injectFault := range map[string]func(*teststores.Cluster){
		"stopped": func(cluster *teststores.Cluster) { cluster.StopValidators(1) },
		"withholding": func(cluster *teststores.Cluster) {
			cluster.SetFilter(1, func(item *httpapi.FeedItem) { *item = httpapi.FeedItem{} })
		},
		"without checkpoints": func(cluster *teststores.Cluster) {
			cluster.SetFilter(1, func(item *httpapi.FeedItem) { item.Checkpoint = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, startTime := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 3}), time.Now()
				var foreignBlockCount atomic.Int32
				cluster.SetFilter(testcommittee.AllDepots.Remove(0), func(item *httpapi.FeedItem) {
					if item.Block != nil {
						foreignBlockCount.Add(1)
					}
				})
				cluster.StartDepots(1)
				commitBlocks := func(count int) {
					for range count {
						time.Sleep(time.Second / 2)
						cluster.Append(testchain.StartTime.Add(protocol.NewMilliseconds(time.Since(startTime))))
						size := cluster.Publish()
						time.Sleep(time.Second / 2)
						for _, node := range cluster.ListNodes(1) {
							status := node.Daemon.GetStatus()
							testutil.RequireEqual(t, "checkpoint size", status.CheckpointSize, size)
							testutil.RequireEqual(t, "catching up", status.IsCatchingUp, false)
						}
					}
				}
				commitBlocks(12)
				foreignBlockCount.Store(0)
				commitBlocks(20)
				testutil.RequireEqual(t, "blocks from other validators", foreignBlockCount.Load(), 0)
				injectFault(cluster)
				commitBlocks(30)
			})
		})
	}
}

// The own validator is cut off from its peers, and the first validators of the other two feeds are hostile.
func TestFeedInStandbyReplacesAValidatorWithoutCheckpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, startTime := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 3}), time.Now()
		cluster.StartDepots(testcommittee.AllDepots)
		commitBlock := func() (size uint64) {
			time.Sleep(time.Second / 2)
			cluster.Append(testchain.StartTime.Add(protocol.NewMilliseconds(time.Since(startTime))))
			size = cluster.Publish()
			time.Sleep(time.Second / 2)
			return size
		}
		for range 12 {
			commitBlock()
		}
		cluster.SetFilter(0b001, func(item *httpapi.FeedItem) { *item = httpapi.FeedItem{} })
		cluster.SetFilter(0b110, func(item *httpapi.FeedItem) {
			time.Sleep(37 * time.Millisecond) // A heartbeat during a reconnection of the own feed would end standby.
			*item = httpapi.FeedItem{}
		})
		for range 20 {
			commitBlock()
		}
		for range 30 {
			size := commitBlock()
			for _, node := range cluster.ListNodes(1) {
				testutil.RequireEqual(t, "checkpoint size", node.Daemon.GetStatus().CheckpointSize, size)
			}
		}
	})
}
