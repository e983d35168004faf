package flow

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// RaceConfig describes the link and the urgency of a Race.
type RaceConfig struct {
	// HedgeDelay is how long a source may be silent before another is asked.
	HedgeDelay time.Duration
	// ResultDelay is how long a source that has all bytes may take for its result.
	ResultDelay time.Duration
	// No faster source is sought for a transfer at SufficientRate, nor for one within targetDurationFactor
	// hedge delays. If SufficientRate is zero, TargetDuration replaces both. It also limits the silence of a source.
	// Only a race with SufficientRate probes.
	TargetDuration time.Duration
	SufficientRate float64
	// IsResumableDownload is set for a download that another source continues at the same byte. Each of its
	// grants becomes active, so before GetTakeoverTime the caller reports one only after its first segment.
	IsResumableDownload bool
	// IsUpload is set if the caller sends up to minUploadWindow segments without waiting for progress, and still
	// gets the result of a replaced source that has all of them.
	IsUpload bool
	LinkRates
}

// LinkRates is what earlier transfers have shown about the link. The zero value is an unknown link.
type LinkRates struct {
	// KnownRate is Race.GetRate of an earlier transfer, in bytes per second, or zero.
	KnownRate float64
	// MinRate is Race.GetMinRate of an earlier transfer, or zero. It matters only without KnownRate.
	MinRate float64
	// IsTentative is set if only one comparison has shown KnownRate. Honest sources may have been congested then.
	IsTentative bool
}

// NewRaceConfig returns the timing of a client in a network with roundPeriod.
func NewRaceConfig(roundPeriod time.Duration) RaceConfig {
	hedgeDelay := min(max(roundPeriod/racesPerPeriod, minRaceHedgeDelay), maxRaceHedgeDelay)
	return RaceConfig{
		HedgeDelay: hedgeDelay, ResultDelay: resultDelayFactor * hedgeDelay,
		TargetDuration: max(targetDurationFactor*hedgeDelay, roundPeriod/racesPerPeriod), SufficientRate: sufficientRate,
	}
}

// LimitTargetDuration keeps a source from taking as long for size bytes as for a large file.
func (c *RaceConfig) LimitTargetDuration(size int64) {
	c.TargetDuration = min(c.TargetDuration, c.HedgeDelay+time.Duration(float64(size)/sufficientRate*float64(time.Second)))
}

// Race decides which source performs a resumable transfer, although a hostile source can look busy
// and a slow source looks like a slow link.
//
// A client waits in the queues of several sources, of which at least one is honest. The first that
// is ready becomes active, and only that one moves bytes. It stays active while it keeps up
// with the faster of the two sources before it: if it is hostile, one of those was honest. An honest
// source is slow too while it is overloaded, so a link that is known to be fast is trusted for longer.
//
// Only the delays of honest sources lower these demands, and no conclusion is final: a long transfer probes a
// further source, which takes over at the same byte. journal/stragglers.md has the gain and the cost of each rule.
type Race struct {
	config RaceConfig
	// faultyCount is the number of sources that may be hostile.
	faultyCount int
	// measurements holds the latest rate of each source that was active, newest last.
	measurements []measurement
	// priorRate is the known rate, or else burstRate. Each surely honest activation lowers it.
	priorRate, burstRate float64
	// totalSize is the largest remaining size so far.
	totalSize int
	// waitingCount sources have been asked and have not answered, the last at askTime.
	waitingCount int
	askTime      time.Time
	// activationCounts holds how often each source became active while no other one was timely.
	activationCounts map[int]int
	// completionCount active sources got all bytes, and probeCount were replaced by a probe.
	completionCount, probeCount int
	// alternationCount counts the takeovers since a source other than the last two was active.
	alternationCount int
	// active is nil while no source moves bytes.
	active *activePeriod
}

type measurement struct {
	sourceID int
	// provenRate leaves out the bytes that were under way.
	rate, provenRate float64
	// isLowerBound tells that a segment or more completed the transfer within a hedge delay, the shortest measured time.
	isLowerBound bool
}

// activePeriod is the time during which one source is active.
type activePeriod struct {
	sourceID  int
	startTime time.Time
	// The source has moved size of expectedSize bytes.
	size, expectedSize int
	// Each byte postpones dueTime by 1/minRate, to at most maxLead after the present.
	dueTime time.Time
	minRate float64
	maxLead time.Duration
	// While no rate is known, no alternative is asked before comparisonEndTime, so that the period gives one.
	comparisonEndTime time.Time
	// burstSize bytes have moved since burstTime.
	burstSize int
	burstTime time.Time
	// isRelaxed tells that minRate is below the target rate, because the link is thought to be slow.
	isRelaxed bool
	// probeInterval is zero until a probe is due. Further sources are then asked at that interval, next at probeTime.
	probeInterval time.Duration
	probeTime     time.Time
	// isHedged is set from a request to a further source until this one is far ahead again.
	isHedged bool
	// isMeasured is set when the rate of the period has been recorded.
	isMeasured bool
}

// NewRace returns a race that has asked no source.
func NewRace(committee protocol.Committee, config RaceConfig) *Race {
	return &Race{
		config: config, faultyCount: committee.GetMaxFaultyCount(),
		priorRate: cmp.Or(config.KnownRate, config.MinRate), activationCounts: map[int]int{},
	}
}

// GetAskTime returns when to ask a further source. The delay grows once an honest one must be
// among those asked, and from then on only spreads the load.
func (r *Race) GetAskTime() (askTime time.Time) {
	active, silentCount := r.active, r.waitingCount
	// On a very slow link, the first bytes of each further source only delay those of the others.
	if active != nil && active.size == 0 && active.expectedSize > 0 && r.priorRate == 0 && r.countMeasured(-1) == 0 {
		silentCount += len(r.activationCounts)
	}
	if silentCount > 0 {
		doublingCount := min(2*max(0, silentCount-r.faultyCount), maxAskDelayDoublings)
		askTime = r.askTime.Add(r.config.HedgeDelay << doublingCount)
	}
	switch {
	case active == nil:
		return askTime
	case active.probeInterval > 0 && active.probeTime.Before(active.dueTime):
		return slices.MaxFunc([]time.Time{askTime, active.probeTime}, time.Time.Compare)
	default:
		return slices.MaxFunc([]time.Time{askTime, active.dueTime, active.comparisonEndTime}, time.Time.Compare)
	}
}

// RecordAsk records a request to a source, which ends with RecordGrant or RecordRefusal.
func (r *Race) RecordAsk(now time.Time) {
	r.waitingCount, r.askTime = r.waitingCount+1, now
	if r.active != nil {
		r.active.isHedged, r.active.probeTime = true, now.Add(r.active.probeInterval)
	}
}

// RecordRefusal records that a request failed before its grant.
func (r *Race) RecordRefusal() { r.waitingCount-- }

// RecordGrant records that a source is ready to move remainingSize bytes, and reports whether it
// replaces the active one. The stores of a depot share their sourceID.
func (r *Race) RecordGrant(now time.Time, sourceID, remainingSize int) (isActive bool) {
	r.waitingCount--
	if now.Before(r.GetTakeoverTime()) && !r.config.IsResumableDownload {
		return false
	}
	replaced := r.active
	r.RecordEnd(now)
	if !slices.ContainsFunc(r.listRecentMeasurements(r.faultyCount), func(recent measurement) bool { return recent.sourceID == sourceID }) {
		r.alternationCount = 0
	} else if replaced != nil {
		r.alternationCount++
	}
	previousHonestCount := r.countHonestActivations()
	if replaced != nil && replaced.probeInterval > 0 {
		r.probeCount++
	} else if replaced == nil || !now.Before(replaced.dueTime) {
		r.activationCounts[sourceID]++
	}
	honestCount := r.countHonestActivations()
	if honestCount > previousHonestCount && remainingSize > 0 {
		r.priorRate /= priorRateDivisor
	}
	r.totalSize = max(r.totalSize, remainingSize, protocol.SegmentSize)
	targetRate := float64(r.totalSize) / r.config.TargetDuration.Seconds()
	if r.config.SufficientRate > 0 {
		targetRate = float64(r.totalSize) / (targetDurationFactor * r.config.HedgeDelay).Seconds()
		targetRate = min(max(targetRate, r.priorRate/maxSlowdown), r.config.SufficientRate)
	}
	minRate := min(targetRate, minRateFraction*r.getReferenceRate(sourceID))
	// Progress arrives in segments. Each change of the source wastes what is in flight, so changes
	// become rarer once an honest source must have been late.
	maxLead := max(r.config.HedgeDelay, r.config.HedgeDelay*3/4+computeDuration(min(remainingSize, protocol.SegmentSize), minRate))
	maxLead <<= min(max(0, honestCount-1), maxAskDelayDoublings)
	// Two sources could otherwise replace each other forever, without a result or a timeout.
	maxLead = min(maxLead, maxLeadFactor*r.config.TargetDuration) << min(max(0, r.alternationCount-maxAskDelayDoublings), maxBackoffDoublings)
	r.active = &activePeriod{
		sourceID: sourceID, expectedSize: remainingSize, startTime: now, burstTime: now, dueTime: now.Add(maxLead),
		minRate: minRate, maxLead: maxLead, isRelaxed: minRate < targetRate,
	}
	// After one late source, the next f - 1 get no lead for a small upload. The request to a further source follows
	// the bytes over the link, so an honest one usually answers before that is granted.
	if r.config.IsUpload && r.totalSize <= minUploadWindow*protocol.SegmentSize && remainingSize > 0 &&
		replaced != nil && r.completionCount == 0 && len(r.measurements) < r.faultyCount && !r.active.isRelaxed {
		r.active.dueTime = now
	}
	return true
}

// countHonestActivations leaves out the faultyCount sources with the most activations. Hostile sources grant
// at once, so while honest ones have queues, they could otherwise lower the demands on each other without limit.
func (r *Race) countHonestActivations() (honestCount int) {
	counts := slices.Sorted(maps.Values(r.activationCounts))
	for _, count := range counts[:max(0, len(counts)-r.faultyCount)] {
		honestCount += count
	}
	return honestCount
}

// countMeasured returns the number of sources other than sourceID that moved bytes in their last period.
func (r *Race) countMeasured(sourceID int) (measuredCount int) {
	for _, other := range r.measurements {
		if other.sourceID != sourceID && other.provenRate > 0 {
			measuredCount++
		}
	}
	return measuredCount
}

// GetTakeoverTime returns from when the active source yields to one that is ready. A download wastes
// the first window of either, so there it must end the other requests quickly.
func (r *Race) GetTakeoverTime() time.Time {
	switch {
	case r.active == nil || r.active.isHedged:
		return time.Time{}
	case r.config.IsResumableDownload:
		return r.active.startTime.Add(r.config.HedgeDelay / 2)
	default:
		return r.active.dueTime
	}
}

// getReferenceRate returns the highest of the prior rate and the rates of the sources other than
// sourceID. Without a known rate, it is infinite until an honest source has surely been measured: one
// pause of a short period may be a lost packet, so such a period needs a further source.
func (r *Race) getReferenceRate(sourceID int) float64 {
	rate, comparedCount, requiredCount := r.priorRate, 0, r.faultyCount
	// A silent period understates the link if it has shared that with the ones before, so those still count.
	isUnconfirmed := r.isUnconfirmed(sourceID)
	for _, other := range slices.Backward(r.measurements) {
		if other.sourceID == sourceID {
			continue
		}
		rate = max(rate, other.provenRate)
		if comparedCount < r.faultyCount || isUnconfirmed {
			rate = max(rate, other.rate)
		}
		comparedCount++
		if other.rate > 2*other.provenRate {
			requiredCount = r.faultyCount + 1
		}
	}
	if comparedCount < requiredCount && r.config.KnownRate == 0 {
		return math.Inf(1)
	}
	return rate
}

// isUnconfirmed reports whether no honest source need have shown the rate of the link, if sourceID is hostile.
func (r *Race) isUnconfirmed(sourceID int) bool {
	isDoubted := r.config.KnownRate == 0 || r.config.IsTentative && r.totalSize >= minRecomparedSize
	return isDoubted && r.countMeasured(sourceID) < r.faultyCount
}

// scheduleProbe makes a probe due although the active source is timely, if the rest of the transfer can repay it.
// The probes of a confirmed link are at least probeSpacing bytes of that link apart, and become rarer.
func (r *Race) scheduleProbe(now time.Time) {
	active := r.active
	elapsed, remainingSize := now.Sub(active.startTime), active.expectedSize-active.size
	isMeasurable := active.size >= minComparedSegments*protocol.SegmentSize
	// Stalled honest sources can lower the demands below any link. Only the bytes of an honest one confirm that.
	isImplausible := elapsed > computeDuration(active.size+protocol.SegmentSize, minPlausibleRate) &&
		r.countMeasured(active.sourceID) < r.faultyCount && remainingSize > minComparedSegments*protocol.SegmentSize
	if active.probeInterval > 0 || r.config.SufficientRate == 0 || !isMeasurable && !isImplausible {
		return
	}
	rate := float64(active.size) / max(elapsed, minBurstDuration).Seconds()
	linkRate := max(rate, r.burstRate, r.priorRate)
	interval := max(minProbeLeadCount*active.maxLead, computeDuration(probeSpacing, linkRate))
	interval <<= min(r.probeCount/(r.faultyCount+1), maxAskDelayDoublings)
	if isMeasurable && min(elapsed, computeDuration(remainingSize, rate)) > interval {
		active.probeInterval, active.probeTime = interval, now
	} else if isImplausible || active.isRelaxed && r.isUnconfirmed(active.sourceID) && remainingSize > minProbedSize {
		active.probeInterval, active.probeTime = max(elapsed, r.config.HedgeDelay), now
	}
}

// RecordProgress records that the active source has moved size more bytes, and reports whether it is so
// far ahead that the waiting requests should end. Their grants would be wasted, and stores serve a
// resumed transfer first anyway.
func (r *Race) RecordProgress(now time.Time, size int) (isSettled bool) {
	active := r.active
	active.size, active.comparisonEndTime = active.size+size, time.Time{}
	if active.size < minComparedSegments*protocol.SegmentSize && math.IsInf(r.getReferenceRate(active.sourceID), 1) {
		active.comparisonEndTime = active.startTime.Add(min(now.Sub(active.startTime)+active.maxLead*3/4, minComparedSegments*active.maxLead))
	}
	active.burstSize += size
	if active.burstSize >= protocol.SegmentSize && r.config.KnownRate == 0 &&
		r.countHonestActivations() <= r.faultyCount+1 {
		// Buffers let a burst exceed the rate of the link.
		rate := float64(active.burstSize) / max(now.Sub(active.burstTime), minBurstDuration).Seconds() / priorRateDivisor
		r.priorRate, r.burstRate = max(r.priorRate, rate), max(r.burstRate, rate)
		active.burstSize, active.burstTime = 0, now
	}
	active.dueTime = now.Add(min(max(0, active.dueTime.Sub(now))+computeDuration(size, active.minRate), active.maxLead))
	r.scheduleProbe(now)
	isSettled = active.probeInterval == 0 && active.size > protocol.MaxSegmentFrameSize &&
		active.dueTime.Sub(now) > active.maxLead-r.config.HedgeDelay/2
	active.isHedged = active.isHedged && !isSettled
	return isSettled
}

// RecordCompletion records that the active source has all bytes and its result is pending. Asking another
// for it costs no bytes, so the wait is short until two sources have been late.
func (r *Race) RecordCompletion(now time.Time) {
	r.active.size = max(r.active.size, r.active.expectedSize) // The last segments of an upload get no proof.
	r.recordRate(now)
	r.completionCount++
	delay := r.config.ResultDelay << min(max(0, r.completionCount-r.faultyCount), maxResultDelayDoublings)
	if r.completionCount == r.faultyCount {
		delay = min(delay, r.config.HedgeDelay)
	}
	r.active.dueTime, r.active.isHedged, r.active.probeInterval = now.Add(delay), false, 0
}

// RecordEnd records that the active source, if any, has ended.
func (r *Race) RecordEnd(now time.Time) {
	r.recordRate(now)
	r.active = nil
}

func (r *Race) recordRate(now time.Time) {
	active := r.active
	if active == nil || active.isMeasured {
		return
	}
	active.isMeasured = true
	// A rate that is too high costs another change of the source, but one that is too low lets a
	// hostile source keep the whole transfer.
	seconds, unreportedSize := max(now.Sub(active.startTime), r.config.HedgeDelay).Seconds(), protocol.SegmentSize
	if r.config.IsResumableDownload {
		unreportedSize = unreportedDownloadSize
	}
	r.measurements = slices.DeleteFunc(r.measurements, func(other measurement) bool { return other.sourceID == active.sourceID })
	r.measurements = append(r.measurements, measurement{
		sourceID: active.sourceID, rate: float64(active.size+unreportedSize) / seconds,
		provenRate: float64(active.size) / seconds,
		isLowerBound: active.size >= max(active.expectedSize, protocol.SegmentSize) &&
			now.Sub(active.startTime) < r.config.HedgeDelay,
	})
}

func (r *Race) listRecentMeasurements(maxCount int) []measurement {
	return r.measurements[max(0, len(r.measurements)-maxCount):]
}

func (r *Race) hasLowerBound() bool {
	return slices.ContainsFunc(r.measurements, func(measured measurement) bool { return measured.isLowerBound })
}

// GetMinRate returns a rate that the link has reached.
func (r *Race) GetMinRate() float64 {
	rate := r.burstRate
	if r.hasLowerBound() {
		rate = max(rate, r.config.KnownRate, r.config.MinRate)
	} else if len(r.measurements) <= r.faultyCount {
		rate = max(rate, r.priorRate)
	}
	for _, recent := range r.listRecentMeasurements(r.faultyCount + 1) {
		rate = max(rate, recent.provenRate)
	}
	return rate
}

// GetRate returns the rate of the link. One source can raise it, but only three can lower it. So an
// unknown rate stays zero, unless a source has shown that the link is no limit. A slow rate that was not compared
// grows with the bytes moved, so that a later transfer compares sources again.
func (r *Race) GetRate() float64 {
	rate := r.GetMinRate()
	isSufficient := minRateFraction*rate >= min(r.config.SufficientRate, SufficientUploadRate)
	switch {
	case r.hasLowerBound() && !isSufficient: // Small transfers could never raise that rate again.
		return 0
	case len(r.measurements) > r.faultyCount || isSufficient:
		return rate
	case r.config.KnownRate == 0:
		return 0
	case r.totalSize < minRecomparedSize:
		return rate
	default:
		return rate * (1 + min(1, float64(r.totalSize)/rateDoublingSize))
	}
}

// GetLinkRates returns RaceConfig.LinkRates of the next transfer. A rate that has halved, or that a small transfer
// has first shown, stays tentative until a later transfer has compared sources again.
func (r *Race) GetLinkRates() LinkRates {
	rate, isCompared := r.GetRate(), len(r.measurements) > r.faultyCount
	isNew := r.config.KnownRate == 0 && r.totalSize < minRecomparedSize || rate < r.config.KnownRate/2
	return LinkRates{KnownRate: rate, MinRate: r.GetMinRate(), IsTentative: isNew || r.config.IsTentative && !isCompared}
}
