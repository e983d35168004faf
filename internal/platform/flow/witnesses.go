package flow

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Witnesses holds the number of segments of an upload that each depot has signed for.
type Witnesses [protocol.DepotCount]int

// CountProven returns the number of segments that two depots other than the entry depot hold. One
// of the three is honest, so the unit never sends those again.
func (w *Witnesses) CountProven(entryIndex int) int {
	others := *w
	others[entryIndex] = 0
	slices.Sort(others[:])
	return others[len(others)-protocol.MaxFaultyDepots]
}

// GetSendLimit returns the number of segments that a unit may have sent to an entry store at which
// it began with firstIndex. What exceeds provenCount is lost if the store is hostile, so the store
// earns that credit with proofs.
func GetSendLimit(firstIndex, provenCount int) int {
	newlyProvenCount := max(0, provenCount-firstIndex)
	return firstIndex + newlyProvenCount + min(minUploadWindow+2*newlyProvenCount, maxUploadWindow)
}

// ListDepots returns the depots that hold a segment.
func (w *Witnesses) ListDepots() (depots protocol.DepotSet) {
	for depotIndex, segmentCount := range w {
		if segmentCount > 0 {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}
