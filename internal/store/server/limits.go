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
	// throttledReadSize is the granularity of that limit, and throttleInterval how long a reader
	// waits before it checks again.
	throttledReadSize = 32 << 10
	throttleInterval  = 20 * time.Millisecond
)

// Limits on downloads.
const (
	// A store has minDownloadSlotCount slots plus one for each slotBytesPerSecond of its link, up to
	// maxDownloadSlotCount. These fill the link during TCP slow start. With more, the first units of a
	// round would finish, and start to upload, later.
	minDownloadSlotCount = 2
	slotBytesPerSecond   = 8e6
	maxDownloadSlotCount = 16
	// Above fastLinkBytesPerSecond the CPU or the disk limits a round, and an early download only
	// leads to a refused upload. Half the slots then suffice, and a full upload queue leaves none.
	fastLinkBytesPerSecond = 250e6
	// reservedSlotCount downloads of each priority may run without a free slot, so that a busy
	// round slows a reader but does not shut it out.
	reservedSlotCount = 1
	// downloadSlotLease is the time for which a download occupies a slot. A slower one
	// continues without it, so slow readers cannot keep the link idle.
	downloadSlotLease = 250 * time.Millisecond
	// maxDownloadSlotLease limits the renewals of a lease on a congested link. It covers
	// maxDownloadSlotCount transfers of 2 MB beside replication at 100 Mbit/s.
	maxDownloadSlotLease = 4 * time.Second
	// minAcknowledgedDownloadSize is the update size from which a model download keeps its slot until it
	// is acknowledged. A smaller one takes a round trip, not a share of the link.
	minAcknowledgedDownloadSize = 256 << 10
	// downloadQueueTimeout limits the wait for a slot, which is below a client's stall timeout.
	downloadQueueTimeout = 3 * time.Second
	// A sampled unit waits for minQueueTimeout plus queueTimeoutPerWaiter. Near the end of a round,
	// few units wait and another depot may be idle; earlier, moving them all would waste handshakes.
	minQueueTimeout       = 500 * time.Millisecond
	queueTimeoutPerWaiter = 8 * time.Millisecond
	// modelWaitTimeout limits the wait for a model file that this store is about to have.
	modelWaitTimeout = time.Second
	// maxTransfersPerDepot limits the share of the link that one depot takes with requests
	// for sums, and with requests for model files.
	maxTransfersPerDepot = 16
)

// maxCachedExtensions limits the cached head extensions, of about 1 KB each.
const maxCachedExtensions = 256
