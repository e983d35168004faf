package flow

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// The backlog of a holder acts as a window: it grows as soon as a thin link has too many streams,
// while lags and queues tell that seconds later. See journal/unequal-links.md.
const (
	// A holder within minBacklogLag of the fastest has no backlog, because it may only be farther away.
	minBacklogLag = 150 * time.Millisecond
	// maxBacklog is in bytes, and each multiple of it costs backlogCost.
	maxBacklog  = 500_000
	backlogCost = 100 * time.Millisecond
)

// measureBacklog returns the bytes that a depot lacks and another holder has acknowledged.
func (r *Replication) measureBacklog(depotIndex int) (size int) {
	if r.depots[depotIndex].lag <= minBacklogLag {
		return 0
	}
	for _, job := range r.runningJobs {
		if running := &job.streams[depotIndex]; running.isRunning {
			size += max(0, len(job.ackTimes)-running.ackedCount) * protocol.SegmentSize
		}
	}
	return size
}

func (r *Replication) getBacklogCost(depotIndex int) time.Duration {
	return backlogCost * time.Duration(r.depots[depotIndex].backlog) / maxBacklog
}

// hasReadyHolders is false while job would need a depot with more than maxBacklog. Two hostile
// depots cannot cause that by themselves.
func (r *Replication) hasReadyHolders(job *Job) bool {
	readyCount := 0
	for depotIndex := range r.conditions.LiveDepots.All() {
		if r.depots[depotIndex].backlog <= maxBacklog {
			readyCount++
		}
	}
	return readyCount >= min(job.HolderCount, r.conditions.LiveDepots.Len())
}
