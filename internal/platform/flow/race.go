package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// RaceConfig describes the link and the urgency of a Race.
type RaceConfig struct {
	// HedgeDelay is how long a source may be silent before another is asked.
	HedgeDelay time.Duration
	// ExtraAskCount sources beyond three are asked at intervals of HedgeDelay, before the intervals grow.
	ExtraAskCount int
	// ResultDelay is how long a source that has all bytes may take for its result.
	ResultDelay time.Duration
	// No faster source is sought for a transfer at SufficientRate, nor for one within targetDurationFactor
	// hedge delays. If SufficientRate is zero, TargetDuration replaces both. It also limits the silence of a source.
	TargetDuration time.Duration
	SufficientRate float64
	// IsResumableDownload is set for a download that another source continues at the same byte. Each of its
	// grants becomes active, so before GetTakeoverTime the caller reports one only after its first segment.
	IsResumableDownload bool
	// KnownRate is Race.GetRate of an earlier transfer, in bytes per second, or zero.
	KnownRate float64
	// MinRate is Race.GetMinRate of an earlier transfer, or zero. It matters only without KnownRate.
	MinRate float64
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
type Race struct {
	config RaceConfig
	// faultyCount is the number of sources that may be hostile.
	faultyCount int
	// measurements holds the latest rate of each source that was active, newest last.
	measurements []measurement
	// priorRate is the known rate, or else burstRate. Each late source after the first lowers it.
	priorRate, burstRate float64
	// totalSize is the largest remaining size so far.
	totalSize int
	// waitingCount sources have been asked and have not answered, the last at askTime.
	waitingCount int
	askTime      time.Time
	// activationCount sources have become active, and completionCount of them got all bytes.
	activationCount, completionCount int
	// alternationCount counts the takeovers since a source other than the last two was active.
	alternationCount int
	// active is nil while no source moves bytes.
	active *activePeriod
}

type measurement struct {
	sourceID int
	// provenRate leaves out the bytes that were under way.
	rate, provenRate float64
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
	// isHedged is set from a request to a further source until this one is far ahead again.
	isHedged bool
	// isMeasured is set when the rate of the period has been recorded.
	isMeasured bool
}

// NewRace returns a race that has asked no source.
func NewRace(committee protocol.Committee, config RaceConfig) *Race {
	return &Race{config: config, faultyCount: committee.GetMaxFaultyCount(), priorRate: cmp.Or(config.KnownRate, config.MinRate)}
}

// GetAskTime returns when to ask a further source. The delay grows once an honest one must be
// among those asked, and from then on only spreads the load.
func (r *Race) GetAskTime() (askTime time.Time) {
	if r.waitingCount > 0 {
		askTime = r.askTime.Add(r.config.HedgeDelay << min(2*max(0, r.waitingCount-r.faultyCount-r.config.ExtraAskCount), maxAskDelayDoublings))
	}
	if r.active != nil {
		return slices.MaxFunc([]time.Time{askTime, r.active.dueTime, r.active.comparisonEndTime}, time.Time.Compare)
	}
	return askTime
}

// RecordAsk records a request to a source, which ends with RecordGrant or RecordRefusal.
func (r *Race) RecordAsk(now time.Time) {
	r.waitingCount, r.askTime = r.waitingCount+1, now
	if r.active != nil {
		r.active.isHedged = true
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
	isTakeover := r.active != nil
	r.RecordEnd(now)
	if !slices.ContainsFunc(r.listRecentMeasurements(r.faultyCount), func(recent measurement) bool { return recent.sourceID == sourceID }) {
		r.alternationCount = 0
	} else if isTakeover {
		r.alternationCount++
	}
	r.activationCount++
	if r.activationCount > r.faultyCount && remainingSize > 0 {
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
	// become rarer once an honest source must have been among them.
	maxLead := max(r.config.HedgeDelay, r.config.HedgeDelay*3/4+computeDuration(min(remainingSize, protocol.SegmentSize), minRate))
	maxLead <<= min(max(0, r.activationCount-r.faultyCount-1), maxAskDelayDoublings)
	// Two sources could otherwise replace each other forever, without a result or a timeout.
	maxLead = min(maxLead, maxLeadFactor*r.config.TargetDuration) << min(max(0, r.alternationCount-maxAskDelayDoublings), maxBackoffDoublings)
	r.active = &activePeriod{sourceID: sourceID, expectedSize: remainingSize, startTime: now, burstTime: now, dueTime: now.Add(maxLead), minRate: minRate, maxLead: maxLead}
	return true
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
	for _, other := range slices.Backward(r.measurements) {
		if other.sourceID == sourceID {
			continue
		}
		rate = max(rate, other.provenRate)
		if comparedCount < r.faultyCount {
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
	if active.burstSize >= protocol.SegmentSize && r.config.KnownRate == 0 && r.activationCount <= 2*r.faultyCount+1 {
		// Buffers let a burst exceed the rate of the link.
		rate := float64(active.burstSize) / max(now.Sub(active.burstTime), minBurstDuration).Seconds() / priorRateDivisor
		r.priorRate, r.burstRate = max(r.priorRate, rate), max(r.burstRate, rate)
		active.burstSize, active.burstTime = 0, now
	}
	active.dueTime = now.Add(min(max(0, active.dueTime.Sub(now))+computeDuration(size, active.minRate), active.maxLead))
	isSettled = active.size > protocol.MaxSegmentFrameSize && active.dueTime.Sub(now) > active.maxLead-r.config.HedgeDelay/2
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
	r.active.dueTime, r.active.isHedged = now.Add(delay), false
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
	r.measurements = append(r.measurements, measurement{sourceID: active.sourceID, rate: float64(active.size+unreportedSize) / seconds, provenRate: float64(active.size) / seconds})
}

func (r *Race) listRecentMeasurements(maxCount int) []measurement {
	return r.measurements[max(0, len(r.measurements)-maxCount):]
}

// GetMinRate returns a rate that the link has reached.
func (r *Race) GetMinRate() float64 {
	rate := r.burstRate
	if len(r.measurements) <= r.faultyCount {
		rate = max(rate, r.priorRate)
	}
	for _, recent := range r.listRecentMeasurements(r.faultyCount + 1) {
		rate = max(rate, recent.provenRate)
	}
	return rate
}

// GetRate returns the rate of the link. One source can raise it, but only three can lower it. So an
// unknown rate stays zero, unless a source has shown that the link is no limit.
func (r *Race) GetRate() float64 {
	rate := r.GetMinRate()
	if r.config.KnownRate == 0 && len(r.measurements) <= r.faultyCount && minRateFraction*rate < min(r.config.SufficientRate, SufficientUploadRate) {
		return 0
	}
	return rate
}
