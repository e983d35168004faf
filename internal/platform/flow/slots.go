package flow

import (
	"slices"
	"time"
)

// The rate of admission follows the links. Where processors or disks are slower, it would start every
// upload at once, and all would finish late, with a connection and buffers for each replica. So a job also
// needs a slot, which it holds until it ends or its lease does. See journal/data-path.md.
const (
	// slotCount uploads keep 32 cores busy for seven stores.
	slotCount = 20
	// The leases expire at minSlotRate replica bytes per second. Slow units and hostile holders thus cannot
	// hold the rate below that, which exceeds a link of 1,000 Mbit/s.
	minSlotRate = 140e6
)

// uploadSlots holds the slots that are taken.
type uploadSlots []slotLease

type slotLease struct {
	job     *Job
	endTime time.Time
}

// acquireSlot reports whether job has got a slot.
func (s *uploadSlots) acquireSlot(now time.Time, job *Job) bool {
	startTime := now
	if len(*s) == slotCount {
		oldest := slices.MinFunc(*s, func(a, b slotLease) int { return a.endTime.Compare(b.endTime) })
		if oldest.endTime.After(now) {
			return false
		}
		// The caller notices an expiry up to AdvanceInterval late.
		startTime = now.Add(-min(now.Sub(oldest.endTime), AdvanceInterval))
		s.releaseSlot(oldest.job)
	}
	*s = append(*s, slotLease{job: job, endTime: startTime.Add(computeDuration(job.GetAdmissionSize(), minSlotRate/slotCount))})
	return true
}

func (s *uploadSlots) releaseSlot(job *Job) {
	*s = slices.DeleteFunc(*s, func(lease slotLease) bool { return lease.job == job })
}
