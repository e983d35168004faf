package diagnosis

import (
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// IsOlderThanIdleInterval reports whether an idle network would have started a block after blockTime by now.
func IsOlderThanIdleInterval(blockTime, now protocol.Timestamp) bool {
	return now > blockTime.Add(idleBlockInterval)
}

// CombineUnstoredLedgers returns, for each number, the greatest value that three depots report, or zero. An
// honest depot has verified at least that value. Of the periods it returns the shortest that three report.
func CombineUnstoredLedgers(committee protocol.Committee, reports []StoreReport) *httpapi.UnstoredLedger {
	selectValue := func(getValue func(*httpapi.UnstoredLedger) uint64) uint64 {
		values := listDepotValues(reports, func(status *httpapi.Status) uint64 {
			if status.Unstored == nil {
				return 0
			}
			return getValue(status.Unstored)
		})
		if len(values) < committee.GetWeakQuorum() {
			return 0
		}
		return values[committee.GetWeakQuorum()-1]
	}
	combined := &httpapi.UnstoredLedger{
		Round:    selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return unstored.Round }),
		Sequence: selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return unstored.Sequence }),
	}
	// The complement makes the shortest period the greatest value.
	if complement := selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return ^uint64(unstored.RoundPeriod) }); complement != 0 {
		combined.RoundPeriod = protocol.Milliseconds(^complement)
	}
	for depotIndex := range committee.All() {
		combined.Depots[depotIndex] = selectUnstoredDepot(committee, reports, depotIndex)
	}
	return combined
}

// selectUnstoredDepot returns the latest value on which three depots agree, or nil. The sequence number must
// belong to the endpoints, or the next proposal would undo a change.
func selectUnstoredDepot(committee protocol.Committee, reports []StoreReport, depotIndex int) (selected *httpapi.UnstoredDepot) {
	witnesses := map[protocol.Hash]protocol.DepotSet{}
	for _, report := range reports {
		if report.DepotIndex < 0 || report.Status == nil || report.Status.Unstored == nil || report.Status.Unstored.Depots[depotIndex] == nil {
			continue
		}
		claim := report.Status.Unstored.Depots[depotIndex]
		hash := protocol.HashValue([]any{claim.Sequence, claim.Endpoints, claim.HasPendingReplacement})
		witnesses[hash] = witnesses[hash].Add(report.DepotIndex)
		if witnesses[hash].Len() >= committee.GetWeakQuorum() && (selected == nil || claim.Sequence > selected.Sequence) {
			selected = claim
		}
	}
	return selected
}
