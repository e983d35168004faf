package fleet

import "time"

const (
	// maxRememberedRounds limits the rounds that a unit can report as missed.
	maxRememberedRounds = 256
	// maxDrawnValue limits the parameters and values of a Distribution.
	maxDrawnValue = 1_000_000
	// linkBurstSize is the largest read or write on a rate-limited link.
	linkBurstSize = 8 << 10
	// minTransferSize exceeds the handshakes and requests that precede a download or an upload.
	minTransferSize = 16 << 10
	// maxDelayedWrites limits the writes in flight on one connection, as a TCP window does.
	maxDelayedWrites = 128
	// drainTimeout is how long delayed writes may outlast a write deadline or Close.
	drainTimeout = time.Second
	// linkReceiveBufferSize keeps the kernel from accepting a whole download ahead of a limited link.
	linkReceiveBufferSize = 64 << 10
	// halfOpenLifetime exceeds the stall timeout of a store.
	halfOpenLifetime = time.Minute
	// poolSpareChunks is the number of positions at which a random blob can start in the pool.
	poolSpareChunks = 4096
	// retryPause is the pause after a verification failure of all sources.
	retryPause = time.Second
	// disconnectDelay lets the last byte leave before a unit drops out without its receipt.
	disconnectDelay = 5 * time.Millisecond
)
