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
	// hedgesPerFailoverTimeout divides Options.FailoverTimeout to give the hedge delay.
	hedgesPerFailoverTimeout = 10
	// idleTimeoutFactor times the failover timeout, 25 s, is below the idle timeouts of carriers.
	idleTimeoutFactor = 5
	// slowBodyFactor times the failover timeout limits each segment's worth of a response.
	slowBodyFactor = 6
	// stagingTimeout is the time in which a store checks a staged model.
	stagingTimeout = 30 * time.Second
	// minHashBytesPerSecond extends it by the time in which a store hashes the frozen base.
	minHashBytesPerSecond = 32 << 20
	// defaultRetryDuration is the default of Options.RetryDuration.
	defaultRetryDuration = 10 * time.Second
	// minBackoff and maxBackoff bound the pause after all sources have failed. A longer
	// pause leaves the links of overloaded depots idle.
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
	// retryDelayDivisor raises maxBackoff to a fraction of the time that an operation has lasted.
	retryDelayDivisor = 4
	// maxWaitBackoff bounds the pauses of WaitForRound during an outage.
	maxWaitBackoff = time.Minute
	// An unsampled unit checks in between these fractions of a period: after the transfers of a
	// short round, and early enough to prepare for the next one.
	firstCheckInFraction = 0.5
	lastCheckInFraction  = 0.8
	// maxCheckInInterval limits the absence of a unit after operators have ended a very long round.
	maxCheckInInterval = 10 * time.Minute
	// The request with TLS follows three plain ones after three times maxCheckInHedgeDelay, which is within 10 s.
	maxCheckInHedgeDelay = idleConnectionTimeout / 8
	// plainTimeoutFactor times the failover timeout lets a returning unit ask every depot by datagram, and then
	// gives busy stores two timeouts for their plain responses.
	plainTimeoutFactor = 3
	// maxPlainCatchUpDuration covers a busy round and the queue after it. A firewall may refuse plain HTTP forever.
	maxPlainCatchUpDuration = 2 * idleConnectionTimeout
	// uploadInvitationDivisor divides the time until the deadline to give an upload's longest wait for an invitation.
	uploadInvitationDivisor = 4
	// maxStorePause is the silence of a proven datagram route after which a unit presumes a firewall.
	maxStorePause = 3 * maxFailoverTimeout
	// After an outage or a slow check-in, one in comparisonSpreadCount idle units compares depots over TLS in each
	// period. After a failed comparison, one in retrySpreadCount does, or those that time out would prolong the overload.
	comparisonSpreadCount = 4
	retrySpreadCount      = 16
	// A blocked route is tried again after 4, 16 and then every 64 round periods.
	maxRoutePauseQuadruplings = 3
	// penaltyPeriods is the number of round periods for which a source comes last after a
	// failure. It doubles with each further failure, at most maxPenaltyDoublings times.
	penaltyPeriods      = 8
	maxPenaltyDoublings = 5
	// idleConnectionTimeout lets a unit reuse the connections of its polls for as long as no carrier drops them.
	idleConnectionTimeout = idleTimeoutFactor * maxFailoverTimeout
	// maxDriftRatio is the inverse of the assumed worst drift of the monotonic clock.
	maxDriftRatio = 2000
)

// Sizes and counts.
const (
	// maxResultSummaries limits SyncResult.Summaries.
	maxResultSummaries = 1024
	// A source of summaries becomes active after minSummaryPrefixSize bytes, unless other sources have
	// delivered more than maxRepeatedSummaries of them.
	minSummaryPrefixSize = 3 << 10
	maxRepeatedSummaries = 24
	// maxNoticeParts limits the datagrams of one notice. That of a unit which was away for a year has three.
	maxNoticeParts = 6
	// maxIgnoredDatagrams limits the bytes that a hostile store can add to the traffic count in one exchange.
	maxIgnoredDatagrams = 8
	// maxEpoch limits the transitions that one source can make a client fetch.
	maxEpoch = 4096
	// maxRosterSize and maxConfigSize limit those ledger objects. The largest roster has 110 KB.
	maxRosterSize = 128 << 10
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
	// minMeasuredSize is the smallest transfer whose rate is kept. Without one, a slow link compares depots each time.
	minMeasuredSize = protocol.SegmentSize
	// maxUploadCopiesPerDepot limits the bytes that one depot can make a unit send, in blobs.
	maxUploadCopiesPerDepot = 2
	// maxFailuresAfterOverload limits the other failures of a depot that count as its overload.
	maxFailuresAfterOverload = 3
	// maxUploadResumes limits consecutive resumptions of an upload at one store.
	maxUploadResumes = 4
	// minBroadcastRate is the lowest rate, in bytes per second, at which a store may read a staged model.
	minBroadcastRate = 64 << 10
)
