package engine

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// A large message needs seconds on a thin link. Timers that ignored this would replace every
// leader and repeat every request before the first copy has arrived.

// Transfer describes a large message of a peer that is arriving or has just arrived.
type Transfer struct {
	Size int
	// ProgressTime is the monotonic time at which its latest bytes arrived.
	ProgressTime time.Duration
}

// ComputeTransferTime returns the time that size bytes may need to reach one peer of a busy depot.
func ComputeTransferTime(size int) time.Duration {
	return time.Duration(size) * time.Second / minPeerBytesPerSecond
}

// ObserveTransfer records that bytes of sender have arrived, which shows that it is not silent.
func (e *Engine) ObserveTransfer(sender protocol.PublicKey, transfer Transfer) {
	if source := e.peers.byKey[sender]; source != nil {
		source.lastMessageTime = max(source.lastMessageTime, transfer.ProgressTime)
		source.progressTime, source.transferSize = transfer.ProgressTime, max(source.transferSize, transfer.Size)
	}
}

// listTransferTimes returns consensus.Conditions.TransferTimes. A hostile leader gains time only
// for as many bytes as this validator knows to be pending.
func (e *Engine) listTransferTimes() (times [protocol.MaxDepotCount]time.Duration) {
	pendingSize := min(max(e.pool.size, e.application.largestBlockSize), protocol.MaxBlockSize)
	for depotIndex := range e.getCommittee().All() {
		if source := e.findValidator(depotIndex); source != nil {
			times[depotIndex] = ComputeTransferTime(min(source.transferSize, pendingSize))
		} else if depotIndex == e.depotIndex && pendingSize > MaxSmallMessageSize {
			times[depotIndex] = ComputeTransferTime(pendingSize)
		}
	}
	return times
}
