package peers

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Limits on connections.
const (
	// maxBulkConnections bounds the concurrent bulk requests to one store.
	maxBulkConnections = 64
	// maxControlConnections bounds the concurrent control requests to one store. Each task holds a stream of
	// attestations, and briefly that of its previous manifest.
	maxControlConnections = 14 + 2*protocol.MaxTaskCount
	// stallTimeout limits the time without progress of a request.
	stallTimeout = 10 * time.Second
)

// Limits on liveness probes.
const (
	// liveProbeInterval separates the probes of a live store, and downProbeInterval those
	// of a store that is down. An idle store of another depot with k stores waits for 1 to k intervals.
	// A failed request triggers a probe at once.
	liveProbeInterval = time.Second
	downProbeInterval = 200 * time.Millisecond
	// probeTimeout allows for two retransmissions on a saturated link.
	probeTimeout = 3 * time.Second
)

// Limits on the measurement of queueing delay.
const (
	// maxClockOffsetError is the highest delay of a probe from which the clock offset is taken.
	maxClockOffsetError = 3 * time.Millisecond
	// congestionProbeInterval separates probes while GetQueueingDelay is being called.
	congestionProbeInterval = 40 * time.Millisecond
	// lostProbeDelay exceeds the lowest round trip of a probe that needs a retransmission.
	lostProbeDelay = 200 * time.Millisecond
	// maxProbeSize limits the response to a probe.
	maxProbeSize = 20
	// baselineDriftRatio raises the lowest round trip by one millisecond in two seconds.
	baselineDriftRatio = 2000
)

// Limits on FetchBlob.
const (
	// fetchHedgeDelay and fetchTargetDuration are those of the flow.Race.
	fetchHedgeDelay     = 250 * time.Millisecond
	fetchTargetDuration = time.Second
	// fetchRetryDelay is the wait for slow stores after which the failed ones are asked again.
	fetchRetryDelay = time.Second
	// minFetchBytesPerSecond ends a response that trickles too fast for the stall timeout.
	minFetchBytesPerSecond = 32 << 10
)

// Limits on FetchFile.
const (
	// stripesPerDepot requests to each of four depots fill 200 Mbit/s at 40 ms and 0.1% loss.
	stripesPerDepot = 8
	// stripeTimeout limits one request for a piece of hedge.PieceSize.
	stripeTimeout = 15 * time.Second
)

const (
	// requestActivityLifetime is the time for which a request shows that its depot runs. It covers several probes.
	requestActivityLifetime = 3 * time.Second
	// maxCommitDelay exceeds the usual time from an attestation to the commit of its update.
	maxCommitDelay = 10 * time.Second
)
