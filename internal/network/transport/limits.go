package transport

import "time"

// Limits of both sides.
const (
	// DefaultStallTimeout limits the time without progress of a transfer.
	DefaultStallTimeout = 30 * time.Second
	// maxUnsentSize limits the bytes that the kernel has accepted but not yet sent. With more,
	// hundreds of connections hide seconds of queue from the pacer.
	maxUnsentSize = 32 << 10
	// MaxBatchSize limits one write to a socket. It covers a segment, a header and their framing.
	MaxBatchSize = 40 << 10
	// keepAliveIdleTime keeps a carrier NAT mapping alive during a long poll.
	keepAliveIdleTime = 100 * time.Second
	// KeepAliveInterval is the longest silence of an upload that waits. It is below DefaultStallTimeout.
	KeepAliveInterval = 15 * time.Second
	// MaxErrorMessageSize limits the message of a remote error.
	MaxErrorMessageSize = 512
	// receiveBufferSize is the SO_RCVBUF of a connection. Linux doubles it, and by default permits no
	// more. One connection then carries about 20 MB/s at a round trip of 20 ms; see journal/pacer.md.
	receiveBufferSize = 208 << 10
)
