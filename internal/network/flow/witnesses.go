package flow

import (
	"github.com/ciderlane/fedledger/protocol"
)

// Witnesses holds the number of segments of an upload that each depot has signed for.
type Witnesses [protocol.MaxDepotCount]int

// CountProven returns the number of segments that f depots other than the entry depot hold. One
// of the f + 1 is honest, so the unit never sends those again.
func (w *Witnesses) CountProven(committee protocol.Committee, entryIndex int) int {
	others := *w
	others[entryIndex] = 0
	return protocol.SelectGreatest(committee, others, committee.GetMaxFaultyCount())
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
