package server

import "time"

// Limits on public blob reads. Uploads, offers and connections have theirs in packages
// upload, replication and transport.
const (
	// maxCachedManifests is the number of rounds whose blobs are served without decoding the
	// manifest again.
	maxCachedManifests = 8
	// maxRelayBytes bounds the memory of blobs that are fetched from their holders for a reader.
	maxRelayBytes = 64 << 20
	// relayWaitTimeout limits the wait for that memory.
	relayWaitTimeout = 2 * time.Second
	// busyBlobBytesPerSecond is shared by all blob readers while the round needs the link.
	busyBlobBytesPerSecond = 2 << 20
	// pacedReadSize is the granularity of that limit, and pacingInterval how long a reader
	// waits before it checks again.
	pacedReadSize  = 32 << 10
	pacingInterval = 20 * time.Millisecond
)

// maxCachedExtensions limits the cached head extensions, of about 1 KB each.
const maxCachedExtensions = 256
