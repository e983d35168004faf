package client

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Timeouts and retries.
const (
	// The failover timeout is how long a depot may make no progress, or withhold a receipt
	// or the next round. It is a fraction of the round period, within these bounds.
	maxFailoverTimeout        = 5 * time.Second
	minFailoverTimeout        = 250 * time.Millisecond
	failoverTimeoutsPerPeriod = 5
	// defaultTransferBudget is the projected duration above which a transfer without a
	// deadline moves to another source.
	defaultTransferBudget = 30 * time.Second
	// maxSlowdownFactor is how much slower than the link's measured rate a depot may be, in a
	// transfer that outlasts the failover timeout.
	maxSlowdownFactor = 4
	// maxLinkAsymmetry is the assumed ratio of downlink to uplink rate before the first upload.
	maxLinkAsymmetry = 8
	// maxTimeoutDoublings limits the growth of both timeouts on a slow link.
	maxTimeoutDoublings = 7
	// maxProjectedDuration limits the budget that slow sources can obtain.
	maxProjectedDuration = time.Hour
	// overloadedTimeoutFactor multiplies the wait for a receipt in an overloaded network.
	overloadedTimeoutFactor = 4
	// replicationDelayFactor multiplies the replication delay of another depot, to end that wait.
	replicationDelayFactor = 3
	// defaultRetryDuration is the default of Options.RetryDuration.
	defaultRetryDuration = 10 * time.Second
	// minBackoff and maxBackoff bound the pause after all sources have failed. A longer
	// pause leaves the links of overloaded depots idle.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// overloadPauseRatio and maxOverloadPause bound the random pause between the requests of a
	// refused operation, as a fraction of the time for which it has waited and absolutely.
	overloadPauseRatio = 16
	maxOverloadPause   = 8 * time.Second
	// maxWaitBackoff bounds the pauses of WaitForRound during an outage.
	maxWaitBackoff = time.Minute
	// penaltyPeriods is the number of round periods for which a source comes last after a
	// failure. It doubles with each further failure, at most maxPenaltyDoublings times.
	penaltyPeriods      = 8
	maxPenaltyDoublings = 5
	// idleConnectionTimeout closes the connections that a sync or failover left at other
	// depots. A fleet that kept them would multiply the connections of every store.
	idleConnectionTimeout = 5 * time.Second
	// maxDriftRatio is the inverse of the assumed worst drift of the monotonic clock.
	maxDriftRatio = 2000
)

// Sizes and counts.
const (
	// maxResultSummaries limits SyncResult.Summaries.
	maxResultSummaries = 1024
	// maxEpoch limits the transitions that one source can make a client fetch.
	maxEpoch = 4096
	// maxRosterSize and maxConfigSize limit those ledger objects.
	maxRosterSize = 64 << 10
	maxConfigSize = 1 << 20
	// maxUnverifiedObjectSize limits the memory that an endless response to GetObject occupies.
	// A larger object, a registry of over 300,000 units, is fetched twice: first for its size.
	maxUnverifiedObjectSize = 16 << 20
	// maxManifestSizePerUnit limits the bytes of a manifest for each sampled unit.
	maxManifestSizePerUnit = 256 + 9*protocol.MaxGroupCount
	// MaxEvidenceSize limits an evidence file and a receipt file.
	MaxEvidenceSize = 64 << 20
	// maxCachedSignatures limits a SignatureCache.
	maxCachedSignatures = 4096
	// maxConnectionsPerStore limits the connections to one store.
	maxConnectionsPerStore = 64
	// minExpectSize is the smallest upload that waits for "100 Continue". A smaller body
	// costs less than the round trip.
	minExpectSize = 64 << 10
	// minMeasuredSize is the smallest transfer whose rate is not dominated by latency.
	minMeasuredSize = 32 << 10
	// socketBufferSize is the assumed number of written bytes that have not left the host.
	socketBufferSize = 256 << 10
	// maxUploadCopiesPerDepot limits the bytes that one depot can make a unit send, in blobs.
	maxUploadCopiesPerDepot = 2
	// maxUploadResumes limits consecutive resumptions of an upload at one store.
	maxUploadResumes = 4
	// minBroadcastRate is the lowest rate, in bytes per second, at which a store may read a staged model.
	minBroadcastRate = 64 << 10
	// copyBufferSize is the size of a pooled download buffer.
	copyBufferSize = 32 << 10
)
