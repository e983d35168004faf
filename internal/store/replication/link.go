package replication

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/store/peers"
)

// link is the sender's state for one other store. It outlives rounds.
type link struct {
	peer peers.Peer
	// speed ranks the store. attestedSpeed sets the time that a transfer may take, and omits failures,
	// with which a hostile store could otherwise extend that time.
	speed, attestedSpeed peers.SpeedEstimator
	// window limits the unattested blobs in transit. Only a valid attestation raises it.
	window int
	// transfers holds the running transfers, oldest first.
	transfers []*transfer
	// No transfer starts before retryTime. retryDelay is zero after a success.
	retryTime  time.Time
	retryDelay time.Duration
	// waiterCount is the number of jobs that wait for the window in the current pass.
	waiterCount int
}

func (l *link) getWindow(transferLimit int) int { return min(l.window, transferLimit/windowDivisor) }

func (l *link) hasFreeSlot(transferLimit int) bool {
	return len(l.transfers) < l.getWindow(transferLimit)
}

// estimateCompletion returns the expected time until a new transfer would be attested. The
// age of the oldest running transfer exposes a stall before any timeout does.
func (l *link) estimateCompletion(now time.Time, blobSize, transferLimit int) time.Duration {
	duration := l.speed.EstimateDuration(now, blobSize)
	if len(l.transfers) > 0 {
		duration = max(duration, now.Sub(l.transfers[0].startTime))
	}
	if !l.hasFreeSlot(transferLimit) {
		duration += duration * time.Duration(l.waiterCount+1) / time.Duration(l.getWindow(transferLimit))
	}
	return duration
}

func (l *link) removeTransfer(ended *transfer) {
	l.transfers = slices.DeleteFunc(l.transfers, func(other *transfer) bool { return other == ended })
}

func (l *link) recordAttestation(now time.Time, blobSize int, duration time.Duration) {
	l.speed.RecordTransfer(now, blobSize, duration)
	l.attestedSpeed.RecordTransfer(now, blobSize, duration)
	if duration <= slowTransferDuration {
		l.window = min(l.window+1, maxTransferLimit/windowDivisor)
	} else {
		l.window = max(min(l.window, len(l.transfers)+1)-1, 1)
	}
	l.retryDelay = 0
}

// recordTimeout records a transfer that was abandoned after duration.
func (l *link) recordTimeout(now time.Time, blobSize int, duration time.Duration) {
	l.speed.RecordLowerBound(now, blobSize, 2*duration)
	l.window = max(l.window/2, 1)
}

// recordFailure records an error or an invalid attestation. Transfers that fail together
// double the retry delay once.
func (l *link) recordFailure(now time.Time, blobSize int, duration time.Duration) {
	l.speed.RecordLowerBound(now, blobSize, duration)
	l.window = max(l.window/2, 1)
	if !now.Before(l.retryTime) {
		l.retryDelay = min(max(2*l.retryDelay, minRetryDelay), maxRetryDelay)
		l.retryTime = now.Add(l.retryDelay)
	}
}
