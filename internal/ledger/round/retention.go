package round

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// ScaleRetention returns the retention that lasts at least as long with period as retention
// does with referencePeriod. It never has fewer rounds, which would delete content at once.
func ScaleRetention(retention protocol.Retention, referencePeriod, period protocol.Milliseconds) protocol.Retention {
	scaleRounds := func(roundCount uint64) uint64 {
		duration := min(roundCount, math.MaxUint32) * uint64(referencePeriod)
		return max(roundCount, (duration+uint64(period)-1)/uint64(period))
	}
	return protocol.Retention{BlobRounds: scaleRounds(retention.BlobRounds), ModelRounds: scaleRounds(retention.ModelRounds)}
}
