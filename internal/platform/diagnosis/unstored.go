package diagnosis

import (
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// IsOlderThanIdleInterval reports whether an idle network would have started a block after blockTime by now.
func IsOlderThanIdleInterval(blockTime, now protocol.Timestamp) bool {
	return now > blockTime.Add(idleBlockInterval)
}

// CombineUnstoredLedgers returns, for each field, the greatest value that three depots report, or zero. An
// honest depot has verified at least that value.
func CombineUnstoredLedgers(reports []StoreReport) *httpapi.UnstoredLedger {
	selectValue := func(getValue func(*httpapi.UnstoredLedger) uint64) uint64 {
		values := listDepotValues(reports, func(status *httpapi.Status) uint64 {
			if status.Unstored == nil {
				return 0
			}
			return getValue(status.Unstored)
		})
		if len(values) < protocol.WeakQuorum {
			return 0
		}
		return values[protocol.WeakQuorum-1]
	}
	combined := &httpapi.UnstoredLedger{
		Round:    selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return unstored.Round }),
		Sequence: selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return unstored.Sequence }),
	}
	for depotIndex := range combined.DepotSequences {
		combined.DepotSequences[depotIndex] = selectValue(func(unstored *httpapi.UnstoredLedger) uint64 { return unstored.DepotSequences[depotIndex] })
	}
	return combined
}
