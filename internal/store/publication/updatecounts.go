package publication

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// updateCounts counts how often a sum holds each update of a holder set.
type updateCounts struct {
	// updates is sorted by unit, and counts is parallel to it.
	updates []protocol.CommittedUpdate
	counts  []int
}

func newUpdateCounts(updates []protocol.CommittedUpdate) *updateCounts {
	return &updateCounts{updates: updates, counts: make([]int, len(updates))}
}

// addMembers counts members. If one is not in the holder set, it counts none and returns false.
func (c *updateCounts) addMembers(members []protocol.PublicKey) bool {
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

func (c *updateCounts) listMissing() (missing []protocol.CommittedUpdate) {
	for index, count := range c.counts {
		if count == 0 {
			missing = append(missing, c.updates[index])
		}
	}
	return missing
}

// listRepeated lists an update once for each time that it was counted after the first.
func (c *updateCounts) listRepeated() (repeated []protocol.CommittedUpdate) {
	for index, count := range c.counts {
		for range count - 1 {
			repeated = append(repeated, c.updates[index])
		}
	}
	return repeated
}
