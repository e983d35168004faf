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
	// Holders that are equally overloaded have no backlog, so their unacknowledged bytes are also
	// limited, to maxInFlightDuration of the outgoing link.
	maxInFlightDuration = 500 * time.Millisecond
)

// measureBacklogs sets the bytes that each depot lacks and another holder has acknowledged, and
// those that it was sent and has not acknowledged.
func (r *Replication) measureBacklogs(now time.Time) {
	toleratedLag := maxBacklogLag
	for _, holder := range r.depots {
		if now.Sub(holder.attestationTime) < lagDecayDuration {
			toleratedLag = min(toleratedLag, minBacklogLag+normalLagFactor*holder.finalLag)
		}
	}
	for depotIndex := range r.depots {
		holder := &r.depots[depotIndex]
		holder.backlog, holder.inFlightSize = 0, 0
		lateCount, timelyCount := 0, 0
		for _, job := range r.runningJobs {
			running := &job.streams[depotIndex]
			if !running.isRunning {
				continue
			}
			holder.inFlightSize += len(running.sendTimes) * protocol.SegmentSize
			holder.backlog += max(0, len(job.ackTimes)-running.ackedCount) * protocol.SegmentSize
			if job.getLag(now, running) > toleratedLag {
				lateCount++
			} else if now.Sub(running.startTime) > toleratedLag {
				timelyCount++
			}
		}
		if lateCount <= timelyCount { // Packet loss delays single streams, and a full link most of them.
			holder.backlog = 0
		}
	}
}

func (r *Replication) getBacklogCost(depotIndex int) time.Duration {
	return backlogCost * time.Duration(r.depots[depotIndex].backlog) / maxBacklog
}

// hasReadyHolders is false while job would need a depot whose window is full. Two hostile depots cannot
// cause that by themselves. A suspect depot is no alternative: its window is empty because jobs avoid it.
func (r *Replication) hasReadyHolders(job *Job) bool {
	usableCount, readyCount := 0, 0
	for depotIndex := range r.conditions.LiveDepots.All() {
		holder := &r.depots[depotIndex]
		if holder.minDebt >= float64(suspectBlobCount*getDebtUnit(job)) {
			continue
		}
		usableCount++
		if holder.backlog <= maxBacklog && computeDuration(job.HolderCount*holder.inFlightSize, r.getCapacity()) <= maxInFlightDuration {
			readyCount++
		}
	}
	return readyCount >= min(job.HolderCount, usableCount)
}
