package validator

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// startWithSlowDisk starts a node whose later fsyncs take initialLatency, and returns the variable of that latency.
func (c *testCluster) startWithSlowDisk(nodeIndex int, initialLatency time.Duration) *atomic.Int64 {
	var latency atomic.Int64 // It is zero while Pebble opens and closes under a mutex, on which virtual time cannot wait.
	n := c.nodes[nodeIndex]
	n.config.FS = errorfs.Wrap(n.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(latency.Load()))
		}
		return nil
	}))
	c.startNodes(nodeIndex)
	synctest.Wait()
	latency.Store(int64(initialLatency))
	c.t.Cleanup(func() { latency.Store(0) })
	return &latency
}

// measureCommitTimes returns the sorted times from the submission of an update to its checkpoint. The updates go
// to node 0 with pauses, after the first seven have let the timers adapt.
func (c *testCluster) measureCommitTimes(count int, pause time.Duration) (times []time.Duration) {
	c.waitForOpenRound(0)
	for index := range 7 + count {
		time.Sleep(pause)
		startTime := time.Now()
		if c.commitUpdates(0, 1); index >= 7 {
			times = append(times, time.Since(startTime))
		}
	}
	slices.Sort(times)
	return times
}

// Every quorum needs the slow validator. Its two votes and the block take three fsyncs, one more if it
// leads, and two more if it must first skip the stopped leaders. A vote may also wait for a write in progress.
func TestSlowDiskBesideTwoStoppedValidatorsCostsFewFsyncsPerBlock(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 40)
				cluster.startWithSlowDisk(2, latency)
				cluster.startNodes(0, 1, 3, 4)
				times := cluster.measureCommitTimes(21, 0)
				median, worst := times[len(times)/2], times[len(times)-1]
				t.Logf("median %v, worst %v", median, worst)
				const forwardingDelay = 126 * time.Millisecond
				if median > 3*latency+forwardingDelay || worst > 6*latency+forwardingDelay {
					t.Errorf("median is %v and worst %v, expected at most 3 and 6 fsyncs of %v", median, worst, latency)
				}
				testutil.RequireEqual(t, "live peers of node 0", cluster.nodes[0].validator.GetStatus().LivePeerCount, 4)
			})
		})
	}
}

func TestSlowDiskOutsideTheQuorumDelaysNoBlockByAnFsync(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 60)
		cluster.startWithSlowDisk(2, 500*time.Millisecond)
		cluster.startNodes(0, 1, 3, 4, 5, 6)
		times := cluster.measureCommitTimes(42, 150*time.Millisecond)
		if worst := times[len(times)-1]; worst >= 500*time.Millisecond {
			t.Errorf("worst time is %v, expected less than one slow fsync", worst)
		}
	})
}

// The slow validator has a quorum of signatures for a stored block before its vote log covers that block.
func TestFeedOfASlowValidatorHasNoCheckpointBeyondItsBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 30)
		cluster.startWithSlowDisk(2, 100*time.Millisecond)
		cluster.startNodes(0, 1, 3, 4)
		slow, done := cluster.nodes[2].validator, make(chan struct{})
		go func() {
			defer close(done)
			cluster.measureCommitTimes(14, 0)
		}()
		for view := slow.view.Load(); ; view = slow.view.Load() {
			height := view.snapshot.Header.Height
			if view.checkpoint != nil && view.checkpoint.Checkpoint.Size > height+1 {
				t.Errorf("view at height %d has a checkpoint of size %d", height, view.checkpoint.Checkpoint.Size)
			}
			select {
			case <-view.replaced:
			case <-done:
				return
			}
		}
	})
}

func TestValidatorWithAHangingDiskSendsNoVoteAndBecomesStale(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		cluster.startNodes(0, 1, 3, 4)
		latency := cluster.startWithSlowDisk(2, 0)
		cluster.waitForOpenRound(0)
		time.Sleep(time.Second)
		latency.Store(int64(20 * time.Second)) // An idle block is due after 5 s.
		time.Sleep(15 * time.Second)
		status := cluster.nodes[0].validator.GetStatus()
		testutil.RequireEqual(t, "height without the hanging validator's vote", status.Height, 1)
		testutil.RequireEqual(t, "live peers of node 0", status.LivePeerCount, 3)
		if err := cluster.nodes[2].validator.CheckReadiness(); err == nil || !strings.Contains(err.Error(), "disk may hang") {
			t.Errorf("readiness is %v, expected an error that names the disk", err)
		}
	})
}
