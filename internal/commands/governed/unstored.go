package governed

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// FetchOutputs includes the stores of the roster also with --store, because proposals count depots.
func (l *Ledger) FetchStoreOutputs(ctx context.Context) []storestatus.Output {
	return storestatus.FetchOutputs(ctx, l.Client.Client, l.Client.GetDepotStatuses)
}

// loadStoreReports sets l.Unstored and l.clockLead. Stores that are full serve no new block, and a clock that
// is ahead makes every block look old, so it asks only if the verified one is old.
func (l *Ledger) loadStoreReports(ctx context.Context) {
	if !diagnosis.IsOlderThanIdleInterval(l.View.GetWallTime(), protocol.NewTimestamp(time.Now())) {
		return
	}
	now := protocol.NewTimestamp(time.Now())
	reports := storestatus.ListReports(l.FetchStoreOutputs(ctx))
	l.Unstored = *diagnosis.CombineUnstoredLedgers(l.Client.GetCommittee(), reports)
	if median, isKnown := diagnosis.ComputeMedianHeldTime(l.Client.GetCommittee(), reports); isKnown {
		l.clockLead = protocol.Milliseconds(max(0, now-median))
	}
}

// getCorrectedTime returns the local time without l.clockLead.
func (l *Ledger) getCorrectedTime() protocol.Timestamp {
	return protocol.NewTimestamp(time.Now()).Add(-l.clockLead)
}

// GetLatestEndpoints returns the endpoints of a depot to which the sequence number of GetUnstoredSequence belongs.
func (l *Ledger) GetLatestEndpoints(depotIndex uint8) protocol.Endpoints {
	if depot := l.findUnstoredDepot(depotIndex); depot != nil {
		return depot.Endpoints
	}
	return l.View.Roster[depotIndex].Endpoints
}

// findUnstoredDepot returns what full stores report of a depot, or nil if that is older than the view. A replacement
// changes the endpoints without their sequence number.
func (l *Ledger) findUnstoredDepot(depotIndex uint8) *httpapi.UnstoredDepot {
	depot, sequence := l.Unstored.Depots[depotIndex], l.State.Record.DepotSequences[depotIndex]
	if depot != nil && (depot.Sequence > sequence || depot.Sequence == sequence && l.Unstored.Round >= l.View.GetNetworkRound().Number) {
		return depot
	}
	return nil
}

// hasPendingReplacement reports whether a depot is replaced when the round of getLatestRoundNumber ends.
func (l *Ledger) hasPendingReplacement(depotIndex uint8) bool {
	depot := l.findUnstoredDepot(depotIndex)
	return depot != nil && depot.HasPendingReplacement || l.hasServedReplacement(depotIndex)
}

// hasServedReplacement is hasPendingReplacement for a replacement that l.State includes.
func (l *Ledger) hasServedReplacement(depotIndex uint8) bool {
	return l.State.IsDepotReplaced(int(depotIndex)) && l.getLatestRoundNumber() == l.View.GetNetworkRound().Number
}

// GetUnstoredSequence returns the next sequence number for an action that can free a disk, and zero for
// others, whose authors must see the current state.
func GetUnstoredSequence(unstored *httpapi.UnstoredLedger, action *protocol.Action) uint64 {
	switch {
	case action.SetRetention != nil:
		return unstored.Sequence + 1
	case action.SetEndpoints != nil && unstored.Depots[action.SetEndpoints.DepotIndex] != nil:
		return unstored.Depots[action.SetEndpoints.DepotIndex].Sequence + 1
	default:
		return 0
	}
}

// getLatestRoundNumber includes the rounds that full stores do not serve.
func (l *Ledger) getLatestRoundNumber() uint64 {
	return max(l.View.GetNetworkRound().Number, l.Unstored.Round)
}
