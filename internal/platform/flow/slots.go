package flow

import (
	"slices"
	"time"
)

// The rates of admission follow the links. Where processors or disks are slower, they would start every
// transfer at once, and all would finish late, each with its connections and buffers. So an upload or a
// download also needs a slot, which it holds until it ends or its lease does. See journal/data-path.md.
const (
	// slotCount transfers of each kind keep the cores of a store busy.
	slotCount = 20
	// The leases expire at minSlotRate sent bytes per second. Slow units and hostile holders thus cannot
	// hold the rate below that, which exceeds a link of 1,000 Mbit/s.
	minSlotRate = 140e6
)

// transferSlots holds the slots that are taken.
type transferSlots []slotLease

// slotHolder is a *Job or a *Transfer.
type slotHolder interface{ GetAdmissionSize() int }

type slotLease struct {
	holder  slotHolder
	endTime time.Time
}

// GetAdmissionSize returns the bytes that the transfer is expected to send.
func (t *Transfer) GetAdmissionSize() int { return t.spec.Size }

// findNextSlot returns the lease that ends first, or the zero value if a slot is not taken.
func (s *transferSlots) findNextSlot() slotLease {
	if len(*s) < slotCount {
		return slotLease{}
	}
	return slices.MinFunc(*s, func(a, b slotLease) int { return a.endTime.Compare(b.endTime) })
}

// acquireSlot reports whether holder has got a slot.
func (s *transferSlots) acquireSlot(now time.Time, holder slotHolder) bool {
	previous, startTime := s.findNextSlot(), now
	if previous.endTime.After(now) {
		return false
	} else if previous.holder != nil {
		startTime = now.Add(-min(now.Sub(previous.endTime), AdvanceInterval)) // The caller notices an expiry that late.
		s.releaseSlot(previous.holder)
	}
	*s = append(*s, slotLease{holder: holder, endTime: startTime.Add(computeDuration(holder.GetAdmissionSize(), minSlotRate/slotCount))})
	return true
}

func (s *transferSlots) releaseSlot(holder slotHolder) {
	*s = slices.DeleteFunc(*s, func(lease slotLease) bool { return lease.holder == holder })
}
