package runningsums

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// UpdateCounts counts how often a sum holds each update of a holder set.
type UpdateCounts struct {
	// updates is sorted by unit, and counts is parallel to it.
	updates []protocol.CommittedUpdate
	counts  []int
}

// NewUpdateCounts returns counts of zero for updates, which is sorted by unit.
func NewUpdateCounts(updates []protocol.CommittedUpdate) *UpdateCounts {
	return &UpdateCounts{updates: updates, counts: make([]int, len(updates))}
}

// AddMembers counts members. If one is not in the holder set, it counts none and returns false.
func (c *UpdateCounts) AddMembers(members []protocol.PublicKey) bool {
	counts := slices.Clone(c.counts)
	for _, unit := range members {
		index, isFound := slices.BinarySearchFunc(c.updates, unit, func(update protocol.CommittedUpdate, unit protocol.PublicKey) int {
			return update.Unit.Compare(unit)
		})
		if !isFound {
			return false
		}
		counts[index]++
	}
	c.counts = counts
	return true
}

// ListMissing lists the updates that were not counted.
func (c *UpdateCounts) ListMissing() (missing []protocol.CommittedUpdate) {
	for index, count := range c.counts {
		if count == 0 {
			missing = append(missing, c.updates[index])
		}
	}
	return missing
}

// ListRepeated lists an update once for each time that it was counted after the first.
func (c *UpdateCounts) ListRepeated() (repeated []protocol.CommittedUpdate) {
	for index, count := range c.counts {
		for range count - 1 {
			repeated = append(repeated, c.updates[index])
		}
	}
	return repeated
}
