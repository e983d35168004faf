package cli

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// fetchUnstoredLedger returns what full stores know beyond the head that they serve. Stores that are
// full serve no new block, so it asks only if the verified one is old.
func fetchUnstoredLedger(ctx context.Context, lightClient *client.Client) *httpapi.UnstoredLedger {
	view := lightClient.GetView()
	if !diagnosis.IsOlderThanIdleInterval(view.GetState().ToWallTime(view.Head.Last.Header.Time), protocol.NewTimestamp(time.Now())) {
		return &httpapi.UnstoredLedger{}
	}
	return diagnosis.CombineUnstoredLedgers(listStoreReports(fetchStoreOutputs(ctx, lightClient)))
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
	if depot != nil && (depot.Sequence > sequence || depot.Sequence == sequence && l.unstored.Round >= l.view.GetRound().Number) {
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
	return l.state.IsDepotReplaced(int(depotIndex)) && l.getLatestRoundNumber() == l.view.GetRound().Number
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
