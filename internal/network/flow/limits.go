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
	// drainTimeout.
	minQueueDelay  = targetDelay / 2
	longQueueDelay = targetDelay * 5 / 4
	// maxQueueGrowth bounds the change of the delay in one sample, in seconds per second.
	maxQueueGrowth = 2
	// drainDuration is the time in which the rate would bring the delay to its target, and
	// minGain the lowest rate as a fraction of the capacity.
	drainDuration = 300 * time.Millisecond
	minGain       = 0.7
	// initialCapacity and minCapacity are in bytes per second. Only TCP paces a slower link.
	initialCapacity = 25e6
	minCapacity     = 0.7e6
	// Below minMeasuredRate, in bytes per second, the link counts as idle.
	minMeasuredRate = minCapacity
	// Writers that the rate does not limit give a sample only after minQueueCount intervals with a queue.
	minQueueCount = 4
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
	// After maxSpareCount such intervals, the rate is a quarter above the measurement, which therefore was
	// that of a busy processor or of another link. The capacity then grows like an unmeasured one.
	maxSpareCount = 10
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

// Weights of the shares of a Link. Beside a busy round, the public takes at most 7% of the link,
// unless it is starved, and a depot 1.3%.
const (
	roundWeight        = 100
	publicWeight       = 3
	publicationWeight  = 1
	depotControlWeight = 0.3
	// Prefetches send nothing while the round waits for the link, and otherwise leave readers a fifth.
	prefetchWeight = 4 * publicWeight
	// Downloads get downloadFraction of roundWeight while replicas wait, and start at that fraction of the
	// link while uploads wait. An update takes 1.4 downloads and 4 replicas.
	downloadFraction = 0.22
	// The shares of all sampled units take unitDownloadFraction of a round at all stores, which is half of
	// a round at five of seven. A download beyond a share is an excess download.
	unitDownloadFraction = 0.5 * 5 / 7
	// While the round has transfers and the link a queue, the fraction of the link for all other
	// shares halves in each interval, down to minSpareFraction. Otherwise it grows by spareStep.
	minSpareFraction = 0.06
	spareStep        = 0.02
	// idleSpareFraction drains a long queue between rounds, which would delay the votes.
	idleSpareFraction = 0.6
	// An audit needs up to a quarter of the bytes of its round. If content expires and rounds throttle the readers
	// for over maxBusyFraction of a period, these replace their publicWeight and minSpareFraction.
	maxBusyFraction      = 0.5
	starvedReaderWeight  = 28
	starvedSpareFraction = 0.25
	// No excess download then starts while an upload has waited for over maxUploadDelayFraction of a period.
	maxUploadDelayFraction = 0.1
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
	// Downloads start at up to downloadGain times the rate of the link, while fewer than
	// maxWaitingDownloads have a write that waits.
	downloadGain        = 1.1
	maxWaitingDownloads = 4
	// maxPrepaidDuration is the link time that a download is charged before it has sent anything. It
	// exceeds the credit of an idle link, so large downloads start one at a time.
	maxPrepaidDuration = AdvanceInterval * 5 / 4
	// maxSparseWriteSize limits a write of ClassControl that does not wait for the link.
	maxSparseWriteSize = 4 << 10
	// MaxWriteSize limits a write of a response, and so the time for which it delays another share.
	MaxWriteSize = protocol.MaxSegmentFrameSize
)

// Limits of a Race. journal/transfers.md explains these and the following choices.
const (
	// The hedge delay is the round period divided by racesPerPeriod, within these bounds.
	racesPerPeriod    = 100
	minRaceHedgeDelay = 250 * time.Millisecond
	maxRaceHedgeDelay = 500 * time.Millisecond
	// A transfer within targetDurationFactor hedge delays is fast enough.
	targetDurationFactor = 3
	// sufficientRate, in bytes per second, is fast enough for a transfer of any size.
	sufficientRate = 1e6
	// SufficientUploadRate is lower, because a busy store proves only maxUploadWindow segments per windowDelay.
	SufficientUploadRate = 650e3
	// A source may be maxSlowdown times slower than the link while it meets the target duration.
	maxSlowdown = 4
	// priorRateDivisor discounts the rate of a burst, which takes at least minBurstDuration, and then
	// the assumed rate of the link with each turn after the second.
	priorRateDivisor = 4
	minBurstDuration = time.Millisecond
	// unreportedDownloadSize is half of a TLS record, which is unreadable until it is complete.
	unreportedDownloadSize = 8 << 10
	// With minComparedSegments, the segment that is under way overstates a rate by at most 1/minRateFraction.
	minComparedSegments = 2
	// minRateFraction is the part of the reference rate that the active source must achieve.
	minRateFraction = 2.0 / 3
	// A source has resultDelayFactor hedge delays for its result, doubled at most
	// maxResultDelayDoublings times.
	resultDelayFactor       = 2
	maxResultDelayDoublings = 4
	// maxAskDelayDoublings limits the delay between two further sources, and the growth of a lead.
	maxAskDelayDoublings = 6
	// maxLeadFactor target durations limit the time for which the active source may be silent.
	maxLeadFactor = 6
	// A probe wastes about two segments, which are 3% of probeSpacing. One that confirms a slow link is not
	// repeated by later transfers, and needs only a rest of minProbedSize.
	probeSpacing  = 64 * protocol.SegmentSize
	minProbedSize = 4 * protocol.SegmentSize
	// minPlausibleRate, in bytes per second, is below the slowest link of the design, 0.1 Mbit/s.
	minPlausibleRate = 10e3
	// Probes are minProbeLeadCount leads apart. With fewer, full honest links cause them.
	minProbeLeadCount = 4
	// A known slow rate doubles with rateDoublingSize bytes that were moved without a comparison. A transfer below
	// minRecomparedSize would end before the comparison that lowers the rate again.
	rateDoublingSize  = 16 << 20
	minRecomparedSize = 32 * protocol.SegmentSize
	// maxBackoffDoublings keeps a delay from overflowing.
	maxBackoffDoublings = 20
	// minUploadWindow and maxUploadWindow bound the unproven segments of an upload.
	minUploadWindow = 3
	maxUploadWindow = 8
	// MaxRepeatedSegments limits what a source may make a client send again, while another has it.
	MaxRepeatedSegments = 2
	// MaxRepeatedDownloadSize is larger, because a response that is declined has wasted its first window.
	MaxRepeatedDownloadSize = 2 * MaxRepeatedSegments * protocol.SegmentSize
)

// Limits of a Window, in bytes. At initialWindowSize, it aims at a delay of windowDelay above twice the lowest.
const (
	minWindowSize     = protocol.SegmentSize
	initialWindowSize = 2 << 20
	maxWindowSize     = 256 << 20
	windowDelay       = 300 * time.Millisecond
	// The smallest windows aim at minWindowDelayFraction of windowDelay.
	minWindowDelayFraction = 0.35
)

// Limits of a Replication.
const (
	// AdvanceInterval is the resolution of the durations below.
	AdvanceInterval = 25 * time.Millisecond
	// leaseDuration is the time in which the segments of a fast unit follow its admission or a proof.
	leaseDuration = 2 * AdvanceInterval
	// maxBatchDelay limits the time for which a segment waits for later ones.
	maxBatchDelay = AdvanceInterval
	// minOvertakingLag is the lag that every replica may have.
	minOvertakingLag = 250 * time.Millisecond
	// The moving averages of a holder cover lagSampleCount samples, and without any decay in
	// decayStepCount intervals, so that a slow holder is tried again.
	lagSampleCount = 8
	decayStepCount = 600
	// A holder whose delay exceeds the lowest by maxExtraDelay is selected only if it is needed.
	maxExtraDelay = windowDelay / 4
	// maxHolderLoad exceeds the load at which uploads wait, so that duplicates go first, and a
	// successor is not replaced whenever its window is full.
	maxHolderLoad = 1.5
	// initialCredit is the backlog of a holder before its first attestation, 100 ms of 1,000 Mbit/s.
	initialCredit = 12 << 20
	// A wasted replica takes wasteScoreStep timely ones to make up for, and the pause of a depot grows
	// to 10 s. It is maxHolderPause if the depot withholds an attestation after that long without any.
	wasteScoreStep     = 8
	maxWasteScore      = wasteScoreStep * wasteScoreStep
	pausePerWasteScore = 150 * time.Millisecond
	maxHolderPause     = time.Minute
)

// offerBackoff separates the offers of one job to one depot.
var offerBackoff = Backoff{Min: 25 * time.Millisecond, Max: 2 * time.Second}

// Limits of an Admission. journal/admission-scheduler.md has the measurements.
const (
	// A request that waits for another resource than the processor is tried again after AdmissionInterval.
	// Each signed stage has maxStartsPerInterval, which bounds the transfers that are started but yet to arrive.
	AdmissionInterval    = 10 * time.Millisecond
	maxStartsPerInterval = 16
	// addressRetryInterval separates two connections of an address at its rate limit.
	addressRetryInterval = time.Second / 2500
	// MaxStartsPerSecond limits the requests of each signed stage.
	MaxStartsPerSecond = maxStartsPerInterval * int(time.Second/AdmissionInterval)
	// For each recent patch, excessDownloadsPerPatch may wait for the link without delaying the openings. Those
	// of a fleet that needs whole copies would only lengthen the queue.
	excessDownloadsPerPatch = 8
	// maxTrialOpeningInterval applies while running excess downloads let no other start.
	maxTrialOpeningInterval = 500 * time.Millisecond
	// While an upload has waited for uploadBacklogDelay, a store takes on no further unit. That is below the hedge
	// delay, after which the waiting units would turn to other depots.
	uploadBacklogDelay = 200 * time.Millisecond
	// standingQueueDelay is the hedge delay of a unit's transfers.
	standingQueueDelay = maxRaceHedgeDelay
	// A queue of over minRefusalQueueLength refuses a connection after RefusalDelay, which is below the timeouts of
	// a dial and of a handshake. Its client comes back after one to two times RetryDelay.
	RefusalDelay          = 20 * time.Second
	RetryDelay            = 5 * time.Second
	minRefusalQueueLength = 64
	// MaxAdmissionDelay is how long a unit that is in no hurry waits for the admission of a connection.
	MaxAdmissionDelay = RefusalDelay + RetryDelay
)

// admissionWeights divides the starts of a saturated processor among the shares. Those that continue admitted work
// or serve other depots have the most.
var admissionWeights = [workCount]float64{
	signedShare: 32, WorkRead: 32, WorkPeerHandshake: 32, WorkHandshake: 16, WorkNotice: 16, WorkPlainConnection: 16,
	WorkKeyExchange: 8, WorkPollHandshake: 2, WorkDeferrableHandshake: 2,
}
