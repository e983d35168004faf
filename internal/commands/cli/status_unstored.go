package cli

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// fetchStoreOutputs includes the stores of the roster also with --store, because proposals count depots.
func (l *governedLedger) fetchStoreOutputs(ctx context.Context) []storeOutput {
	return fetchStoreOutputs(ctx, l.client.Client, l.client.GetDepotStatuses)
}

// loadStoreReports sets l.unstored and l.clockLead. Stores that are full serve no new block, and a clock that
// is ahead makes every block look old, so it asks only if the verified one is old.
func (l *governedLedger) loadStoreReports(ctx context.Context) {
	if !diagnosis.IsOlderThanIdleInterval(l.view.GetWallTime(), protocol.NewTimestamp(time.Now())) {
		return
	}
	now := protocol.NewTimestamp(time.Now())
	reports := listStoreReports(l.fetchStoreOutputs(ctx))
	l.unstored = *diagnosis.CombineUnstoredLedgers(l.client.GetCommittee(), reports)
	if median, isKnown := diagnosis.ComputeMedianHeldTime(l.client.GetCommittee(), reports); isKnown {
		l.clockLead = protocol.Milliseconds(max(0, now-median))
	}
}

// getCorrectedTime returns the local time without l.clockLead.
func (l *governedLedger) getCorrectedTime() protocol.Timestamp {
	return protocol.NewTimestamp(time.Now()).Add(-l.clockLead)
}

// getLatestEndpoints returns the endpoints of a depot to which the sequence number of getUnstoredSequence belongs.
func (l *governedLedger) getLatestEndpoints(depotIndex uint8) protocol.Endpoints {
	if depot := l.findUnstoredDepot(depotIndex); depot != nil {
		return depot.Endpoints
	}
	return l.view.Roster[depotIndex].Endpoints
}

// findUnstoredDepot returns what full stores report of a depot, or nil if that is older than the view. A replacement
// changes the endpoints without their sequence number.
func (l *governedLedger) findUnstoredDepot(depotIndex uint8) *httpapi.UnstoredDepot {
	depot, sequence := l.unstored.Depots[depotIndex], l.state.Record.DepotSequences[depotIndex]
	if depot != nil && (depot.Sequence > sequence || depot.Sequence == sequence && l.unstored.Round >= l.view.GetNetworkRound().Number) {
		return depot
	}
	return nil
}

// hasPendingReplacement reports whether a depot is replaced when the round of getLatestRoundNumber ends.
func (l *governedLedger) hasPendingReplacement(depotIndex uint8) bool {
	depot := l.findUnstoredDepot(depotIndex)
	return depot != nil && depot.HasPendingReplacement || l.hasServedReplacement(depotIndex)
}

// hasServedReplacement is hasPendingReplacement for a replacement that l.state includes.
func (l *governedLedger) hasServedReplacement(depotIndex uint8) bool {
	return l.state.IsDepotReplaced(int(depotIndex)) && l.getLatestRoundNumber() == l.view.GetNetworkRound().Number
}

// getUnstoredSequence returns the next sequence number for an action that can free a disk, and zero for
// others, whose authors must see the current state.
func getUnstoredSequence(unstored *httpapi.UnstoredLedger, action *protocol.Action) uint64 {
	switch {
	case action.SetRetention != nil:
		return unstored.Sequence + 1
	case action.SetEndpoints != nil && unstored.Depots[action.SetEndpoints.DepotIndex] != nil:
		return unstored.Depots[action.SetEndpoints.DepotIndex].Sequence + 1
	default:
		return 0
	}
}
