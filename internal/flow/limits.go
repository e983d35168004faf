package flow

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Limits of the rate controller. journal/pacer.md explains the choices.
const (
	// controlInterval separates two adjustments of the rate. An interval that exceeds
	// idleInterval had a pause, and is no sample.
	controlInterval = 50 * time.Millisecond
	idleInterval    = 3 * controlInterval
	// targetDelay is the queueing delay that keeps the link busy between two writes.
	targetDelay = 28 * time.Millisecond
	// UnknownDelay stands in for a measurement, and leaves the rate as it is.
	UnknownDelay = targetDelay
	// A delay above minQueueDelay is a queue, and one above longQueueDelay counts towards
	// drainTimeout. Above saturationDelay the link is saturated even if no writer waits.
	minQueueDelay   = targetDelay / 2
	longQueueDelay  = targetDelay * 5 / 4
	saturationDelay = 2 * targetDelay
	// maxQueueGrowth bounds the change of the delay in one sample, in seconds per second.
	maxQueueGrowth = 2
	// drainDuration is the time in which the rate would bring the delay to its target, and
	// minGain the lowest rate as a fraction of the capacity.
	drainDuration = 300 * time.Millisecond
	minGain       = 0.7
	// initialCapacity and minCapacity are in bytes per second. Only TCP paces a slower link.
	initialCapacity = 25e6
	minCapacity     = 3.5e6
	// The capacity is a moving average of at least minSampleCount and at most maxSampleCount intervals.
	minSampleCount = 5
	maxSampleCount = 20
	// limitedFraction is the part of the rate from which waiting writers count as limited by it.
	limitedFraction = 0.8
	// While limited writers cause no queue, the capacity grows by minGrowth per interval, plus
	// growthStep for each such interval in a row, up to maxGrowth. An unmeasured one grows by maxGrowth.
	minGrowth  = 1.006
	growthStep = 0.0015
	maxGrowth  = 1.15
	// After flushInterval with a queue, the link pauses for flushDuration. The probes would otherwise
	// take a permanent queue for a longer route.
	flushInterval = 5 * time.Second
	flushDuration = 3 * targetDelay / 2
	// drainTimeout is the time for which limited writers yield to a queue that does not shrink.
	// Other traffic or jitter then causes it, and the delay is ignored for competitionDuration.
	drainTimeout        = 4 * time.Second
	competitionDuration = 50 * time.Second
	// Before that, the rate is drainGain of the capacity for another drainTimeout, or until
	// minEmptyCount intervals in a row had no queue.
	minEmptyCount = 8
	drainGain     = 0.3
	// throughputDuration is long enough to average out the filling of socket buffers.
	throughputDuration = 2 * time.Second
)

// Weights of the shares of a Link. Beside a busy round, the public takes at most 7% of the link
// and a depot 1.3%.
const (
	roundWeight        = 100
	publicWeight       = 3
	publicationWeight  = 1
	depotControlWeight = 0.3
	// While the round has transfers and the link a queue, the fraction of the link for all other
	// shares halves in each interval, down to minSpareFraction. Otherwise it grows by spareStep.
	minSpareFraction = 0.05
	spareStep        = 0.02
	// idleSpareFraction drains a long queue between rounds, which would delay the votes.
	idleSpareFraction = 0.6
)

// Allowances of a Link, per round.
const (
	// The heads and proofs of the fleet get controlAllowanceDuration of the link, and at least
	// minControlAllowance bytes.
	controlAllowanceDuration = 400 * time.Millisecond
	minControlAllowance      = 8 << 20
	// The public gets publicModelAllowance models, and each depot depotModelAllowance.
	publicModelAllowance = 3
	depotModelAllowance  = 2
)

// Limits on the writes of a Link.
const (
	// burstDuration is the unused link time that writers can take at once.
	burstDuration = 10 * time.Millisecond
	// admissionGain is the multiple of the link's rate at which the open round may start transfers.
	admissionGain = 2
	// downloadFraction is the part of the link for new downloads while uploads wait.
	downloadFraction = 1.0 / 3
	// maxSparseWriteSize limits a write of ClassControl that does not wait for the link.
	maxSparseWriteSize = 4 << 10
	// MaxWriteSize limits a write, and so the time for which it delays another share.
	MaxWriteSize = protocol.MaxSegmentFrameSize
)
