package httpserver

import "time"

// Limits of a server.
const (
	// defaultMaxConnections admits a long poll from each of 20,000 units. The limit is also
	// below half of the descriptor limit, because each response may hold a file open.
	defaultMaxConnections = 32768
	// maxConnectionsPerUnit limits the connections that one unit protects from eviction.
	maxConnectionsPerUnit = 4
	// evictionCycleDuration is the least time in which new connections replace all anonymous ones in use,
	// which count as at least 1/minAnonymousShareDivisor of all. On a saturated processor, it covers a handshake
	// and a request, or the pause between two requests of one operation.
	evictionCycleDuration    = 2 * time.Second
	minAnonymousShareDivisor = 8
	// evictionRetryDelay is named in the refusals of a full listener.
	evictionRetryDelay = evictionCycleDuration / 2
	// maxDeferrableBacklogDuration is the time for which deferrable handshakes may delay the others at that limit.
	maxDeferrableBacklogDuration = evictionCycleDuration / 8
	// After deferrableBurstCount, one in connectionsPerDeferrable may be an older one.
	deferrableBurstCount     = 16
	connectionsPerDeferrable = 4
	// protectionLifetime is the time after its last signed request at which a connection of a unit, once
	// idle, becomes anonymous again.
	protectionLifetime = 2 * time.Minute
	// connectionSharesPerPeerKey divides the connection limit into the share that one peer
	// key protects from eviction: the faulty depots together hold less than a third.
	connectionSharesPerPeerKey = 16
	// addressBucketCount is the number of queues into which source addresses are hashed.
	addressBucketCount = 256
	// maxTrackedBytes limits the request and response buffers that wait for their clients. A
	// buffer below minTrackedBufferSize costs less than its connection, and is not counted.
	maxTrackedBytes      = 128 << 20
	minTrackedBufferSize = 32 << 10
	// sniffedSize covers the ClientHello of a unit, or a check-in, so that either takes one read.
	sniffedSize = 512
	// requestHeaderTimeout limits the TLS handshake, and the request header.
	requestHeaderTimeout = 30 * time.Second
	// serverIdleTimeout closes a connection without a request.
	serverIdleTimeout = 120 * time.Second
	// shutdownTimeout limits the wait for running requests at shutdown.
	shutdownTimeout = 2 * time.Second
)

// Limits on the memory and the CPU time of anonymous connections; see journal/anonymous-clients.md.
const (
	// minAnonymousMemoryLimit applies unless the memory limit of the process is higher.
	minAnonymousMemoryLimit = 256 << 20
	// connectionMemorySize is the measured memory of a connection with typicalHeaderSize bytes of handshake
	// and header. A running handler adds handlerMemorySize.
	connectionMemorySize = 44 << 10
	typicalHeaderSize    = 2 << 10
	handlerMemorySize    = 64 << 10
	// memoryPerHeaderByte is the size of a parsed header of empty fields, per byte on the wire.
	memoryPerHeaderByte = 20
	// maxHeaderReadSize limits a handshake and a request header together. crypto/tls would accept 256 KiB.
	maxHeaderReadSize = 32 << 10
	// An address has handshakesPerSecond after handshakeBurstCount. The 85,000 units behind one carrier NAT
	// address need up to 2,000 a second, and a restarted fleet of 20,000 sends 4,000 at once.
	handshakesPerSecond = 2500
	handshakeBurstCount = 4 * handshakesPerSecond
	// An address also has plainConnectionsPerSecond after plainConnectionBurstCount. Those 85,000 units check in
	// 135 times a second at each store in rounds of 300 s, and 2,000 times in rounds of 20 s.
	plainConnectionsPerSecond = 2500
	plainConnectionBurstCount = 4 * plainConnectionsPerSecond
)

// Limits of addressThrottle.
const (
	// maxReadAllowance covers a handshake and a dozen requests, and allowanceBytesPerSecond refills it.
	maxReadAllowance        = 8 << 10
	allowanceBytesPerSecond = 64
	// plainReadAllowance covers the one check-in of a connection without TLS.
	plainReadAllowance = sniffedSize + requestOverheadSize
	// transferBytesPerAllowanceByte lets a client of large responses send its requests without a delay.
	transferBytesPerAllowanceByte = 16
	// requestOverheadSize is charged for the CPU time of each request.
	requestOverheadSize = 256
	// throttledReadSize is the allowance that one delay adds.
	throttledReadSize = 2 << 10
	// An address has busyBytesPerSecond, which is 2 Mbit/s, for busyDuration after a unit or a peer has
	// moved minBulkSize bytes, and otherwise idleBytesPerSecond.
	busyBytesPerSecond = 256 << 10
	idleBytesPerSecond = 2 << 20
	busyDuration       = time.Second
	minBulkSize        = 4 << 10
	// The responses of minPacedSize bytes or more to an address share responseBytesPerSecond, which fills
	// 1,000 Mbit/s with half of a core. The request rate bounds the smaller ones.
	minPacedSize           = 16 << 10
	responseBytesPerSecond = 128 << 20
	responseBurstSize      = 8 << 20
	// fullRateBucketCount limits the rate of all addresses to that multiple of the rate of one.
	fullRateBucketCount = 4
)
