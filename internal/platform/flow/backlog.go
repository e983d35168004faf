package flow

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// The backlog of a holder acts as a window: it grows as soon as a thin link has too many streams,
// while lags and queues tell that seconds later. See journal/unequal-links.md.
const (
	// A holder has no backlog within normalLagFactor times the lowest usual lag of any holder, which
	// packet loss causes, plus minBacklogLag for a longer route. That tolerance is at most maxBacklogLag.
	normalLagFactor = 4
	minBacklogLag   = 150 * time.Millisecond
	maxBacklogLag   = 3 * time.Second
	// maxBacklog is in bytes, and each multiple of it costs backlogCost.
	maxBacklog  = 500_000
	backlogCost = 100 * time.Millisecond
)

// measureBacklogs sets the bytes that each depot lacks and another holder has acknowledged.
func (r *Replication) measureBacklogs(now time.Time) {
	toleratedLag := maxBacklogLag
	for _, holder := range r.depots {
		if now.Sub(holder.attestationTime) < lagDecayDuration {
			toleratedLag = min(toleratedLag, minBacklogLag+normalLagFactor*holder.finalLag)
		}
	}
	for depotIndex := range r.depots {
		holder := &r.depots[depotIndex]
		holder.backlog = 0
		for _, job := range r.runningJobs {
			if running := &job.streams[depotIndex]; running.isRunning && holder.lag > toleratedLag {
				holder.backlog += max(0, len(job.ackTimes)-running.ackedCount) * protocol.SegmentSize
			}
		}
	}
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
