package server

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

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
)

// Limits on downloads.
const (
	// queueTimeout limits the wait of a public read for its first byte. It is below a client's stall timeout.
	queueTimeout = 3 * time.Second
	// responseHeaderSize is what the pacer charges for a header, and unknownResponseSize the size
	// by which it ranks a response without Content-Length.
	responseHeaderSize  = 400
	unknownResponseSize = 1 << 20
	// maxDownloadsPerUnit limits the downloads of a sampled unit that belong to the open round.
	maxDownloadsPerUnit = 3
	// modelWaitTimeout limits the wait for a model file that this store is about to have.
	modelWaitTimeout = time.Second
	// maxTransfersPerDepot limits the concurrent requests of one depot for sums, and those for
	// model files.
	maxTransfersPerDepot = 64
)

// maxCachedExtensions limits the cached head extensions, of about 1 KB each.
const maxCachedExtensions = 256

// maxCachedTransitions limits the cached transitions, each of which decodes a block.
const maxCachedTransitions = 64

// maxCachedClosings limits the cached trees for proofs of absence, each with 96 bytes per update of its round.
const maxCachedClosings = 4

// oldReceiptSize is charged for a receipt or a proof of absence in a round before the previous one, whose data is rarely cached.
const oldReceiptSize = 256 << 10

// maxCachedChains limits the cached segment chains, each a thousandth of its file.
const maxCachedChains = 32 + usedCopyCount*protocol.MaxTaskCount
